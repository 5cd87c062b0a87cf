//! The passes of an endgame, and the search for a better tree between them.

use super::incumbent::Incumbent;
use super::rounding::Rounding;
use crate::effort::Effort;
use crate::graph::Graph;
use crate::lp::{CutLp, Endgame, Rivals, Standing};
use crate::tuning::{ENDGAME_AWAITED_GAIN, ENDGAME_SHOWN_GAP, ENDGAME_SHOWN_LEAVES, ENDGAME_TREE_FACTOR};
use search::Cost;
use std::sync::Arc;

pub(super) struct Passes {
    pub endgame: Endgame,
    /// Whether the tree still gains so much that a pass would be wasted on the old one.
    awaits_trees: bool,
    /// Otherwise the last pass's rivals are searched beside the next, with the work that it has earned.
    pending: Option<(Rivals, u64)>,
    /// The best bound that it has shown, and the dual behind that.
    pub shown: Option<(Cost, Arc<Standing>)>,
}

impl Passes {
    pub fn new(relaxation: &CutLp) -> Self {
        Self { endgame: Endgame::new(relaxation), awaits_trees: true, pending: None, shown: None }
    }

    /// Raises the bound once much of the gap has gone, which was the `first_gap` when it began.
    pub fn show(
        &mut self,
        graph: &Graph,
        (original, first_gap): (&CutLp, f64),
        divisor: Cost,
        held: &mut dyn Incumbent,
    ) {
        let known = self.shown.as_ref().map(|shown| shown.0);
        let gap = known.map_or(first_gap, |known| held.cutoff().saturating_sub(known) as f64);
        if self.endgame.gap() < ENDGAME_SHOWN_LEAVES * gap
            && original.share_of(gap, held.cutoff()) > ENDGAME_SHOWN_GAP
        {
            let standing = self.endgame.standing();
            let bound = original.dual_of(graph, &standing, held.cutoff()).bound();
            if Some(bound) > known {
                held.raise_bound(bound.next_multiple_of(divisor).min(held.cutoff().saturating_sub(divisor)));
                self.shown = Some((bound, standing.into()));
            }
        }
    }

    pub fn next(
        &mut self,
        graph: &Graph,
        dearest: Cost,
        rounding: &mut Rounding,
        held: &mut dyn Incumbent,
        effort: &mut Effort,
    ) {
        let (Self { endgame, awaits_trees, pending, .. }, before, cutoff) =
            (self, effort.spent(), held.cutoff());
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
