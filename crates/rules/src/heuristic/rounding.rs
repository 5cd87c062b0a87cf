//! From a guide to a forest, which need not keep the rule.

use crate::forest::Forest;
use crate::network::{LinkId, NONE, Network, Vertex};
use std::cmp::Reverse;
use std::collections::BinaryHeap;
use steiner::graph::EdgeId;

/// Uses each of these edges wholly, in either direction, and leaves out whatever they do not touch.
pub fn guide_of_edges(network: &Network, edges: &[EdgeId]) -> Vec<f64> {
    let mut guide = Vec::from_iter(network.links.iter().map(|link| f64::from(link.tail == NONE)));
    for link in edges.iter().flat_map(|&edge| network.links_of_edge(edge)) {
        guide[link as usize] = 1.0;
        guide[network.absence(network.link(link).head) as usize] = 0.0;
    }
    guide
}

/// How much of the link's edge is used, in either direction.
pub fn share(network: &Network, guide: &[f64], link: LinkId) -> f64 {
    let back = guide.get(network.link(link).reverse as usize).copied().unwrap_or(0.0);
    (guide[link as usize] + back).min(1.0)
}

/// Prim's algorithm goes on from the forest, on the most used links and then the cheapest. It may miss a site that must be served.
pub fn round(network: &Network, guide: &[f64], mut forest: Forest) -> Forest {
    const GRADES: f64 = 64.0;
    let rank = |&link: &LinkId| {
        let used = guide[link as usize] + share(network, guide, link) / 4.0;
        ((GRADES * used).round() as u32, Reverse(network.link(link).cost), link)
    };
    let begun = (0..network.points.len() as Vertex).filter(|&vertex| forest.has(network, vertex));
    let mut heap = BinaryHeap::from_iter(begun.flat_map(|vertex| network.ways_out(vertex)).map(rank));
    while let Some((.., link)) = heap.pop() {
        let head = network.link(link).head;
        let is_unwanted = network.point(head).is_site() && guide[network.absence(head) as usize] > 0.5;
        if !forest.has(network, head) && (!is_unwanted || network.point(head).is_required) {
            forest.chosen[head as usize] = link;
            let onward =
                network.ways_out(head).iter().filter(|&&link| !forest.has(network, network.link(link).head));
            heap.extend(onward.map(rank));
        }
    }
    forest.pruned(network)
}
