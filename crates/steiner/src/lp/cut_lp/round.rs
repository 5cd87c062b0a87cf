//! A round: a search for rows, a run of gradient steps, and perhaps focused runs.

use super::CutLp;
use super::state::Round;
use crate::effort::Effort;
use crate::lp::focus::{Focus, Spell};
use crate::lp::gradient::Run;
use crate::tuning::{
    FOCUS_CREEP, FOCUS_CREEPS, FOCUS_FEWEST_ROWS, FOCUS_LEAST_TOLERANCE, FOCUS_MOST_SHARES, FOCUS_RUNS,
    LP_LATE_STEPS, LP_ROUND_WORK_PER_ARC, ROW_MOST_IDLE_ROUNDS, STREETS_FEWEST_ITERATIONS,
    STREETS_FINE_SHORTFALL, STREETS_PLACE_STEPS, STREETS_RESTING_ROUNDS,
};
use rustc_hash::FxHashMap;
use std::collections::hash_map::Entry;

impl CutLp {
    /// A whole round, or the rest of one.
    pub fn improve(&mut self, effort: &mut Effort) {
        self.quota = u64::MAX;
        self.go_on(effort);
    }

    /// Adds violated rows and takes a run of gradient steps, and perhaps does so again where there is still doubt.
    /// Returns false if it has paused.
    pub fn go_on(&mut self, effort: &mut Effort) -> bool {
        effort.on_at_most(self.threads(effort), |effort| {
            if self.is_sweeping() {
                return self.seek_and_sweep(effort);
            }
            let until = effort.spent().saturating_add(self.quota);
            loop {
                let quota = self.quota;
                self.quota = if std::mem::take(&mut self.is_resumed) { u64::MAX } else { quota };
                let has_stepped = self.seek_and_step(effort);
                self.quota = quota;
                let Some(has_stepped) = has_stepped else { return false };
                if !has_stepped || effort.interrupted() || !self.renew_spell() {
                    break;
                } else if effort.spent() > until {
                    return false;
                }
            }
            (self.rounds, self.saddle_value, self.spell) = (self.rounds + 1, self.lagrangian(effort), None);
            self.assert_invariants();
            true
        })
    }

    /// `None` if either has paused, or else whether there were steps to take.
    fn seek_and_step(&mut self, effort: &mut Effort) -> Option<bool> {
        if let Some(violated) = self.take_violated() {
            let violated = self.seek(violated, effort);
            self.add(violated);
        }
        let run = match std::mem::take(&mut self.round) {
            Round::Separated(work) => self.begin_run(work, effort),
            Round::Stepping(run) => Some(run),
            paused => {
                self.round = paused;
                return None;
            }
        };
        let (Some(mut run), before) = (run, effort.spent()) else { return Some(false) };
        let is_over = run.go_on(self.quota, effort);
        self.spell.iter_mut().for_each(|spell| spell.work_of_steps += effort.spent() - before);
        if !is_over {
            self.round = Round::Stepping(run);
            return None;
        }
        let is_focused = self.is_focused();
        self.spell.iter_mut().for_each(|spell| spell.has_stepped = true);
        let steps = self.focused_steps.as_mut().filter(|_| is_focused).unwrap_or(&mut self.steps);
        steps.end(run, (&self.digraph, self.chains.as_deref()), &mut self.rows, &mut self.values);
        Some(true)
    }

    /// Says whether the run that has just ended is followed by a focused one.
    fn renew_spell(&mut self) -> bool {
        let is_due = self.creep < FOCUS_CREEP
            && !self.is_place
            && (self.rows.len() >= FOCUS_FEWEST_ROWS || self.has_focused())
            && !self.digraph.allows_overlaps;
        let Some(spell) = self.spell.as_mut().filter(|spell| is_due && spell.runs < FOCUS_RUNS) else {
            return false;
        };
        // The search for rows still passes over the whole map, so it waits until the steps have done as much.
        if spell.runs > 0 && spell.work_of_steps < spell.work_of_cuts {
            self.round = Round::Separated(0);
        }
        spell.runs += 1;
        true
    }

    /// Whether little enough has been in doubt for runs on that alone.
    pub fn has_focused(&self) -> bool {
        self.focused_steps.is_some()
    }

    pub(super) fn is_focused(&self) -> bool {
        self.spell.is_some_and(|spell| spell.runs > 0)
    }

