//! The listing of full components against brute force. The attacker drops edges for as long as the checker lets it.

use crate::common::{optimum, tiny_graph};
use gridwise_proof::format::{Ends, Listing, Step, Window};
use gridwise_proof::reduce::{Piece, Sequel};
use gridwise_proof::{Checked, Graph, MAX_COST, NEVER, check_window};
use rand::seq::{IndexedMutRandom, IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg as Random;

fn after(graph: &Graph, step: Step) -> Checked<Graph> {
    let mut piece = Piece::first(graph.clone());
    if let Sequel::Lemma(lemma) = piece.apply(step)? {
        lemma.check()?;
    }
    Ok(piece.graph().clone())
}

fn keeping(graph: &Graph, kept: Vec<Ends>, shift: u32) -> Listing {
    let window = Window {
        vertices: (0..graph.vertex_count() as u32).collect(),
        kept,
        work: u64::MAX,
        ..Window::default()
    };
    Listing { shift, windows: vec![window], ..Listing::default() }
}

fn all_edges(graph: &Graph) -> Vec<Ends> {
    graph.edges().map(|(ends, _)| ends).collect()
}

#[test]
fn no_edges_that_it_accepts_have_lost_the_optimum() {
    let (mut before, mut left) = (0, 0);
    for seed in 0..1500 {
        let random = &mut Random::seed_from_u64(seed);
        let graph = tiny_graph(random, 15);
        let (truth, shift) = (optimum(&graph), *[0, 3, 20].choose(random).unwrap());
        let mut kept = all_edges(&graph);
        let is_fit = graph.edges().all(|(_, cost)| cost > 0);
        assert_eq!(
            after(&graph, Step::Keep(keeping(&graph, kept.clone(), shift))).is_ok(),
            is_fit,
            "seed {seed}"
        );
        if !is_fit || truth == MAX_COST {
            continue;
        }
        kept.shuffle(random);
        before += kept.len();
        for edge in kept.clone() {
            let fewer: Vec<_> = kept.iter().copied().filter(|&other| other != edge).collect();
            if let Ok(smaller) = after(&graph, Step::Keep(keeping(&graph, fewer.clone(), shift))) {
                assert_eq!(optimum(&smaller), truth, "seed {seed}");
                kept = fewer;
            }
        }
        left += kept.len();
    }
    assert!(2 * left < before, "it lets {left} of {before} edges stay");
}

/// Drops the first window's edges, many at a time while it can, for as long as the checker lets it.
fn thinned(graph: &Graph, mut listing: Listing, random: &mut Random) -> Listing {
    listing.windows[0].kept.shuffle(random);
    let mut pending = vec![listing.windows[0].kept.clone()];
    while let Some(mut dropped) = pending.pop() {
        let mut bolder = listing.clone();
        bolder.windows[0].kept.retain(|edge| !dropped.contains(edge));
        if check_window(graph, &bolder, &bolder.windows[0], NEVER).is_ok() {
            listing = bolder;
        } else if dropped.len() > 1 {
            pending.extend([dropped.split_off(dropped.len() / 2), dropped]);
        }
    }
    listing
}

/// Its regions have more vertices than a trace has bits for. Its costs are so uneven that a search turns to its heap.
fn heath(random: &mut Random) -> Graph {
    let ends =
        (0..600).flat_map(|at| [(at < 575).then_some([at, at + 25]), (at % 25 < 24).then_some([at, at + 1])]);
    let edges = Vec::from_iter(ends.flatten().map(|ends| (ends, random.random_range(1..12u64).pow(4))));
    Graph::simplified(600, edges.into_iter(), (0..4).map(|part| 150 * part + random.random_range(0..150)))
}

#[test]
fn no_edges_that_it_accepts_have_lost_the_optimum_of_wide_regions() {
    for seed in 0..20 {
        let random = &mut Random::seed_from_u64(seed);
        let graph = heath(random);
        let listing = keeping(&graph, all_edges(&graph), *[0, 20].choose(random).unwrap());
        let left = after(&graph, Step::Keep(thinned(&graph, listing, random))).unwrap();
        assert_eq!(optimum(&left), optimum(&graph), "seed {seed}");
        assert!(2 * left.edges().count() < graph.edges().count(), "seed {seed}");
    }
}

/// Three streets side by side, so that one end knows nothing of the other.
fn strip(random: &mut Random) -> Graph {
    let ends = (0..27).flat_map(|from| [Some([from, from + 3]), (from % 3 < 2).then_some([from, from + 1])]);
    let edges: Vec<_> = ends.flatten().map(|ends| (ends, random.random_range(4..9))).collect();
    Graph::simplified(30, edges.into_iter(), (0..6).map(|stretch| 5 * stretch + random.random_range(0..5)))
}

/// The attacker narrows the windows too, and takes back what they share.
#[test]
fn no_windows_that_it_accepts_have_lost_the_optimum() {
    let (mut before, mut left) = (0, 0);
    for seed in 0..150 {
        let random = &mut Random::seed_from_u64(seed);
        let graph = strip(random);
        let (terminals, count) = (Vec::from_iter(graph.terminals()), random.random_range(2..=3));
        let mut listing = keeping(&graph, all_edges(&graph), *[0, 20].choose(random).unwrap());
        let (first, shared) = (listing.windows[0].clone(), vec![(1 << count) - 1; graph.vertex_count()]);
        listing.windows =
            (0..count).map(|number| Window { number, shared: shared.clone(), ..first.clone() }).collect();
        listing.homes = first
            .vertices
            .iter()
            .map(|&vertex| (vertex * u32::from(count) / first.vertices.len() as u32) as u8)
            .collect();
        let added = terminals.windows(2).map(|pair| ([pair[0], pair[1]], random.random_range(1..40)));
        listing.added = added.take(seed as usize % 3).collect();
        let relaxed = after(&graph, Step::Keep(listing.clone())).unwrap();
        let truth = optimum(&relaxed);
        assert!(truth <= optimum(&graph));
        before += usize::from(count) * graph.vertex_count();
        for turn in 0..900 {
            let mut bolder = listing.clone();
            let window = bolder.windows.choose_mut(random).unwrap();
            let place = random.random_range(0..window.vertices.len().max(1));
            match random.random_range(if turn < 500 { 0..3 } else { 3..4 }) {
                0 if place < window.vertices.len() => {
                    _ = (window.vertices.remove(place), window.shared.remove(place))
                }
                1 | 2 if place < window.vertices.len() => window.shared[place] = 0,
                3 if !window.kept.is_empty() => {
                    _ = window.kept.remove(random.random_range(0..window.kept.len()))
                }
                _ => continue,
            }
            if after(&graph, Step::Keep(bolder.clone())).is_ok() {
                listing = bolder;
            }
        }
        left += listing.windows.iter().map(|window| window.vertices.len()).sum::<usize>();
        assert_eq!(optimum(&after(&graph, Step::Keep(listing)).unwrap()), truth, "seed {seed}");
    }
    assert!(25 * left < 24 * before, "it lets {left} of {before} vertices stay");
}

#[test]
fn a_window_takes_no_more_work_than_it_states_and_its_receipt_is_for_it_alone() {
    let graph = Graph::simplified(4, (0..3).map(|end| ([end, 3], 1)), 0..3);
    let listing = keeping(&graph, all_edges(&graph), 8);
    let window = &listing.windows[0];
    let (receipt, work) = check_window(&graph, &listing, window, NEVER).unwrap();
    let passes =
        |window| after(&graph, Step::Keep(Listing { windows: vec![window], ..listing.clone() })).is_ok();
    assert!(passes(Window { work, ..window.clone() }));
    assert!(!passes(Window { work: work - 1, ..window.clone() }));
    assert!(passes(Window { work: 0, receipt: Some(receipt), ..window.clone() }));
    assert!(!passes(Window { kept: window.kept[1..].into(), receipt: Some(receipt), ..window.clone() }));
}

/// The first window has the strip's one end, and the second all of it.
#[test]
fn a_receipt_outlasts_new_prices_only_if_its_window_has_the_same_bottlenecks() {
    let mut outlasted = 0;
    for seed in 0..400 {
        let random = &mut Random::seed_from_u64(seed);
        let graph = strip(random);
        let terminals = Vec::from_iter(graph.terminals());
        let mut listing = Listing { homes: vec![1; 30], ..keeping(&graph, all_edges(&graph), 20) };
        listing.windows.push(Window { number: 1, ..listing.windows[0].clone() });
        listing.windows[0].vertices.truncate(15);
        for _ in 0..6 {
            listing
                .added
                .push((terminals.choose_multiple_array(random).unwrap(), random.random_range(1..30)));
        }
        let (receipt, _) = check_window(&graph, &listing, &listing.windows[0], NEVER).unwrap();
        (listing.windows[0].receipt, listing.windows[0].work) = (Some(receipt), 0);
        let bottlenecks = |listing: &Listing| {
            let mut table = [[MAX_COST; 30]; 30];
            (0..30).for_each(|vertex| table[vertex][vertex] = 0);
            for &([a, b], cost) in listing.added.iter().cycle().take(36) {
                for (row, [from, to]) in (0..15).flat_map(|row| [(row, [a, b]), (row, [b, a])]) {
                    table[row][to as usize] =
                        table[row][to as usize].min(table[row][from as usize].max(cost));
                }
            }
            table.map(|row| row[..15].to_vec())
        };
        let before = bottlenecks(&listing);
        listing.added[0].1 += random.random_range(1..10);
        if after(&graph, Step::Keep(listing.clone())).is_ok() {
            assert_eq!(bottlenecks(&listing), before, "seed {seed}");
            outlasted += 1;
        }
    }
    assert!((100..350).contains(&outlasted), "{outlasted}");
}

/// The attacker gets a receipt for as few edges as it can, and shows that for something slightly different.
#[test]
fn no_receipt_passes_what_a_listing_would_not() {
    let (mut outlasted, mut needed) = (0, [0; 7]);
    for seed in 0..300 {
        let random = &mut Random::seed_from_u64(seed);
        let graph = strip(random);
        let terminals = Vec::from_iter(graph.terminals());
        let mut listing = keeping(&graph, all_edges(&graph), *[0, 20].choose(random).unwrap());
        listing.windows[0].shared = vec![3; 30];
        listing.windows.push(Window { number: 1, ..listing.windows[0].clone() });
        listing.homes = (0..30).map(|_| random.random_ratio(1, 4).into()).collect();
        let added = |_| (terminals.choose_multiple_array(random).unwrap(), random.random_range(1..20));
        listing.added = (0..4).map(added).collect();
        let mut listing = thinned(&graph, listing, random);
        let (receipt, _) = check_window(&graph, &listing, &listing.windows[0], NEVER).unwrap();
        for change in (0..7).cycle().take(21) {
            listing.added.shuffle(random);
            let (mut other, mut terminals) = (listing.clone(), terminals.clone());
            let mut edges = Vec::from_iter(graph.edges());
            match change {
                0 => other.added[0].1 += random.random_range(1..10),
                1 => other.added[0].0 = terminals.choose_multiple_array(random).unwrap(),
                2 => other.homes[*terminals.choose(random).unwrap() as usize] = 0,
                3 => other.windows[0].shared[random.random_range(0..30)] = 0,
                4 => _ = other.windows[0].kept.pop(),
                5 => edges.choose_mut(random).unwrap().1 = 1,
                _ => terminals.extend(Some(random.random_range(0..30)).filter(|&at| !graph.is_terminal(at))),
            }
            let graph = Graph::simplified(30, edges.into_iter(), terminals.into_iter());
            let is_true = after(&graph, Step::Keep(other.clone())).is_ok();
            (other.windows[0].receipt, other.windows[0].work) = (Some(receipt), 0);
            let passes = after(&graph, Step::Keep(other)).is_ok();
            assert!(is_true || !passes, "seed {seed}, change {change}");
            outlasted += usize::from(passes && change < 2);
            needed[change] += usize::from(!is_true);
        }
    }
    assert!(outlasted > 100 && needed.iter().all(|&count| count > 20), "{outlasted} {needed:?}");
}

#[test]
fn malformed_steps_are_rejected() {
    let graph = Graph::simplified(3, [([0, 1], 1), ([1, 2], 1 << 50)].into_iter(), [0, 2].into_iter());
    let proper = keeping(&graph, all_edges(&graph), 7);
    assert!(after(&graph, Step::Keep(proper.clone())).is_ok());
    let mistakes: [fn(&mut Listing); 14] = [
        |listing| listing.shift = 8,
        |listing| listing.shift = 200,
        |listing| listing.homes = vec![1],
        |listing| listing.homes = vec![200],
        |listing| listing.windows.clear(),
        |listing| listing.windows[0].number = 64,
        |listing| listing.windows[0].kept.push([0, 2]),
        |listing| listing.windows[0].kept.push([1, 9]),
        |listing| listing.windows[0].vertices.push(1),
        |listing| listing.windows[0].vertices.push(3),
        |listing| listing.windows[0].shared = vec![2],
        |listing| listing.added = vec![([0, 0], 1)],
        |listing| listing.added = vec![([0, 1], 1)],
        |listing| listing.added = vec![([0, 2], MAX_COST + 1)],
    ];
    for mistake in mistakes {
        let mut listing = proper.clone();
        mistake(&mut listing);
        assert!(after(&graph, Step::Keep(listing.clone())).is_err(), "{listing:?}");
    }
}
