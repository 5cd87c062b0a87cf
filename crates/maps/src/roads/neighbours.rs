//! The sites' buildings, as obstacles to one another's drops.

use super::points::Point;
use crate::earth::Position;
use crate::join::{Crowded, Index};
use crate::read::place::Place;

pub struct Neighbours<'a>(Index<&'a Place>);

impl<'a> Neighbours<'a> {
    /// `None` if no site has an outline. One that is not wanted is still in the way.
    pub fn of(points: &'a [Point]) -> Option<Self> {
        let places = points.iter().flat_map(|point| &point.place).filter(|place| !place.is_point());
        let mut boxes = places.map(|place| (place.bounds(), place)).peekable();
        boxes.peek().is_some().then(|| Self(Index::new(boxes).for_wide_searches()))
    }

    /// Whether a site's drop runs through one. A site that lies within a building has to leave by it.
    pub fn block(&self, own: &Place, drop: [Position; 2]) -> Result<bool, Crowded> {
        let blocks =
            |other: &Place| !std::ptr::eq(own, other) && other.is_crossed_by(drop) && !other.holds(own);
        Ok(drop[0] != drop[1] && self.0.within(drop)?.into_iter().any(blocks))
    }

    /// At least the walls that may block a site's drop in the box with these corners.
    pub fn walls(&self, own: &Place, corners: [Position; 2]) -> Result<Vec<[Position; 2]>, Crowded> {
        let others = self.0.within(corners)?.into_iter().filter(|other| !other.holds(own));
        Ok(others.flat_map(Place::sides).collect())
    }
}
