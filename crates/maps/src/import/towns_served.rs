//! What earlier plans between towns say of the [exchanges](super::exchanges).

use super::customers::dark_ends;
use super::exchanges::{self, Fed, Found, Listed, Start, Told};
use super::existing::sites_of_plan;
use crate::earth::{self, Position};
use crate::hashing::{HashMap, HashSet};
use crate::join::Crowded;
use crate::plan::twins::{self, Identity};
use crate::read::gis::{Dataset, Feature, PREMISES_BEYOND, Reader, is_dropped, is_of_plan};
use crate::read::kinds::Status;
use crate::read::site::Site;
use crate::read::table::Table;
use crate::towns::network::Town;
use indexmap::IndexMap;
use std::collections::BTreeSet;

/// A town at which a plan's built cable ends.
#[derive(Default)]
struct End {
    at: Option<Position>,
    premises: f64,
    exchange: Option<String>,
    /// These two are by its plan's towns. One with no premises is in no cable's count.
    is_served: bool,
    was_served: bool,
}

/// File by file.
#[derive(Default)]
pub struct Plans {
    told: Vec<Told>,
    ends: Vec<IndexMap<String, End>>,
}

pub struct Built {
    /// These two are towns.
    pub open: BTreeSet<usize>,
    pub served: BTreeSet<usize>,
    /// For each exchange, the premises of its customers that are no towns to serve now.
    pub loads: Vec<u32>,
}

impl Plans {
    /// A plan's town is where the town with its id is now, if there is one. Returns the towns that it lists at their places.
    pub fn add(
        &mut self,
        file: &Dataset,
        (table, statuses): (&Table, &[Status]),
        towns: &[Town],
        reader: Reader,
    ) -> BTreeSet<usize> {
        if table.rows.first().is_some_and(|row| !is_of_plan(&table.fields(row))) {
            return BTreeSet::new();
        }
        let places = HashMap::from_iter(towns.iter().map(|town| (&*town.id, town.position)));
        let (mut told, mut ends) = (Told::default(), IndexMap::<_, End>::new());
        for (row, status) in table.rows.iter().zip(statuses) {
            let (cable, line) = (table.fields(row), row.geometry.as_ref().and_then(|own| own.parts.first()));
            let beyond = cable.text(PREMISES_BEYOND).and_then(|own| own.parse::<f64>().ok());
            let Some(beyond) = beyond.filter(|_| !is_dropped(&cable)) else { continue };
            let [first, last] = [line.and_then(|own| own.first()), line.and_then(|own| own.last())];
            told.starts.extend(Start::of(&cable, status, |id| places.get(id).or(first).copied()));
            for (column, at, sign) in [("from", first, -1.0), ("to", last, 1.0)] {
                let Some(id) = cable.text(&[column]) else { continue };
                let at = places.get(&*id).or(at).copied();
                let end = ends.entry(id).or_default();
                (end.at, end.exchange) = (at, cable.text(&["exchange"]));
                end.premises += sign * beyond;
            }
        }
        // A trunk also counts the premises of phases that were left out, so a plan's towns know better.
        let listed = sites_of_plan(file, reader);
        ends.values_mut().filter(|_| !listed.is_empty()).for_each(|end| end.premises = 0.0);
        for feature in &listed {
            let town = feature.attributes.fields();
            let Some(id) = twins::id(&town).filter(|_| !is_dropped(&town)) else { continue };
            if let Some(mut exchange) = Listed::of(feature) {
                exchange.identity.at = places.get(&*id).copied().unwrap_or(exchange.identity.at);
                told.listed.push(exchange);
            } else if let Some(end) =
                ends.get_mut(&id).filter(|_| town.text(&["status"]).as_deref() == Some("served"))
            {
                end.premises = town.text(&["premises"]).and_then(|own| own.parse().ok()).unwrap_or(1.0);
                end.is_served = true;
                end.was_served = town.flag("was_served") == Some(true);
            }
        }
        let dark = dark_ends(table.rows.iter().map(|row| table.fields(row)), statuses);
        ends.retain(|id, end| (end.is_served || end.premises > 0.0) && !dark.contains(id));
        self.told.push(told);
        self.ends.push(ends);
        let place = |town: &Feature| {
            Some(earth::key(earth::to_centimetres(town.geometry.as_ref().ok()?.as_ref()?.parts[0][0])))
        };
        let known = HashSet::from_iter(listed.iter().filter_map(place));
        (0..towns.len())
            .filter(|&town| known.contains(&earth::key(earth::to_centimetres(towns[town].position))))
            .collect()
    }

    /// Each of the `exchanges` comes with its town.
    pub fn finish(self, exchanges: &[(usize, Site)], towns: &[Town]) -> Result<Built, Crowded> {
        let found = Found::new(&Vec::from_iter(exchanges.iter().map(|own| &own.1)), &self.told)?;
        let open = exchanges.iter().zip(&found.is_open).filter(|own| *own.1).map(|own| own.0.0).collect();
        let identity = |town: &Town| Identity { id: Some(town.id.clone()), name: None, at: town.position };
        let now = Vec::from_iter(towns.iter().take_while(|_| !self.ends.is_empty()).map(identity));
        let (mut served, mut unlisted) = (BTreeSet::new(), Vec::new());
        for (file, ends) in self.ends.into_iter().enumerate() {
            let placed = |(id, end): (String, End)| {
                Some((Identity { id: Some(id), name: None, at: end.at? }, Some(end)))
            };
            let (earlier, mut ends): (Vec<_>, Vec<_>) = ends.into_iter().filter_map(placed).unzip();
            for [town, twin] in twins::find(&now, &earlier)? {
                served.extend(ends[twin].as_ref().filter(|end| end.is_served).map(|_| town));
                ends[twin].take_if(|_| towns[town].demand.is_some());
            }
            let fed = |(identity, end): (Identity, Option<End>)| {
                let End { premises, exchange, was_served: is_older, .. } = end?;
                let exchange = found.called(exchange.as_ref(), file)?;
                Some(Fed { identity, premises: premises as u32, exchange, is_older })
            };
            unlisted.push(earlier.into_iter().zip(ends).filter_map(fed).collect());
        }
        Ok(Built { open, served, loads: exchanges::loads(exchanges.len(), unlisted)? })
    }
}
