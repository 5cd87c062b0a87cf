//! The tail of a root: passes that work only where the gap lies, and search each hard place by itself.
//!
//! It has a copy of the LP. What a place's search proves is taken off the costs of that copy, so the rest goes on
//! beside it, and no doubt multiplies another. See `journal/endgame.md`.

mod abroad;
mod cells;
mod deepen;
mod districts;
mod merge;
mod pass;
mod paused;
mod paused_tips;
mod plan;
mod polish;
mod quota;
mod small;
mod stakes;
mod standing;
mod survey;
mod tips;
mod trials;
mod visit;
mod whole;

use super::CutLp;
use crate::effort::Effort;
use crate::evidence::Notes;
use crate::graph::Graph;
use crate::heuristic::Tree;
use crate::lp::exact_dual::ExactDual;
use crate::tuning::{
    CASES_LEAST_WORK, CASES_WORK_PER_EDGE, CELL_DUE_LEAVES, ENDGAME_CLOSED, ENDGAME_IDLE_LEAVES,
    ENDGAME_MOST_IDLE_PASSES, ENDGAME_PRIZE_ROUNDS, ENDGAME_REGION_SHORTFALL, ENDGAME_SKIPPED_SHARE,
    ENDGAME_WIDE_GAP, PLACE_HOPS, POLISH_MOST_RUNS, REACH_REGION_SIZE, STREETS_CASES_WORK_FACTOR,
    STREETS_MANY_SEARCHED_EDGES,
};
pub(crate) use abroad::Tightening;
use pass::Pass;
pub(super) use paused::PausedEndgame;
use search::Cost;
pub use standing::Standing;
use survey::Survey;
use tips::Goal;
pub use whole::Rivals;
use whole::Whole;

pub struct Endgame {
    whole: Whole,
    /// The cost of the tree that it aims at, and the gap to that after each pass.
    cost: Cost,
    gaps: Vec<f64>,
    /// Whether the last pass has added leaves.
    has_split: bool,
    /// While one is under way, the whole stays as it is.
    pass: Option<Pass>,
    /// Where the last pass leaves a better tree to be sought, and the work that has earned that.
    pub rivals: Option<Rivals>,
    pub work: u64,
}

impl CutLp {
    /// The share that a `gap` has of a tree's `cost`, without its tolls.
    pub fn share_of(&self, gap: f64, cost: Cost) -> f64 {
        gap / (cost as f64 - self.digraph.tolls() - self.digraph.root_toll as f64).max(1.0)
    }

    /// Whether the values have settled in most of the map. In a plain graph that cannot be focused, doubt is everywhere.
    pub fn is_ready_for_endgame(&self) -> bool {
        if self.has_long_chains()
            && self.size() > REACH_REGION_SIZE
            && self.shortfall > ENDGAME_REGION_SHORTFALL
        {
            return false;
        }
        // An ascent's cuts round prizes are so long that the creep is small from the start.
        let is_early = self.digraph.with_prizes.is_some()
            && !self.has_long_chains()
            && self.rounds < ENDGAME_PRIZE_ROUNDS;
        self.has_focused()
            || self.has_its_cuts() && self.chains.is_some() && !is_early
            || self.has_swept_its_districts()
    }
}

impl Endgame {
    pub fn new(relaxation: &CutLp) -> Self {
        Self {
            whole: Whole::new(relaxation),
            cost: Cost::MAX,
            gaps: vec![],
            has_split: false,
            pass: None,
            rivals: None,
            work: 0,
        }
    }

    /// Shows it the best tree, before the first pass and whenever that may have changed. A pass keeps its own.
    pub fn aim_at(&mut self, graph: &Graph, tree: &Tree) {
        if !self.is_in_a_pass()
            && (std::mem::replace(&mut self.cost, tree.cost) != tree.cost || self.gaps.is_empty())
        {
            self.whole.aim_at(graph, tree);
            self.gaps = vec![self.whole.gap()];
        }
    }

    pub fn is_in_a_pass(&self) -> bool {
        self.pass.is_some()
    }

    /// One visit to each place that has much of the gap. If the effort runs out, the next call goes on from there.
    pub fn pass(&mut self, dearest: Cost, effort: &mut Effort) {
        let until = effort.spent().saturating_add(effort.left().max(1));
        effort.to_the_end(|effort| {
            let mut pass = self.pass.take().unwrap_or_else(|| self.begin_pass(dearest, effort));
            match pass.go_on(&self.whole, until.saturating_sub(effort.spent()), effort) {
                true => self.end_pass(pass, effort),
                false => self.pass = Some(pass),
            }
        })
    }

    fn begin_pass(&mut self, dearest: Cost, effort: &mut Effort) -> Pass {
        let (allowed, idle) = (self.allowed(dearest), self.idle_passes().min(ENDGAME_MOST_IDLE_PASSES[0]));
        // Splits raise a town's bound slowly, and that is no sign of too narrow a core.
        let further = if self.has_split && self.whole.relaxation.has_taps() { idle.min(1) } else { idle };
        let Survey { gap, cores, .. } = self.survey(allowed, PLACE_HOPS + further, effort);
        self.whole.relaxation.round_values();
        let (edges, count) = (self.whole.relaxation.digraph.edge_count() as u64, cores.len().max(1) as f64);
        let little = allowed / (20.0 + 4.0 * count);
        let budget = (CASES_WORK_PER_EDGE * edges).max(CASES_LEAST_WORK);
        let budget = budget * if self.whole.relaxation.has_taps() { STREETS_CASES_WORK_FACTOR } else { 1 };
        let much = (gap * ENDGAME_SKIPPED_SHARE.min(0.3 / count)).max(little);
        Pass::new(
            cores,
            Goal {
                much,
                little,
                budget: budget * u64::from(u32::from(!self.is_wide()) + idle),
                has_stalled: idle > 0 || self.whole.has_cells(),
                rounds: 1,
            },
        )
    }