    fn begin_run(&mut self, work_of_cuts: u64, effort: &mut Effort) -> Option<Run> {
        let passes = LP_ROUND_WORK_PER_ARC * self.values.len() as u64 + 4 * self.size() as u64;
        if work_of_cuts > 0 || !self.is_focused() {
            if !self.is_focused() {
                self.purge(effort);
            }
            effort.spend(passes);
            self.spell = Some(Spell {
                work_of_cuts: work_of_cuts + passes,
                work_of_steps: 0,
                ..self.spell.unwrap_or_default()
            });
        }
        let graph = (&self.digraph, self.chains.as_deref());
        if self.is_focused() {
            let tolerance = (FOCUS_CREEPS * self.creep).max(FOCUS_LEAST_TOLERANCE);
            let most_share = FOCUS_MOST_SHARES[usize::from(self.has_taps())];
            if let Some(focus) = Focus::new(&self.rows, &self.values, [tolerance, most_share], effort) {
                let steps = self.focused_steps.get_or_insert_with(|| self.steps.clone());
                effort.spend(passes / 2);
                return steps.begin(
                    graph,
                    (&self.rows, Some(&focus)),
                    &self.values,
                    self.creep,
                    passes,
                    effort,
                );
            }
            // Doubt is nowhere or everywhere. That ends the round, once it has had a run.
            self.focused_steps = None;
            self.spell.take().filter(|spell| !spell.has_stepped)?;
        }
        // While the LP waits for cuts in a few places, steps on all the others are of no use.
        let is_late = self.has_its_cuts() && !(self.has_focused() && self.wants_zero_half);
        let other_work =
            (work_of_cuts + passes) * if is_late { LP_LATE_STEPS[usize::from(self.has_taps())] } else { 1 };
        let other_work = other_work * if self.is_place && self.has_taps() { STREETS_PLACE_STEPS } else { 1 };
        let run =
            self.steps.begin(graph, (&self.rows, None), &self.values, self.creep, other_work, effort)?;
        Some(run.lengthened(if self.is_fine() { STREETS_FEWEST_ITERATIONS } else { 0 }))
    }

    /// Whether it has drops, and what is left to gain is mostly from zero-half cuts.
    fn is_fine(&self) -> bool {
        self.has_taps() && self.shortfall < STREETS_FINE_SHORTFALL
    }

    /// Drops idle rows and merges equal ones.
    pub(super) fn purge(&mut self, effort: &mut Effort) {
        let (stretch, values) = (effort.stretch(self.rows.len()), &self.values);
        let threads = effort.threads();
        let most_idle = if self.is_fine() { STREETS_RESTING_ROUNDS[1] } else { ROW_MOST_IDLE_ROUNDS };
        let stays =
            |row: &crate::lp::row::Row| row.idle < most_idle && row.minus().len() as i32 + row.least() > 0;
        // Equal rows go to the same thread.
        let lots = effort.share(self.rows.chunks_mut(stretch).enumerate(), |(index, rows), _| {
            let mut lots = vec![Vec::new(); threads];
            for (place, row) in (index * stretch..).zip(rows) {
                row.idle = if row.dual == 0.0 && row.slack(values) > 1e-3 { row.idle + 1 } else { 0 };
                lots[row.fingerprint as usize % threads]
                    .extend(stays(row).then_some((row.fingerprint, place)));
            }
            lots
        });
        let repeats = effort.share(0..threads, |own, _| {
            let mut firsts = FxHashMap::<u64, usize>::with_capacity_and_hasher(stretch, Default::default());
            let repeat = |&(fingerprint, place): &(u64, usize)| match firsts.entry(fingerprint) {
                Entry::Occupied(first) => Some((*first.get(), place)),
                Entry::Vacant(first) => {
                    first.insert(place);
                    None
                }
            };
            Vec::from_iter(lots.iter().flat_map(|lots| &lots[own]).filter_map(repeat))
        });
        for (first, repeat) in repeats.into_iter().flatten() {
            self.rows[first].dual += self.rows[repeat].dual;
            self.rows[repeat].idle = most_idle;
        }
        self.rows.retain(stays);
    }

    pub(super) fn lagrangian(&self, effort: &mut Effort) -> f64 {
        let cost = self
            .digraph
            .costs
            .iter()
            .zip(self.values.chunks(2))
            .map(|(&cost, arcs)| cost as f64 * (arcs[0] + arcs[1]));
        let paid = effort.share(self.rows.chunks(effort.stretch(self.rows.len())), |rows, _| {
            rows.iter()
                .filter(|row| row.dual > 0.0)
                .map(|row| row.dual * row.slack(&self.values))
                .sum::<f64>()
        });
        self.digraph.tolls() + cost.sum::<f64>() - paid.iter().sum::<f64>()
    }
}
