//! A plan may use built cable at a single spot, and run along none of it. The next quarter needs that cable to
//! serve the same sites, so some of it is [kept](crate::read::gis::unused_duct) beside the plan's own.

use super::atlas::{Atlas, Laid};
use super::columns::{CABLE_COLUMNS, with_all};
use super::feed::{Feed, Incidence, Stop};
use super::runs::{self, Lines};
use super::spot::BUILT;
use crate::earth;
use crate::hashing::{HashMap, HashSet};
use crate::price::role::Role;
use crate::read::gis::write::{self, Layer, Row};
use crate::read::gis::{Fields, Shape, unused_duct};
use steiner::DisjointSets;

/// At least so much is kept each way from a spot. An import would take a few centimetres for a point.
const KEPT_METRES: f64 = 2.0;

/// As GeoJSON. `None` if there is none.
pub fn text(rows: Vec<Row>) -> Option<String> {
    let (duct, mut text) =
        (Layer { name: "cables", shape: Some(Shape::Line), columns: CABLE_COLUMNS, rows }, Vec::new());
    (!duct.rows.is_empty()).then_some(())?;
    write::geojson(&Fields::default(), &[&duct], &mut text).ok()?;
    String::from_utf8(text).ok()
}

impl Atlas {
    /// Returns all such cable. Each stop that is served from some gets that among its `fields`.
    pub(super) fn keep_tapped(&self, laid: &[Laid], stops: &[Stop], fields: &mut [Fields]) -> Vec<Row> {
        if !self.is_of_roads() || self.edges_of(BUILT).next().is_none() {
            return Vec::new();
        }
        // Only the whole can tell whether a plan has no cable at all.
        let way = if self.numbers.is_none() { self.way_to_a_road(laid, |_| true) } else { Vec::new() };
        let spots = self.spots(laid, &way);
        if spots.is_empty() && way.is_empty() {
            return Vec::new();
        }
        // A spot goes with the sites that have their drops there, or have it within reach.
        let mut sets = DisjointSets::new(self.instance.graph().vertex_count());
        let is_trunk =
            |own: &&Laid| self.stretch(own.edge).is_some_and(|own| own.1 != Role::Drop) && self.is_drawn(own);
        let near = laid.iter().filter(|own| !is_trunk(own)).chain(&way);
        near.for_each(|own| _ = sets.join(self.vertices(own.edge)));
        let vertex = |stop: &Stop| self.instance.vertex_of(stop.vertex?);
        let customers = stops.iter().filter(|stop| !stop.is_source).filter_map(vertex);
        let serving = HashSet::from_iter(customers.map(|own| sets.find(own)));
        let spots = Vec::from_iter(spots.into_iter().filter(|&own| serving.contains(&sets.find(own))));
        let kept = [way, self.around(&spots)].concat();
        kept.iter().for_each(|own| _ = sets.join(self.vertices(own.edge)));

        let (feed, mut of_sets) = (Feed::new(self, &kept, &[]), HashMap::<u32, Vec<Row>>::default());
        for run in runs::merge(&Lines::of(self), &feed).0 {
            of_sets.entry(sets.find(self.vertices(kept[run.first].edge)[0])).or_default().push(run.row);
        }
        let cells =
            of_sets.iter().filter_map(|(&set, rows)| Some((set, unused_duct::cells(&text(rows.clone())?))));
        let cells = HashMap::from_iter(cells);
        for (stop, fields) in stops.iter().zip(fields) {
            if let Some(cells) = vertex(stop).and_then(|own| cells.get(&sets.find(own))) {
                *fields = with_all(std::mem::take(fields), cells);
            }
        }
        of_sets.into_values().flatten().collect()
    }

    /// The plan's vertices that lie on built cable, where neither it nor `way` runs along that or along a road. In order.
    fn spots(&self, laid: &[Laid], way: &[Laid]) -> Vec<u32> {
        let is_trunk = |own: &&Laid| {
            self.stretch(own.edge).is_some_and(|own| own.1 == Role::Road || BUILT.contains(&own.1))
        };
        let shown = laid.iter().chain(way).filter(is_trunk).filter(|own| self.is_drawn(own));
        let is_known = self.ends_of(shown.map(|own| own.edge));
        let (is_built, is_laid) =
            (self.ends_of(self.edges_of(BUILT)), self.ends_of(laid.iter().map(|own| own.edge)));
        let spots = (0..is_laid.len()).filter(|&own| is_laid[own] && is_built[own] && !is_known[own]);
        spots.map(|own| own as u32).collect()
    }

    /// The built edges about them, in order. It never leaves a stretch, since a district may not have the next.
    fn around(&self, spots: &[u32]) -> Vec<Laid> {
        let built = Vec::from_iter(self.edges_of(BUILT));
        let (incidence, mut kept) = (Incidence::of(&self.instance, built.iter().copied()), Vec::new());
        for &spot in spots {
            let (mut open, first) = (vec![(spot, 0.0, None)], kept.len());
            while let Some((vertex, metres, stretch)) = open.pop() {
                for (place, beyond) in incidence.edges_at(vertex) {
                    let (edge, own) = (built[place], self.place_of_stretch(built[place]));
                    if stretch.is_none_or(|stretch| stretch == own) && !kept[first..].contains(&edge) {
                        let length = self.ends(edge).map(|ends| earth::length(&self.polyline(edge, ends)));
                        let metres = metres + length.unwrap_or_default();
                        kept.push(edge);
                        open.extend((metres < KEPT_METRES).then_some((beyond, metres, Some(own))));
                    }
                }
            }
        }
        kept.sort_unstable();
        kept.dedup();
        kept.into_iter().filter_map(|edge| self.idle(edge)).collect()
    }
}
