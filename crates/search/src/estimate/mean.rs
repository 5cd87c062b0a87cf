//! An estimate with its error, and sums of such.

use crate::Cost;
use serde::Serialize;
use std::ops::Add;

/// A mean over probes. Sizes are heavy-tailed, so a small sample tends to understate both figures.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Mean {
    pub value: f64,
    pub standard_error: f64,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Estimate {
    pub nodes: Mean,
    /// On one of this machine's cores, presolve included.
    pub seconds: Mean,
    pub probes: usize,
    pub nodes_sampled: u64,
    /// The cost of the best solution that was really seen.
    pub best: Cost,
    pub lower_bound: Cost,
    /// The time limit came before a part had its least number of probes. `nodes` and `seconds` then mean nothing.
    pub is_cut_short: bool,
}

/// Of independent samples.
impl Add for Mean {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            value: self.value + other.value,
            standard_error: self.standard_error.hypot(other.standard_error),
        }
    }
}

impl Add for Estimate {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            nodes: self.nodes + other.nodes,
            seconds: self.seconds + other.seconds,
            probes: self.probes + other.probes,
            nodes_sampled: self.nodes_sampled + other.nodes_sampled,
            best: self.best + other.best,
            lower_bound: self.lower_bound + other.lower_bound,
            is_cut_short: self.is_cut_short || other.is_cut_short,
        }
    }
}
