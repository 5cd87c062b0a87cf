//! The stretches of chains along which the values are equal. To a zero-half cut each is one variable.
//!
//! The order between two arcs of a pool is tight, so it costs nothing in a sum of rows. As equations of their own, those
//! were most of the system (journal/streets.md).

use super::chains::Chains;
use super::digraph::Arc;
use super::evening::falls;
use super::row::Row;
use crate::tuning::{Halving, ZERO_HALF_NEGLIGIBLE};

#[derive(Default)]
pub(super) struct Pools {
    /// For each arc the first of its pool. Empty if there are no chains.
    firsts: Vec<Arc>,
    /// The order between neighbouring pools, where that is tight enough.
    pub steps: Vec<Row>,
}

impl Pools {
    /// Of the arcs of these `rows`.
    pub fn new<'a>(
        chains: &Chains,
        rows: impl Iterator<Item = &'a Row>,
        values: &[f64],
        halving: Halving,
    ) -> Self {
        let mut is_in_a_row = vec![false; values.len()];
        rows.flat_map(Row::arcs).for_each(|&arc| is_in_a_row[arc as usize] = true);
        let mut own = Self { firsts: (0..values.len() as Arc).collect(), steps: vec![] };
        let value = |arc: Arc| values[arc as usize];
        let is_used = |arc: Arc| value(arc) as f32 > ZERO_HALF_NEGLIGIBLE;
        for arcs in chains.long_ones() {
            let mut held = arcs.iter().copied().filter(|&arc| is_in_a_row[arc as usize]).peekable();
            while let Some((arc, &next)) = held.next().filter(|&arc| is_used(arc)).zip(held.peek()) {
                let first = own.firsts[arc as usize];
                if is_used(next)
                    && value(first) < value(next) + halving.pool_width
                    && is_high(value(first)) == is_high(value(next))
                {
                    own.firsts[next as usize] = first;
                } else if (value(next) > halving.least_stepped_to || is_high(value(arc)))
                    && value(arc) < value(next) + f64::from(halving.most_slack)
                {
                    own.steps.push(falls(arc, next));
                }
            }
        }
        own
    }

    #[inline]
    pub fn first(&self, arc: Arc) -> Arc {
        self.firsts.get(arc as usize).copied().unwrap_or(arc)
    }
}

pub(super) fn is_high(value: f64) -> bool {
    value > 0.5
}
