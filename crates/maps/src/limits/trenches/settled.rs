//! A site that an earlier plan protected hangs on the bridges of that plan's map. Its cable brings ways that this map lacked:
//! links, drops of its own, and other outcomes where lines share a trench. None of those may take a bridge's exemption away.

use super::beside::Overlap;
use super::lines::{Kind, Line};
use crate::limits::edits;
use crate::limits::lookup::marks;
use crate::model::draft::Draft;
use crate::model::legend::Entry;
use crate::price::role::Role;
use disjoint::DisjointSet;
use proof::rings::Trenches;
use std::collections::BTreeSet;

/// Lines that only follow each other overlap by less.
const SLIGHT_METRES: f64 = 0.5;

/// The edges that an earlier map of the same roads may have lacked or closed, and first those that it most likely had.
pub fn doubtful(draft: &Draft, lines: &[Line], overlaps: &[Vec<(usize, Overlap)>]) -> Vec<usize> {
    let others = |own: usize| {
        let is_real = move |(other, overlap): &&(usize, Overlap)| {
            overlap.metres > SLIGHT_METRES.min(lines[own].metres.min(lines[*other].metres) / 2.0)
        };
        overlaps[own].iter().filter(is_real).map(|pair| pair.0)
    };
    let ducts = lines.iter().filter(|own| own.kind == Kind::Duct);
    let at_ducts = BTreeSet::from_iter(ducts.flat_map(|own| draft.edges[own.edge].ends));
    let is_doubtful = |&own: &usize| {
        let ends = draft.edges[lines[own].edge].ends;
        others(own).next().is_some()
            || lines[own].kind == Kind::Drop
            || lines[own].kind == Kind::Link && !ends.iter().any(|end| at_ducts.contains(end))
    };
    let mut all = Vec::from_iter((0..lines.len()).filter(is_doubtful));
    all.sort_by_key(|&own| matches!(lines[own].kind, Kind::Link | Kind::Drop));
    all.into_iter().map(|own| lines[own].edge).collect()
}

/// Severs those of the `doubtful` edges that lead round such a bridge, unless some way round needs none of them.
pub fn keep_bridges(draft: &mut Draft, map: &Trenches, mut doubtful: Vec<usize>) {
    let is_existing = marks(draft, |own| matches!(own.1, Role::Existing | Role::ExistingDrop));
    let is_built = |edge: usize| is_existing[edge] || draft.units(&draft.edges[edge].cost) == 0;
    let built = map.walk([map.root()], is_built);
    let mut is_needed = vec![false; map.points().len()];
    let sites = draft.legend.iter().filter_map(Entry::site).filter(|site| site.was_protected);
    let sites = sites.filter_map(|site| Some(site.vertex? as usize - 1));
    sites.for_each(|site| is_needed[site] = draft.protected.contains(&site));
    // A new exchange's drops are new ways.
    let lines = draft.edges.iter().enumerate().filter(|own| is_built(own.0));
    let in_use = BTreeSet::from_iter(lines.flat_map(|own| own.1.ends));
    let exchanges = draft.exchanges();
    doubtful.retain(|&edge| {
        let start = draft.edges[edge].ends[0];
        !is_built(edge) && (!exchanges.contains(&start) || in_use.contains(&start))
    });
    let mut is_sure = Vec::from_iter((0..draft.edges.len()).map(|edge| !map.is_drop(edge)));
    doubtful.iter().for_each(|&edge| is_sure[edge] = false);
    let sure = map.walk([map.root()], |edge| is_sure[edge]);
    let bridged = sure.order.iter().filter(|&&own| sure.is_bridged(own));
    let sure_bridges = BTreeSet::from_iter(bridged.flat_map(|&own| sure.by[own as usize]).map(|arc| arc / 2));
    let mut kept = BTreeSet::new();
    for (vertex, arc) in built.order.iter().rev().filter_map(|&own| Some((own, built.by[own as usize]?))) {
        is_needed[map.tail(arc) as usize] |= is_needed[vertex as usize];
        kept.extend(
            (is_needed[vertex as usize] && sure_bridges.contains(&(arc / 2))).then_some(arc as usize / 2),
        );
    }
    if kept.iter().all(|&edge| map.is_exempt(edge)) {
        return;
    }
    // A zone is what lies between those bridges.
    let [mut zones, mut parts] = [(); 2].map(|()| DisjointSet::with_len(map.points().len()));
    let ends = |edge: usize| map.edges()[edge].0.map(|end| end as usize);
    for edge in (0..is_sure.len()).filter(|&edge| is_sure[edge]) {
        let [from, to] = ends(edge);
        parts.join(from, to);
        _ = !kept.contains(&edge) && zones.join(from, to);
    }
    let leads_round = |&edge: &usize| {
        let [from, to] = ends(edge);
        _ = parts.join(from, to) && zones.join(from, to);
        !zones.is_joined(from, to)
    };
    edits::sever(draft, BTreeSet::from_iter(doubtful.into_iter().filter(leads_round)));
}
