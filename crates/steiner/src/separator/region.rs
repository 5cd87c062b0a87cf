//! Some of a graph's edges, as a graph of their own. Its boundary is where they meet the others.

use crate::disjoint_sets::DisjointSets;
use crate::graph::{Edge, EdgeId, Graph, TOO_DEAR, Vertex};
use crate::heuristic::Tree;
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

    /// A forest's edges, by their numbers in the whole graph.
    pub fn whole_edges(&self, forest: &Tree) -> impl Iterator<Item = EdgeId> {
        forest.edges.iter().map(|&edge| self.edges[edge as usize])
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

    /// Edges between vertices of the boundary, cheapest first, that span it. The dearest on the way between two is
    /// as cheap as the dearest edge of a path in the region can be.
    pub fn bottlenecks(&self) -> Vec<Edge> {
        let mut edges = self.graph.edges().to_vec();
        edges.sort_unstable_by_key(|edge| edge.cost);
        edges.extend((1..self.width as Vertex).map(|place| Edge { ends: [0, place], cost: TOO_DEAR }));
        let mut sets = DisjointSets::new(self.graph.vertex_count());
        // The least vertex stands for its set, so that is on the boundary if any is.
        let joins = edges.into_iter().filter_map(|edge| {
            let [a, b] = edge.ends.map(|end| sets.find(end));
            let ends = [a.min(b), a.max(b)];
            (sets.join(ends) && (ends[1] as usize) < self.width).then_some(Edge { ends, ..edge })
        });
        joins.collect()
    }
}

/// What any tree of a case saves, at least, if two of its blocks are joined outside too.
pub(super) fn saving(bottlenecks: &[Edge], outside: Partition, [a, b]: [u8; 2]) -> Cost {
    let mut joined = outside.with(places(0..=bottlenecks.len() as u8));
    let closes = bottlenecks.iter().find(|edge| {
        joined = joined.joined(edge.ends[0] as u8, edge.ends[1] as u8);
        joined.leader(a) == joined.leader(b)
    });
    closes.map_or(0, |edge| edge.cost)
}
