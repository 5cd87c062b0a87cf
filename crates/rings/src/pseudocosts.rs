//! Pseudocost branching (Bénichou and others 1971), for nodes that take first-order steps. A trial would cost them as
//! much as a child, so they learn from the children alone.

use crate::lp::{Lp, Program};
use crate::tuning::FRACTIONAL;
use rustc_hash::FxHashMap;
use search::Decision;

/// For each side, what a column's children have lately gained for each unit that it was moved.
#[derive(Default)]
pub struct Pseudocosts([FxHashMap<usize, f64>; 2]);

impl Pseudocosts {
    /// The column had this `value` in the parent.
    pub fn learn(&mut self, decision: Decision, value: f64, gain: f64) {
        let rate = gain.max(0.0) / (f64::from(decision.included()) - value).abs().max(0.1);
        let known =
            self.0[usize::from(decision.included())].entry(decision.variable() as usize).or_insert(rate);
        *known += 0.3 * (rate - *known);
    }

    pub fn choose(&self, program: &Program, lp: &Lp) -> Option<Decision> {
        // Once the core is decided the trees are nearly whole, so its columns come first, and the dear ones of those.
        let guess = |column: usize| {
            ((program.costs[column] + 1.0) / program.typical).powf(0.25)
                * if program.is_of_core[column] { 1.0 } else { 0.3 }
        };
        let usual = self.0.each_ref().map(|known| match known.is_empty() {
            true => 1.0,
            false => (1.0 + known.values().sum::<f64>()) / known.keys().map(|&own| guess(own)).sum::<f64>(),
        });
        let score = |&(column, value): &(usize, f64)| {
            let rate = |side: usize| {
                self.0[side].get(&column).map_or(usual[side] * guess(column), |own| own + 0.01 * usual[side])
            };
            (rate(0) * value * rate(1) * (1.0 - value)).to_bits()
        };
        lp.fractional(FRACTIONAL)
            .max_by_key(score)
            .map(|(column, value)| Decision::new(column as u32, value > 0.5))
    }
}
