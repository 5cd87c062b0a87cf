//! The Steiner tree problem in graphs. This crate knows nothing of peers.

pub mod graph;
