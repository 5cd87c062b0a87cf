//! The columns of a map's integer program, and the rows that are known from the start.

use super::row::Row;
use crate::tuning::ENTRIES_IN_SHARD;
use proof::format::RingRow;
use proof::rings::Trenches;
use std::sync::Arc;

pub struct Program {
    pub map: Arc<Trenches>,
    pub(super) costs: Vec<f64>,
    pub(super) limits: Vec<[u8; 2]>,
    /// Each enters the LP when it is violated.
    pub(super) pool: Vec<Row>,
    arc_weight: f64,
}

impl Program {
    pub fn new(map: Arc<Trenches>) -> Self {
        let column = |(cost, values): (u64, std::ops::RangeInclusive<u8>)| {
            (cost as f64, [*values.start(), *values.end()])
        };
        let (costs, limits): (Vec<_>, Vec<_>) = proof::rings::columns(&map).map(column).unzip();
        let of_vertices =
            (0..map.points().len() as u32).filter(|&vertex| vertex != map.root()).flat_map(|vertex| {
                let degree =
                    (!map.point(vertex).is_group).then(|| RingRow::Core { sink: vertex, set: vec![vertex] });
                let onward = (map.point(vertex).absence == Some(0)).then_some(RingRow::Onward(vertex));
                [RingRow::Fed(vertex), RingRow::Once(vertex)].into_iter().chain(degree).chain(onward)
            });
        let of_arcs =
            (0..2 * map.edges().len() as u32).flat_map(|arc| [RingRow::Held(arc), RingRow::Used(arc)]);
        let rows = of_vertices
            .chain(of_arcs)
            .map(|row| proof::rings::pass(&map, row).expect("a vertex's or an arc's row is valid"));
        let may_bind = |row: &proof::rings::PassedRow| {
            let least = |&(column, factor): &(u32, i32)| {
                factor * i32::from(limits[column as usize][usize::from(factor < 0)])
            };
            row.terms().iter().map(least).sum::<i32>() < row.least()
        };
        let pool = rows.filter(may_bind).map(|row| Row::new(row, 0.0)).collect();
        Self { map, costs, limits, pool, arc_weight: 0.01 }
    }

    pub fn column_count(&self) -> usize {
        self.costs.len()
    }

    /// Whether threads would pay. Only the root has any.
    pub(super) fn is_large(&self) -> bool {
        self.costs.len() > ENTRIES_IN_SHARD / 4 && rayon::current_thread_index().is_some()
    }

    /// Once the core is decided the trees are nearly whole, so its edges come first.
    pub(super) fn urgency(&self, column: usize) -> f64 {
        (self.costs[column] + 1.0)
            * if column < self.map.core_edge(0) as usize { self.arc_weight } else { 1.0 }
    }
}
