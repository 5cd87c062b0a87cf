//! The root: rounds of cuts raise the bound, while windows improve the plan where it differs from the LP.

use crate::findings::Shared;
use crate::lp::{Exact, Program, Saved};
use crate::tuning::{
    EXACT_COLUMNS, FRACTIONAL, NEARLY_WHOLE, RIPE, ROOT_BALANCE, ROOT_STALL, ROOT_STEPS, SEARCHED_COLUMNS,
};
use crate::{Stop, heuristic};
use linear::Status;
use search::Cost;

pub struct Root {
    exact: Exact,
    /// Whether the simplex method has taken over from first-order steps.
    pub is_exact: bool,
    pub rounds: u32,
    /// The work that windows are due in all.
    pub owed: u64,
    /// The LP with the best checked bound, which is the one to save.
    pub peak: (Cost, Saved),
    /// That bound after each round of this method.
    pub history: Vec<Cost>,
    /// Whether a round has ended in this life, and so has given the windows their guide.
    has_run: bool,
    /// Whether the last round has left nothing to do.
    is_solved: bool,
    /// Whether its values have once been worth following.
    pub is_ripe: bool,
    next_rounding: u32,
    stall: f64,
}

impl Root {
    pub fn new(program: &Program, from: Saved, rounds: u32) -> Self {
        let mut exact = Exact::new(program);
        exact.lp.clone_from(&from.lp);
        let is_exact = from.basis.is_some() || !program.has_trees() && program.column_count() < EXACT_COLUMNS;
        is_exact.then(|| exact.reload(from.basis.as_ref()));
        let is_large = program.column_count() > SEARCHED_COLUMNS[usize::from(program.has_trees())];
        let peak = (from.lp.checked(program), from);
        Self {
            exact,
            is_exact,
            rounds,
            owed: 0,
            peak,
            history: Vec::new(),
            has_run: false,
            is_solved: false,
            is_ripe: false,
            next_rounding: 4,
            stall: ROOT_STALL[usize::from(is_large)],
        }
    }

    pub fn resume(&mut self, history: Vec<Cost>, is_ripe: bool) {
        (self.history, self.is_ripe) =
            (history.into_iter().map(|own| own.min(self.peak.0)).collect(), is_ripe);
    }

    /// Returns its work.
    pub fn round(&mut self, program: &Program, shared: &Shared, stop: Stop) -> u64 {
        let (best, seed) = (shared.lock().best.cost, search::mix(self.rounds.into()));
        let mut added = 0;
        if self.is_exact {
            if self.exact.solve(program, program.target(best), stop) == Status::Optimal {
                added = self.exact.renew_rows(program, true, seed, stop).iter().sum();
            }
            self.is_solved =
                self.exact.solve(program, program.target(best), stop) != Status::Unfinished && added == 0;
        } else {
            let ([first, more, most], [warm, cooling, cold]) = (ROOT_STEPS, ROOT_BALANCE);
            added =
                self.exact.lp.renew_rows(program, self.is_ripe && self.rounds.is_multiple_of(2), seed, stop);
            let balance = cold.max(warm * cooling.powi(self.rounds.saturating_sub(10) as i32));
            self.exact.lp.step(program, most.min(first + more * self.rounds), balance, stop);
        }
        if stop() {
            return 0;
        }
        (self.rounds, self.has_run) = (self.rounds + 1, true);
        self.publish(program, shared, stop);
        let lp = &mut self.exact.lp;
        tracing::debug!(self.rounds, rows = lp.rows.len(), added, lp.cost, lp.bound, best, "root");
        let is_nearly_whole = self.is_ripe && added == 0 && lp.fractional(FRACTIONAL).count() < NEARLY_WHOLE;
        let work = std::mem::take(&mut lp.work);
        if !self.is_exact && (is_nearly_whole || !program.has_trees() && self.has_stalled(best)) {
            self.exact.reload(None);
            (self.is_exact, self.history) = (true, Vec::new());
        }
        work
    }

    fn publish(&mut self, program: &Program, shared: &Shared, stop: Stop) {
        let lp = &self.exact.lp;
        if lp.bound > program.target(self.peak.0) {
            let bound = lp.checked(program);
            if bound >= self.peak.0 {
                self.peak =
                    (bound, Saved { lp: lp.clone(), basis: self.is_exact.then(|| self.exact.basis()) });
                shared.lock().bound = bound;
            }
        }
        let rise = self.history.last().map_or(f64::MAX, |&last| (self.peak.0 - last) as f64);
        self.history.push(self.peak.0);
        let is_settled = rise.max((lp.cost - lp.bound).abs()) < RIPE * lp.cost;
        let is_due = self.is_solved || is_settled && !self.is_ripe || self.rounds >= self.next_rounding;
        self.is_ripe |= is_settled || self.is_solved || self.rounds >= 60;
        let guide = lp.guide(program);
        if is_due {
            self.next_rounding = self.rounds + 3 + self.rounds / 4;
            let rounded = heuristic::guided(program.map(), &guide.usage, stop);
            rounded.into_iter().for_each(|layout| shared.offer(layout));
        }
        self.is_ripe.then(|| shared.follow(guide));
    }

    pub fn has_stalled(&self, best: Cost) -> bool {
        let earlier =
            self.history.get(2 * self.history.len() / 3).filter(|_| self.has_run && self.history.len() >= 30);
        let gap = best.saturating_sub(self.peak.0) as f64;
        self.is_solved
            || self.is_ripe
                && earlier.is_some_and(|&earlier| (self.peak.0 - earlier) as f64 <= self.stall * gap)
    }
}
