//! Minimum spanning forests (Kruskal 1956). Ties go by the edges' numbers.
//!
//! Every solution is read this way, dozens of times on one graph. Among sites a tree has most of the vertices, so the
//! edges are sorted once for all of them (journal/serial-stretches.md).

use crate::disjoint_sets::DisjointSets;
use crate::graph::{Graph, Span, Vertex};
use crate::tuning::FOREST_DENSE_SPACING;

/// The edges of the forest on the `chosen` vertices, cheapest first, and its trees.
pub(super) fn of(graph: &Graph, chosen: &[bool]) -> (Vec<Span>, DisjointSets) {
    let is_chosen = |vertex: Vertex| chosen[vertex as usize];
    let mut edges = if FOREST_DENSE_SPACING * chosen.iter().filter(|&&it| it).count() >= chosen.len() {
        let mut all = graph.cheapest_first().to_vec();
        keep(&mut all, |[a, b]| is_chosen(a) & is_chosen(b));
        all
    } else {
        graph.sorted_edges(is_chosen).collect()
    };
    let mut sets = DisjointSets::new(chosen.len());
    keep(&mut edges, |ends| sets.splice(ends));
    (edges, sets)
}

/// As `retain`, but with no branch. In the order of their costs, nothing foretells which edges stay.
pub(super) fn keep(edges: &mut Vec<Span>, mut stays: impl FnMut([Vertex; 2]) -> bool) {
    let mut kept = 0;
    for place in 0..edges.len() {
        let edge = edges[place];
        edges[kept] = edge;
        kept += usize::from(stays(edge.1));
    }
    edges.truncate(kept);
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::graph::{Edge, EdgeId};
    use rand::{Rng, SeedableRng};

    #[test]
    fn the_forest_is_kruskals_whatever_the_ties_loops_and_parallel_edges() {
        for seed in 0..20u64 {
            let mut random = rand_pcg::Pcg64Mcg::seed_from_u64(seed);
            let vertices = 256 * random.random_range(1..8);
            let edge = |_| {
                let from = random.random_range(0..vertices);
                let to = (from + random.random_range(0..30)) % vertices;
                Edge { ends: [from, to], cost: random.random_range(0..2 + seed * seed) }
            };
            let graph = Graph::new(vertices as usize, (0..4 * vertices).map(edge).collect(), vec![]);
            let chosen =
                Vec::from_iter((0..vertices).map(|_| random.random_bool([0.8, 0.2][seed as usize % 2])));
            let edge = |id: &EdgeId| graph.edges()[*id as usize];
            let (mut expected, mut sets) = (Vec::from_iter(0..4 * vertices), DisjointSets::new(chosen.len()));
            expected.sort_by_key(|id| edge(id).cost);
            expected.retain(|id| {
                edge(id).ends.iter().all(|&end| chosen[end as usize]) && sets.join(edge(id).ends)
            });
            assert_eq!(Vec::from_iter(of(&graph, &chosen).0.iter().map(|edge| edge.0)), expected);
        }
    }
}
