//! What is known of a job.

use crate::{Assurance, Decimal};
use serde::{Deserialize, Serialize};
use std::fmt;
use utoipa::ToSchema;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Answer {
    pub job: String,
    pub name: String,
    /// The user who submitted it to a fleet.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub owner: Option<String>,
    pub status: Status,
    /// Null until a solution is acknowledged.
    pub cost: Option<Decimal>,
    /// No tree costs less. Null if there is no tree at all.
    pub lower_bound: Option<Decimal>,
    /// `[from, to, cost]`, in the file's own vertex numbers and units.
    #[schema(value_type = Option<Vec<Vec<f64>>>)]
    pub edges: Option<Vec<Edge>>,
    pub nodes: u64,
    pub seconds: f64,
    /// `(cost - lower_bound) / cost`.
    pub gap: Option<f64>,
    /// An estimate, from samples of what is left. It is 0 until there are any.
    pub share_done: f64,
    /// Only while the job runs, and once there is something to go on.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub time_left: Option<TimeLeft>,
    pub priority: i8,
    pub acknowledged: Option<Acknowledged>,
    #[serde(default)]
    pub assurance: Assurance,
    /// The address of the peer that ended the job, if that is known.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub ended_by: Option<String>,
    /// Why the job failed.
    pub failure: Option<String>,
    /// The hash of the file that this is about, without any starting tree. A read that leaves out the edges may leave it out too.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub instance: Option<String>,
    /// Only if some cost was rounded for the search. All that is above is still in the file's own numbers.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub rounded: Option<Rounded>,
    /// What `import` joined, closed, left apart or made up, in brief. The answer is about that network.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub notes: Vec<String>,
    /// Only if a starting tree was given. The answer's tree costs no more.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub start: Option<Start>,
    /// The stopped job that this one carries on from.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub resumes: Option<String>,
    /// Only if the job was made of an export.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub restored: Option<Origin>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Origin {
    /// The job that was exported, or the first, if that one had itself been restored.
    pub job: String,
    /// The admin on whose word its status and lower bound rest, if they are not this fleet's own work.
    pub vouched_by: Option<String>,
}

impl Answer {
    /// What a job and all its copies have in common, however often they are exported and restored.
    pub fn original(&self) -> &str {
        // A job that resumes a copy is no copy.
        self.restored.as_ref().filter(|_| self.resumes.is_none()).map_or(&self.job, |origin| &origin.job)
    }
}

/// What is probable, in seconds.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct TimeLeft {
    pub least: f64,
    pub most: f64,
}

impl TimeLeft {
    /// From the range that the search would take, if there is one, and the seconds until its time limit, if it has one.
    pub fn new(search: Option<[f64; 2]>, limit: Option<f64>) -> Option<Self> {
        let range = search.or(limit.map(|limit| [0.0, limit]))?;
        let [least, most] = range.map(|seconds| seconds.min(limit.unwrap_or(seconds)));
        Some(Self { least, most })
    }
}

/// What a starting tree came to in this file, once it was mended.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Start {
    pub cost: Decimal,
    /// How many of the given edges the file does not have.
    pub missing_edges: usize,
    /// How many edges were taken in, to join the terminals or in place of dearer ones.
    pub added_edges: usize,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Rounded {
    /// Each cost was rounded down to this many.
    pub decimals: u32,
    /// The least that any tree found so far costs after that. It need not be the answer's tree.
    pub cost: Option<Decimal>,
    /// The ends of that tree's edges, if it is proved and is not the answer's. `check` holds the two against each other.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Vec<Vec<f64>>>)]
    pub tree: Option<Vec<RoundedEdge>>,
}

/// Its ends, and with a longest route its cost, if it is one of parallel edges.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RoundedEdge(
    pub u32,
    pub u32,
    #[serde(default, skip_serializing_if = "Option::is_none")] pub Option<Decimal>,
);

pub type Edge = (u32, u32, Decimal);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Status {
    #[default]
    Queued,
    Running,
    Optimal,
    /// Optimal for the rounded costs. For the file's own, the optimum is between the lower bound and the cost.
    OptimalRounded,
    Infeasible,
    /// Stopped unproved, at the job's time limit or gap.
    TimeLimit,
    Cancelled,
    Failed,
    Forgotten,
}

impl Status {
    pub fn has_ended(self) -> bool {
        !matches!(self, Self::Queued | Self::Running)
    }

    pub fn is_proved(self) -> bool {
        matches!(self, Self::Optimal | Self::OptimalRounded | Self::Infeasible)
    }
}

impl fmt::Display for Status {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let name = serde_json::to_value(self).map_err(|_| fmt::Error)?;
        formatter.pad(name.as_str().ok_or(fmt::Error)?)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Acknowledged {
    /// A quorum of the keepers has stored it, in two sites or more.
    ByQuorum,
    /// Two sites have stored it, but no quorum answered. Only a read with `without_quorum` is shown this.
    WithoutQuorum,
    /// The fleet is configured with one site.
    ByOneSite,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct JobList {
    /// Oldest first.
    pub jobs: Vec<JobEntry>,
    /// The ids of jobs of which no machine within reach has a sound record. Any of them may have had any name.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub lost: Vec<String>,
    /// It is only what one peer has heard of, so it may lack jobs, or have some that are forgotten.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub without_quorum: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct JobEntry {
    pub job: String,
    pub name: String,
    pub owner: Option<String>,
    /// Milliseconds since 1970, by the clock of the peer that gave its ticket.
    pub submitted: Option<u64>,
    /// The exported job that this one was made of.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub restores: Option<String>,
    pub priority: i8,
    /// The stopped job that this one carries on from. If that is forgotten, the nearest before it that is not.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub resumes: Option<String>,
    /// The job whose certificate this one completes. A peer made it, and it has no answer of its own.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub gaps_of: Option<String>,
}
