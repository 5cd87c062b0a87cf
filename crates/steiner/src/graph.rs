//! The immutable graph that bounds, heuristics and the search all read.

use crate::disjoint_sets::DisjointSets;
use search::Cost;

pub type Vertex = u32;
pub type EdgeId = u32;

/// More than the optimum of any file that is accepted, so nothing that costs this much is optimal.
///
/// An edge or a tree that costs more is counted as costing this. All the edges together have no limit, so any sum
/// over a path or a tree that may not be optimal must use [`capped_sum`], or otherwise stop short of overflow.
pub const TOO_DEAR: Cost = 1 << 60;

pub fn capped_sum(costs: impl IntoIterator<Item = Cost>) -> Cost {
    costs.into_iter().fold(0, Cost::saturating_add).min(TOO_DEAR)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, serde::Serialize, serde::Deserialize)]
pub struct Edge {
    pub ends: [Vertex; 2],
    pub cost: Cost,
}

/// An edge seen from one of its ends.
#[derive(Clone, Copy, Debug)]
pub struct Neighbour {
    pub vertex: Vertex,
    pub edge: EdgeId,
    pub cost: Cost,
}

/// An undirected graph with terminals, in adjacency arrays. Vertices count from 0.
#[derive(Clone, Debug)]
pub struct Graph {
    edges: Vec<Edge>,
    terminals: Vec<Vertex>,
    is_terminal: Vec<bool>,
    first: Vec<u32>,
    neighbours: Vec<Neighbour>,
}

impl Graph {
    /// Edges keep their order, so an [`EdgeId`] indexes `edges`. All ends and terminals must be in range.
    pub fn new(vertices: usize, edges: Vec<Edge>, mut terminals: Vec<Vertex>) -> Self {
        terminals.sort_unstable();
        terminals.dedup();
        let mut is_terminal = vec![false; vertices];
        for &terminal in &terminals {
            is_terminal[terminal as usize] = true;
        }
        let mut first = vec![0u32; vertices + 1];
        for end in edges.iter().flat_map(|edge| edge.ends) {
            first[end as usize + 1] += 1;
        }
        for vertex in 0..vertices {
            first[vertex + 1] += first[vertex];
        }
        let mut next = first.clone();
        let mut neighbours = vec![Neighbour { vertex: 0, edge: 0, cost: 0 }; 2 * edges.len()];
        for (edge, &Edge { ends: [a, b], cost }) in (0..).zip(&edges) {
            for (from, vertex) in [(a, b), (b, a)] {
                neighbours[next[from as usize] as usize] = Neighbour { vertex, edge, cost };
                next[from as usize] += 1;
            }
        }
        Self { edges, terminals, is_terminal, first, neighbours }
    }

    /// The same vertices and terminals, with only these edges, which are numbered afresh.
    pub fn with_edges(&self, edges: impl IntoIterator<Item = EdgeId>) -> Self {
        let edges = edges.into_iter().map(|edge| self.edges[edge as usize]).collect();
        Self::new(self.vertex_count(), edges, self.terminals.clone())
    }

    /// The same, but each vertex lists only these of its neighbours, in their order.
    pub(crate) fn with_links(&self, is_kept: impl Fn(Vertex, &Neighbour) -> bool) -> Self {
        let (mut first, mut neighbours) = (vec![0], Vec::new());
        for vertex in 0..self.vertex_count() as Vertex {
            neighbours.extend(self.neighbours(vertex).iter().filter(|link| is_kept(vertex, link)));
            first.push(neighbours.len() as u32);
        }
        let (terminals, is_terminal) = (self.terminals.clone(), self.is_terminal.clone());
        Self { edges: self.edges.clone(), terminals, is_terminal, first, neighbours }
    }

    pub fn vertex_count(&self) -> usize {
        self.is_terminal.len()
    }

    pub fn edges(&self) -> &[Edge] {
        &self.edges
    }

    /// Every tree costs a multiple of this.
    pub fn cost_divisor(&self) -> Cost {
        self.edges.iter().fold(0, |divisor, edge| gcd(divisor, edge.cost)).max(1)
    }

    /// Whether any tree joins the terminals.
    pub fn is_feasible(&self) -> bool {
        let mut sets = DisjointSets::new(self.vertex_count());
        for edge in &self.edges {
            sets.join(edge.ends);
        }
        self.terminals.windows(2).all(|pair| sets.find(pair[0]) == sets.find(pair[1]))
    }

    /// Sorted, without repeats.
    pub fn terminals(&self) -> &[Vertex] {
        &self.terminals
    }

    pub fn non_terminals(&self) -> impl Iterator<Item = Vertex> {
        (0..self.vertex_count() as Vertex).filter(|&vertex| !self.is_terminal(vertex))
    }

    pub fn is_terminal(&self, vertex: Vertex) -> bool {
        self.is_terminal[vertex as usize]
    }

    pub fn neighbours(&self, vertex: Vertex) -> &[Neighbour] {
        &self.neighbours[self.first[vertex as usize] as usize..self.first[vertex as usize + 1] as usize]
    }
}

fn gcd(a: Cost, b: Cost) -> Cost {
    if b == 0 { a } else { gcd(b, a % b) }
}
