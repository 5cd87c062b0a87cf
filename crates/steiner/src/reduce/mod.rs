//! The reductions: they shrink a [`Piece`] without changing its optimum, and split it into independent ones.
//!
//! Each technique is one file and acts on a [`Network`]. None decides when it runs.

mod apply;
mod bottleneck;
mod clusters;
mod components;
mod degree;
mod distances;
mod dominance;
mod extension;
#[cfg(test)]
pub(crate) mod flaws;
mod history;
mod insides;
mod network;
mod piece;
mod prizes;
mod probing;
#[cfg(test)]
mod probing_tests;
mod profit;
mod reduction;
mod root_bounds;
mod rooting;
mod serving;
mod short_links;
mod split;
mod terminal_distances;
#[cfg(test)]
mod tests;

pub(crate) use history::History;
pub(crate) use network::Network;
pub(crate) use piece::{BestTree, Piece};
pub(crate) use prizes::may_start_anywhere;
pub(crate) use probing::probe;
pub(crate) use reduction::{Reduction, first_pass, tidy};

use crate::Settings;
use crate::tuning::{REDUCTION_GRACE, REDUCTION_MOST_GRACE};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

/// What every technique is run with.
#[derive(Clone, Copy)]
pub(crate) struct Run<'a> {
    pub settings: Settings,
    pub stop: &'a AtomicBool,
    /// The forecast of the method that is waiting for this step to end.
    pub patience: f64,
    /// Of the present step.
    pub work: &'a AtomicU64,
}

impl<'a> Run<'a> {
    pub fn new(settings: Settings, stop: &'a AtomicBool, work: &'a AtomicU64) -> Self {
        Self { settings, stop, patience: f64::INFINITY, work }
    }

    pub fn stopped(&self) -> bool {
        self.stop.load(Ordering::Relaxed)
    }

    /// Adds to the step's work, in the units of [`crate::effort::Effort`].
    pub fn count(&self, work: u64) {
        self.work.fetch_add(work, Ordering::Relaxed);
    }

    /// Whether a pass that has done this `work`, and removed this `share` of the edges, should go on.
    pub fn still_pays(&self, work: u64, share: f64) -> bool {
        let grace = (self.patience * REDUCTION_GRACE).min(REDUCTION_MOST_GRACE);
        !self.stopped() && (self.patience.is_infinite() || (work as f64) < grace + self.patience * share)
    }

    pub fn work(&self) -> u64 {
        self.work.load(Ordering::Relaxed)
    }
}
