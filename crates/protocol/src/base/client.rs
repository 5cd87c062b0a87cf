//! What a client may ask of any peer, and what it gets back.

use super::verdict::Status;
use crate::{Bytes, Identity, JobId, JobOptions, PeerId, Process, Ticket};
use search::{Cost, Solution};
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use std::time::Duration;

pub enum Request {
    /// The first step of a submission. With the same ticket and file, a retry at any peer is the same job.
    /// The host must make sure that a ticket comes back unaltered.
    Ticket,
    /// Answered once the job is acknowledged. The host has already checked that the file loads.
    Submit {
        ticket: Ticket,
        options: JobOptions,
        file: Bytes,
    },
    /// The same, from a host that has hashed the file. A large one would hold the protocol's thread up.
    SubmitHashed(Box<crate::Spec>, Bytes),
    /// The same, for a job that has come so far already, in this fleet or another.
    Restore {
        ticket: Ticket,
        options: JobOptions,
        file: Bytes,
        outcome: Box<crate::Verified>,
        /// Whether an earlier copy will do, whatever its ticket.
        once: bool,
    },
    /// `seen` is the best cost that this client was ever told. It is never told a worse one (rule 9).
    Status {
        job: JobId,
        seen: Option<Cost>,
    },
    /// The same, but if the keepers do not answer, a proved answer that two sites have stored will do.
    StatusWithoutQuorum {
        job: JobId,
    },
    Cancel {
        job: JobId,
    },
    /// Answered like `Status`, once this peer's disk has the change. A job that has ended stays as it is.
    SetPriority {
        job: JobId,
        priority: i8,
        /// The host's time of day. It decides between changes that were made without hearing of each other.
        clock: u64,
    },
    /// Carries on from a job that stopped unproved, within new limits, and is answered with the job that does so.
    /// The host has already been shown that the job has stopped.
    Resume {
        job: JobId,
        time_limit: Option<Duration>,
        gap_ppm: Option<u32>,
    },
    /// Deletes an ended job's files from every peer. A small tombstone stays.
    Forget {
        job: JobId,
    },
    /// The fleet's jobs, oldest first. A quorum vouches for it.
    List,
    /// Those that this peer has heard of. It is a hint.
    OwnList,
    /// Those that were submitted with this ticket. All that were acknowledged are among them.
    JobsOf(Ticket),
    /// Waits until a quorum of this ticket's keepers answers.
    ReachQuorum(Ticket),
    /// Waits until these peers are seen to be a quorum of the keepers. What they have stored then reaches every change.
    AreQuorum(Vec<PeerId>),
    /// What a quorum holds of every job, for a peer that has missed a machine's revocation.
    Vouch,
    /// The submitted file, to turn a solution into edges. Only a `Status` says whether a client may have it.
    File {
        job: JobId,
    },
    Fleet,
    /// An operator's word that the keepers which do not answer are gone for good. Whatever only they held is lost.
    Recover,
    /// Whether the keepers would outlive one more loss, by their answers from now on.
    Margin,
    /// Which disks hold the jobs' files and searches now. The keepers and gateways are asked, and these peers too.
    Inventory(Vec<PeerId>),
    /// The same, but the disks read back all that they hold. The number is random. To ask again with it reads nothing again.
    ReadBack(Vec<PeerId>, u64),
}

#[derive(Clone, Debug)]
pub enum Reply {
    Ticket(Ticket),
    Specs(Vec<crate::Spec>),
    /// The answer to `Submit`, `Status`, `Cancel`, `SetPriority`, `Resume` and `Forget`.
    Job(Box<JobView>),
    List(Vec<(JobId, JobOptions)>),
    /// The same, if some jobs have lost their records. Nobody may take `jobs` for all.
    PartialList {
        jobs: Vec<(JobId, JobOptions)>,
        lost: Vec<JobId>,
    },
    File(JobOptions, Bytes),
    /// The answer to `AreQuorum` and `ReachQuorum`.
    Quorum,
    /// For [`keep_only`](crate::keep_only).
    Vouched(Bytes),
    /// A fleet has no keepers until the first request that needs them.
    Fleet(Vec<MemberView>, Option<KeepersView>),
    Recovered {
        was_needed: bool,
        keepers: Option<KeepersView>,
    },
    /// The answer to `Margin`.
    Steady,
    Inventory(Box<crate::Inventory>),
    /// Like `Unavailable`, for want of other peers. The text says what to do.
    Withheld(Obstacle, String),
    /// This peer cannot be sure, for this reason. Another peer, or this one later, may be.
    Unavailable(String),
    /// The request can never succeed as it stands.
    Refused(String),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Obstacle {
    NoQuorum,
    /// The search is over, but no second site has stored the answer.
    AwaitingSecondSite,
}

/// How an answer was acknowledged.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Acknowledged {
    /// It is proved and two sites have stored it, but no quorum answered. Only a client that asks is shown this.
    WithoutQuorum,
    /// A quorum of keepers has stored it. That spans two sites, unless the fleet is configured with one.
    ByQuorum,
}

