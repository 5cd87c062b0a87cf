//! What is given to be joined, and what comes of it.

use crate::earth::Position;
use std::collections::BTreeSet;
use std::sync::Arc;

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
    /// For an end that its file sets apart from others at that position, which of those it meets, from 1. Else 0.
    pub storeys: [u32; 2],
    /// Whether it is cable that is built. The other lines are drawn to their points as if it were not there.
    pub is_built: bool,
    /// The points that it is known to pass by, and that are not drawn to it.
    pub passes: Option<Arc<BTreeSet<usize>>>,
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

#[derive(Default)]
pub struct Crossings {
    /// Two lines, and where they cross.
    pub found: Vec<([usize; 2], Position)>,
    /// False if there were too many lines across one another to look at them all.
    pub is_complete: bool,
}
