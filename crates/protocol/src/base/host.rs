//! The contract between a peer and whatever hosts it: a process or the simulator.

use super::units::{Bytes, Mib, RequestId, WorkerId, WriteId};
use crate::{
    Cut, CutResult, Death, Expected, JobId, Join, Joined, Key, Load, LoadResult, Order, PeerId, Process,
    Reply, Report, Request, Task,
};
use search::Cost;
use serde::{Deserialize, Serialize};
use std::net::SocketAddr;

pub enum Event {
    /// A whole message from an authenticated peer of this fleet. The host holds all of that peer's revocations, and
    /// none that it holds is of that peer.
    Received(Bytes),
    /// Every request gets exactly one [`Effect::Reply`], within a few seconds.
    Request(RequestId, Request),
    /// Whether the request's credential still holds.
    Authorized(RequestId, bool),
    /// The write is on the disk and synced, or it failed with this message.
    Written(WriteId, Result<(), String>),
    /// What the disk holds under the key, which may be old or damaged, or why it cannot be read just now.
    Read(Key, Result<Option<Bytes>, String>),
    /// After the boot: the jobs of which the disk has something, but no sound record.
    Orphans(Vec<JobId>),
    /// The keys under which the disk may not have what was expected.
    Looked(Vec<Key>),
    /// The same for an [`Effect::ReadBack`].
    ReadBack(Vec<Key>),
    /// A worker's reports arrive in the order that it made them.
    Report(WorkerId, Report),
    Loaded(LoadResult),
    Cut(CutResult),
    /// If the job's file is whole, it is on the disk and synced.
    Joined(JobId, Result<Joined, String>),
    /// Straight after the boot: how the last few processes ended, oldest first, if they all died of their work.
    Died(Vec<Death>),
    /// A peer lives at this address, but the host takes none of its messages: it is late, or has another release or other keys.
    Unheeded(SocketAddr),
    /// The addresses that a name to join by has now. It has none until it first resolves.
    Resolved {
        name: String,
        addresses: Vec<SocketAddr>,
    },
    /// The process holds more than [`Config::memory`](crate::Config::memory), this much of it for clients' requests.
    /// The host repeats it for as long as that lasts.
    ShortOfMemory {
        requests: Mib,
        /// Whether threads kept anything for a job that has no worker. The host frees that, and cannot say how much it was.
        cursors: bool,
    },
    /// What the process holds beyond an idle peer.
    Measured(Mib),
    /// The process is about to stop: publish all progress and hand the work on. See [`Peer::has_left`].
    ///
    /// [`Peer::has_left`]: crate::Peer::has_left
    Leave,
}

pub enum Effect {
    /// Best effort. A message may be lost, repeated or overtaken, but not altered.
    Send {
        to: SocketAddr,
        lane: Lane,
        /// A later message on the same topic says all that this one does, so a link that is behind may skip this one.
        topic: Option<Topic>,
        /// It crosses a slow link, so it is worth compressing.
        is_abroad: bool,
        message: Bytes,
    },
    Reply(RequestId, Reply),
    /// The request is about to change something, and a quorum has just been heard. So the host has every revocation that
    /// succeeded before the request came, and answers at once with [`Event::Authorized`].
    Authorize(RequestId),
    /// Replaces the key's value, syncs, and answers with [`Event::Written`].
    /// Writes, reads and deletes of one key happen in order.
    Write(WriteId, Key, Bytes),
    /// Answered with [`Event::Read`].
    Read(Key),
    /// Sees whether the disk still has these, and answers with [`Event::Looked`]. It waits for no write.
    Look(Vec<Expected>),
    /// The same, but it reads every byte, and answers with [`Event::ReadBack`]. No look waits for it.
    ReadBack(Vec<Expected>),
    Delete(Key),
    /// Deletes the job's file. It first becomes the heir's, unless that has one.
    Bequeath {
        job: JobId,
        heir: JobId,
    },
    /// Deletes the job's [`ProofPiece`](crate::ProofPiece)s, and whatever was made of them.
    DiscardProof(JobId),
    /// Runs a task on a [`Worker`](crate::Worker) thread. Up to [`Config::most_workers`] run at once.
    ///
    /// [`Config::most_workers`]: crate::Config::most_workers
    Start(WorkerId, Task),
    /// An order for a worker that has ended is dropped.
    Order(WorkerId, Order),
    /// Runs the load off the protocol's thread, and answers with [`Event::Loaded`].
    Load(Load),
    /// The same, with [`Event::Cut`].
    Cut(Cut),
    /// Writes the job's file, in order with all else on that key, and answers with [`Event::Joined`].
    Join(Join),
    /// Frees this on another thread. A country's graph takes a second.
    Free(Box<dyn Send>),
    /// Once the idle workers have freed all that they held, it answers with [`Event::Measured`].
    Measure,
    Note(Note),
}

