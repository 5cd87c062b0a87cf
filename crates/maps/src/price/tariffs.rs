//! What a metre costs. Each price that is given out is counted, so that a row that does not do what it says is found.

use super::barriers::UNKNOWN;
use super::role::Role;
use super::row::{self, Line, Tariff};
use super::{fees, tally};
use crate::earth::Position;
use crate::error::quote;
use crate::hashing::HashSet;
use crate::read::gis::Fields;
use crate::read::report::{Kind, Report};
use crate::read::schema::is_heading;
use crate::read::table::yes_or_no;
use crate::read::word::uncommented;
use serde::{Deserialize, Serialize};

/// Every road is held against every row.
pub(super) const MOST_ROWS: usize = 1000;

/// Costs are kept to hundredths, or as much finer as it takes for a centimetre to cost something.
const PLACES: std::ops::RangeInclusive<u32> = 2..=8;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Tariffs {
    /// Those with the most conditions first, and otherwise as the sheet has them.
    pub(super) rows: Vec<Tariff>,
    /// See [`super::row::Kinds`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(super) kinds: Option<String>,
    /// In a variant, what the original took for a road with no row. A change to another row is none to that.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(super) unlisted: Option<f64>,
    #[serde(default, skip_serializing_if = "fees::Fees::are_none")]
    pub fees: fees::Fees,
    #[serde(skip)]
    pub(super) tally: tally::Shared,
    /// Rows above the headings with a word and an amount, and the fault if some road has that class.
    #[serde(skip)]
    pub(super) titles: Vec<(String, String)>,
}

#[derive(Clone, Copy)]
pub enum Price {
    Listed(f64),
    /// No row is for this road. Any lower guess might draw the plan to it.
    Dearest(f64),
    Forbidden,
}

impl Price {
    pub fn amount(self) -> Option<f64> {
        if let Self::Listed(price) | Self::Dearest(price) = self { Some(price) } else { None }
    }

    /// The amount for a road. `unpriced` are the classes that have been reported as having none.
    pub fn reported(
        self,
        class: &str,
        road: &str,
        at: Option<Position>,
        unpriced: &mut HashSet<String>,
        report: &mut Report,
    ) -> Option<f64> {
        match self {
            Self::Dearest(price) if unpriced.insert(class.into()) => {
                let detail =
                    format!("no tariff is for this {} or its like, so a metre costs {price}", quote(class));
                report.add(Kind::NoTariff, road, detail, at);
            }
            Self::Forbidden => report.add(Kind::Forbidden, road, "the tariffs forbid it", at),
            _ => {}
        }
        self.amount()
    }
}

impl Tariffs {
    pub fn flat() -> Self {
        Self { rows: vec![Tariff { row: 0, conditions: Vec::new(), price: Some(1.0) }], ..Self::default() }
    }

    pub fn of_road(&self, class: &str, fields: &Fields) -> Price {
        self.price(self.counted(Line::Road(class, fields)))
    }

    /// Or of a link. One that crosses something may have a row of its own.
    pub fn of_drops(&self, crosses: Option<&str>) -> Price {
        let crosses = if crosses == Some(UNKNOWN) { self.dearest_kind().or(crosses) } else { crosses };
        self.price(self.counted(Line::Drop(crosses)))
    }

    /// What the row for a drop across this kind has under `crosses`, if there is such a row.
    pub fn word_for_crossing(&self, kind: &str) -> Option<&str> {
        self.row_of(Line::Drop(Some(kind)))?.crosses()
    }

    /// What a barrier that does not say what it is counts as, if the rows for crossings are all for some kind. Any lower guess
    /// might lay a drop across a railway that they forbid.
    pub(super) fn dearest_kind(&self) -> Option<&str> {
        self.row_of(Line::Drop(Some(UNKNOWN))).is_none_or(|row| row.crosses().is_none()).then_some(())?;
        let price =
            |kind: &str| self.price(self.row_of(Line::Drop(Some(kind)))).amount().unwrap_or(f64::INFINITY);
        let kinds = self.rows.iter().filter_map(Tariff::crosses).filter(|word| yes_or_no(word).is_none());
        kinds
            .filter(|kind| price(kind) > price(UNKNOWN))
            .max_by(|one, other| price(one).total_cmp(&price(other)))
    }

    /// Free, unless a row names it.
    pub fn of_existing(&self, fields: &Fields) -> Price {
        self.counted(Line::Existing(fields)).map_or(Price::Listed(0.0), |row| self.price(Some(row)))
    }

    /// The same amount, for cable that may not be there, and so is not counted.
    pub fn rent(&self, fields: &Fields) -> Option<f64> {
        self.row_of(Line::Existing(fields)).map_or(Some(0.0), |row| row.price)
    }

