//! What a peer says of a job, read from the JSON of `docs/reference/api.md`.

use crate::Cost;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Status {
    Queued,
    Running,
    Optimal,
    OptimalRounded,
    Infeasible,
    TimeLimit,
    Cancelled,
    Failed,
    Forgotten,
}

impl Status {
    pub fn is_proved(self) -> bool {
        matches!(self, Self::Optimal | Self::OptimalRounded | Self::Infeasible)
    }

    pub fn has_ended(self) -> bool {
        !matches!(self, Self::Queued | Self::Running)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Acknowledged {
    ByQuorum,
    /// Only for a client that asks, which the recording ones never do.
    WithoutQuorum,
    ByOneSite,
}

/// Why a peer refused to show a job.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Reason {
    NoQuorum,
    /// The search is over, but no second site has stored the answer.
    AwaitingSecondSite,
}

#[derive(Clone, Debug, PartialEq, Deserialize)]
pub struct Answer {
    #[serde(rename = "job")]
    pub id: String,
    pub status: Status,
    cost: Option<Number>,
    lower_bound: Option<Number>,
    edges: Option<Vec<(u32, u32, Number)>>,
    pub nodes: Option<u64>,
    pub acknowledged: Option<Acknowledged>,
    rounded: Option<Rounded>,
}

#[derive(Clone, Debug, PartialEq, Deserialize)]
struct Rounded {
    cost: Option<Number>,
}

impl Answer {
    pub fn parse(body: &str) -> Result<Self, String> {
        serde_json::from_str(body).map_err(|error| error.to_string())
    }

    pub fn cost(&self) -> Option<Cost> {
        self.cost.map(|number| number.0)
    }

    /// The least cost so far after rounding, if anything was rounded.
    pub fn rounded_cost(&self) -> Option<Cost> {
        self.rounded.as_ref()?.cost.map(|number| number.0)
    }

    pub fn lower_bound(&self) -> Option<Cost> {
        self.lower_bound.map(|number| number.0)
    }

    pub fn edges(&self) -> Option<Vec<(u32, u32, Cost)>> {
        Some(self.edges.as_ref()?.iter().map(|&(from, to, cost)| (from, to, cost.0)).collect())
    }
}

/// A JSON number, read from its digits and never through floating point.
#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(try_from = "Box<RawValue>")]
struct Number(Cost);

impl TryFrom<Box<RawValue>> for Number {
    type Error = String;

    fn try_from(raw: Box<RawValue>) -> Result<Self, String> {
        raw.get().parse().map(Self)
    }
}
