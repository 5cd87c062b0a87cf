//! The bottleneck Steiner distance test (Duin and Volgenant 1989).
//!
//! Cut a walk between an edge's ends into stretches at its terminals. If no stretch costs more than the edge,
//! one of them mends any tree from which the edge is taken.

use super::network::Network;
use super::terminal_distances::TerminalDistances;

pub(super) fn reduce(network: &mut Network) {
    let distances = TerminalDistances::new(network);
    let backbone = distances.backbone(network);
    // A tie counts only if the walk outlives the edge: it has just cheaper edges and those of the backbone.
    let needless: Vec<_> = network
        .edges()
        .filter(|&(edge, wire)| {
            let [a, b] = wire.ends;
            !backbone[edge as usize] && distances.bottleneck(a, b, wire.cost, wire.cost + 1) <= wire.cost
        })
        .map(|(edge, _)| edge)
        .collect();
    for edge in needless {
        network.delete_edge(edge);
    }
}
