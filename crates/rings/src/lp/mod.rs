//! The cut LP. Floating point only suggests its duals: the checker works the bound out from them (rule 6).

mod cuts;
mod parity;
mod program;
mod row;
mod steps;

pub use program::Program;
pub use row::Row;

use crate::Stop;
use crate::tuning::{FRACTIONAL, IDLE_ROUNDS, IDLE_SLACK, VIOLATION};
use proof::rings::PassedRow;
use rayon::prelude::*;
use rustc_hash::FxHashSet;
use search::{Cost, Decision};

#[derive(Clone)]
pub struct Lp {
    pub rows: Vec<Row>,
    pub values: Vec<f64>,
    /// The least and the most of each column, at this node.
    limits: Vec<[u8; 2]>,
    reduced: Vec<f64>,
    /// How far duals move for each move of the values.
    pub balance: f64,
    /// What the duals show, and what the values cost.
    pub bound: f64,
    pub cost: f64,
    /// In about nanoseconds.
    pub work: u64,
}

impl Lp {
    /// `best` is what a plan costs.
    pub fn new(program: &Program, best: Cost) -> Self {
        let values = program.limits.iter().map(|limits| limits[0].into()).collect();
        let balance = 2.0 * (best as f64 + 1.0) / program.map.points().len() as f64;
        Self::resumed(program, Vec::new(), values, balance)
    }

    pub fn resumed(program: &Program, rows: Vec<Row>, values: Vec<f64>, balance: f64) -> Self {
        let (limits, reduced) = (program.limits.clone(), Vec::new());
        let mut lp = Self { rows, values, limits, reduced, balance, bound: 0.0, cost: 0.0, work: 0 };
        lp.evaluate(program);
        lp
    }

    /// Moves to the node with this code. Rows, duals and values are hints, and stay.
    pub fn enter(&mut self, program: &Program, code: &[Decision]) {
        self.limits.clone_from(&program.limits);
        for decision in code {
            let Some([least, most]) = self.limits.get_mut(decision.variable() as usize) else { continue };
            if decision.included() { *least = 1 } else { *most = 0 }
        }
        let within =
            |(value, &[least, most]): (&mut f64, &[u8; 2])| *value = value.min(most.into()).max(least.into());
        self.values.iter_mut().zip(&self.limits).for_each(within);
        self.evaluate(program);
    }

    /// Drops the idle rows, and adds violated ones. Returns how many.
    pub fn renew_rows(&mut self, program: &Program, seed: u64, stop: Stop) -> usize {
        let values = &self.values;
        self.rows.retain_mut(|row| {
            let is_idle = row.dual == 0.0 && row.slack(values) > IDLE_SLACK;
            row.idle_rounds = if is_idle { row.idle_rounds + 1 } else { 0 };
            row.idle_rounds <= IDLE_ROUNDS
        });
        let (cuts, work) = cuts::violated(&program.map, values, seed, stop);
        let found = [cuts, parity::violated(&program.map, values, seed)].concat();
        let pass =
            |row| Row::new(proof::rings::pass(&program.map, row).expect("a separated row is valid"), 0.0);
        let is_violated = |row: &Row| row.slack(values) < -VIOLATION;
        let mut new: Vec<_> = match program.is_large() {
            true => found.into_par_iter().map(pass).filter(is_violated).collect(),
            false => found.into_iter().map(pass).filter(is_violated).collect(),
        };
        new.extend(program.pool.iter().filter(|row| is_violated(row)).cloned());
        let (mut keys, before) = (FxHashSet::from_iter(self.rows.iter().map(|row| row.key)), self.rows.len());
        self.rows.extend(new.into_iter().filter(|row| keys.insert(row.key)));
        self.work += work + 30 * program.pool.len() as u64;
        self.rows.len() - before
    }

    fn evaluate(&mut self, program: &Program) {
        self.reduced.clone_from(&program.costs);
        self.bound = 0.0;
        for row in self.rows.iter().filter(|row| row.dual > 0.0) {
            self.bound += row.dual * f64::from(row.passed.least());
            for &(column, factor) in row.passed.terms() {
                self.reduced[column as usize] -= row.dual * f64::from(factor);
            }
        }
        let cheaper = |(&cost, limits): (&f64, &[u8; 2])| match limits[0] > limits[1] {
            true => f64::INFINITY,
            false => cost * f64::from(limits[usize::from(cost < 0.0)]),
        };
        self.bound += self.reduced.iter().zip(&self.limits).map(cheaper).sum::<f64>();
        self.cost = program.costs.iter().zip(&self.values).map(|(cost, value)| cost * value).sum();
    }

    /// The duals as whole numbers, and how many of their bits are fractions.
    pub fn prices(&self) -> (u8, Vec<(&PassedRow, u64)>) {
        let most = self.rows.iter().map(|row| row.dual).fold(1.0, f64::max);
        let shift = (62.0 - most.log2()).clamp(0.0, 24.0) as u8;
        let prices =
            self.rows.iter().map(|row| (&*row.passed, (row.dual * f64::from(1 << shift)).round() as u64));
        (shift, prices.filter(|&(_, price)| price > 0).collect())
    }

    /// How much of each edge the values use.
    pub fn guide(&self, program: &Program) -> Vec<f64> {
        let usage = |edge: u32| {
            [2 * edge, 2 * edge + 1, program.map.core_edge(edge)].map(|own| self.values[own as usize])
        };
        (0..program.map.edges().len() as u32).map(|edge| usage(edge).iter().sum()).collect()
    }

    /// The column to branch on, and whether its value is fractional. `None` if all are fixed.
    pub fn doubtful(&self, program: &Program) -> Option<(Decision, bool)> {
        let urgency = |column: usize| {
            let (value, cost) = (self.values[column], self.reduced[column]);
            match value.min(1.0 - value) {
                doubt if doubt > FRACTIONAL => (true, doubt * doubt * program.urgency(column)),
                // What keeps the bound below the values' cost.
                _ => (false, (cost * (value - f64::from(cost < 0.0))).abs() + value),
            }
        };
        let free = (0..self.values.len()).filter(|&column| self.limits[column] == [0, 1]);
        let (column, (is_fractional, _)) =
            free.map(|column| (column, urgency(column))).max_by_key(|(_, own)| (own.0, own.1.to_bits()))?;
        Some((Decision::new(column as u32, self.values[column] > 0.5), is_fractional))
    }
}

pub fn literals(code: &[Decision]) -> Vec<(u32, bool)> {
    code.iter().map(|decision| (decision.variable(), decision.included())).collect()
}
