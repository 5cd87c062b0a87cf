//! A row that the checker has written out, with its dual.

use super::runs::{packed, unpacked, with_sets};
use proof::format::RingRow;
use proof::rings::{Model, PassedRow};
use std::hash::BuildHasher;
use std::sync::Arc;

#[derive(Clone)]
pub struct Row {
    pub passed: Arc<PassedRow>,
    /// Its sets are in [runs](super::runs).
    pub packed: Arc<RingRow>,
    pub(super) key: u64,
    pub dual: f64,
    /// Its digits that a float has no room for.
    pub(super) correction: f64,
    /// Cuts count routes, and are halved to be like the others.
    pub(super) scale: f32,
    pub(super) idle_rounds: u8,
}

impl Row {
    /// Its sets may be packed. `None` unless the checker passes it.
    pub fn new(model: &Model, row: &RingRow, dual: f64) -> Option<Self> {
        let row = with_sets(row, &|set| unpacked(set, model.map().points().len()));
        let passed = proof::rings::pass(model, &row).ok()?;
        let key = rustc_hash::FxBuildHasher.hash_one((passed.terms(), passed.least()));
        let scale = if matches!(row, RingRow::Core { .. } | RingRow::Cut { .. }) { 0.5 } else { 1.0 };
        Some(Self {
            passed: passed.into(),
            packed: with_sets(&row, &packed).into(),
            key,
            dual,
            correction: 0.0,
            scale,
            idle_rounds: 0,
        })
    }

    /// As a certificate has it.
    pub fn stated(&self) -> RingRow {
        with_sets(&self.packed, &|set| unpacked(set, usize::MAX))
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
