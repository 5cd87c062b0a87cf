//! The queue of Dijkstra's algorithm.

use crate::{Cost, Vertex};
use std::cmp::Reverse;
use std::collections::BinaryHeap;

/// An entry is one number, since the heap then sifts without the branches that comparing pairs takes.
#[derive(Default)]
pub(super) struct Nearest(BinaryHeap<Reverse<u128>>);

impl Nearest {
    pub fn of(entries: impl Iterator<Item = (Cost, Vertex)>) -> Self {
        Self(entries.map(|(cost, vertex)| pack(cost, vertex)).collect())
    }

    #[inline]
    pub fn push(&mut self, cost: Cost, vertex: Vertex) {
        self.0.push(pack(cost, vertex));
    }

    #[inline]
    pub fn pop(&mut self) -> Option<(Cost, Vertex)> {
        self.0.pop().map(|Reverse(both)| ((both >> Cost::BITS) as Cost, both as Vertex))
    }
}

#[inline]
fn pack(cost: Cost, vertex: Vertex) -> Reverse<u128> {
    Reverse(u128::from(cost) << Cost::BITS | u128::from(vertex))
}

#[test]
fn entries_come_out_by_cost_and_then_by_vertex() {
    let sorted = [(0, Vertex::MAX), (1, 0), (1, 7), (1 << 40, 3), (Cost::MAX, 0)];
    let mut queue = Nearest::of(sorted[1..].iter().rev().copied());
    queue.push(0, Vertex::MAX);
    assert!(std::iter::from_fn(|| queue.pop()).eq(sorted));
}
