//! Sites at one place, such as the flats of a house, share one drop. So they are one *demand point*.

use crate::earth;
use crate::parallel::firsts;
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
    /// By an earlier plan.
    pub was_served: bool,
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
    let key = |site: usize| {
        let site = &sites[site];
        // An exchange that may stay closed serves nobody for free.
        site.at
            .filter(|_| (site.is_source || !site.is_unwanted) && site.opening().is_none())
            .map(|at| (earth::key(at), &site.outline))
    };
    let (mut point_of, mut count) = (firsts(sites.len(), key), 0);
    let point = |site: &Site| Point {
        place: site.at.map(|at| Place::new(at, &site.outline)),
        demand: site.demand(),
        is_building: site.is_building,
        stays: site.stays,
        was_served: site.is_connected,
    };
    let own = Vec::from_iter((0..sites.len()).filter(|&site| point_of[site] == site));
    let mut points = Vec::from_par_iter(own.into_par_iter().map(|site| point(&sites[site])));
    for (number, site) in sites.iter().enumerate() {
        if point_of[number] == number {
            (point_of[number], count) = (count, count + 1);
            continue;
        }
        point_of[number] = point_of[point_of[number]];
        let point = &mut points[point_of[number]];
        point.demand = point.demand.take().zip(site.demand()).map(|(one, other)| together(one, other));
        point.is_building |= site.is_building;
        point.stays |= site.stays;
        point.was_served |= site.is_connected;
    }
    (points, point_of)
}

pub fn together(one: Demand, other: Demand) -> Demand {
    match (one, other) {
        (Demand::Prize(one), Demand::Prize(other)) => Demand::Prize([&one, &other].into_iter().sum()),
        (Demand::Root, _) | (_, Demand::Root) => Demand::Root,
        _ => Demand::Required,
    }
}