    /// Of a road or an existing cable.
    pub fn of_line(&self, role: Role, class: &str, fields: &Fields) -> Price {
        if role == Role::Road { self.of_road(class, fields) } else { self.of_existing(fields) }
    }

    /// Whether the row that holds for this road says its class, and is not just for any.
    pub fn names(&self, class: &str, fields: &Fields) -> bool {
        self.row_of(Line::Road(class, fields)).is_some_and(|row| row.names(class, None))
    }

    /// Whether the row that holds for this line has a price for this very value, which shows that its author knows of such lines.
    pub fn asks_for(&self, role: Role, class: &str, fields: &Fields, (name, value): (&str, &str)) -> bool {
        let line = if role == Role::Road { Line::Road(class, fields) } else { Line::Existing(fields) };
        let is_it =
            |own: &(String, String)| (own.0 == name || row::is_class(&own.0)) && row::is_for(own, value);
        self.row_of(line).is_some_and(|row| row.price.is_some() && row.conditions.iter().any(is_it))
    }

    /// Whether some row asks for this attribute, or if it holds classes, for this very one.
    pub fn reads(&self, name: &str, value: &str) -> bool {
        let is_it = |own: &(String, String)| match row::is_class(name) {
            true => row::is_class(&own.0) && row::is_for(own, value),
            false => is_heading(uncommented(&own.0), uncommented(name)),
        };
        self.rows.iter().flat_map(|row| &row.conditions).any(is_it)
    }

    /// Whether a road is forbidden, and this attribute is its class or one that the row asks for.
    pub fn forbids_for(&self, name: &str, class: &str, fields: &Fields) -> bool {
        let asks =
            |row: &Tariff| super::row::is_class(name) || row.conditions.iter().any(|own| own.0 == name);
        self.row_of(Line::Road(class, fields)).is_some_and(|row| row.price.is_none() && asks(row))
    }

    pub(super) fn sort(&mut self) {
        self.rows.sort_by_key(|row| std::cmp::Reverse(row.conditions.len()));
    }

    pub(super) fn forbid_drops(&self) -> bool {
        self.row_of(Line::Drop(None)).is_some_and(|row| row.price.is_none())
    }

    /// The places of the rows that fit a line and rank highest.
    fn best(&self, line: Line) -> Vec<usize> {
        self.dearest_reading(line).unwrap_or_else(|| self.best_of_plain(line))
    }

    pub(super) fn best_of_plain(&self, line: Line) -> Vec<usize> {
        let fits = |row: &Tariff| row.fits(line, self.kinds.as_deref());
        let is_for_another_code = |row: &Tariff| {
            row.respelt(line).any(|(name, own)| {
                let mut others = self.rows.iter().filter(|other| other.spells(name, &own));
                others.any(|other| fits(other) && other.respelt(line).count() < row.respelt(line).count())
            })
        };
        let (mut best, mut highest) = (Vec::new(), None);
        for (place, row) in self.rows.iter().enumerate() {
            let rank = Some(row.rank(line));
            if rank >= highest && fits(row) && !is_for_another_code(row) {
                if rank > highest {
                    best.clear();
                }
                best.push(place);
                highest = rank;
            }
        }
        best
    }

    pub(super) fn row_of(&self, line: Line) -> Option<&Tariff> {
        self.best(line).first().map(|&place| &self.rows[place])
    }

    fn counted(&self, line: Line) -> Option<&Tariff> {
        let best = self.best(line);
        self.tally.count(line, &best);
        best.first().map(|&place| &self.rows[place])
    }

    /// What a line pays by this row, or with none.
    pub(super) fn amount(&self, line: Line, row: Option<&Tariff>) -> Option<f64> {
        match (row, line) {
            (None, Line::Existing(_)) => Some(0.0),
            _ => self.price(row).amount(),
        }
    }

    pub(super) fn price(&self, row: Option<&Tariff>) -> Price {
        match row {
            Some(row) => row.price.map_or(Price::Forbidden, Price::Listed),
            None => Price::Dearest(self.dearest()),
        }
    }

    pub fn dearest(&self) -> f64 {
        self.unlisted.unwrap_or_else(|| self.prices().fold(0.0, f64::max))
    }

    fn prices(&self) -> impl Iterator<Item = f64> {
        self.rows.iter().filter_map(|row| row.price)
    }

    pub fn places(&self) -> u32 {
        let cheapest = self.prices().filter(|&price| price > 0.0).fold(1.0, f64::min);
        (PLACES.start() + (-cheapest.log10()).ceil() as u32).min(*PLACES.end())
    }
}
