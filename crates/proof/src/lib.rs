//! Certificates of optimality for Steiner trees, and their checker. `docs/certificate.md` is the specification.
//!
//! A certificate holds a tree, and a proof that none is cheaper. The proof shrinks the file's graph and cuts
//! it into pieces ([`reduce`]), then bounds each piece that is left by cases ([`search`]). [`check()`] runs it all.
//!
//! This crate shares no code with the solver. It evaluates witnesses in integers, and never looks for one.

mod allowance;
mod argument;
mod check;
pub mod format;
pub mod frame;
mod instance;
mod leaves;
mod outline;
mod receipts;
pub mod reduce;
mod rejection;
pub mod search;
mod series;
mod sets;

pub use check::{Proved, check};
pub use instance::Instance;
pub use outline::{Outline, Summary};
pub use receipts::{Fingerprint, PieceReceipt, Receipts};
pub use rejection::{Checked, Rejection};

/// The file's vertex `n` is vertex `n - 1`, until a step numbers the vertices afresh.
pub type Vertex = u32;

/// Counted in the file's finest decimal place, or in the one that its costs are rounded down to.
pub type Cost = u64;

/// No edge, scale or sum of fixed costs may exceed this, so that no bound overflows 128 bits.
///
/// Only a tree that costs less can be proved optimal, so a dearer edge may be counted as costing this.
pub const MAX_COST: Cost = 1 << 60;
