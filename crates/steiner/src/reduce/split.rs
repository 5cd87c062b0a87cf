//! Splits a network at its cut vertices, into the blocks of Hopcroft and Tarjan (1973).
//!
//! Every solution passes through a cut vertex that has terminals on both sides, and is a solution of each side.

use super::network::Network;
use crate::graph::{EdgeId, Vertex};

struct Visit {
    vertex: Vertex,
    next_link: usize,
    /// The earliest discovery that its subtree has an edge to.
    low: u32,
    holds_terminal: bool,
    /// How many edges were waiting for a block before its own.
    edges_before: usize,
}

/// Takes out the blocks that a solution must cross, if there are several. One that is most of the network
/// may stay. Blocks that lead to no terminal are deleted.
pub(super) fn split(network: &mut Network) -> Option<Vec<Network>> {
    let mut needed = Vec::new();
    for Block { top, edges, leads_to_terminal } in blocks(network) {
        if leads_to_terminal {
            network.make_terminal(top);
            needed.push((top, edges));
        } else {
            network.delete_block(top, &edges);
        }
    }
    // The last block holds the root, and is most often nearly all of the network.
    let (_, last) = needed.pop_if(|(_, last)| 2 * last.len() >= network.edge_count()).unwrap_or_default();
    let mut numbering = Vec::new();
    let copy = |(top, edges): &(Vertex, Vec<EdgeId>)| network.copy_block(*top, edges, &mut numbering);
    let copies: Vec<_> = needed.iter().map(copy).collect();
    if last.is_empty() && !copies.is_empty() {
        network.keep_only(&[]);
    } else if !copies.is_empty() {
        needed.iter().for_each(|(top, edges)| network.forget_block(*top, edges));
        network.trail.go_on_alone();
    }
    (!copies.is_empty()).then_some(copies)
}

struct Block {
    /// Its vertex nearest to the terminal where the search began.
    top: Vertex,
    edges: Vec<EdgeId>,
    leads_to_terminal: bool,
}

fn blocks(network: &Network) -> Vec<Block> {
    let Some(root) = network.terminals().next() else { return Vec::new() };
    let mut discovery = vec![0; network.vertex_limit()];
    let (mut clock, mut waiting, mut blocks) = (1, Vec::new(), Vec::new());
    discovery[root as usize] = clock;
    let mut path =
        vec![Visit { vertex: root, next_link: 0, low: clock, holds_terminal: true, edges_before: 0 }];
    while let Some(mut visit) = path.pop() {
        if let Some(link) = network.links(visit.vertex).get(visit.next_link) {
            visit.next_link += 1;
            let (vertex, seen) = (link.vertex, discovery[link.vertex as usize]);
            if seen == 0 {
                clock += 1;
                discovery[vertex as usize] = clock;
                let (holds_terminal, edges_before) = (network.is_terminal(vertex), waiting.len());
                path.extend([
                    visit,
                    Visit { vertex, next_link: 0, low: clock, holds_terminal, edges_before },
                ]);
                continue;
            }
            // Each edge is taken from its later end, the edge to the parent included.
            if seen < discovery[visit.vertex as usize] {
                waiting.push(link.edge);
                visit.low = visit.low.min(seen);
            }
            path.push(visit);
        } else if let Some(parent) = path.last_mut() {
            parent.low = parent.low.min(visit.low);
            parent.holds_terminal |= visit.holds_terminal;
            if visit.low >= discovery[parent.vertex as usize] {
                let edges = waiting.split_off(visit.edges_before);
                blocks.push(Block { top: parent.vertex, edges, leads_to_terminal: visit.holds_terminal });
            }
        }
    }
    blocks
}
