//! The file's own graph, with what it asks of each vertex.

use search::Cost;
use std::sync::Arc;
pub use steiner::graph::Vertex;
use steiner::graph::{Graph, Neighbour};

/// The parent of a vertex that a plan does not reach, which is called *idle*. The others are *laid*.
pub const NONE: Vertex = Vertex::MAX;

/// The prize of a vertex that every plan must reach.
pub const MUST: Cost = Cost::MAX;

pub struct Map {
    pub instance: Arc<steiner::Instance>,
    prizes: Vec<Cost>,
    is_group: Vec<bool>,
}

impl Map {
    pub fn new(instance: Arc<steiner::Instance>) -> Self {
        let (graph, sites) = (instance.graph(), instance.sites());
        let (mut prizes, mut is_group) = (vec![0; graph.vertex_count()], vec![false; graph.vertex_count()]);
        sites.prizes.iter().for_each(|prize| prizes[prize.site as usize] = prize.cost);
        graph.terminals().iter().for_each(|&terminal| prizes[terminal as usize] = MUST);
        sites.groups.iter().for_each(|&group| is_group[group as usize] = true);
        Self { instance, prizes, is_group }
    }

    pub fn graph(&self) -> &Graph {
        self.instance.graph()
    }

    pub fn vertices(&self) -> std::ops::Range<Vertex> {
        0..self.prizes.len() as Vertex
    }

    pub fn exchanges(&self) -> &[Vertex] {
        &self.instance.sites().roots
    }

    pub fn neighbours(&self, vertex: Vertex) -> &[Neighbour] {
        self.graph().neighbours(vertex)
    }

    pub fn prize(&self, vertex: Vertex) -> Cost {
        self.prizes[vertex as usize]
    }

    pub fn is_group(&self, vertex: Vertex) -> bool {
        self.is_group[vertex as usize]
    }

    /// What a plan pays for a vertex with this parent: the cheapest edge between them, or the prize that it forgoes.
    pub fn cost(&self, vertex: Vertex, parent: Vertex) -> Cost {
        match parent {
            NONE => self.prize(vertex),
            _ if parent == vertex => 0,
            _ => {
                let edges = self.neighbours(vertex).iter().filter(|next| next.vertex == parent);
                edges.map(|next| next.cost).min().unwrap_or(MUST)
            }
        }
    }

    /// Of a sample of the edges that are not free.
    pub fn median_cost(&self) -> Cost {
        let edges = self.graph().edges();
        let sample = edges.iter().step_by(edges.len() / 10_000 + 1).map(|edge| edge.cost);
        let mut costs = Vec::from_iter(sample.filter(|&cost| cost > 0));
        costs.sort_unstable();
        costs.get(costs.len() / 2).map_or(1, |&cost| cost)
    }
}
