//! The marks of subtrees, by their sets of leaves.

use super::ground::{Entry, Ground, Rank};
use super::windows::View;
use crate::rejection::ensure;
use crate::{Checked, Cost, Vertex};
use rustc_hash::FxHashMap;

#[derive(Default)]
pub(super) struct Set {
    /// Sorted.
    pub(super) ranks: Box<[Rank]>,
    /// Whatever parts a forest leaves them in, those can be joined for this.
    pub(super) worth: Cost,
    pub(super) entries: Box<[Entry]>,
    /// The windows that have every vertex of its subtrees.
    pub(super) sharers: u64,
}

/// The sets of one size.
pub(super) struct Size {
    pub(super) sets: Vec<Set>,
    /// Their ranks again, close together.
    ranks: Vec<Rank>,
    width: usize,
    /// Their entries by vertex, each with the number of its set, and where each vertex's begin.
    entries: Vec<Entry>,
    begins: Vec<u32>,
}

impl Size {
    pub(super) fn new(mut sets: Vec<Set>, vertices: usize) -> Option<Self> {
        sets.retain(|set| !set.entries.is_empty());
        let width = sets.first()?.ranks.len();
        let ranks = sets.iter().flat_map(|set| &set.ranks).copied().collect();
        let mut begins = vec![0; vertices + 1];
        sets.iter().flat_map(|set| &set.entries).for_each(|entry| begins[entry.1 as usize] += 1);
        let total = begins.iter_mut().fold(0, |before, end| (*end += before, *end).1);
        let mut entries = vec![Entry::default(); total as usize];
        for (number, set) in sets.iter().enumerate().rev() {
            for &Entry(mark, vertex) in &set.entries {
                begins[vertex as usize] -= 1;
                entries[begins[vertex as usize] as usize] = Entry(mark, number as u32);
            }
        }
        Some(Self { sets, ranks, width, entries, begins })
    }

    pub(super) fn ranks_of(&self, number: u32) -> &[Rank] {
        &self.ranks[self.width * number as usize..][..self.width]
    }

    pub(super) fn at(&self, vertex: Vertex) -> &[Entry] {
        &self.entries[self.begins[vertex as usize] as usize..self.begins[vertex as usize + 1] as usize]
    }

    /// A component of an optimal tree is a subtree from each of its terminals, at one cost. The home of the lowest
    /// answers for it.
    pub(super) fn confirm(&self, ground: &Ground) -> Checked {
        let mut seen = FxHashMap::<_, (usize, bool)>::default();
        for (rank, &terminal) in (0..).zip(&ground.ranked) {
            for &Entry(mark, number) in self.at(terminal).iter().filter(|entry| entry.0 > 0) {
                let mut ranks = [self.ranks_of(number), &[rank]].concat();
                ranks.sort_unstable();
                let (count, is_kept) = seen.entry((ranks, mark / 2)).or_default();
                (*count, *is_kept) = (*count + 1, *is_kept || mark % 2 == 0);
            }
        }
        let View { window, own, .. } = ground.view;
        let is_own = |ranks: &[Rank]| {
            let terminals = ranks.iter().map(|&rank| ground.ranked[rank as usize]);
            let lowest = terminals.min_by_key(|&terminal| window.vertices[terminal as usize]);
            lowest.is_some_and(|lowest| ground.view.home_of(lowest) == *own)
        };
        let is_lost = (seen.iter())
            .any(|((ranks, _), &(count, is_kept))| count == ranks.len() && !is_kept && is_own(ranks));
        ensure!(!is_lost, "a component that may be needed is not kept");
        Ok(())
    }
}
