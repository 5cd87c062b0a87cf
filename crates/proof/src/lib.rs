//! Certificates of optimality for Steiner trees, and their checker. `crates/proof/spec/certificate.md` is the specification.
//!
//! A certificate holds a tree, and a proof that none is cheaper. The proof shrinks the file's graph and cuts
//! it into pieces ([`reduce`]), then bounds each piece that is left by cases ([`search`]). [`check()`] runs it all.
//!
//! This crate shares no code with the solver. It evaluates witnesses in integers, and never looks for one.

mod allowance;
mod answer;
mod areas;
mod argument;
mod check;
pub mod exchanges;
mod fingerprint;
pub mod format;
pub mod frame;
mod graph;
mod instance;
#[cfg(test)]
mod layering;
mod leaves;
mod listing;
mod meter;
mod nesting;
mod network;
mod outline;
mod pieces;
mod piecewise;
mod prices;
mod probing;
mod receipts;
pub mod reduce;
mod rejection;
pub mod rings;
pub mod routes;
pub mod search;
mod sets;
mod sites;
mod stop;
mod terms;
mod text;
mod tolls;
mod trenches;
mod units;

pub use answer::{Answer, Rounded};
pub use areas::{AreaReceipt, Areas, FileHashes};
pub use argument::components::check_window;
pub use argument::measure;
pub use check::{Certificate, Proved, check};
pub use fingerprint::Fingerprint;
pub use graph::Graph;
pub use instance::Instance;
pub use nesting::{check_argument, start_search};
pub use outline::{Outline, Summary};
pub use piecewise::{Edges, Laying, check_piecewise};
pub use receipts::{PieceReceipt, Receipts};
pub use rejection::{Checked, Rejection};
pub use stop::{NEVER, Poll, Stop};
pub use units::{Cost, MAX_COST, Vertex};