/// Where messages compete for a link, earlier lanes go first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Lane {
    /// Solutions, steals, votes and heartbeats.
    Urgent,
    /// Ledgers, and whole verdicts to and from keepers. Those multiply when solutions are late, so they must not make
    /// solutions later.
    Gossip,
    /// Pieces of files, and long lists.
    Bulk,
}

/// What a peer has one best of at any time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Topic {
    Solution { job: JobId, part: u32 },
    Verdict(JobId),
}

/// Something worth logging or counting. Nothing depends on it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "note", rename_all = "snake_case")]
pub enum Note {
    /// The peer prunes with this solution from now on. `found` says that one of its own workers found it.
    Solution { job: String, part: u32, cost: Cost, found: bool },
    /// A worker has a better solution than `held` now, which would have spared it so many nodes of each age in ms.
    Needless { job: String, part: u32, held: Cost, ages: Vec<(u32, u32)> },
    /// The peer received work that it had asked for.
    Stole { job: String, from: PeerId, across_sites: bool, subtrees: usize },
    /// The peer queued orphaned work, last claimed by these peers. `boots` says in which of their lives, by
    /// [`Config::boot`](crate::Config::boot), and includes lives that the peer can no longer put a name to.
    Rescued { job: String, subtrees: usize, holders: Vec<PeerId>, boots: Vec<u32> },
    /// The peer dropped work that is finished, or that another peer holds.
    Yielded { job: String },
    /// The peer dropped the search of one plan for another, of so many parts.
    Replanned { job: String, parts: u32 },
    /// The peer learned that the job's search is over.
    Ended { job: String, status: crate::Status },
    /// The peer learned of new keepers. Those of `silent` sites stay until their sites can replace them.
    Keepers { epoch: u64, recoveries: u32, keepers: Vec<PeerId>, silent: Vec<PeerId> },
    /// The peer installed the epoch from the disks of keepers that had restarted, without hearing those others.
    TrustedDisks { epoch: u64, restarted: Vec<Process>, unheard: Vec<Process> },
    /// A solver's or a disk's error.
    Trouble { job: Option<String>, message: String },
}

impl Note {
    pub(crate) fn trouble(job: JobId, message: impl ToString) -> Self {
        Self::Trouble { job: Some(job.to_string()), message: message.to_string() }
    }
}

/// A peer's counters since it booted, and its gauges.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Stats {
    pub threads: usize,
    /// Workers that are searching or presolving.
    pub busy: usize,
    /// Worker time spent searching or presolving, up to now.
    pub busy_micros: u64,
    /// As reported by the workers, about once a second.
    pub nodes: u64,
    /// Theirs, as the solver counts it.
    pub work: u64,
    /// Those of this peer's presolves that have got their outputs, whoever ran them.
    #[serde(default)]
    pub tasks: u64,
    pub queued: usize,
    pub running_jobs: usize,
    /// The encoded size of the largest job's ledgers: now, and at its largest.
    pub ledger_bytes: usize,
    pub ledger_bytes_max: usize,
    pub steal_requests: u64,
    pub steals: u64,
    pub steals_across_sites: u64,
    pub rescued: u64,
    /// Failures of this peer's own work.
    #[serde(default)]
    pub setbacks: u64,
    /// Summed over all sweeps. It is a measure of the protocol's own work.
    #[serde(default)]
    pub jobs_swept: u64,
    pub messages_sent: u64,
    pub bytes_sent: u64,
    pub bytes_sent_across_sites: u64,
    pub messages_refused: u64,
    /// The disk's last error, or that its writes hang, until one succeeds.
    pub disk_error: Option<String>,
}
