//! Covers each bridge that has a protected site behind it by the cheapest path round it, the deepest bridges first.

use super::paths::Paths;
use crate::Stop;
use crate::tuning::FREE_VERTICES;
use proof::rings::Trenches;
use std::cell::Cell;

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
                return lay_every_road(map, has);
            }
            let behind = walk.entered[own]..=last[own];
            let met = Cell::new(0);
            let is_beyond = |other: u32| {
                met.set(met.get() + u32::from(stands[other as usize].is_some()));
                stands[other as usize].is_some_and(|at| !behind.contains(&walk.entered[at as usize]))
            };
            let price = |edge: usize| {
                let is_free = has[edge] && met.get() <= FREE_VERTICES;
                (edge != bridge && !map.is_drop(edge)).then(|| if is_free { 0.0 } else { prices[edge] })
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

/// Together they keep the rule.
pub fn lay_every_road(map: &Trenches, has: &mut [bool]) {
    let whole = map.walk([map.root()], |edge| !map.is_drop(edge));
    let is_road = |[a, b]: [u32; 2]| a != b && whole.has_reached(a) && whole.has_reached(b);
    has.iter_mut().zip(map.edges()).for_each(|(has, edge)| *has |= is_road(edge.0));
}
