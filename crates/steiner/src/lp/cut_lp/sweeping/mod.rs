//! The rounds of a fine mesh's root, in which sweeps of projections stand in for the gradient steps.
//!
//! The creep is their clock. It shrinks with each run, and the stiffness and all tolerances follow it. It waits for a gap that lags. Should it run out
//! before the root has ruled out much of the mesh, the gradient steps take over. See `journal/sweeps.md`.

mod clock;
#[cfg(test)]
mod tests;

use super::CutLp;
use super::state::{Ahead, Round, Sweeping};
use crate::effort::Effort;
use crate::lp::chains::Chains;
use crate::lp::gradient::Steps;
use crate::lp::mesh::MeshLp;
use crate::lp::row::at_plain_junctions;
use crate::share::{Background, discard, lock};
use crate::tuning::{
    LEAST_DUAL_SHARE, MESH_BYTES_PER_EDGE, SWEEP_CREEP_FACTOR, SWEEP_ENDGAME_EDGE_SHARE, SWEEP_ENDGAME_GAP,
    SWEEP_FIRST_CREEP, SWEEP_FLOW_LEEWAY, SWEEP_FLOW_WIDENING, SWEEP_LAST_CREEP, SWEEP_LATE_CREEP,
    SWEEP_MOST_RUNS_AHEAD, SWEEP_RUNS_PER_ROUND, SWEEP_SETTLED_CREEP, SWEEP_ZERO_HALF_RUN,
};
use clock::Clock;
use rand::SeedableRng;
use rand_pcg::Pcg64Mcg;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex};

