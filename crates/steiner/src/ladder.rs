//! The order in which methods are first tried. It is all that is assumed of one before it has been measured.

use crate::Technique::{self, *};
use crate::tuning::{LADDER_FOOT, LADDER_RATIO, PASS_WORK_PER_EDGE};

/// The listings take a map down to a few edges for each terminal, so they come early. The shallow reductions nearly
/// always repay their work, so the other provers come after them. Each case of a region costs a root of its own, so
/// regions wait until the roots have failed. Dual ascent is cheap, but it is the weakest bound.
const RUNGS: [&[Technique]; 9] = [
    &[Components],
    &[Distances, VirtualEdges],
    &[Dominance],
    &[Extension],
    &[Treewidth, StarBound, FlowBound, ParentBound],
    &[CoverBound, CutLp],
    &[RootBounds],
    &[Regions],
    &[DualAscent],
];

/// For each edge, the work in which a method is taken to finish a piece. One that has no rung takes a few passes.
pub(crate) fn work_per_edge(technique: Technique) -> f64 {
    let rung = RUNGS.iter().position(|rung| rung.contains(&technique));
    rung.map_or(4.0 * PASS_WORK_PER_EDGE as f64, |rung| LADDER_FOOT * LADDER_RATIO.powi(rung as i32))
}
