//! The LP of a search, by the dual simplex method.

use super::program::Program;
use super::row::Row;
use super::sheet::Lp;
use crate::Stop;
use crate::tuning::{FRACTIONAL, HALVES_WHEN, SHELVED_CUTS, SPARE_ROUNDS, WHOLE};
use linear::{Basis, Simplex, Status};
use proof::format::RingRow;

pub struct Exact {
    pub lp: Lp,
    simplex: Simplex,
    /// Cuts that have left, the latest last. They are hard to find again.
    shelf: Vec<Row>,
}

/// Enough to go on from.
#[derive(Clone)]
pub struct Saved {
    pub lp: Lp,
    /// `None` if it was left by first-order steps.
    pub basis: Option<Basis>,
}

impl Exact {
    pub fn new(program: &Program) -> Self {
        let lp = Lp::new(program);
        let simplex =
            Simplex::new(program.costs.iter().zip(&lp.limits).map(|(&cost, own)| (cost, own.map(f64::from))));
        Self { lp, simplex, shelf: Vec::new() }
    }

    pub fn basis(&self) -> Basis {
        self.simplex.basis()
    }

    /// After its LP was changed from outside. With no basis, it goes on from the duals.
    pub fn reload(&mut self, basis: Option<&Basis>) {
        let rows = &mut self.lp.rows;
        rows.retain(|row| basis.is_some() || row.dual > 0.0);
        self.simplex.retain_rows(|_| false);
        rows.iter().for_each(|row| self.simplex.add_row(row.passed.terms(), row.passed.least()));
        let anchored = || Basis {
            sides: vec![1; self.lp.values.len()],
            weights: Vec::new(),
            anchors: rows.iter().map(|row| row.dual).collect(),
        };
        self.simplex.set_basis(&basis.cloned().unwrap_or_else(anchored));
    }

    /// It ends early once the bound is above `target`.
    pub fn solve(&mut self, program: &Program, target: f64, stop: Stop) -> Status {
        for (column, &[least, most]) in self.lp.limits.iter().enumerate() {
            self.simplex.set_limits(column, [least.min(most), most].map(f64::from));
        }
        let most = self.lp.most_work.saturating_sub(self.lp.work);
        let mut status = self.simplex.solve(target + self.simplex.blur() + 1.0, most, stop);
        self.read(program);
        if status == Status::Optimal && self.lp.bound <= target && self.lp.cost > target {
            self.simplex.set_exact(true);
            status = self.simplex.solve(target + 1.0, most, stop);
            self.read(program);
            self.simplex.set_exact(false);
        }
        status
    }

    fn read(&mut self, program: &Program) {
        self.lp.values = self.simplex.values();
        self.lp.rows.iter_mut().zip(self.simplex.duals()).for_each(|(row, dual)| row.dual = dual);
        self.lp.evaluate(program);
        self.lp.work += std::mem::take(&mut self.simplex.work);
    }

    /// Adds the violated rows that are quick to find, and zero-half cuts if those are few. Returns how many of each.
    pub fn renew_rows(&mut self, program: &Program, with_halves: bool, seed: u64, stop: Stop) -> [usize; 2] {
        let lp = &mut self.lp;
        let mut new = lp.broken_local_rows(program);
        new.extend(lp.broken_cuts(program, seed, stop));
        let plain = new.len();
        lp.work += 60 * self.shelf.len() as u64;
        new.extend(self.shelf.extract_if(.., |row| row.slack(&lp.values) < -FRACTIONAL / 2.0));
        if with_halves && plain <= (HALVES_WHEN * lp.rows.len() as f64) as usize {
            new.extend(lp.broken_halves(program, seed, stop));
        }
        if new.is_empty() {
            return [0; 2];
        }
        self.drop_idle_rows();
        let (before, added) = (self.lp.rows.len(), self.lp.add(new));
        self.lp.rows[before..]
            .iter()
            .for_each(|row| self.simplex.add_row(row.passed.terms(), row.passed.least()));
        [plain, added.saturating_sub(plain)]
    }

    fn drop_idle_rows(&mut self) {
        let Lp { rows, values, .. } = &mut self.lp;
        for (place, row) in rows.iter_mut().enumerate() {
            let is_spare = self.simplex.is_spare(place);
            let more = if is_spare && row.slack(values) > WHOLE { 2 } else { 1 };
            row.idle_rounds = if is_spare { row.idle_rounds + more } else { 0 };
        }
        self.simplex.retain_rows(|place| rows[place].idle_rounds <= SPARE_ROUNDS);
        let gone = rows.extract_if(.., |row| row.idle_rounds > SPARE_ROUNDS);
        let is_rare = |row: &Row| matches!(*row.packed, RingRow::Half { .. });
        self.shelf.extend(gone.filter(is_rare).map(|row| Row { idle_rounds: 0, dual: 0.0, ..row }));
        self.shelf.drain(..self.shelf.len().saturating_sub(SHELVED_CUTS));
    }

    /// How far a few pivots raise the bound with the column at 0, and at 1.
    pub fn gains(&mut self, column: usize, target: f64, pivots: u64) -> [f64; 2] {
        self.simplex.prepare_trials();
        let before = self.simplex.objective();
        let gains =
            [0.0, 1.0].map(|value| (self.simplex.trial(column, value, target, pivots) - before).max(0.0));
        self.lp.work += std::mem::take(&mut self.simplex.work);
        gains
    }
}
