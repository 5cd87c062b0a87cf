//! The file's vertex numbers, and the graph's. Memory must follow what a file holds, and not what it declares.

use super::costs::StatedGraph;
use crate::graph::Vertex;

/// A file may declare this many more vertices than its edges and terminals could name, and keep them all.
/// The checker has the same rule (`crates/proof/spec/certificate.md`).
const SPARE_VERTICES: usize = 1 << 16;

#[derive(Clone, Debug)]
pub enum Numbering {
    /// Vertex `n` of the file is vertex `n - 1`, of this many.
    All(usize),
    /// Only the first vertex, and those that an edge or a terminal names, in order.
    Named(Vec<Vertex>),
}

impl Numbering {
    /// Renumbers the graph if need be.
    pub(super) fn of(graph: &mut StatedGraph) -> Self {
        if graph.vertices <= 2 * graph.edges.len() || graph.vertices <= graph.named().count() + SPARE_VERTICES
        {
            return Self::All(graph.vertices);
        }
        let uses: Vec<&mut Vertex> = graph.named().collect();
        let mut named: Vec<Vertex> = uses.iter().map(|vertex| **vertex).chain([0]).collect();
        named.sort_unstable();
        named.dedup();
        for vertex in uses {
            *vertex = named.partition_point(|other| other < vertex) as Vertex;
        }
        graph.vertices = named.len();
        Self::Named(named)
    }

    pub fn number_of(&self, vertex: Vertex) -> u32 {
        match self {
            Self::All(_) => vertex + 1,
            Self::Named(named) => named[vertex as usize] + 1,
        }
    }

    pub fn vertex_of(&self, number: u32) -> Option<Vertex> {
        let index = number.checked_sub(1)?;
        match self {
            Self::All(count) => ((index as usize) < *count).then_some(index),
            Self::Named(named) => named.binary_search(&index).ok().map(|place| place as Vertex),
        }
    }
}
