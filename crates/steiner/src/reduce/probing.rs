//! When the instance is [probed](crate::probing).

use super::network::Network;
use super::piece::Piece;
use super::{Run, prizes};
use crate::Technique;
use crate::graph::Role;
use crate::probing::Scale;
use crate::tuning::{PROBE_LEAST_EDGES_PER_PLACE, PROBE_MOST_MEMBERS, PROBE_MOST_TERMINALS_PER_LEAF};

/// Changes only the whole instance, before any other reduction.
pub(crate) fn probe(piece: &mut Piece, run: Run) {
    let network = &piece.network;
    let leaves = network.terminals().filter(|&terminal| network.is_leaf(terminal)).count();
    let has_sites = leaves * PROBE_MOST_TERMINALS_PER_LEAF >= network.terminal_count();
    if !(network.is_the_instance && has_sites && run.settings.uses(Technique::Clauses)) || piece.is_solved() {
        return;
    }
    // A probe has no hold on sites with a long reach, and takes the longer the more of them share a vertex.
    let is_wide = |&site: &_| network.is_leaf(site) && 2 * network.links(site).len() > PROBE_MOST_MEMBERS;
    if 2 * network.terminals().filter(is_wide).count() > leaves {
        return;
    }
    if may_start_anywhere(network) && run.settings.uses(Technique::Rooting) {
        prizes::root(piece, run);
    }
    if !may_start_anywhere(&piece.network) {
        match piece.network.probe(Scale::default(), run) {
            Ok(has_changed) => _ = piece.best.take_if(|_| has_changed),
            Err(failure) => piece.bar(Technique::Clauses, failure, run),
        }
    }
}

/// Then no vertex is a dead end, and no probe is ever refuted.
pub(super) fn may_start_anywhere(network: &Network) -> bool {
    let most = PROBE_MOST_MEMBERS.max(network.edge_count() / PROBE_LEAST_EDGES_PER_PLACE);
    let places = |hub| network.links(hub).iter().filter(|link| !network.is_leaf(link.vertex)).count();
    network.terminals().any(|at| network.role(at) == Role::HangingHub && places(at) > most)
}
