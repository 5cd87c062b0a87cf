//! What a metre costs. A sheet has a column of prices, and its other columns say which roads each is for.

use super::report::{Kind, Report};
use crate::earth::Position;
use crate::error::quote;
use crate::gis::{Dataset, Fields, Purpose};
use crate::table::columns::PRICE;
use crate::table::{Hints, Numbers, Row, Table, yes_or_no};
use crate::{Budget, ImportError};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeSet, HashSet};

/// These stand for a road's class, whatever its own file calls that.
pub const CLASS: &[&str] = &["class", "highway", "fclass", "link_type", "road_class", "road_type", "type"];
pub const DROP: &str = "drop";
/// What a drop crosses, if anything.
pub const CROSSES: &str = "crosses";
pub const EXISTING: &str = "existing";
const ANY: &[&str] = &["", "*", "default", "other"];
const NEVER: &[&str] = &["never", "forbidden", "inf", "infinity"];
const REMARKS: &[&str] = &["comment", "note", "remark", "description"];
const DEAREST: f64 = 1e9;
/// Every road is held against every row.
const MOST_ROWS: usize = 1000;
const MOST_EXAMPLES: usize = 3;
/// Costs are kept to hundredths, or as much finer as it takes for a centimetre to cost something.
const PLACES: std::ops::RangeInclusive<u32> = 2..=8;

#[derive(Clone, Serialize, Deserialize)]
struct Tariff {
    /// In the sheet.
    row: usize,
    /// An attribute, and the value that it must have.
    conditions: Vec<(String, String)>,
    /// `None` forbids the road.
    price: Option<f64>,
}

/// A row's conditions, in a form that can be compared.
type Key = BTreeSet<(String, String)>;

impl Tariff {
    fn key(&self) -> Key {
        let name =
            |name: &String| if CLASS.contains(&name.as_str()) { CLASS[0].into() } else { name.clone() };
        self.conditions.iter().map(|(own, value)| (name(own), value.to_lowercase())).collect()
    }

    fn is_for_class(&self) -> bool {
        matches!(&self.conditions[..], [(name, _)] if CLASS.contains(&name.as_str()))
    }

    /// Whether it is for something other than roads.
    fn is_special(&self) -> bool {
        let is_it = |value: &String| [DROP, EXISTING].iter().any(|class| value.eq_ignore_ascii_case(class));
        self.conditions.iter().any(|(name, value)| name == CROSSES || is_it(value))
    }

