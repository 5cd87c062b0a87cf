//! A row that the checker has written out, with its dual.

use proof::format::RingRow;
use proof::rings::PassedRow;
use std::hash::BuildHasher;
use std::sync::Arc;

#[derive(Clone)]
pub struct Row {
    pub passed: Arc<PassedRow>,
    pub(super) key: u64,
    pub dual: f64,
    /// Cuts count routes, and are halved to be like the others.
    pub(super) scale: f32,
    pub(super) idle_rounds: u8,
}

impl Row {
    pub fn new(passed: PassedRow, dual: f64) -> Self {
        let key = rustc_hash::FxBuildHasher.hash_one((passed.terms(), passed.least()));
        let scale =
            if matches!(passed.row(), RingRow::Core { .. } | RingRow::Cut { .. }) { 0.5 } else { 1.0 };
        Self { passed: passed.into(), key, dual, scale, idle_rounds: 0 }
    }

    /// By how much its terms exceed its least.
    pub(super) fn surplus(&self, values: &[f64]) -> f64 {
        let terms =
            self.passed.terms().iter().map(|&(column, factor)| f64::from(factor) * values[column as usize]);
        terms.sum::<f64>() - f64::from(self.passed.least())
    }

    pub(super) fn slack(&self, values: &[f64]) -> f64 {
        f64::from(self.scale) * self.surplus(values)
    }
}
