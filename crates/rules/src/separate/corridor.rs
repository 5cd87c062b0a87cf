//! The streets that a site's route can use within its limit, and a route cut through them.
//!
//! They are opened one by one, and those that would complete a route in time are the cut. The LP's favourites come
//! first, so the cut falls on links that it hardly uses.

use super::streets::{Stride, View};
use crate::network::{FAR, LinkId, Network, Vertex};
use rustc_hash::FxHashMap;
use std::cmp::Reverse;
use std::collections::BinaryHeap;

/// All roots are one vertex here.
const ROOT: u32 = 0;
const SITE: u32 = 1;

#[derive(Clone, Copy)]
pub struct Lane {
    /// Its last.
    pub link: LinkId,
    /// Its tail and its head.
    ends: [u32; 2],
    length: u32,
}

pub struct Corridor {
    pub lanes: Vec<Lane>,
    limit: i64,
    /// For each vertex, no route is shorter from it to the site, and from a root to it.
    remaining: Vec<[i64; 2]>,
}

/// The open lanes that leave each vertex or that enter it, as linked lists, and the shortest ways along them.
struct Side {
    /// For each vertex: its distance, or the least that leads to no route in time if that is less; and its last lane.
    vertices: Vec<(i64, u32)>,
    is_reached: Vec<bool>,
    /// The lane before it in its list, its other end and its length.
    open: Vec<[u32; 3]>,
    heap: BinaryHeap<Reverse<(i64, u32)>>,
}

impl Corridor {
    pub fn new(network: &Network, view: &View, site: Vertex, is_wanted: impl Fn(LinkId) -> bool) -> Self {
        let limit = network.point(site).limit;
        let mut numbers = FxHashMap::from_iter([(site, SITE)]);
        let (mut lanes, mut remaining) = (Vec::new(), vec![[0, 0], [0, network.point(site).shortest]]);
        let mut heap = BinaryHeap::from([Reverse((0, site, SITE))]);
        while let Some(Reverse((distance, vertex, head))) = heap.pop() {
            if distance > remaining[head as usize][0] {
                continue;
            }
            for link in network.ways_in(vertex).filter(|&link| is_wanted(link)) {
                let Stride { from, length } = view.stride(link);
                let (further, shortest) = (distance + i64::from(length), network.point(from).shortest);
                if shortest + further > limit {
                    continue;
                }
                let mut tail = ROOT;
                if !network.is_root(from) {
                    tail = *numbers.entry(from).or_insert_with(|| {
                        remaining.push([FAR, shortest]);
                        remaining.len() as u32 - 1
                    });
                }
                if further < remaining[tail as usize][0] {
                    remaining[tail as usize][0] = further;
                    heap.push(Reverse((further, from, tail)));
                }
                lanes.push(Lane { link, ends: [tail, head], length });
            }
        }
        Self { lanes, limit, remaining }
    }

    /// Opens the lanes in their order. `None` once the cut's values add up to over `most`.
    pub fn cut(&self, value: impl Fn(LinkId) -> f64, most: f64, work: &mut u64) -> Option<Box<[LinkId]>> {
        let mut sides = [ROOT, SITE].map(|origin| {
            let too_long = |remaining: &[i64; 2]| (self.limit + 1 - remaining[origin as usize], u32::MAX);
            let vertices = Vec::from_iter(self.remaining.iter().map(too_long));
            let is_reached = vec![false; vertices.len()];
            let mut side = Side { vertices, is_reached, open: Vec::new(), heap: BinaryHeap::new() };
            (side.vertices[origin as usize].0, side.is_reached[origin as usize]) = (0, true);
            side
        });
        let (mut links, mut sum) = (Vec::new(), 0.0);
        for &Lane { link, ends: [tail, head], length } in &self.lanes {
            if sides[0].distance(tail) + i64::from(length) + sides[1].distance(head) > self.limit {
                *work += sides[0].open(tail, head, length) + sides[1].open(head, tail, length);
                continue;
            }
            links.push(link);
            sum += value(link);
            if sum > most {
                return None;
            }
        }
        links.sort_unstable();
        Some(links.into())
    }
}

impl Side {
    fn distance(&self, vertex: u32) -> i64 {
        if self.is_reached[vertex as usize] { self.vertices[vertex as usize].0 } else { FAR }
    }

    /// Returns the work.
    fn open(&mut self, from: u32, to: u32, length: u32) -> u64 {
        let before = std::mem::replace(&mut self.vertices[from as usize].1, self.open.len() as u32);
        self.open.push([before, to, length]);
        self.offer(to, self.distance(from) + i64::from(length));
        let mut work = 1;
        while let Some(Reverse((distance, vertex))) = self.heap.pop() {
            let (known, mut lane) = self.vertices[vertex as usize];
            while let Some(&[before, next, length]) =
                self.open.get(lane as usize).filter(|_| distance == known)
            {
                self.offer(next, distance + i64::from(length));
                lane = before;
            }
            work += 6;
        }
        work
    }

    #[inline]
    fn offer(&mut self, vertex: u32, distance: i64) {
        if distance < self.vertices[vertex as usize].0 {
            (self.vertices[vertex as usize].0, self.is_reached[vertex as usize]) = (distance, true);
            self.heap.push(Reverse((distance, vertex)));
        }
    }
}
