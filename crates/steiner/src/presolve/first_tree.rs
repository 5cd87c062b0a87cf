//! A good tree for whoever cannot wait. It is sought in the instance as given, so that it needs no reduction
//! and no reduction waits for it.

use super::progress::Progress;
use crate::Technique;
use crate::graph::Graph;
use crate::heuristic::{self, Tree, shortest_paths};
use crate::schedule::Conditions;
use crate::tuning::{FIRST_TREE_EDGES_PER_TERMINAL, FIRST_TREE_MOST_ROUNDS};

/// Offers each tree as it comes, and returns the vertices of the best, which may be the one that is `held` already.
pub(super) fn find(
    graph: &Graph,
    held: Option<Tree>,
    conditions: Conditions,
    progress: &Progress,
) -> Option<Vec<bool>> {
    let stop = || conditions.stopped() || progress.is_finished();
    let mut tree = held.into_iter().chain(construct(graph)).min_by_key(|tree| tree.cost)?;
    progress.offer(&tree);
    for _ in (0..rounds(graph)).take_while(|_| conditions.settings.uses(Technique::Heuristics) && !stop()) {
        let before = tree.cost;
        tree = heuristic::one_round(graph, tree, &stop);
        progress.offer(&tree);
        if tree.cost == before {
            break;
        }
    }
    Some(tree.vertices(graph))
}

/// On one thread, the rounds delay the proof, and the first gains most.
fn rounds(graph: &Graph) -> usize {
    let per_round = FIRST_TREE_EDGES_PER_TERMINAL * graph.terminals().len();
    let Some(affordable) = graph.edges().len().checked_div(per_round) else { return 0 };
    if rayon::current_num_threads() > 1 { FIRST_TREE_MOST_ROUNDS } else { affordable.min(1) }
}

fn construct(graph: &Graph) -> Option<Tree> {
    let (start, tolls) = (*graph.terminals().first()?, shortest_paths::tolls(graph));
    heuristic::grow(graph, start, |_, next| next.cost - tolls[next.vertex as usize])
}
