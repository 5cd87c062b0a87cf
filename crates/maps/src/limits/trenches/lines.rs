//! The edges that a ring could use, as lines on the ground.

use crate::earth::{self, Position};
use crate::hashing::{HashMap, HashSet};
use crate::join::TOUCH_METRES;
use crate::limits::lookup::{bends, exchange_buildings, marks};
use crate::model::draft::Draft;
use crate::model::legend::{Entry, Stretch};
use crate::price::role::Role;
use crate::read::gis::OWN_TRENCH;
use crate::read::tags::level::Level;
use proof::rings::{Trenches, Walk};
use rayon::prelude::*;

/// Less than any price, so it only breaks ties.
const TIE: f64 = 1e-9;
/// More than the rounding of a price.
const LENGTH_SHARE: f64 = 0.005;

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
    /// Of a road, or of cable that a plan dug in one.
    pub layer: Option<i8>,
    /// Empty if an end has no place.
    pub course: Vec<Position>,
    pub metres: f64,
    /// Of a metre.
    pub price: f64,
    /// If not, it is a route that was given only by its ends, or as a straight line between two towns.
    pub is_drawn: bool,
    pub is_forced: bool,
    /// It is built, or costs nothing.
    pub is_free: bool,
    /// Lines are in one block if a cycle has both.
    pub block: u32,
    /// Of existing cable.
    pub is_in_ring: bool,
}

impl Line {
    /// Whether an earlier plan dug it, and it lies on a built ring.
    pub fn is_settled(&self) -> bool {
        self.kind == Kind::Dug && self.is_in_ring
    }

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
    // A forced line is ranked at its own price, so that to force a plan's cable changes nothing.
    let (mut stubs, mut layers) = (HashMap::default(), vec![None; kinds.len()]);
    for entry in &draft.legend {
        match entry {
            Entry::Stretch(stretch @ Stretch((first, count), ..)) => {
                let edges = (first.wrapping_sub(1)..kinds.len()).take(*count);
                if edges.clone().any(is_on_cycle) {
                    let own = kind(stretch);
                    let layer = match own {
                        Kind::Road(layer) => Some(layer),
                        Kind::Dug => Some(Level::of(&stretch.3.fields()).layer),
                        _ => None,
                    };
                    edges.for_each(|edge| (kinds[edge], layers[edge]) = (Some(own), layer));
                }
            }
            Entry::Forced(edge, stub) => {
                stubs.extend(draft.edges.get(stub.wrapping_sub(1)).map(|own| (edge.wrapping_sub(1), own)))
            }
            _ => {}
        }
    }
    // A plan's ring may close through two exchanges, or through two corners of one.
    let dug = draft.edges.iter().zip(&kinds).filter(|own| *own.1 == Some(Kind::Dug));
    let at_dug = HashSet::from_iter(dug.flat_map(|own| own.0.ends));
    let is_seat = |edge: usize| {
        let own = &draft.edges[edge];
        kinds[edge] == Some(Kind::Drop) && at_dug.contains(&own.ends[1]) && draft.units(&own.cost) == 0
    };
    let is_in_ring =
        built_rings(map, |edge| matches!(kinds[edge], Some(Kind::Duct | Kind::Dug)) || is_seat(edge));
    let (blocks, buildings) = (blocks(map, &walk), exchange_buildings(draft));
    let ends = |is_wanted: fn(&Stretch) -> bool| {
        let edges = draft.edges.iter().zip(marks(draft, is_wanted)).filter(|own| own.1);
        HashSet::from_iter(edges.flat_map(|own| own.0.ends))
    };
    let mut only_built_drops = ends(|own| own.1 == Role::ExistingDrop);
    if !only_built_drops.is_empty() {
        only_built_drops = &only_built_drops - &ends(|own| matches!(own.1, Role::Road | Role::Existing));
    }
    let line = |edge: usize| {
        let kind = kinds[edge].filter(|_| is_on_cycle(edge))?;
        let course = match draft.edges[edge].ends.map(|end| draft.positions[end]) {
            [Some(from), Some(to)] => {
                let bends = bends.get(&edge).copied().unwrap_or_default();
                buildings.polyline(draft.edges[edge].ends[0] as u32 + 1, [from, to], bends)
            }
            _ => Vec::new(),
        };
        let metres = earth::length_about(&course);
        // An exchange stands on its road, and not on a neighbour's built drop.
        let own = &draft.edges[edge];
        let is_to_a_drop = only_built_drops.contains(&own.ends[1]) && draft.units(&own.cost) > 0;
        (kind != Kind::Drop || metres > TOUCH_METRES || is_to_a_drop).then_some(())?;
        let ties = match kind {
            _ if is_in_ring[edge] => 1.0,
            Kind::Duct | Kind::Dug => 2.0,
            _ => 3.0,
        };
        let price = draft.units(&stubs.get(&edge).unwrap_or(&&draft.edges[edge]).cost) as f64
            / metres.max(1e-3)
            + ties * TIE;
        // Of like lines the one with longer edges gives way, since fewer sites and side roads meet it.
        let price = price * (1.0 + LENGTH_SHARE * metres / (metres + 20.0));
        let is_drawn = is_of_roads || bends.contains_key(&edge);
        Some(Line {
            edge,
            kind,
            layer: layers[edge],
            course,
            metres,
            price,
            is_drawn,
            is_forced: stubs.contains_key(&edge),
            is_free: matches!(kind, Kind::Duct | Kind::Dug) || draft.units(&draft.edges[edge].cost) == 0,
            block: blocks
                [map.edges()[edge].0.into_iter().max_by_key(|&end| walk.entered[end as usize])? as usize],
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

/// For each vertex, the block of the edges that lead back from it to those that the walk reached before (Hopcroft and Tarjan).
fn blocks(map: &Trenches, walk: &Walk) -> Vec<u32> {
    let (mut low, mut blocks) = (walk.entered.clone(), Vec::from_iter(0..walk.entered.len() as u32));
    let parent = |vertex: u32| Some(map.tail(walk.by[vertex as usize]?) as usize);
    for &vertex in walk.order.iter().rev() {
        let arcs = map.arcs_from(vertex).iter().filter(|&&arc| !map.is_drop(arc as usize / 2));
        let own = arcs.map(|&arc| walk.entered[map.head(arc) as usize]).fold(low[vertex as usize], u32::min);
        low[vertex as usize] = own;
        parent(vertex).into_iter().for_each(|above| low[above] = low[above].min(own));
    }
    for &vertex in &walk.order {
        if let Some(above) = parent(vertex).filter(|&above| low[vertex as usize] < walk.entered[above]) {
            blocks[vertex as usize] = blocks[above];
        }
    }
    blocks
}
