//! What a group encloses.
//!
//! A long reach is given by its rim. A cut round that alone would also hold the arcs from the inside out, and use them up
//! for nothing. The root can reach the inside only through the rim, so the cut may as well have it.

use crate::graph::{Graph, Vertex};
use crate::tuning::GROUP_MOST_ENCLOSED;
use std::cmp::Reverse;
use std::collections::BinaryHeap;

#[derive(Clone, Copy, PartialEq)]
enum Side {
    Rim,
    Unknown,
    Outside,
}

pub(super) struct Insides<'a> {
    /// Each vertex's neighbours are the tails of its arcs.
    ways: &'a Graph,
    /// How many arcs each vertex is from the root.
    depths: Vec<u32>,
    /// With the last site that it was seen for.
    sides: Vec<Option<(Vertex, Side)>>,
    pub work: u64,
}

impl<'a> Insides<'a> {
    pub fn new(ways: &'a Graph, depths: Vec<u32>) -> Self {
        Self { ways, sides: vec![None; depths.len()], depths, work: 0 }
    }

    pub fn of(&mut self, site: Vertex, rim: &[Vertex]) -> Vec<Vertex> {
        rim.iter().chain([&site]).for_each(|&vertex| self.sides[vertex as usize] = Some((site, Side::Rim)));
        let nearest = rim.iter().map(|&vertex| self.depths[vertex as usize]).min().unwrap_or(0);
        let (mut inside, ways) = (Vec::new(), self.ways);
        for start in rim.iter().flat_map(|&vertex| ways.neighbours(vertex)).map(|link| link.vertex) {
            let before = inside.len();
            if self.side(site, start).is_none() && self.escapes(site, start, nearest, &mut inside) {
                inside
                    .drain(before..)
                    .for_each(|vertex| self.sides[vertex as usize] = Some((site, Side::Outside)));
            }
        }
        // What has escaped was listed here too.
        inside.shrink_to_fit();
        inside
    }

    fn side(&self, site: Vertex, vertex: Vertex) -> Option<Side> {
        self.sides[vertex as usize].filter(|&(last, _)| last == site).map(|(_, side)| side)
    }

    /// Heads for the root, and lists what it sees. No vertex that is as near to that as the rim is needs the rim.
    fn escapes(&mut self, site: Vertex, start: Vertex, nearest: u32, seen: &mut Vec<Vertex>) -> bool {
        let mut queue = BinaryHeap::from([Reverse((self.depths[start as usize], start))]);
        self.sides[start as usize] = Some((site, Side::Unknown));
        seen.push(start);
        while let Some(Reverse((depth, vertex))) = queue.pop() {
            if depth <= nearest || seen.len() > GROUP_MOST_ENCLOSED {
                return true;
            }
            self.work += 30 + 5 * self.ways.neighbours(vertex).len() as u64;
            for tail in self.ways.neighbours(vertex).iter().map(|link| link.vertex) {
                match self.side(site, tail) {
                    Some(Side::Outside) => return true,
                    Some(_) => {}
                    None => {
                        self.sides[tail as usize] = Some((site, Side::Unknown));
                        seen.push(tail);
                        queue.push(Reverse((self.depths[tail as usize], tail)));
                    }
                }
            }
        }
        false
    }
}
