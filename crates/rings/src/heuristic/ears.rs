//! Covers each bridge that has a protected site behind it by the cheapest path round it, the deepest bridges first.

use super::paths::Paths;
use crate::Stop;
use proof::rings::Trenches;

pub fn add(map: &Trenches, has: &mut [bool], prices: &[f64], stop: Stop) {
    let mut paths = Paths::new(map);
    // An ear can pass through a protected site that was not served, and the next pass sees to that.
    loop {
        let walk = map.walk([map.root()], |edge| has[edge]);
        (0..has.len())
            .for_each(|edge| has[edge] &= map.edges()[edge].0.iter().all(|&end| walk.has_reached(end)));
        if map.exposed_site(&walk).is_none() {
            return;
        }
        let size = map.points().len();
        let (mut last, mut is_covered) = (walk.entered.clone(), vec![false; size]);
        let mut is_at_stake = Vec::from_iter(map.points().iter().map(|point| point.is_protected));
        // A vertex of an ear stands where the vertex does that the ear was made for.
        let mut stands = Vec::from_iter((0..size as u32).map(|own| walk.has_reached(own).then_some(own)));
        let parent = |vertex: u32| walk.by[vertex as usize].map(|arc| map.tail(arc));
        for &vertex in walk.order.iter().rev() {
            let (own, Some(arc)) = (vertex as usize, walk.by[vertex as usize]) else { continue };
            let (bridge, above) = (arc as usize / 2, map.tail(arc) as usize);
            (last[above], is_at_stake[above]) =
                (last[above].max(last[own]), is_at_stake[above] || is_at_stake[own]);
            if !is_at_stake[own] || is_covered[own] || !walk.is_bridged(vertex) || map.is_exempt(bridge) {
                continue;
            } else if stop() {
                // Every road together keeps the rule.
                let whole = map.walk([map.root()], |edge| !map.is_drop(edge));
                let is_road = |edge: usize| map.edges()[edge].0.iter().all(|&end| whole.has_reached(end));
                return (0..has.len()).for_each(|edge| has[edge] |= is_road(edge));
            }
            let behind = walk.entered[own]..=last[own];
            let is_beyond = |other: u32| {
                stands[other as usize].is_some_and(|at| !behind.contains(&walk.entered[at as usize]))
            };
            let price = |edge: usize| {
                (edge != bridge && !map.is_drop(edge)).then(|| if has[edge] { 0.0 } else { prices[edge] })
            };
            paths.clear();
            paths.add_source(vertex);
            let Some(end) = paths.nearest(price, is_beyond) else { return };
            for arc in paths.path_to(end) {
                has[arc as usize / 2] = true;
                stands[map.head(arc) as usize].get_or_insert(vertex);
            }
            // The later of two vertices is never above the other.
            let mut ends = [Some(vertex), stands[end as usize]];
            while let [Some(one), Some(other)] = ends
                && one != other
            {
                let later = usize::from(walk.entered[other as usize] > walk.entered[one as usize]);
                is_covered[[one, other][later] as usize] = true;
                ends[later] = parent([one, other][later]);
            }
        }
    }
}
