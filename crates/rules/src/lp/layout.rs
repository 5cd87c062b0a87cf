//! Deals the vertices out to shards, and their links to slots.

use super::shard::{LANES, SLOTS};
use crate::network::{LinkId, NONE};
use crate::tuning::LEAST_SHARD;

/// A block of one vertex with so many links fills half of a shard.
pub const MOST_WIDTH: usize = SLOTS / LANES / 2;

/// Lists in one vector.
#[derive(Default)]
pub struct Lists {
    pub items: Vec<u32>,
    pub ends: Vec<u32>,
}

impl Lists {
    /// The items since the last one become a list.
    pub fn close(&mut self) {
        self.ends.push(self.items.len() as u32);
    }

    pub fn len(&self) -> usize {
        self.ends.len()
    }

    pub fn get(&self, index: usize) -> &[u32] {
        let first = index.checked_sub(1).map_or(0, |before| self.ends[before]);
        &self.items[first as usize..self.ends[index] as usize]
    }
}

/// Where each link's column is.
pub struct Layout {
    /// For each link, its shard times [`SLOTS`] plus its slot there, or [`NONE`].
    pub slots: Vec<u32>,
    pub shards: Vec<Columns>,
}

/// The widths of a shard's blocks, and the link in each slot.
pub type Columns = (Vec<usize>, Vec<LinkId>);

impl Layout {
    /// Of the links that each vertex chooses among, which are at most [`MOST_WIDTH`].
    pub fn new(choices: &Lists, links: usize) -> Self {
        let threads = rayon::current_num_threads();
        let count = choices.items.len().div_ceil(SLOTS * 3 / 4).next_multiple_of(threads).max(1);
        let size = choices.items.len().div_ceil(count).max(LEAST_SHARD);
        let (mut layout, mut rest) =
            (Self { slots: vec![NONE; links], shards: Vec::new() }, 0..choices.len());
        while !rest.is_empty() {
            let mut room = size;
            let fits = |&vertex: &usize| {
                let left = room;
                std::mem::replace(&mut room, left.saturating_sub(choices.get(vertex).len())) > 0
            };
            let mut own = Vec::from_iter(rest.clone().take_while(fits));
            while !layout.add_shard(Vec::from_iter(own.iter().map(|&vertex| choices.get(vertex)))) {
                own.truncate(own.len() / 2);
            }
            rest.start += own.len();
        }
        layout
    }

    /// Returns false if they need too many slots. A block is as wide as its widest vertex.
    fn add_shard(&mut self, mut vertices: Vec<&[LinkId]>) -> bool {
        vertices.sort_by_key(|links| std::cmp::Reverse(links.len()));
        let (mut widths, mut links) = (Vec::new(), Vec::new());
        for block in vertices.chunks(LANES) {
            widths.push(block[0].len());
            for (at, lane) in (0..block[0].len()).flat_map(|at| (0..LANES).map(move |lane| (at, lane))) {
                links.push(block.get(lane).and_then(|own| own.get(at)).copied().unwrap_or(NONE));
            }
        }
        if links.len() >= SLOTS {
            return false;
        }
        let slots = links.iter().zip((self.shards.len() * SLOTS) as u32..).filter(|own| *own.0 != NONE);
        slots.for_each(|(&link, slot)| self.slots[link as usize] = slot);
        self.shards.push((widths, links));
        true
    }
}
