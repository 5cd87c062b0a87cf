//! Why a request was not answered.

use crate::question::Question;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema, thiserror::Error)]
#[error("{message}")]
pub struct Error {
    #[serde(rename = "error")]
    pub kind: ErrorKind,
    pub message: String,
    /// Set if the peer is well, and lacks other peers.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reason: Option<Reason>,
    /// What an import must be told. The message has the same in words.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub questions: Vec<Question>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Reason {
    /// Too few of the keepers answer.
    NoQuorum,
    /// The search is over, but no second site has stored the answer.
    AwaitingSecondSite,
}

/// Each with its HTTP status.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ErrorKind {
    BadInput = 400,
    Unauthorized = 401,
    /// The user lacks the role, or does not own the job.
    Forbidden = 403,
    NotFound = 404,
    TooSlow = 408,
    /// The request cannot succeed as it stands.
    Refused = 409,
    TooLarge = 413,
    UnsupportedEncoding = 415,
    /// This peer cannot be sure, or cannot be reached. Another, or this one later, may do.
    Unavailable = 503,
}

impl ErrorKind {
    pub fn because(self, message: impl ToString) -> Error {
        Error { kind: self, message: message.to_string(), reason: None, questions: Vec::new() }
    }
}
