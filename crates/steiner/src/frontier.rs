//! A queue for shortest paths that takes constant time, because it sorts distances only to within 2%.
//!
//! A vertex may therefore come out before its distance is final. A search that pushes it again whenever it
//! improves still ends with exact distances (as in Meyer and Sanders 2003).
//!
//! Far from a remote source, a whole map may lie in one bucket, and each vertex would come out hundreds of times with no
//! look at the stop. Once one bucket has given more than a few for each vertex, the queue sorts exactly until it is empty.

use crate::graph::Vertex;
use crate::tuning::FRONTIER_MOST_POPS_PER_VERTEX;
use search::Cost;
use std::cmp::Reverse;
use std::collections::BinaryHeap;

/// A distance's bucket is named by the place of its highest bit, and by this many bits below that.
const PRECISION: u32 = 6;
const BUCKETS: usize = 64 << PRECISION;
const NONE: u32 = u32::MAX;

struct Entry {
    distance: Cost,
    vertex: Vertex,
    next: u32,
}

pub(crate) struct Frontier {
    entries: Vec<Entry>,
    /// The start of the list of entries that can be used again.
    free: u32,
    /// Each occupied bucket is a ring, held by its newest entry, which points to the oldest.
    newest: Box<[u32; BUCKETS]>,
    /// A bit for each occupied bucket, and a bit for each word that has any.
    occupied: [u64; BUCKETS / 64],
    occupied_words: u64,
    highest_vertex: Vertex,
    /// The bucket of the last pop, and how many it has given in a row.
    streak: (usize, usize),
    /// While there is one, it takes the place of the buckets.
    heap: Option<BinaryHeap<Reverse<(Cost, Vertex)>>>,
}

impl Frontier {
    /// With these vertices at distance 0.
    pub fn new(sources: impl IntoIterator<Item = Vertex>) -> Self {
        let mut frontier = Self {
            entries: Vec::new(),
            free: NONE,
            newest: Box::new([0; BUCKETS]),
            occupied: [0; BUCKETS / 64],
            occupied_words: 0,
            highest_vertex: 0,
            streak: (BUCKETS, 0),
            heap: None,
        };
        sources.into_iter().for_each(|source| frontier.push(0, source));
        frontier
    }

    #[inline]
    pub fn push(&mut self, distance: Cost, vertex: Vertex) {
        if let Some(heap) = &mut self.heap {
            return heap.push(Reverse((distance, vertex)));
        }
        self.highest_vertex = self.highest_vertex.max(vertex);
        let dropped = (distance | 1 << PRECISION).ilog2() - PRECISION;
        let bucket = ((dropped as usize) << PRECISION) + (distance >> dropped) as usize;
        let place = if self.free == NONE { self.entries.len() as u32 } else { self.free };
        let mut entry = Entry { distance, vertex, next: place };
        if self.occupied[bucket / 64] >> (bucket % 64) & 1 == 1 {
            std::mem::swap(&mut entry.next, &mut self.entries[self.newest[bucket] as usize].next);
        }
        match self.entries.get_mut(place as usize) {
            Some(spare) => self.free = std::mem::replace(spare, entry).next,
            None => self.entries.push(entry),
        }
        self.newest[bucket] = place;
        self.occupied[bucket / 64] |= 1 << (bucket % 64);
        self.occupied_words |= 1 << (bucket / 64);
    }

    /// One of the nearest vertices, with the distance that it was pushed at.
    #[inline]
    pub fn pop(&mut self) -> Option<(Cost, Vertex)> {
        let is_crowded = self.streak.1 > FRONTIER_MOST_POPS_PER_VERTEX * (self.highest_vertex as usize + 1);
        let next = if is_crowded { self.pop_exactly() } else { self.pop_oldest() };
        if next.is_none() {
            (self.streak, self.heap) = ((BUCKETS, 0), None);
        }
        next
    }

    #[cold]
    fn pop_exactly(&mut self) -> Option<(Cost, Vertex)> {
        if self.heap.is_none() {
            let streak = self.streak;
            self.heap = Some(std::iter::from_fn(|| self.pop_oldest()).map(Reverse).collect());
            self.streak = streak;
        }
        self.heap.as_mut()?.pop().map(|Reverse(next)| next)
    }

    /// Of the nearest bucket.
    #[inline]
    fn pop_oldest(&mut self) -> Option<(Cost, Vertex)> {
        let word = self.occupied_words.trailing_zeros() as usize;
        let bits = self.occupied.get_mut(word)?;
        let bucket = 64 * word + bits.trailing_zeros() as usize;
        self.streak = (bucket, if bucket == self.streak.0 { self.streak.1 + 1 } else { 1 });
        let newest = self.newest[bucket] as usize;
        let oldest = self.entries[newest].next as usize;
        *bits &= *bits - u64::from(oldest == newest);
        self.occupied_words &= self.occupied_words - u64::from(*bits == 0);
        self.entries[newest].next = self.entries[oldest].next;
        self.entries[oldest].next = std::mem::replace(&mut self.free, oldest as u32);
        Some((self.entries[oldest].distance, self.entries[oldest].vertex))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn everything_comes_out_once_and_nearly_in_order() {
        let mut frontier = Frontier::new([]);
        let distance =
            |vertex: Vertex| Cost::from(vertex).wrapping_mul(0x9E37_79B9_7F4A_7C15) >> (vertex % 64);
        for _ in 0..2 {
            (0..5_000).for_each(|vertex| frontier.push(distance(vertex), vertex));
            let mut popped: Vec<_> = std::iter::from_fn(|| frontier.pop()).collect();
            assert!(popped.is_sorted_by(|a, b| a.0 - (a.0 >> PRECISION) <= b.0));
            popped.sort_unstable_by_key(|&(_, vertex)| vertex);
            assert!(popped.into_iter().eq((0..5_000).map(|vertex| (distance(vertex), vertex))));
        }
    }

    #[test]
    fn no_vertex_comes_out_often_though_the_whole_map_is_in_one_bucket() {
        use rand::{Rng, SeedableRng};
        let (side, mut random) = (200u32, rand_pcg::Pcg64Mcg::seed_from_u64(1));
        let costs = Vec::from_iter((0..2 * side * side).map(|_| 1u64 << random.random_range(0..24)));
        let search = |remoteness: Cost, frontier: &mut Frontier| {
            let (mut distances, mut pops) = (vec![Cost::MAX; (side * side) as usize], 0);
            distances[0] = remoteness;
            frontier.push(remoteness, 0);
            while let Some((reached, at)) = frontier.pop() {
                pops += 1;
                if reached > distances[at as usize] {
                    continue;
                }
                let across = [at.wrapping_sub(1), at + 1].map(|next| (next, 0));
                for (next, way) in across.into_iter().chain([(at.wrapping_sub(side), 1), (at + side, 1)]) {
                    let Some(known) = distances.get_mut(next as usize) else { continue };
                    let through = reached + costs[(2 * at.min(next) + way) as usize];
                    if through < *known {
                        *known = through;
                        frontier.push(through, next);
                    }
                }
            }
            (Vec::from_iter(distances.into_iter().map(|distance| distance - remoteness)), pops)
        };
        let mut frontier = Frontier::new([]);
        let [(far, pops), (near, _)] = [1 << 50, 0].map(|remoteness| search(remoteness, &mut frontier));
        assert!(far == near && pops < 8 * side * side, "{pops}");
    }
}
