//! The terms of each kind of row.

use super::model::Model;
use crate::format::RingRow;
use crate::rejection::{ensure, rejection};
use crate::trenches::Point;
use crate::{Checked, Vertex};

/// The sum of its terms is at least `least`.
pub struct PassedRow {
    terms: Vec<(u32, i32)>,
    least: i32,
    pub(super) model: u64,
}

impl PassedRow {
    /// Columns that are not fixed, in rising order, with their factors.
    pub fn terms(&self) -> &[(u32, i32)] {
        &self.terms
    }

    pub fn least(&self) -> i32 {
        self.least
    }
}

type Terms = Vec<(u32, i64)>;

pub fn pass(model: &Model, row: &RingRow) -> Checked<PassedRow> {
    let (terms, least) = written_out(model, row)?;
    let small = |number: i64| i32::try_from(number).map_err(|_| rejection!("a row's numbers are too large"));
    let terms =
        terms.into_iter().map(|(column, factor)| Ok((column, small(factor)?))).collect::<Checked<_>>()?;
    Ok(PassedRow { terms, least: small(least)?, model: model.fingerprint })
}

fn written_out(model: &Model, row: &RingRow) -> Checked<(Terms, i64)> {
    let map = model.map();
    let entering = |vertex| map.arcs_from(vertex).iter().map(|arc| model.tree_arc(arc ^ 1));
    let served =
        |vertex, factor| entering(vertex).chain([model.core_vertex(vertex)]).map(move |own| (own, factor));
    let states = |vertex, factor| served(vertex, factor).chain([(model.left_out(vertex), factor)]).collect();
    match row {
        RingRow::Fed(vertex) | RingRow::Once(vertex) | RingRow::Onward(vertex) => {
            ensure_set(model, &[*vertex])?
        }
        RingRow::Held(arc) | RingRow::Used(arc) => {
            ensure!((*arc as usize) < 2 * map.edges().len(), "a row's arc is out of range")
        }
        RingRow::Core { sink, set } | RingRow::Cut { sink, set } | RingRow::Apart { sink, set, .. } => {
            ensure_set(model, set)?;
            ensure!(set.binary_search(sink).is_ok(), "a cut's sink is outside its set");
        }
        RingRow::Half { columns, .. } => {
            ensure!(
                columns.iter().all(|&own| (own as usize) < model.columns().len()),
                "a column is out of range"
            )
        }
    }
    let (terms, least) = match *row {
        RingRow::Fed(vertex) => (states(vertex, 1), 1),
        RingRow::Once(vertex) => (states(vertex, -1), -1),
        RingRow::Onward(vertex) => {
            ensure!(map.point(vertex).absence == Some(0), "a site may be the end of a branch");
            let leaving = map.arcs_from(vertex).iter().map(|&arc| (model.tree_arc(arc), 1));
            (leaving.chain(entering(vertex).map(|own| (own, -1))).collect(), 0)
        }
        RingRow::Held(arc) => {
            let drop = map.point(map.head(arc)).is_protected.then_some((model.tree_arc(arc), -1));
            let ends = [(model.core_vertex(map.tail(arc)), 1), (model.core_edge(arc / 2), -1)];
            (ends.into_iter().chain(drop).collect(), 0)
        }
        RingRow::Used(arc) => {
            let ways =
                [model.tree_arc(arc), model.tree_arc(arc ^ 1), model.core_edge(arc / 2)].map(|own| (own, -1));
            match map.tail(arc) {
                tail if map.point(tail).is_idle() => (served(tail, 1).chain(ways).collect(), 0),
                tail => (ways.into_iter().chain([(model.left_out(tail), -1)]).collect(), -1),
            }
        }
        RingRow::Core { sink, ref set } if map.point(sink).is_group => {
            ensure!(map.point(sink).is_protected, "a group that is not protected needs no core");
            (border(model, set, |head| head == sink, (model.left_out(sink), 2)), 2)
        }
        RingRow::Core { sink, ref set } => (border(model, set, |_| false, (model.core_vertex(sink), -2)), 0),
        RingRow::Cut { sink, ref set } => {
            let leads_on = |head| head == sink || !map.point(head).is_group;
            (border(model, set, leads_on, (model.left_out(sink), 2)), 2)
        }
        RingRow::Apart { sink, ref set, trench } => (apart(model, sink, set, trench as usize)?, 1),
        RingRow::Half { ref rows, ref columns } => {
            let (mut terms, mut least) =
                (Vec::from_iter(columns.iter().map(|&own| (own, -1))), -(columns.len() as i64));
            for row in rows {
                let own = written_out(model, row)?;
                terms.extend(own.0);
                least += own.1;
                // Rows may repeat, and each may have all of a hub's edges.
                if terms.len() > 2 * model.columns().len() {
                    (terms, least) = gathered(model, terms, least);
                }
            }
            let ((terms, least), half) =
                (gathered(model, terms, least), |number: i64| (number + 1).div_euclid(2));
            (terms.into_iter().map(|(column, factor)| (column, half(factor))).collect(), half(least))
        }
    };
    Ok(gathered(model, terms, least))
}

