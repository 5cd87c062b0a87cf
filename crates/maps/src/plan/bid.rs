//! What a bid adds to the bill: the equipment, and a business case for the whole, each exchange and each phase.
//! All are sums over a plan's rows, so those of its parts add up.

use super::catalogue::{Catalogue, Kind};
use super::columns::{WAS_SERVED, to_centimetres};
use super::items::{Item, amount};
use super::outlook::{Market, Outlook};
use crate::hashing::HashMap;
use crate::parallel::in_chunks;
use crate::read::gis::write::Row;
use crate::read::gis::{Fields, RATE};
use std::collections::BTreeMap;
use steiner::format::Amount;

/// What a row of the bill is for.
#[derive(Clone, PartialEq, Eq, Hash)]
pub enum Scope {
    Whole,
    Exchange(String),
    Phase(usize),
}

#[derive(Default)]
pub struct Bid {
    catalogue: Option<Catalogue>,
    outlook: Outlook,
    sums: Sums,
}

#[derive(Default)]
struct Sums {
    /// With the cost of its equipment.
    scopes: HashMap<Scope, (Market, Amount)>,
    /// By their places in the catalogue, each with its count.
    models: BTreeMap<usize, (u64, Item)>,
}

fn count(fields: &Fields, name: &str) -> u64 {
    fields.cell(name).and_then(|own| own.parse().ok()).unwrap_or(0)
}

impl Sums {
    fn book(&mut self, fields: &Fields, add: impl Fn(&mut (Market, Amount))) {
        let phase = Some(count(fields, "phase") as usize).filter(|&own| own > 0).map(Scope::Phase);
        let scopes = [Some(Scope::Whole), fields.text(&["exchange"]).map(Scope::Exchange), phase];
        scopes.into_iter().flatten().for_each(|scope| add(self.scopes.entry(scope).or_default()));
    }

    fn buy(&mut self, fields: &Fields, model: usize, count: u64, item: &Item) {
        let own = self.models.entry(model).or_default();
        own.0 += count;
        own.1.add_rounded(item);
        self.book(fields, |own| own.1 += &item.cost);
    }

    /// Adds what `book` finds in each of the rows.
    fn gather(&mut self, rows: &[Row], book: impl Fn(&mut Self, &Fields) + Sync) {
        let of_some = |rows: &[Row]| {
            let mut own = Self::default();
            rows.iter().for_each(|row| book(&mut own, &row.fields));
            own
        };
        in_chunks(rows, of_some).for_each(|own| self.merge(own));
    }

    fn merge(&mut self, Self { scopes, models }: Self) {
        for (scope, (market, cost)) in scopes {
            let own = self.scopes.entry(scope).or_default();
            own.0.add_all(&market);
            own.1 += &cost;
        }
        for (model, (count, item)) in models {
            let own = self.models.entry(model).or_default();
            own.0 += count;
            own.1.add_rounded(&item);
        }
    }
}

impl Bid {
    pub fn new(catalogue: Option<&Catalogue>, outlook: &Outlook) -> Self {
        Self { catalogue: catalogue.cloned(), outlook: outlook.clone(), sums: Sums::default() }
    }

    pub fn merge(&mut self, other: Self) {
        self.sums.merge(other.sums);
    }

    /// Any of a plan's, as with the next two.
    pub fn add_sites(&mut self, sites: &[Row]) {
        self.sums.gather(sites, |sums, site| {
            let is_won =
                site.cell("status").as_deref() == Some("served") && site.flag(WAS_SERVED) != Some(true);
            if is_won {
                let (premises, revenue) = (count(site, "premises"), amount(site, "revenue"));
                sums.book(site, |own| own.0.add(premises, revenue.as_ref()));
            }
        });
    }

    pub fn add_cables(&mut self, cables: &[Row]) {
        let Some(catalogue) = &self.catalogue else { return };
        let items = catalogue.cables();
        self.sums.gather(cables, |sums, cable| {
            items(cable).into_iter().flatten().for_each(|(model, item)| sums.buy(cable, model, 0, &item));
        });
    }

    pub fn add_equipment(&mut self, equipment: &[Row]) {
        let Some(catalogue) = &self.catalogue else { return };
        self.sums.gather(equipment, |sums, own| {
            let (kind, name) = (own.cell("kind"), own.cell("model"));
            let mut models = [Kind::Cabinet, Kind::Splitter].into_iter().flat_map(|kind| catalogue.of(kind));
            let model = models.find(|(_, own)| {
                Some(own.kind.word()) == kind.as_deref() && Some(&*own.name) == name.as_deref()
            });
            model.iter().for_each(|&(model, _)| sums.buy(own, model, count(own, "count"), &Item::of(own)));
        });
    }

    /// The row of a scope, on which so much is `spent` before any equipment.
    pub fn onto(&self, fields: Fields, scope: &Scope, spent: &Amount, has_revenues: bool) -> Fields {
        let nothing = Default::default();
        let (market, equipment) = self.sums.scopes.get(scope).unwrap_or(&nothing);
        let outlay = [spent, equipment].into_iter().sum();
        let fields = match self.catalogue {
            Some(_) => fields.with_amount("equipment", Some(equipment)).with_amount("outlay", Some(&outlay)),
            None => fields,
        };
        match !has_revenues && !self.outlook.is_given() {
            true => fields,
            false => self.outlook.onto(fields, market, &outlay, has_revenues),
        }
    }

    /// One for each model that is used, and their total.
    pub fn rows(&self) -> Vec<Fields> {
        let Some(catalogue) = &self.catalogue else { return Vec::new() };
        let row = |(&model, (count, item)): (&usize, &(u64, Item))| {
            let model = catalogue.model(model);
            Fields::default()
                .with("class", format!("equipment: {}", model.name))
                .with("metres", (*count == 0).then(|| to_centimetres(item.metres)))
                .with("count", (*count > 0).then_some(count))
                .with_amount(RATE, Some(&model.price()))
                .with_amount("cost", Some(&item.cost))
        };
        let total: Amount = self.sums.models.values().map(|own| &own.1.cost).sum();
        let total = Fields::default().with("class", "equipment").with_amount("cost", Some(&total));
        self.sums.models.iter().map(row).chain([total]).collect()
    }
}
