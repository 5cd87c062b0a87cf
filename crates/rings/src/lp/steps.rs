//! The LP of a large map, by first-order steps.

use super::program::Program;
use super::sheet::Lp;
use crate::Stop;
use crate::tuning::{IDLE_WEIGHT, VIOLATION};
use linear::Lists;
use linear::halpern::{self, Variable};

impl Lp {
    /// Drops the rows that have had no dual for two rounds, and adds violated ones. Returns how many.
    pub fn renew_rows(&mut self, program: &Program, with_halves: bool, seed: u64, stop: Stop) -> usize {
        let values = &self.values;
        self.rows.retain_mut(|row| {
            let is_idle = row.dual == 0.0 && row.slack(values) > -VIOLATION;
            row.idle_rounds = if is_idle { row.idle_rounds + 1 } else { 0 };
            row.idle_rounds <= 1
        });
        let mut new = [self.broken_local_rows(program), self.broken_cuts(program, seed, stop)].concat();
        if with_halves {
            new.extend(self.broken_halves(program, seed, stop));
        }
        let added = self.add(new);
        self.rows
            .sort_by_cached_key(|row| row.passed.terms().first().map(|term| program.ranks[term.0 as usize]));
        added
    }

    /// `balance` is how far duals move for each move of the values.
    pub fn step(&mut self, program: &Program, steps: u32, balance: f64, stop: Stop) {
        let (mut numbers, mut columns, mut values) =
            (vec![u32::MAX; self.values.len()], Vec::new(), Vec::new());
        let (mut rows, mut places, mut duals) = (Lists::default(), Vec::new(), Vec::new());
        // So dear an idle column will not come into use in one run.
        let moves = Vec::from_iter((0..self.values.len()).map(|own| {
            self.limits[own] == [0, 1] && (self.values[own] > 0.0 || self.reduced[own] < program.typical)
        }));
        for (place, row) in self.rows.iter().enumerate() {
            let lack = -row.surplus(&self.values);
            let all = row.passed.terms();
            let is_needed = |term: &&(u32, i32)| moves[term.0 as usize];
            // A row that lacks much needs its dear columns too.
            let is_starved = lack > 0.3;
            let mut terms = all
                .iter()
                .filter(|term| is_needed(term) || is_starved && self.limits[term.0 as usize] == [0, 1])
                .peekable();
            if terms.peek().is_none() {
                continue;
            }
            let number = |&(column, factor): &(u32, i32)| {
                let own = column as usize;
                if numbers[own] == u32::MAX {
                    numbers[own] = columns.len() as u32;
                    columns.push(own);
                    let weight = if self.values[own] > 1e-3 { 1.0 } else { IDLE_WEIGHT as f32 };
                    values.push(Variable { value: self.values[own], gain: -self.reduced[own], weight });
                }
                (numbers[own], factor)
            };
            halpern::push_row(&mut rows, terms.map(number));
            let weight = if row.dual > 0.0 || lack > 0.0 { 1.0 } else { IDLE_WEIGHT };
            duals.push(Variable {
                value: row.dual,
                gain: lack,
                weight: (balance * program.typical * weight) as f32 * row.scale,
            });
            places.push(place);
        }
        halpern::run(&rows, &mut values, &mut duals, steps, stop);
        self.work += u64::from(steps + 60) * (rows.entry_count() + 2 * (values.len() + duals.len())) as u64;
        tracing::trace!(entries = rows.entry_count(), columns = values.len(), rows = duals.len(), "steps");
        for own in (0..numbers.len()).filter(|&own| numbers[own] == u32::MAX && self.limits[own] == [0, 1]) {
            self.values[own] = f64::from(self.reduced[own] < 0.0);
        }
        columns.into_iter().zip(values).for_each(|(column, own)| self.values[column] = own.value);
        places.into_iter().zip(duals).for_each(|(place, own)| self.rows[place].dual = own.value);
        self.evaluate(program);
    }
}
