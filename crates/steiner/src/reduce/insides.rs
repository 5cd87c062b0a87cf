//! Trims a site that lists all that lies within its reach to the rim of that.
//!
//! If every way to a neighbour passes another whose edge is no dearer, the site can hang from that one. An import lists
//! the inside wherever a plan might start there, and those edges can be 99 in 100 (journal/wide-reaches.md).

use super::Run;
use super::network::Network;
use crate::Technique;
use crate::graph::{Neighbour, Vertex};
use crate::tuning::{INSIDES_LEAST_SHARE, WIDE_SITES_MEAN_EDGES};
use search::Cost;

/// Only if that removes many edges. It deletes nothing else, so the network can still be probed.
pub(super) fn trim_if_many(network: &mut Network, run: Run) {
    let leaves = leaves_of(network);
    let drops: usize = leaves.iter().map(|&leaf| network.links(leaf).len()).sum();
    if !run.settings.uses(Technique::Dominance) || drops <= WIDE_SITES_MEAN_EDGES * leaves.len() {
        return;
    }
    let mut insides = Insides::new(network);
    let counts = leaves.iter().take_while(|_| !run.stopped()).map(|&leaf| insides.of(network, leaf).len());
    if counts.sum::<usize>() as f64 > INSIDES_LEAST_SHARE * network.edge_count() as f64 {
        network.trail.follow(Technique::Dominance);
        trim(network, run);
    }
    run.count(insides.work);
}

pub(super) fn trim(network: &mut Network, run: Run) {
    let (leaves, mut insides) = (leaves_of(network), Insides::new(network));
    let plain = network.terminals().find(|&at| !network.is_leaf(at));
    for &leaf in leaves.iter().take_while(|_| !run.stopped()) {
        let inner = insides.of(network, leaf);
        // Every way starts at a terminal that is no leaf, or that hangs elsewhere.
        let elsewhere = || leaves.iter().copied().find(|&other| !insides.touches(network, other));
        if let Some(anchor) = inner.first().and_then(|_| plain.or_else(elsewhere)) {
            network.trim_leaf(leaf, anchor, &inner);
        }
    }
    run.count(insides.work);
}

/// Those with the fewest edges come first.
pub(super) fn leaves_of(network: &Network) -> Vec<Vertex> {
    let mut leaves = Vec::from_iter(network.terminals().filter(|&at| network.is_leaf(at)));
    leaves.sort_by_key(|&leaf| network.links(leaf).len());
    leaves
}

struct Insides {
    /// Each vertex's neighbours that are no leaves, and where they begin. A point may be within reach of hundreds.
    streets: Vec<Vertex>,
    firsts: Vec<usize>,
    /// For each vertex, the last leaf that was seen to have an edge there, and its cost.
    drops: Vec<Option<(Vertex, Cost)>>,
    leaf: Vertex,
    work: u64,
}

impl Insides {
    fn new(network: &Network) -> Self {
        let (mut streets, mut firsts) = (Vec::new(), vec![0]);
        let is_leaf = Vec::from_iter(network.vertices().map(|vertex| network.is_leaf(vertex)));
        for vertex in network.vertices() {
            let links = if network.is_terminal(vertex) { &[] } else { network.links(vertex) };
            streets.extend(links.iter().map(|link| link.vertex).filter(|&next| !is_leaf[next as usize]));
            firsts.push(streets.len());
        }
        let work = 5 * network.edge_count() as u64;
        Self { streets, firsts, drops: vec![None; network.vertex_limit()], leaf: 0, work }
    }

    /// The edges that a leaf can do without.
    fn of(&mut self, network: &Network, leaf: Vertex) -> Vec<Neighbour> {
        let links = network.links(leaf);
        links.iter().for_each(|link| self.drops[link.vertex as usize] = Some((leaf, link.cost)));
        (self.leaf, self.work) = (leaf, self.work + 40 + 30 * links.len() as u64);
        let is_inner = |link: &&Neighbour| {
            let at = link.vertex as usize;
            let is_covered = |&next: &Vertex| self.drop_at(next).is_some_and(|cost| cost <= link.cost);
            !network.is_terminal(link.vertex)
                && self.streets[self.firsts[at]..self.firsts[at + 1]].iter().all(is_covered)
        };
        links.iter().filter(is_inner).copied().collect()
    }

    /// Of the last leaf.
    fn drop_at(&self, vertex: Vertex) -> Option<Cost> {
        self.drops[vertex as usize].filter(|&(leaf, _)| leaf == self.leaf).map(|(_, cost)| cost)
    }

    /// Whether another leaf may hang where the last one does.
    fn touches(&mut self, network: &Network, other: Vertex) -> bool {
        self.work += 20;
        network.links(other).iter().any(|link| self.drop_at(link.vertex).is_some())
    }
}

#[test]
fn sites_that_list_their_insides_keep_only_their_rims_and_are_still_probed() {
    use super::{History, Piece};
    use crate::evidence::Derivation;
    use crate::graph::{Edge, Graph, Role};
    // A road from the root, and sites that any 300 of its points in a row serve. Most sites have only one drop.
    let (points, toll) = (1000, 1_000_000);
    let mut edges = Vec::from_iter((1..points).map(|at| Edge { ends: [at - 1, at], cost: 10 }));
    for site in 0..500 {
        let places = if site < 200 { 1 + 3 * site..301 + 3 * site } else { site..site + 1 };
        edges.extend(places.map(|at| Edge { ends: [at, points + site], cost: toll }));
    }
    let (sites, history) = (points..points + 500, History::new(edges.len()));
    let graph = Graph::new(sites.end as usize, edges, sites.clone().chain([0]).collect())
        .with_roles(sites.clone().map(|site| (site, Role::Group)));
    let (derivation, trail) = Derivation::of_part(&graph, crate::Assurance::Verify).unwrap();
    let mut piece = Piece::new(Network::new(&graph, history.into(), trail), 0);
    piece.network.is_the_instance = true;
    let (stop, work) = (&false.into(), &0.into());
    let run = Run::new(crate::Settings::default(), stop, work);

    let mut trimmed = Network::new(&graph, piece.network.history.clone(), Default::default());
    trim_if_many(&mut trimmed, run);
    assert!(sites.take(200).all(|site| trimmed.links(site).len() == 2));

    super::probe(&mut piece, run);
    assert!(derivation.rejection().is_none());
    assert!(piece.network.edge_count() < 500, "{}", piece.network.edge_count());
    piece.snapshot();
    assert_eq!(piece.best.unwrap().cost, 500 * toll + 10 * 598);
}
