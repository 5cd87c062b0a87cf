//! The stretches of chains along which the values are equal. To a zero-half cut each is one variable.
//!
//! The order between two arcs of a pool is tight, so it costs nothing in a sum of rows. As equations of their own, those
//! were most of the system (journal/streets.md).

use super::chains::Chains;
use super::digraph::Arc;
use super::evening::falls;
use super::row::Row;
use crate::tuning::{ZERO_HALF_NEGLIGIBLE, ZERO_HALF_POOL_WIDTH, ZERO_HALF_TIGHT_SLACK};

#[derive(Default)]
pub(super) struct Pools {
    /// For each arc the first of its pool. Empty if there are no chains.
    firsts: Vec<Arc>,
    /// The order between neighbouring pools, where that is nearly tight.
    pub steps: Vec<Row>,
}

impl Pools {
    /// Of the arcs of these `rows`.
    pub fn new<'a>(chains: &Chains, rows: impl Iterator<Item = &'a Row>, values: &[f64]) -> Self {
        let mut is_in_a_row = vec![false; values.len()];
        rows.flat_map(Row::arcs).for_each(|&arc| is_in_a_row[arc as usize] = true);
        let mut own = Self { firsts: (0..values.len() as Arc).collect(), steps: vec![] };
        let value = |arc: Arc| values[arc as usize];
        for arcs in chains.long_ones() {
            let used = arcs.iter().copied().take_while(|&arc| value(arc) as f32 > ZERO_HALF_NEGLIGIBLE);
            let mut used = used.filter(|&arc| is_in_a_row[arc as usize]).peekable();
            while let Some((arc, &next)) = used.next().zip(used.peek()) {
                let first = own.firsts[arc as usize];
                if value(first) < value(next) + ZERO_HALF_POOL_WIDTH
                    && (value(first) > 0.5) == (value(next) > 0.5)
                {
                    own.firsts[next as usize] = first;
                } else if value(next) > ZERO_HALF_TIGHT_SLACK
                    && value(arc) < value(next) + ZERO_HALF_TIGHT_SLACK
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
