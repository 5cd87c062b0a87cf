//! How much work a heuristic may do beside a proof. It has no forecast, so it earns its work by what it finds.

use crate::tuning::{HEURISTIC_HEAD_START, HEURISTIC_MOST_SHARE, HEURISTIC_PATIENCE, UNPAID_RATIO};

#[derive(Clone, Copy, Default)]
pub(crate) struct Allowance {
    pub work: u64,
    /// Its work when it last beat the cutoff.
    pub found_at: u64,
}

impl Allowance {
    /// What it may do now, beside a proof that has had `proving` work. It gets the `first` work in any case.
    ///
    /// The longer a find took, the longer the next may. The longer the proof, the more it would be worth.
    pub fn due(self, first: f64, proving: u64) -> u64 {
        let (found_at, proving) = (self.found_at as f64, proving as f64);
        let earned =
            HEURISTIC_PATIENCE * found_at + (found_at * proving).sqrt() / 2.0 + proving / UNPAID_RATIO as f64;
        ((first + earned.min(HEURISTIC_HEAD_START * first + HEURISTIC_MOST_SHARE * proving)) as u64)
            .saturating_sub(self.work)
    }

    pub fn spend(&mut self, work: u64, has_found: bool) {
        self.work += work;
        if has_found {
            self.found_at = self.work;
        }
    }
}
