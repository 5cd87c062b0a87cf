//! The cabinets, splitters and cables that may be bought.

use crate::amounts::float;
use crate::error::quote;
use crate::read::gis::{Dataset, Purpose, Reader};
use crate::read::sheet::columns::{Column, Form};
use crate::read::table::{Hints, Row, Table};
use crate::read::word::bare;
use crate::{Budget, ImportError};
use serde::{Deserialize, Serialize};
use steiner::format::Amount;

const KIND: Column = &["kind", "type", "item"];
const NAME: Column = &["name", "model"];
const CAPACITY: Column = &["capacity"];
const PRICE: Column = &["price", "cost"];
const FORM: Form =
    Form { name: "equipment", columns: &[KIND, NAME, CAPACITY, PRICE], keys: &[&[KIND, PRICE]] };

/// The work at each joint grows with these.
const MOST_ROWS: usize = 100;
const MOST_CAPACITY: u32 = 7000;
const DEAREST: f64 = 1e12;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Kind {
    /// For so many premises.
    Cabinet,
    /// With so many ways.
    Splitter,
    /// A metre, with so many fibres.
    Cable,
    /// A metre of the cable from the exchange to the cabinets, whatever it holds,
    Feeder,
    /// and a metre of each fibre in it.
    FeederFibre,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Model {
    pub kind: Kind,
    pub name: String,
    pub capacity: u32,
    price: String,
}

/// It has at least one of each kind, and just one of the last two.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Catalogue(pub(super) Vec<Model>);

impl Kind {
    const ALL: [Self; 5] = [Self::Cabinet, Self::Splitter, Self::Cable, Self::Feeder, Self::FeederFibre];

    pub fn word(self) -> &'static str {
        ["cabinet", "splitter", "cable", "feeder", "feeder fibre"][self as usize]
    }

    fn has_sizes(self) -> bool {
        !matches!(self, Self::Feeder | Self::FeederFibre)
    }
}

impl Model {
    pub(super) fn new(kind: Kind, capacity: u32, price: impl ToString) -> Self {
        let name = match kind {
            Kind::Splitter => format!("1:{capacity} splitter"),
            _ if kind.has_sizes() => format!("{} of {capacity}", kind.word()),
            _ => kind.word().into(),
        };
        Self { kind, name, capacity, price: price.to_string() }
    }

    pub fn price(&self) -> Amount {
        Amount::parse(&self.price).unwrap_or_default()
    }
}

impl Catalogue {
    pub fn read(dataset: &Dataset, budget: &Budget) -> Result<Self, ImportError> {
        let hints = Hints::default();
        let table = Table::read(dataset, FORM, Purpose::Sites, &hints, Reader::plain(budget))?;
        let fault = |fault: String| Err(ImportError::in_file(table.file, fault));
        table.require(&[KIND, CAPACITY, PRICE])?;
        if table.rows.len() > MOST_ROWS {
            return fault(format!("it has {} rows of equipment, and may have {MOST_ROWS}", table.rows.len()));
        }
        let mut models = Vec::<Model>::new();
        for row in &table.rows {
            let model = model(&table, row)?;
            let is_twin = |other: &Model| {
                other.kind == model.kind && (other.name == model.name || !model.kind.has_sizes())
            };
            if let Some(first) = models.iter().position(is_twin) {
                let (name, first) = (quote(&models[first].name), table.row_name(table.rows[first].number));
                return Err(table.row_fault(row, &format!("{name} is in {first} already")));
            }
            models.push(model);
        }
        match Kind::ALL[..3].iter().find(|&&kind| models.iter().all(|own| own.kind != kind)) {
            Some(kind) => fault(format!("no row has the kind `{}`", kind.word())),
            None => Ok(Self::with_feeder(models)),
        }
    }

    /// Unless it has prices of its own, a feeder costs what the cheapest cable does, and each fibre the least that any does.
    pub(super) fn with_feeder(mut models: Vec<Model>) -> Self {
        let cables = || models.iter().filter(|own| own.kind == Kind::Cable);
        let metre = cables().map(Model::price).min().unwrap_or_default();
        let fibre = cables().map(|own| float(&own.price()) / f64::from(own.capacity)).fold(DEAREST, f64::min);
        let fibre = (fibre * 1e6).round() / 1e6;
        for model in [Model::new(Kind::Feeder, 0, metre), Model::new(Kind::FeederFibre, 0, fibre)] {
            if models.iter().all(|own| own.kind != model.kind) {
                models.push(model);
            }
        }
        Self(models)
    }

    pub fn model(&self, place: usize) -> &Model {
        &self.0[place]
    }

    /// Each with its place among all.
    pub fn of(&self, kind: Kind) -> impl Iterator<Item = (usize, &Model)> + Clone {
        self.0.iter().enumerate().filter(move |(_, own)| own.kind == kind)
    }
}

fn model(table: &Table, row: &Row) -> Result<Model, ImportError> {
    let cell = table.cell(row, KIND);
    let word = bare(cell.text).replace("fiber", "fibre");
    let kind = Kind::ALL.into_iter().find(|own| bare(own.word()) == word.trim_end_matches('s'));
    let kind = kind.ok_or_else(|| cell.expected("cabinet, splitter, cable, feeder or feeder fibre"))?;

    let (cell, what) = (table.cell(row, PRICE), "a price from 0 to a million million");
    let price = Amount::parse(&table.numbers(PRICE).read(&cell, what)?).filter(|own| float(own) <= DEAREST);
    let price = price.ok_or_else(|| cell.expected(what))?;

    let (cell, what) = (table.cell(row, CAPACITY), format!("a whole number from 1 to {MOST_CAPACITY}"));
    let capacity = match (kind.has_sizes(), cell.text.strip_prefix("1:").filter(|_| kind == Kind::Splitter)) {
        (false, _) if cell.text.is_empty() || cell.text == "1" && kind == Kind::FeederFibre => Some(0.0),
        (false, _) => return Err(cell.expected("an empty cell, since a feeder has no sizes")),
        (true, Some(ways)) => ways.parse().ok(),
        (true, None) => table.numbers(CAPACITY).read(&cell, &what)?.parse().ok(),
    };
    let fits =
        |own: &f64| own.fract() == 0.0 && (f64::from(kind.has_sizes())..=MOST_CAPACITY.into()).contains(own);
    let mut model =
        Model::new(kind, capacity.filter(fits).ok_or_else(|| cell.expected(&what))? as u32, price);
    let name = table.cell(row, NAME).text;
    if !name.is_empty() {
        model.name = name.into();
    }
    Ok(model)
}
