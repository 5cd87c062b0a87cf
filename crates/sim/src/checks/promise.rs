//! The promises, and how a breach of one is reported.

use protocol::Time;
use serde::Serialize;
use std::fmt;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Promise {
    /// 1. A final answer is the proven optimum.
    Optimum,
    /// 2. No subtree is lost, and the search ends.
    NoSubtreeLost,
    /// 3. Completion is declared only once it is proved.
    NoEarlyEnd,
    /// 4. Acknowledged means synced at two sites.
    Durable,
    /// 4. What clients see never gets worse.
    NeverWorse,
    /// 4. The keepers follow the fleet, so no operator is needed while a majority is well.
    QuorumKept,
    /// 5. Throughput recovers within 60 seconds.
    Recovery,
    /// Rule 11: finished work is deleted when the job is proved or forgotten, and only then.
    ProgressKept,
    /// A peer never panics or spins, answers every request once, and keeps to its host's bounds.
    Contract,
}

/// A broken promise, and how.
pub(crate) type Breach = (Promise, String);

pub(crate) type Checked = Result<(), Breach>;

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Violation {
    pub seed: u64,
    pub promise: Promise,
    #[serde(skip)]
    pub time: Time,
    pub detail: String,
}

impl fmt::Display for Violation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "seed {} broke {:?} at {:.3?}: {}", self.seed, self.promise, self.time, self.detail)
    }
}

pub(crate) fn require(holds: bool, promise: Promise, detail: impl FnOnce() -> String) -> Checked {
    if holds { Ok(()) } else { Err((promise, detail())) }
}
