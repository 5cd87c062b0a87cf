//! Steiner trees, and the best tree on a given set of vertices.

use super::spanning_forest;
use crate::graph::{EdgeId, Graph, Span, Vertex, capped_sum};
use search::Cost;

/// A tree that joins all terminals.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Tree {
    /// At most [`TOO_DEAR`](crate::graph::TOO_DEAR).
    pub cost: Cost,
    pub edges: Vec<EdgeId>,
}

impl Tree {
    pub fn new(graph: &Graph, edges: Vec<EdgeId>) -> Self {
        Self { cost: capped_sum(edges.iter().map(|&edge| graph.edges()[edge as usize].cost)), edges }
    }

    /// A minimum spanning tree of the `chosen` vertices, less the branches that hold no terminal.
    /// Returns `None` if they do not connect the terminals. The edges come cheapest first.
    pub fn spanning(graph: &Graph, chosen: &[bool]) -> Option<Self> {
        let (edges, mut sets) = spanning_forest::of(graph, chosen);
        if !graph.terminals().windows(2).all(|pair| sets.find(pair[0]) == sets.find(pair[1])) {
            return None;
        }
        Some(Self::new(graph, prune(graph, edges).iter().map(|edge| edge.0).collect()))
    }

    /// The graph with only the tree's edges.
    pub fn as_graph(&self, graph: &Graph) -> Graph {
        graph.with_edges(self.edges.iter().copied())
    }

    /// Whether each vertex of the graph is in the tree.
    pub fn vertices(&self, graph: &Graph) -> Vec<bool> {
        let mut inside = vec![false; graph.vertex_count()];
        let ends = self.edges.iter().flat_map(|&edge| graph.edges()[edge as usize].ends);
        for vertex in ends.chain(graph.terminals().iter().copied()) {
            inside[vertex as usize] = true;
        }
        inside
    }
}

/// Removes leaves that are not terminals from a forest, until there are none.
fn prune(graph: &Graph, mut edges: Vec<Span>) -> Vec<Span> {
    // A leaf's only neighbour is the exclusive or of all its neighbours.
    let mut links = vec![(0u32, 0 as Vertex); graph.vertex_count()];
    for &(_, [a, b]) in &edges {
        for (end, other) in [(a, b), (b, a)] {
            links[end as usize].0 += 1;
            links[end as usize].1 ^= other;
        }
    }
    for mut leaf in 0..links.len() as Vertex {
        while links[leaf as usize].0 == 1 && !graph.is_terminal(leaf) {
            let (_, other) = std::mem::take(&mut links[leaf as usize]);
            links[other as usize].0 -= 1;
            links[other as usize].1 ^= leaf;
            leaf = other;
        }
    }
    spanning_forest::keep(&mut edges, |[a, b]| links[a as usize].0.min(links[b as usize].0) > 0);
    edges
}
