//! The fewest non-terminals that any tree has, as `crates/proof/spec/certificate.md` defines the count.
//!
//! The checker works it out for itself. If this one is higher, the bounds that rest on it are rejected.

use crate::disjoint_sets::DisjointSets;
use crate::graph::{Graph, Vertex};
use crate::tuning::COUNT_MOST_STEPS_PER_EDGE;
use rustc_hash::{FxHashMap, FxHashSet};
use search::flaws::{Flaw, is_planted};

/// Terminals that edges join act as one group. Each non-terminal of a tree but the first is next to an earlier one, or
/// shares some groups with one, and only its other groups can be new.
pub fn least_non_terminals(graph: &Graph) -> u32 {
    let mut sets = DisjointSets::new(graph.vertex_count());
    let inner = graph.edges().iter().filter(|edge| edge.ends.iter().all(|&end| graph.is_terminal(end)));
    let groups = graph.terminals().len() - inner.filter(|edge| sets.join(edge.ends)).count();
    if groups < 2 {
        return 0;
    }
    let mut groups_of = FxHashMap::<Vertex, FxHashSet<Vertex>>::default();
    let mut members_of = FxHashMap::<Vertex, Vec<Vertex>>::default();
    for &terminal in graph.terminals() {
        let group = sets.find(terminal);
        for next in graph.neighbours(terminal).iter().filter(|next| !graph.is_terminal(next.vertex)) {
            if groups_of.entry(next.vertex).or_default().insert(group) {
                members_of.entry(group).or_default().push(next.vertex);
            }
        }
    }
    let steps: usize = members_of.values().map(|members| members.len() * members.len()).sum();
    let overlap = |vertex: Vertex| {
        if graph.neighbours(vertex).iter().any(|next| !graph.is_terminal(next.vertex)) {
            return 0;
        } else if steps > COUNT_MOST_STEPS_PER_EDGE * graph.edges().len() {
            return 1;
        }
        let mut shared = FxHashMap::<Vertex, usize>::default();
        for &other in groups_of[&vertex].iter().flat_map(|group| &members_of[group]) {
            *shared.entry(other).or_default() += 1;
        }
        shared.remove(&vertex);
        shared.into_values().min().unwrap_or(0)
    };
    let (overlaps, mut gains): (Vec<_>, Vec<_>) = groups_of
        .iter()
        .map(|(&vertex, own)| (overlap(vertex), own.len()))
        .map(|(old, all)| (old, all - old))
        .unzip();
    gains.sort_unstable_by(|a, b| b.cmp(a));
    let mut reached = overlaps.into_iter().max().unwrap_or(0);
    let enough = gains.iter().position(|gain| {
        reached += gain;
        reached >= groups
    });
    enough.map_or(gains.len(), |last| last + 1) as u32 + u32::from(is_planted(Flaw::CountTooHigh))
}
