//! A few of a graph's edges, with each chain of them as one edge.

use crate::graph::{Edge, EdgeId, Graph, Vertex};
use crate::heuristic::Tree;

pub(super) struct Skeleton {
    /// The terminals are all there, in their order.
    pub graph: Graph,
    /// In the whole graph: each of its vertices, and those inside each of its edges.
    vertices: Vec<Vertex>,
    chains: Vec<Vec<Vertex>>,
    whole_count: usize,
}

impl Skeleton {
    pub fn new(whole: &Graph, edges: &[EdgeId]) -> Self {
        let graph = whole.with_edges(edges.iter().copied());
        let is_kept = |&vertex: &Vertex| graph.is_terminal(vertex) || graph.neighbours(vertex).len() > 2;
        let vertices: Vec<Vertex> = (0..graph.vertex_count() as Vertex).filter(is_kept).collect();
        let mut numbers = vec![None; graph.vertex_count()];
        (0..).zip(&vertices).for_each(|(number, &vertex)| numbers[vertex as usize] = Some(number));
        let mut chains = Vec::new();
        for (from, &vertex) in (0..).zip(&vertices) {
            for mut link in graph.neighbours(vertex) {
                let (mut cost, mut inside) = (link.cost, Vec::new());
                while numbers[link.vertex as usize].is_none()
                    && let Some(next) =
                        graph.neighbours(link.vertex).iter().find(|next| next.edge != link.edge)
                {
                    inside.push(link.vertex);
                    (link, cost) = (next, cost + next.cost);
                }
                let to = numbers[link.vertex as usize].filter(|&to| from < to);
                chains.extend(to.map(|to| (Edge { ends: [from, to], cost }, inside)));
            }
        }
        chains.sort_unstable_by_key(|(edge, _)| (edge.ends, edge.cost));
        chains.dedup_by_key(|(edge, _)| edge.ends);
        let (edges, chains) = chains.into_iter().unzip();
        let terminals = graph.terminals().iter().filter_map(|&vertex| numbers[vertex as usize]).collect();
        let whole_count = whole.vertex_count();
        Self { graph: Graph::new(vertices.len(), edges, terminals), vertices, chains, whole_count }
    }

    /// Which of its vertices are among these of the whole graph.
    pub fn among(&self, inside: &[bool]) -> Vec<bool> {
        self.vertices.iter().map(|&vertex| inside.get(vertex as usize) == Some(&true)).collect()
    }

    /// Which of the whole graph's vertices a tree of the skeleton has.
    pub fn expand(&self, tree: &Tree) -> Vec<bool> {
        let mut inside = vec![false; self.whole_count];
        for &edge in &tree.edges {
            let ends = self.graph.edges()[edge as usize].ends.map(|end| self.vertices[end as usize]);
            ends.iter().chain(&self.chains[edge as usize]).for_each(|&vertex| inside[vertex as usize] = true);
        }
        inside
    }
}
