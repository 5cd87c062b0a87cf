//! The Steiner tree problem in graphs. This crate knows nothing of peers.

pub mod graph;
pub mod settings;

pub use settings::{Assurance, Settings, Technique};
