//! Turns a fractional solution of a relaxation into a tree: shortest paths that prefer the edges
//! which it uses most, and then local search among those that it uses at all.

use super::Part;
use super::elite::Member;
use crate::bound::relaxation::Relaxation;
use crate::graph::Graph;
use crate::heuristic::{Tree, local_search, shortest_paths};
use crate::tuning::PROMISING_TREE_MARGIN;
use rand::seq::IndexedRandom;
use rand_pcg::Pcg64Mcg;
use search::Context;

/// Offers the tree if it is the best yet, and returns it. It adds to `work`, in the units of [`Relaxation::work`].
pub fn round(
    part: &Part,
    relaxation: &impl Relaxation,
    random: &mut Pcg64Mcg,
    work: &mut u64,
    context: &mut dyn Context,
) -> Option<Member> {
    let used = relaxation.usage();
    *work += 300 * used.len() as u64 + 1;
    let support = part.graph.with_edges(used.iter().map(|&(edge, _)| edge));
    let tree = shortest_paths::construct(&support, *support.terminals().choose(random)?, |_, next| {
        (64.0 * next.cost as f32 * (1.02 - used[next.edge as usize].1.min(1.0))) as u64
    })?;
    let tree = local_search(&support, tree, &|| context.interrupted());
    polish(part, &support, &tree, work, context)
}

/// The same for a tree of a `subgraph`. If it is promising, it gets a local search on the whole graph.
fn polish(
    part: &Part,
    subgraph: &Graph,
    tree: &Tree,
    work: &mut u64,
    context: &mut dyn Context,
) -> Option<Member> {
    let (graph, vertices) = (&part.graph, tree.vertices(subgraph));
    if tree.cost - tree.cost / PROMISING_TREE_MARGIN >= context.cutoff() {
        return Some(Member { cost: tree.cost, vertices });
    }
    *work += 100 * graph.edges().len() as u64;
    let tree = local_search(graph, Tree::spanning(graph, &vertices)?, &|| context.interrupted());
    let vertices = tree.vertices(graph);
    part.offer(&vertices, context);
    Some(Member { cost: tree.cost, vertices })
}
