//! When the instance is [probed](crate::probing).

use super::network::Network;
use super::piece::Piece;
use super::prizes::may_start_anywhere;
use super::{Run, insides, prizes};
use crate::Technique;
use crate::graph::Role;
use crate::probing::Scale;
use crate::tuning::{
    PROBE_FEWEST_FAR_SITES, PROBE_FREE_EDGES, PROBE_GIANT_SITE_EDGES, PROBE_MOST_MEAN_DEGREE,
    PROBE_MOST_MEMBERS, PROBE_MOST_SAMPLED_SITES, PROBE_MOST_SITES_PER_KEPT, PROBE_MOST_TERMINALS_PER_LEAF,
    SITES_MOST_EDGES_EACH,
};

/// Comes before any other reduction. Only the whole instance is probed.
pub(crate) fn probe(piece: &mut Piece, run: Run) {
    insides::trim_if_many(&mut piece.network, run);
    let network = &piece.network;
    let leaves = network.terminals().filter(|&terminal| network.is_leaf(terminal)).count();
    let has_sites = leaves * PROBE_MOST_TERMINALS_PER_LEAF >= network.terminal_count();
    if !(network.is_the_instance && has_sites && run.settings.uses(Technique::Clauses)) || piece.is_solved() {
        return;
    }
    if leaves < PROBE_FEWEST_FAR_SITES
        && network.edge_count() > SITES_MOST_EDGES_EACH * leaves + PROBE_FREE_EDGES
    {
        return;
    }
    // A probe has no hold on sites with a long reach, and takes the longer the more of them share a vertex.
    let is_wide = |&site: &_| network.is_leaf(site) && 2 * network.links(site).len() > PROBE_MOST_MEMBERS;
    let sizes = network.terminals().filter(is_wide).map(|site| network.links(site).len());
    if 2 * network.terminals().filter(is_wide).count() > leaves
        || 2 * sizes.filter(|&edges| edges >= PROBE_GIANT_SITE_EDGES).skip(2).sum::<usize>()
            > network.edge_count()
        || is_dense(network)
        || !(network.has_lean_tolls || may_pay_tolls(network))
    {
        return;
    }
    if may_start_anywhere(network) && run.settings.uses(Technique::Rooting) && !prizes::root(piece, run) {
        return;
    }
    if !may_start_anywhere(&piece.network) {
        let mut scale = Scale::default();
        // There the clauses that add up pay, even if the windows do not.
        if leaves > PROBE_MOST_SAMPLED_SITES && piece.network.edge_count() < SITES_MOST_EDGES_EACH * leaves {
            scale.most_left = f64::MAX;
        }
        match piece.network.probe(scale, run) {
            Ok(has_changed) => _ = piece.best.take_if(|_| has_changed),
            Err(failure) => piece.bar(Technique::Clauses, failure, run),
        }
    }
}

/// A probe lives on the dead ends that it leaves, and here it would leave none.
fn is_dense(network: &Network) -> bool {
    let is_junction = |&vertex: &_| network.role(vertex) == Role::Junction;
    let ways = |vertex| network.links(vertex).iter().filter(|link| is_junction(&link.vertex)).count();
    let junctions = || network.vertices().filter(is_junction);
    junctions().map(ways).sum::<usize>() > PROBE_MOST_MEAN_DEGREE * junctions().count()
}

/// Each site of a kernel has a toll of more than a spanning tree of the streets, and the map's own tolls must cover those.
/// Groups in disguise may have only a small charge, and their kernel would be thrown away.
fn may_pay_tolls(network: &Network) -> bool {
    let (mut sites, mut tolls, mut streets) = (0, 0, 1);
    for vertex in network.vertices() {
        let links = network.links(vertex).iter().filter(|link| !network.is_leaf(link.vertex));
        let least = u128::from(links.map(|link| link.cost).min().unwrap_or(0));
        match network.role(vertex) {
            Role::Junction => streets += least,
            role if role.is_leaf() => (sites, tolls) = (sites + 1, tolls + least),
            _ => {}
        }
    }
    PROBE_MOST_SITES_PER_KEPT * (1 + tolls / streets) >= sites
}

#[test]
fn a_map_is_probed_only_if_it_is_sparse_and_its_tolls_can_pay_for_a_kernel() {
    use crate::graph::{Edge, Graph};
    // A ring of 40 junctions, each with a site and with streets to the next few.
    let is_probed = |span: u32, toll| {
        let steps = (0..40).flat_map(|from| (1..=span).map(move |step| [from, (from + step) % 40]));
        let drops = (0..80).map(|it| Edge { ends: [(it / 2 + it % 2) % 40, 40 + it / 2], cost: toll });
        let edges: Vec<_> = steps.map(|ends| Edge { ends, cost: 10 }).chain(drops).collect();
        let history = super::History::new(edges.len()).into();
        let graph =
            Graph::new(80, edges, (40..80).collect()).with_roles((40..80).map(|it| (it, Role::Group)));
        let network = Network::new(&graph, history, Default::default());
        !is_dense(&network) && may_pay_tolls(&network)
    };
    assert_eq!([is_probed(2, 400), is_probed(3, 400), is_probed(2, 20)], [true, false, false]);
}
