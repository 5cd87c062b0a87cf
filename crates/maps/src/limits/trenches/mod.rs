//! In a file each edge is a trench of its own. This makes that true of roads, ducts, routes and exchanges' drops that lie
//! side by side. Of two such lines one gives way: it is severed where it would close a ring, and still serves its sites as
//! a dead end. If they fork from one junction, both leave it by one free edge, a *neck*, and every way through stays.
//! Any others stay open, and the file says that they fail together.

mod beside;
mod lines;
mod settled;
mod sharing;
mod streets;

use super::edits;
use crate::ImportError;
use crate::model::draft::Draft;
use crate::model::legend::Entry;
use crate::read::site::Demand;
use disjoint::DisjointSet;
use lines::{Kind, Line};
use proof::rings::Trenches;
pub use settled::keep_bridges;
use sharing::Sharing;
use std::collections::BTreeSet;
use streets::Streets;

/// Returns how many metres of line have given way to another, and the edges that are [in doubt](settled). `map` is the draft's.
pub fn part(draft: &mut Draft, map: &Trenches) -> Result<(f64, Vec<usize>), ImportError> {
    let lines = lines::on_cycles(draft, map);
    let overlaps = beside::overlaps(&lines, |line| draft.edges[line.edge].ends)?;
    let has_a_past = draft.legend.iter().filter_map(Entry::site).any(|site| site.was_protected);
    let doubtful = if has_a_past { settled::doubtful(draft, &lines, &overlaps) } else { Vec::new() };
    if overlaps.iter().all(Vec::is_empty) {
        return Ok((0.0, doubtful));
    }
    let mut metres = vec![0.0; draft.edges.len()];
    lines.iter().for_each(|line| metres[line.edge] = line.metres);
    let sharing = Sharing::settle(Streets::new(draft, map, metres), &lines, &overlaps);
    let (trenches, Sharing { mut streets, yielded, forced_together, .. }) = (sharing.trenches(), sharing);
    if let Some(line) = forced_together {
        let place = |[longitude, latitude]: &[f64; 2]| format!(" near {latitude:.5},{longitude:.5}");
        let place = lines[line].course.first().map(place).unwrap_or_default();
        return Err(ImportError(format!(
            "two forced routes share a trench{place}, and would pass for a protected site's two routes; force only one"
        )));
    }
    let severed = closing_a_ring(&streets, draft, map, &lines, &yielded);
    for (edges, trench) in trenches.into_iter().zip(1..) {
        draft.shared.extend(edges.into_iter().map(|edge| (streets.add_mark(edge), trench)));
    }
    edits::add_stand_ins(draft, &streets.stand_ins);
    let (own, necks) = streets.ends.split_at(draft.edges.len());
    draft.edges.iter_mut().zip(own).for_each(|(edge, &ends)| edge.ends = ends);
    edits::add(draft, necks.to_vec());
    // In their own order, so that a new price renumbers no vertex.
    edits::sever(draft, BTreeSet::from_iter(severed));
    let metres = yielded.iter().filter(|&&own| lines[own].kind != Kind::Link).map(|&own| lines[own].metres);
    Ok((metres.sum(), doubtful))
}

/// The edges to sever, so that no line that gave way is on a cycle. The cheapest stay whole, before the links that lead
/// only to them.
fn closing_a_ring(
    streets: &Streets,
    draft: &Draft,
    map: &Trenches,
    lines: &[Line],
    yielded: &[usize],
) -> Vec<usize> {
    let is_idle = |&own: &usize| lines[own].kind == Kind::Link && !streets.is_open(lines[own].edge);
    let mut loose = Vec::from_iter((0..lines.len()).filter(is_idle).chain(yielded.iter().copied()));
    loose.retain(|&own| !lines[own].is_forced);
    loose.sort_unstable();
    loose.dedup();
    let mut parts = DisjointSet::with_len(draft.positions.len() + streets.stand_ins.len());
    let mut is_firm =
        Vec::from_iter((0..streets.ends.len()).map(|edge| edge >= draft.edges.len() || !map.is_drop(edge)));
    loose.iter().for_each(|&own| is_firm[lines[own].edge] = false);
    draft.those(&Demand::Root).for_each(|root| _ = parts.join(root, map.root() as usize));
    streets
        .ends
        .iter()
        .zip(is_firm)
        .filter(|own| own.1)
        .for_each(|(ends, _)| _ = parts.join(ends[0], ends[1]));
    let edges = loose.into_iter().map(|own| lines[own].edge);
    edges.filter(|&edge| !parts.join(streets.ends[edge][0], streets.ends[edge][1])).collect()
}
