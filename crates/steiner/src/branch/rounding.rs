//! Turns a fractional solution of a relaxation into a tree: shortest paths that prefer the edges
//! which it uses most, and then local search among those that it uses at all.

use super::Part;
use crate::bound::relaxation::Relaxation;
use crate::graph::Graph;
use crate::heuristic::{Tree, local_search, shortest_paths};
use rand::seq::IndexedRandom;
use rand_pcg::Pcg64Mcg;
use search::Context;

/// A tree within one part in this many of the cutoff is worth a local search on the whole graph.
const PROMISING: u64 = 500;

/// Returns the work, in the units of [`Relaxation::work`].
pub fn round(
    part: &Part,
    relaxation: &impl Relaxation,
    random: &mut Pcg64Mcg,
    context: &mut dyn Context,
) -> u64 {
    let used = relaxation.usage();
    let support = part.graph.with_edges(used.iter().map(|&(edge, _)| edge));
    let tree = support.terminals().choose(random).and_then(|&start| {
        shortest_paths::construct(&support, start, |_, next| {
            (64.0 * next.cost as f32 * (1.02 - used[next.edge as usize].1.min(1.0))) as u64
        })
    });
    let tree = tree.map(|tree| local_search(&support, tree, &|| context.interrupted()));
    300 * used.len() as u64 + tree.map_or(0, |tree| polish(part, &support, &tree, context))
}

/// Offers a tree of a `subgraph`, after a local search on the whole graph. Returns the work.
pub fn polish(part: &Part, subgraph: &Graph, tree: &Tree, context: &mut dyn Context) -> u64 {
    let graph = &part.graph;
    if tree.cost - tree.cost / PROMISING >= context.cutoff() {
        return 0;
    }
    if let Some(tree) = Tree::spanning(graph, &tree.vertices(subgraph)) {
        let tree = local_search(graph, tree, &|| context.interrupted());
        part.offer(&tree.vertices(graph), context);
    }
    100 * graph.edges().len() as u64
}
