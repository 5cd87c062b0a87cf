//! An arc has a *level*, which each dual on it raises, and its value is the positive part of that. So only the arcs that
//! are in use resist a row, and a cut of a thousand idle arcs moves as fast as a cut of one.

use super::graph::Slot;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

/// The level of an arc that is dead or costs nothing, and of a slot that only fills lanes. No step moves it.
pub(super) const OUT_OF_REACH: f32 = -1e30;

/// All threads write them, with no lock (Niu, Recht, Ré and Wright 2011). A change that is lost is a little noise, until
/// the next run works the levels out again. Their number is a power of two, so a mask stands in for the bounds check.
#[derive(Clone, Copy)]
pub(super) struct Levels<'a>(&'a [AtomicU32]);

pub(super) fn cells(count: usize) -> Vec<AtomicU32> {
    (0..count.next_power_of_two()).map(|_| AtomicU32::new(OUT_OF_REACH.to_bits())).collect()
}

impl<'a> Levels<'a> {
    #[inline(always)]
    pub fn new(cells: &'a [AtomicU32]) -> Self {
        Self(cells)
    }

    /// Once the compiler has seen this, it checks no access.
    #[inline(always)]
    pub fn checked(self) -> Self {
        assert!(!self.0.is_empty());
        self
    }

    #[inline(always)]
    pub fn of(self, slot: Slot) -> f32 {
        f32::from_bits(self.0[slot as usize & (self.0.len() - 1)].load(Relaxed))
    }

    #[inline(always)]
    pub fn set(self, slot: Slot, level: f32) {
        self.0[slot as usize & (self.0.len() - 1)].store(level.to_bits(), Relaxed);
    }

    #[inline(always)]
    pub fn gather<const LANES: usize>(self, slots: &[Slot; LANES]) -> [f32; LANES] {
        each(|lane| self.of(slots[lane]))
    }

    #[inline(always)]
    pub fn raise<const LANES: usize>(self, slots: &[Slot; LANES], steps: &[f32; LANES]) {
        for lane in 0..LANES {
            let slot = slots[lane];
            self.set(slot, self.of(slot) + steps[lane]);
        }
    }
}

#[inline(always)]
pub(super) fn each<const LANES: usize>(lane: impl Fn(usize) -> f32) -> [f32; LANES] {
    let mut block = [0.0; LANES];
    for (place, entry) in block.iter_mut().enumerate() {
        *entry = lane(place);
    }
    block
}

#[inline(always)]
pub(super) fn greater(a: f32, b: f32) -> f32 {
    if a > b { a } else { b }
}

#[inline(always)]
pub(super) fn lesser(a: f32, b: f32) -> f32 {
    if a < b { a } else { b }
}

#[inline(always)]
pub(super) fn positive(level: f32) -> f32 {
    greater(level, 0.0)
}

/// 1 or 0.
#[inline(always)]
pub(super) fn in_use(level: f32) -> f32 {
    if level > 0.0 { 1.0 } else { 0.0 }
}

#[inline(always)]
pub(super) fn are_below<const LANES: usize>(block: &[f32; LANES], most: f32) -> bool {
    block.iter().fold(true, |are_below, &entry| are_below & (entry < most))
}
