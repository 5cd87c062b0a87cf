use super::*;
use crate::evidence::{argument, search_of};
use crate::heuristic::Tree;
use crate::schedule::new_solver;
use crate::{Assurance, Settings, Technique, bitmap};
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;
use search::Cost;

/// A grid of at most this side, at times with diagonals. Its costs may be all equal, and may leave no room for noise.
pub(crate) fn streets(seed: u64, most_side: Vertex) -> Graph {
    let random = &mut Pcg64Mcg::seed_from_u64(seed);
    let side = random.random_range(3..=most_side);
    let costs = [(1, 0), (1, 2), (100, 6), (10, 300), (1 << 45, 1 << 41), (1 << 45, 0)];
    let ((least, spread), has_diagonals) = (*costs.choose(random).unwrap(), random.random_ratio(1, 4));
    let mut edges = Vec::new();
    for (x, y) in (0..side).flat_map(|x| (0..side).map(move |y| (x, y))) {
        for (dx, dy) in [(1, 0), (0, 1), (1, 1)].into_iter().take(2 + usize::from(has_diagonals)) {
            let is_closed = x > 0 && dy == 1 && random.random_ratio(1, 6);
            if x + dx < side && y + dy < side && !is_closed {
                let ends = [x * side + y, (x + dx) * side + y + dy];
                edges.push(Edge { ends, cost: least + random.random_range(0..=spread) });
            }
        }
    }
    let count = 2 + (side * side / random.random_range(3..12)) as usize;
    Graph::new((side * side) as usize, edges, (0..side * side).choose_multiple(random, count))
}

/// By methods that list no components.
pub(crate) fn optimum(graph: &Graph) -> Cost {
    let settings = Settings::default().without([Technique::Components, Technique::VirtualEdges]);
    let mut solver = new_solver(graph, Cost::MAX, settings, 0);
    solver.run(u64::MAX, &|| false);
    Tree::spanning(graph, &bitmap::reached(graph, &solver.best_edges())).unwrap().cost
}

fn complete(graph: &Graph) -> Listing {
    let mut listing = Listing::new(graph, &[]).unwrap();
    while !listing.is_complete() {
        assert!(listing.grow(f64::MAX, &|_| true));
        assert!(graph.with_edges(listing.union(&|_| true)).is_feasible());
    }
    listing
}

/// Whether the checker agrees that the edges hold an optimum, and that none costs less than this.
fn passes(graph: &Graph, edges: &[EdgeId]) -> bool {
    let (kept, assurance) = (graph.with_edges(edges.iter().copied()), Assurance::Certify);
    let settings = Settings::default().without([Technique::Components]).with_assurance(assurance);
    let cost = optimum(&kept);
    let mut solver = new_solver(&kept, cost, settings, 0);
    solver.run(u64::MAX, &|| false);
    let proof = (whole_witness(graph, &[], edges), solver.into_argument(cost));
    let mut checker = search_of(graph, cost);
    checker.play(&argument::relaxation(graph, proof, assurance, &|| false).take()).is_ok()
        && checker.is_refuted()
}

#[test]
fn the_union_holds_an_optimum_and_the_checker_agrees() {
    let (mut before, mut left) = (0, 0);
    for seed in 0..300 {
        let graph = streets(seed, 11);
        let listing = complete(&graph);
        let union = listing.union(&|_| true);
        assert_eq!(optimum(&graph.with_edges(union.iter().copied())), optimum(&graph), "seed {seed}");
        assert!(passes(&graph, &union), "seed {seed}");
        (before, left) = (before + graph.edges().len(), left + union.len());
    }
    assert!(2 * left < before, "{left} of {before} edges are left");
}

/// A cell has more vertices than a footprint has bits for, and searches go on long enough to need their heap.
#[test]
fn wide_cells_lose_no_component() {
    for seed in 0..20 {
        let graph = streets(seed, 60);
        let terminals =
            graph.terminals().iter().copied().choose_multiple(&mut Pcg64Mcg::seed_from_u64(seed), 6);
        let graph = Graph::new(graph.vertex_count(), graph.edges().into(), terminals);
        if Listing::new(&graph, &[]).is_some() {
            let union = complete(&graph).union(&|_| true);
            assert_eq!(optimum(&graph.with_edges(union.iter().copied())), optimum(&graph), "seed {seed}");
            assert!(passes(&graph, &union), "seed {seed}");
        }
    }
}

#[test]
fn the_checker_rejects_a_listing_that_was_cut_short() {
    let mut caught = 0;
    for seed in 0..100 {
        let graph = streets(seed, 11);
        let mut listing = Listing::new(&graph, &[]).unwrap();
        (0..2).for_each(|_| assert!(listing.grow(f64::MAX, &|_| true)));
        let union = listing.union(&|_| true);
        if optimum(&graph.with_edges(union.iter().copied())) > optimum(&graph) {
            assert!(!listing.is_complete() && !passes(&graph, &union), "seed {seed}");
            caught += 1;
        }
    }
    assert!(caught > 0);
}

#[test]
fn stops_do_not_change_it() {
    for seed in 0..20 {
        let graph = streets(seed, 11);
        let mut listing = Listing::new(&graph, &[]).unwrap();
        while !listing.is_complete() {
            let (sizes, limit) = (listing.label_counts().count(), listing.work() + 2_000);
            if !listing.grow(f64::MAX, &|work| work < limit) {
                assert_eq!(listing.label_counts().count(), sizes);
                assert!(listing.grow(f64::MAX, &|_| true));
            }
        }
        assert_eq!(listing.union(&|_| true), complete(&graph).union(&|_| true));
    }
}

#[test]
fn a_listing_that_may_not_go_on_spreads_no_second_set() {
    let (graph, asked) = (streets(0, 11), std::cell::Cell::new(0));
    let mut listing = Listing::new(&graph, &[]).unwrap();
    let before = listing.work();
    assert!(!listing.grow(f64::MAX, &|_| asked.replace(asked.get() + 1) == u32::MAX));
    let stopped = listing.work() - before;
    assert!(listing.grow(f64::MAX, &|_| true));
    assert!(asked.get() == 1 && 3 * stopped < listing.work() - before, "{stopped}");
}
