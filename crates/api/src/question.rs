//! What an import must be told before it can go on.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// About one file. It has `columns`, or for tariffs `rows`.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Question {
    /// With `:LAYER`, if one was picked. An answer that begins with this and a colon is for it alone.
    pub file: String,
    pub about: Topic,
    /// The request's field that answers it: `built`, `dig` or `serve`, with `HEADING=VALUE` for a value that counts and
    /// `HEADING!=VALUE` for one that does not, or `as_written`, with the numbers of rows. Each also takes `all`.
    pub field: String,
    pub columns: Vec<AskedColumn>,
    /// How many are not listed.
    pub more_columns: usize,
    pub rows: Vec<AskedRow>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Topic {
    Cable,
    Roads,
    Sites,
    Tariffs,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct AskedColumn {
    pub heading: String,
    /// From the commonest.
    pub values: Vec<AskedValue>,
    /// Whether it has further values.
    pub has_more: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct AskedValue {
    /// As an answer must have it. `(blank)`, `(past date)` and `(date to come)` stand for such cells.
    pub value: String,
    /// Of the features that have it.
    pub count: usize,
    /// Their length, if they are lines.
    pub km: Option<f64>,
    /// Whether it is understood, and leaves them out unless the answer names it.
    pub is_left_out: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct AskedRow {
    pub row: usize,
    /// In words, with the row and its remedy.
    pub doubt: String,
}
