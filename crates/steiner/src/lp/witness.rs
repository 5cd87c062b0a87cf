//! The LP's multipliers in the checker's terms.
//!
//! Let each arc weigh as much as the cuts of one sink that it crosses. Every way from the root to that sink then
//! weighs at least their total, so that total less the distance to the sink is a potential that does as well.

use super::digraph::{Arc, Digraph};
use super::exact_dual::ExactDual;
use super::row::{Kind, Row};
use crate::effort::Effort;
use crate::graph::{Graph, Vertex};
use proof::format::{Dual, Ends, Layer};
use std::cmp::Reverse;
use std::collections::BinaryHeap;

/// If it is interrupted it leaves out sinks, and so shows less.
pub(super) fn witness(
    graph: &Graph,
    digraph: &Digraph,
    rows: &[Row],
    exact: &ExactDual,
    effort: &mut Effort,
) -> Dual {
    let mut dual = Dual { root: digraph.root, scale: 1 << exact.shift, ..Dual::default() };
    let mut cuts = Vec::new();
    for (row, &price) in rows.iter().zip(&exact.multipliers).filter(|&(_, &price)| price > 0) {
        match row.kind {
            Kind::Cut(sink) => cuts.push((sink, price, row.plus())),
            Kind::Balance(vertex) => dual.balances.push((vertex, price)),
            Kind::Feed(arc) => dual.feeds.push((ends_of(graph, arc), price)),
            Kind::Single(_) | Kind::Falls(..) | Kind::Rounded(_) => {}
        }
    }
    cuts.sort_unstable_by_key(|&(sink, ..)| sink);
    let sinks: Vec<_> = cuts.chunk_by(|a, b| a.0 == b.0).collect();
    let layers = effort.share(sinks.chunks(effort.stretch(sinks.len())), |sinks, effort| {
        let mut descent = Descent::new(digraph);
        sinks.iter().take_while(|_| !effort.interrupted()).map(|cuts| descent.layer(cuts)).collect::<Vec<_>>()
    });
    dual.layers = layers.into_iter().flatten().collect();
    dual.feeds.extend(
        exact.feeds.iter().filter(|feed| feed.1 > 0).map(|&(arc, price)| (ends_of(graph, arc), price)),
    );
    dual.tolls = exact.entries.clone();
    dual
}

pub(super) fn ends_of(graph: &Graph, arc: Arc) -> Ends {
    let mut ends = graph.edges()[arc as usize / 2].ends;
    if crate::bound::arc(arc / 2, ends[0], ends[1]) != arc as usize {
        ends.reverse();
    }
    ends
}

/// Dijkstra's algorithm from a sink, against the arcs, until the potential is used up.
pub(super) struct Descent<'a> {
    digraph: &'a Digraph,
    weights: Vec<u64>,
    /// The last sink that each vertex was listed for.
    listed_for: Vec<Vertex>,
    queue: BinaryHeap<Reverse<(u64, Vertex)>>,
}

impl<'a> Descent<'a> {
    pub fn new(digraph: &'a Digraph) -> Self {
        let listed_for = vec![digraph.root; digraph.vertex_count()];
        Self { digraph, weights: vec![0; digraph.alive.len()], listed_for, queue: BinaryHeap::new() }
    }

    pub fn layer(&mut self, cuts: &[(Vertex, u64, &[Arc])]) -> Layer {
        let crossings =
            || cuts.iter().flat_map(|&(_, price, arcs)| arcs.iter().map(move |&arc| (arc as usize, price)));
        crossings().for_each(|(arc, price)| self.weights[arc] = self.weights[arc].saturating_add(price));
        let total = cuts.iter().fold(0u64, |total, &(_, price, _)| total.saturating_add(price));
        let mut layer = Layer { sink: cuts[0].0, levels: Vec::new(), vertices: Vec::new() };
        self.queue.push(Reverse((0, layer.sink)));
        while let Some(Reverse((distance, vertex))) = self.queue.pop() {
            let count = self.flood(&mut layer, vertex, distance, total);
            match layer.levels.last_mut() {
                Some((potential, listed)) if *potential == total - distance => *listed += count,
                _ => layer.levels.extend((count > 0).then_some((total - distance, count))),
            }
        }
        crossings().for_each(|(arc, _)| self.weights[arc] = 0);
        layer
    }

    /// Lists all that reaches `start` without crossing a cut, and returns how many that is.
    fn flood(&mut self, layer: &mut Layer, start: Vertex, distance: u64, total: u64) -> u32 {
        let first = layer.vertices.len();
        let mut is_new = |vertex: Vertex| {
            std::mem::replace(&mut self.listed_for[vertex as usize], layer.sink) != layer.sink
        };
        layer.vertices.extend(is_new(start).then_some(start));
        let mut next = first;
        while let Some(&head) = layer.vertices.get(next) {
            for (tail, arc) in self.digraph.incoming(head) {
                match self.weights[arc as usize] {
                    0 => layer.vertices.extend(is_new(tail).then_some(tail)),
                    weight if weight < total - distance => {
                        self.queue.push(Reverse((distance + weight, tail)))
                    }
                    _ => {}
                }
            }
            next += 1;
        }
        (next - first) as u32
    }
}
