//! The rounds of a fine mesh's root, in which sweeps of projections stand in for the gradient steps.
//!
//! The creep is their clock. It shrinks with each run, and the stiffness and all tolerances follow it. Should it run out
//! before the root has ruled out much of the mesh, the gradient steps take over. See `journal/sweeps.md`.

#[cfg(test)]
mod tests;

use super::CutLp;
use super::state::{Round, Sweeping};
use crate::effort::Effort;
use crate::lp::chains::Chains;
use crate::lp::growth::Widths;
use crate::lp::projection::{Projection, arcs_by_place};
use crate::lp::row::{Kind, Row, at_plain_junctions};
use crate::tuning::{
    GROWTH_RETRY_CHANCE, LEAST_DUAL_SHARE, SWEEP_CREEP_FACTOR, SWEEP_FIRST_CREEP, SWEEP_FIRST_STIFFNESS,
    SWEEP_FLOW_LEEWAY, SWEEP_FLOW_WIDENING, SWEEP_GROWTH_LEEWAY, SWEEP_GROWTH_WIDENING, SWEEP_LAST_CREEP,
    SWEEP_LATE_CREEP, SWEEP_NEGLIGIBLE, SWEEP_RUNS_PER_ROUND, SWEEP_SETTLED_CREEP, SWEEP_SETTLED_POWER,
    SWEEP_STIFFNESS_POWER, SWEEP_SUPPLE_SHARE, SWEEP_TIGHT_COST, SWEEP_ZERO_HALF_PERIOD, SWEEPS_PER_RUN,
};
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;

impl CutLp {
    /// For a root that has yet to take a step, or has just been restored.
    pub fn begin_sweeping(&mut self) {
        let creep = if self.rounds == 0 { SWEEP_FIRST_CREEP } else { self.creep };
        let Some(chains) = self.chains.as_ref().filter(|it| !it.are_long() && creep >= SWEEP_LAST_CREEP)
        else {
            return;
        };
        // Sweeps keep no order along a chain, so its points become junctions, with feeds.
        if chains.long_ones().next().is_some() {
            let chains = Chains::new(&self.digraph, false);
            self.rows.retain(|row| row.dual > 0.0 || !matches!(row.kind, Kind::Feed(_) | Kind::Balance(_)));
            self.rows.extend(at_plain_junctions(&self.digraph, Some(&chains), self.feeds));
            self.chains = Some(chains.into());
        }
        let order = arcs_by_place(&self.digraph).into();
        (self.creep, self.sweeping) = (creep, Some(Sweeping { order, ..Sweeping::default() }));
    }

    pub fn is_sweeping(&self) -> bool {
        self.sweeping.is_some()
    }

    /// Whether sweeps have brought the values close to the optimum.
    pub fn is_well_swept(&self) -> bool {
        self.is_sweeping() && self.creep < SWEEP_LATE_CREEP
    }

    /// Whether their clock has run out.
    pub fn is_swept_out(&self) -> bool {
        self.sweeping.as_ref().is_some_and(|sweeping| sweeping.runs == 0) && self.creep < SWEEP_LAST_CREEP
    }

    /// What flows take the values to be. They would otherwise fetch each sink's last bit from afar.
    pub(super) fn widened_values(&self) -> Option<Vec<f64>> {
        let stretch = 1.0 + SWEEP_FLOW_LEEWAY * self.creep.sqrt();
        let width = |(arc, value): (usize, &f64)| value * stretch + SWEEP_FLOW_WIDENING * self.widening(arc);
        self.is_sweeping().then(|| self.values.iter().enumerate().map(width).collect())
    }

    /// By how much a row about one vertex must be violated to be added.
    pub(super) fn vertex_margin(&self) -> f64 {
        if self.is_sweeping() { SWEEP_FLOW_LEEWAY * self.creep.sqrt() } else { self.creep / 8.0 }
    }

    #[inline]
    fn widening(&self, arc: usize) -> f64 {
        let tightness = self.sweeping.as_ref().and_then(|sweeping| sweeping.tightness.get(arc));
        self.creep.sqrt() * tightness.map_or(1.0, |&tightness| tightness.into())
    }

