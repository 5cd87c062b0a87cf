//! Breaks the ties between trees, without changing which are optimal.

use crate::format::Ends;
use crate::rejection::ensure;
use crate::{Checked, Cost, MAX_COST};

pub(super) struct Noise {
    shift: u32,
    range: u64,
}

impl Noise {
    pub fn new(shift: u32, vertices: usize) -> Checked<Self> {
        ensure!(shift < 64, "the costs are too large");
        // A tree has fewer edges than the graph has vertices, so its noise is less than one unit.
        Ok(Self { shift, range: ((1 << shift) / vertices.max(1) as u64).max(1) })
    }

    /// An edge's cost with its noise.
    #[inline]
    pub fn on(&self, [a, b]: Ends, cost: Cost) -> Checked<Cost> {
        ensure!(cost > 0, "an edge costs nothing");
        ensure!(cost < (MAX_COST / 4) >> self.shift, "the costs are too large");
        let mix = |value: u64| (value ^ value >> 32).wrapping_mul(0xd6e8_feb8_6659_fd93);
        let bits = mix(mix((u64::from(a.min(b)) << 32) + u64::from(a.max(b))));
        Ok((cost << self.shift) + ((u128::from(self.range) * u128::from(bits)) >> 64) as Cost)
    }
}
