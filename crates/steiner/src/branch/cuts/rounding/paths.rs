//! A shortest-path tree that follows the LP's values, and now and then local search. With many terminals it is close,
//! but wrong somewhere.

use super::Incumbent;
use super::guide::Guide;
use super::heuristic::{Heuristic, Input};
use super::samples::best_of_samples;
use crate::effort::Effort;
use crate::graph::Graph;
use crate::heuristic::{self, Tree};
use crate::lp::CutLp;
use crate::tuning::{
    LOCAL_SEARCH_WORK_PER_EDGE, LP_WORK_PER_ROUNDING, SAMPLES_SHARE, STREETS_SHORTFALL, SWEEP_MOST_ROUNDINGS,
    WORK_PER_VISIT,
};
use crate::{Settings, Technique};
use search::Cost;

#[derive(Clone, Copy, serde::Serialize, serde::Deserialize)]
pub(super) struct Paths {
    settings: Settings,
    calls: usize,
    next_local_search: usize,
    /// The local searches in a row that ended far from the best tree.
    misses: usize,
}

impl Paths {
    pub fn new(settings: Settings) -> Self {
        Self { settings, calls: 0, next_local_search: 2, misses: 0 }
    }
}

impl Heuristic for Paths {
    const KIND: &'static str = "paths";

    /// A round takes so little on some graphs that it cannot afford this each time.
    fn is_due(&self, input: Input, _: Cost) -> bool {
        let is_early = input.relaxation.is_along_streets() && input.relaxation.shortfall > STREETS_SHORTFALL;
        (self.calls == 0 || !is_early)
            && (self.calls < SWEEP_MOST_ROUNDINGS || !input.relaxation.is_well_swept())
            && input.earned >= LP_WORK_PER_ROUNDING * WORK_PER_VISIT * input.graph.edges().len() as u64
    }

    fn run(&mut self, input: Input, held: &mut dyn Incumbent, effort: &mut Effort) {
        let Input { graph, relaxation, earned, .. } = input;
        self.calls += 1;
        // Every corner that holds a site ends a key path, so there is nothing to exchange along a chain.
        let may_gain = self.settings.uses(Technique::Heuristics) && !relaxation.has_long_chains();
        let is_sampled = may_gain && relaxation.is_along_streets();
        if is_sampled && relaxation.shortfall < STREETS_SHORTFALL {
            let work = (SAMPLES_SHARE * earned as f64) as u64;
            if let Some(tree) = best_of_samples(input, &held.tree(), (self.calls as u64, work), effort) {
                held.fuse(graph, tree, effort);
            }
            return;
        }
        let Some(mut tree) = follow_values(graph, relaxation, self.calls, effort) else { return };
        if is_sampled {
            tree = heuristic::gaps::improve(graph, &tree, effort).unwrap_or(tree);
        } else if may_gain && self.calls >= self.next_local_search {
            effort.spend(LOCAL_SEARCH_WORK_PER_EDGE * graph.edges().len() as u64);
            tree = heuristic::local_search(graph, tree, &|| effort.interrupted());
            // A tree that is twice as far from the LP as the best one says that the next will be no good either.
            let is_far = tree.cost as f64 + relaxation.saddle_value > 2.0 * held.cutoff() as f64;
            self.misses = if is_far { self.misses + 1 } else { 0 };
            self.next_local_search = self.calls + 2 + self.misses;
        }
        held.fuse(graph, tree, effort);
    }
}

pub(super) fn follow_values(
    graph: &Graph,
    relaxation: &CutLp,
    turn: usize,
    effort: &mut Effort,
) -> Option<Tree> {
    let Some(inside) = relaxation.grow_tree(turn, effort) else {
        return Guide { relaxation, turn, sample: None }.follow(graph, |edge| edge, effort);
    };
    effort.spend(WORK_PER_VISIT * graph.edges().len() as u64);
    Some(heuristic::with_branches_that_pay(graph, Tree::spanning(graph, &inside)?))
}
