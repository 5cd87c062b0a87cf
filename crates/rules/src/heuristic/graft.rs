//! Makes a forest keep the rule. The latest sites get new routes, which are as cheap as a price on length can make them.

use super::rounding::share;
use crate::crew::Stop;
use crate::forest::Forest;
use crate::network::{FAR, Frontier, Link, LinkId, NONE, Network, Vertex};
use crate::tuning::{GRAFT_DISCOUNT, PRICES_OF_LENGTH};
use rayon::prelude::*;
use std::cmp::Reverse;

/// For each vertex, the last link and the length of a route.
type Routes = Vec<(LinkId, i64)>;

/// The sites that are still late after so many `rounds` get their shortest routes.
pub fn graft(network: &Network, mut forest: Forest, guide: &[f64], rounds: u32, stop: &Stop) -> Forest {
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
        let is_hasty = round >= rounds || stop.is_set();
        let (to_lay, is_wanted) = (costs_to_lay(network, &forest, guide), ways_to(network, &late));
        let priced =
            |&price: &f64| cheapest_routes(network, &to_lay, (&late, &is_wanted), price * cost / length);
        let choices: Vec<_> = PRICES_OF_LENGTH.par_iter().filter(|_| !is_hasty).map(priced).collect();
        // One new route often mends many sites, so each exchange gets few at first.
        let mut quotas = vec![if is_hasty { usize::MAX } else { 1 << round }; network.roots as usize];
        for site in late {
            let (route, root) = routes[site as usize];
            let limit = network.point(site).limit;
            if route == FAR || route > limit && quotas[root as usize] > 0 {
                quotas.get_mut(root as usize).into_iter().for_each(|quota| *quota -= 1);
                let choice = choices.iter().find(|choice| choice[site as usize].1 <= limit);
                follow(
                    network,
                    &mut forest,
                    &mut routes,
                    route_to(network, choice.unwrap_or(&shortest), site),
                );
            }
        }
    }
    forest.pruned(network)
}

/// For each link. What the forest has is free, in either direction.
fn costs_to_lay(network: &Network, forest: &Forest, guide: &[f64]) -> Vec<f32> {
    let cost = |(id, link): (usize, &Link)| {
        (link.cost as f64 * (1.0 - GRAFT_DISCOUNT * share(network, guide, id as LinkId))) as f32
    };
    let mut costs: Vec<_> = network.links.par_iter().enumerate().map(cost).collect();
    for link in forest.chosen.iter().flat_map(|&link| [link, network.link(link).reverse]) {
        costs.get_mut(link as usize).into_iter().for_each(|cost| *cost = 0.0);
    }
    costs
}

/// To the late sites, along the links that are wanted.
fn cheapest_routes(
    network: &Network,
    to_lay: &[f32],
    (late, is_wanted): (&[Vertex], &[bool]),
    price: f64,
) -> Routes {
    let mut routes = vec![(NONE, FAR); network.points.len()];
    let mut costs = vec![f64::INFINITY; routes.len()];
    (0..network.roots as usize).for_each(|root| (routes[root].1, costs[root]) = (0, 0.0));
    let mut take = |id: LinkId, costs: &mut [f64]| {
        let Link { tail, head, length, .. } = *network.link(id);
        let cost = costs[tail as usize] + f64::from(to_lay[id as usize]) + price * f64::from(length);
        let (route, known) = (routes[tail as usize].1 + i64::from(length), routes[head as usize]);
        // If its tail has got another route, so has it.
        let is_taken = match known.0 == id {
            true => cost < costs[head as usize] || route != known.1,
            false => cost < costs[head as usize] && route <= network.point(head).limit,
        };
        is_taken.then(|| {
            (costs[head as usize], routes[head as usize]) = (cost, (id, route));
            cost.to_bits()
        })
    };
    let mut frontier = Frontier::of(0..network.roots);
    while let Some((bits, vertex)) = frontier.pop() {
        let is_current = f64::from_bits(bits) == costs[vertex as usize];
        for &id in network.ways_out(vertex).iter().filter(|&&id| is_current && is_wanted[id as usize]) {
            take(id, &mut costs)
                .into_iter()
                .for_each(|bits| frontier.push(network, bits, network.link(id).head));
        }
    }
    late.iter()
        .flat_map(|&site| network.ways_in(site))
        .filter(|&id| !is_wanted[id as usize])
        .for_each(|id| _ = take(id, &mut costs));
    routes
}

/// The links that lead to these sites, but for their drops. They are few of the dead ends.
fn ways_to(network: &Network, sites: &[Vertex]) -> Vec<bool> {
    let (mut is_wanted, mut stack) = (vec![false; network.links.len()], sites.to_vec());
    while let Some(vertex) = stack.pop() {
        let is_street = !network.point(vertex).is_group;
        let new = network
            .ways_in(vertex)
            .filter(|&link| !std::mem::replace(&mut is_wanted[link as usize], is_street));
        stack.extend(new.map(|link| network.link(link).tail));
    }
    is_wanted
}

/// From its root on.
fn route_to(network: &Network, routes: &Routes, site: Vertex) -> impl Iterator<Item = LinkId> + use<> {
    let before = |&link: &LinkId| {
        let tail = network.link(link).tail;
        (!network.is_root(tail)).then(|| routes[tail as usize].0)
    };
    Vec::from_iter(std::iter::successors(Some(routes[site as usize].0), before)).into_iter().rev()
}

/// A vertex takes its link of the new route only if that is shorter, so no route grows and no cycle closes.
pub fn follow(
    network: &Network,
    forest: &mut Forest,
    routes: &mut [(i64, Vertex)],
    new: impl IntoIterator<Item = LinkId>,
) {
    for id in new {
        let Link { tail, head, length, .. } = *network.link(id);
        let (before, root) = routes[tail as usize];
        if before + i64::from(length) < routes[head as usize].0 {
            (forest.chosen[head as usize], routes[head as usize]) = (id, (before + i64::from(length), root));
        }
    }
}
