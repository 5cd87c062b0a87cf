//! What clients are told about a job, and how it is kept from going back (rules 8 and 9).
//!
//! A job's [`Verdict`] only grows. Its copies at the job's keepers form a register with no consensus:
//! a client is shown a verdict only after a [`Poll`] has read a quorum of them and written it back.

mod keeper;
#[cfg(test)]
mod model;
mod poll;
mod quorum;
mod verdict;

pub use keeper::{Asker, Keeper, KeeperState};
pub use poll::Poll;
pub use quorum::choose_keepers;
pub use verdict::{End, EndKind, Mark, Verdict};
