//! Contracts edges by the nearest special vertex test (Duin and Volgenant 1989), which covers the nearest
//! vertex and short link tests.
//!
//! Take a cut between two terminals. If a path between them through the cut's cheapest edge costs no more
//! than any other edge of the cut, a tree can trade its own crossing for that path. The cuts that are worth
//! trying are those that the edges of a minimum spanning tree define.

use super::Run;
use super::network::Network;
use super::terminal_distances::{FAR, nearest_terminals};
use crate::disjoint_sets::DisjointSets;
use crate::graph::{EdgeId, Vertex};
use rayon::slice::ParallelSliceMut;
use search::Cost;

pub(super) fn reduce(network: &mut Network, run: Run) {
    let (nearest, mut cuts) = rayon::join(|| nearest_terminals(network), || spanning_tree_cuts(network));
    cuts.retain(|&(edge, second_cheapest)| {
        network.edge(edge).is_some_and(|wire| {
            let [a, b] = [nearest[wire.ends[0] as usize], nearest[wire.ends[1] as usize]];
            a.terminal != b.terminal && a.distance + wire.cost + b.distance <= second_cheapest
        })
    });
    // A contraction crosses no other tree edge's cut and lengthens no path, so one analysis serves for all.
    for (edge, _) in cuts.into_iter().take_while(|_| !run.stopped()) {
        network.contract_edge(edge);
    }
}

/// Each edge of a minimum spanning tree, with the cost of the cheapest other edge across its cut.
pub(super) fn spanning_tree_cuts(network: &Network) -> Vec<(EdgeId, Cost)> {
    let mut edges: Vec<_> = network.edges().map(|(edge, wire)| (wire.cost, edge, wire.ends)).collect();
    edges.par_sort_unstable_by_key(|&(cost, ..)| cost);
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
        let (mut a, mut b) = (covered.find(ends[0]), covered.find(ends[1]));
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
    places.iter().zip(cheapest_chord).filter_map(|(place, chord)| Some((place.parent?.1, chord))).collect()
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
