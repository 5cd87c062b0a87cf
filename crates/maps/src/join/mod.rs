//! Lines and points on a map become a graph. This knows nothing of files, names or costs.
//!
//! In this order:
//! 1. Whatever shares a position is joined, unless two levels both pass through it.
//! 2. A point or a line's end that lies on a line is joined to it there, if it is on that level or comes down to it.
//! 3. An end is joined to the nearest point within reach, unless both are joined to something already. This is
//!    only for files, or built lines, that have no dead ends. Among roads, an end near a point need not lead to it.
//! 4. A point that is still alone is joined to the nearest line within reach.
//!
//! Lines that merely cross are left apart, since one may be a bridge. All of it is reported.

mod crossings;
mod index;
mod meetings;
mod pieces;

pub use crossings::Crossings;
pub use index::{Crowded, Index};
pub use meetings::bytes_of_cuts;

use crate::earth::Position;

/// What is this close to a line lies on it. Six decimals of a degree can be off by almost as much.
pub const TOUCH_METRES: f64 = 0.2;
/// What is this close to a line may have been meant to lie on it.
pub const NEAR_METRES: f64 = 10.0;

#[derive(Default)]
pub struct Line {
    /// At least one.
    pub positions: Vec<Position>,
    /// Whether each end may be drawn to a point within reach.
    pub may_snap: [bool; 2],
    /// Above the ground or below it.
    pub level: i8,
    /// For each position, whether the line meets all that shares it, on whatever level. It may be empty for none.
    pub is_noded: Vec<bool>,
    /// Whether it is cable that is built. The other lines are drawn to their points as if it were not there.
    pub is_built: bool,
}

pub struct Joined {
    /// A node that has points is where the first of them is.
    pub nodes: Vec<Position>,
    pub node_of_point: Vec<usize>,
    /// In the order of the lines, and along each. Every line has at least one.
    pub pieces: Vec<Piece>,
    /// Joined by step 2.
    pub touches: Vec<Gap>,
    /// Where a line was left apart from another level, although they share the position.
    pub partings: Vec<(usize, Position)>,
    /// Joined by steps 3 and 4.
    pub snaps: Vec<Gap>,
    /// Left apart, although they are near.
    pub misses: Vec<Gap>,
    pub crossings: Crossings,
}

/// The part of a line between two nodes.
pub struct Piece {
    pub line: usize,
    pub ends: [usize; 2],
    pub bends: Vec<Position>,
    /// How far along its line it ends, as a share of the length. That is exactly 1 for the last.
    pub until: f64,
}

/// Between a line and a point, or another line's end.
pub struct Gap {
    pub line: usize,
    pub point: Option<usize>,
    pub at: Position,
    pub metres: f64,
}

impl Joined {
    /// Each line's end that meets nothing, with its line.
    pub fn dead_ends(&self) -> Vec<(usize, Position)> {
        let ends = || self.pieces.iter().flat_map(|piece| piece.ends.map(|node| (piece.line, node)));
        let mut uses = vec![0usize; self.nodes.len()];
        ends()
            .map(|(_, node)| node)
            .chain(self.node_of_point.iter().copied())
            .for_each(|node| uses[node] += 1);
        ends().filter(|&(_, node)| uses[node] == 1).map(|(line, node)| (line, self.nodes[node])).collect()
    }
}

/// Takes time and memory near to linear in the number of positions, and refuses what would take more.
/// The `forbidden` lines only show where a level passes through a position.
pub fn join(
    lines: &[Line],
    forbidden: &[Line],
    points: &[Position],
    reach_metres: f64,
) -> Result<Joined, Crowded> {
    let mut joined = pieces::cut(meetings::find(lines, forbidden, points, reach_metres)?);
    joined.crossings = crossings::find(&joined);
    Ok(joined)
}
