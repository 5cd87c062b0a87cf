//! Dense city cores: many ways between manholes and buildings, all at nearly the same tariff.
//!
//! The costs are Duin's (1993) incidence weights, which defeat reductions. A core is reached only through its
//! town's exchange, so each is an independent part of the problem.

use super::places;
use crate::read::site::Demand;
use crate::towns::network::{Network, Route, Town};
use rand::Rng;
use rand::seq::SliceRandom;
use rand_distr::StandardNormal;
use rand_pcg::Pcg64;
use std::collections::BTreeSet;

/// For each step of hardness.
const BUILDINGS: usize = 16;
const MANHOLES: usize = 48;
const LINKS_PER_PLACE: usize = 6;
/// A link costs this much, and as much again for each building that it enters.
const TARIFF: f64 = 100.0;
const SPREAD: f64 = 5.0;

/// The first `count` towns get a core each.
pub fn add(network: &mut Network, count: usize, hardness: usize, random: &mut Pcg64) {
    // Junctions are numbered after the towns, so they move up to make room for the buildings.
    let (towns, buildings) = (network.towns.len(), count * hardness * BUILDINGS);
    for end in network.routes.iter_mut().flat_map(|route| &mut route.ends).filter(|end| **end >= towns) {
        *end += buildings;
    }
    for exchange in 0..count {
        let centre = network.towns[exchange].position;
        let mut members = vec![exchange];
        for number in 1..=hardness * BUILDINGS {
            let Town { id, name, .. } = &network.towns[exchange];
            let (id, name) = (format!("{id}-{number}"), format!("{name}, building {number}"));
            members.push(network.towns.len());
            network.towns.push(Town {
                id,
                name,
                position: places::near(centre, 0.3, random),
                demand: Some(Demand::Required),
            });
        }
        for _ in 0..hardness * MANHOLES {
            members.push(towns + buildings + network.junctions.len());
            network.junctions.push(places::near(centre, 0.3, random));
        }
        for ends in links(members.len(), random).into_iter().map(|link| link.map(|end| members[end])) {
            let entered = ends.iter().filter(|&&end| end < towns + buildings).count();
            let cost = TARIFF * (1 + entered) as f64 + SPREAD * random.sample::<f64, _>(StandardNormal);
            network.routes.push(Route { ends, cost: cost.round().max(1.0) as u64, ..Route::default() });
        }
    }
}

/// A connected random graph.
fn links(places: usize, random: &mut Pcg64) -> BTreeSet<[usize; 2]> {
    let mut order: Vec<usize> = (0..places).collect();
    order.shuffle(random);
    let mut links: BTreeSet<_> =
        (1..places).map(|next| sorted([order[random.random_range(0..next)], order[next]])).collect();
    while links.len() < (LINKS_PER_PLACE * places).min(places * (places - 1) / 2) {
        let link = [(); 2].map(|()| random.random_range(0..places));
        if link[0] != link[1] {
            links.insert(sorted(link));
        }
    }
    links
}

fn sorted([a, b]: [usize; 2]) -> [usize; 2] {
    [a.min(b), a.max(b)]
}
