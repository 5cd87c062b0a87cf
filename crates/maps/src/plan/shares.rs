//! Each site's share of the spend. A cable's cost is shared equally by the premises beyond it, which is the Shapley value
//! on a tree (Megiddo, 1978).

use super::feed::Feed;
use super::runs::Run;
use crate::amounts::{apportion, sum};
use rayon::prelude::*;
use std::collections::BTreeMap;
use steiner::format::Amount;

/// What a node's way from its root costs.
#[derive(Clone, Copy, Default)]
struct Toll {
    a_premise: f64,
    /// For cable that leads only to sites with no premises, such as masts.
    a_site: f64,
}

/// The stops of one exchange, and what it has to share.
#[derive(Default)]
struct Area<'a> {
    stops: Vec<(usize, usize)>,
    costs: Vec<&'a Amount>,
    /// On opening it, and on forced cable that leads to no site. All bear it alike.
    overhead: f64,
}

/// For each stop that is served, with its node. Those of an exchange add up to exactly what is spent from it.
pub fn of(feed: &Feed, runs: &[Run]) -> Vec<(usize, usize, Amount)> {
    let mut costs = Vec::from_iter(feed.nodes.iter().map(|node| node.cost));
    for run in runs {
        run.specks.iter().for_each(|&speck| costs[run.end] += std::mem::take(&mut costs[speck]));
    }
    let (mut tolls, mut areas) = (vec![Toll::default(); feed.nodes.len()], BTreeMap::<usize, Area>::new());
    for (number, node) in feed.nodes.iter().enumerate() {
        let Some((parent, edge)) = node.parent else { continue };
        let (area, mut toll) = (areas.entry(node.root).or_default(), tolls[parent]);
        area.costs.push(&feed.laid[edge].cost);
        match (node.premises, node.sites) {
            (0, 0) => area.overhead += costs[number],
            (0, sites) => toll.a_site += costs[number] / sites as f64,
            (premises, _) => toll.a_premise += costs[number] / premises as f64,
        }
        tolls[number] = toll;
    }
    for (stop, node) in
        feed.stops.iter().enumerate().filter_map(|(number, stop)| Some((number, feed.node_of(stop)?)))
    {
        let area = areas.entry(feed.nodes[node].root).or_default();
        area.stops.push((stop, node));
        if let Some(opening) = feed.stops[stop].fee.filter(|_| feed.stops[stop].is_source) {
            area.costs.push(opening);
            area.overhead += opening.float();
        }
    }
    let of_area = |(root, Area { stops, costs, overhead }): (usize, Area)| {
        let root = &feed.nodes[root];
        let share = |&(stop, node): &(usize, usize)| {
            let (premises, is_site) = (feed.stops[stop].premises as f64, !feed.stops[stop].is_source);
            let part = match (root.premises, root.sites) {
                (0, 0) => 1.0 / stops.len() as f64,
                (0, sites) => f64::from(is_site) / sites as f64,
                (all, _) => premises / all as f64,
            };
            premises * tolls[node].a_premise + tolls[node].a_site + part * overhead
        };
        let shares = apportion(stops.iter().map(share).collect(), sum(&costs));
        let whole = |((stop, node), share): ((usize, usize), Amount)| {
            let fee = feed.stops[stop].fee.filter(|_| !feed.stops[stop].is_source);
            (stop, node, fee.into_iter().chain([&share]).sum())
        };
        stops.into_iter().zip(shares).map(whole)
    };
    areas.into_par_iter().flat_map_iter(of_area).collect()
}
