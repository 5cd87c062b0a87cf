//! Presolve: shrinks an instance without changing its optimum, and splits it into independent parts.
//!
//! Each technique is one file and acts on a [`network::Network`]. The [`schedule`] decides which comes
//! next for a [`piece::Piece`], and this file runs the pieces side by side and reports their progress.

mod bottleneck;
mod degree;
mod distances;
mod dominance;
mod extension;
mod first_tree;
mod history;
mod network;
mod piece;
mod profit;
mod progress;
mod reduction;
mod root_bounds;
mod schedule;
mod short_links;
mod sides;
mod solver;
mod split;
mod terminal_distances;

pub(crate) use solver::Solver;

use crate::evidence::Derivation;
use crate::graph::Graph;
use crate::plan::Blueprint;
use crate::share::{self, POLL_INTERVAL};
use crate::{Settings, Technique, bitmap};
use history::History;
use network::Network;
use piece::Piece;
use progress::{News, Progress};
use search::{Context, Failure};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::sync::{Arc, OnceLock};

/// A pass may take this share of the waiting method's forecast before it has removed anything.
const GRACE: f64 = 0.5;

/// What every technique is run with.
#[derive(Clone, Copy)]
pub(crate) struct Run<'a> {
    pub settings: Settings,
    /// Whether a piece that needs a long search is left to all the workers.
    may_share: bool,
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
        !self.stopped() && (work as f64) < self.patience * (GRACE + share)
    }

    fn work(&self) -> u64 {
        self.work.load(Ordering::Relaxed)
    }
}

/// The terminals must be connected. The work is done on a pool, since only this thread may use the context.
pub(crate) fn presolve(
    graph: &Graph,
    settings: Settings,
    derivation: Option<&Arc<Derivation>>,
    threads: usize,
    seed: u64,
    context: &mut dyn Context,
) -> Result<Blueprint, Failure> {
    let pool =
        share::pool(threads).map_err(|error| Failure(format!("cannot start presolve's threads: {error}")))?;
    let stop = AtomicBool::new(context.interrupted());
    let first_tree = OnceLock::new();
    // The user's start, or what an earlier run has left.
    let held = context.best().and_then(|best| bitmap::tree_of(graph, &best.bytes));
    let start = held.as_ref().map(|tree| tree.vertices(graph));
    let (sender, news) = mpsc::channel();
    let mut pieces = Vec::new();
    pool.in_place_scope(|scope| {
        scope.spawn(|_| {
            let history = Arc::new(History::new(graph.edges().len()));
            let progress = Progress::new(graph, history.clone(), sender);
            let work = &AtomicU64::new(0);
            let run = Run {
                settings,
                may_share: true,
                patience: f64::INFINITY,
                stop: &stop,
                work,
                first_tree: &first_tree,
            };
            rayon::scope_fifo(|scope| {
                scope.spawn_fifo(|scope| {
                    let trail = derivation.map(Derivation::first_trail).unwrap_or_default();
                    let mut network = Network::new(graph, history, trail);
                    start.iter().for_each(|inside| network.remember_first_tree(inside));
                    work_on(Piece::new(network, seed), run, &progress, scope);
                });
                if settings.uses(Technique::Presolve) {
                    first_tree
                        .get_or_init(|| first_tree::find(graph, held, run, &progress).unwrap_or_default());
                }
            });
            pieces = progress.into_pieces();
        });
        loop {
            match news.recv_timeout(POLL_INTERVAL) {
                Ok(News::Solution(solution)) => context.offer(solution),
                Ok(News::Bound(bound)) => context.raise_bound(bound),
                Err(RecvTimeoutError::Timeout) => {}
                Err(RecvTimeoutError::Disconnected) => break,
            }
            let has_failed = derivation.is_some_and(|derivation| derivation.has_failed());
            stop.fetch_or(has_failed || context.interrupted(), Ordering::Relaxed);
        }
    });
    let fixed = pieces.iter().flat_map(|piece| piece.network.history.expand(piece.network.fixed.clone()));
    let fixed = fixed.collect();
    let parts = pieces.into_iter().filter_map(|mut piece| piece.blueprint()).collect();
    Ok(Blueprint::new(graph, fixed, parts, derivation.map(|derivation| derivation.conclude()).transpose()?))
}

/// Takes one step, and queues what is left. No piece waits for another, and on one thread they take turns.
fn work_on<'a>(piece: Piece, run: Run<'a>, progress: &'a Progress, scope: &rayon::ScopeFifo<'a>) {
    let (name, work) = (piece.name, piece.network.edge_count());
    let (_, pieces) = schedule::advance(piece, run);
    for piece in progress.update(name, work, pieces, run.stopped()) {
        if piece.is_heavy() {
            work_on(piece, run, progress, scope);
        } else {
            scope.spawn_fifo(move |scope| work_on(piece, run, progress, scope));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::evidence::Trail;
    use crate::graph::Edge;

    /// With a witness for each change, one pass over a dense graph can take minutes.
    #[test]
    fn the_cheap_tests_change_nothing_once_stopped() {
        let edges = [([0, 1], 1), ([1, 2], 1), ([0, 2], 5)].map(|(ends, cost)| Edge { ends, cost });
        let graph = Graph::new(3, edges.into(), vec![0, 1, 2]);
        let history = Arc::new(History::new(3));
        for reduce in [degree::reduce, bottleneck::reduce, short_links::reduce] {
            for is_stopped in [false, true] {
                let (stop, first_tree) = (&AtomicBool::new(is_stopped), &OnceLock::new());
                let mut network = Network::new(&graph, history.clone(), Trail::default());
                reduce(
                    &mut network,
                    Run {
                        settings: Settings::default(),
                        may_share: true,
                        patience: f64::INFINITY,
                        stop,
                        work: &AtomicU64::new(0),
                        first_tree,
                    },
                );
                assert_eq!(network.edge_count() == 3, is_stopped);
            }
        }
    }
}
