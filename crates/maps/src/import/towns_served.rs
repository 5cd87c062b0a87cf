//! What earlier plans between towns say of their customers, and of the [exchanges](super::exchanges).

use super::customers::dark_ends;
use super::exchanges::{self, Fed, Found, Listed, Start, Told};
use super::existing::sites_of_plan;
use super::live;
use crate::earth::{self, Position};
use crate::hashing::HashMap;
use crate::join::{Crowded, Index};
use crate::model::stated::Live;
use crate::plan::twins::{self, Identity, SAME_METRES};
use crate::read::gis::{Dataset, Fields, PREMISES_BEYOND, Reader, Shape, is_dropped, is_of_plan};
use crate::read::kinds::Status;
use crate::read::sheet::columns::{FROM, TO};
use crate::read::site::Site;
use crate::read::table::Table;
use crate::towns::earlier::Earlier;
use crate::towns::lines::REACH_METRES;
use crate::towns::network::Town;
use indexmap::IndexMap;
use std::collections::BTreeSet;

/// Where a plan's cables meet.
#[derive(Default)]
struct End {
    /// The town that is there now.
    town: Option<usize>,
    at: Option<Position>,
    exchange: Option<String>,
    /// The premises beyond the cables that leave it, and beyond those that enter it.
    beyond: [Option<f64>; 2],
    /// Those that are served here.
    premises: f64,
    was_served: bool,
}

#[derive(Default)]
pub struct Plans {
    earlier: Earlier,
    /// These two go file by file. The ends are those of the customers that are no towns to serve now.
    told: Vec<Told>,
    unlisted: Vec<IndexMap<String, End>>,
    cables: live::Cables,
}

pub struct Built {
    pub earlier: Earlier,
    /// They are towns.
    pub open: BTreeSet<usize>,
    /// For each exchange, the premises of its customers that are no towns to serve now.
    pub loads: Vec<u32>,
    pub live: Vec<Live>,
}

/// Finds a plan's towns among today's.
struct Finder<'a> {
    towns: &'a [Town],
    by_id: HashMap<&'a str, usize>,
    index: Index<usize>,
}

impl<'a> Finder<'a> {
    fn new(towns: &'a [Town]) -> Self {
        let by_id = towns.iter().map(|town| &*town.id).zip(0..).collect();
        Self {
            towns,
            by_id,
            index: Index::new(towns.iter().map(|town| [town.position; 2]).zip(0..)).for_wide_searches(),
        }
    }

    /// By its place, since an id may be only a row's number. One that keeps its id may have been surveyed anew.
    fn town(&self, id: &str, at: Option<Position>) -> Result<Option<usize>, Crowded> {
        let namesake = self.by_id.get(id).copied();
        let Some(at) = at else { return Ok(namesake) };
        let metres = |town: usize| earth::metres(self.towns[town].position, at);
        let near =
            self.index.around(at, SAME_METRES)?.into_iter().filter(|&town| metres(town) <= SAME_METRES);
        let nearest = near.min_by_key(|&town| ((10.0 * metres(town)) as u32, Some(town) != namesake, town));
        Ok(nearest.or(namesake.filter(|&town| metres(town) <= REACH_METRES)))
    }

    /// With its place, which is that town's if there is one.
    fn place(&self, id: &str, at: Option<Position>) -> Result<(Option<usize>, Option<Position>), Crowded> {
        let town = self.town(id, at)?;
        Ok((town, town.map(|town| self.towns[town].position).or(at)))
    }
}

