//! Makes a forest keep the rule. The latest sites get new routes, which are as cheap as a price on length can make them.

use super::rounding::share;
use crate::crew::Stop;
use crate::forest::Forest;
use crate::network::{FAR, LinkId, NONE, Network, Vertex};
use crate::tuning::{GRAFT_DISCOUNT, GRAFT_ROUNDS, PRICES_OF_LENGTH};
use rayon::prelude::*;
use std::cmp::Reverse;
use std::collections::BinaryHeap;

/// For each vertex, the last link and the length of a route.
type Routes = Vec<(LinkId, i64)>;

pub fn graft(network: &Network, mut forest: Forest, guide: &[f64], stop: &Stop) -> Forest {
    let totals = network.links.iter().filter(|link| link.tail != NONE);
    let (cost, length) =
        totals.fold((1.0, 1.0), |sum, link| (sum.0 + link.cost as f64, sum.1 + f64::from(link.length)));
    let shortest: Routes =
        network.nearest.iter().zip(&network.points).map(|(&link, own)| (link, own.shortest)).collect();
    for round in 0.. {
        let mut routes = forest.routes(network);
        let lateness = |site: Vertex| routes[site as usize].0 - network.point(site).limit;
        let is_wanted = |site: Vertex| forest.has(network, site) || network.point(site).is_required;
        let mut late = Vec::from_iter(network.sites().filter(|&site| is_wanted(site) && lateness(site) > 0));
        if late.is_empty() {
            break;
        }
        late.sort_by_key(|&site| Reverse(lateness(site)));
        let is_hasty = round >= GRAFT_ROUNDS || stop.is_set();
        let priced = |&price: &f64| cheapest_routes(network, &forest, guide, price * cost / length);
        let choices: Vec<_> = PRICES_OF_LENGTH.par_iter().filter(|_| !is_hasty).map(priced).collect();
        // One new route often mends many sites, so each exchange gets few at first.
        let mut quotas = vec![if is_hasty { usize::MAX } else { 1 << (round / 2) }; network.roots as usize];
        for site in late {
            let (route, root) = routes[site as usize];
            let limit = network.point(site).limit;
            if route == FAR || route > limit && quotas[root as usize] > 0 {
                quotas.get_mut(root as usize).into_iter().for_each(|quota| *quota -= 1);
                let choice = choices.iter().find(|choice| choice[site as usize].1 <= limit);
                follow(network, &mut forest, &mut routes, choice.unwrap_or(&shortest), site);
            }
        }
    }
    forest.pruned(network)
}

/// What the forest has is free, in either direction.
fn cheapest_routes(network: &Network, forest: &Forest, guide: &[f64], price: f64) -> Routes {
    let mut routes = vec![(NONE, FAR); network.points.len()];
    let mut costs = vec![f64::INFINITY; routes.len()];
    (0..network.roots as usize).for_each(|root| (routes[root].1, costs[root]) = (0, 0.0));
    let mut heap = BinaryHeap::from_iter((0..network.roots).map(|root| Reverse((0, root))));
    while let Some(Reverse((bits, vertex))) = heap.pop() {
        if f64::from_bits(bits) > costs[vertex as usize] {
            continue;
        }
        for &id in network.ways_out(vertex) {
            let link = network.link(id);
            let is_laid =
                forest.uses(network, id) || link.reverse != NONE && forest.uses(network, link.reverse);
            let to_pay = if is_laid { 0.0 } else { 1.0 - GRAFT_DISCOUNT * share(network, guide, id) };
            let cost = costs[vertex as usize] + to_pay * link.cost as f64 + price * f64::from(link.length);
            let length = routes[vertex as usize].1 + i64::from(link.length);
            if cost < costs[link.head as usize] && length <= network.point(link.head).limit {
                (costs[link.head as usize], routes[link.head as usize]) = (cost, (id, length));
                if !network.point(link.head).is_group {
                    heap.push(Reverse((cost.to_bits(), link.head)));
                }
            }
        }
    }
    routes
}

/// A vertex takes its link of the new route only if that is shorter, so no route grows and no cycle closes.
fn follow(network: &Network, forest: &mut Forest, routes: &mut [(i64, Vertex)], new: &Routes, site: Vertex) {
    let before = |&vertex: &Vertex| {
        Some(network.link(new[vertex as usize].0).tail).filter(|&tail| !network.is_root(tail))
    };
    for vertex in Vec::from_iter(std::iter::successors(Some(site), before)).into_iter().rev() {
        let link = network.link(new[vertex as usize].0);
        let (before, root) = routes[link.tail as usize];
        if before + i64::from(link.length) < routes[vertex as usize].0 {
            forest.chosen[vertex as usize] = new[vertex as usize].0;
            routes[vertex as usize] = (before + i64::from(link.length), root);
        }
    }
}
