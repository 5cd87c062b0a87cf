//! What a thread was doing when it failed.

use crate::{Digest, JobId};
use search::Code;
use serde::{Deserialize, Serialize};

/// What a thread is doing. A host keeps it where the next boot finds it, in case the process dies of it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Assignment {
    pub job: JobId,
    pub(crate) activity: Activity,
    /// The nodes that the job's search had behind it.
    pub(crate) nodes: u64,
}

impl Assignment {
    pub fn is_presolve(&self) -> bool {
        self.activity == Activity::Presolve
    }

    /// Peers seldom meet at one subtree if all are bad, so a failure at one also counts for the search as a whole.
    pub(crate) fn failed_at(self, is_death: bool) -> Vec<(JobId, Activity)> {
        let mut activities = Vec::new();
        if let Activity::Subtree { plan, .. } = self.activity {
            activities.push(Activity::NextNode { plan, nodes: self.nodes });
            // Deaths cost too much to put up with, even if the search advances between them.
            activities.extend(is_death.then_some(Activity::Search));
        }
        [self.activity].into_iter().chain(activities).map(|activity| (self.job, activity)).collect()
    }
}

/// A process that aborted, or that the kernel killed. A power cut or someone's `kill` is not one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Death {
    pub cause: String,
    pub during: Vec<Assignment>,
}

/// Two peers failed at the same work if these are equal.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Activity {
    /// Reading the file or the plan.
    Load,
    Presolve,
    /// Rescued work is cut into the ledger's open leaves, so all who fail at one node come to name the same code.
    Subtree {
        plan: Digest,
        part: u32,
        code: Code,
    },
    /// Any subtree, while the search stands still at this many nodes.
    NextNode {
        plan: Digest,
        nodes: u64,
    },
    /// Putting the parts' optima together.
    Conclude,
    /// Anywhere in the search, or in its heuristics.
    Search,
}

impl Activity {
    /// Whether peers try it one after another. What all of them do at once fails on every sick machine.
    pub fn is_handed_on(&self) -> bool {
        matches!(self, Self::Presolve | Self::Subtree { .. })
    }

    pub fn in_words(&self) -> &'static str {
        match self {
            Self::Load => "loading it",
            Self::Presolve => "presolving it",
            Self::Subtree { .. } => "searching one subtree",
            Self::Conclude => "putting its answer together",
            Self::NextNode { .. } | Self::Search => "searching it",
        }
    }
}
