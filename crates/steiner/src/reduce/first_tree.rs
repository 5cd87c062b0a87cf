//! A good tree for whoever cannot wait. It is sought in the instance as given, so that it needs no reduction
//! and no reduction waits for it.

use super::Run;
use super::progress::Progress;
use crate::Technique;
use crate::graph::Graph;
use crate::heuristic::{self, shortest_paths};

/// Each round of local search costs as much as the last, and gains about half as much.
const MOST_ROUNDS: u32 = 3;
/// A round that gains less than this share of the cost is the last.
const LEAST_GAIN: f64 = 0.0005;

/// Offers each tree as it comes, and returns the vertices of the best.
pub(super) fn find(graph: &Graph, run: Run, progress: &Progress) -> Option<Vec<bool>> {
    let stop = || run.stopped() || progress.is_finished();
    let mut tree = shortest_paths::construct(graph, *graph.terminals().first()?, |_, next| next.cost)?;
    progress.offer(&tree);
    for _ in (0..MOST_ROUNDS).take_while(|_| run.settings.uses(Technique::Heuristics) && !stop()) {
        let before = tree.cost;
        tree = heuristic::one_round(graph, tree, &stop);
        progress.offer(&tree);
        if (before - tree.cost) as f64 <= LEAST_GAIN * before as f64 {
            break;
        }
    }
    Some(tree.vertices(graph))
}
