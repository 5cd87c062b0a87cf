//! Rounds an LP's values without leaving the links that they use. The latest sites are *pinned* to routes that are in
//! time, and the rest is rounded again round those.

use super::graft::follow;
use super::rounding::{round, share};
use crate::crew::Stop;
use crate::forest::Forest;
use crate::network::{FAR, Frontier, LinkId, NONE, Network, Vertex};
use crate::tuning::{MOST_LABELS, PINNING_ROUNDS, SUPPORT, TURNING_PRICE};
use rustc_hash::FxHashMap;
use std::cmp::Reverse;
use std::collections::BinaryHeap;

/// Sites that those links cannot serve in time stay late.
pub fn round_in_time(network: &Network, guide: &[f64], seed: u64, stop: &Stop) -> Forest {
    let (mut pinned, mut shortest) = (Forest::empty(network), shortest_in_use(network, guide));
    let (mut forest, mut pinned_routes) = (round(network, guide, pinned.clone()), pinned.routes(network));
    let price = |link: LinkId| {
        let luck = 0.5 + (search::mix(seed ^ u64::from(link)) % 1024) as f64 / 1024.0;
        let lack = 1.0 - share(network, guide, link) + TURNING_PRICE * (1.0 - guide[link as usize]);
        if guide[link as usize] > 1.0 - SUPPORT {
            0
        } else {
            (network.link(link).cost as f64 * lack * luck) as u64
        }
    };
    for turn in (0..PINNING_ROUNDS).take_while(|_| !stop.is_set()) {
        let (routes, mut quotas) = (forest.routes(network), vec![1 + turn / 2; network.roots as usize]);
        let lateness = |site: Vertex| routes[site as usize].0 - network.point(site).limit;
        let is_hopeful =
            |site: Vertex| forest.has(network, site) && shortest[site as usize] <= network.point(site).limit;
        let mut late = Vec::from_iter(network.sites().filter(|&site| lateness(site) > 0 && is_hopeful(site)));
        if late.is_empty() {
            break;
        }
        late.sort_by_key(|&site| Reverse(lateness(site)));
        for site in late {
            let quota = &mut quotas[routes[site as usize].1 as usize];
            let Some(left) = quota.checked_sub(1) else { continue };
            *quota = left;
            let price = |link: LinkId| if pinned.uses(network, link) { 0 } else { price(link) };
            match cheapest_in_time(network, (guide, &shortest), price, site) {
                Some(route) => follow(network, &mut pinned, &mut pinned_routes, route),
                None => shortest[site as usize] = FAR,
            }
        }
        forest = round(network, guide, pinned.clone());
    }
    forest
}

/// Each vertex's shortest route along the links in use.
fn shortest_in_use(network: &Network, guide: &[f64]) -> Vec<i64> {
    let mut routes = vec![FAR; network.points.len()];
    routes[..network.roots as usize].fill(0);
    let mut frontier = Frontier::of(0..network.roots);
    while let Some((route, vertex)) = frontier.pop() {
        let is_current = route == routes[vertex as usize];
        for &id in network.ways_out(vertex).iter().filter(|&&id| is_current && guide[id as usize] > SUPPORT) {
            let (head, further) = (network.link(id).head, route + i64::from(network.link(id).length));
            if further < routes[head as usize] {
                routes[head as usize] = further;
                frontier.push(network, further, head);
            }
        }
    }
    routes
}

/// From a root on. Ways back from the site are tried from the cheapest up, so each must be shorter than those before it.
fn cheapest_in_time(
    network: &Network,
    (guide, shortest): (&[f64], &[i64]),
    price: impl Fn(LinkId) -> u64,
    site: Vertex,
) -> Option<Vec<LinkId>> {
    let (limit, mut known) = (network.point(site).limit, FxHashMap::<Vertex, i64>::default());
    // Each link of a way, after the place of the one that follows it.
    let (mut trail, mut heap) =
        (Vec::<(u32, LinkId)>::new(), BinaryHeap::from([Reverse((0u64, 0, site, NONE))]));
    while let Some(Reverse((paid, distance, vertex, last))) = heap.pop().filter(|_| trail.len() < MOST_LABELS)
    {
        if network.is_root(vertex) {
            let steps = std::iter::successors(trail.get(last as usize), |own| trail.get(own.0 as usize));
            return Some(steps.map(|own| own.1).collect());
        }
        let known = known.entry(vertex).or_insert(FAR);
        if distance >= *known {
            continue;
        }
        *known = distance;
        for id in network.ways_in(vertex).filter(|&id| guide[id as usize] > SUPPORT) {
            let (tail, further) = (network.link(id).tail, distance + i64::from(network.link(id).length));
            let turns_back = trail.get(last as usize).is_some_and(|own| network.link(own.1).reverse == id);
            if shortest[tail as usize] + further <= limit && !turns_back {
                heap.push(Reverse((paid.saturating_add(price(id)), further, tail, trail.len() as u32)));
                trail.push((last, id));
            }
        }
    }
    None
}
