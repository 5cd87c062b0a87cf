//! Multistart with cascaded combination (Pajor, Uchoa and Werneck 2018).

use super::{Tree, local_search, random_start, shortest_paths};
use crate::graph::Graph;
use rand::{Rng, SeedableRng, seq::IndexedRandom};
use rand_pcg::Pcg64Mcg;

/// A new tree is combined with elite ones until this many combinations have failed to improve it.
const FAILURES: usize = 3;

/// The best of `starts` random trees, each crossed with the best of those before it and with `known`.
pub fn evolve(graph: &Graph, known: Tree, starts: usize, seed: u64, stop: &dyn Fn() -> bool) -> Tree {
    let mut random = Pcg64Mcg::seed_from_u64(seed);
    let capacity = (starts / 2).isqrt().max(2);
    let mut elite = vec![known];
    for _ in (0..starts).take_while(|_| !stop() && graph.terminals().len() > 1) {
        let Some(mut tree) = random_start(graph, random.random(), None, stop) else { break };
        let mut failures = 0;
        while failures < FAILURES && !stop() {
            let mate = &elite[random.random_range(0..elite.len())];
            match combine(graph, [&tree, mate], &mut random, stop).filter(|child| child.cost < tree.cost) {
                Some(child) => tree = child,
                None => failures += 1,
            }
        }
        if elite.iter().all(|other| other.cost != tree.cost) {
            elite.insert(elite.partition_point(|other| other.cost < tree.cost), tree);
            elite.truncate(capacity);
        }
    }
    elite.swap_remove(0)
}

/// A locally optimal tree that keeps what the parents share, and picks at random where they differ.
fn combine(
    graph: &Graph,
    parents: [&Tree; 2],
    random: &mut Pcg64Mcg,
    stop: &dyn Fn() -> bool,
) -> Option<Tree> {
    const UNUSED: u16 = 1000;
    let mut factors = vec![UNUSED; graph.edges().len()];
    for &edge in parents.iter().flat_map(|parent| &parent.edges) {
        let factor = &mut factors[edge as usize];
        *factor = if *factor == UNUSED { random.random_range(100..500) } else { 1 };
    }
    let start = *graph.terminals().choose(random)?;
    let tree = shortest_paths::construct(graph, start, |_, next| {
        next.cost.saturating_mul(factors[next.edge as usize].into())
    })?;
    Some(local_search(graph, tree, stop))
}
