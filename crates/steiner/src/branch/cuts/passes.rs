//! The passes of an endgame, and the search for a better tree between them.

use super::incumbent::Incumbent;
use super::rounding::Rounding;
use crate::effort::Effort;
use crate::graph::Graph;
use crate::lp::{CutLp, Endgame, Standing};
use crate::tuning::{
    ENDGAME_AWAITED_GAIN, ENDGAME_SHOWN_FEWEST_EDGES, ENDGAME_SHOWN_LEAVES, ENDGAME_TREE_FACTOR,
};
use search::Cost;
use std::sync::Arc;

pub(super) struct Passes {
    pub endgame: Endgame,
    /// Whether the tree still gains so much that a pass would be wasted on the old one.
    awaits_trees: bool,
    /// Whether the last pass's rivals are searched before the next. Otherwise they are searched beside it.
    settles_first: bool,
    /// When the pass that is under way began.
    cutoff: Option<Cost>,
    /// The best bound that it has raised, and the dual behind that.
    pub shown: Option<(Cost, Arc<Standing>)>,
}

impl Passes {
    pub fn new(endgame: Endgame) -> Self {
        Self {
            settles_first: endgame.rivals.is_some(),
            endgame,
            awaits_trees: true,
            cutoff: None,
            shown: None,
        }
    }

    /// Between passes, raises the bound once they have closed much of the gap. The `original` LP had the `first` bound.
    pub fn raise_bound(
        &mut self,
        graph: &Graph,
        (original, first): (&CutLp, Cost),
        held: &mut dyn Incumbent,
    ) {
        let (known, cutoff) = (self.shown.as_ref().map_or(first, |shown| shown.0), held.cutoff());
        if graph.edges().len() >= ENDGAME_SHOWN_FEWEST_EDGES
            && self.endgame.gap() < ENDGAME_SHOWN_LEAVES * cutoff.saturating_sub(known) as f64
        {
            let standing = self.endgame.standing();
            // Only the end of the endgame closes the root.
            let bound = standing.dual(graph, original, cutoff).bound().min(cutoff - 1);
            if bound > known {
                held.raise_bound(bound);
                self.shown = Some((bound, standing.into()));
            }
        }
    }

    /// Says whether a pass has ended, with any search that must follow it. It pauses after about a `quota` of work.
    pub fn go_on(
        &mut self,
        graph: &Graph,
        dearest: Cost,
        quota: u64,
        rounding: &mut Rounding,
        held: &mut dyn Incumbent,
        effort: &mut Effort,
    ) -> bool {
        let (Self { endgame, awaits_trees, settles_first, cutoff, .. }, before) = (self, effort.spent());
        let first_cutoff = *cutoff.get_or_insert(held.cutoff());
        let earned = |endgame: &Endgame| (ENDGAME_TREE_FACTOR * endgame.work, endgame.gap());
        if !*settles_first {
            endgame.aim_at(graph, &held.tree());
            let (rivals, earned) = (endgame.rivals.take(), earned(endgame));
            endgame.work *= u64::from(endgame.is_in_a_pass());
            let mut pass = |effort: &mut Effort| effort.within(quota, |effort| endgame.pass(dearest, effort));
            match rivals {
                Some(rivals) => rounding.settle_beside(graph, &rivals, earned, held, effort, pass),
                None => pass(effort),
            }
            endgame.work += effort.spent() - before;
            *settles_first = endgame.rivals.is_some()
                && (*awaits_trees || effort.threads() == 1 || endgame.is_over(dearest));
            if endgame.is_in_a_pass() || *settles_first && effort.spent() - before >= quota {
                return false;
            }
        }
        if let Some(rivals) = endgame.rivals.take_if(|_| std::mem::take(settles_first)) {
            rounding.settle(graph, &rivals, earned(endgame), held, effort);
        }
        *awaits_trees =
            first_cutoff.saturating_sub(held.cutoff()) as f64 > ENDGAME_AWAITED_GAIN * endgame.gap();
        *cutoff = None;
        endgame.aim_at(graph, &held.tree());
        true
    }
}
