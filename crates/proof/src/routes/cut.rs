//! Checks a route cut. Each arc is lengthened by its weight, and closed if that is the whole margin. If no route is then
//! shorter than the site's limit plus the margin, every route within the limit has gained the margin.

use crate::format::RouteCut;
use crate::network::{FAR, Network};
use crate::rejection::ensure;
use crate::{Checked, Vertex};
use rustc_hash::FxHashMap;
use std::cmp::Reverse;
use std::collections::BinaryHeap;

/// A cut that holds for every plan of one network.
pub struct PassedCut {
    pub(super) cut: RouteCut,
    pub(super) network: u64,
}

impl PassedCut {
    pub fn cut(&self) -> &RouteCut {
        &self.cut
    }

    /// The caller answers for its routes.
    pub(super) fn if_well_formed(network: &Network, cut: RouteCut) -> Checked<Self> {
        let RouteCut { site, margin, ref weights } = cut;
        ensure!((site as usize) < network.points.len() && margin > 0, "a cut has no site, or no margin");
        ensure!(!network.point(site).is_root, "a cut's site is a root");
        ensure!(weights.is_sorted_by(|a, b| a.0 < b.0), "a cut's arcs are out of order");
        let is_proper =
            |&(arc, weight): &(u32, u32)| (arc as usize) < 2 * network.edges.len() && weight <= margin;
        ensure!(weights.iter().all(is_proper), "a cut has an arc or a weight that is out of range");
        Ok(Self { cut, network: network.fingerprint })
    }
}

/// What a search for routes walks on.
pub(super) trait Ways {
    /// Each arc that a plan can enter it by, with its tail and its length.
    fn ways_into(&self, vertex: Vertex) -> impl Iterator<Item = (u32, Vertex, u64)>;

    /// No plan has a shorter route to it.
    fn shortest(&self, vertex: Vertex) -> u64;
}

impl Ways for Network {
    fn ways_into(&self, vertex: Vertex) -> impl Iterator<Item = (u32, Vertex, u64)> {
        self.arcs_into(vertex).map(|arc| (arc, self.tail(arc), self.length(arc)))
    }

    fn shortest(&self, vertex: Vertex) -> u64 {
        self.point(vertex).shortest
    }
}

pub fn pass(network: &Network, cut: RouteCut) -> Checked<PassedCut> {
    let passed = PassedCut::if_well_formed(network, cut)?;
    let RouteCut { site, margin, ref weights } = passed.cut;
    let weight = |arc| weights.binary_search_by_key(&arc, |own| own.0).map_or(0, |index| weights[index].1);
    let limit = network.point(site).limit;
    // A route that is over the limit as it is need gain nothing, so only arcs of the others count.
    let corridor = (margin > 1).then(|| distances_to(network, site, limit, |_| Some(0)));
    let fits = |arc| {
        corridor.as_ref().is_none_or(|corridor| {
            let rest = corridor.get(&network.head(arc)).copied().unwrap_or(FAR);
            network.point(network.tail(arc)).shortest + network.length(arc) + rest <= limit
        })
    };
    let added = |arc| Some(weight(arc)).filter(|&weight| weight < margin && fits(arc));
    let reached = distances_to(network, site, limit + u64::from(margin) - 1, added);
    ensure!(reached.keys().all(|&vertex| !network.point(vertex).is_root), "a short route avoids a cut");
    Ok(passed)
}

/// From every vertex that could lie on a route of at most `longest`. Each arc is closed, or has a length `added`.
pub(super) fn distances_to(
    ways: &impl Ways,
    site: Vertex,
    longest: u64,
    added: impl Fn(u32) -> Option<u32>,
) -> FxHashMap<Vertex, u64> {
    let mut distances = FxHashMap::from_iter([(site, 0)]);
    let mut heap = BinaryHeap::from([Reverse((0, site))]);
    while let Some(Reverse((distance, vertex))) = heap.pop() {
        if distance > distances[&vertex] {
            continue;
        }
        for (arc, tail, length) in ways.ways_into(vertex) {
            let further = added(arc).map(|added| distance + length + u64::from(added));
            if let Some(further) = further.filter(|further| ways.shortest(tail) + further <= longest) {
                let known = distances.entry(tail).or_insert(u64::MAX);
                if further < *known {
                    *known = further;
                    heap.push(Reverse((further, tail)));
                }
            }
        }
    }
    distances
}
