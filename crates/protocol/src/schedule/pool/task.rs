//! All that a worker may be doing, each with what the peer must remember of it.

use crate::base::bookmark;
use crate::base::message::Subtree;
use crate::base::task::Means;
use crate::truth::Job;
use crate::{BlobId, Order, PeerId, Time};
use search::tasks::Name;
use search::{Code, Cost};
use std::time::Duration;

/// Each is claimed, or leased from a planner.
pub enum Task {
    Presolve {
        generation: u32,
        means: Means,
        told: Told,
        /// How long it could still be kept waiting when it went on.
        patience: Duration,
    },
    Search(Searching),
    Errand(Errand),
}

/// One of a presolve's tasks, for the planner of that boot. That may be this peer.
pub struct Errand {
    pub name: Name,
    pub planner: PeerId,
    pub boot: u32,
    pub threads: usize,
}

/// What a worker has been told of: the last draft and the cheapest whole solution.
pub struct Told {
    draft: Option<BlobId>,
    pub cost: Cost,
    /// See [`Order::TaskThreads`].
    pub task_threads: Option<usize>,
}

pub struct Searching {
    pub part: u32,
    /// What the worker has left to do.
    pub code: Code,
    pub generation: u32,
    /// The nodes under `code` that the worker has itself reported.
    pub own_nodes: u64,
    /// When it was told to share, and a node of what age, if it has not yet.
    pub asked: Option<(Time, Duration)>,
}

impl Told {
    pub fn all_of(job: &Job) -> Self {
        Self {
            draft: job.plans.draft().map(|(id, _)| id),
            cost: job.held_verdict().verified_best().map_or(Cost::MAX, |best| best.cost),
            task_threads: None,
        }
    }

    pub fn knows(&mut self, draft: BlobId) {
        self.draft = Some(draft);
    }

    /// Whether it began at the beginning, and the job has a later draft.
    pub fn lacks_first_draft(&self, job: &Job) -> bool {
        let is_later = |id: BlobId| id != bookmark::pack(&[]).0;
        !self.draft.is_some_and(is_later) && job.plans.draft().is_some_and(|(id, _)| is_later(id))
    }

    pub fn bring_up_to_date(&mut self, job: &Job) -> Vec<Order> {
        let mut orders = Vec::new();
        if let Some((id, bytes)) = job.plans.draft().filter(|&(id, _)| self.draft != Some(id)) {
            self.knows(id);
            orders.push(Order::Draft(id, bytes));
        }
        if let Some(best) = job.held_verdict().verified_best().filter(|best| best.cost < self.cost) {
            self.cost = best.cost;
            orders.push(Order::Solution(best.clone()));
        }
        orders
    }
}

impl Task {
    /// What it holds, and the generation of that claim.
    pub fn claim(&self) -> Option<(Subtree, u32)> {
        match self {
            Self::Presolve { generation, .. } => Some((Subtree::default(), *generation)),
            Self::Search(Searching { part, code, generation, .. }) => {
                Some((Subtree { part: Some(*part), code: code.clone() }, *generation))
            }
            Self::Errand(_) => None,
        }
    }

    pub fn is_planner(&self) -> bool {
        matches!(self, Self::Presolve { .. })
    }

    pub fn errand(&self) -> Option<&Errand> {
        if let Self::Errand(errand) = self { Some(errand) } else { None }
    }

    /// `None` if its solutions and bounds are the whole instance's.
    pub fn part(&self) -> Option<u32> {
        match *self {
            Self::Search(Searching { part, .. }) => Some(part),
            Self::Presolve { .. } | Self::Errand(_) => None,
        }
    }

    pub fn told(&mut self) -> Option<&mut Told> {
        match self {
            Self::Presolve { told, .. } => Some(told),
            Self::Search(_) | Self::Errand(_) => None,
        }
    }
}
