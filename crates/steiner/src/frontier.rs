//! A queue for shortest paths that takes constant time, because it sorts distances only to within 2%.
//!
//! A vertex may therefore come out before its distance is final. A search that pushes it again whenever it
//! improves still ends with exact distances (as in Meyer and Sanders 2003).

use crate::graph::Vertex;
use search::Cost;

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
}

impl Frontier {
    /// With these vertices at distance 0.
    pub fn new(sources: impl IntoIterator<Item = Vertex>) -> Self {
        let (newest, occupied) = (Box::new([0; BUCKETS]), [0; BUCKETS / 64]);
        let mut frontier = Self { entries: Vec::new(), free: NONE, newest, occupied, occupied_words: 0 };
        sources.into_iter().for_each(|source| frontier.push(0, source));
        frontier
    }

    #[inline]
    pub fn push(&mut self, distance: Cost, vertex: Vertex) {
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

    /// The oldest vertex of the nearest bucket, with the distance that it was pushed at.
    #[inline]
    pub fn pop(&mut self) -> Option<(Cost, Vertex)> {
        let word = self.occupied_words.trailing_zeros() as usize;
        let bits = self.occupied.get_mut(word)?;
        let newest = self.newest[64 * word + bits.trailing_zeros() as usize] as usize;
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
}
