//! How a peer finds the jobs that it has missed, and knows when it has them all.
//!
//! [`Passes`] compare its catalog with each neighbour's for as long as it runs. [`Readiness`] judges from their
//! outcomes whether it has caught up since its boot, and [`Debts`] whether it still holds all that its neighbours do.

mod debts;
mod passes;
mod readiness;
mod withheld;

pub use debts::Debts;
pub use passes::Passes;
pub use readiness::{NotReady, Readiness};
