//! From the numbers of the whole LP to a place's own, and back.

use super::ground::Ground;
use super::ledger::begun_by;
use super::set::{Ranks, Set};
use crate::graph::{Edge, Graph, Vertex};
use crate::lp::chains::Chains;
use crate::lp::digraph::{Arc, Digraph};
use crate::lp::row::{Kind, Row};
use rustc_hash::FxHashMap;

/// The rows that a place is given are named by their order, from this on.
const FIRST_NAME: u64 = 1 << 32;

/// Each of a place's edges is a stretch of the whole's, within which no tree of the place has a reason to end.
pub(in crate::lp) struct Names<'a> {
    ground: Ground<'a>,
    /// The whole's, in order.
    edges: &'a [u32],
    edge_ranks: Ranks,
    /// For each arc of those, the place's arc that it lies in.
    own_arcs: Vec<Arc>,
    /// For each of the place's arcs, the last of the whole's that lies in it.
    arcs: Vec<Arc>,
    vertices: Vec<Vertex>,
    vertex_ranks: Ranks,
    root: Vertex,
}

impl<'a> Names<'a> {
    /// The list of the `edges` is in order. Of the points within their chains it keeps those that are `needed`.
    pub fn new(ground: Ground<'a>, edges: &'a Set, mut needed: Set) -> Self {
        let (edge_ranks, head) = (Ranks::new(edges), |arc: Arc| ground.tails[arc as usize ^ 1]);
        let all = Vec::from_iter(edges.list.iter().flat_map(|edge| [2 * edge, 2 * edge + 1]));
        let chains = all.iter().filter_map(|arc| begun_by(ground.chains, arc));
        let chains = Vec::from_iter(chains.filter(|chain| chain[0] < chain[chain.len() - 1] ^ 1));
        for arc in chains.iter().flat_map(|chain| [chain[0], chain[chain.len() - 1]]) {
            ground.ends(arc / 2).into_iter().for_each(|end| _ = needed.insert(end));
        }
        needed.insert(ground.digraph.root);
        let (mut own_arcs, mut arcs) = (vec![0; all.len()], vec![]);
        for stretch in chains.iter().flat_map(|chain| chain.split_inclusive(|&arc| needed.has(head(arc)))) {
            let (there, back) = (stretch[stretch.len() - 1], stretch[0] ^ 1);
            let own = crate::bound::arc(arcs.len() as u32 / 2, head(back), head(there)) as Arc;
            arcs.extend(if own % 2 == 1 { [back, there] } else { [there, back] });
            for rank in stretch.iter().map(|&arc| edge_ranks.of_arc(arc)) {
                (own_arcs[rank], own_arcs[rank ^ 1]) = (own, own ^ 1);
            }
        }
        let (vertex_ranks, mut vertices) = (Ranks::new(&needed), needed.list);
        vertices.sort_unstable();
        let root = vertex_ranks.of(ground.digraph.root).unwrap_or(0);
        Self { ground, edges: &edges.list, edge_ranks, own_arcs, arcs, vertices, vertex_ranks, root }
    }

    /// The whole's arc that stands for each of the place's. Its stand-ins come after those.
    pub fn arcs(&self) -> impl ExactSizeIterator<Item = usize> {
        self.arcs.iter().map(|&arc| arc as usize)
    }

    /// All the whole's arcs that lie in the place, in order, each with the place's own.
    pub fn pairs(&self) -> impl Iterator<Item = (Arc, usize)> {
        let arcs = self.edges.iter().flat_map(|edge| [2 * edge, 2 * edge + 1]);
        arcs.zip(self.own_arcs.iter().map(|&own| own as usize))
    }

    pub fn arc(&self, own: usize) -> Arc {
        self.arcs[own]
    }

    #[inline]
    pub fn own_arc(&self, arc: Arc) -> Arc {
        self.own_arcs[self.edge_ranks.of_arc(arc)]
    }

    pub fn vertex(&self, own: Vertex) -> Vertex {
        self.vertices[own as usize]
    }

    /// The root stands for all vertices outside.
    pub fn own_vertex(&self, vertex: Vertex) -> Vertex {
        self.vertex_ranks.of(vertex).unwrap_or(self.root)
    }

    pub fn graph(&self) -> (Digraph, Option<Chains>) {
        let Ground { digraph: whole, chains, tails } = self.ground;
        let edge = |ends| Edge { ends, cost: 0 };
        let head = |arc: Arc| self.own_vertex(tails[arc as usize ^ 1]);
        let mut edges = Vec::from_iter(self.arcs.chunks(2).map(|arcs| edge([arcs[1], arcs[0]].map(head))));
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
        let mut own = own.within(whole, &self.vertices, self.arcs(), self.pairs());
        own.leads_out = leads_out.into();
        let is_junction =
            |chains: &Chains| Vec::from_iter(self.vertices.iter().map(|&it| chains.junction(it).is_some()));
        let chains = chains.map(|chains| chains.of_place(&own, is_junction(chains)));
        own.compact();
        (own, chains)
    }

    /// The place's form of the row that it is given with this `index`.
    pub fn own_row(&self, row: &Row, index: usize) -> Row {
        let mut own = renamed(row, |vertex| self.own_vertex(vertex), |arc| self.own_arc(arc));
        own.name = FIRST_NAME + index as u64;
        own
    }

    /// Which of the `given` rows this is, unless it is new.
    pub fn given(&self, row: &Row, given: &[&Row]) -> Option<usize> {
        usize::try_from(row.name.checked_sub(FIRST_NAME)?).ok().filter(|&index| index < given.len())
    }

    /// One of the place's rows as the whole has it. Sums share their parts, so those are `known` by name.
    pub fn lifted(&self, row: &Row, all: &[&Row], known: &mut FxHashMap<u64, Row>) -> Row {
        if let Some(found) = self.given(row, all).map(|index| all[index]).or(known.get(&row.name)) {
            return found.clone().with_dual(row.dual);
        }
        let arc = |own: Arc| self.arcs[own as usize];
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
