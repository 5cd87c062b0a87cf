//! How a peer finds the jobs that it has missed, and knows when it has them all.
//!
//! [`Passes`] compare its catalog with each neighbour's for as long as it runs. [`Readiness`] judges from their
//! outcomes whether it has caught up since its boot.

mod passes;
mod readiness;
mod seeds;

pub use passes::{Comparison, Differences, Passes};
pub use readiness::{NotReady, Readiness};

use serde::{Deserialize, Serialize};

/// What it proves to hold all that a peer holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Completeness {
    /// Nothing: its disk has never held all of the fleet's jobs.
    Empty,
    /// It did once, or has copied a peer that did. But it may have missed some since, or be a leaf.
    Filled,
    /// It has caught up since its boot.
    CaughtUp,
}
