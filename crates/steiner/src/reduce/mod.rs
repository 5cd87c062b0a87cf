//! Presolve: shrinks an instance without changing its optimum, and splits it into independent parts.
//!
//! Each technique is one file and acts on a [`network::Network`]. The [`schedule`] decides which comes
//! next for a [`piece::Piece`], and this file runs the pieces side by side and reports their progress.

mod bottleneck;
mod degree;
mod distances;
mod exact_methods;
mod extension;
mod history;
mod network;
mod piece;
mod profit;
mod root_bounds;
mod schedule;
mod short_links;
mod small_parts;
mod split;
mod terminal_distances;

use crate::evidence::Dossier;
use crate::graph::{EdgeId, Graph};
use crate::heuristic::Tree;
use crate::plan::Blueprint;
use crate::{Settings, bitmap};
use network::Network;
use piece::Piece;
use rayon::prelude::*;
use search::{Context, Cost, Failure, Solution};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

const POLL_INTERVAL: Duration = Duration::from_millis(5);

/// What every technique is run with.
#[derive(Clone, Copy)]
pub(crate) struct Run<'a> {
    pub settings: Settings,
    stop: &'a AtomicBool,
}

impl Run<'_> {
    pub fn stopped(&self) -> bool {
        self.stop.load(Ordering::Relaxed)
    }
}

enum News {
    Solution(Solution),
    Bound(Cost),
}

/// The terminals must be connected. The work is done on a pool, since only this thread may use the context.
pub(crate) fn presolve(
    graph: &Graph,
    settings: Settings,
    dossier: Option<&Arc<Dossier>>,
    threads: usize,
    seed: u64,
    context: &mut dyn Context,
) -> Result<Blueprint, Failure> {
    let pool = rayon::ThreadPoolBuilder::new().num_threads(threads.max(1)).build();
    let pool = pool.map_err(|error| Failure(format!("cannot start presolve's threads: {error}")))?;
    let stop = AtomicBool::new(context.interrupted());
    let run = Run { settings, stop: &stop };
    let (sender, news) = mpsc::channel();
    let mut pieces = Vec::new();
    pool.in_place_scope(|scope| {
        let pieces = &mut pieces;
        scope.spawn(move |_| {
            let mut best = Cost::MAX;
            *pieces = reduce(
                Piece::new(Network::new(graph, dossier.map(Dossier::first_trail).unwrap_or_default()), seed),
                run,
                |pieces| {
                    let upper = pieces.iter().map(|piece| piece.best.cost).sum();
                    if upper < best {
                        best = upper;
                        let solution = whole_solution(graph, pieces);
                        solution.map(|solution| sender.send(News::Solution(solution)));
                    }
                    let _ = sender.send(News::Bound(pieces.iter().map(Piece::lower_bound).sum()));
                },
            );
        });
        loop {
            match news.recv_timeout(POLL_INTERVAL) {
                Ok(News::Solution(solution)) => context.offer(solution),
                Ok(News::Bound(bound)) => context.raise_bound(bound),
                Err(RecvTimeoutError::Timeout) => {}
                Err(RecvTimeoutError::Disconnected) => break,
            }
            stop.fetch_or(
                context.interrupted() || dossier.is_some_and(|dossier| dossier.has_failed()),
                Ordering::Relaxed,
            );
        }
    });
    let fixed = pieces.iter().flat_map(|piece| piece.network.history.expand(piece.network.fixed.clone()));
    let fixed = fixed.collect();
    let parts = pieces.into_iter().filter_map(|mut piece| piece.blueprint()).collect();
    Ok(Blueprint::new(graph, fixed, parts, dossier.map(|dossier| dossier.conclude()).transpose()?))
}

/// Advances all pieces until none can go further, and shows them to `report` after each step.
fn reduce(whole: Piece, run: Run, mut report: impl FnMut(&[Piece])) -> Vec<Piece> {
    let mut pieces = vec![whole];
    report(&pieces);
    while !run.stopped() && !pieces.iter().all(Piece::is_finished) {
        pieces = pieces
            .into_par_iter()
            .with_max_len(1)
            .flat_map_iter(|piece| schedule::advance(piece, run))
            .collect();
        report(&pieces);
    }
    pieces
}

/// The edges, with repeats, of the best tree known for the graph that the pieces came from.
fn best_edges(pieces: &[Piece]) -> Vec<EdgeId> {
    pieces.iter().flat_map(|piece| piece.network.history.expand(piece.best.origins.clone())).collect()
}

fn whole_solution(graph: &Graph, pieces: &[Piece]) -> Option<Solution> {
    let tree = Tree::spanning(graph, &bitmap::reached(graph, &best_edges(pieces)))?;
    Some(Solution { cost: tree.cost, bytes: bitmap::pack(&tree.vertices(graph)) })
}
