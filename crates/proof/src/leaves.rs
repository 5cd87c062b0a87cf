//! Shows that a terminal is a leaf of every optimal tree.
//!
//! A tree with two edges at the terminal could trade one of them for any cheaper walk between their far ends.

use crate::format::Leaf;
use crate::graph::Graph;
use crate::rejection::ensure;
use crate::{Checked, Cost, Vertex};
use rustc_hash::FxHashMap;
use std::cmp::Reverse;
use std::collections::BinaryHeap;

type Costs = FxHashMap<Vertex, Cost>;

/// Only edges to the vertices that `count` are considered. Leaves in a row that have the same centre share one search from it.
pub(crate) fn check(graph: &Graph, leaves: &[Leaf], counts: impl Fn(Vertex) -> bool) -> Checked {
    let mut search: Option<Search> = None;
    for leaf in leaves {
        ensure!(graph.is_terminal(leaf.terminal), "vertex {} is no terminal", leaf.terminal);
        // Only between two of these is a cheap walk still to be shown.
        let mut open = graph.links(leaf.terminal).to_vec();
        open.retain(|&(vertex, _)| counts(vertex));
        for &centre in &leaf.centres {
            search.take_if(|search| search.centre != centre);
            let search = search.get_or_insert_with(|| Search::new(centre));
            let limit = open.iter().map(|&(_, cost)| cost).max().unwrap_or(0);
            let distances: Vec<_> =
                open.iter().map(|&(vertex, _)| search.distance(graph, vertex, limit)).collect();
            let farthest = distances.iter().copied().max().unwrap_or(0);
            let are_near = open.iter().zip(&distances).all(|(&(_, cost), &distance)| distance < cost);
            let is_closed = |&((vertex, cost), distance): &((Vertex, Cost), Cost)| {
                distance.saturating_add(farthest) < cost || vertex == centre && are_near
            };
            open = open
                .into_iter()
                .zip(distances)
                .filter(|pair| !is_closed(pair))
                .map(|(link, _)| link)
                .collect();
        }
        ensure!(open.len() <= 1, "terminal {} may have several edges", leaf.terminal);
    }
    Ok(())
}

/// Dijkstra's algorithm, which goes only as far as it is asked to.
struct Search {
    centre: Vertex,
    known: Costs,
    queue: BinaryHeap<Reverse<(Cost, Vertex)>>,
}

impl Search {
    fn new(centre: Vertex) -> Self {
        Self {
            centre,
            known: Costs::from_iter([(centre, 0)]),
            queue: BinaryHeap::from([Reverse((0, centre))]),
        }
    }

    /// The length of some walk, which is the shortest if that is below `limit`.
    fn distance(&mut self, graph: &Graph, target: Vertex, limit: Cost) -> Cost {
        loop {
            let best = self.known.get(&target).copied().unwrap_or(Cost::MAX);
            let Some(&Reverse((distance, vertex))) =
                self.queue.peek().filter(|next| next.0.0 < best.min(limit))
            else {
                return best;
            };
            self.queue.pop();
            for &(next, cost) in if distance == self.known[&vertex] { graph.links(vertex) } else { &[] } {
                if self.known.get(&next).is_none_or(|&before| distance + cost < before) {
                    self.known.insert(next, distance + cost);
                    self.queue.push(Reverse((distance + cost, next)));
                }
            }
        }
    }
}
