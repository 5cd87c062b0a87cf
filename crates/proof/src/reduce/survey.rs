//! Bottleneck distances between terminals: the least that the longest stretch from one terminal to the next
//! can be, on a way between two of them. Mehlhorn's (1988) Voronoi regions give them all in one pass.

use super::profits::Profits;
use crate::Graph;
use crate::rejection::ensure;
use crate::search::Detours;
use crate::sets::Sets;
use crate::{Checked, Cost, Vertex};
use radix_heap::RadixHeapMap;
use std::cmp::Reverse;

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
        let (nearest, mut spanning, mut is_free) = (nearest_terminals(graph), Vec::new(), false);
        for (vertex, &(near, from)) in (0..).zip(&nearest) {
            for &(next, cost) in graph.links(vertex) {
                let (far, to) = nearest[next as usize];
                is_free |= cost == 0;
                if from < to
                    && let Some(length) = near.checked_add(far).and_then(|both| both.checked_add(cost))
                {
                    spanning.push((length, from, to));
                }
            }
        }
        ensure!(!is_free, "an edge costs nothing");
        spanning.sort_unstable_by_key(|&(length, ..)| length);
        let mut joins = Sets::new(graph.vertex_count());
        spanning.retain(|&(length, from, to)| joins.join(from, to, length));
        Ok(Self { joins, spanning, graph: graph.clone(), is_current: true, profits: None, detours: None })
    }
}

/// With its distance, which is `Cost::MAX` if there is none.
fn nearest_terminals(graph: &Graph) -> Vec<(Cost, Vertex)> {
    let mut nearest = vec![(Cost::MAX, Vertex::MAX); graph.vertex_count()];
    let mut queue = RadixHeapMap::new();
    for terminal in graph.terminals() {
        nearest[terminal as usize] = (0, terminal);
        queue.push(Reverse(0), terminal);
    }
    while let Some((Reverse(reached), vertex)) = queue.pop() {
        let (best, terminal) = nearest[vertex as usize];
        for &(next, cost) in graph.links(vertex).iter().take_while(|_| best == reached) {
            let distance = Cost::saturating_add(reached, cost);
            if distance < nearest[next as usize].0 {
                nearest[next as usize] = (distance, terminal);
                queue.push(Reverse(distance), next);
            }
        }
    }
    nearest
}
