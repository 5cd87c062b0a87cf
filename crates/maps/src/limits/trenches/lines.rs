//! The edges that a ring could use, as lines on the ground.

use crate::earth::{self, Position};
use crate::join::TOUCH_METRES;
use crate::limits::lookup::bends;
use crate::model::draft::Draft;
use crate::model::legend::{Entry, Stretch};
use crate::price::role::Role;
use crate::read::gis::OWN_TRENCH;
use crate::read::tags::level::Level;
use proof::rings::Trenches;
use rayon::prelude::*;

/// Less than any price, so it only breaks ties.
const TIE: f64 = 1e-9;

#[derive(Clone, Copy, PartialEq)]
pub enum Kind {
    /// On its layer. A route between towns is one too.
    Road(i8),
    Link,
    /// From an exchange.
    Drop,
    /// Existing cable, as someone has surveyed it.
    Duct,
    /// Existing cable that an earlier plan dug, so that its course is exact.
    Dug,
}

pub struct Line {
    pub edge: usize,
    pub kind: Kind,
    /// Empty if an end has no place.
    pub course: Vec<Position>,
    pub metres: f64,
    /// Of a metre.
    pub price: f64,
    /// If not, it is a route that was given only by its two towns.
    pub is_drawn: bool,
    pub is_forced: bool,
    /// Of existing cable.
    pub is_in_ring: bool,
}

impl Line {
    pub fn is_built(&self) -> bool {
        matches!(self.kind, Kind::Duct | Kind::Dug)
    }
}

fn kind(Stretch(_, role, _, attributes): &Stretch) -> Kind {
    match role {
        Role::Road => Kind::Road(Level::of(&attributes.fields()).layer),
        Role::Link => Kind::Link,
        Role::Drop => Kind::Drop,
        Role::Existing if attributes.fields().flag(OWN_TRENCH) != Some(true) => Kind::Duct,
        Role::Existing | Role::ExistingDrop => Kind::Dug,
    }
}

/// The cheapest for each metre first. Places break ties, so that the order of the files does not.
pub fn on_cycles(draft: &Draft, map: &Trenches) -> Vec<Line> {
    let (bends, walk) = (bends(draft), map.walk([map.root()], |edge| !map.is_drop(edge)));
    let is_on_cycle = |edge: usize| {
        let [from, to] = map.edges()[edge].0;
        from != to && !map.is_exempt(edge) && walk.has_reached(from)
    };
    let is_of_roads = draft.recipe().is_some();
    let mut kinds = vec![(!is_of_roads).then_some(Kind::Road(0)); draft.edges.len()];
    let mut is_forced = vec![false; kinds.len()];
    for entry in &draft.legend {
        match entry {
            Entry::Stretch(stretch @ Stretch((first, count), ..)) => {
                let edges = (first.wrapping_sub(1)..kinds.len()).take(*count);
                if edges.clone().any(is_on_cycle) {
                    let own = kind(stretch);
                    edges.for_each(|edge| kinds[edge] = Some(own));
                }
            }
            Entry::Forced(edge, _) => {
                is_forced.get_mut(edge.wrapping_sub(1)).into_iter().for_each(|own| *own = true)
            }
            _ => {}
        }
    }
    let is_in_ring = built_rings(map, |edge| matches!(kinds[edge], Some(Kind::Duct | Kind::Dug)));
    let line = |edge: usize| {
        let kind = kinds[edge].filter(|_| is_on_cycle(edge))?;
        let course = match draft.edges[edge].ends.map(|end| draft.positions[end]) {
            [Some(from), Some(to)] => {
                [&[from], bends.get(&edge).copied().unwrap_or_default(), &[to]].concat()
            }
            _ => Vec::new(),
        };
        let metres = earth::length_about(&course);
        // An exchange stands on its road.
        (kind != Kind::Drop || metres > TOUCH_METRES).then_some(())?;
        let ties = match kind {
            _ if is_forced[edge] => 0.0,
            _ if is_in_ring[edge] => 1.0,
            Kind::Duct | Kind::Dug => 2.0,
            _ => 3.0,
        };
        let price = draft.units(&draft.edges[edge].cost) as f64 / metres.max(1e-3) + ties * TIE;
        let is_drawn = is_of_roads || bends.contains_key(&edge);
        Some(Line {
            edge,
            kind,
            course,
            metres,
            price,
            is_drawn,
            is_forced: is_forced[edge],
            is_in_ring: is_in_ring[edge],
        })
    };
    let mut all = Vec::from_par_iter((0..kinds.len()).into_par_iter().filter_map(line));
    all.sort_by_cached_key(|line| {
        let keys = || line.course.iter().map(|&at| earth::key(at));
        (line.price.to_bits(), keys().min(), keys().max(), line.edge)
    });
    all
}

/// For each edge, whether it is built, and lies on a ring of built edges.
fn built_rings(map: &Trenches, is_built: impl Fn(usize) -> bool) -> Vec<bool> {
    let mut is_in_ring =
        Vec::from_iter((0..map.edges().len()).map(|edge| is_built(edge) && !map.is_drop(edge)));
    let walk = map.walk(0..map.points().len() as u32, |edge| is_in_ring[edge]);
    let bridges =
        walk.order.iter().filter(|&&own| walk.is_bridged(own)).flat_map(|&own| walk.by[own as usize]);
    bridges.for_each(|arc| is_in_ring[arc as usize / 2] = false);
    is_in_ring
}
