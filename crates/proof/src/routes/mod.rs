//! The rules for a longest route. "A longest route" in `crates/proof/spec/certificate.md` has their arguments.
//!
//! Nothing is reduced. A node is bounded by prices on the file's own arcs, and each cut is checked by shortest paths.

mod bound;
mod cut;
pub mod excerpt;
mod tally;

pub use crate::network::Network;
pub use bound::{bound, receipt};
pub use cut::{PassedCut, pass};
pub use tally::{Loan, Tally, renumbered};
