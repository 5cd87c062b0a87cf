//! The Steiner tree problem in graphs. This crate knows nothing of peers.
//!
//! Start at [`Instance`]. Its `presolve` gives each piece to `schedule`, which picks among the reductions and the
//! methods of proof, and leaves a `plan` of parts for [`branch`] to search. `layering.rs` lists the modules in order.

mod allowance;
mod aside;
mod bitmap;
mod bits;
mod blueprint;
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
mod hub;
mod instance;
mod kinds;
mod ladder;
#[cfg(test)]
mod layering;
mod lift;
pub mod lists;
pub mod lp;
mod method;
mod nested;
mod origins;
mod part;
mod partition;
mod plan;
mod presolve;
mod probing;
mod radius;
mod reduce;
mod ruled;
mod schedule;
mod separator;
pub mod settings;
mod share;
pub mod shortest;
mod start;
pub mod tasks;
mod tiles;
mod tuning;
mod virtual_edges;

pub use disjoint_sets::DisjointSets;
pub use evidence::Text;
pub use format::ParseError;
pub use instance::checking::WrongAnswer;
pub use instance::{Instance, StatedEdge};
pub use kinds::run_task;
pub use plan::bare_search;
pub use ruled::Ruled;
pub use settings::{Assurance, Settings, Technique};
pub use start::Start;
