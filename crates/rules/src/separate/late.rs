//! The sites that the LP seems to serve too late, each with by how much. Those that are no later than one beyond them are left out.

use crate::network::{FAR, Frontier, NONE, Network, Vertex};
use crate::tuning::SUPPORT;
use std::collections::BinaryHeap;

/// Each vertex's route and its parent, and the order in which they got those.
struct Routes {
    known: Vec<(i64, Vertex)>,
    order: Vec<(i64, Vertex)>,
}

/// Along the links that are used more than the threshold.
pub fn along_shortest_routes(network: &Network, values: &[f64], threshold: f64) -> Vec<(Vertex, i64)> {
    let (mut routes, mut frontier) = (Routes::new(network), Frontier::of(0..network.roots));
    while let Some((route, vertex)) = frontier.pop() {
        if route > routes.known[vertex as usize].0 {
            continue;
        }
        routes.order.push((route, vertex));
        for &id in network.ways_out(vertex).iter().filter(|&&id| values[id as usize] > threshold) {
            let link = network.link(id);
            let further = route + i64::from(link.length);
            if further < routes.known[link.head as usize].0 {
                routes.known[link.head as usize] = (further, vertex);
                frontier.push(network, further, link.head);
            }
        }
    }
    routes.latest(network)
}

/// At each corner it prefers the links that are used most. So it finds the sites that are late by one route in two.
pub fn in_random_forest(network: &Network, values: &[f64], seed: u64) -> Vec<(Vertex, i64)> {
    let (mut routes, mut heap, mut whole) = (Routes::new(network), BinaryHeap::new(), Vec::new());
    routes.order.extend((0..network.roots).map(|root| (0, root)));
    for done in 0.. {
        while routes.order.len() == done
            && let Some(id) = whole.pop().or_else(|| heap.pop().map(|(_, id)| id))
        {
            let link = network.link(id);
            if routes.known[link.head as usize].0 == FAR {
                let route = routes.known[link.tail as usize].0 + i64::from(link.length);
                routes.known[link.head as usize] = (route, link.tail);
                routes.order.push((route, link.head));
            }
        }
        let Some(&(_, vertex)) = routes.order.get(done) else { break };
        let is_corner = network.ways_in(vertex).len() != 2;
        for &id in network.ways_out(vertex) {
            let luck =
                || if is_corner { (search::mix(seed ^ u64::from(id)) % 1024) as f64 / 1024.0 } else { 1.0 };
            match values[id as usize] {
                value if value > 1.0 - SUPPORT => whole.push(id),
                value if value > SUPPORT => heap.push(((value * luck()).to_bits(), id)),
                _ => {}
            }
        }
    }
    // In free duct a cycle can feed a whole valley for many rounds. Its sites have no route at all.
    let is_stranded =
        |&site: &Vertex| routes.known[site as usize].0 == FAR && network.point(site).is_required;
    let stranded =
        Vec::from_iter(network.sites().filter(is_stranded).map(|site| (site, network.point(site).shortest)));
    [routes.latest(network), stranded].concat()
}

impl Routes {
    fn new(network: &Network) -> Self {
        let mut known = vec![(FAR, NONE); network.points.len()];
        known[..network.roots as usize].fill((0, NONE));
        Self { known, order: Vec::new() }
    }

    fn latest(self, network: &Network) -> Vec<(Vertex, i64)> {
        let (Self { known, order }, mut sites) = (self, Vec::new());
        let mut beyond = vec![0; known.len()];
        let is_final =
            |&(route, vertex): &(i64, Vertex)| route == known[vertex as usize].0 && !network.is_root(vertex);
        for (_, vertex) in order.into_iter().rev().filter(is_final) {
            let (route, parent) = known[vertex as usize];
            let lateness = route - network.point(vertex).limit;
            if lateness > beyond[vertex as usize] {
                sites.push((vertex, lateness));
            }
            beyond[parent as usize] = beyond[parent as usize].max(beyond[vertex as usize]).max(lateness);
        }
        sites
    }
}

#[test]
fn a_site_that_only_a_cycle_feeds_is_tried() {
    let text = "SECTION Graph\nNodes 4\nEdges 4\nE 1 2 9\nE 2 3 0\nE 3 4 0\nE 4 2 0\nEND\n\
        SECTION Terminals\nTerminals 1\nRootP 1\nT 4\nEND\nSECTION Routes\nLimit 9\nL 1\nL 1\nL 1\nL 1\nEND\nEOF\n";
    let file = steiner::Instance::read(text.as_bytes()).unwrap();
    let network = Network::new(&file, file.routes().unwrap());
    let mut values = vec![1.0; network.links.len()];
    assert_eq!(in_random_forest(&network, &values, 0), []);
    values[network.ways_out(0)[0] as usize] = 0.0;
    assert_eq!(in_random_forest(&network, &values, 0), [(network.sites().next().unwrap(), 2)]);
}
