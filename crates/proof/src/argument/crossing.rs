//! How a forest meets a few vertices, called *places*: which of them it has, and which of those it joins.

use super::bits::ones;
use crate::rejection::ensure;
use crate::{Checked, Cost};

pub(super) const MOST_PLACES: usize = 16;

pub(super) type Entry = (Crossing, Cost);

/// A bit for each place.
pub(super) type Places = u16;

/// For each place, the places of its block, or none if it is not used.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Crossing([Places; MOST_PLACES]);

impl std::hash::Hash for Crossing {
    fn hash<H: std::hash::Hasher>(&self, state: &mut H) {
        for four in self.0.as_chunks::<4>().0 {
            state.write_u64(four.iter().fold(0, |word, &block| word << 16 | u64::from(block)));
        }
    }
}

impl Crossing {
    /// The blocks must be disjoint.
    pub fn of(blocks: &[Places], width: usize) -> Checked<Self> {
        blocks.iter().try_fold(Self::default(), |crossing, &block| {
            ensure!(block & crossing.used() == 0 && u32::from(block) >> width == 0, "a block does not fit");
            Ok(crossing.with(block))
        })
    }

    /// All that use some of so many places, and each of the `required` ones.
    pub fn all(width: usize, required: Places) -> Vec<Self> {
        let mut all = vec![Self::default()];
        for place in (0..width).map(|place| 1 << place) {
            let mut longer = if required & place == 0 { all.clone() } else { Vec::new() };
            for crossing in all {
                longer.extend(crossing.blocks().chain([0]).map(|block| crossing.with(block | place)));
            }
            all = longer;
        }
        all.retain(|crossing| crossing.used() != 0);
        all
    }

    /// How many those are, or one more.
    pub fn count(width: usize, required: Places) -> usize {
        // By their number of blocks.
        let mut counts = [0; MOST_PLACES + 1];
        counts[0] = 1;
        for place in 0..width {
            let unused = usize::from(required >> place & 1 == 0);
            let fewer = |blocks: usize| blocks.checked_sub(1).map_or(0, |fewer| counts[fewer]);
            counts = std::array::from_fn(|blocks| (blocks + unused) * counts[blocks] + fewer(blocks));
        }
        counts.iter().sum()
    }

    pub fn used(self) -> Places {
        self.0.iter().fold(0, |used, block| used | block)
    }

    pub fn block(self, place: usize) -> Places {
        self.0[place]
    }

    /// By their first places.
    pub fn blocks(self) -> impl Iterator<Item = Places> {
        let mut left = self.used();
        std::iter::from_fn(move || {
            let block = *self.0.get(left.trailing_zeros() as usize)?;
            left &= !block;
            Some(block)
        })
    }

    /// The edges that a forest on just its places would have.
    pub fn links(self) -> u32 {
        self.used().count_ones() - self.blocks().count() as u32
    }

    pub fn is_one_block(self) -> bool {
        self.blocks().count() == 1
    }

    /// Joins these places, and all that they were joined to.
    #[inline]
    pub fn with(self, places: Places) -> Self {
        let block = self.0.iter().fold(places, |block, &old| block | if old & places != 0 { old } else { 0 });
        Self(std::array::from_fn(|place| if block & 1 << place != 0 { block } else { self.0[place] }))
    }

    /// The same, unless two of them are joined already.
    #[inline]
    pub fn without_cycle(self, places: Places) -> Option<Self> {
        let several = |met: Places| met & met.wrapping_sub(1);
        (self.0.iter().fold(0, |any, &block| any | several(block & places)) == 0).then(|| self.with(places))
    }

    /// Only these places. `None` if a block has none of them.
    #[inline]
    pub fn within(self, places: Places) -> Option<Self> {
        let stranded = self.0.iter().fold(0, |all, &block| all | if block & places == 0 { block } else { 0 });
        let kept = |place: usize| if places & 1 << place != 0 { self.0[place] & places } else { 0 };
        (stranded == 0).then(|| Self(std::array::from_fn(kept)))
    }

    pub fn united(self, other: Self) -> Self {
        other.blocks().fold(self, Self::with)
    }

    /// The cycles that the two close, if `united` is their union.
    pub fn cycles(self, other: Self, united: Self) -> u32 {
        self.links() + other.links() - united.links()
    }

    /// Each place goes where it is told, or is dropped. So is a block that loses all its places.
    pub fn moved(self, to: &[Option<u8>]) -> Self {
        let bit = |place: usize| to[place].map_or(0, |new| 1 << new);
        self.blocks().fold(Self::default(), |moved, block| moved.with(ones(block.into()).map(bit).sum()))
    }
}