#[derive(Clone, Debug)]
pub struct JobView {
    pub job: JobId,
    pub options: JobOptions,
    pub status: Status,
    /// Only ever an acknowledged solution.
    pub best: Option<Arc<Solution>>,
    /// The one to show instead, where costs were rounded: the best in the user's own numbers.
    pub cheapest: Option<Arc<Solution>>,
    /// The digest of the one of those two that is shown.
    pub tree: Option<crate::Digest>,
    pub acknowledged: Acknowledged,
    /// Acknowledged like the solution, so it never falls (rule 9).
    pub lower_bound: Cost,
    /// False if it is only the word of release 0.2, whose presolve checked no bounds.
    pub is_bound_checked: bool,
    /// The size of the search tree so far, without repeated work.
    pub nodes: u64,
    /// An estimate, of the search. It is 0 until there is a forecast.
    pub share_done: f64,
    /// The least and the most that the search will probably take, whatever its time limit.
    pub seconds_left: Option<[f64; 2]>,
    /// From submission until now, or until the search ended. It does not run during a blackout.
    pub elapsed: Duration,
    /// Unknown for a job that was restored from an export.
    pub ended_by: Option<PeerId>,
    /// Of a job that has ended.
    pub last_plan: Option<crate::Digest>,
    /// Why the job failed.
    pub failure: Option<String>,
}

/// What one peer has heard of a running job. It costs no message, and nothing in it is acknowledged.
#[derive(Clone, Copy, Debug)]
pub struct JobSample {
    pub elapsed: Duration,
    pub cost: Option<Cost>,
    pub lower_bound: Cost,
    pub share_done: f64,
}

/// The jobs at one peer, for its metrics. Nothing in it is acknowledged.
pub struct Census {
    pub is_leaf: bool,
    pub running: Vec<RunningJob>,
    /// Without the forgotten.
    pub ended: Vec<Status>,
}

pub struct RunningJob {
    pub job: JobId,
    pub options: JobOptions,
    pub sample: JobSample,
    pub nodes: u64,
    pub peers: usize,
}

/// The last epoch that this peer knows to be installed.
#[derive(Clone, Debug, PartialEq)]
pub struct KeepersView {
    pub epoch: u64,
    pub recoveries: u32,
    pub keepers: Vec<Process>,
    /// A later one has been proposed.
    pub is_changing: bool,
    /// A hint, some seconds old.
    pub has_quorum: bool,
    /// How many more could die at once, whichever they are, and leave a quorum that holds every job. `None` if too few are [well](Health::Well).
    pub margin: Option<usize>,
}

/// The failure detector's word on a peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Health {
    Well,
    /// Its disk refuses writes, or they hang.
    CannotStore,
    /// It has lately been heard of, but does not answer. A peer that has just died looks so too.
    Unreachable,
    /// Or cut off.
    Dead,
}

/// A hint, some seconds old.
#[derive(Clone, Copy, Debug)]
pub struct MemberView {
    pub peer: PeerId,
    pub identity: Identity,
    pub incarnation: crate::Incarnation,
    pub health: Health,
    /// Whether it is anything but [`Health::Dead`].
    pub alive: bool,
    /// It has yet to copy or check some of the fleet's jobs, and so does not count for the margin.
    pub is_behind: bool,
    /// At most. A member of another site is heard of only now and then.
    pub silent_for: Duration,
    /// This very boot has lately answered a probe of the peer that is asked. All else here may be hearsay.
    pub has_answered: bool,
    pub threads: u16,
    pub busy: u16,
    pub memory: crate::Mib,
    /// It is only remembered from the disk, so its size is not known, and it may yet return.
    pub may_be_larger: bool,
    pub api_port: Option<u16>,
}
