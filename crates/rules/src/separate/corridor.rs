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
pub const ROOT: u32 = 0;
pub const SITE: u32 = 1;

#[derive(Clone, Copy)]
pub struct Lane {
    /// Its last.
    pub link: LinkId,
    /// Its tail and its head.
    pub ends: [u32; 2],
    pub length: u32,
}

pub struct Corridor {
    pub lanes: Vec<Lane>,
    pub limit: i64,
    /// For each vertex, no route is shorter from it to the site, and from a root to it.
    pub remaining: Vec<[i64; 2]>,
}

/// The open lanes that leave each vertex or that enter it, as linked lists, and the shortest ways along them.
struct Side {
    margin: usize,
    /// For each vertex, and each weight below the margin: the shortest way that is no heavier.
    distances: Vec<i64>,
    /// For each vertex: the longest way that can lead to a route in time, and its last lane.
    vertices: Vec<(i64, u32)>,
    /// The lane before it in its list, its other end, its length and its weight.
    open: Vec<[u32; 4]>,
    heap: BinaryHeap<Reverse<(i64, u32, u32)>>,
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

    /// Opens the lanes in their order. Each gets its `least` weight, or as much more as keeps the routes that it
    /// completes from being lighter than the margin. `None` once the cut's values add up to over `most` of that.
    pub fn cut(
        &self,
        (margin, least): (u8, impl Fn(LinkId) -> u8),
        value: impl Fn(LinkId) -> f64,
        most: f64,
        work: &mut u64,
    ) -> Option<Vec<(LinkId, u8)>> {
        let mut sides = [ROOT, SITE].map(|origin| {
            let longest = |remaining: &[i64; 2]| (self.limit - remaining[origin as usize], u32::MAX);
            let (vertices, margin) =
                (Vec::from_iter(self.remaining.iter().map(longest)), usize::from(margin));
            let mut distances = vec![FAR; margin * vertices.len()];
            distances[margin * origin as usize..][..margin].fill(0);
            Side { margin, distances, vertices, open: Vec::new(), heap: BinaryHeap::new() }
        });
        let (mut terms, mut sum, last) = (Vec::new(), 0.0, usize::from(margin) - 1);
        for &Lane { link, ends: [tail, head], length } in &self.lanes {
            let (before, after, room) =
                (sides[0].of(tail), sides[1].of(head), self.limit - i64::from(length));
            let completes = |&all: &usize| (0..=all).any(|own| before[own] + after[all - own] <= room);
            let lightest = (before[last] + after[last] <= room).then(|| (0..=last).find(completes)).flatten();
            let weight = lightest.map_or(0, |own| margin - own as u8).max(least(link));
            if weight < margin {
                *work +=
                    sides[0].open([tail, head], length, weight) + sides[1].open([head, tail], length, weight);
            }
            if weight > 0 {
                terms.push((link, weight));
                sum += f64::from(weight) * value(link);
                if sum > most * f64::from(margin) {
                    return None;
                }
            }
        }
        Some(terms)
    }
}

impl Side {
    fn of(&self, vertex: u32) -> &[i64] {
        &self.distances[self.margin * vertex as usize..][..self.margin]
    }

    /// Returns the work.
    fn open(&mut self, [from, to]: [u32; 2], length: u32, weight: u8) -> u64 {
        let before = std::mem::replace(&mut self.vertices[from as usize].1, self.open.len() as u32);
        self.open.push([before, to, length, weight.into()]);
        for borne in 0..self.margin - usize::from(weight) {
            self.offer(to, borne as u32 + u32::from(weight), self.of(from)[borne] + i64::from(length));
        }
        let mut work = 1;
        while let Some(Reverse((distance, borne, vertex))) = self.heap.pop() {
            let (is_current, mut lane) =
                (distance == self.of(vertex)[borne as usize], self.vertices[vertex as usize].1);
            while let Some(&[before, next, length, weight]) =
                self.open.get(lane as usize).filter(|_| is_current)
            {
                self.offer(next, borne + weight, distance + i64::from(length));
                lane = before;
            }
            work += 6;
        }
        work
    }

    #[inline]
    fn offer(&mut self, vertex: u32, borne: u32, distance: i64) {
        let own = &mut self.distances[self.margin * vertex as usize..][..self.margin];
        if own.get(borne as usize).is_some_and(|&known| distance < known)
            && distance <= self.vertices[vertex as usize].0
        {
            own[borne as usize..].iter_mut().for_each(|known| *known = distance.min(*known));
            self.heap.push(Reverse((distance, borne, vertex)));
        }
    }
}
