//! What a client sends.

use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

pub const MAX_NAME_BYTES: usize = 200;

/// As much of the text as a job's name may hold.
pub fn job_name(text: &str) -> String {
    let name = text.replace(char::is_control, " ");
    name[..name.floor_char_boundary(MAX_NAME_BYTES)].to_owned()
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Ticket {
    pub ticket: String,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct SubmitParameters {
    /// With the same ticket, parameters and body, a retry at any peer is the same job.
    pub ticket: Option<String>,
    /// Up to 200 bytes. The default is the name in the file.
    pub name: Option<String>,
    /// -8 to 8. Each step up doubles the job's part of its user's share of the fleet.
    pub priority: Option<i8>,
    /// Seconds, after which the job stops unproved.
    pub time_limit: Option<f64>,
    /// A share, such as 0.01. The job stops unproved once its bounds are that close.
    pub gap: Option<f64>,
    /// Techniques to switch off, with commas.
    pub without: Option<String>,
    /// Search with costs rounded down to this many decimals. `auto` rounds only a file that does not fit as it is.
    pub round: Option<String>,
    /// The default is `verify`.
    #[param(inline)]
    pub assurance: Option<Assurance>,
    #[param(inline)]
    pub edges: Option<Edges>,
}

/// The stopped job's own limits no longer apply. Only the first request to resume a job sets new ones.
#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct ResumeParameters {
    /// Seconds from now, after which the job stops unproved.
    pub time_limit: Option<f64>,
    /// A share, such as 0.01. The job stops unproved once its bounds are that close.
    pub gap: Option<f64>,
    #[param(inline)]
    pub edges: Option<Edges>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct PriorityParameters {
    /// From -8 to 8. Each step up doubles the job's part of its user's share of the fleet.
    pub priority: i8,
    #[param(inline)]
    pub edges: Option<Edges>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct RestoreParameters {
    /// As for a submission.
    pub ticket: Option<String>,
    /// Vouch for the export, so that it is not proved again.
    pub trust: Option<bool>,
    /// Make no second copy, if the peer has heard of one that has come as far.
    pub once: Option<bool>,
}

/// How much evidence comes with an answer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Assurance {
    /// The solver's word.
    #[default]
    Plain,
    /// The checker passed every step of the search.
    Verify,
    /// That, and there is a certificate for anyone to check.
    Certify,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct ReadParameters {
    /// The best cost that this client was ever told, or `rounded.cost` if the job has one. It is never told a worse one.
    pub seen: Option<String>,
    /// Seconds, 60 at most. The reply comes the moment that the job ends, or after that long.
    pub wait: Option<f64>,
    #[param(inline)]
    pub edges: Option<Edges>,
    /// If no quorum of the keepers answers, accept a proved answer that two sites have stored.
    pub without_quorum: Option<bool>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct ListParameters {
    /// Accept a list that is only this peer's.
    pub without_quorum: Option<bool>,
    /// Accept a list that lacks the jobs which it names as `lost`.
    pub with_lost: Option<bool>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct QuorumParameters {
    /// Accept the file of a proved job that two sites have stored.
    pub without_quorum: Option<bool>,
}

/// Whether an answer lists its edges. Watching is cheaper without them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub enum Edges {
    #[default]
    #[serde(rename = "true")]
    Always,
    #[serde(rename = "false")]
    Never,
    #[serde(rename = "ended")]
    OnceEnded,
}
