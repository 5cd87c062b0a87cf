//! The marks of subtrees, by their sets of leaves.

use super::ground::{Entry, Ground, Rank};
use super::traces::Trace;
use super::windows::View;
use crate::rejection::ensure;
use crate::{Checked, Cost, Vertex};
use rustc_hash::FxHashMap;

#[derive(Default)]
pub(super) struct Set {
    /// Sorted.
    pub ranks: Box<[Rank]>,
    /// Whatever parts a forest leaves them in, those can be joined for this.
    pub worth: Cost,
    pub entries: Box<[Entry]>,
    /// Each with its region.
    pub traces: Box<[(Rank, Trace)]>,
    /// The windows that have every vertex of its subtrees.
    pub sharers: u64,
}

/// The sets of one size.
pub(super) struct Size {
    pub sets: Vec<Set>,
    /// Their traces by region, each with the number of its set.
    pub traces: Vec<Vec<(u32, Trace)>>,
    /// Only for sets of one terminal: their entries by vertex, each with that rank, and where each vertex's begin.
    entries: Vec<Entry>,
    begins: Vec<u32>,
}

impl Size {
    pub fn new(mut sets: Vec<Set>, ground: &Ground) -> Option<Self> {
        sets.retain(|set| !set.entries.is_empty());
        let (width, mut traces) = (sets.first()?.ranks.len(), vec![Vec::new(); ground.ranked.len()]);
        for (number, set) in (0..).zip(&sets) {
            set.traces.iter().for_each(|&(region, trace)| traces[region as usize].push((number, trace)));
        }
        if width > 1 {
            return Some(Self { sets, traces, entries: Vec::new(), begins: Vec::new() });
        }
        let mut begins = vec![0; ground.nearest.len() + 1];
        sets.iter().flat_map(|set| &set.entries).for_each(|entry| begins[entry.1 as usize] += 1);
        let total = begins.iter_mut().fold(0, |before, end| (*end += before, *end).1);
        let mut entries = vec![Entry::default(); total as usize];
        for set in &sets {
            for &Entry(mark, vertex) in &set.entries {
                begins[vertex as usize] -= 1;
                entries[begins[vertex as usize] as usize] = Entry(mark, set.ranks[0]);
            }
        }
        Some(Self { sets, traces, entries, begins })
    }

    #[inline]
    pub fn at(&self, vertex: Vertex) -> &[Entry] {
        &self.entries[self.begins[vertex as usize] as usize..self.begins[vertex as usize + 1] as usize]
    }

    /// A component of an optimal tree is a subtree from each of its terminals, at one cost. The home of the lowest
    /// answers for it.
    pub fn confirm(&self, ground: &Ground) -> Checked {
        let mut seen = FxHashMap::<_, (usize, bool)>::default();
        for set in &self.sets {
            for &Entry(mark, vertex) in set.entries.iter().filter(|entry| entry.0 > 0) {
                let Some(rank) = ground.rank_of(vertex) else { continue };
                let mut ranks = [&set.ranks[..], &[rank]].concat();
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