fn ensure_set(model: &Model, set: &[Vertex]) -> Checked {
    let is_proper =
        |&vertex: &Vertex| (vertex as usize) < model.map().points().len() && vertex != model.map().root();
    ensure!(set.iter().all(is_proper), "a row has the root, or a vertex that is out of range");
    ensure!(set.is_sorted_by(|a, b| a < b), "a row's vertices are out of order");
    Ok(())
}

/// The core's edges into the set, the arcs into those of its vertices that are `fed`, and one more term.
fn border(model: &Model, set: &[Vertex], fed: impl Fn(Vertex) -> bool, more: (u32, i64)) -> Terms {
    let (map, mut terms) = (model.map(), vec![more]);
    let entering = set.iter().flat_map(|&vertex| map.arcs_from(vertex)).map(|arc| arc ^ 1);
    for arc in entering.filter(|&arc| set.binary_search(&map.tail(arc)).is_err()) {
        terms.push((model.core_edge(arc / 2), map.strength(arc).into()));
        terms.extend(fed(map.head(arc)).then(|| (model.tree_arc(arc), 2)));
    }
    terms
}

/// The core's edges into the set that avoid the trench, and the ways in which the sink needs none of those.
fn apart(model: &Model, sink: Vertex, set: &[Vertex], trench: usize) -> Checked<Terms> {
    let map = model.map();
    ensure!(trench < map.shared().len(), "a row's trench is out of range");
    let (cut_off, &Point { is_group, is_protected, .. }) = (map.cut_off(trench), map.point(sink));
    let is_cut_off = |vertex| cut_off.binary_search(&vertex).is_ok();
    ensure!(is_protected && !is_cut_off(sink), "a row's sink needs no way round its trench");
    let is_outside = |arc: u32| set.binary_search(&map.head(arc)).is_err();
    let leaving = set.iter().flat_map(|&vertex| map.arcs_from(vertex)).filter(|&&arc| is_outside(arc));
    let core =
        leaving.filter(|&&arc| !map.is_cut(trench, arc as usize / 2)).map(|&arc| model.core_edge(arc / 2));
    let drops = map.arcs_from(sink).iter().filter(|&&arc| is_outside(arc) || is_cut_off(map.head(arc)));
    let drops = drops.filter(|_| is_group).map(|&arc| model.tree_arc(arc ^ 1));
    Ok(core.chain(drops).chain([model.left_out(sink)]).map(|column| (column, 1)).collect())
}

/// Each column once, with the fixed ones moved to the other side.
fn gathered(model: &Model, mut terms: Terms, mut least: i64) -> (Terms, i64) {
    terms.retain(|&(column, factor)| {
        let own = model.columns()[column as usize];
        least -= factor * i64::from(own.least);
        own.least < own.most
    });
    terms.sort_unstable_by_key(|&(column, _)| column);
    terms.dedup_by(|next, kept| {
        kept.1 += if next.0 == kept.0 { next.1 } else { 0 };
        next.0 == kept.0
    });
    terms.retain(|&(_, factor)| factor != 0);
    (terms, least)
}
