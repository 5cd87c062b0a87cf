//! From the numbers of the whole LP to a place's own, and back.

use super::Ground;
use crate::graph::{Edge, Graph, Vertex};
use crate::lp::chains::Chains;
use crate::lp::digraph::{Arc, Digraph};
use crate::lp::row::{Kind, Row};
use rustc_hash::FxHashMap;

/// The rows that a place is given are named by their order, from this on.
const FIRST_NAME: u64 = 1 << 32;

/// A place numbers its vertices in the order of the whole, so each edge's first arc stays its first.
pub(in crate::lp) struct Names<'a> {
    ground: &'a Ground,
    root: Vertex,
    vertices: Vec<Vertex>,
    own_edges: FxHashMap<u32, u32>,
}

impl<'a> Names<'a> {
    pub fn new(ground: &'a Ground, root: Vertex) -> Self {
        let mut vertices = Vec::from_iter(ground.edges.iter().flat_map(|edge| edge.1).chain([root]));
        vertices.sort_unstable();
        vertices.dedup();
        let own_edges = ground.edges.iter().map(|edge| edge.0).zip(0..).collect();
        Self {
            ground,
            root: vertices.partition_point(|&vertex| vertex < root) as Vertex,
            vertices,
            own_edges,
        }
    }

    /// The whole's number for each of the place's arcs. Its stand-ins come after those.
    pub fn arcs(&self) -> impl Iterator<Item = usize> {
        self.ground.edges.iter().flat_map(|edge| [0, 1].map(|end| 2 * edge.0 as usize + end))
    }

    pub fn vertex(&self, own: Vertex) -> Vertex {
        self.vertices[own as usize]
    }

    /// The whole's vertices that only the place's arcs enter.
    pub fn inner(&self, whole: &Digraph) -> Vec<Vertex> {
        let is_inner =
            |&vertex: &Vertex| whole.incoming(vertex).all(|link| self.own_edges.contains_key(&(link.1 / 2)));
        self.vertices.iter().copied().filter(is_inner).collect()
    }

    /// The root stands for all vertices outside.
    fn own_vertex(&self, vertex: Vertex) -> Vertex {
        self.vertices.binary_search(&vertex).map_or(self.root, |own| own as Vertex)
    }

    pub fn graph(&self, whole: &Digraph, chains: Option<&Chains>) -> (Digraph, Option<Chains>) {
        let edge = |ends| Edge { ends, cost: 0 };
        let ends = self.ground.edges.iter().map(|edge| edge.1.map(|end| self.own_vertex(end)));
        let mut edges = Vec::from_iter(ends.map(edge));
        let mut ways = vec![[0; 2]; self.vertices.len()];
        for (own, _) in self.arcs().enumerate().filter(|&(_, arc)| whole.alive[arc]) {
            ways[edges[own / 2].ends[1 - own % 2] as usize][0] += 1;
            ways[edges[own / 2].ends[own % 2] as usize][1] += 1;
        }
        let (mut terminals, mut leads_out) = (vec![], vec![]);
        for ((own, &vertex), [ways_in, ways_out]) in (0..).zip(&self.vertices).zip(ways) {
            if vertex == whole.root || whole.incoming(vertex).count() == ways_in {
                terminals.extend(whole.required[vertex as usize].then_some(own));
            } else if !whole.is_leaf(vertex) {
                edges.push(edge([self.root, own]));
            }
            leads_out.push(whole.outgoing(vertex).count() > ways_out);
        }
        let own = Digraph::new(&Graph::new(self.vertices.len(), edges, terminals), self.root);
        let mut own = own.within(whole, &self.vertices, &Vec::from_iter(self.arcs()));
        own.leads_out = leads_out.into();
        let is_junction =
            |chains: &Chains| Vec::from_iter(self.vertices.iter().map(|&it| chains.junction(it).is_some()));
        let chains = chains.map(|chains| chains.of_place(&own, is_junction(chains)));
        own.compact();
        (own, chains)
    }

    pub fn rows(&self, all: &[Row]) -> Vec<Row> {
        let arc = |arc: Arc| self.own_edges.get(&(arc / 2)).map_or(0, |own| 2 * own + arc % 2);
        let own = |(name, &index): (u64, &u32)| {
            let mut own = renamed(&all[index as usize], |vertex| self.own_vertex(vertex), arc);
            own.name = name;
            own
        };
        (FIRST_NAME..).zip(&self.ground.rows).map(own).collect()
    }

    /// Which of the whole's rows this is, unless it is new.
    pub fn given(&self, row: &Row) -> Option<usize> {
        Some(*self.ground.rows.get(usize::try_from(row.name.checked_sub(FIRST_NAME)?).ok()?)? as usize)
    }

    /// One of the place's rows as the whole has it. Sums share their parts, so those are `known` by name.
    pub fn lifted(&self, row: &Row, all: &[Row], known: &mut FxHashMap<u64, Row>) -> Row {
        if let Some(found) = self.given(row).map(|index| &all[index]).or(known.get(&row.name)) {
            return found.clone().with_dual(row.dual);
        }
        let arc = |own: Arc| 2 * self.ground.edges[own as usize / 2].0 + own % 2;
        let mut lifted = renamed(row, |own| self.vertices[own as usize], arc);
        lifted.parts =
            row.parts.as_ref().map(|parts| parts.iter().map(|part| self.lifted(part, all, known)).collect());
        known.insert(row.name, lifted.clone());
        lifted
    }
}

fn renamed(row: &Row, vertex: impl Fn(Vertex) -> Vertex, arc: impl Fn(Arc) -> Arc) -> Row {
    let kind = match row.kind {
        Kind::Cut(sink) => Kind::Cut(vertex(sink)),
        Kind::Balance(at) => Kind::Balance(vertex(at)),
        Kind::Single(at) => Kind::Single(vertex(at)),
        Kind::Feed(fed) => Kind::Feed(arc(fed)),
        Kind::Falls(first, second) => Kind::Falls(arc(first), arc(second)),
        other => other,
    };
    let [plus, minus] = [row.plus(), row.minus()].map(|side| side.iter().map(|&it| arc(it)));
    Row::new(kind, plus, minus).with_dual(row.dual)
}
