//! Makes a plan of any guide: it joins the sites by shortest paths, adds ears over the bridges, and drops what is spare.

mod connect;
mod detours;
mod ears;
mod paths;
mod prune;
mod spare;

use crate::Stop;
use crate::layout::Layout;
use proof::rings::Trenches;

/// An edge that the guide uses this much is laid unasked.
const SURE: f64 = 0.6;
/// Free edges would leave paths to chance.
const LEAST_PRICE: f64 = 1e-3;

/// `guide` says how much of each edge is wanted, from 0 to 1. `None` if there is no plan, or it is too dear to count.
/// If it is stopped it still returns a plan.
pub fn guided(map: &Trenches, guide: &[f64], stop: Stop) -> Option<Layout> {
    let price = |(&(_, cost), wanted): (&(_, u64), &f64)| {
        (cost as f64 + LEAST_PRICE) * (1.0 - wanted).max(LEAST_PRICE)
    };
    let prices = Vec::from_iter(map.edges().iter().zip(guide).map(price));
    let is_wanted = |site| {
        let feeds = map.arcs_from(site).iter().map(|&arc| guide[arc as usize / 2]);
        map.point(site).absence.is_none_or(|prize| prize > 0 && feeds.sum::<f64>() > 0.5)
    };
    let mut has = connect::tree(map, &prices, is_wanted);
    for edge in (0..has.len()).filter(|&edge| guide[edge] > SURE && !map.is_drop(edge)) {
        has[edge] = true;
    }
    ears::add(map, &mut has, &prices, stop);
    prune::chords(map, &mut has, &prices, stop);
    detours::add(map, &mut has, &prices, stop);
    without_dead_ends(map, has)
}

/// For edges that were chosen as if each were a trench of its own.
pub fn round_shared_trenches(map: &Trenches, mut has: Vec<bool>) -> Option<Layout> {
    if !map.shared().is_empty() {
        prune::branches(map, &mut has);
        detours::add(map, &mut has, &Vec::from_iter(map.edges().iter().map(|edge| edge.1 as f64)), &|| false);
    }
    without_dead_ends(map, has)
}

/// `None` unless the edges keep the rule. Some may lie apart.
pub fn without_dead_ends(map: &Trenches, mut has: Vec<bool>) -> Option<Layout> {
    prune::branches(map, &mut has);
    Layout::new(map, has)
}

/// With no guide but the sites themselves.
pub fn first(map: &Trenches, stop: Stop) -> Option<Layout> {
    let is_prized = |end: &u32| map.point(*end).absence.is_some_and(|prize| prize > 0);
    let prized = map.edges().iter().map(|(ends, _)| if ends.iter().any(is_prized) { 0.55 } else { 0.0 });
    let mut guides = vec![vec![0.0; map.edges().len()], prized.collect()];
    guides.dedup();
    guides.iter().filter_map(|guide| guided(map, guide, stop)).min_by_key(|layout| layout.cost)
}

/// Every road, with each group's cheapest drop, less the dead ends that do not pay. It takes a few walks over the map.
pub fn simplest(map: &Trenches) -> Option<Layout> {
    let (mut has, roads) =
        (vec![false; map.edges().len()], map.walk([map.root()], |edge| !map.is_drop(edge)));
    ears::lay_every_road(map, &mut has);
    for group in (0..map.points().len() as u32).filter(|&own| map.point(own).is_group) {
        let drops = map.arcs_from(group).iter().filter(|&&arc| roads.has_reached(map.head(arc)));
        let cheapest = drops.map(|&arc| arc as usize / 2).min_by_key(|&edge| map.edges()[edge].1);
        cheapest.into_iter().for_each(|edge| has[edge] = true);
    }
    without_dead_ends(map, has)
}

pub fn guide_of(map: &Trenches, edges: &[u32]) -> Vec<f64> {
    let mut guide = vec![0.0; map.edges().len()];
    edges.iter().for_each(|&edge| guide[edge as usize] = 1.0);
    guide
}
