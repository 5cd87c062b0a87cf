//! Sites at one place, such as the flats of a house, share one drop. So they are one *demand point*.
//!
//! It is one vertex too, unless connections have fees. Then one flat may pay and the next not, so each *party* has a vertex:
//! the sites that are on the same terms, or all that owe no fee.

use crate::draft::{Demand, Draft};
use crate::earth;
use crate::place::Place;
use crate::sites::Site;
use std::collections::{BTreeMap, HashMap};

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
    let (mut points, mut numbers) = (Vec::<Point>::new(), HashMap::new());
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
                let place = site.at.map(|at| Place::new(at, &site.outline));
                points.push(Point { place, demand, is_building: site.is_building, stays: site.stays });
            }
        }
        number
    });
    let point_of = point_of.collect();
    (points, point_of)
}

/// Gives each site its party's vertex, and that its demand. `vertices` are those of the sites' points, which an exchange or else the
/// first party keeps. Returns the other parties of each point that has any.
pub fn split(
    sites: &mut [Site],
    vertices: &[Option<usize>],
    draft: &mut Draft,
) -> HashMap<usize, Vec<usize>> {
    let (mut parties, mut others) = (BTreeMap::new(), HashMap::<_, Vec<_>>::new());
    let mut housed = Vec::from_iter(sites.iter_mut().zip(vertices));
    housed.sort_by_key(|(site, _)| !site.is_source);
    for (site, point) in housed {
        site.vertex = None;
        let Some(point) = *point else { continue };
        let terms = site.fee.as_ref().map(|_| (site.prize().cloned(), site.is_required, site.premises()));
        let vertex = *parties.entry((point, terms)).or_insert_with(|| {
            if !draft.demands.contains_key(&point) {
                return point;
            }
            let vertex = draft.add_vertex(draft.positions[point]);
            others.entry(point).or_default().push(vertex);
            vertex
        });
        site.vertex = Some(vertex as u32 + 1);
        let demand = draft.demands.remove(&vertex).into_iter().chain(site.demand()).reduce(together);
        draft.demands.extend(demand.map(|demand| (vertex, demand)));
    }
    others
}

fn together(one: Demand, other: Demand) -> Demand {
    match (one, other) {
        (Demand::Prize(one), Demand::Prize(other)) => Demand::Prize([&one, &other].into_iter().sum()),
        (Demand::Root, _) | (_, Demand::Root) => Demand::Root,
        _ => Demand::Required,
    }
}
