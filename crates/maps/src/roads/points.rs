//! Sites at one place, such as the flats of a house, share one drop. So they are one *demand point*.

use crate::earth;
use crate::hashing::HashMap;
use crate::read::place::Place;
use crate::read::site::{Demand, Site};
use rayon::prelude::*;

pub struct Point {
    /// `None` if it is not in the file.
    pub place: Option<Place>,
    /// The strictest of its sites', or the sum of their prizes. `None` for a site that is not wanted, which is a point by itself.
    pub demand: Option<Demand>,
    pub is_building: bool,
    /// See [`Site::stays`].
    pub stays: bool,
}

impl Point {
    pub fn is_source(&self) -> bool {
        self.demand == Some(Demand::Root)
    }

    pub fn is_optional(&self) -> bool {
        matches!(self.demand, Some(Demand::Prize(_)))
    }

    /// Its place, if cable is to go there.
    pub fn wanted(&self) -> Option<&Place> {
        self.place.as_ref().filter(|_| self.demand.is_some())
    }
}

/// In the order of their first sites, and with the point of each site.
pub fn of(sites: &[Site]) -> (Vec<Point>, Vec<usize>) {
    let (mut points, mut numbers) = (Vec::<Point>::new(), HashMap::default());
    numbers.reserve(sites.len());
    let mut firsts = Vec::new();
    let point_of = sites.iter().map(|site| {
        let demand = site.demand();
        let key = site.at.filter(|_| demand.is_some()).map(|at| (earth::key(at), &site.outline));
        let number = key.map_or(points.len(), |key| *numbers.entry(key).or_insert(points.len()));
        match points.get_mut(number) {
            Some(point) => {
                point.demand = point.demand.take().zip(demand).map(|(one, other)| together(one, other));
                point.is_building |= site.is_building;
                point.stays |= site.stays;
            }
            None => {
                firsts.push(site);
                points.push(Point { place: None, demand, is_building: site.is_building, stays: site.stays });
            }
        }
        number
    });
    let point_of = point_of.collect();
    points
        .par_iter_mut()
        .zip(firsts)
        .for_each(|(point, site)| point.place = site.at.map(|at| Place::new(at, &site.outline)));
    (points, point_of)
}

pub fn together(one: Demand, other: Demand) -> Demand {
    match (one, other) {
        (Demand::Prize(one), Demand::Prize(other)) => Demand::Prize([&one, &other].into_iter().sum()),
        (Demand::Root, _) | (_, Demand::Root) => Demand::Root,
        _ => Demand::Required,
    }
}
