//! Some of a graph's edges, as a graph of their own. Its boundary is where they meet the others.

use crate::bottlenecks::Bottlenecks;
use crate::disjoint_sets::DisjointSets;
use crate::graph::{Edge, EdgeId, Graph, TOO_DEAR, Vertex};
use crate::partition::{Partition, Places, members, places};
use rustc_hash::FxHashMap;
use search::Cost;

pub(super) struct Region {
    /// The boundary comes first, in the whole graph's order, so a vertex of it is also a place of a partition.
    pub graph: Graph,
    pub width: usize,
    /// Their numbers in the whole graph.
    pub vertices: Vec<Vertex>,
    pub edges: Vec<EdgeId>,
}

impl Region {
    pub fn new(whole: &Graph, edges: Vec<EdgeId>) -> Self {
        let copies = || edges.iter().map(|&edge| whole.edges()[edge as usize]);
        let mut degrees = FxHashMap::<Vertex, usize>::default();
        copies().flat_map(|edge| edge.ends).for_each(|end| *degrees.entry(end).or_default() += 1);
        let is_inner = |(&vertex, &degree)| (degree == whole.neighbours(vertex).len(), vertex);
        let mut vertices: Vec<_> = degrees.iter().map(is_inner).collect();
        vertices.sort_unstable();
        let width = vertices.partition_point(|&(is_inner, _)| !is_inner);
        let vertices: Vec<_> = vertices.into_iter().map(|(_, vertex)| vertex).collect();
        let numbers: FxHashMap<Vertex, Vertex> = vertices.iter().copied().zip(0..).collect();
        let terminals = vertices.iter().filter(|&&vertex| whole.is_terminal(vertex));
        let graph = Graph::new(
            vertices.len(),
            copies().map(|edge| Edge { ends: edge.ends.map(|end| numbers[&end]), ..edge }).collect(),
            terminals.map(|terminal| numbers[terminal]).collect(),
        );
        Self { graph, width, vertices, edges }
    }

    pub fn boundary(&self) -> &[Vertex] {
        &self.vertices[..self.width]
    }

    pub fn boundary_terminals(&self) -> Places {
        places((0..self.width as u8).filter(|&place| self.graph.is_terminal(place.into())))
    }

    /// What the region must do if the rest of a tree crosses its boundary like this: a plain Steiner problem, in
    /// which each block has become one terminal. Edges keep their numbers, so some may be loops or parallel.
    pub fn case(&self, outside: Partition) -> Graph {
        let mut names: Vec<Vertex> = (0..self.graph.vertex_count() as Vertex).collect();
        outside.links().for_each(|[leader, place]| names[usize::from(place)] = leader.into());
        let name = |vertex: Vertex| names[vertex as usize];
        let edges = self.graph.edges().iter().map(|edge| Edge { ends: edge.ends.map(name), ..*edge });
        let terminals =
            self.graph.terminals().iter().copied().chain(members(outside.used()).map(Vertex::from));
        Graph::new(names.len(), edges.collect(), terminals.map(name).collect())
    }

    /// How a forest of the region crosses the boundary.
    pub fn crossing(&self, forest: &[EdgeId]) -> Partition {
        let mut sets = DisjointSets::new(self.graph.vertex_count());
        let mut used = self.boundary_terminals();
        for ends in forest.iter().map(|&edge| self.graph.edges()[edge as usize].ends) {
            sets.join(ends);
            used |= places(ends.into_iter().filter(|&end| (end as usize) < self.width).map(|end| end as u8));
        }
        let pairs = members(used).flat_map(|a| members(used).map(move |b| (a, b)));
        let joined = pairs.filter(|&(a, b)| sets.find(a.into()) == sets.find(b.into()));
        joined.fold(Partition::default().with(used), |crossing, (a, b)| crossing.joined(a, b))
    }

    /// Each pair of places, with the least that the dearest edge of a path between them can cost. Cheapest first.
    pub fn bottlenecks(&self) -> Vec<([u8; 2], Cost)> {
        let mut edges = self.graph.edges().to_vec();
        edges.sort_unstable_by_key(|edge| edge.cost);
        edges.extend((1..self.width as Vertex).map(|place| Edge { ends: [0, place], cost: TOO_DEAR }));
        let mut sets = DisjointSets::new(self.graph.vertex_count());
        edges.retain(|edge| sets.join(edge.ends));
        let vertices = self.graph.vertex_count();
        let bottlenecks = Bottlenecks::new(vertices, 0..vertices as Vertex, edges.into_iter());
        let pairs = (0..self.width as u8).flat_map(|b| (0..b).map(move |a| [a, b]));
        let mut pairs: Vec<_> =
            pairs.map(|[a, b]| ([a, b], bottlenecks.between(a.into(), b.into()))).collect();
        pairs.sort_by_key(|&(_, cost)| cost);
        pairs
    }
}
