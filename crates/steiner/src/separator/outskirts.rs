//! The few dear edges around a core of cheap ones, such as the roads that are left around a flat-rate district.
//!
//! They are a small share of the edges, but much of the gap, and they keep out the bounds that suit the core. Every walk
//! through the core is cheap beside them, so as a side they need very few forests, however many cases they have.

use crate::disjoint_sets::DisjointSets;
use crate::graph::{EdgeId, Graph, Vertex};
use crate::tuning::OUTSKIRTS_LEAST_STEP;
use search::Cost;
use std::collections::BTreeMap;

/// The edges of each connected part of the outskirts, which have `most_edges` in all. Empty if there is no such core.
pub(super) fn outskirts(graph: &Graph, most_edges: usize) -> Vec<Vec<EdgeId>> {
    let Some(in_core) = core(graph, 2 * (graph.edges().len() - most_edges)) else { return Vec::new() };
    let mut sets = DisjointSets::new(graph.vertex_count());
    for edge in graph.edges().iter().filter(|edge| !edge.ends.iter().any(|&end| in_core[end as usize])) {
        sets.join(edge.ends);
    }
    let mut parts = BTreeMap::<Vertex, Vec<EdgeId>>::new();
    for (id, edge) in (0..).zip(graph.edges()) {
        if let Some(&outer) = edge.ends.iter().find(|&&end| !in_core[end as usize]) {
            parts.entry(sets.find(outer)).or_default().push(id);
        }
    }
    parts.into_values().collect()
}

/// Kruskal's algorithm, until a component that has so many ends of edges can grow only by a far dearer edge.
fn core(graph: &Graph, least_ends: usize) -> Option<Vec<bool>> {
    let vertices = 0..graph.vertex_count() as Vertex;
    let mut edges = graph.edges().to_vec();
    edges.sort_unstable_by_key(|edge| edge.cost);
    let mut sets = DisjointSets::new(vertices.len());
    // By its name, each component's ends of edges, and its dearest join.
    let mut components: Vec<(usize, Cost)> =
        vertices.clone().map(|vertex| (graph.neighbours(vertex).len(), 0)).collect();
    for edge in edges {
        let names = edge.ends.map(|end| sets.find(end));
        let [first, second] = names.map(|name| components[name as usize]);
        let (name, (ends, level)) = if first > second { (names[0], first) } else { (names[1], second) };
        if names[0] != names[1] && ends >= least_ends && edge.cost / OUTSKIRTS_LEAST_STEP > level {
            return Some(vertices.map(|vertex| sets.find(vertex) == name).collect());
        } else if sets.join(names) {
            components[names[0] as usize] = (first.0 + second.0, edge.cost);
        }
    }
    None
}

#[test]
fn they_are_what_dear_edges_lead_to_from_a_core() {
    use crate::graph::Edge;
    let clique = (0..6).flat_map(|b| (0..b).map(move |a| ([a, b], 10)));
    let found = |road: Cost| {
        let roads = [[0, 6], [1, 7], [6, 7], [2, 8], [3, 8]].map(|ends| (ends, road));
        let edges = clique.clone().chain(roads).map(|(ends, cost)| Edge { ends, cost }).collect();
        outskirts(&Graph::new(9, edges, vec![0, 6, 8]), 5)
    };
    assert_eq!(found(100), [vec![15, 16, 17], vec![18, 19]]);
    assert!(found(15).is_empty());
}
