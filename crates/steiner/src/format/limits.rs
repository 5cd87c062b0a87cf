//! The most that a file may declare. Thirty million premises have about 100 million vertices and 160 million edges.

pub const MAX_VERTICES: u64 = 150_000_000;
pub const MAX_EDGES: u64 = 300_000_000;
