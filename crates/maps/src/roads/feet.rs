//! Where a drop or a link meets a line.

use super::pieces::Spot;
use crate::earth::Position;
use crate::read::place::Place;

/// One of the [legs](super::legs), by its number.
pub type Segment = usize;

/// A segment as a search finds it. The legs themselves are in no order of place, so each look at one would miss the cache.
#[derive(Clone, Copy)]
pub struct Side {
    pub segment: u32,
    pub piece: u32,
    pub ends: [Position; 2],
}

/// Where a segment comes nearest to some place.
#[derive(Clone, Copy)]
pub struct Foot {
    pub spot: Spot,
    pub segment: Segment,
    pub share: f64,
    pub metres: f64,
    /// Whether the way to it slants round the end of a forbidden barrier.
    pub rounds_barrier: bool,
    /// Where its drop leaves a building, if not at the nearest point.
    pub door: Option<Position>,
}

impl Foot {
    pub fn drop_from(&self, place: &Place) -> [Position; 2] {
        self.door.map_or_else(|| place.drop_to(self.spot.at), |door| [door, self.spot.at])
    }
}

/// A foot before its spot is worked out, which takes longer than all the rest.
#[derive(Clone, Copy)]
pub struct Approach {
    pub segment: Segment,
    /// The one that stands for all that the segment runs along.
    pub piece: usize,
    pub share: f64,
    pub metres: f64,
}

impl Approach {
    /// `None` if it is further than `most`.
    pub fn of(side: &Side, place: &Place, most: f64) -> Option<Self> {
        let (share, metres) = place.foot(side.ends, most)?;
        Some(Self { segment: side.segment as usize, piece: side.piece as usize, share, metres })
    }

    /// Nearest first.
    pub fn sort(all: &mut [Self]) {
        all.sort_unstable_by(|one, other| {
            one.metres.total_cmp(&other.metres).then(one.segment.cmp(&other.segment))
        });
    }
}

/// All that is kept of a foot that was chosen. A country has thirty million.
#[derive(Clone)]
pub struct Tap {
    pub spot: Spot,
    pub metres: f64,
    pub door: Option<Box<Position>>,
}

impl From<Foot> for Tap {
    fn from(Foot { spot, metres, door, .. }: Foot) -> Self {
        Self { spot, metres, door: door.map(Box::new) }
    }
}

impl Tap {
    pub fn drop_from(&self, place: &Place) -> [Position; 2] {
        self.door.as_ref().map_or_else(|| place.drop_to(self.spot.at), |door| [**door, self.spot.at])
    }
}
