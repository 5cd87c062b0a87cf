//! The integer program of a file with protected sites: its columns, and the terms of each kind of row.

use crate::format::RingRow;
use crate::rejection::ensure;
use crate::trenches::Trenches;
use crate::{Checked, Cost, Vertex};
use std::ops::RangeInclusive;

/// The sum of its terms is at least `least`.
pub struct PassedRow {
    row: RingRow,
    terms: Vec<(u32, i32)>,
    least: i32,
    pub(super) map: u64,
}

impl PassedRow {
    pub fn row(&self) -> &RingRow {
        &self.row
    }

    /// Columns, each once, with their factors.
    pub fn terms(&self) -> &[(u32, i32)] {
        &self.terms
    }

    pub fn least(&self) -> i32 {
        self.least
    }
}

/// In order: what each costs, and the values that it may take.
pub fn columns(map: &Trenches) -> impl Iterator<Item = (Cost, RangeInclusive<u8>)> {
    let arcs = (0..2 * map.edges().len() as u32)
        .map(|arc| (map.edges()[arc as usize / 2].1, 0..=map.is_branch(arc).into()));
    let edges = map.edges().iter().enumerate();
    let edges = edges.map(|(edge, &([a, b], cost))| (cost, 0..=(a != b && !map.is_drop(edge)).into()));
    let in_core = map.points().iter().map(|point| {
        let is_sure = point.is_protected && point.absence.is_none() && !point.is_group;
        (0, is_sure.into()..=(!point.is_group).into())
    });
    let left_out =
        map.points().iter().map(|own| (own.absence.unwrap_or(0), 0..=own.absence.is_some().into()));
    arcs.chain(edges).chain(in_core).chain(left_out)
}

pub fn pass(map: &Trenches, row: RingRow) -> Checked<PassedRow> {
    let entering = |vertex| map.arcs_from(vertex).iter().map(|arc| arc ^ 1).filter(|&arc| map.is_branch(arc));
    let states = |vertex, factor| {
        let states = entering(vertex).chain([map.core_vertex(vertex), map.left_out(vertex)]);
        Vec::from_iter(states.map(|column| (column, factor)))
    };
    match &row {
        RingRow::Fed(vertex) | RingRow::Once(vertex) | RingRow::Onward(vertex) => {
            ensure_set(map, &[*vertex])?
        }
        RingRow::Held(arc) | RingRow::Used(arc) => {
            ensure!((*arc as usize) < 2 * map.edges().len(), "a row's arc is out of range")
        }
        RingRow::Core { sink, set } | RingRow::Cut { sink, set } => {
            ensure_set(map, set)?;
            ensure!(set.binary_search(sink).is_ok(), "a cut's sink is outside its set");
        }
        RingRow::Parity { handle, teeth } => {
            ensure_set(map, handle)?;
            let are_edges = teeth.iter().all(|&edge| (edge as usize) < map.edges().len());
            ensure!(are_edges && teeth.is_sorted_by(|a, b| a < b), "a row's teeth are amiss");
        }
    }
    let (terms, least) = match row {
        RingRow::Fed(vertex) => (states(vertex, 1), 1),
        RingRow::Once(vertex) => (states(vertex, -1), -1),
        RingRow::Onward(vertex) => {
            ensure!(map.point(vertex).absence == Some(0), "a site may be the end of a branch");
            let leaving = map.arcs_from(vertex).iter().map(|&arc| (arc, 1));
            (leaving.chain(entering(vertex).map(|arc| (arc, -1))).collect(), 0)
        }
        RingRow::Held(arc) => {
            let drop = map.point(map.head(arc)).is_protected.then_some((arc, -1));
            let ends = [(map.core_vertex(map.tail(arc)), 1), (map.core_edge(arc / 2), -1)];
            (ends.into_iter().chain(drop).collect(), 0)
        }
        RingRow::Used(arc) => {
            let ways = [arc, arc ^ 1, map.core_edge(arc / 2), map.left_out(map.tail(arc))];
            (ways.map(|column| (column, -1)).into(), -1)
        }
        RingRow::Core { sink, ref set } if map.point(sink).is_group => {
            ensure!(map.point(sink).is_protected, "a group that is not protected needs no core");
            (border(map, set, |head| head == sink, (map.left_out(sink), 2)), 2)
        }
        RingRow::Core { sink, ref set } => (border(map, set, |_| false, (map.core_vertex(sink), -2)), 0),
        RingRow::Cut { sink, ref set } => {
            let leads_on = |head| head == sink || !map.point(head).is_group;
            (border(map, set, leads_on, (map.left_out(sink), 2)), 2)
        }
        RingRow::Parity { ref handle, ref teeth } => {
            let degree = |&vertex: &Vertex| border(map, &[vertex], |_| false, (map.core_vertex(vertex), -2));
            let once = teeth.iter().map(|&edge| (map.core_edge(edge), -1));
            let halved = |(column, factor): (u32, i32)| (column, (factor + 1).div_euclid(2));
            let sum = gathered(handle.iter().flat_map(degree).chain(once).collect());
            (sum.into_iter().map(halved).collect(), -(teeth.len() as i32 / 2))
        }
    };
    Ok(PassedRow { row, terms: gathered(terms), least, map: map.fingerprint })
}

fn ensure_set(map: &Trenches, set: &[Vertex]) -> Checked {
    let is_proper = |&vertex: &Vertex| (vertex as usize) < map.points().len() && vertex != map.root();
    ensure!(set.iter().all(is_proper), "a row has the root, or a vertex that is out of range");
    ensure!(set.is_sorted_by(|a, b| a < b), "a row's vertices are out of order");
    Ok(())
}

/// The core's edges into the set, the arcs into those of its vertices that are `fed`, and one more term.
fn border(map: &Trenches, set: &[Vertex], fed: impl Fn(Vertex) -> bool, more: (u32, i32)) -> Vec<(u32, i32)> {
    let mut terms = vec![more];
    let entering = set.iter().flat_map(|&vertex| map.arcs_from(vertex)).map(|arc| arc ^ 1);
    for arc in entering.filter(|&arc| set.binary_search(&map.tail(arc)).is_err()) {
        if !map.is_drop(arc as usize / 2) {
            terms.push((map.core_edge(arc / 2), map.strength(arc).into()));
        }
        if map.is_branch(arc) && fed(map.head(arc)) {
            terms.push((arc, 2));
        }
    }
    terms
}

fn gathered(mut terms: Vec<(u32, i32)>) -> Vec<(u32, i32)> {
    terms.sort_unstable();
    terms.dedup_by(|next, kept| {
        kept.1 += if next.0 == kept.0 { next.1 } else { 0 };
        next.0 == kept.0
    });
    terms.retain(|&(_, factor)| factor != 0);
    terms
}
