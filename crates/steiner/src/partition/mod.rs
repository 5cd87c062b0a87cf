//! Which vertices of a bag a forest uses, and which of them it joins.

mod represent;

pub use represent::Basis;

use crate::bits::ones;

pub const MOST_PLACES: usize = 15;
/// Every place.
const ONES: u64 = u64::MAX / 15;
/// Every place in a block of its own.
const ALONE: u64 = 0x0fed_cba9_8765_4321;

/// Four bits for each place in the bag: zero if it is unused, or else one more than its block's first place.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Partition(u64);

/// A set of places, as the lowest of each one's four bits.
pub type Places = u64;

pub fn places(members: impl IntoIterator<Item = u8>) -> Places {
    members.into_iter().fold(0, |set, place| set | 1 << (4 * place))
}

pub fn members(set: Places) -> impl Iterator<Item = u8> {
    ones(set).map(|bit| bit as u8 / 4)
}

fn nonzero(labels: u64) -> Places {
    (labels | labels >> 1 | labels >> 2 | labels >> 3) & ONES
}

impl Partition {
    pub fn used(self) -> Places {
        nonzero(self.0)
    }

    /// The first place in the block of a place that is used.
    pub fn leader(self, place: u8) -> u8 {
        (self.0 >> (4 * place) & 15) as u8 - 1
    }

    pub fn block(self, leader: u8) -> Places {
        !nonzero(self.0 ^ (ONES * u64::from(leader + 1))) & ONES
    }

    /// Each of the places that is not used yet becomes a block of its own.
    pub fn with(self, set: Places) -> Self {
        Self(self.0 | ((set & !self.used()) * 15) & ALONE)
    }

    /// Both places must be used.
    #[inline]
    pub fn joined(self, a: u8, b: u8) -> Self {
        let (a, b) = (self.leader(a), self.leader(b));
        Self(self.0 - self.block(a.max(b)) * u64::from(a.abs_diff(b)))
    }

    /// The same, unless that would close a cycle.
    #[inline]
    pub fn linked(self, [a, b]: [u8; 2]) -> Option<Self> {
        (self.leader(a) != self.leader(b)).then(|| self.joined(a, b))
    }

    /// Pairs of a block's first place and each of its others.
    pub fn links(self) -> impl Iterator<Item = [u8; 2]> {
        members(self.used() & !self.firsts()).map(move |place| [self.leader(place), place])
    }

    pub fn leaders(self) -> impl Iterator<Item = u8> {
        members(self.firsts())
    }

    /// The edges that a forest on just these places would have.
    pub fn link_count(self) -> u32 {
        (self.used() & !self.firsts()).count_ones()
    }

    fn firsts(self) -> Places {
        !nonzero(self.0 ^ ALONE) & ONES & self.used()
    }

    pub fn without_block(self, leader: u8) -> Self {
        Self(self.0 & !(self.block(leader) * 15))
    }

    /// That of two forests together.
    pub fn united(self, other: Self) -> Self {
        other.links().fold(self.with(other.used()), |united, [a, b]| united.joined(a, b))
    }

    pub fn is_one_block(self) -> bool {
        members(self.used()).next().is_some_and(|first| self.block(first) == self.used())
    }

    /// Only these places, numbered afresh. `None` if a block has none of them.
    pub fn narrowed(self, kept: &[u8]) -> Option<Self> {
        let (mut labels, mut narrowed, mut covered) = ([0; MOST_PLACES], 0, 0);
        for (new, &place) in (0..).zip(kept).filter(|(_, place)| self.used() & places([**place]) != 0) {
            let leader = self.leader(place);
            if labels[usize::from(leader)] == 0 {
                labels[usize::from(leader)] = new + 1;
                covered |= self.block(leader);
            }
            narrowed |= labels[usize::from(leader)] << (4 * new);
        }
        (covered == self.used()).then_some(Self(narrowed))
    }

    /// The same partition in another bag. `moved` must keep the order of the places.
    pub fn moved(self, moved: impl Fn(u8) -> u8) -> Self {
        let label = |place| u64::from(moved(self.leader(place)) + 1) << (4 * moved(place));
        Self(members(self.used()).map(label).sum())
    }

    /// Takes the first place out of the bag. `None` if that would strand its block.
    pub fn without_first(self) -> Option<Self> {
        let rest = self.block(0) & !1;
        if self.used() & 1 == 1 && rest == 0 {
            return None;
        }
        let labels = self.0 + rest * members(rest).next().map_or(0, u64::from);
        Some(Self((labels >> 4) - nonzero(labels >> 4)))
    }
}
