//! How the bounds of the pieces add up to a bound on the file's graph.

use crate::Cost;
use crate::units::PieceId;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// What the steps on a piece showed: when it was made, its optimum was at least
/// `min(cap, fixed + the optima of the pieces detached from it + the optimum of what is left)`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Summary {
    pub parent: Option<PieceId>,
    /// The edges that were paid for, or `Cost::MAX` once the piece is closed.
    pub fixed: Cost,
    /// The least of its caps, each plus what was fixed before it.
    pub cap: Cost,
    /// Whatever the rest comes to, the optimum was at least this. No certificate needs one.
    pub floor: Cost,
}

/// A piece that is left out counts as free.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Outline(pub BTreeMap<PieceId, Summary>);

impl Outline {
    /// `targets` bounds what is left of some pieces.
    pub fn lower_bound(&self, targets: &[(PieceId, Cost)]) -> Cost {
        let mut below: BTreeMap<PieceId, Cost> = targets.iter().copied().collect();
        for (piece, summary) in self.0.iter().rev() {
            let bound = summary.cap.min(summary.fixed.saturating_add(below.remove(piece).unwrap_or(0)));
            let bound = bound.max(summary.floor);
            let Some(parent) = summary.parent else { return bound };
            let sum = below.entry(parent).or_default();
            *sum = sum.saturating_add(bound);
        }
        0
    }
}
