//! Bottleneck distances between terminals: the least that the longest stretch from one terminal to the next
//! can be, on a way between two of them. Mehlhorn's (1988) Voronoi regions give them all in one pass.

use super::profits::Profits;
use crate::Graph;
use crate::rejection::ensure;
use crate::search::Detours;
use crate::sets::Sets;
use crate::{Checked, Cost, Vertex};
use std::cmp::Reverse;
use std::collections::BinaryHeap;

/// It lasts only while edges are deleted and vertices bypassed, so its terminals are the piece's.
#[derive(Clone)]
pub(super) struct Survey {
    pub joins: Sets,
    /// The stretches that made those, shortest first: a length and two terminals.
    pub spanning: Vec<(Cost, Vertex, Vertex)>,
    /// The graph as it was. A cheaper tree there disproves an optimum just as well.
    pub graph: Graph,
    /// Whether the ways still exist. If not, they existed in a graph with the same optimum, which is enough
    /// to show that a tree is not optimal, but not to trade it for an equal one.
    pub is_current: bool,
    pub profits: Option<Profits>,
    pub detours: Option<Detours>,
}

impl Survey {
    pub fn new(graph: &Graph) -> Checked<Self> {
        ensure!(graph.edges().all(|(_, cost)| cost > 0), "an edge costs nothing");
        let nearest = nearest_terminals(graph);
        let crossing = |([a, b], cost): ([Vertex; 2], Cost)| {
            let ((near, from), (far, to)) = (nearest[a as usize]?, nearest[b as usize]?);
            (from != to).then_some((near.checked_add(far)?.checked_add(cost)?, from, to))
        };
        let mut spanning: Vec<_> = graph.edges().filter_map(crossing).collect();
        spanning.sort_unstable_by_key(|&(length, ..)| length);
        let mut joins = Sets::new(graph.vertex_count());
        spanning.retain(|&(length, from, to)| joins.join(from, to, length));
        Ok(Self { joins, spanning, graph: graph.clone(), is_current: true, profits: None, detours: None })
    }
}

fn nearest_terminals(graph: &Graph) -> Vec<Option<(Cost, Vertex)>> {
    let mut nearest = vec![None; graph.vertex_count()];
    let mut queue = BinaryHeap::new();
    for terminal in graph.terminals() {
        nearest[terminal as usize] = Some((0, terminal));
        queue.push(Reverse((0, terminal)));
    }
    while let Some(Reverse((reached, vertex))) = queue.pop() {
        let Some((_, terminal)) = nearest[vertex as usize].filter(|&(best, _)| best == reached) else {
            continue;
        };
        for &(next, cost) in graph.links(vertex) {
            if let Some(distance) = Cost::checked_add(reached, cost)
                && nearest[next as usize].is_none_or(|(best, _)| distance < best)
            {
                nearest[next as usize] = Some((distance, terminal));
                queue.push(Reverse((distance, next)));
            }
        }
    }
    nearest
}
