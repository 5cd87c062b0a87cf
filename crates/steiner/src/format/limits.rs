//! The most that a file may declare.

pub const MAX_VERTICES: u64 = 50_000_000;
pub const MAX_EDGES: u64 = 100_000_000;
