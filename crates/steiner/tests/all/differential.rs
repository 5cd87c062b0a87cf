//! Graphs of up to 400 vertices whose bounds leave a real gap, each solved in many ways. Every lower bound must
//! be at or below every tree. Most runs have no heuristics, which would find the optimum early and so hide a
//! step that loses it.
//!
//! `GRIDWISE_TEST_SEEDS=1000..2000` tries other seeds.

use crate::common::{
    Ends, LIMIT, bounds, cover, grid, hub_with_low_tolls, hubs_and_towns, hypercube, priced_cover,
    streets_with_rims, tangle,
};
use gridwise_steiner::{Assurance, Settings, Technique};
use local::Options;
use oracle::Case;
use rand::seq::{IndexedRandom, SliceRandom, index::sample};
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg as Random;
use search::Cost;
use std::ops::Range;
use std::time::Duration;

/// About what an ordinary edge costs.
const RATE: Cost = 1000;

/// Some mixes leave a search too weak to end. Their bounds must hold all the same.
const TIME_LIMIT: Duration = Duration::from_millis(150);

/// A flat rate, exact or with noise. It may add a fee for each end that is a terminal.
fn priced(vertices: usize, ends: Vec<Ends>, terminals: Vec<usize>, random: &mut Random) -> Case {
    let noise = *[0, 0, 1, RATE / 30, RATE / 5].choose(random).unwrap();
    let fee = *[0, 0, RATE / 2, 5 * RATE].choose(random).unwrap();
    let fee_at = |vertex| if terminals.contains(&vertex) { fee } else { 0 };
    let mut price = |a, b| RATE + fee_at(a) + fee_at(b) + random.random_range(0..=noise);
    let edges = ends.into_iter().map(|(a, b)| (a as u32, b as u32, price(a, b))).collect();
    Case { vertices, edges, terminals: terminals.iter().map(|&vertex| vertex as u32).collect(), decimals: 0 }
}

/// Towns that each choose among a few hubs, and the exchange that feeds the hubs.
fn district(towns: Range<usize>, random: &mut Random) -> Case {
    let towns = random.random_range(towns);
    let exchange = towns + towns / 2;
    let ends = cover(exchange + 1, towns, random);
    priced(exchange + 1, ends, (0..towns).chain([exchange]).collect(), random)
}

fn streets(vertices: Range<usize>, random: &mut Random) -> Case {
    let vertices = random.random_range(vertices);
    let count = random.random_range(5..=vertices / 3);
    priced(vertices, grid(vertices, random), sample(random, vertices, count).into_vec(), random)
}

fn non_terminals(case: &Case) -> Vec<u32> {
    (0..case.vertices as u32).filter(|vertex| !case.terminals.contains(vertex)).collect()
}

/// Puts `part` beside `whole`, not yet joined. Returns its terminals and its other vertices, as numbered there.
fn append(whole: &mut Case, part: &Case) -> [Vec<u32>; 2] {
    let first = whole.vertices as u32;
    whole.vertices += part.vertices;
    whole.edges.extend(part.edges.iter().map(|&(a, b, cost)| (first + a, first + b, cost)));
    whole.terminals.extend(part.terminals.iter().map(|terminal| first + terminal));
    [part.terminals.clone(), non_terminals(part)].map(|set| set.iter().map(|vertex| first + vertex).collect())
}

/// Two to five parts in a tree, a ring or something between. `couple` gives the edges between two of them.
fn joined(
    random: &mut Random,
    part: impl Fn(&mut Random) -> Case,
    couple: impl Fn(&[Vec<u32>; 2], &[Vec<u32>; 2], &mut Random) -> Vec<(u32, u32, Cost)>,
) -> Case {
    let mut whole = Case { vertices: 0, edges: Vec::new(), terminals: Vec::new(), decimals: 0 };
    let parts: Vec<_> = (0..random.random_range(2..=5)).map(|_| append(&mut whole, &part(random))).collect();
    let mut pairs: Vec<_> = (1..parts.len()).map(|later| (random.random_range(0..later), later)).collect();
    if parts.len() > 2 && random.random() {
        pairs.push((parts.len() - 1, 0));
    }
    for (one, other) in pairs {
        whole.edges.extend(couple(&parts[one], &parts[other], random));
    }
    whole
}