impl CutLp {
    /// For a root that has yet to take a step.
    pub fn begin_sweeping(&mut self) {
        let Some(chains) = self.chains.as_ref().filter(|it| !it.are_long()) else { return };
        // Sweeps keep no order along a chain, so its points become junctions, with feeds.
        if chains.long_ones().next().is_some() {
            self.chains = Some(Chains::new(&self.digraph, false).into());
        }
        (self.creep, self.sweeping) = (SWEEP_FIRST_CREEP, Some(Sweeping::default()));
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

    /// Until then the gap lies along the cuts round districts, and a place would be most of the map.
    pub(super) fn has_swept_its_districts(&self) -> bool {
        // If sweeps have failed at that on what is left, the reductions and a fresh start do better.
        let is_much_left =
            self.digraph.edge_count() as f64 > SWEEP_ENDGAME_EDGE_SHARE * self.digraph.costs.len() as f64;
        self.is_swept_out() && is_much_left
            || self.is_well_swept() && self.last_gap < SWEEP_ENDGAME_GAP * self.usual_size()
    }

    /// What flows take the values to be. They would otherwise fetch each sink's last bit from afar.
    pub(super) fn widened_values(&self) -> Option<&Vec<f64>> {
        self.sweeping.as_ref()?.widths.as_ref()
    }

    /// By how much a row about one vertex must be violated to be added.
    pub(super) fn vertex_margin(&self) -> f64 {
        if self.is_sweeping() { SWEEP_FLOW_LEEWAY * self.creep.sqrt() } else { self.creep / 8.0 }
    }

    /// A round, or the rest of one: flows, some runs with cheaper searches between them, and a supple run, in which the
    /// bound catches up. Returns false if it has paused.
    pub(super) fn seek_and_sweep(&mut self, effort: &mut Effort) -> bool {
        if self.is_swept_out() {
            // Steps of the usual size would throw the duals far off.
            self.steps = Steps::new(&self.rows);
            (self.sweeping, self.steps.dual_share) = (None, LEAST_DUAL_SHARE);
            self.rows.extend(at_plain_junctions(&self.digraph, self.chains.as_deref(), self.feeds));
            return self.go_on(effort);
        }
        let until = effort.spent().saturating_add(self.quota);
        if let Some(violated) = self.take_violated() {
            let violated = self.seek(violated, effort);
            self.add(violated);
        }
        let (is_due, is_new) = (matches!(self.round, Round::Separated(_)), self.widened_values().is_some());
        let Some((mut mesh, mut runs)) = is_due.then(|| self.take_mesh(effort)).flatten() else {
            return false;
        };
        let (all, size) = (SWEEP_RUNS_PER_ROUND[usize::from(self.rounds > 0)], self.usual_size());
        if is_new && self.rounds > 1 {
            self.creep =
                Clock { creep: self.creep, size }.rewound(self.last_gap / self.digraph.sinks.len() as f64);
        }
        while runs < all && !effort.interrupted() {
            // They need values with little noise.
            let is_calm = self.creep < SWEEP_SETTLED_CREEP / 2.0 && runs == SWEEP_ZERO_HALF_RUN;
            if is_calm && self.allows_zero_half {
                let random = &mut Pcg64Mcg::seed_from_u64(self.next_seed());
                let (rows, values) =
                    effort.beside(|effort| mesh.fractional_rows(effort), |_| mesh.widths(1.0, 0.0));
                mesh.add(&self.zero_half_cuts_of(&rows, &values, random, effort), effort);
            }
            let clock = Clock { creep: self.creep, size };
            // The first values are a tree's.
            if runs > 0 || self.rounds > 0 {
                clock.seek_cuts(&mut mesh, &mut Pcg64Mcg::seed_from_u64(self.next_seed()), effort);
            }
            clock.run(&mut mesh, effort);
            (self.creep, runs) = (self.creep * SWEEP_CREEP_FACTOR, runs + 1);
            if runs < all && effort.spent() > until {
                self.sweeping =
                    Some(Sweeping { runs, mesh: Some(mesh), known: self.rows.len(), ..Sweeping::default() });
                return false;
            }
        }
        if self.is_well_swept() {
            Clock { creep: self.creep, size }.supple_run(&mut mesh, effort);
        }
        self.end_round(mesh, size, effort);
        true
    }

    /// Waits for a mesh that has gone ahead. `None` after an interruption. No turn may end without this: the thread that
    /// leads those runs might take the next turn in the middle of one, and then wait for itself.
    pub fn call_back(&mut self, effort: &mut Effort) -> Option<()> {
        if let Some(sweeping) = &mut self.sweeping
            && let Some(Ahead { is_wanted, task }) = &sweeping.ahead
        {
            is_wanted.store(true, Relaxed);
            let (mesh, work) = lock(task).wait(&|| effort.interrupted())?;
            (sweeping.mesh, sweeping.ahead, sweeping.runs) = (Some(mesh), None, 1);
            self.creep *= SWEEP_CREEP_FACTOR;
            effort.spend(work);
        }
        Some(())
    }

    /// With all that has happened since its last run, and the runs that this round has had. `None` after an interruption.
    fn take_mesh(&mut self, effort: &mut Effort) -> Option<(Box<MeshLp>, u32)> {
        self.call_back(effort)?;
        let Self { sweeping, digraph, feeds, rows, values, .. } = self;
        let sweeping = sweeping.as_mut()?;
        let Sweeping { runs, mesh, known, .. } = std::mem::take(sweeping);
        let (borders, first_run) = if mesh.is_none() { (known, runs) } else { (0, 0) };
        // A decision may have made another sink.
        let Some(mut mesh) = mesh.filter(|mesh| mesh.sink_count() == digraph.sinks.len()) else {
            let new = || Box::new(MeshLp::new(digraph, *feeds, (rows, borders), values, effort));
            let mesh = search::with_room(MESH_BYTES_PER_EDGE * digraph.edge_count(), new)?;
            return Some((mesh, first_run));
        };
        mesh.keep_up_with(digraph, *feeds, effort);
        mesh.add(&rows[known..], effort);
        Some((mesh, runs))
    }

    /// Takes the mesh's values and rows. With threads to spare it goes on while those are judged, which is mostly serial.
    fn end_round(&mut self, mut mesh: Box<MeshLp>, size: f64, effort: &mut Effort) {
        let [leeway, widening] =
            [SWEEP_FLOW_LEEWAY, SWEEP_FLOW_WIDENING].map(|share| share * self.creep.sqrt());
        let (rows, [values, widths]) = effort.beside(
            |effort| mesh.rows(&self.digraph, effort),
            |_| [mesh.widths(1.0, 0.0), mesh.widths(1.0 + leeway, widening)],
        );
        let mut sweeping = Sweeping { known: rows.len(), widths: Some(widths), ..Sweeping::default() };
        if effort.threads() > 2 && self.creep >= SWEEP_LAST_CREEP && SWEEP_MOST_RUNS_AHEAD > 0 {
            let (clock, mut random) =
                (Clock { creep: self.creep, size }, Pcg64Mcg::seed_from_u64(self.next_seed()));
            let (is_wanted, threads) = (Arc::new(AtomicBool::new(false)), effort.threads());
            let flag = is_wanted.clone();
            let task = Background::start(move |stop| {
                let stopped = || stop.load(Relaxed);
                let effort = &mut Effort::new(u64::MAX, &stopped).on_threads(threads);
                for _ in (0..SWEEP_MOST_RUNS_AHEAD).take_while(|&run| run == 0 || !flag.load(Relaxed)) {
                    clock.seek_cuts(&mut mesh, &mut random, effort);
                    clock.run(&mut mesh, effort);
                }
                (mesh, effort.spent())
            });
            sweeping.ahead = Some(Ahead { is_wanted, task: Mutex::new(task) });
        } else {
            sweeping.mesh = Some(mesh);
        }
        (self.sweeping, self.values) = (Some(sweeping), values);
        discard(std::mem::replace(&mut self.rows, rows));
        // Each round leaves other reduced costs, which rule out other arcs at the same gap.
        self.last_gap = f64::INFINITY;
        (self.rounds, self.saddle_value, self.round) = (self.rounds + 1, self.lagrangian(effort), Round::Due);
        self.assert_invariants();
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
