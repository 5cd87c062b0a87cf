//! The route at a place.

use super::ground::{ROUNDING_METRES, Route, Routes, SAME_METRES};
use crate::earth::{self, Plane, Position};
use crate::model::draft::Edge;
use crate::model::slots::Slots;
use std::collections::BTreeSet;

/// From a route between towns, and from a road.
const FARTHEST_METRES: [f64; 2] = [1000.0, 50.0];
/// A place this near to a road's line is on that road.
const VERGE_METRES: f64 = 5.0;

/// How near a polyline comes to the plane's centre, and where.
fn approach(plane: &Plane, polyline: &[Position]) -> Option<(f64, Position)> {
    let foot = |leg: &[Position]| {
        let (share, metres) = plane.foot([leg[0], leg[1]]);
        (metres, earth::between([leg[0], leg[1]], share))
    };
    polyline.windows(2).map(foot).min_by(|one, other| one.0.total_cmp(&other.0))
}

impl Routes<'_> {
    /// Most drops are never laid, so one is taken only if the place is on it.
    pub fn nearest(&self, among: impl Iterator<Item = usize>, at: Position) -> Result<Route, String> {
        let (plane, farthest) = (Plane::at(at), FARTHEST_METRES[usize::from(self.is_of_roads)]);
        let near = among.filter_map(|edge| Some((edge, approach(&plane, &self.polyline(edge))?)));
        let is_near = |&(edge, (metres, _)): &(usize, (f64, _))| {
            metres <= if self.is_drop(edge) { SAME_METRES } else { farthest }
        };
        let mut near = Vec::from_iter(near.filter(is_near));
        let least = near.iter().map(|(_, (metres, _))| *metres).reduce(f64::min);
        let least = least
            .ok_or_else(|| format!("no route is near, within {farthest} m; the latitude comes first"))?;
        if self.is_of_roads && self.lacks_a_nearer_road(at, least)? {
            return Err(format!(
                "the road there is banned, forbidden, avoided or on an island, and the next is {least:.0} m away"
            ));
        }
        near.retain(|(_, (metres, _))| *metres <= least + SAME_METRES);
        // Where a road is cut near the place, its next edge comes close but does not pass it.
        let only_leads_on = |&(edge, (metres, spot)): &(usize, (f64, Position))| {
            let is_there =
                |end: &usize| self.draft.positions[*end].is_some_and(|at| earth::is_within(at, spot, 1e-3));
            let mut nearer = near.iter().filter(|other| other.1.0 < metres - 1e-6);
            let end = self.draft.edges[edge].ends.into_iter().find(is_there);
            self.is_of_roads
                && metres > ROUNDING_METRES
                && end.is_some_and(|end| nearer.any(|other| self.draft.edges[other.0].ends.contains(&end)))
        };
        let near = Vec::from_iter(near.iter().copied().filter(|own| !only_leads_on(own)));
        let all = Vec::from_iter(near.iter().map(|(edge, _)| *edge));
        let (ranks, is_aside) = (self.ranks(&all), |place: usize| near[place].1.0 > least + ROUNDING_METRES);
        let best = match self.is_of_roads {
            true => (0..all.len()).min_by_key(|&place| (is_aside(place), &ranks[place])),
            false => (0..all.len()).min_by_key(|&place| self.expense(all[place])),
        };
        let (first, (_, spot)) = near[best.unwrap_or(0)];
        let ends = |edge: usize| BTreeSet::from(self.draft.edges[edge].ends);
        if let Some(&other) = all.iter().find(|&&edge| !self.is_of_roads && ends(edge) != ends(first)) {
            let [one, other] = [first.min(other), first.max(other)].map(|edge| self.words(edge, at));
            return Err(format!("the routes from {one} and from {other} both pass there; name one as A:B"));
        }
        let passes = |&place: &usize| !is_aside(place) || self.is_drop(all[place]) == self.is_drop(first);
        Ok(Route {
            edges: (0..all.len()).filter(passes).map(|place| all[place]).collect(),
            cable: if self.is_of_roads { self.between_junctions(first) } else { vec![first] },
            has_rivals: self.is_of_roads && all.len() > 1,
            words: self.words(first, spot),
        })
    }

    /// Whether a place is meant for a road that has no edges, and not for the route that is so many metres away.
    fn lacks_a_nearer_road(&self, at: Position, metres: f64) -> Result<bool, String> {
        let Some(recipe) = self.draft.recipe().filter(|_| metres > SAME_METRES) else { return Ok(false) };
        let (plane, most) =
            (Plane::at(at), if metres > VERGE_METRES { metres - SAME_METRES } else { SAME_METRES });
        let mut absent = self.banned().cloned().chain(recipe.absent_roads());
        Ok(absent.any(|road| approach(&plane, &road).is_some_and(|(own, _)| own <= most))
            || (metres > VERGE_METRES && recipe.avoids(at).map_err(|fault| fault.0)?))
    }

    /// A road is cut wherever a site can tap it, and to force one such part would only lay a stub up to it. No plan needs all of
    /// a ring, so there it is only the one road, or as much of that as lies between two taps.
    fn between_junctions(&self, first: usize) -> Vec<usize> {
        let slots = Slots::new(self.draft);
        let (edges, mut at) = (&self.draft.edges, vec![Vec::new(); slots.count]);
        let mut taps = BTreeSet::new();
        for (edge, Edge { ends, .. }) in edges.iter().enumerate() {
            if self.is_route(edge) && !self.is_drop(edge) && !self.is_drop(first) {
                ends.iter().for_each(|&end| at[slots.of(end)].push(edge));
            } else if self.draft.positions[ends[0]].is_some() {
                taps.insert(ends[1]);
            }
        }
        let open_run = |leads_on: &dyn Fn(usize, usize) -> bool| {
            let (mut run, mut ends) = (BTreeSet::from([first]), edges[first].ends.to_vec());
            while let Some(end) = ends.pop() {
                let onward = at[slots.of(end)]
                    .iter()
                    .filter(|&&edge| at[slots.of(end)].len() == 2 && leads_on(end, edge) && run.insert(edge));
                ends.extend(onward.flat_map(|&edge| edges[edge].ends));
            }
            let vertices = BTreeSet::from_iter(run.iter().flat_map(|&edge| edges[edge].ends));
            (vertices.len() > run.len()).then(|| Vec::from_iter(run))
        };
        let road = |edge: usize| self.stretches[edge].map(|stretch| stretch.0);
        open_run(&|_, _| true)
            .or_else(|| open_run(&|_, edge| road(edge) == road(first)))
            .or_else(|| open_run(&|end, _| !taps.contains(&end)))
            .unwrap_or(vec![first])
    }
}
