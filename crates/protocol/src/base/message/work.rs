//! Work that changes hands, and failures at it.

use super::Summary;
use crate::base::activity::Activity;
use crate::base::holder::Holder;
use crate::{Digest, Identity, JobId, PeerId};
use search::Code;
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// A unit of work. With no part it is the presolve, a task like any other.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Subtree {
    pub part: Option<u32>,
    pub code: Code,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Steal {
    /// The jobs that the thief can work on, each with its plan if it has one.
    pub ready: Vec<(JobId, Option<Digest>)>,
    /// Only a node that has been open for this long is wanted. Its age is the best guess at its size.
    pub min_age: Duration,
    pub motive: Motive,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Motive {
    /// The thief has a free thread.
    Idle,
    /// The same, and it is remembered for a few beats, even by a peer with nothing to give.
    Lifeline,
    /// It is busy, and would be one more holder of a job that has too few.
    Joining,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Gift {
    pub job: JobId,
    pub plan: Option<Digest>,
    /// Each with the generation of its claim.
    pub subtrees: Vec<(Subtree, u32)>,
}

/// A presolve, for a peer that has not asked for one, and may not have heard of the job.
#[derive(Debug, Serialize, Deserialize)]
pub struct Placed {
    pub summary: Summary,
    /// Who has the file, if the sender passes the presolve on before it has that itself.
    pub file_at: Option<PeerId>,
    pub generation: u32,
    /// It goes on at the sender, unless the receiver is still idle and takes it.
    pub is_running: bool,
}

/// The answer to that.
#[derive(Debug, Serialize, Deserialize)]
pub struct Taken {
    pub job: JobId,
    pub by: Holder,
    pub generation: u32,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Setback {
    pub activity: Activity,
    /// A death with other jobs at hand is not counted, since it may be theirs.
    pub times: u8,
    /// Whether the peer's last work before this had gone well.
    pub was_well: bool,
    pub is_death: bool,
    pub message: String,
}

/// One peer's setbacks at one job. It replaces that boot's earlier reports.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SetbackReport {
    pub job: JobId,
    pub peer: PeerId,
    pub identity: Identity,
    pub boot: Holder,
    pub serial: u64,
    /// For how long the fleet has been looking for a peer that can do the job.
    pub watched: Duration,
    pub setbacks: Vec<Setback>,
}

/// That a job be set aside, since no peer is left that might do it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Proposal {
    pub job: JobId,
    pub round: u64,
}
