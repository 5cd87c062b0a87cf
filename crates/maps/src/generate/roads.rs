//! The roads along which cable may be laid, and what it costs in euros.

use crate::Budget;
use crate::earth::{self, Position};
use crate::towns::network::{Network, Route};
use crate::towns::propose;
use disjoint::DisjointSet;
use rand::Rng;
use rand_pcg::Pcg64;

/// The share of the other links between neighbours that are roads, beyond those that connect the country.
/// It gives about three roads at a junction, as real networks have.
const EXTRA_ROADS: f64 = 0.27;
const DIGGING_PER_KM: std::ops::Range<f64> = 30_000.0..50_000.0;
/// Digging is priced in whole steps, and a duct has one price for any stretch, so ties are common.
const TARIFF_STEP: u64 = 5_000;
const DUCT_RENT: u64 = 2_000;
/// Each city has ducts to this many of the nearest larger ones.
const DUCTS_PER_CITY: usize = 2;

pub fn lay(network: &mut Network, cities: usize, random: &mut Pcg64) {
    let positions: Vec<Position> = network.positions().collect();
    propose::routes(network, false, 1.0, &Budget::unlimited()).expect("nothing stops it");
    network.scale = Default::default();
    // Short links are the likeliest to be roads.
    network.routes.sort_by_cached_key(|route| (route.cost as f64 * random.random_range(1.0..2.0)) as u64);
    let mut joined = DisjointSet::with_len(positions.len());
    let long = network.routes.get(network.routes.len() * 99 / 100).map_or(0, |route| route.cost);
    network.routes.retain(|route| {
        joined.join(route.ends[0], route.ends[1]) || route.cost < long && random.random_bool(EXTRA_ROADS)
    });
    for route in &mut network.routes {
        let [from, to] = route.ends.map(|end| positions[end]);
        let digging = earth::kilometres(from, to) * random.random_range(DIGGING_PER_KM);
        route.cost = (digging as u64 + 1).next_multiple_of(TARIFF_STEP);
    }
    add_ducts(&mut network.routes, &positions, cities);
}

/// A duct follows the cheapest roads between two cities.
fn add_ducts(routes: &mut [Route], positions: &[Position], cities: usize) {
    let mut routes_at = vec![vec![]; positions.len()];
    for (index, route) in routes.iter().enumerate() {
        route.ends.iter().for_each(|&end| routes_at[end].push(index));
    }
    for city in 1..cities {
        let mut larger: Vec<usize> = (0..city).collect();
        larger.sort_by_cached_key(|&other| earth::kilometres(positions[city], positions[other]) as u64);
        for &other in larger.iter().take(DUCTS_PER_CITY) {
            let onward = |&place: &usize| {
                let step = |&index: &usize| {
                    (routes[index].ends[0] + routes[index].ends[1] - place, routes[index].cost)
                };
                routes_at[place].iter().map(step).collect::<Vec<_>>()
            };
            let (path, _) =
                pathfinding::prelude::dijkstra(&city, onward, |&place| place == other).unwrap_or_default();
            for stretch in path.windows(2) {
                for &index in
                    routes_at[stretch[0]].iter().filter(|index| routes_at[stretch[1]].contains(index))
                {
                    routes[index].cost = DUCT_RENT;
                }
            }
        }
    }
}
