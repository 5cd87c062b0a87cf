//! Tests that look at one vertex's edges (Beasley 1984; Duin and Volgenant 1989).

use super::network::Network;
use crate::graph::Vertex;

/// Visits every vertex that has changed, until none has.
pub(super) fn reduce(network: &mut Network) {
    while let Some(vertex) = network.next_touched() {
        if network.is_terminal(vertex) {
            reduce_terminal(network, vertex);
            continue;
        }
        match *network.links(vertex) {
            [only] => network.delete_edge(only.edge),
            [first, second] => network.replace_vertex(vertex, &[[first, second]]),
            _ => {}
        }
    }
}

/// A terminal needs its only edge, and may as well use a cheapest edge that leads to another terminal.
fn reduce_terminal(network: &mut Network, terminal: Vertex) {
    let links = network.links(terminal);
    if let Some(cheapest) = links.iter().min_by_key(|link| (link.cost, !network.is_terminal(link.vertex)))
        && network.terminal_count() > 1
        && (links.len() == 1 || network.is_terminal(cheapest.vertex))
    {
        network.contract_edge(cheapest.edge);
    }
}
