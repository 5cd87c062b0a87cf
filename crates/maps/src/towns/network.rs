//! What has been read or proposed, and its instance file.

use super::examples;
use crate::earth::Position;
use crate::error::quote;
use crate::hashing::HashSet;
use crate::model::draft::{Cost, Draft, Edge};
use crate::model::legend::{Entry, Stretch};
use crate::price::avoid::Areas;
use crate::price::role::Role;
use crate::read::gis::Region;
use crate::read::site::Demand;
use crate::{Budget, ImportError};
use rayon::prelude::*;
use steiner::format::Scale;

pub struct Town {
    pub id: String,
    pub name: String,
    pub position: Position,
    /// Cable may pass through a town that need not be served.
    pub demand: Option<Demand>,
}

#[derive(Default)]
pub struct Route {
    /// Junctions are numbered after the towns.
    pub ends: [usize; 2],
    pub cost: u64,
    pub bends: Vec<Position>,
    pub is_existing: bool,
    /// If not, only its two towns are known.
    pub is_drawn: bool,
}

#[derive(Default)]
pub struct Network {
    pub towns: Vec<Town>,
    pub junctions: Vec<Position>,
    pub routes: Vec<Route>,
    pub scale: Scale,
}

impl Network {
    pub fn new(towns: Vec<Town>) -> Self {
        Self { towns, ..Self::default() }
    }

    pub fn positions(&self) -> impl Iterator<Item = Position> {
        self.towns.iter().map(|town| town.position).chain(self.junctions.iter().copied())
    }

    pub fn region(&self) -> Region {
        Region::of(Vec::from_iter(self.positions()).into_par_iter())
    }

    pub fn name(&self, place: usize) -> String {
        self.towns.get(place).map_or("a junction".into(), |town| quote(&town.name))
    }

    pub fn summary(&self) -> String {
        let count = |is_one: fn(&Demand) -> bool| {
            self.towns.iter().flat_map(|town| &town.demand).filter(|own| is_one(own)).count()
        };
        let some = |count: usize, words| if count > 0 { format!(", {count} {words}") } else { String::new() };
        format!(
            "{} towns ({} to serve{}{}){} and {} routes.",
            self.towns.len(),
            count(|demand| *demand == Demand::Required),
            some(count(|demand| matches!(demand, Demand::Prize(_))), "with a revenue"),
            some(count(|demand| *demand == Demand::Root), "exchanges"),
            some(self.junctions.len(), "junctions"),
            self.routes.len()
        )
    }

    /// Takes out each new route that enters an area, and says which. One with no polyline of its own is taken to be straight.
    pub fn avoid(&mut self, areas: &Areas, budget: &Budget) -> Result<Option<String>, ImportError> {
        let (places, mut enters) = (Vec::from_iter(self.positions()), Vec::new());
        for route in &self.routes {
            budget.go_on()?;
            let polyline = [&[places[route.ends[0]]], &route.bends[..], &[places[route.ends[1]]]].concat();
            enters.push(!route.is_existing && areas.clip(polyline)?.1.is_some());
        }
        let mut enters = enters.into_iter();
        let gone = Vec::from_iter(self.routes.extract_if(.., |_| enters.next() == Some(true)));
        let gone = gone.into_iter().map(|route| route.ends.map(|end| self.name(end)).join(" to "));
        Ok(examples::list("Routes that enter an area to avoid, and were left out", gone))
    }

    pub fn draft(self, notes: Vec<String>) -> Draft {
        let count = self.towns.len();
        let mut draft =
            Draft { positions: self.positions().map(Some).collect(), scale: self.scale, ..Draft::default() };
        draft.legend.extend([Entry::Geographic].into_iter().chain(notes.into_iter().map(Entry::Note)));
        for (vertex, Town { id, name, demand, .. }) in self.towns.into_iter().enumerate() {
            draft.legend.push(Entry::Town(vertex as u32 + 1, id, name));
            draft.demands.extend(demand.map(|demand| (vertex, demand)));
        }
        // A straight line is marked as drawn where that decides whose trench it shares: as a part of a longer course, or
        // beside a bent one between the same towns, if either is built.
        let towns = |[from, to]: [usize; 2]| [from.min(to), from.max(to)];
        let built =
            HashSet::from_iter(self.routes.iter().filter(|own| own.is_existing).map(|own| towns(own.ends)));
        let bent = self.routes.iter().filter(|own| !own.bends.is_empty()).map(|own| towns(own.ends));
        let in_doubt = HashSet::from_iter(bent.filter(|own| built.contains(own)));
        let edge = |(Route { ends, cost, bends, is_existing, is_drawn }, number)| {
            let has_course =
                !bends.is_empty() || is_drawn && (towns(ends)[1] >= count || in_doubt.contains(&towns(ends)));
            draft.legend.extend(has_course.then_some(Entry::Bends(number, bends)));
            let existing =
                || Entry::Stretch(Stretch((number, 1), Role::Existing, "route".into(), Default::default()));
            draft.legend.extend(is_existing.then(existing));
            Edge { ends, cost: Cost::Units(cost) }
        };
        // The edges take the routes' own memory, which is most of an import's.
        draft.edges = self.routes.into_iter().zip(1..).map(edge).collect();
        draft.edges.shrink_to_fit();
        draft
    }
}
