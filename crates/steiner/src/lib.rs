//! The Steiner tree problem in graphs. This crate knows nothing of peers.

pub mod bound;
pub mod branch;
pub mod graph;
pub mod heuristic;
pub mod settings;

pub use settings::{Assurance, Settings, Technique};
