//! The edges that the LP uses nearly always hold an optimum, and presolve finds it far more easily there than in the
//! whole graph (as in Danna, Rothberg and Le Pape 2005).

use super::Incumbent;
use super::dispute::Dispute;
use super::heuristic::{Heuristic, Input};
use crate::effort::Effort;
use crate::graph::TOO_DEAR;
use crate::tuning::{
    LP_WORK_PER_ROUNDING, SUPPORT_FIRST_OFFER_WORK, SUPPORT_FIRST_PAUSE, SUPPORT_FURTHER_TERMINALS,
    SUPPORT_MOST_STREET_EDGES, SUPPORT_MOST_WORK_AFTER_PATCHES, SUPPORT_SHARE, SWEEP_SUPPORT_SHARE,
    WORK_PER_VISIT,
};
use crate::{Assurance, Settings, Technique};
use search::Cost;

#[derive(Clone, Copy, serde::Serialize, serde::Deserialize)]
pub(super) struct Support {
    settings: Settings,
    pause: u64,
    /// The LP's work since the last search.
    saved: u64,
}

impl Support {
    pub fn new(settings: Settings) -> Self {
        Self { settings, pause: SUPPORT_FIRST_PAUSE, saved: 0 }
    }

    pub fn at_once(self) -> Self {
        Self { pause: 0, saved: 0, ..self }
    }
}

impl Heuristic for Support {
    const KIND: &'static str = "support";

    fn is_due(&self, Input { graph, relaxation, earned, .. }: Input, cutoff: Cost) -> bool {
        self.settings.uses(Technique::Heuristics)
            && self.settings.uses(Technique::LpSupport)
            && !relaxation.has_long_chains()
            && (!relaxation.is_along_streets() || relaxation.has_its_cuts())
            && earned > LP_WORK_PER_ROUNDING * WORK_PER_VISIT * graph.edges().len() as u64
            && (relaxation.is_nearly_feasible() || relaxation.is_well_swept())
            // Focused runs outpace the creep, whose thin values then lift the guess above the optimum.
            && (relaxation.has_focused() || relaxation.is_well_swept() || relaxation.saddle_value + 0.5 < cutoff as f64)
    }

    /// A focused round is long, its dispute is small, and the tree decides how much it rules out. Sweeps pace it their own way.
    fn can_wait(input: Input) -> bool {
        !input.relaxation.has_focused() && !input.relaxation.is_sweeping()
    }

    /// Solves ever wider neighbourhoods, for as long as that gains and the budget lasts.
    fn run(
        &mut self,
        Input { graph, relaxation, solver, earned, stop }: Input,
        held: &mut dyn Incumbent,
        effort: &mut Effort,
    ) {
        let settings = self.settings.without([Technique::LpSupport]).with_assurance(Assurance::Plain);
        let (cutoff, mut left) = (held.cutoff(), 0);
        self.saved += earned;
        for radius in 0.. {
            let best = held.tree();
            // Presolve needs a graph whose optimum fits.
            if best.cost == TOO_DEAR {
                return;
            }
            let dispute = Dispute::new(graph, relaxation, &best, radius);
            let terminals = dispute.graph.terminals().len() as u64;
            if terminals < 2
                || relaxation.is_along_streets() && dispute.graph.edges().len() > SUPPORT_MOST_STREET_EDGES
            {
                return;
            } else if radius == 0 && relaxation.is_sweeping() {
                left = (SWEEP_SUPPORT_SHARE * std::mem::take(&mut self.saved) as f64) as u64;
            } else if radius == 0 {
                if self.saved / (terminals + SUPPORT_FURTHER_TERMINALS).min(graph.terminals().len() as u64)
                    <= self.pause
                {
                    return;
                }
                let share = if stop.is_some() { 1.0 } else { SUPPORT_SHARE };
                left = (share * std::mem::take(&mut self.saved) as f64) as u64;
            }
            if relaxation.has_long_chains() {
                left = left.min(SUPPORT_MOST_WORK_AFTER_PATCHES);
            }
            let mut solver = solver(&dispute.graph, Cost::MAX, settings, relaxation.rounds.into());
            solver.start_from(&dispute.in_tree);
            // Most of the gain comes early, and on a million premises the rest takes a minute.
            let mut budget = SUPPORT_FIRST_OFFER_WORK.min(left);
            while budget > 0 {
                match stop {
                    Some(stop) => solver.run_in_pool(budget, stop),
                    None => solver.run(budget, &|| effort.interrupted()),
                }
                dispute
                    .settle(graph, &solver.best_edges())
                    .into_iter()
                    .for_each(|tree| held.fuse(graph, tree, effort));
                let goes_on = !solver.is_finished() && !effort.interrupted();
                budget = if goes_on { solver.work().min(left.saturating_sub(solver.work())) } else { 0 };
            }
            let work = solver.work() + WORK_PER_VISIT * graph.edges().len() as u64;
            effort.spend(work);
            left = left.saturating_sub(work);
            let gain = best.cost.saturating_sub(held.tree().cost);
            tracing::trace!(radius, edges = dispute.graph.edges().len(), work, gain, "support");
            // A mesh's round costs dozens of these, and one step wider often holds what the first has missed.
            if radius == 0 && relaxation.is_sweeping() && !effort.interrupted() {
                left = left.max(work);
            } else if left <= 2 * work || radius > 0 && gain == 0 || effort.interrupted() {
                break;
            }
        }
        self.pause = if held.cutoff() < cutoff { SUPPORT_FIRST_PAUSE } else { self.pause.saturating_mul(2) };
    }
}
