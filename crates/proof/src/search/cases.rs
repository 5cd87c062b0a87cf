//! A case distinction within one dual, so that those of separate places add up and do not multiply.
//!
//! Each side charges the arcs in its own way, for the trees with or without one vertex. Any tree is on one side, so it
//! costs at least the lesser bound, plus the lesser reduced cost of each of its arcs.

use super::node::{Entries, Node};
use super::problem::Scaled;
use crate::Vertex;

/// Each level holds a copy of the node and of its prices.
pub(super) const MOST_DEPTH: u32 = 8;

/// The reduced cost of an arc that no side leaves open. No tree has it, so any would do.
const OUT_OF_REACH: Scaled = 1 << 100;

/// The node's trees with the vertex, or without it.
pub(super) fn side(node: &Node, entries: &Entries, vertex: Vertex, is_inside: bool) -> Node {
    let mut side = node.clone();
    side.is_required[vertex as usize] |= is_inside;
    for (arc, _) in entries.of(vertex).filter(|_| !is_inside) {
        (side.is_open[arc], side.is_open[arc ^ 1]) = (false, false);
    }
    side
}

/// The least of the sides so far.
pub(super) struct Least {
    pub bound: Scaled,
    pub reduced: Vec<Scaled>,
}

impl Least {
    pub fn new(node: &Node) -> Self {
        Self { bound: Scaled::MAX, reduced: vec![OUT_OF_REACH; node.is_open.len()] }
    }

    pub fn add(&mut self, side: &Node, bound: Scaled, reduced: &[Scaled]) {
        self.bound = self.bound.min(bound);
        for arc in (0..reduced.len()).filter(|&arc| side.is_open[arc]) {
            self.reduced[arc] = self.reduced[arc].min(reduced[arc]);
        }
    }
}
