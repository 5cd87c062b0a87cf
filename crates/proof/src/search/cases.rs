//! A case distinction within one dual, so that those of separate places add up and do not multiply.
//!
//! Each side charges the arcs in its own way, for the trees with or without one vertex. Any tree is on one side, so it
//! costs at least the lesser bound, plus the lesser reduced cost of each of its arcs.
//!
//! A side changes the node and the costs in place, and is then taken back. So it costs only what it touches.

use super::problem::Scaled;
use crate::Checked;
use crate::rejection::ensure;
use std::ops::{Index, IndexMut};

/// Each level may hold a copy of every reduced cost.
pub const MOST_DEPTH: u8 = 24;
/// All lemmas together change no more reduced costs than so many for each of the problem's arcs.
pub const LEMMA_COPIES: usize = 8;
/// No lemma changes a number by more, or each could double the last. A use then adds less to one than a price can, so
/// no check lasts long enough for a sum to overflow.
const MOST_CHANGE: Scaled = 1 << 70;

/// The reduced cost of an arc that no side leaves open. No tree has it, so any would do.
const OUT_OF_REACH: Scaled = 1 << 100;

/// Some arcs, each once, with a reduced cost.
pub(super) type Changes = Vec<(usize, Scaled)>;

/// What some cases add to the bound and to the reduced costs, whatever those are.
pub(super) struct Lemma {
    pub gain: Scaled,
    pub changes: Changes,
}

/// The reduced costs, and what they were before each side that has begun.
pub(super) struct Reduced {
    pub costs: Vec<Scaled>,
    /// For each of those sides, the arcs that it has changed. Each arc also knows the depth of the last that has.
    before: Vec<Vec<(usize, u8, Scaled)>>,
    depths: Vec<u8>,
}

impl Index<usize> for Reduced {
    type Output = Scaled;

    fn index(&self, arc: usize) -> &Scaled {
        &self.costs[arc]
    }
}

impl IndexMut<usize> for Reduced {
    #[inline]
    fn index_mut(&mut self, arc: usize) -> &mut Scaled {
        let depth = self.depth();
        if let Some(before) = self.before.last_mut().filter(|_| self.depths[arc] != depth) {
            before.push((arc, std::mem::replace(&mut self.depths[arc], depth), self.costs[arc]));
        }
        &mut self.costs[arc]
    }
}

impl Reduced {
    pub fn new(costs: Vec<Scaled>) -> Self {
        Self { costs, before: Vec::new(), depths: Vec::new() }
    }

    #[inline]
    pub fn depth(&self) -> u8 {
        self.before.len() as u8
    }

    pub fn begin_side(&mut self) {
        self.depths.resize(self.costs.len(), 0);
        self.before.push(Vec::new());
    }

    /// Takes back what the side has changed, and returns that. None of its trees has a `closed` arc.
    pub fn end_side(&mut self, closed: &[usize]) -> Changes {
        closed.iter().for_each(|&arc| self[arc] = OUT_OF_REACH);
        let take_back = |(arc, depth, cost)| {
            self.depths[arc] = depth;
            (arc, std::mem::replace(&mut self.costs[arc], cost))
        };
        self.before.pop().into_iter().flatten().map(take_back).collect()
    }

    /// Takes back a side that has raised the bound by the `gain`, and keeps it for later.
    pub fn end_lemma(&mut self, gain: Scaled) -> Checked<Lemma> {
        let mut changes = self.end_side(&[]);
        changes.iter_mut().for_each(|(arc, cost)| *cost = (*cost - self.costs[*arc]).min(MOST_CHANGE));
        let least = changes.iter().map(|change| change.1).fold(gain, Scaled::min);
        ensure!(least >= -MOST_CHANGE, "a lemma takes too much");
        changes.retain(|change| change.1 != 0);
        changes.shrink_to_fit();
        Ok(Lemma { gain: gain.min(MOST_CHANGE), changes })
    }

    pub fn apply(&mut self, lemma: &Lemma) {
        lemma.changes.iter().for_each(|&(arc, change)| self[arc] += change);
    }

    /// An arc that only one side has changed is as it was on the other.
    pub fn keep_least(&mut self, mut both: Changes) {
        both.sort_unstable_by_key(|change| change.0);
        for sides in both.chunk_by(|a, b| a.0 == b.0) {
            let (arc, least) = (sides[0].0, sides[0].1.min(sides[sides.len() - 1].1));
            self[arc] = least.min(if sides.len() == 2 { OUT_OF_REACH } else { self[arc] });
        }
    }
}
