//! The passes of an endgame, and the search for a better tree between them.

use super::incumbent::Incumbent;
use super::rounding::Rounding;
use crate::effort::Effort;
use crate::graph::Graph;
use crate::lp::{Endgame, Rivals};
use crate::tuning::{ENDGAME_AWAITED_GAIN, ENDGAME_TREE_FACTOR};
use search::Cost;

pub(super) struct Passes {
    pub endgame: Endgame,
    /// Whether the tree still gains so much that a pass would be wasted on the old one.
    awaits_trees: bool,
    /// Otherwise the last pass's rivals are searched beside the next, with the work that it has earned.
    pending: Option<(Rivals, u64)>,
}

impl Passes {
    pub fn new(endgame: Endgame) -> Self {
        Self { endgame, awaits_trees: true, pending: None }
    }

    pub fn next(
        &mut self,
        graph: &Graph,
        dearest: Cost,
        rounding: &mut Rounding,
        held: &mut dyn Incumbent,
        effort: &mut Effort,
    ) {
        let (Self { endgame, awaits_trees, pending }, before, cutoff) = (self, effort.spent(), held.cutoff());
        endgame.aim_at(graph, &held.tree());
        let gap = endgame.gap();
        let mut pass = |effort: &mut Effort| endgame.pass(dearest, effort);
        let rivals = match pending.take() {
            Some((rivals, work)) => rounding.settle_beside(graph, &rivals, (work, gap), held, effort, pass),
            None => pass(effort),
        };
        *pending = rivals.map(|rivals| (rivals, ENDGAME_TREE_FACTOR * (effort.spent() - before)));
        if let Some((rivals, work)) =
            pending.take_if(|_| *awaits_trees || effort.threads() == 1 || endgame.is_over(dearest))
        {
            rounding.settle(graph, &rivals, (work, endgame.gap()), held, effort);
        }
        *awaits_trees = cutoff.saturating_sub(held.cutoff()) as f64 > ENDGAME_AWAITED_GAIN * endgame.gap();
        endgame.aim_at(graph, &held.tree());
    }
}
