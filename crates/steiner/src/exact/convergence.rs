//! When to stop tightening a node's LP and branch.

use search::Cost;

/// The LP has settled once so many rounds have moved its saddle value by less than such a share of the gap.
const SETTLING_ROUNDS: usize = 2;
const SETTLING_SHARE: f64 = 0.03;
/// It is slow below this share.
const SLOW_SHARE: f64 = 0.3;
/// Nor may the bound lag behind that value by more than this share of the gap.
const MOST_LAG: f64 = 0.5;
/// Whatever the saddle value promises, the bound must close such a share of its gap in so many rounds.
const PATIENT_ROUNDS: usize = 10;
const PATIENT_SHARE: f64 = 0.03;

/// One entry for each round.
#[derive(Default)]
pub struct Convergence {
    best_bounds: Vec<f64>,
    saddle_values: Vec<f64>,
}

impl Convergence {
    pub fn record(&mut self, bound: f64, saddle_value: f64) {
        self.best_bounds.push(self.best_bounds.last().map_or(bound, |best| best.max(bound)));
        self.saddle_values.push(saddle_value);
    }

    /// Whether the LP seems solved, with an optimum that will not close the node.
    pub fn settled(&self, dearest: Cost) -> bool {
        let (Some((then, now)), Some(bound)) =
            (span(&self.saddle_values, SETTLING_ROUNDS), self.best_bounds.last())
        else {
            return false;
        };
        let gap = dearest as f64 + 0.01 - now;
        (now - then).abs() <= SETTLING_SHARE * gap && now - bound <= MOST_LAG * gap
    }

    /// Whether the LP does not seem to be on its way to closing the node.
    pub fn is_slow(&self, dearest: Cost) -> bool {
        span(&self.saddle_values, SETTLING_ROUNDS)
            .is_none_or(|(then, now)| now - then <= SLOW_SHARE * (dearest as f64 + 0.01 - now))
    }

    /// Whether the bound has stopped gaining on `dearest`, the most that a wanted tree may cost.
    pub fn stuck(&self, dearest: Cost) -> bool {
        span(&self.best_bounds, PATIENT_ROUNDS)
            .is_some_and(|(then, now)| now - then <= PATIENT_SHARE * (dearest as f64 - then).max(0.0))
    }
}

/// The value so many rounds ago, and the latest.
fn span(values: &[f64], rounds: usize) -> Option<(f64, f64)> {
    Some((values[values.len().checked_sub(rounds + 1)?], *values.last()?))
}
