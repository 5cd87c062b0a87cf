//! What a peer says that it has of a job.

use crate::base::priority::PriorityChange;
use crate::base::snapshot::{PlanOffer, Snapshot};
use crate::base::verdict::Mark;
use crate::{Identity, JobId, Mib, Spec};
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// What the sender has of a job, so that the receiver can ask for what it lacks.
#[derive(Debug, Serialize, Deserialize)]
pub struct Summary {
    pub job: JobId,
    /// Left out once the receiver should have it.
    pub spec: Option<Spec>,
    pub elapsed: Duration,
    pub state: JobState,
    /// Whether the sender's disk has the job with its file.
    pub is_stored: bool,
    /// Whether the disks of two sites are known to have had that.
    pub was_stored_twice: bool,
    /// The most that a quorum is known to have stored while two sites held the file, unless the state says that.
    pub acknowledged: Option<Mark>,
}

/// What two peers with the same copy of a job agree on, but for the rank of its plan.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct JobState {
    pub has_file: bool,
    pub plan: Option<PlanOffer>,
    /// Its progress, if it has stopped unproved.
    pub kept: Option<KeptOffer>,
    pub outgrown: Outgrown,
    /// The sender's verdict, once the job has ended.
    pub ended: Option<Mark>,
    /// Whether that verdict is acknowledged.
    pub settled: bool,
    pub priority: Option<PriorityChange>,
    /// Whether two sites are known to have had the file.
    pub has_crossed: bool,
}

/// Names what a peer keeps.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct KeptOffer {
    pub plan: PlanOffer,
    pub fingerprint: u64,
}

impl KeptOffer {
    pub fn of(ledgers: &Snapshot) -> Self {
        Self { plan: ledgers.plan, fingerprint: ledgers.fingerprint() }
    }
}

/// A peer's memory, and its disk, so that two boots of one machine are not taken for two machines.
pub type Capacity = (Mib, Identity);

/// The two largest peers that the job has outgrown, the larger first. It merges in any order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Outgrown(pub [Option<Capacity>; 2]);
