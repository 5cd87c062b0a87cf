//! Gives the protected sites that a shared trench would darken the cheapest way round it.

use super::ears;
use super::paths::Paths;
use crate::Stop;
use proof::rings::Trenches;
use std::cell::LazyCell;

/// `has` is joined to the root and keeps the rule for single edges, and does so afterwards.
pub fn add(map: &Trenches, has: &mut [bool], prices: &[f64], stop: Stop) {
    let (mut has_changed, mut paths) = (true, LazyCell::new(|| Paths::new(map)));
    while std::mem::take(&mut has_changed) {
        for trench in 0..map.shared().len() {
            let Some(start) = map.darkened(trench, |edge| has[edge]).pop() else { continue };
            if stop() {
                return ears::lay_every_road(map, has);
            }
            let dark = map.beyond(trench, |edge| has[edge]);
            let is_lit = |own: u32| {
                dark.binary_search(&own).is_err()
                    && map.arcs_from(own).iter().any(|&arc| has[arc as usize / 2])
            };
            let price = |edge: usize| {
                (!map.is_drop(edge) && !map.is_cut(trench, edge))
                    .then(|| if has[edge] { 0.0 } else { prices[edge] })
            };
            paths.clear();
            paths.add_source(start);
            let Some(end) = paths.nearest(price, is_lit) else { return };
            for arc in paths.path_to(end) {
                has_changed |= !std::mem::replace(&mut has[arc as usize / 2], true);
            }
        }
    }
}
