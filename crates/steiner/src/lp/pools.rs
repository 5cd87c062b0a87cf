//! The stretches of chains along which the values are equal. To a zero-half cut each is one variable.
//!
//! The order between two arcs of a pool is tight, so it costs nothing in a sum of rows. As equations of their own, those
//! were most of the system (journal/streets.md).

use super::chains::Chains;
use super::digraph::Arc;
use super::row::{Kind, Row};
use crate::tuning::{ZERO_HALF_NEGLIGIBLE, ZERO_HALF_POOL_WIDTH, ZERO_HALF_TIGHT_SLACK};

#[derive(Default)]
pub(super) struct Pools {
    /// For each arc the first of its pool, and how many come before it there. Empty if there are no chains.
    places: Vec<(Arc, u32)>,
    /// The order between neighbouring pools, where that is nearly tight.
    pub steps: Vec<Row>,
}

fn falls(first: Arc, second: Arc) -> Row {
    Row::new(Kind::Falls(first, second), [first], [second])
}

impl Pools {
    /// Of the arcs of these `rows`.
    pub fn new<'a>(chains: &Chains, rows: impl Iterator<Item = &'a Row>, values: &[f64]) -> Self {
        let mut is_in_a_row = vec![false; values.len()];
        rows.flat_map(Row::arcs).for_each(|&arc| is_in_a_row[arc as usize] = true);
        let mut own = Self { places: (0..values.len() as Arc).map(|arc| (arc, 0)).collect(), steps: vec![] };
        let value = |arc: Arc| values[arc as usize];
        for arcs in chains.long_ones() {
            let used = arcs.iter().copied().take_while(|&arc| value(arc) as f32 > ZERO_HALF_NEGLIGIBLE);
            let mut used = used.filter(|&arc| is_in_a_row[arc as usize]).peekable();
            while let Some((arc, &next)) = used.next().zip(used.peek()) {
                let (first, rank) = own.places[arc as usize];
                if value(first) < value(next) + ZERO_HALF_POOL_WIDTH
                    && (value(first) > 0.5) == (value(next) > 0.5)
                {
                    own.places[next as usize] = (first, rank + 1);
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
        self.places.get(arc as usize).map_or(arc, |place| place.0)
    }

    /// The rows that leave each pool with at most one arc that is odd in the sum of these.
    pub fn evening<'a>(&self, rows: impl Iterator<Item = &'a Row>) -> Vec<Row> {
        let place = |&arc: &Arc| self.places.get(arc as usize).map(|&place| (place, arc));
        let mut arcs = Vec::from_iter(rows.flat_map(Row::arcs).filter_map(place));
        arcs.sort_unstable();
        let odd = Vec::from_iter(
            arcs.chunk_by(|a, b| a == b).filter(|same| same.len() % 2 == 1).map(|same| same[0]),
        );
        let pairs = odd.chunk_by(|a, b| a.0.0 == b.0.0).flat_map(|pool| pool.chunks_exact(2));
        pairs.map(|pair| falls(pair[0].1, pair[1].1)).collect()
    }
}
