//! Where a drop or a link meets a line.

use super::pieces::Spot;
use crate::earth::Position;
use crate::read::place::Place;

/// One of the [legs](super::legs), by its number.
pub type Segment = usize;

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
    pub share: f64,
    pub metres: f64,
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
