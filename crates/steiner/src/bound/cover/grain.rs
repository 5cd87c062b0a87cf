//! Multipliers are rounded to multiples of a power of two, so that a proof's numbers are short.

use crate::bound::prices::whole;
use crate::tuning::COVER_PRICE_BITS;

/// The bits of the dearest edge, once it is scaled.
pub(super) const COST_BITS: u32 = 36;

/// The penalty of a row that no tree can fail. No multiplier is larger.
pub(super) const HARD: i64 = 2 << COST_BITS;

#[derive(Clone, Copy, Default)]
pub(super) struct Grain {
    bits: u32,
}

impl Grain {
    pub fn of(typical_price: f32) -> Self {
        Self { bits: (typical_price.log2() as i32 - COVER_PRICE_BITS).max(0) as u32 }
    }

    pub fn size(self) -> u64 {
        1 << self.bits
    }

    #[inline(always)]
    pub fn count(self, multiplier: f32) -> u64 {
        whole(multiplier / self.size() as f32, HARD >> self.bits) as u64
    }

    /// What the checker makes of that count, for a row with this penalty.
    #[inline(always)]
    pub fn round(self, multiplier: f32, penalty: i64) -> i64 {
        ((self.count(multiplier) << self.bits) as i64).min(penalty)
    }
}
