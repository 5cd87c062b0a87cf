//! Presolve: shrinks an instance without changing its optimum, and splits it into independent parts.
//!
//! Each technique is one file and acts on a [`network::Network`]. The [`schedule`] decides which comes
//! next for a [`piece::Piece`], a [`crew`] runs the pieces side by side, and the [`presolver`] makes drafts of them.

mod bottleneck;
mod challenger;
mod crew;
mod degree;
mod distances;
mod dominance;
mod extension;
mod first_tree;
#[cfg(test)]
mod flaws;
mod history;
mod lot;
mod network;
mod piece;
mod presolver;
mod profit;
mod progress;
mod reduction;
mod root_bounds;
mod schedule;
mod short_links;
mod sides;
mod solver;
mod split;
#[cfg(test)]
mod stopping;
mod terminal_distances;

pub(crate) use challenger::Challenger;
pub(crate) use presolver::Presolver;
pub(crate) use solver::Solver;

use crate::Settings;
use crate::race::Sharing;
use crate::tuning::REDUCTION_GRACE;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

/// What every technique is run with.
#[derive(Clone, Copy)]
pub(crate) struct Run<'a> {
    pub settings: Settings,
    sharing: Sharing,
    stop: &'a AtomicBool,
    /// The forecast of the method that is waiting for this step to end.
    patience: f64,
    /// Of the present step.
    work: &'a AtomicU64,
    /// Which of the instance's vertices the first tree has, once it is found.
    first_tree: &'a OnceLock<Vec<bool>>,
}

impl Run<'_> {
    pub fn stopped(&self) -> bool {
        self.stop.load(Ordering::Relaxed)
    }

    /// Adds to the step's work, in the units of [`crate::effort::Effort`].
    pub fn count(&self, work: u64) {
        self.work.fetch_add(work, Ordering::Relaxed);
    }

    /// Whether a pass that has done this `work`, and removed this `share` of the edges, should go on.
    pub fn still_pays(&self, work: u64, share: f64) -> bool {
        !self.stopped() && (work as f64) < self.patience * (REDUCTION_GRACE + share)
    }

    fn work(&self) -> u64 {
        self.work.load(Ordering::Relaxed)
    }
}
