//! The rows that an LP's values break.

use super::hinterland::Hinterland;
use super::program::Program;
use super::row::Row;
use super::sheet::Lp;
use super::{apart, cuts, halves};
use crate::Stop;
use crate::tuning::{SHARED_COLUMNS, VIOLATION};
use proof::format::RingRow;
use rayon::prelude::*;
use rustc_hash::FxHashSet;

impl Lp {
    pub(super) fn broken_local_rows(&mut self, program: &Program) -> Vec<Row> {
        self.work += 12 * program.pool.len() as u64;
        program.pool.iter().filter(|row| row.slack(&self.values) < -VIOLATION).cloned().collect()
    }

    pub(super) fn broken_cuts(&mut self, program: &Program, seed: u64, stop: Stop) -> Vec<Row> {
        let (mut found, work) = cuts::violated(&program.model, &self.values, seed, stop);
        self.work += work;
        found.extend(apart::violated(&program.model, &self.values, stop));
        self.passed(program, found)
    }

    pub(super) fn broken_halves(&mut self, program: &Program, seed: u64, stop: Stop) -> Vec<Row> {
        let keys = FxHashSet::from_iter(self.rows.iter().map(|row| row.key));
        let rows = self.rows.iter().chain(program.pool.iter().filter(|row| !keys.contains(&row.key)));
        let (mut found, work) = halves::violated(rows, &self.values, seed, stop);
        self.work += work;
        let is_in_core = |vertex| self.values[program.model.core_vertex(vertex) as usize] > VIOLATION;
        let hinterland = Hinterland::new(program.map(), is_in_core);
        found.iter_mut().for_each(|row| halves::widen(row, &hinterland));
        self.passed(program, found)
    }

    fn passed(&self, program: &Program, found: Vec<RingRow>) -> Vec<Row> {
        let pass = |row| Row::new(&program.model, &row, 0.0).expect("a separated row is valid");
        let is_violated = |row: &Row| row.slack(&self.values) < -VIOLATION;
        match self.values.len() > SHARED_COLUMNS && rayon::current_thread_index().is_some() {
            true => found.into_par_iter().map(pass).filter(is_violated).collect(),
            false => found.into_iter().map(pass).filter(is_violated).collect(),
        }
    }

    /// Those that it lacks. Returns how many.
    pub(super) fn add(&mut self, rows: Vec<Row>) -> usize {
        let (mut keys, before) = (FxHashSet::from_iter(self.rows.iter().map(|row| row.key)), self.rows.len());
        self.rows.extend(rows.into_iter().filter(|row| keys.insert(row.key)));
        self.rows.len() - before
    }
}
