//! A *penalty* is an edge that costs more than all cheaper ones and all prizes together, or is dearer than such an edge. If
//! the others make a plan, no optimum has it, so it need not raise the tolls.

use super::Sites;
use crate::graph::{Edge, Graph, capped_sum};

/// The file with loops in place of its penalties, for each cost at which those may begin. The lowest is first.
pub(super) fn left_out<'a>(file: &'a Graph, sites: &Sites) -> impl Iterator<Item = Graph> + use<'a> {
    let proper = file.edges().iter().filter(|edge| edge.ends[0] != edge.ends[1]);
    let mut edges = Vec::from_iter(proper.map(|&Edge { ends: [a, b], cost }| ([a.min(b), a.max(b)], cost)));
    // Of parallel edges only the cheapest counts.
    edges.sort_unstable();
    edges.dedup_by_key(|edge| edge.0);
    edges.sort_unstable_by_key(|edge| edge.1);
    let mut sum = capped_sum(sites.prizes.iter().map(|prize| prize.cost));
    let limits = edges.into_iter().map(|edge| edge.1).filter(move |&cost| {
        let before = sum;
        sum = capped_sum([sum, cost]);
        cost > before
    });
    limits.map(|limit| {
        let kept =
            |&edge: &Edge| if edge.cost < limit { edge } else { Edge { ends: [edge.ends[0]; 2], cost: 0 } };
        Graph::new(file.vertex_count(), file.edges().iter().map(kept).collect(), file.terminals().to_vec())
    })
}