/// One to three edges between any kinds of vertices.
fn links(
    one: &[Vec<u32>; 2],
    other: &[Vec<u32>; 2],
    cost: Cost,
    random: &mut Random,
) -> Vec<(u32, u32, Cost)> {
    let end =
        |part: &[Vec<u32>; 2], random: &mut Random| *part.choose(random).unwrap().choose(random).unwrap();
    (0..random.random_range(1..=3))
        .map(|_| (end(one, random), end(other, random), cost + random.random_range(0..3)))
        .collect()
}

fn small_part(random: &mut Random) -> Case {
    if random.random_ratio(3, 4) { district(12..30, random) } else { streets(20..60, random) }
}

/// The same graph under other labels and in another order, with every cost times `factor`.
fn disguised(case: &Case, factor: Cost, random: &mut Random) -> Case {
    let labels = sample(random, case.vertices, case.vertices);
    let label = |vertex: u32| labels.index(vertex as usize) as u32;
    let mut edges: Vec<_> =
        case.edges.iter().map(|&(a, b, cost)| (label(b), label(a), cost * factor)).collect();
    let mut terminals: Vec<_> = case.terminals.iter().copied().map(label).collect();
    edges.shuffle(random);
    terminals.shuffle(random);
    Case { edges, terminals, ..*case }
}

/// The defaults, for the best tree. Then, with no heuristics: all the rest, the checker, and random mixes.
fn mixes(random: &mut Random) -> Vec<Settings> {
    let plain = Settings::default().without([Technique::Heuristics]);
    let mut mixes = vec![Settings::default(), plain, plain.with_assurance(Assurance::Verify)];
    for share_off in [0.1, 0.2, 0.3, 0.45] {
        mixes.push(plain.without(Technique::ALL.iter().copied().filter(|_| random.random_bool(share_off))));
    }
    mixes
}

fn seeds() -> Range<u64> {
    let Ok(text) = std::env::var("GRIDWISE_TEST_SEEDS") else { return 0..30 };
    let range = text.split_once("..").and_then(|(first, end)| Some(first.parse().ok()?..end.parse().ok()?));
    range.expect("GRIDWISE_TEST_SEEDS must look like 1000..2000")
}

fn all_runs_agree(shape: impl Fn(&mut Random) -> Case) {
    let (mut runs, mut proved) = (0, 0);
    for seed in seeds() {
        let random = &mut Random::seed_from_u64(seed);
        let case = shape(random);
        let room = LIMIT / case.edges.iter().map(|edge| edge.2).sum::<Cost>();
        let [mut lower, mut upper] = [0, Cost::MAX];
        for settings in mixes(random) {
            let factor = room.min(*[1, 1, 3, (1 << 20) + 1, room].choose(random).unwrap());
            let threads = *[1, 1, 1, 3].choose(random).unwrap();
            let run = format!("seed {seed}, costs times {factor}, {threads} threads, {settings:?}");
            let options = Options { threads, seed, time_limit: Some(TIME_LIMIT) };
            let found = bounds(&disguised(&case, factor, random).stp(), settings, &options)
                .unwrap_or_else(|why| panic!("{run}: {why}"))
                .map(|cost| cost.div_ceil(factor));
            [lower, upper] = [lower.max(found[0]), upper.min(found[1])];
            assert!(lower <= upper, "{run}: {found:?} against {lower} and {upper}");
            runs += 1;
            proved += usize::from(found[0] == found[1]);
        }
    }
    println!("{proved} of {runs} runs were proved");
    assert!(proved > 0, "bounds that never meet show little");
}

