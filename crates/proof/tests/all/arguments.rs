//! Arguments against brute force. A blind witness seldom gets far here, so the attacker works out the best that is
//! true, and then claims a little more or keeps a little less.

use crate::common::{optimum, tiny_graph};
use gridwise_proof::format::{Argument, Ends, Literal, Merging, Method, Move, Region, Run, Side, Step};
use gridwise_proof::reduce::{Piece, Sequel};
use gridwise_proof::{Cost, MAX_COST, Vertex};
use gridwise_proof::{Graph, check_argument};
use rand::seq::{IndexedMutRandom, IndexedRandom, IteratorRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg as Random;
use std::collections::BTreeMap;
use std::sync::Arc;

fn argument(bound: Cost, method: Method) -> Argument {
    Argument { bound, work: u64::MAX, method }
}

/// Whether the method shows the optimum. It must never show more.
#[track_caller]
fn is_exact(graph: &Graph, truth: Cost, method: Method) -> bool {
    let shows = |bound| check_argument(&argument(bound, method.clone()), graph.clone()).is_ok();
    assert!(!shows(truth + 1), "{method:?} on {graph:?}");
    shows(truth)
}

fn shuffled(graph: &Graph, random: &mut Random) -> Vec<Vertex> {
    let mut order: Vec<Vertex> = (0..graph.vertex_count() as Vertex).collect();
    order.shuffle(random);
    order
}

#[test]
fn programs_that_need_no_witness_are_exact() {
    for seed in 0..3000 {
        let random = &mut Random::seed_from_u64(seed);
        let graph = tiny_graph(random, 13);
        let (truth, mut order) = (optimum(&graph), shuffled(&graph, random));
        assert!(is_exact(&graph, truth, Method::AllSubsets), "seed {seed}");
        assert!(
            is_exact(&graph, truth, Method::Tables { regions: Vec::new(), order: order.clone() }),
            "seed {seed}"
        );
        order.push(random.random_range(0..15));
        order.swap_remove(0);
        is_exact(&graph, truth, Method::Tables { regions: Vec::new(), order });
    }
}

/// Only wide tables have more entries than they need.
#[test]
fn thinned_tables_keep_the_optimum() {
    for seed in 0..300 {
        let random = &mut Random::seed_from_u64(seed);
        let edges = (0..28).map(|_| ([0; 2].map(|_| random.random_range(0..9)), random.random_range(1..30)));
        let graph =
            Graph::simplified(9, edges.collect::<Vec<_>>().into_iter(), 0..random.random_range(5..10));
        let method = Method::Tables { regions: Vec::new(), order: shuffled(&graph, random) };
        assert!(is_exact(&graph, optimum(&graph), method), "seed {seed}");
    }
}

/// Raises depths one by one for as long as the checker takes them, so that they end as deep as it allows.
#[test]
fn no_depths_prune_an_optimum() {
    let mut exact = 0;
    for seed in 0..2000 {
        let random = &mut Random::seed_from_u64(seed);
        let graph = tiny_graph(random, 12);
        let root = graph.terminals().choose(random).filter(|_| seed % 16 != 0).unwrap_or(0);
        let (truth, sinks) = (optimum(&graph), graph.terminal_count() - usize::from(graph.is_terminal(root)));
        let mut depths = vec![0; sinks * graph.vertex_count()];
        for _ in 0..random.random_range(0..120) {
            let (mut deeper, column) = (depths.clone(), random.random_range(0..sinks));
            let sink = graph.terminals().filter(|&terminal| terminal != root).nth(column).unwrap();
            let share = random.random::<f64>().powi(2);
            for vertex in 0..graph.vertex_count() {
                let is_raised = random.random_bool(if vertex == sink as usize { 0.9 } else { share });
                deeper[vertex * sinks + column] += Cost::from(is_raised);
            }
            if check_argument(&argument(0, Method::Subsets { root, depths: deeper.clone() }), graph.clone())
                .is_ok()
            {
                depths = deeper;
            }
        }
        exact += usize::from(is_exact(&graph, truth, Method::Subsets { root, depths }));
    }
    assert!(exact > 1800, "{exact}");
}

/// With no depths and this many terminals, hundreds of sets of one size survive.
#[test]
fn threads_that_share_the_subsets_lose_none() {
    let pool = rayon::ThreadPoolBuilder::new().num_threads(4).build().unwrap();
    for seed in 0..100 {
        let random = &mut Random::seed_from_u64(seed);
        let mut edges = Vec::new();
        for terminal in 0..12 {
            let hubs = (12..19).choose_multiple(random, 4);
            edges.extend(hubs.into_iter().map(|hub| ([terminal, hub], random.random_range(20..26))));
        }
        let graph = Graph::simplified(19, edges.into_iter(), 0..12);
        let method = Method::Subsets { root: 0, depths: vec![0; 11 * 19] };
        assert!(pool.install(|| is_exact(&graph, optimum(&graph), method)), "seed {seed}");
    }
}

/// Some edges that hang together, and are not `taken` yet.
fn some_edges(graph: &Graph, most: usize, taken: &mut Vec<Ends>, random: &mut Random) -> Vec<Ends> {
    let (mut edges, mut centre) = (Vec::new(), graph.terminals().choose(random).unwrap());
    for _ in 0..random.random_range(1..5) {
        let around = graph.links(centre).iter().map(|&(next, _)| [centre.min(next), centre.max(next)]);
        edges
            .extend(around.filter(|edge| !taken.contains(edge) && !edges.contains(edge)).collect::<Vec<_>>());
        centre = edges.choose(random).map_or(centre, |edge| edge[random.random_range(0..2)]);
    }
    edges.truncate(most);
    // A cheat, now and then.
    taken.extend(edges.iter().filter(|_| random.random_ratio(9, 10)));
    edges
}

fn boundary(graph: &Graph, edges: &[Ends]) -> Vec<Vertex> {
    let degree = |vertex| edges.iter().filter(|edge| edge.contains(&vertex)).count();
    (0..graph.vertex_count() as Vertex)
        .filter(|&vertex| (1..graph.links(vertex).len()).contains(&degree(vertex)))
        .collect()
}

/// Each of its cases has the true bound, but for one with a unit more if it `cheats`.
fn region(graph: &Graph, edges: Vec<Ends>, cases: usize, cheats: bool, random: &mut Random) -> Region {
    let places = boundary(graph, &edges);
    let case = |index: usize| {
        let mut blocks = vec![0u16; random.random_range(1..=places.len().max(1))];
        let mut names: Vec<Vertex> = (0..graph.vertex_count() as Vertex).collect();
        let mut terminals: Vec<_> =
            edges.iter().flatten().copied().filter(|&end| graph.is_terminal(end)).collect();
        for (place, &vertex) in places.iter().enumerate() {
            if random.random_ratio(4, 5) {
                let block = blocks.choose_mut(random).unwrap();
                *block |= 1 << place;
                names[vertex as usize] = places[block.trailing_zeros() as usize];
                terminals.push(vertex);
            }
        }
        let name = |vertex: Vertex| names[vertex as usize];
        let merged = edges.iter().map(|&edge| (edge.map(name), graph.cost(edge).unwrap()));
        let truth = optimum(&Graph::simplified(names.len(), merged, terminals.into_iter().map(name)));
        Merging {
            blocks,
            argument: argument(truth + Cost::from(cheats && index == 0), Method::AllSubsets).into(),
        }
    };
    Region { cases: (0..cases).map(case).collect(), edges }
}

#[test]
fn no_regions_show_more_than_the_optimum() {
    let mut exact = 0;
    for seed in 0..12_000 {
        let random = &mut Random::seed_from_u64(seed);
        let (graph, mut taken) = (tiny_graph(random, 11), Vec::new());
        let regions = (0..random.random_range(1..4)).map(|_| {
            let edges = some_edges(&graph, 14, &mut taken, random);
            region(&graph, edges, random.random_range(1..25), random.random_ratio(1, 10), random)
        });
        let method = Method::Tables { regions: regions.collect(), order: shuffled(&graph, random) };
        exact += usize::from(is_exact(&graph, optimum(&graph), method));
    }
    assert!(exact > 2000, "{exact}");
}

/// A cheap outside leaves the region to decide, and a case of few blocks closes many cycles with its forests.
#[test]
fn no_cycle_counts_for_more_than_it_costs() {
    let mut exact = 0;
    for seed in 0..3000 {
        let random = &mut Random::seed_from_u64(seed);
        let width = random.random_range(3..6);
        let mut inside: Vec<Ends> = (0..width).map(|place| [place, width + place % 2]).collect();
        inside.extend(
            (0..width).map(|_| [random.random_range(0..width), random.random_range(width..width + 3)]),
        );
        inside.sort_unstable();
        inside.dedup();
        let mut edges: Vec<_> = inside.iter().map(|&edge| (edge, random.random_range(1..12))).collect();
        edges.extend((0..width).map(|place| ([place, 8 + place % 2], if random.random() { 1 } else { 50 })));
        let graph = Graph::simplified(10, edges.into_iter(), (0..=width).chain([8]));
        let regions = vec![region(&graph, inside, random.random_range(1..12), false, random)];
        let method = Method::Tables { regions, order: shuffled(&graph, random) };
        exact += usize::from(is_exact(&graph, optimum(&graph), method));
    }
    assert!(exact > 300, "{exact}");
}

/// The cheapest edges for each way of joining the boundary and the terminals, whether or not a tree could use them.
fn forests(graph: &Graph, edges: &[Ends]) -> Vec<Vec<u32>> {
    let (places, mut cheapest) = (boundary(graph, edges), BTreeMap::new());
    for set in 1..1u32 << edges.len() {
        let forest: Vec<u32> = (0..edges.len() as u32).filter(|index| set >> index & 1 == 1).collect();
        let own = || forest.iter().map(|&index| edges[index as usize]);
        let mut parts: Vec<Vertex> = (0..graph.vertex_count() as Vertex).collect();
        for ends in own() {
            let [a, b] = ends.map(|end| parts[end as usize]);
            parts.iter_mut().filter(|part| **part == a).for_each(|part| *part = b);
        }
        let place_of =
            |vertex: Vertex| places.iter().position(|&place| parts[place as usize] == parts[vertex as usize]);
        let strands = edges.iter().flatten().any(|&end| graph.is_terminal(end) && place_of(end).is_none());
        let way: Vec<_> =
            places.iter().map(|&place| (place_of(place), own().any(|edge| edge.contains(&place)))).collect();
        let entry = (own().map(|edge| graph.cost(edge).unwrap()).sum::<Cost>(), forest.clone());
        let known = cheapest.entry((!strands).then_some(way)).or_insert(entry.clone());
        *known = entry.min(known.clone());
    }
    cheapest.into_values().map(|(_, forest)| forest).collect()
}

fn side(graph: &Graph, taken: &mut Vec<Ends>, random: &mut Random) -> Side {
    let edges = some_edges(graph, 8, taken, random);
    let (places, mut kept) = (boundary(graph, &edges), forests(graph, &edges));
    kept.shuffle(random);
    let paths = (0..4 * places.len()).map(|_| {
        let mut path = vec![*places.choose(random).unwrap()];
        while let last = path[path.len() - 1]
            && path.len() < 4
            && !graph.is_terminal(last)
        {
            path.push(graph.links(last).choose(random).unwrap().0);
        }
        path
    });
    let paths = paths.collect();
    Side {
        region: region(graph, edges, 30, random.random_ratio(1, 10), random),
        kept,
        others: Vec::new(),
        paths,
    }
}

/// Gives up kept forests one by one, for as long as the checker allows.
#[test]
fn no_sides_lose_the_optimum() {
    let mut shrunk = 0;
    for seed in 0..6000 {
        let random = &mut Random::seed_from_u64(seed);
        let (graph, mut taken) = (tiny_graph(random, 10), Vec::new());
        let mut piece = Piece::first(graph.clone());
        _ = piece.apply(Step::Survey);
        let keep = |sides: &[Side]| {
            let mut after = piece.clone();
            let Ok(Sequel::Lemma(lemma)) = after.apply(Step::Sides(sides.to_vec())) else { return None };
            lemma.check().ok().map(|()| after)
        };
        let mut sides = Vec::new();
        for _ in 0..3 {
            let mut side = side(&graph, &mut taken, random);
            // The forest that strands a terminal must go, if the checker is right.
            let whole = side.clone();
            let mut tries = (0..=whole.kept.len()).rev().map(|index| {
                side.kept = (0..)
                    .zip(&whole.kept)
                    .filter(|pair| pair.0 != index)
                    .map(|pair| pair.1.clone())
                    .collect();
                side.clone()
            });
            let Some(mut side) = tries.find(|side| keep(std::slice::from_ref(side)).is_some()) else {
                continue;
            };
            for index in (0..side.kept.len()).rev() {
                let mut fewer = side.clone();
                let forest = fewer.kept.remove(index);
                fewer.others.push(forest);
                if keep(std::slice::from_ref(&fewer)).is_some() {
                    side = fewer;
                }
            }
            sides.push(side);
        }
        if let Some(after) = keep(&sides) {
            let left = MAX_COST.min(after.summary().fixed + optimum(after.graph()));
            assert_eq!(left, optimum(&graph), "seed {seed}: {sides:?} on {graph:?}");
            shrunk += usize::from(after.graph().edges().count() < graph.edges().count());
        }
    }
    assert!(shrunk > 1500, "{shrunk}");
}

/// The argument for sides needs what is optimal to be a tree. No attack has found a graph on which that matters.
#[test]
fn sides_are_refused_where_an_edge_is_free() {
    let keep = |cost| {
        Piece::first(Graph::simplified(2, [([0, 1], cost)].into_iter(), 0..2))
            .apply(Step::Sides(Vec::new()))
            .is_ok()
    };
    assert!(keep(1) && !keep(0));
}

#[test]
fn an_argument_at_a_node_is_about_its_assumptions() {
    for seed in 0..2000 {
        let random = &mut Random::seed_from_u64(seed);
        let graph = tiny_graph(random, 9);
        let mut search =
            gridwise_proof::start_search(Piece::first(graph.clone()).problem().into(), Cost::MAX);
        let mut code = Vec::new();
        for vertex in graph.terminals().fold(shuffled(&graph, random), |mut order, terminal| {
            order.retain(|&vertex| vertex != terminal);
            order
        }) {
            code.push(Literal { vertex, inside: random.random() });
            search.make(&Move::Assume(code[code.len() - 1])).unwrap();
            if random.random() {
                search.make(&Move::Retract).unwrap();
                code.pop();
            }
        }
        let is_out = |&vertex: &Vertex| code.contains(&Literal { vertex, inside: false });
        let edges = graph.edges().filter(|(ends, _)| !ends.iter().any(is_out));
        let terminals = code.iter().filter(|literal| literal.inside).map(|literal| literal.vertex);
        let truth =
            optimum(&Graph::simplified(graph.vertex_count(), edges, terminals.chain(graph.terminals())));
        let solve = |bound| Move::Solve(Arc::new(argument(bound, Method::AllSubsets)));
        assert!(search.make(&solve(truth + 1)).is_err() && search.make(&solve(truth)).is_ok(), "seed {seed}");
        assert_eq!(search.bound(), truth);
    }
}

#[test]
fn inner_steps_are_checked_as_outer_ones_are() {
    let path = |cost| Graph::simplified(3, [([0, 1], cost), ([1, 2], cost)].into_iter(), [0, 2].into_iter());
    let close = |cap| Step::Close { cap, moves: vec![Move::Solve(argument(cap, Method::AllSubsets).into())] };
    let halves = |second: u32, caps: [Cost; 2]| {
        let detach =
            |piece, vertices: [Vertex; 2]| Step::Detach { piece, gate: 1, vertices: vertices.into() };
        let steps = [
            (0, detach(1, [0, 1])),
            (0, detach(second, [1, 2])),
            (1, close(caps[0])),
            (second, close(caps[1])),
        ];
        Method::Steps(steps.map(|(piece, step)| Run { piece, steps: vec![step] }).into())
    };
    assert!(is_exact(&path(2), 4, halves(2, [2, 2])));
    assert!(!is_exact(&path(2), 4, halves(2, [3, 2])) && !is_exact(&path(2), 4, halves(1, [2, 2])));

    let checked = |cost| {
        let mut piece = Piece::first(path(cost));
        _ = piece.apply(close(2 * cost));
        Method::Checked(gridwise_proof::Receipts { roots: Vec::new(), pieces: piece.receipts() })
    };
    assert!(is_exact(&path(2), 4, checked(2)) && !is_exact(&path(2), 4, checked(3)));
    assert!(postcard::to_stdvec(&checked(2)).is_err());
    assert!((4..128).all(|variant| postcard::from_bytes::<Method>(&[variant, 0, 0, 0, 0, 0]).is_err()));
}
