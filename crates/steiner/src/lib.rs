//! The Steiner tree problem in graphs. This crate knows nothing of peers.
//!
//! Start at [`Instance`]. Its presolve is `reduce`, which hands small pieces to `exact`, and leaves a `plan` of
//! parts for [`branch`] to search. [`bound`], [`lp`] and [`heuristic`] serve all three, and `evidence` watches them.
//! Their constants are in `tuning`.

mod aside;
mod bitmap;
mod bits;
mod bottlenecks;
pub mod bound;
pub mod branch;
mod components;
mod disjoint_sets;
pub mod effort;
mod evidence;
mod exact;
pub mod format;
#[cfg(test)]
mod formats;
mod frontier;
pub mod graph;
pub mod heuristic;
mod instance;
pub mod leaves;
pub mod lp;
mod partition;
mod plan;
mod race;
mod reduce;
mod separator;
pub mod settings;
mod share;
mod start;
mod tuning;

pub use format::ParseError;
pub use instance::{Instance, WrongAnswer};
pub use settings::{Assurance, Settings, Technique};
pub use start::Start;
