//! The plain values that every problem has.

use serde::{Deserialize, Serialize};

/// Costs are exact integers, and smaller is better. `Cost::MAX` means "no solution".
pub type Cost = u64;

/// Orders whole solutions by the user's own costs, where the search has rounded them. The greatest digit is first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Unrounded(pub [u64; 4]);

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Solution {
    pub cost: Cost,
    #[serde(with = "serde_bytes")]
    pub bytes: Vec<u8>,
}

/// The solver cannot go on, for instance because one of its own checks failed. A fleet tries the work elsewhere.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct Failure(pub String);