impl Plans {
    /// Returns the towns that it lists. A file that is no plan adds nothing.
    pub fn add(
        &mut self,
        file: &Dataset,
        (table, statuses): (&Table, &[Status]),
        towns: &[Town],
        reader: Reader,
    ) -> Result<BTreeSet<usize>, Crowded> {
        let is_of_a_plan = |cable: Fields| is_of_plan(&cable) || cable.text(PREMISES_BEYOND).is_some();
        if !table.rows.is_empty() && !table.rows.iter().any(|row| is_of_a_plan(table.fields(row))) {
            return Ok(BTreeSet::new());
        }
        let (finder, mut told, mut ends) = (Finder::new(towns), Told::default(), IndexMap::<_, End>::new());
        for (row, status) in table.rows.iter().zip(statuses) {
            let (cable, line) = (table.fields(row), row.geometry.as_ref().and_then(|own| own.parts.first()));
            let beyond = cable.text(PREMISES_BEYOND).and_then(|own| own.parse::<f64>().ok());
            let Some(beyond) = beyond.filter(|_| !is_dropped(&cable)) else { continue };
            let places = [line.and_then(|own| own.first()), line.and_then(|own| own.last())];
            let mut course = line.cloned().unwrap_or_default();
            for (side, column) in [FROM, TO].into_iter().enumerate() {
                let id = table.cell(row, column).text;
                let (town, at) = finder.place(id, places[side].copied())?;
                let end = ends.entry(id.to_owned()).or_default();
                (end.town, end.at, end.exchange) = (town, at, cable.text(&["exchange"]));
                *end.beyond[side].get_or_insert(0.0) += beyond;
                told.starts.extend(Start::of(&cable, status, at.filter(|_| side == 0)));
                at.into_iter().for_each(|at| course.insert(side * course.len(), at));
            }
            course.dedup();
            self.cables.add(self.told.len(), [FROM, TO].map(|own| table.cell(row, own).text.into()), course);
        }
        // A trunk also counts the premises of phases that were left out, and not a mast's. So a plan's towns know better.
        let (mut listed, mut known) = (sites_of_plan(file, reader), BTreeSet::new());
        listed.retain(|own| own.shape() == Some(Shape::Point));
        for feature in &listed {
            let fields = feature.attributes.fields();
            let Some(id) = twins::id(&fields).filter(|_| !is_dropped(&fields)) else { continue };
            let point = feature.geometry.as_ref().ok().and_then(Option::as_ref).map(|own| own.parts[0][0]);
            let (town, at) = finder.place(&id, point)?;
            known.extend(town);
            if let Some((mut exchange, at)) = Listed::of(feature).zip(at) {
                exchange.identity.at = at;
                told.listed.push(exchange);
            } else if fields.text(&["status"]).as_deref() == Some("served") {
                self.earlier.listed.extend(town.filter(|_| ends.is_empty() || ends.contains_key(&id)));
                let Some(end) = ends.get_mut(&id) else { continue };
                end.premises = fields.text(&["premises"]).and_then(|own| own.parse().ok()).unwrap_or(1.0);
                end.was_served = fields.flag("was_served") == Some(true);
            }
        }
        for end in ends.values_mut().filter(|_| listed.is_empty()) {
            end.premises = end.beyond[1].unwrap_or(0.0) - end.beyond[0].unwrap_or(0.0);
            let Some(town) = end.town else { continue };
            for (sum, own) in self.earlier.ends.entry(town).or_default().iter_mut().zip(end.beyond) {
                *sum = sum.iter().copied().chain(own).reduce(|one, other| one + other);
            }
        }
        let dark = dark_ends(table.rows.iter().map(|row| table.fields(row)), statuses);
        let is_unlisted = |end: &End| end.town.is_none_or(|town| towns[town].demand.is_none());
        ends.retain(|id, end| end.premises > 0.0 && is_unlisted(end) && !dark.contains(id));
        self.told.push(told);
        self.unlisted.push(ends);
        Ok(known)
    }

    /// Each of the `exchanges` comes with its town.
    pub fn finish(self, exchanges: &[(usize, Site)]) -> Result<Built, Crowded> {
        let found = Found::new(&Vec::from_iter(exchanges.iter().map(|own| &own.1)), &self.told)?;
        let open = exchanges.iter().zip(&found.is_open).filter(|own| *own.1).map(|own| own.0.0).collect();
        let customers = |(file, ends): (usize, IndexMap<String, End>)| {
            let fed = |(id, End { at, premises, exchange, was_served: is_older, .. })| {
                Some(Fed {
                    identity: Identity { id: Some(String::clone(&id)), name: None, at: at? },
                    end: (file, id),
                    premises: premises as u32,
                    exchange: found.called(exchange.as_ref(), file)?,
                    is_older,
                })
            };
            ends.into_iter().filter_map(fed).collect()
        };
        let all = exchanges::each_once(self.unlisted.into_iter().enumerate().map(customers).collect())?;
        let live = self.cables.of(&all, exchanges.iter().map(|own| own.1.at));
        Ok(Built { earlier: self.earlier, open, loads: exchanges::loads(exchanges.len(), &all), live })
    }
}
