//! The Steiner tree problem in graphs. This crate knows nothing of peers.

mod bitmap;
pub mod bound;
pub mod branch;
pub mod format;
pub mod graph;
pub mod heuristic;
mod instance;
mod plan;
mod reduce;
pub mod settings;

pub use format::ParseError;
pub use instance::{Instance, WrongAnswer};
pub use settings::{Assurance, Settings, Technique};
pub mod effort;
pub mod lp;
pub mod simplex;
pub fn knob(name: &str, default: f64) -> f64 { std::env::var(name).ok().map_or(default, |v| v.parse().unwrap()) }
