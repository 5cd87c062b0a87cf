//! The Steiner tree problem in graphs. This crate knows nothing of peers.

mod bitmap;
mod bottlenecks;
pub mod bound;
pub mod branch;
pub mod effort;
pub mod evidence;
mod exact;
pub mod format;
mod frontier;
pub mod graph;
pub mod heuristic;
mod instance;
pub mod lp;
mod plan;
mod reduce;
pub mod settings;
mod share;

pub use format::ParseError;
pub use instance::{Instance, WrongAnswer};
pub use settings::{Assurance, Settings, Technique};