#[test]
fn covers_with_a_few_edges_between_non_terminals() {
    all_runs_agree(|random| {
        if random.random_ratio(1, 4) {
            return priced_cover(random);
        }
        let mut case = district(30..90, random);
        let hubs = non_terminals(&case);
        for _ in 0..random.random_range(0..=6) {
            let [a, b] = hubs.choose_multiple_array(random).unwrap();
            case.edges.push((a, b, *[RATE / 10, RATE / 2, RATE].choose(random).unwrap()));
        }
        case
    });
}

#[test]
fn districts_that_share_a_few_terminals() {
    all_runs_agree(|random| {
        // A shared town pays the rate that it pays at home, or the choice would be no choice.
        let flat = |random: &mut Random| {
            let mut part = district(12..30, random);
            let noise = *[0, RATE / 30].choose(random).unwrap();
            part.edges.iter_mut().for_each(|edge| edge.2 = RATE + random.random_range(0..=noise));
            part
        };
        joined(random, flat, |[towns, _], [_, hubs], random| {
            let count = random.random_range(2..=6);
            let offers = towns.choose_multiple(random, count).flat_map(|&town| [town; 2]);
            offers.map(|town| (town, *hubs.choose(random).unwrap(), RATE)).collect()
        })
    });
}

#[test]
fn districts_joined_by_a_few_links() {
    all_runs_agree(|random| {
        let cost = *[0, RATE / 3, RATE, 3 * RATE].choose(random).unwrap();
        joined(random, small_part, |one, other, random| links(one, other, cost, random))
    });
}

#[test]
fn groups_joined_by_huge_costs() {
    all_runs_agree(|random| {
        // There are at most 15 such links.
        let cost = *[1 << 24, 1 << 32, 1 << 53, LIMIT / 16].choose(random).unwrap();
        joined(random, small_part, |one, other, random| links(one, other, cost, random))
    });
}

#[test]
fn grids() {
    all_runs_agree(|random| {
        let mut case = streets(30..370, random);
        // Sites that only need a cable within reach: a drop is too dear to pass through.
        if random.random() {
            let corners = case.vertices as u32;
            case.vertices += random.random_range(8..=30);
            case.terminals = (corners..case.vertices as u32).collect();
            for &site in &case.terminals {
                let first = random.random_range(0..corners - 20);
                let reach = sample(random, 20, 4).into_iter();
                case.edges.extend(reach.map(|step| (site, first + step as u32, 10_000 * RATE)));
            }
        }
        case
    });
}

#[test]
fn flat_rates_on_cubes_and_random_graphs() {
    all_runs_agree(|random| {
        let vertices = random.random_range(30..100);
        let ends = if random.random() { hypercube(vertices) } else { tangle(vertices, vertices, random) };
        let count = random.random_range(8..=vertices / 2);
        priced(vertices, ends, sample(random, vertices, count).into_vec(), random)
    });
}

#[test]
fn hubs_and_towns_with_a_few_direct_links() {
    all_runs_agree(hubs_and_towns);
    // The checker once lost track of about one in a hundred.
    let settings = Settings::default().with_assurance(Assurance::Verify);
    for seed in 20 * seeds().start..20 * seeds().end {
        let file = hubs_and_towns(&mut Random::seed_from_u64(seed)).stp();
        let options = Options { threads: 1, seed, time_limit: Some(TIME_LIMIT) };
        bounds(&file, settings, &options).unwrap_or_else(|why| panic!("seed {seed}: {why}"));
    }
}

#[test]
fn streets_that_many_rims_cut() {
    all_runs_agree(|random| {
        streets_with_rims(random.random_range(9..30), random.random_range(15..60), random)
    });
}

#[test]
fn hubs_whose_sites_have_low_tolls() {
    all_runs_agree(|random| hub_with_low_tolls(random.random_range(10..120), random));
}
