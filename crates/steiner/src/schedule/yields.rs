//! What each reduction is expected to take, and to remove, on a piece.

use crate::ladder;
use crate::reduce::Reduction;
use crate::tuning::FRESH_REDUCTION_RATE;

/// What a reduction did when it last ran on a piece.
#[derive(Clone, Copy, serde::Serialize, serde::Deserialize)]
pub(super) struct Yield {
    work_per_edge: f64,
    /// The share of the edges that it removed, for each share that had changed before it.
    rate: f64,
    /// The share of the piece that has not changed since it began.
    unchanged: f64,
}

impl Yield {
    pub fn guess(reduction: Reduction) -> Self {
        let work_per_edge = FRESH_REDUCTION_RATE * ladder::work_per_edge(reduction.technique());
        Self { work_per_edge, rate: 0.0, unchanged: 0.0 }
    }

    pub fn work(&self, edges: usize) -> f64 {
        self.work_per_edge * edges as f64
    }

    /// The share of the edges that it is expected to remove, once a further share has changed.
    /// It finds something new only where something has changed, by its own doing or another's.
    pub fn share(&self, changed: f64) -> f64 {
        let changed = 1.0 - self.unchanged * (1.0 - changed);
        // The more has changed, the less its last rate says.
        let unknown = changed * changed;
        (self.rate + (1.0 - self.rate) * unknown * FRESH_REDUCTION_RATE) * changed
    }

    pub fn record(&mut self, work: u64, edges: usize, removed: f64) {
        let rate = (removed / (1.0 - self.unchanged)).min(1.0);
        *self = Self { work_per_edge: work as f64 / edges as f64, rate, unchanged: 1.0 };
    }

    pub fn notice_change(&mut self, share: f64) {
        self.unchanged *= 1.0 - share;
    }
}
