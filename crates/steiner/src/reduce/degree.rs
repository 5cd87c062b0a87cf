//! Tests that look at one vertex's edges (Beasley 1984; Duin and Volgenant 1989).

use super::Run;
use super::network::Network;
use crate::graph::Vertex;
use crate::tuning::HUB_DEGREE;
use proof::format::Cases;

/// Visits every vertex that has changed, until none has.
pub(super) fn reduce(network: &mut Network, run: Run) {
    let mut allowance = HUB_DEGREE * network.edge_count();
    while !run.stopped()
        && let Some(vertex) = network.next_touched()
    {
        let is_terminal = network.is_terminal(vertex);
        match *network.links(vertex) {
            ref links if is_terminal && links.len() > HUB_DEGREE => {
                if let Some(left) = allowance.checked_sub(links.len()) {
                    allowance = left;
                    reduce_terminal(network, vertex);
                }
            }
            _ if is_terminal => reduce_terminal(network, vertex),
            [only] => network.delete_edge(only.edge),
            [first, second] => {
                _ = network.replace_vertex(vertex, &[[first, second]], || Some(Cases::passes()))
            }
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
