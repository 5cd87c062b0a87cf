//! What a drop or a link is on the ground. It rests on no numbering, so all threads can work it out.

use super::draft::Draft;
use crate::earth::{self, Plane, Position};
use crate::join::Index;
use crate::price::ground::{Ground, Rate};
use crate::read::place::Place;
use crate::{Budget, ImportError};

const BYTES_PER_PASSED_SITE: usize = 100;

pub struct Straight<'a> {
    pub leg: [Position; 2],
    pub rate: Rate<'a>,
    pub metres: f64,
    /// Whether it leaves its building elsewhere than at the nearest point.
    pub has_door: bool,
    /// The sites that it comes within reach of, each with the shares of it at which it enters and leaves their circle.
    pub passed: Vec<(usize, [f64; 2])>,
}

pub struct Straights<'a> {
    ground: &'a Ground,
    pub reach: Option<f64>,
    /// Of cost, in one of the currency.
    pub units: f64,
    /// Those that are served by cable within reach.
    sites: Index<(usize, Position)>,
}

impl<'a> Straights<'a> {
    pub fn new(draft: &Draft, ground: &'a Ground, reach: Option<f64>) -> Self {
        let sites = draft.groups.iter().take_while(|_| reach.is_some());
        let sites = sites.filter_map(|site| draft.positions[site].map(|at| ([at; 2], (site, at))));
        Self {
            ground,
            reach,
            units: 10f64.powi(draft.scale.places as i32),
            sites: Index::new(sites).for_wide_searches(),
        }
    }

    pub fn drop(
        &self,
        from: &Place,
        door: Option<Position>,
        to: Position,
        budget: &Budget,
    ) -> Result<Option<Straight<'a>>, ImportError> {
        let straight = self.along(door.map_or_else(|| from.drop_to(to), |door| [door, to]), budget)?;
        Ok(straight.map(|own| Straight { has_door: door.is_some(), ..own }))
    }

    /// `None` if nothing may be laid there.
    pub fn along(&self, leg: [Position; 2], budget: &Budget) -> Result<Option<Straight<'a>>, ImportError> {
        let Some(rate) = self.ground.rate(leg)? else { return Ok(None) };
        let mut passed = Vec::new();
        if let Some(reach) = self.reach {
            let near = self.sites.along(leg, reach).map_err(|crowded| crowded.by_reach(reach))?;
            budget.borrow(BYTES_PER_PASSED_SITE * near.len())?;
            passed.extend(
                near.into_iter().filter_map(|(site, at)| Some((site, Plane::at(at).span(leg, reach)?))),
            );
        }
        let metres = match passed.is_empty() {
            true => earth::length_for(&leg, |metres| (rate.price * metres * self.units).round()),
            false => earth::length(&leg),
        };
        Ok(Some(Straight { leg, rate, metres, has_door: false, passed }))
    }
}
