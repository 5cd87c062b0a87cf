//! The approaches to a site, nearest first. In a town there are seventy, of which the first few decide. So they are measured
//! and sorted only ring by ring.

use crate::join::Crowded;
use crate::read::place::Place;
use crate::roads::pieces::Piece;
use crate::roads::streets::{Approach, Side, Streets};

/// The first ring's share of the whole search, and how much wider each next one is.
const FIRST_SHARE: f64 = 0.2;
const GROWTH: f64 = 1.5;
const USUAL_SIDES: usize = 128;

pub struct Nearby<'a, IsOpen> {
    streets: &'a Streets,
    at: &'a Place,
    is_open: IsOpen,
    most: f64,
    /// Of the next ring.
    radius: f64,
    /// In order. So many of them are surely the nearest.
    measured: Vec<Approach>,
    sure: usize,
    /// Each with its [`Place::least_square`].
    others: Vec<(f64, Side)>,
}

impl<'a, IsOpen> Nearby<'a, IsOpen>
where
    IsOpen: Fn(&Piece) -> bool,
{
    pub fn new(streets: &'a Streets, at: &'a Place, most: f64, is_open: IsOpen) -> Result<Self, Crowded> {
        let (mut others, reach) = (Vec::with_capacity(USUAL_SIDES), most + at.radius);
        streets.each_side(at.at, reach, |side| {
            others.push((at.least_square(side.ends), *side));
            others.pop_if(|own| own.0 > reach * reach);
        })?;
        let measured = Vec::with_capacity(others.len());
        Ok(Self { streets, at, is_open, most, radius: FIRST_SHARE * most, measured, sure: 0, others })
    }

    /// The first of them all.
    pub fn known(&self) -> &[Approach] {
        &self.measured[..self.sure]
    }

    /// Whether all that are not known yet are on such pieces.
    pub fn are_the_rest(&self, is_such: impl Fn(&Piece) -> bool) -> bool {
        let rest = self.measured[self.sure..].iter().map(|own| own.piece);
        let mut rest = rest
            .chain(self.others.iter().map(|own| own.1.piece as usize))
            .map(|own| &self.streets.pieces[own]);
        rest.all(|piece| is_such(piece) || !self.may_use(piece))
    }

    fn may_use(&self, piece: &Piece) -> bool {
        piece.is_used && (self.is_open)(piece)
    }

    /// Gets to know one more at least, if there is any.
    pub fn widen(&mut self) {
        let before = self.sure;
        while self.sure == before && (self.sure < self.measured.len() || !self.others.is_empty()) {
            let radius = if self.radius < self.most { self.radius } else { f64::INFINITY };
            let mut next = 0;
            while let Some((least, side)) = self.others.get(next) {
                if *least > (radius + self.at.radius).powi(2) {
                    next += 1;
                    continue;
                } else if self.may_use(&self.streets.pieces[side.piece as usize]) {
                    self.measured.extend(Approach::of(side, self.at, self.most));
                }
                self.others.swap_remove(next);
            }
            Approach::sort(&mut self.measured[before..]);
            self.sure += self.measured[before..].partition_point(|own| own.metres <= radius);
            self.radius = (GROWTH * self.radius).max(1.0);
        }
    }
}
