//! What a metre costs. A sheet has a column of prices, and its other columns say which roads each is for.

use crate::gis::{Fields, Source};
use crate::import::table::{Row, Table};
use crate::import::towns::PRICE;
use crate::{Budget, ImportError};

/// These stand for a road's class, whatever its own file calls that.
pub const CLASS: &[&str] = &["class", "highway", "fclass", "link_type", "road_class", "road_type", "type"];
pub const DROP: &str = "drop";
pub const EXISTING: &str = "existing";
const ANY: &[&str] = &["", "*", "default", "other"];
const NEVER: &[&str] = &["never", "forbidden", "inf", "infinity"];
const REMARKS: &[&str] = &["comment", "note", "remark", "description"];
const DEAREST: f64 = 1e9;
/// Every road is held against every row.
const MOST_ROWS: usize = 1000;
/// Costs are kept to hundredths, or as much finer as it takes for a centimetre to cost something.
const PLACES: std::ops::RangeInclusive<u32> = 2..=8;

struct Tariff {
    /// An attribute, and the value that it must have.
    conditions: Vec<(String, String)>,
    /// `None` forbids the road.
    price: Option<f64>,
}

pub struct Tariffs {
    /// Those with the most conditions first, and otherwise as the sheet has them.
    rows: Vec<Tariff>,
}

pub enum Price {
    Listed(f64),
    /// No row is for this road. Any lower guess might draw the plan to it.
    Dearest(f64),
    Forbidden,
}

impl Tariffs {
    pub fn flat() -> Self {
        Self { rows: vec![Tariff { conditions: Vec::new(), price: Some(1.0) }] }
    }

    /// A bad row fails the import, since it may be meant for any number of roads.
    pub fn read(source: Source, budget: &Budget) -> Result<Self, ImportError> {
        let table = Table::sheet(source, budget)?.refuse_bad_rows()?;
        table.require(&[PRICE])?;
        let mut rows = table.rows.iter().map(|row| tariff(&table, row)).collect::<Result<Vec<_>, _>>()?;
        if rows.len() > MOST_ROWS || rows.iter().all(|row| row.price.is_none()) {
            return Err(ImportError::in_file(source.name, format!("expected from 1 to {MOST_ROWS} prices")));
        }
        rows.sort_by_key(|row| std::cmp::Reverse(row.conditions.len()));
        let tariffs = Self { rows };
        if matches!(tariffs.of_drops(), Price::Forbidden) {
            return Err(ImportError::in_file(
                source.name,
                "drops cannot be forbidden: give the class `drop` a price",
            ));
        }
        Ok(tariffs)
    }

    pub fn of_road(&self, class: &str, fields: &Fields) -> Price {
        let holds = |(name, value): &(String, String)| match fields.text(&[name]) {
            None if CLASS.contains(&name.as_str()) => class.eq_ignore_ascii_case(value),
            own => own.is_some_and(|own| is_same(&own, value)),
        };
        self.price(self.rows.iter().find(|row| row.conditions.iter().all(holds)))
    }

    pub fn of_drops(&self) -> Price {
        self.price(self.named(DROP).or_else(|| self.rows.iter().find(|row| row.conditions.is_empty())))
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
    let (number, flag) = (|text: &str| text.parse::<f64>().ok(), crate::import::towns::yes_or_no);
    one.eq_ignore_ascii_case(other)
        || number(one).is_some_and(|one| Some(one) == number(other))
        || flag(one).is_some_and(|one| Some(one) == flag(other))
}

fn tariff(table: &Table, row: &Row) -> Result<Tariff, ImportError> {
    let cell = table.cell(row, PRICE);
    let price = match cell.number()?.parse() {
        _ if NEVER.contains(&cell.text.to_lowercase().as_str()) => None,
        Ok(price) if (0.0..=DEAREST).contains(&price) => Some(price),
        _ => return Err(cell.expected("a price for a metre, of zero or more, or `never`")),
    };
    let cells = table.headings.iter().cloned().zip(row.cells.iter().map(|cell| cell.trim().to_owned()));
    let is_condition = |(name, value): &(String, String)| {
        !PRICE.iter().chain(REMARKS).any(|other| other == name)
            && !ANY.contains(&value.to_lowercase().as_str())
    };
    Ok(Tariff { conditions: cells.filter(is_condition).collect(), price })
}
