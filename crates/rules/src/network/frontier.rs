//! The queue of a search for shortest routes. Only corners wait their turn: a street is followed at once, and again
//! if its other end does better. Most vertices lie along streets.

use super::{Network, Vertex};
use std::cmp::Reverse;
use std::collections::BinaryHeap;

pub struct Frontier<Key> {
    corners: BinaryHeap<Reverse<(Key, Vertex)>>,
    along: Vec<(Key, Vertex)>,
}

impl<Key: Ord + Default> Frontier<Key> {
    pub fn of(roots: impl Iterator<Item = Vertex>) -> Self {
        Self { corners: roots.map(|root| Reverse((Key::default(), root))).collect(), along: Vec::new() }
    }

    #[inline]
    pub fn push(&mut self, network: &Network, key: Key, vertex: Vertex) {
        self.push_as(network.ways_in(vertex).len() > 2 && !network.ways_out(vertex).is_empty(), key, vertex);
    }

    #[inline]
    pub fn push_as(&mut self, is_corner: bool, key: Key, vertex: Vertex) {
        if is_corner {
            self.corners.push(Reverse((key, vertex)));
        } else {
            self.along.push((key, vertex));
        }
    }

    /// Its vertex may have got a better key since.
    #[inline]
    pub fn pop(&mut self) -> Option<(Key, Vertex)> {
        self.along.pop().or_else(|| Some(self.corners.pop()?.0))
    }
}