    fn end_pass(&mut self, pass: Pass, effort: &mut Effort) {
        let (merges, places, before) = (self.whole.lemmas.len(), pass.cores.len(), self.gap());
        let leaves = self.whole.leaf_count();
        self.rivals = self.whole.take_in(pass.outcomes(), effort);
        self.has_split = self.whole.leaf_count() > leaves;
        // What a merge allows has yet to be tried.
        if self.whole.lemmas.len() > merges {
            self.gaps.clear();
        }
        self.gaps.push(self.whole.gap());
        let (edges, searches) = (self.whole.relaxation.digraph.costs.len(), self.whole.searches.len());
        tracing::trace!(edges, places, searches, before, gap = self.gap(), "pass");
    }

    /// Polishes the spots that it finds, for as long as they have much of the gap and that pays.
    fn survey(&mut self, allowed: f64, hops: u32, effort: &mut Effort) -> Survey {
        let (mut lag, mut runs) = (f64::INFINITY, 0);
        loop {
            let (survey, all) = (Survey::new(&self.whole, allowed, hops), &self.whole.relaxation);
            effort.spend(20 * all.size() as u64 + 60 * all.values.len() as u64);
            let pays =
                runs == 0 || runs < POLISH_MOST_RUNS && (survey.gap / 5.0..lag / 2.0).contains(&survey.lag);
            if survey.spots.is_empty() || !pays || effort.interrupted() {
                return survey;
            }
            tracing::trace!(
                edges = all.digraph.costs.len(),
                spots = survey.spots.len(),
                survey.lag,
                "polish"
            );
            self.whole.polish(&survey.spots, hops + 1, ENDGAME_SKIPPED_SHARE * survey.gap, effort);
            (lag, runs) = (survey.lag, runs + 1);
        }
    }

    /// A smaller gap shows that no tree costs `dearest` or less.
    fn allowed(&self, dearest: Cost) -> f64 {
        self.cost.saturating_sub(dearest).max(1) as f64
    }

    pub fn gap(&self) -> f64 {
        self.gaps.last().copied().unwrap_or(f64::INFINITY)
    }

    /// What the next pass would start from.
    #[cfg(test)]
    pub fn measured_gap(&self) -> f64 {
        self.whole.gap()
    }

    #[cfg(test)]
    pub fn merge_any(&mut self, period: usize) -> bool {
        self.whole.merge_any(period)
    }

    /// Whether a side has had a round, and waits for its next.
    #[cfg(test)]
    pub fn is_in_a_split(&self) -> bool {
        self.pass.iter().flat_map(|pass| &pass.visits).any(|visit| match visit {
            pass::Visit::Begun(.., pass::Tips::Own(tips)) => tips
                .leaves()
                .iter()
                .flat_map(|tip| &tip.trials)
                .flat_map(|it| &it.1)
                .any(|side| side.rounds() > 0),
            _ => false,
        })
    }

    /// How many of the last passes have together gained next to nothing.
    fn idle_passes(&self) -> u32 {
        let leaves = if self.whole.is_cutting_a_city() { CELL_DUE_LEAVES } else { ENDGAME_IDLE_LEAVES };
        let count = |(mark, idle): (f64, u32), &gap: &f64| match gap < leaves * mark {
            true => (gap, 0),
            false => (mark, idle + 1),
        };
        self.gaps.iter().fold((f64::INFINITY, 0), count).1
    }

    fn is_wide(&self) -> bool {
        self.whole.relaxation.share_of(self.gap(), self.cost) > ENDGAME_WIDE_GAP
    }

    /// To give up a city's searches costs minutes, and nothing better follows. So they go on for as long as they can split.
    fn has_stalled(&self) -> bool {
        let searched = self.whole.searches.iter().map(|search| search.core.len()).sum::<usize>();
        let most = ENDGAME_MOST_IDLE_PASSES[usize::from(self.is_wide())];
        match self.whole.relaxation.has_taps() && searched > STREETS_MANY_SEARCHED_EDGES {
            true => self.idle_passes() >= 2 * most && !self.has_split,
            false => self.idle_passes() >= most,
        }
    }

    /// Whether it seems to have closed the root, or has stalled.
    pub fn is_over(&self, dearest: Cost) -> bool {
        self.gap() < ENDGAME_CLOSED * self.allowed(dearest) || self.has_stalled()
    }

    /// As [`CutLp::evaluate`], for the LP that it was copied from, which has not changed since.
    pub fn evaluate(
        &self,
        graph: &Graph,
        original: &mut CutLp,
        dearest: Cost,
        notes: &Notes,
        effort: &mut Effort,
    ) -> Option<ExactDual> {
        let cases = Vec::from_iter(self.whole.searches.iter().map(|search| &*search.cases));
        original.evaluate_with_cases(graph, (&self.whole.relaxation.rows, &cases), dearest, notes, effort)
    }
}
