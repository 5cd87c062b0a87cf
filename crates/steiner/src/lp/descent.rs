//! The cuts of one sink as a potential, which is how the checker takes them.
//!
//! Let each arc weigh as much as the cuts of one sink that it crosses. Every way from the root to that sink then
//! weighs at least their total, so that total less the distance to the sink is a potential that does as well.
//!
//! Where sites have a reach, nearly all vertices are points along streets. A *street* is a chain and its reverse. The
//! checker looks past the points that are left out, so only those are listed at which the potential may change.

use super::chains::Chains;
use super::digraph::{Arc, Digraph};
use super::rims::Chain;
use crate::graph::Vertex;
use proof::format::Layer;
use std::cmp::Reverse;
use std::collections::BinaryHeap;

const NOWHERE: u32 = u32::MAX;
/// The weight of an arc that one case has ruled out.
const BARRED: u64 = u64::MAX;

/// The live arcs into each vertex.
pub(super) struct Ways<'a> {
    digraph: &'a Digraph,
    chains: Option<&'a Chains>,
    first: Vec<u32>,
    ways: Vec<Way>,
}

#[derive(Clone, Copy)]
struct Way {
    tail: Vertex,
    arc: Arc,
    /// The arc's chain, if the tail lies within that.
    chain: Chain,
}

impl<'a> Ways<'a> {
    pub fn new(digraph: &'a Digraph, chains: Option<&'a Chains>) -> Self {
        let chains = chains.filter(|chains| chains.long_ones().next().is_some());
        let chain =
            |tail: Vertex, arc: Arc| chains.filter(|chains| chains.junction(tail).is_none())?.chain_of(arc);
        let (mut first, mut ways) = (vec![0], Vec::with_capacity(digraph.edge_count()));
        for head in digraph.vertices() {
            let way = |(tail, arc)| Way { tail, arc, chain: chain(tail, arc).unwrap_or(NOWHERE) };
            ways.extend(digraph.incoming(head).map(way));
            first.push(ways.len() as u32);
        }
        Self { digraph, chains, first, ways }
    }

    fn to(&self, head: Vertex) -> &[Way] {
        &self.ways[self.first[head as usize] as usize..self.first[head as usize + 1] as usize]
    }
}

/// Dijkstra's algorithm from a sink, against the arcs, until the potential is used up.
pub(super) struct Descent<'a> {
    ways: &'a Ways<'a>,
    weights: Vec<u64>,
    /// The number of the present layer, and the last that each vertex was listed for.
    turn: u32,
    listed_for: Vec<u32>,
    /// The last whose potential may change at each vertex, and within each street.
    marked_for: Vec<u32>,
    parted_for: Vec<u32>,
    queue: BinaryHeap<Reverse<(u64, Vertex)>>,
    /// These only keep their memory.
    unscanned: Vec<Vertex>,
    listed: Vec<Vertex>,
}

impl<'a> Descent<'a> {
    pub fn new(ways: &'a Ways) -> Self {
        let Ways { digraph, chains, .. } = *ways;
        Self {
            ways,
            weights: vec![0; digraph.alive.len()],
            turn: 0,
            listed_for: vec![0; digraph.vertex_count()],
            marked_for: vec![0; digraph.vertex_count()],
            parted_for: vec![0; chains.map_or(0, |chains| chains.count() / 2)],
            queue: BinaryHeap::new(),
            unscanned: Vec::new(),
            listed: Vec::new(),
        }
    }

    /// From now on it takes these arcs for ruled out, or no longer.
    pub fn bar(&mut self, arcs: &[Arc], are_barred: bool) {
        arcs.iter().for_each(|&arc| self.weights[arc as usize] = if are_barred { BARRED } else { 0 });
    }

    pub fn layer(&mut self, cuts: &[(Vertex, u64, &[Arc])]) -> Layer {
        let sink = cuts[0].0;
        self.turn += 1;
        let crossings =
            || cuts.iter().flat_map(|&(_, price, arcs)| arcs.iter().map(move |&arc| (arc, price)));
        for (arc, price) in crossings() {
            let weight = &mut self.weights[arc as usize];
            *weight = weight.saturating_add(price).min(BARRED - 1).max(*weight);
            self.mark_head(arc);
        }
        if let Some(chains) = self.ways.chains {
            let digraph = self.ways.digraph;
            let served_at = self.ways.to(sink).iter().map(|way| way.tail).chain([sink]);
            for point in served_at.filter(|&at| chains.junction(at).is_none() && !digraph.is_leaf(at)) {
                let way = digraph.links(point).iter().find(|link| chains.chain_of(link.1).is_some());
                way.into_iter().for_each(|way| self.mark_head(way.1));
            }
        }
        let (total, mut levels) =
            (cuts.iter().fold(0u64, |total, &(_, price, _)| total.saturating_add(price)), Vec::new());
        self.queue.push(Reverse((0, sink)));
        while let Some(Reverse((distance, vertex))) = self.queue.pop() {
            let count = self.flood(vertex, distance, total);
            match levels.last_mut() {
                Some((potential, listed)) if *potential == total - distance => *listed += count,
                _ => levels.extend((count > 0).then_some((total - distance, count))),
            }
        }
        crossings().for_each(|(arc, _)| {
            self.weights[arc as usize] *= u64::from(self.weights[arc as usize] == BARRED)
        });
        Layer { sink, levels, vertices: self.listed.drain(..).collect() }
    }

    fn mark_head(&mut self, arc: Arc) {
        if let Some(chains) = self.ways.chains
            && let Some(chain) = chains.chain_of(arc)
            && let Some(&head) = chains.vertices_of(chain).get(chains.around(arc).0.len())
        {
            (self.marked_for[head as usize], self.parted_for[chain as usize / 2]) = (self.turn, self.turn);
        }
    }

    /// The last junction or marked point on the way to an arc.
    fn behind(&self, Way { tail, arc, chain }: Way) -> Vertex {
        let Some(chains) = self.ways.chains.filter(|_| chain != NOWHERE) else { return tail };
        let vertices = chains.vertices_of(chain);
        let passed =
            if self.parted_for[chain as usize / 2] == self.turn { chains.around(arc).0.len() } else { 0 };
        *vertices[..passed]
            .iter()
            .rfind(|&&at| self.marked_for[at as usize] == self.turn)
            .unwrap_or(&vertices[0])
    }

    /// Lists all that reaches `start` without crossing a cut, and returns how many that is.
    fn flood(&mut self, start: Vertex, distance: u64, total: u64) -> u32 {
        let before = self.listed.len();
        self.list(start);
        while let Some(head) = self.unscanned.pop() {
            for &way in self.ways.to(head) {
                match self.weights[way.arc as usize] {
                    0 => self.list(self.behind(way)),
                    weight if weight < total - distance => {
                        self.queue.push(Reverse((distance + weight, self.behind(way))))
                    }
                    _ => {}
                }
            }
        }
        (self.listed.len() - before) as u32
    }

    #[inline]
    fn list(&mut self, vertex: Vertex) {
        if std::mem::replace(&mut self.listed_for[vertex as usize], self.turn) != self.turn {
            self.listed.push(vertex);
            self.unscanned.push(vertex);
        }
    }
}
