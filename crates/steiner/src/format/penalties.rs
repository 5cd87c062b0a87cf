//! A *penalty* is an edge or a prize that costs more than all cheaper ones together, or is no cheaper than such a one. If
//! some plan pays none, no optimum does, so they need not raise the tolls.

use super::{Prize, Sites};
use crate::graph::{Edge, Graph, capped_sum};

/// The file with loops in place of those edges and terminals in place of those prizes, for each cost at which they may
/// begin. The lowest is first.
pub(super) fn left_out(file: &Graph, sites: &Sites) -> impl Iterator<Item = (Graph, Sites)> {
    let proper = file.edges().iter().filter(|edge| edge.ends[0] != edge.ends[1]);
    let mut edges = Vec::from_iter(proper.map(|&Edge { ends: [a, b], cost }| ([a.min(b), a.max(b)], cost)));
    // Of parallel edges only the cheapest counts.
    edges.sort_unstable();
    edges.dedup_by_key(|edge| edge.0);
    let prizes = sites.prizes.iter().map(|prize| prize.cost);
    let mut costs = Vec::from_iter(edges.into_iter().map(|edge| edge.1).chain(prizes));
    costs.sort_unstable();
    let mut sum = 0;
    costs.retain(|&cost| {
        let before = sum;
        sum = capped_sum([sum, cost]);
        cost > before
    });
    costs.shrink_to_fit();
    costs.into_iter().map(|limit| {
        let kept =
            |&edge: &Edge| if edge.cost < limit { edge } else { Edge { ends: [edge.ends[0]; 2], cost: 0 } };
        let is_kept = |prize: &&Prize| prize.cost < limit;
        let won = sites.prizes.iter().filter(|prize| !is_kept(prize)).map(|prize| prize.site);
        let terminals = file.terminals().iter().copied().chain(won).collect();
        let prizes = sites.prizes.iter().filter(is_kept).cloned().collect();
        (
            Graph::new(file.vertex_count(), file.edges().iter().map(kept).collect(), terminals),
            Sites { roots: sites.roots.clone(), prizes, groups: sites.groups.clone() },
        )
    })
}
