//! What each reduction is expected to take, and to remove, on a piece.

use crate::reduce::Reduction;
use crate::tuning::{
    FRESH_REDUCTION_RATE, GUESS_CHEAP, GUESS_COMPONENTS, GUESS_DEEP, GUESS_DOMINANCE, GUESS_LIGHT,
    GUESS_PRIZES, GUESS_SHALLOW, GUESS_SMALL_SIDES, NEXT_SCALE_LEAST_HOPE, NEXT_SCALE_WORK,
};

/// What a reduction did when it last ran on a piece.
#[derive(Clone, Copy, serde::Serialize, serde::Deserialize)]
pub(super) struct Yield {
    work_per_edge: f64,
    /// The share of the edges that it removed, for each share that had changed before it.
    rate: f64,
    /// The share of the piece that has not changed since it began.
    unchanged: f64,
    has_run: bool,
}

impl Yield {
    pub fn guess(reduction: Reduction) -> Self {
        let (work_per_edge, rate) = guess(reduction);
        Self { work_per_edge, rate, unchanged: 0.0, has_run: false }
    }

    pub fn work(&self, edges: usize) -> f64 {
        self.work_per_edge * edges as f64
    }

    /// The share of the edges that it is expected to remove, once a further share has changed.
    /// It finds something new only where something has changed, by its own doing or another's.
    pub fn share(&self, changed: f64) -> f64 {
        let changed = 1.0 - self.unchanged * (1.0 - changed);
        // The more has changed, the less its last rate says.
        let unknown = if self.has_run { changed * changed } else { 0.0 };
        (self.rate + (1.0 - self.rate) * unknown * FRESH_REDUCTION_RATE) * changed
    }

    pub fn record(&mut self, work: u64, edges: usize, removed: f64) {
        let rate = (removed / (1.0 - self.unchanged)).min(1.0);
        *self = Self { work_per_edge: work as f64 / edges as f64, rate, unchanged: 1.0, has_run: true };
    }

    /// Until it has run, it is judged by the passes at the scale below.
    pub fn expect_like(&mut self, smaller: Self) {
        if !self.has_run {
            self.work_per_edge = NEXT_SCALE_WORK * smaller.work_per_edge;
            self.rate = self.rate.max(smaller.rate);
        }
    }

    /// Until it has run, it is not expected to rule out more than a bound of the race just has.
    pub fn after_stronger_bound(self, pruned: f64) -> Self {
        if self.has_run {
            self
        } else {
            Self { rate: self.rate.min(pruned.max(NEXT_SCALE_LEAST_HOPE)), ..self }
        }
    }

    pub fn notice_change(&mut self, share: f64) {
        self.unchanged *= 1.0 - share;
    }
}

/// A guess at a reduction's work for each edge and at the share that it removes.
fn guess(reduction: Reduction) -> (f64, f64) {
    match reduction {
        Reduction::Cheap => GUESS_CHEAP,
        Reduction::Prizes => GUESS_PRIZES,
        Reduction::Dominance => GUESS_DOMINANCE,
        Reduction::Components => GUESS_COMPONENTS,
        Reduction::Light => GUESS_LIGHT,
        Reduction::Shallow => GUESS_SHALLOW,
        Reduction::Deep => GUESS_DEEP,
        Reduction::SmallSides => GUESS_SMALL_SIDES,
        Reduction::MediumSides | Reduction::LargeSides => (f64::INFINITY, NEXT_SCALE_LEAST_HOPE),
    }
}
