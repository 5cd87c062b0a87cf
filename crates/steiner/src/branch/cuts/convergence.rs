//! When to stop tightening a node's LP and branch.

use search::Cost;

use crate::tuning::{
    LP_MOST_LAG, LP_PATIENT_ROUNDS, LP_PATIENT_SHARE, LP_SETTLING_ROUNDS, LP_SETTLING_SHARE, LP_SLOW_SHARE,
    LP_TAILING_SHARE,
};

/// One entry for each round.
#[derive(Clone, Default, serde::Serialize, serde::Deserialize)]
pub struct Convergence {
    best_bounds: Vec<f64>,
    saddle_values: Vec<f64>,
}

impl Convergence {
    pub fn record(&mut self, bound: f64, saddle_value: f64) {
        self.best_bounds.push(self.best_bounds.last().map_or(bound, |best| best.max(bound)));
        self.saddle_values.push(saddle_value);
    }

    pub fn best_bound(&self) -> f64 {
        self.best_bounds.last().copied().unwrap_or(0.0)
    }

    /// Whether the LP seems solved, with an optimum that will not close the node.
    pub fn settled(&self, dearest: Cost) -> bool {
        let (Some((then, now)), Some(bound)) =
            (span(&self.saddle_values, LP_SETTLING_ROUNDS), self.best_bounds.last())
        else {
            return false;
        };
        let gap = dearest as f64 + 0.01 - now;
        (now - then).abs() <= LP_SETTLING_SHARE * gap && now - bound <= LP_MOST_LAG * gap
    }

    /// Whether the LP does not seem to be on its way to closing the node.
    pub fn is_slow(&self, dearest: Cost) -> bool {
        span(&self.saddle_values, LP_SETTLING_ROUNDS)
            .is_none_or(|(then, now)| now - then <= LP_SLOW_SHARE * (dearest as f64 + 0.01 - now))
    }

    /// Whether the last round left much of the gap, as it does once only hard places are left.
    pub fn is_tailing(&self, dearest: Cost) -> bool {
        self.has_left(LP_TAILING_SHARE, dearest)
    }

    /// Whether the last round left this `share` of the gap.
    pub fn has_left(&self, share: f64, dearest: Cost) -> bool {
        span(&self.best_bounds, 1)
            .is_some_and(|(then, now)| dearest as f64 - now > share * (dearest as f64 - then))
    }

    /// Whether the bound has stopped gaining on `dearest`, the most that a wanted tree may cost.
    pub fn stuck(&self, dearest: Cost) -> bool {
        span(&self.best_bounds, LP_PATIENT_ROUNDS)
            .is_some_and(|(then, now)| now - then <= LP_PATIENT_SHARE * (dearest as f64 - then).max(0.0))
    }
}

/// The value so many rounds ago, and the latest.
fn span(values: &[f64], rounds: usize) -> Option<(f64, f64)> {
    Some((values[values.len().checked_sub(rounds + 1)?], *values.last()?))
}
