//! Built cable that feeds earlier customers which are no sites now. With capacities no two exchanges share cable, so it stays
//! with its own: every plan has it, and it is [tied](crate::model::ties) to that exchange.

use super::lookup::{bends, marks, remove_notes};
use crate::ImportError;
use crate::earth::{self, Plane, Position};
use crate::hashing::{HashMap, HashSet};
use crate::join::{Crowded, Index, NEAR_METRES};
use crate::model::draft::Draft;
use crate::model::legend::Entry;
use crate::model::stated::Live;
use crate::price::role::Role;
use crate::read::site::Demand;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};

const NOTE: &str =
    "Built cable that stays with its exchange, since it feeds earlier customers that are no sites now";
/// A plan's positions are rounded, and its ends have been joined to what they touch.
const ON_METRES: f64 = 0.5;
/// A route takes the road under the cable only where that cable is gone.
const DUG: f64 = 1e3;

/// Returns its note. An import keeps only the ends that its map leads to, and no variant may cut one of those off.
pub fn impose(draft: &mut Draft, all: &mut [Live]) -> Result<Option<String>, ImportError> {
    if all.is_empty() || draft.terms.capacities.is_empty() {
        return Ok(None);
    }
    let (map, mut taken, mut metres) = (Map::new(draft, all)?, BTreeMap::new(), 0.0);
    for (number, live) in all.iter_mut().enumerate() {
        let Some(root) = map.root_at(live.exchange) else { continue };
        let entries = map.routes(root, number, &taken);
        let place = |&vertex: &usize| Some(([draft.positions[vertex]?; 2], vertex));
        let is_sure = |vertex: &&usize| !matches!(draft.demands.get(vertex), Some(Demand::Prize(_)));
        let reached =
            Index::new(entries.keys().chain([&root]).filter(is_sure).filter_map(place)).for_wide_searches();
        for end in std::mem::take(&mut live.ends) {
            let off = |&own: &usize| draft.positions[own].map_or(f64::MAX, |at| earth::metres(at, end));
            let near = reached.around(end, NEAR_METRES)?.into_iter().filter(|own| off(own) <= NEAR_METRES);
            let Some(mut vertex) = near.min_by_key(|own| (off(own).to_bits(), *own)) else {
                if live.is_imposed {
                    return Err(cut_off(end));
                }
                continue;
            };
            live.ends.push(end);
            while let Some(&(edge, before)) = entries.get(&vertex).filter(|_| !taken.contains_key(&vertex)) {
                taken.insert(vertex, edge);
                (vertex, metres) = (before, metres + map.metres(edge));
            }
        }
        live.is_imposed = true;
    }
    if taken.is_empty() || draft.exchanges().len() < 2 {
        return Ok(None);
    }
    let held = Vec::from_iter(taken.keys().copied().filter(|own| !draft.demands.contains_key(own)));
    draft.demands.extend(held.iter().map(|&own| (own, Demand::Required)));
    held.iter().for_each(|own| _ = draft.terms.premises.remove(own));
    let held = held.into_iter().map(|own| own as u32 + 1).collect();
    draft.legend.push(Entry::Live(taken.into_values().map(|edge| edge + 1).collect(), held));
    Ok(Some(format!("{NOTE}: {:.2} km.", metres / 1e3)))
}

pub fn lift(draft: &mut Draft) {
    for entry in Vec::from_iter(draft.legend.extract_if(.., |entry| matches!(entry, Entry::Live(..)))) {
        let Entry::Live(_, held) = entry else { continue };
        for vertex in held.into_iter().map(|own| (own as usize).wrapping_sub(1)) {
            draft.demands.remove(&vertex);
            draft.terms.premises.remove(&vertex);
        }
    }
    remove_notes(draft, &[NOTE]);
}

fn cut_off([longitude, latitude]: Position) -> ImportError {
    ImportError(format!(
        "this cuts off an earlier plan's customer near {latitude:.5},{longitude:.5}, which is not among the sites; \
         list it, and import again"
    ))
}

/// The edges that lie on live cable, and the exchanges' own.
struct Map<'a> {
    draft: &'a Draft,
    bends: HashMap<usize, &'a [Position]>,
    /// For each vertex, those edges, each with the number of its cable's exchange unless it is a drop.
    edges: HashMap<usize, Vec<(usize, Option<usize>)>>,
    is_built: Vec<bool>,
    exchanges: HashSet<usize>,
}

