//! What a peer and its search threads say to each other.

use crate::base::activity::Activity;
use crate::{Assignment, BlobId, Bytes, Digest, JobId, Time};
use search::outlook::{Allowance, Findings, Outlook};
use search::tasks::{self, Board, Name, Notice, Output, Runner};
use search::{
    Code, Cost, Failure, Fragment, Instance, Ledger, Plan, Presolver, Problem, Solution, Tolerance, Trie,
    Unrounded,
};
use std::sync::{Arc, Mutex};
use std::time::Duration;

pub struct Task {
    pub job: JobId,
    pub(crate) work: Work,
    pub(crate) best: Option<Arc<Solution>>,
    /// How far the job's search had come.
    pub(crate) nodes: u64,
    pub(crate) report_every: Duration,
    /// Threads must then keep nothing for other jobs.
    pub needs_the_whole_peer: bool,
}

impl Task {
    pub fn assignment(&self) -> Assignment {
        let activity = match &self.work {
            Work::Presolve { .. } => Activity::Presolve,
            Work::Search { plan: (plan, _), part, code, .. } => {
                Activity::Subtree { plan: *plan, part: *part, code: code.clone() }
            }
            Work::Task(..) => Activity::Search,
        };
        Assignment { job: self.job, activity, nodes: self.nodes }
    }

    /// If it is one of a presolve's.
    pub fn errand(&self) -> Option<&tasks::Task> {
        if let Work::Task(task, _) = &self.work { Some(task) } else { None }
    }

    /// The job and the part, if it is a search.
    pub fn searches(&self) -> Option<(JobId, u32)> {
        match self.work {
            Work::Search { part, .. } => Some((self.job, part)),
            _ => None,
        }
    }
}

pub(crate) enum Work {
    /// The `draft` is one that it has yet to follow. `warm` is `None` once it has been handed back.
    Presolve {
        instance: Arc<dyn Instance>,
        warm: Option<Warm>,
        means: Means,
        draft: Option<(BlobId, Bytes)>,
    },
    Task(tasks::Task, Runner),
    Search {
        problem: Arc<dyn Problem>,
        code: Code,
        plan: (Digest, Bytes),
        part: u32,
        tolerance: Tolerance,
    },
}

/// What a presolve may count on.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Means {
    pub threads: usize,
    /// All that it may come to have here.
    pub most_threads: usize,
    /// About how many threads of other peers would take its tasks.
    pub helpers: usize,
    /// The gap that will do.
    pub gap_ppm: u32,
}

/// A presolve with all that it has in memory.
pub struct Warm {
    pub(crate) presolver: Box<dyn Presolver>,
    /// The last that it followed.
    pub(crate) draft: Option<BlobId>,
    pub(crate) board: Arc<Board>,
}

impl Warm {
    pub(crate) fn new(instance: &dyn Instance, seed: u64) -> Self {
        Self { presolver: instance.presolver(seed), draft: None, board: Arc::default() }
    }
}

pub enum Order {
    /// Prune with this from now on.
    Solution(Arc<Solution>),
    /// Give away one node, as soon as one has been open for this long. It replaces the last such order.
    Share(Duration),
    /// Put the search aside for a moment.
    LookAhead(OutlookTurn),
    /// The fleet goes by this one now.
    Draft(BlobId, Bytes),
    /// Of a task that it has posted.
    Output(Name, Output),
    /// Other work has ended or come. More threads count at once, and any other change from the presolve's next step.
    Means(Means),
    /// For a long task that the planner runs itself. With none it leaves those to others.
    TaskThreads(usize),
    /// Say that you are [alive](Report::Alive).
    Ping,
    /// Stop after the current node, or step of presolve.
    Yield,
    /// Stop at once.
    Abort,
}

/// One turn of a job's outlook. It need not be the job that the worker is searching.
pub struct OutlookTurn {
    pub(crate) job: JobId,
    pub(crate) plan: Digest,
    pub(crate) outlook: Arc<Mutex<Outlook>>,
    pub(crate) ledgers: Vec<Ledger>,
    pub(crate) earned: Allowance,
    pub(crate) longest: Duration,
}

pub enum Report {
    /// Always comes before any progress that rests on it. The worker has verified it, and priced a whole one that was rounded.
    Found(Arc<Solution>, Option<Unrounded>),
    /// A bound on the whole part, or during presolve on the whole instance.
    Bound(Cost),
    Progress(Progress),
    Needless(Needless),
    /// The end of an outlook's turn for this job and plan.
    LookedAhead(JobId, Digest, Findings),
    Draft(BlobId, Bytes),
    /// From the presolve that holds the claim.
    Notice(Notice),
    /// The worker is in a long computation, and not wedged.
    Alive,
    /// The task is over, and this is its last report. A host whose worker panics reports a failure.
    Ended(Result<Ending, Failure>),
}

impl Report {
    /// Whether it shows that this machine can get work done.
    pub(crate) fn is_success(&self) -> bool {
        match self {
            Self::Progress(progress) | Self::Ended(Ok(Ending::Searched(progress))) => progress.nodes > 0,
            other => {
                matches!(
                    other,
                    Self::Draft(..)
                        | Self::Notice(Notice::Finished(..))
                        | Self::Ended(Ok(Ending::Planned(..) | Ending::Infeasible | Ending::Ran(..)))
                )
            }
        }
    }
}

pub enum Ending {
    Searched(Progress),
    Planned(BlobId, Bytes, Arc<dyn Plan>),
    Paused(Warm),
    Infeasible,
    Ran(Name, Output),
    Nothing,
}

pub struct Progress {
    pub trie: Trie,
    /// What the worker pruned with, which the trie rests on (rule 2).
    pub cutoff: Cost,
    /// The subtree that holds all that the walk has yet to do.
    pub remaining: Option<Code>,
    pub gift: Option<Code>,
    /// Expanded since the last report.
    pub nodes: u64,
    /// Theirs, as [`Cursor::last_work`](search::Cursor::last_work) counts it.
    pub work: u64,
    /// Of the last of them. A host that can time its threads converts the work to one unit.
    pub work_unit: u8,
}

/// Nodes that would not have been expanded with the solution that the worker holds now.
#[derive(Debug, PartialEq)]
pub struct Needless {
    /// The cost of the one that it held then.
    pub held: Cost,
    /// Ages in milliseconds, rounded down, each with how many nodes began that long ago.
    pub ages: Vec<(u32, u32)>,
}

/// Something towards a job's certificate. It goes straight to the host, and the peer never hears of it.
pub struct ProofPiece {
    pub job: JobId,
    pub plan: Digest,
    pub plan_bytes: Bytes,
    /// With its part, and the solution that it rests on.
    pub fragment: Option<(u32, Arc<Solution>, Fragment)>,
}

/// A worker's connection to its peer.
pub trait Line {
    fn now(&self) -> Time;
    /// The next order, without waiting. It is called very often.
    fn order(&self) -> Option<Order>;
    fn report(&self, report: Report);
    /// A host may lose what it is given, which is then searched again if a certificate is asked for.
    fn keep(&self, _piece: ProofPiece) {}
}
