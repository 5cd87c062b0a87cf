//! Reliability branching (Achterberg, Koch and Martin 2005): the columns that promise most are tried both ways.

use crate::Stop;
use crate::lp::{Exact, Program};
use crate::tuning::{Trials, WHOLE};
use rustc_hash::FxHashMap;
use search::Decision;

/// What earlier trials have gained, for each unit that their column was moved.
#[derive(Default)]
pub struct History(FxHashMap<usize, [f64; 2]>);

impl History {
    /// The child with the lower bound. `None` if all values are whole.
    pub fn choose(
        &mut self,
        program: &Program,
        exact: &mut Exact,
        target: f64,
        trials: Trials,
        stop: Stop,
    ) -> Option<Decision> {
        let count = self.0.len() as f64;
        let usual =
            [0, 1].map(|side| (self.0.values().map(|own| own[side]).sum::<f64>() + 1.0) / (count + 1.0));
        let score = |gains: [f64; 2]| (gains[0] + 1e-2 * usual[0]) * (gains[1] + 1e-2 * usual[1]);
        let promise = |(column, value): (usize, f64)| {
            let weight = if program.is_of_core[column] { 1.0 } else { 0.1 };
            let rates = self.0.get(&column).copied().unwrap_or(usual.map(|own| own * weight * 1.5));
            (score([rates[0] * value, rates[1] * (1.0 - value)]), column, value)
        };
        let mut candidates = Vec::from_iter(exact.lp.fractional(WHOLE).map(promise));
        candidates.sort_by(|a, b| b.0.total_cmp(&a.0));
        let &(_, column, value) = candidates.first()?;
        let (mut best, mut in_vain) = ((0.0, Decision::new(column as u32, value > 0.5)), 0);
        let room = target - exact.lp.bound;
        for &(_, column, value) in candidates.iter().take(trials.columns[0]) {
            if in_vain >= trials.columns[1] || stop() {
                break;
            }
            let gains = exact.gains(column, target, trials.pivots);
            let rates = [gains[0] / value.max(0.1), gains[1] / (1.0 - value).max(0.1)];
            let known = self.0.entry(column).or_insert(rates);
            *known = [0, 1].map(|side| known[side] + 0.3 * (rates[side] - known[side]));
            let own = score(gains.map(|gain| if gain > 0.99 * room { 2.0 * gain } else { gain }));
            in_vain += 1;
            if own > best.0 {
                (best, in_vain) = ((own, Decision::new(column as u32, gains[1] < gains[0])), 0);
            }
        }
        Some(best.1)
    }
}
