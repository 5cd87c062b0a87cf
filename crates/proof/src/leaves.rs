//! Shows that a terminal is a leaf of every optimal tree.
//!
//! A tree with two edges at the terminal could trade one of them for any cheaper walk between their far ends.

use crate::format::Leaf;
use crate::graph::Graph;
use crate::rejection::{ensure, rejection};
use crate::{Checked, Cost, Vertex};
use rustc_hash::FxHashMap;
use std::cmp::Reverse;
use std::collections::BinaryHeap;

type Costs = FxHashMap<Vertex, Cost>;

pub(crate) fn check(graph: &Graph, leaf: &Leaf) -> Checked {
    ensure!(graph.is_terminal(leaf.terminal), "vertex {} is no terminal", leaf.terminal);
    // Only between two of these is a cheap walk still to be shown.
    let mut open: Costs = graph.links(leaf.terminal).iter().copied().collect();
    for centre in &leaf.centres {
        ensure!(open.remove(centre).is_some(), "vertex {centre} is no open neighbour");
        let distances = distances(graph, *centre, &open)?;
        let farthest = distances.values().copied().max().unwrap_or(0);
        open.retain(|vertex, cost| distances[vertex] + farthest >= *cost);
    }
    ensure!(open.len() <= 1, "terminal {} may have several edges", leaf.terminal);
    Ok(())
}

/// From `source` to each of the `targets`, which must be nearer than its cost.
fn distances(graph: &Graph, source: Vertex, targets: &Costs) -> Checked<Costs> {
    let limit = targets.values().copied().max().unwrap_or(0);
    let (mut known, mut found) = (Costs::from_iter([(source, 0)]), Costs::default());
    let mut queue = BinaryHeap::from([Reverse((0, source))]);
    while found.len() < targets.len() {
        let Reverse((distance, vertex)) = queue.pop().ok_or_else(|| rejection!("a neighbour is too far"))?;
        if distance > known[&vertex] {
            continue;
        }
        if let Some(&cost) = targets.get(&vertex) {
            ensure!(distance < cost, "neighbour {vertex} is too far");
            found.insert(vertex, distance);
        }
        for &(next, cost) in graph.links(vertex) {
            let through = distance + cost;
            if through < limit && known.get(&next).is_none_or(|&before| through < before) {
                known.insert(next, through);
                queue.push(Reverse((through, next)));
            }
        }
    }
    Ok(found)
}
