//! Finds the sets that an LP's core enters only through one shared trench. It misses none if the values are whole.

use super::hinterland::Hinterland;
use crate::Stop;
use crate::tuning::{FRACTIONAL, VIOLATION};
use proof::format::RingRow;
use proof::rings::Model;
use rustc_hash::FxHashSet;
use std::cell::LazyCell;

/// An edge counts as laid above each of these values in turn.
const LEVELS: [f64; 2] = [VIOLATION, 0.5 + FRACTIONAL];

pub fn violated(model: &Model, values: &[f64], stop: Stop) -> Vec<RingRow> {
    let (map, value) = (model.map(), |column: u32| values[column as usize]);
    let hinterland = LazyCell::new(|| Hinterland::new(map, |own| value(model.core_vertex(own)) > VIOLATION));
    let row = &|trench: usize, level: f64| {
        let mut set = map.beyond(trench, |edge| value(model.core_edge(edge as u32)) > level);
        let cut_off = LazyCell::new(|| map.cut_off(trench));
        // Each is a protected site, with how much of it is served from the set.
        let mut sinks = Vec::new();
        for &vertex in &set {
            let drops = map.arcs_from(vertex).iter().map(|&arc| (map.head(arc), value(model.tree_arc(arc))));
            let own = drops
                .filter(|own| map.point(own.0).is_group)
                .chain([(vertex, value(model.core_vertex(vertex)))]);
            sinks.extend(own.filter(|own| {
                map.point(own.0).is_protected && own.1 > VIOLATION && cut_off.binary_search(&vertex).is_err()
            }));
        }
        let (sink, _) = sinks.into_iter().max_by(|one, other| one.1.total_cmp(&other.1))?;
        let mut members = FxHashSet::from_iter(set.iter().copied());
        hinterland.fill(&mut set, |own| members.insert(own));
        set.extend(members.insert(sink).then_some(sink));
        set.sort_unstable();
        Some(RingRow::Apart { sink, set, trench: trench as u32 })
    };
    let trenches = (0..map.shared().len()).take_while(|_| !stop());
    trenches.flat_map(|trench| LEVELS.into_iter().filter_map(move |level| row(trench, level))).collect()
}
