//! The links that a site's route can use within its limit, and a route cut through them.
//!
//! Links are opened one by one. One that would complete too short a route is lengthened until it does not, and what it
//! gains is its weight. The LP's favourites come first, so the weights fall on links that it hardly uses.

use crate::network::{FAR, LinkId, Network, Vertex};
use rustc_hash::FxHashMap;
use std::cmp::Reverse;
use std::collections::BinaryHeap;

/// All roots are one vertex here.
const ROOT: u32 = 0;
const SITE: u32 = 1;

#[derive(Clone, Copy)]
pub struct Lane {
    pub link: LinkId,
    /// Its tail and its head.
    ends: [u32; 2],
    length: i64,
}

pub struct Corridor {
    pub lanes: Vec<Lane>,
    limit: i64,
    /// For each vertex, no route is shorter from it to the site, and from a root to it.
    remaining: Vec<[i64; 2]>,
}

/// The open lanes that leave each vertex or that enter it, as linked lists, and the shortest ways along them.
struct Side {
    last: Vec<u32>,
    /// The lane before it in its list, its other end and its length.
    open: Vec<(u32, u32, i64)>,
    distances: Vec<i64>,
    heap: BinaryHeap<Reverse<(i64, u32)>>,
}

impl Corridor {
    pub fn new(network: &Network, site: Vertex, is_wanted: impl Fn(LinkId) -> bool) -> Self {
        let limit = network.point(site).limit;
        let mut numbers = FxHashMap::from_iter([(site, SITE)]);
        let (mut lanes, mut remaining) = (Vec::new(), vec![[0, 0], [0, network.point(site).shortest]]);
        let mut heap = BinaryHeap::from([Reverse((0, site, SITE))]);
        while let Some(Reverse((distance, vertex, head))) = heap.pop() {
            if distance > remaining[head as usize][0] {
                continue;
            }
            for id in network.ways_in(vertex).filter(|&id| is_wanted(id)) {
                let link = network.link(id);
                let (length, shortest) = (i64::from(link.length), network.point(link.tail).shortest);
                if shortest + length + distance > limit {
                    continue;
                }
                let mut tail = ROOT;
                if !network.is_root(link.tail) {
                    tail = *numbers.entry(link.tail).or_insert_with(|| {
                        remaining.push([FAR, shortest]);
                        remaining.len() as u32 - 1
                    });
                }
                if distance + length < remaining[tail as usize][0] {
                    remaining[tail as usize][0] = distance + length;
                    heap.push(Reverse((distance + length, link.tail, tail)));
                }
                lanes.push(Lane { link: id, ends: [tail, head], length });
            }
        }
        Self { lanes, limit, remaining }
    }

    /// Opens the lanes in their order. `None` once the values give the weights `most` of the margin.
    pub fn cut(
        &self,
        margin: u32,
        value: impl Fn(LinkId) -> f64,
        most: f64,
        work: &mut u64,
    ) -> Option<Vec<(LinkId, u32)>> {
        let (goal, margin) = (self.limit + i64::from(margin), i64::from(margin));
        let mut sides = [ROOT, SITE].map(|origin| {
            let mut distances = vec![FAR; self.remaining.len()];
            distances[origin as usize] = 0;
            Side {
                last: vec![u32::MAX; distances.len()],
                open: Vec::new(),
                distances,
                heap: BinaryHeap::new(),
            }
        });
        let (mut weights, mut sum) = (Vec::new(), 0.0);
        for &Lane { link, ends: [tail, head], length } in &self.lanes {
            let route = sides[0].distances[tail as usize] + length + sides[1].distances[head as usize];
            let weight = (goal - route).clamp(0, margin);
            if weight > 0 {
                weights.push((link, weight as u32));
                sum += value(link) * weight as f64 / margin as f64;
                if sum > most {
                    return None;
                }
            }
            if weight < margin {
                *work += sides[0].open(tail, head, length + weight, |at| goal - self.remaining[at][0]);
                *work += sides[1].open(head, tail, length + weight, |at| goal - self.remaining[at][1]);
            }
        }
        weights.sort_unstable();
        Some(weights)
    }
}

impl Side {
    /// A distance that is `too_long` leads to no short route, and is not passed on. Returns the work.
    fn open(&mut self, from: u32, to: u32, length: i64, too_long: impl Fn(usize) -> i64) -> u64 {
        self.open.push((self.last[from as usize], to, length));
        self.last[from as usize] = self.open.len() as u32 - 1;
        self.heap.push(Reverse((self.distances[from as usize] + length, to)));
        let mut work = 1;
        while let Some(Reverse((distance, vertex))) = self.heap.pop() {
            if distance >= self.distances[vertex as usize].min(too_long(vertex as usize)) {
                continue;
            }
            self.distances[vertex as usize] = distance;
            let mut lane = self.last[vertex as usize];
            while let Some(&(before, next, length)) = self.open.get(lane as usize) {
                if distance + length < self.distances[next as usize] {
                    self.heap.push(Reverse((distance + length, next)));
                }
                lane = before;
            }
            work += 6;
        }
        work
    }
}
