//! A good tree for whoever cannot wait. It is sought in the instance as given, so that it needs no reduction
//! and no reduction waits for it.

use super::source::Source;
use crate::graph::Graph;
use crate::heuristic::{self, Tree, shortest_paths};
use crate::hub::Hub;
use crate::tuning::{
    FIRST_TREE_DROP_WEIGHT, FIRST_TREE_EDGES_PER_TERMINAL, FIRST_TREE_MOST_AWAITED_SITES,
    FIRST_TREE_MOST_ROUNDS,
};
use crate::{Settings, Technique, bitmap};
use search::Solution;

/// In about the time of reading the file. `None` if the terminals cannot be joined.
pub(super) fn grow(source: &Source) -> Option<Tree> {
    let (tree, model) = (construct(&source.graph), &source.model);
    tree.filter(|tree| model.ceiling.is_none() || model.admits(tree))
        .or_else(|| model.ceiling.as_deref().cloned())
}

/// A grown tree, after one round of local search.
pub(crate) fn first_solution(source: &Source, stop: &dyn Fn() -> bool) -> Option<Solution> {
    bitmap::solution(&source.graph, &heuristic::one_round(&source.graph, grow(source)?, stop))
}

/// Offers each tree as it comes, and returns the best.
pub(super) fn improve(
    graph: &Graph,
    mut tree: Tree,
    (settings, threads): (Settings, usize),
    stop: &dyn Fn() -> bool,
    offer: &mut dyn FnMut(&Tree),
) -> Tree {
    for _ in (0..rounds(graph, threads)).take_while(|_| settings.uses(Technique::Heuristics) && !stop()) {
        let before = tree.cost;
        tree = heuristic::one_round(graph, tree, stop);
        if tree.cost == before {
            break;
        }
        offer(&tree);
    }
    tree
}

/// Whether a round takes seconds. The rounds then end early, since a draft and all other threads would wait for them.
pub(super) fn has_long_rounds(graph: &Graph) -> bool {
    graph.leaves().count() > FIRST_TREE_MOST_AWAITED_SITES
}

/// On one thread, the rounds delay the proof, and the first gains most.
fn rounds(graph: &Graph, threads: usize) -> usize {
    let per_round = FIRST_TREE_EDGES_PER_TERMINAL * graph.terminals().len();
    // The moves do little for sites, however many edges those have.
    let drops: usize = graph.leaves().map(|leaf| graph.neighbours(leaf).len()).sum();
    let lines = graph.edges().len().saturating_sub(drops);
    let Some(affordable) = lines.checked_div(per_round) else { return 0 };
    if threads > 1 { FIRST_TREE_MOST_ROUNDS } else { affordable.min(1) }
}

/// A drop serves one site, and a street all that it passes. At their own costs the drops would always look cheaper, so
/// too many streets are laid on purpose, and those that do not pay are pruned (journal/first-tree-with-drops.md).
fn construct(graph: &Graph) -> Option<Tree> {
    let (start, tolls) = (*graph.terminals().first()?, shortest_paths::tolls(graph));
    let tree = heuristic::grow(graph, start, |_, next| {
        let weight = if graph.is_leaf(next.vertex) { FIRST_TREE_DROP_WEIGHT } else { 1 };
        (next.cost - tolls[next.vertex as usize]).saturating_mul(weight)
    })?;
    // With a hub it has been pruned.
    Some(if Hub::of(graph).is_some() { tree } else { heuristic::with_branches_that_pay(graph, tree) })
}