impl<'a> Map<'a> {
    fn new(draft: &'a Draft, all: &[Live]) -> Result<Self, Crowded> {
        let is_of_roads = draft.recipe().is_some();
        let is_built = match is_of_roads {
            true => marks(draft, |own| matches!(own.1, Role::Existing | Role::ExistingDrop)),
            false => draft.edges.iter().map(|edge| draft.units(&edge.cost) == 0).collect(),
        };
        let (bends, edges, exchanges) =
            (bends(draft), HashMap::default(), draft.exchanges().into_iter().collect());
        let mut map = Self { draft, bends, edges, is_built, exchanges };
        let legs = all.iter().enumerate().flat_map(|(number, own)| {
            own.cables.iter().flat_map(|own| own.array_windows()).map(move |&leg| (leg, (number, leg)))
        });
        let index = Index::new(legs).for_wide_searches();
        for (edge, ends) in draft.edges.iter().map(|own| own.ends).enumerate() {
            let course = map.course(edge);
            let length = |leg: &&[Position; 2]| earth::length_about(*leg).to_bits();
            let Some(middle) = course.array_windows().max_by_key(length).map(|&leg| earth::between(leg, 0.5))
            else {
                continue;
            };
            let near = index.around(middle, ON_METRES)?.into_iter();
            let mut owners = Vec::from_iter(
                near.filter(|own| Plane::at(middle).foot(own.1).1 <= ON_METRES).map(|own| Some(own.0)),
            );
            owners.extend((is_of_roads && map.exchanges.contains(&ends[0])).then_some(None));
            owners.sort_unstable();
            owners.dedup();
            for end in ends.into_iter().filter(|_| !owners.is_empty()) {
                map.edges.entry(end).or_default().extend(owners.iter().map(|&owner| (edge, owner)));
            }
        }
        Ok(map)
    }

    fn course(&self, edge: usize) -> Vec<Position> {
        let [Some(from), Some(to)] = self.draft.edges[edge].ends.map(|end| self.draft.positions[end]) else {
            return Vec::new();
        };
        [&[from], self.bends.get(&edge).copied().unwrap_or_default(), &[to]].concat()
    }

    fn metres(&self, edge: usize) -> f64 {
        earth::length_about(&self.course(edge))
    }

    /// None is there if a variant has moved it away.
    fn root_at(&self, at: Position) -> Option<usize> {
        let off = |&root: &usize| self.draft.positions[root].map_or(f64::MAX, |own| earth::metres(own, at));
        let roots = self.draft.those(&Demand::Root).filter(|own| self.exchanges.contains(own));
        roots.filter(|own| off(own) <= NEAR_METRES).min_by_key(|own| off(own).to_bits())
    }

    /// For each vertex that this exchange's cable leads to, the edge that it comes by and the vertex before that.
    fn routes(
        &self,
        root: usize,
        number: usize,
        taken: &BTreeMap<usize, usize>,
    ) -> BTreeMap<usize, (usize, usize)> {
        let (mut entries, mut open) =
            (BTreeMap::new(), BinaryHeap::from([Reverse((0f64.to_bits(), root, None))]));
        while let Some(Reverse((length, vertex, entry))) = open.pop() {
            if entries.contains_key(&vertex) {
                continue;
            }
            entries.extend(entry.map(|entry| (vertex, entry)));
            let edges = self.edges.get(&vertex).into_iter().flatten();
            for &(edge, _) in edges.filter(|own| own.1.is_none_or(|owner| owner == number)) {
                let [from, to] = self.draft.edges[edge].ends;
                let next = if from == vertex { to } else { from };
                let is_anothers =
                    self.exchanges.contains(&next) || self.draft.terms.yards.contains_key(&next);
                if !is_anothers && !taken.contains_key(&next) && !self.draft.groups.contains(&next) {
                    let further = f64::from_bits(length)
                        + self.metres(edge) * if self.is_built[edge] { 1.0 } else { DUG };
                    open.push(Reverse((further.to_bits(), next, Some((edge, vertex)))));
                }
            }
        }
        entries
    }
}
