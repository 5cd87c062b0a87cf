//! What graphs are made of.

/// Graphs are always simple, so an edge is named by its ends.
pub type Ends = [Vertex; 2];

/// The file's graph is piece 0. A piece's number is higher than that of the piece that it came from.
pub type PieceId = u32;

/// The file's vertex `n` is vertex `n - 1`, until a step numbers the vertices afresh.
pub type Vertex = u32;

/// Counted in the file's finest decimal place, or in the one that its costs are rounded down to.
pub type Cost = u64;

/// No edge, scale or sum of fixed costs may exceed this, so that no bound overflows 128 bits.
///
/// Only a tree that costs less can be proved optimal, so a dearer edge may be counted as costing this.
pub const MAX_COST: Cost = 1 << 60;
