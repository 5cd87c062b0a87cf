//! Contracts edges by the nearest special vertex test (Duin and Volgenant 1989), which covers the nearest
//! vertex and short link tests.
//!
//! Take a cut between two terminals. If a path between them through the cut's cheapest edge costs no more
//! than any other edge of the cut, a tree can trade its own crossing for that path. The cuts that are worth
//! trying are those that the edges of a minimum spanning tree define.

use super::network::Network;
use super::profit::Profits;
use super::terminal_distances::FAR;
use super::Run;
use crate::Technique;
use crate::graph::{EdgeId, Vertex};
use crate::heuristic::tree::DisjointSets;
use search::Cost;
use std::cmp::Reverse;
use std::collections::BinaryHeap;

/// The cut that an edge of a minimum spanning tree defines.
pub(super) struct Cut {
    pub edge: EdgeId,
    pub second_cheapest: Cost,
}

pub(super) fn reduce(network: &mut Network, run: Run) {
    let mut cuts = spanning_tree_cuts(network);
    let profits = if run.settings.uses(Technique::Profits) && super::knob(15, 1) == 1 { Profits::new(network, &cuts) } else { Profits::none(network) };
    let approaches = approaches(network, &profits);
    cuts.retain(|cut| {
        network.edge(cut.edge).is_some_and(|wire| {
            let [a, b] = wire.ends;
            let half = |end: Vertex, other: Vertex| {
                let Approach { stretch, previous, longest_edge } = approaches[end as usize];
                let stays_on_its_side = previous != other && longest_edge < cut.second_cheapest;
                if stays_on_its_side { stretch.saturating_sub(profits.passing(end, [previous, other])) } else { FAR }
            };
            half(a, b) + wire.cost + half(b, a) <= cut.second_cheapest
        })
    });
    // No trade takes away an edge of the spanning tree, so one optimum has all of these.
    for cut in cuts {
        network.contract_edge(cut.edge);
    }
}

/// A path from a terminal to a vertex.
#[derive(Clone, Copy)]
struct Approach {
    /// The most that its rest can cost after profits, wherever a tree last touches it.
    stretch: Cost,
    longest_edge: Cost,
    previous: Vertex,
}

fn approaches(network: &Network, profits: &Profits) -> Vec<Approach> {
    let mut approaches = vec![Approach { stretch: FAR, longest_edge: FAR, previous: 0 }; network.vertex_limit()];
    let mut is_settled = vec![false; network.vertex_limit()];
    let mut queue = BinaryHeap::new();
    for terminal in network.terminals() {
        approaches[terminal as usize] = Approach { stretch: 0, longest_edge: 0, previous: terminal };
        queue.push(Reverse((0, terminal)));
    }
    while let Some(Reverse((_, vertex))) = queue.pop() {
        if std::mem::replace(&mut is_settled[vertex as usize], true) {
            continue;
        }
        let from = approaches[vertex as usize];
        for link in network.links(vertex).iter().filter(|link| !is_settled[link.vertex as usize]) {
            let stretch = from.stretch.saturating_sub(profits.passing(vertex, [from.previous, link.vertex])) + link.cost;
            if stretch < approaches[link.vertex as usize].stretch {
                let longest_edge = from.longest_edge.max(link.cost);
                approaches[link.vertex as usize] = Approach { stretch, longest_edge, previous: vertex };
                queue.push(Reverse((stretch, link.vertex)));
            }
        }
    }
    approaches
}

/// Each edge of a minimum spanning tree, with the cost of the cheapest other edge across its cut.
pub(super) fn spanning_tree_cuts(network: &Network) -> Vec<Cut> {
    let mut edges: Vec<_> = network.edges().map(|(edge, wire)| (wire.cost, edge, wire.ends)).collect();
    edges.sort_unstable_by_key(|&(cost, ..)| cost);
    let mut sets = DisjointSets::new(network.vertex_limit());
    let mut in_tree = vec![false; network.edge_limit()];
    for &(_, edge, ends) in &edges {
        in_tree[edge as usize] = sets.join(ends);
    }
    let places = hang(network, &in_tree);
    let mut cheapest_chord = vec![FAR; network.vertex_limit()];
    // Each set is a subtree whose edges all have their chord, and is named by its top.
    let mut covered = DisjointSets::new(network.vertex_limit());
    for &(cost, _, ends) in edges.iter().filter(|&&(_, edge, _)| !in_tree[edge as usize]) {
        let [mut a, mut b] = ends.map(|end| covered.find(end));
        while a != b {
            if places[a as usize].depth < places[b as usize].depth {
                (a, b) = (b, a);
            }
            let Some((parent, _)) = places[a as usize].parent else { break };
            cheapest_chord[a as usize] = cost;
            covered.join([parent, a]);
            a = covered.find(a);
        }
    }
    places.iter().zip(cheapest_chord).filter_map(|(place, second_cheapest)| Some(Cut { edge: place.parent?.1, second_cheapest })).collect()
}

#[derive(Clone, Copy, Default)]
struct Place {
    depth: u32,
    parent: Option<(Vertex, EdgeId)>,
}

/// Roots the tree at a terminal.
fn hang(network: &Network, in_tree: &[bool]) -> Vec<Place> {
    let mut places = vec![Place::default(); network.vertex_limit()];
    let mut pending: Vec<Vertex> = network.terminals().take(1).collect();
    while let Some(vertex) = pending.pop() {
        let Place { depth, parent } = places[vertex as usize];
        for link in network.links(vertex) {
            if in_tree[link.edge as usize] && parent != Some((link.vertex, link.edge)) {
                places[link.vertex as usize] = Place { depth: depth + 1, parent: Some((vertex, link.edge)) };
                pending.push(link.vertex);
            }
        }
    }
    places
}