    fn words(&self) -> String {
        let conditions: Vec<_> =
            self.conditions.iter().map(|(name, value)| format!("{name}={value}")).collect();
        format!("row {} ({})", self.row, quote(&conditions.join(" ")))
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Tariffs {
    /// Those with the most conditions first, and otherwise as the sheet has them.
    rows: Vec<Tariff>,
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
        Self { rows: vec![Tariff { row: 0, conditions: Vec::new(), price: Some(1.0) }] }
    }

    /// A bad row fails the import, since it may be meant for any number of roads.
    pub fn read(dataset: &Dataset, hints: &Hints, budget: &Budget) -> Result<Self, ImportError> {
        let (table, source) = (Table::read(dataset, "tariffs", Purpose::Roads, hints, budget)?, dataset.file);
        table.require(&[PRICE])?;
        table.unread(&[PRICE])?;
        let prices = table.numbers(PRICE);
        let mut rows = table.each(|row| tariff(&table, row, &prices))?;
        if rows.len() > MOST_ROWS || rows.iter().all(|row| row.price.is_none()) {
            return Err(ImportError::in_file(source.name, format!("expected from 1 to {MOST_ROWS} prices")));
        }
        rows.sort_by_key(|row| std::cmp::Reverse(row.conditions.len()));
        let tariffs = Self { rows };
        if matches!(tariffs.of_drops(None), Price::Forbidden) {
            return Err(ImportError::in_file(
                source.name,
                "drops cannot be forbidden: give the class `drop` a price",
            ));
        }
        Ok(tariffs)
    }

    /// `CLASS=PRICE`, or `NAME:VALUE=PRICE` for another attribute. A new row goes last. It must hold for one of the `known` roads.
    pub fn change<'a>(
        &mut self,
        text: &str,
        mut known: impl Iterator<Item = (&'a str, Fields)>,
    ) -> Result<String, ImportError> {
        let fault = |fault| ImportError(format!("{}: {fault}", quote(text)));
        let (roads, amount) = text.rsplit_once('=').ok_or_else(|| fault("expected CLASS=PRICE"))?;
        let price = amount.trim().parse().ok().filter(|price| (0.0..=DEAREST).contains(price));
        if price.is_none() && !NEVER.contains(&amount.trim()) {
            return Err(fault("expected a price for a metre, of zero or more, or `never`"));
        }
        let conditions = roads.split(',').map(|one| one.rsplit_once(':').unwrap_or((CLASS[0], one)));
        let conditions =
            conditions.map(|(name, value)| (name.trim().to_lowercase(), value.trim().to_owned()));
        let row = self.rows.iter().map(|row| row.row).max().unwrap_or(0) + 1;
        let new = Tariff {
            row,
            conditions: conditions.filter(|(_, value)| !ANY.contains(&&**value)).collect(),
            price,
        };
        let allows =
            |old: &Tariff| old.price.is_none() && !old.is_special() && old.key().is_subset(&new.key());
        if price.is_some() && !new.is_special() && self.rows.iter().any(allows) {
            return Err(fault("the instance lacks the roads that were forbidden; import it again"));
        }
        let (key, is_special) = (new.key(), new.is_special());
        match self.rows.iter_mut().find(|old| old.key() == key) {
            Some(old) => old.price = price,
            None => self.rows.push(new),
        }
        self.rows.sort_by_key(|row| std::cmp::Reverse(row.conditions.len()));
        self.of_drops(None).amount().ok_or_else(|| fault("drops cannot be forbidden"))?;
        if !is_special
            && !key.is_empty()
            && !known.any(|(class, fields)| self.row_of(class, &fields).is_some_and(|row| row.key() == key))
        {
            return Err(fault("there is no such road here, or other rows hold for all of them"));
        }
        Ok(format!("{} at {}", roads.trim(), amount.trim()))
    }

    pub fn of_road(&self, class: &str, fields: &Fields) -> Price {
        self.price(self.row_of(class, fields))
    }

    fn row_of(&self, class: &str, fields: &Fields) -> Option<&Tariff> {
        let holds = |(name, value): &(String, String)| match fields.text(&[name]) {
            None if CLASS.contains(&name.as_str()) => class.eq_ignore_ascii_case(value),
            own => own.is_some_and(|own| is_same(&own, value)),
        };
        self.rows.iter().find(|row| row.conditions.iter().all(holds))
    }

    /// One that crosses something may have a row of its own.
    pub fn of_drops(&self, crosses: Option<&str>) -> Price {
        let holds = |(name, value): &(String, String)| match name.as_str() {
            CROSSES => crosses.is_some_and(|own| is_same(own, value) || yes_or_no(value) == Some(true)),
            _ => value.eq_ignore_ascii_case(DROP),
        };
        self.price(self.rows.iter().find(|row| row.conditions.iter().all(holds)))
    }

    /// Of two rows with as many conditions the first holds, which is easily overlooked. It is taken as meant only where
    /// the first forbids the road, or is an exception to a whole class.
    pub fn warnings(&self) -> Vec<String> {
        let settled: HashSet<_> = self.rows.iter().map(Tariff::key).collect();
        let rows: Vec<_> = self.rows.iter().map(|row| (row, row.key())).collect();
        let warning = |(place, (row, key)): (usize, &(&Tariff, Key))| {
            let hides = |(above, its): &&(&Tariff, Key)| {
                let both: Key = key | its;
                let names: HashSet<_> = both.iter().map(|(name, _)| name).collect();
                let is_meant =
                    above.price.is_none() || row.is_for_class() || above.is_special() || row.is_special();
                let overlaps = names.len() == both.len() && !is_meant && !settled.contains(&both);
                above.price != row.price && its.len() == key.len() && (its == key || overlaps)
            };
            let above: Vec<_> = rows[..place].iter().filter(hides).map(|(above, _)| above.words()).collect();
            let more = if above.len() > MOST_EXAMPLES { ", and others" } else { "" };
            let above =
                above.get(..above.len().min(MOST_EXAMPLES)).filter(|above| !above.is_empty())?.join(", ");
            Some(format!(
                "The tariff in {} never applies to a road that also fits {above}{more}. Of rows with as many conditions the \
                 first holds, so move it up, or add a row for both.",
                row.words()
            ))
        };
        rows.iter().enumerate().filter_map(warning).collect()
    }

    /// Free, unless a row names it.
    pub fn of_existing(&self) -> Price {
        self.named(EXISTING).map_or(Price::Listed(0.0), |row| self.price(Some(row)))
    }

    fn named(&self, class: &str) -> Option<&Tariff> {
        self.rows
            .iter()
            .find(|row| matches!(&row.conditions[..], [(_, value)] if value.eq_ignore_ascii_case(class)))
    }

    fn price(&self, row: Option<&Tariff>) -> Price {
        match row {
            Some(row) => row.price.map_or(Price::Forbidden, Price::Listed),
            None => Price::Dearest(self.prices().fold(0.0, f64::max)),
        }
    }

    fn prices(&self) -> impl Iterator<Item = f64> {
        self.rows.iter().filter_map(|row| row.price)
    }

    pub fn places(&self) -> u32 {
        let cheapest = self.prices().filter(|&price| price > 0.0).fold(1.0, f64::min);
        (PLACES.start() + (-cheapest.log10()).ceil() as u32).min(*PLACES.end())
    }
}

/// `2` is `2.0`, and `yes` is `T`.
fn is_same(one: &str, other: &str) -> bool {
    let (number, flag) = (|text: &str| text.parse::<f64>().ok(), yes_or_no);
    one.eq_ignore_ascii_case(other)
        || number(one).is_some_and(|one| Some(one) == number(other))
        || flag(one).is_some_and(|one| Some(one) == flag(other))
}

fn tariff(table: &Table, row: &Row, prices: &Numbers) -> Result<Tariff, ImportError> {
    let (cell, what) = (table.cell(row, PRICE), "a price for a metre, of zero or more, or `never`");
    let price = || {
        let price = prices.read(&cell, what)?.parse().ok().filter(|price| (0.0..=DEAREST).contains(price));
        price.ok_or_else(|| cell.expected(what))
    };
    let price = (!NEVER.contains(&cell.text.to_lowercase().as_str())).then(price).transpose()?;
    let cells = table.headings.iter().cloned().zip(row.cells.iter().map(|cell| cell.text.trim().to_owned()));
    let is_condition = |(name, value): &(String, String)| {
        !PRICE.iter().chain(REMARKS).any(|other| other == name)
            && !ANY.contains(&value.to_lowercase().as_str())
    };
    Ok(Tariff { row: row.number, conditions: cells.filter(is_condition).collect(), price })
}
