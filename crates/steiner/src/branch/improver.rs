//! Runs the weighting search beside a proof, for as much work as its finds have earned.

use crate::Technique;
use crate::allowance::Allowance;
use crate::effort::Effort;
use crate::graph::Graph;
use crate::heuristic::{self, weighting::Weighting};
use crate::hub::Hub;
use crate::part::{Part, Size};
use crate::tuning::{
    WEIGHTING_BYTES_PER_EDGE, WEIGHTING_MAP_DENSITY, WEIGHTING_MOST_TERMINALS, WEIGHTING_SHORTEST_TURN,
    WEIGHTING_TRIAL_WORK,
};
use rustc_hash::FxBuildHasher;
use search::{Context, Decision};
use std::hash::BuildHasher;

pub(crate) struct Improver {
    seed: u64,
    search: Option<Box<Weighting>>,
    allowance: Allowance,
}

impl Improver {
    pub fn new(seed: u64) -> Self {
        Self { seed, search: None, allowance: Allowance::default() }
    }

    /// Only a hard part comes this far, so it starts as if it had made a find.
    pub fn for_long_search(part: &Part) -> Self {
        Self { allowance: Allowance { work: 0, found_at: trial(part) as u64 }, ..Self::new(0) }
    }

    /// So that workers differ. It counts only before the first turn.
    pub fn reseed(&mut self, code: &[Decision]) {
        self.seed = FxBuildHasher.hash_one(code);
    }

    /// Does what is due beside a proof that has had `proving` work, but no more than `most`. Returns that work.
    pub fn keep_up(&mut self, part: &Part, proving: u64, most: u64, context: &mut dyn Context) -> u64 {
        let before = self.allowance.work;
        while let budget =
            self.allowance.due(trial(part), proving).min(most.saturating_sub(self.allowance.work - before))
            && budget >= WEIGHTING_SHORTEST_TURN.min(most).max(1)
            && self.run(part, budget, context)
        {}
        self.allowance.work - before
    }

    /// Whether it found a better tree.
    fn run(&mut self, part: &Part, budget: u64, context: &mut dyn Context) -> bool {
        let (graph, uses) = (&part.graph, |technique| part.settings.uses(technique));
        if !uses(Technique::Heuristics) || !uses(Technique::Weighting) || graph.terminals().len() < 2 {
            return false;
        }
        if self.search.is_none() && !suits(graph) {
            return false;
        }
        if self.search.is_none() && !context.interrupted() {
            self.search = search::with_room(WEIGHTING_BYTES_PER_EDGE * graph.edges().len(), || {
                let held = context.best().and_then(|best| part.tree_of(&best.bytes));
                Box::new(Weighting::new(graph, &held.unwrap_or_else(|| part.first_tree()), self.seed))
            });
        }
        let Some(search) = &mut self.search else { return false };
        let stop = || context.interrupted();
        let mut effort = Effort::new(budget, &stop);
        let found = search.find(graph, context.cutoff(), &mut effort);
        self.allowance.spend(effort.spent(), false);
        let Some(tree) = found else { return false };
        let tree = heuristic::local_search(graph, tree, &stop);
        self.allowance.spend(heuristic::local_search_work(graph), true);
        part.offer(&tree.vertices(graph), context);
        true
    }
}

/// Moving one vertex at a time gets nowhere along a street with many sites' rims or drops on it, where only whole branches pay,
/// or on a large map.
fn suits(graph: &Graph) -> bool {
    let size = Size::of(graph);
    let is_large_map =
        size.terminals > WEIGHTING_MOST_TERMINALS && size.edges <= WEIGHTING_MAP_DENSITY * size.vertices;
    !is_large_map && !size.is_town_with_drops() && size.plain_share() >= 0.5 && Hub::of(graph).is_none()
}

fn trial(part: &Part) -> f64 {
    WEIGHTING_TRIAL_WORK * (part.graph.vertex_count() as f64 * part.graph.terminals().len() as f64).sqrt()
}
