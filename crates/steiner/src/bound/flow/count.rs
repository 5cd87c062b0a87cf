//! The constraint that the capacities add up to a number of edges that the node allows.

use crate::bound::prices::Scale;
use crate::bound::subgraph::ANY_COUNT;
use crate::tuning::EDGE_COUNT_STIFFNESS;
use std::ops::Range;

/// No scaled rebate is larger, so that a bound cannot overflow.
const LARGEST_REBATE: i64 = 1 << 26;

#[derive(Clone, Copy, Default)]
pub struct Count {
    /// The fewest edges and the most.
    limits: [u32; 2],
    /// The toll has yet to be found for these limits.
    pub is_new: bool,
    pub capacity: f32,
    /// On every arc, in units of the penalty. It is negative while the fewest bind.
    pub toll: f32,
    /// A running mean of that in units of cost, to go with the mean of the pressures.
    average: f32,
}

impl Count {
    pub fn enter(&mut self, counts: Range<u32>, capacity: f32) {
        let limits = [counts.start, counts.end.saturating_sub(1)];
        if limits != self.limits {
            *self = Self { limits, is_new: counts != ANY_COUNT, ..Self::default() };
        }
        self.capacity = capacity;
    }

    #[inline(always)]
    pub fn next_toll(&self) -> f32 {
        let [below, above] =
            self.limits.map(|limit| self.toll + EDGE_COUNT_STIFFNESS * (self.capacity - limit as f32));
        below.min(0.0) + above.max(0.0)
    }

    pub fn step(&mut self, stride: f32, freshness: f32, penalty: f32) {
        let next = self.next_toll();
        self.average += freshness * (next * penalty - self.average);
        self.toll += stride * (next - self.toll);
    }

    /// What it adds to the Lagrangian, in units of the penalty.
    pub fn correction(&self) -> f32 {
        self.toll * (self.capacity - self.limits[usize::from(self.toll > 0.0)] as f32)
    }

    /// What to take off every arc, and the least that this takes off any tree of the node.
    pub fn rebate(&self, scale: Scale) -> (i64, i64) {
        let rebate = ((-self.average * scale.factor()) as i64).clamp(-LARGEST_REBATE, LARGEST_REBATE);
        (rebate, rebate * i64::from(self.limits[usize::from(rebate < 0)]))
    }
}
