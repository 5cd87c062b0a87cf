//! Checks a route cut, by a search for a route that keeps the site's limit and is lighter than the margin.

use crate::format::RouteCut;
use crate::network::Network;
use crate::rejection::ensure;
use crate::{Checked, Vertex};
use rustc_hash::FxHashMap;
use std::cmp::Reverse;
use std::collections::BinaryHeap;

/// A search may come to each vertex once for each weight below the margin.
const MOST_MARGIN: u32 = 64;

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
        ensure!(margin <= MOST_MARGIN, "a cut's margin is too large");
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
    let reached = light_ways_to(network, site, network.point(site).limit, margin, weight);
    ensure!(reached.keys().all(|&vertex| !network.point(vertex).is_root), "a short route avoids a cut");
    Ok(passed)
}

/// The shortest way that is lighter than the margin, from every vertex that could lie on a route of at most `longest`.
///
/// Ways are tried from the lightest up, so one is of use only if it is shorter than all before it from its vertex.
pub(super) fn light_ways_to(
    ways: &impl Ways,
    site: Vertex,
    longest: u64,
    margin: u32,
    weight: impl Fn(u32) -> u32,
) -> FxHashMap<Vertex, u64> {
    let (mut distances, mut heap) = (FxHashMap::default(), BinaryHeap::from([Reverse((0, 0, site))]));
    while let Some(Reverse((borne, distance, vertex))) = heap.pop() {
        let known = distances.entry(vertex).or_insert(u64::MAX);
        if distance >= *known {
            continue;
        }
        *known = distance;
        for (arc, tail, length) in ways.ways_into(vertex) {
            let further = distance + length;
            if ways.shortest(tail) + further <= longest
                && distances.get(&tail).is_none_or(|&known| further < known)
                && let heavier = borne + weight(arc)
                && heavier < margin
            {
                heap.push(Reverse((heavier, further, tail)));
            }
        }
    }
    distances
}