    /// A round, or the rest of one: flows, some runs with cheaper searches between them, and a supple run, in which the
    /// bound catches up. Returns false if it has paused.
    pub(super) fn seek_and_sweep(&mut self, effort: &mut Effort) -> bool {
        if self.is_swept_out() {
            // Steps of the usual size would throw the duals far off.
            (self.sweeping, self.steps.dual_share) = (None, LEAST_DUAL_SHARE);
            return self.go_on(effort);
        }
        let until = effort.spent().saturating_add(self.quota);
        let all = SWEEP_RUNS_PER_ROUND << u32::from(self.rounds == 0);
        while let Some(Sweeping { runs, .. }) = self.sweeping
            && runs < all
            && !effort.interrupted()
        {
            if effort.spent() > until || !self.seek_for_run(runs, effort) {
                return false;
            }
            self.sweep(1.0, effort);
            self.creep *= SWEEP_CREEP_FACTOR;
            self.sweeping.iter_mut().for_each(|sweeping| sweeping.runs += 1);
        }
        if self.is_well_swept() {
            self.sweep(SWEEP_SUPPLE_SHARE, effort);
        }
        self.sweeping.iter_mut().for_each(|sweeping| sweeping.runs = 0);
        // Each round leaves other reduced costs, which rule out other arcs at the same gap.
        self.last_gap = f64::INFINITY;
        (self.rounds, self.saddle_value, self.round) = (self.rounds + 1, self.lagrangian(effort), Round::Due);
        self.assert_invariants();
        true
    }

    /// Returns false if it has paused.
    fn seek_for_run(&mut self, run: u32, effort: &mut Effort) -> bool {
        if let Some(violated) = self.take_violated() {
            let violated = self.seek(violated, effort);
            self.add(violated);
        }
        if !matches!(self.round, Round::Separated(_)) {
            return false;
        }
        if run == 0 && self.rounds > 0 {
            self.purge(effort);
        }
        // They need values with little noise.
        let is_calm =
            run == 0 || self.creep < SWEEP_SETTLED_CREEP / 2.0 && run.is_multiple_of(SWEEP_ZERO_HALF_PERIOD);
        if is_calm && self.allows_zero_half && self.is_well_swept() {
            let random = &mut Pcg64Mcg::from_rng(&mut self.random);
            self.rows.extend(self.violated_zero_half_cuts(random, effort));
        }
        // The first values are a tree's.
        if run > 0 || self.rounds > 0 {
            self.renew_cuts(effort);
        }
        true
    }

    /// Swaps the cuts that have had no price for two runs for those that growths find.
    fn renew_cuts(&mut self, effort: &mut Effort) {
        let (digraph, values, enough) =
            (&self.digraph, &self.values, 1.0 - SWEEP_GROWTH_LEEWAY * self.creep.sqrt());
        let widths = Widths::new(digraph, |arc| values[arc] + SWEEP_GROWTH_WIDENING * self.widening(arc));
        let chance = if self.is_well_swept() { GROWTH_RETRY_CHANCE } else { 1.0 };
        let (Some(Sweeping { districts, restless, .. }), rows) = (&mut self.sweeping, &mut self.rows) else {
            return;
        };
        let mended = districts.mend((&widths, values), rows, enough, &mut self.random, effort);
        let sinks =
            digraph.sinks.iter().filter(|sink| restless.contains(sink) || self.random.random_bool(chance));
        let sinks = Vec::from_iter(sinks.copied());
        let drop_idle = |_: &mut Effort| {
            rows.retain_mut(|row| {
                let Kind::Cut(_) = row.kind else { return true };
                row.idle = if row.dual == 0.0 { row.idle + 1 } else { 0 };
                row.idle < 2
            });
        };
        let (grown, ()) = effort.beside(|effort| widths.narrow_cuts(&sinks, enough, effort), drop_idle);
        *restless = grown.iter().filter_map(Row::sink).collect();
        rows.extend(grown.into_iter().chain(mended));
    }

    /// A run with this share of the stiffness. A stiff one moves the duals quickly, and leaves noise in them.
    fn sweep(&mut self, share: f64, effort: &mut Effort) {
        let decay = (self.creep / SWEEP_FIRST_CREEP).powf(SWEEP_STIFFNESS_POWER)
            * (self.creep / SWEEP_SETTLED_CREEP).min(1.0).powf(SWEEP_SETTLED_POWER);
        let (stiffness, negligible) =
            (SWEEP_FIRST_STIFFNESS * self.usual_size() * decay, SWEEP_NEGLIGIBLE * self.creep);
        let Some(Sweeping { order, tightness, .. }) =
            self.sweeping.as_mut().filter(|_| !effort.interrupted())
        else {
            return;
        };
        let projection =
            Projection { digraph: &self.digraph, order, stiffness: share * stiffness, negligible };
        let reduced = projection.run(SWEEPS_PER_RUN, &mut self.rows, &mut self.values, effort);
        let of = |reduced: &f64| (1.0 - reduced / (SWEEP_TIGHT_COST * stiffness)).clamp(0.0, 1.0) as f32;
        *tightness = reduced.iter().map(of).collect();
    }

    /// Of the arcs in use.
    fn usual_size(&self) -> f64 {
        let edges = self.digraph.sizes.iter().zip(self.values.chunks(2)).filter(|edge| *edge.0 > 0);
        let add = |(sum, count), (&size, arcs): (&u64, &[f64])| {
            (sum + size as f64 * (arcs[0] + arcs[1]), count + arcs[0] + arcs[1])
        };
        let (sum, count) = edges.fold((1.0, 1.0), add);
        sum / count
    }
}
