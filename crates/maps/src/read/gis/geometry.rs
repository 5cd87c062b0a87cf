//! Points, lines and areas.

use super::crs;
use crate::earth::{self, Position};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Shape {
    Point,
    Line,
    /// Its parts are rings. A hole turns against its outline, so that outlines that overlap do not cancel.
    Area,
}

#[derive(Clone)]
pub struct Geometry {
    pub shape: Shape,
    pub parts: Vec<Vec<Position>>,
}

/// Turns a ring as [`Shape::Area`] has it.
pub fn wind(ring: &mut [Position], is_outline: bool) {
    let is_in_degrees = ring.iter().all(|&at| crs::is_in_degrees(at));
    let flat = if is_in_degrees { earth::unbroken(ring) } else { ring.to_vec() };
    if (geo::Area::signed_area(&geo::Polygon::new(flat.into(), Vec::new())) >= 0.0) != is_outline {
        ring.reverse();
    }
}

impl Geometry {
    pub(crate) fn metres(&self) -> f64 {
        self.parts.iter().map(|part| crate::earth::length(part)).sum()
    }
}
