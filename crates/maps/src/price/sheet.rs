//! A sheet has a column of prices, and its other columns say which roads each is for.

use super::fees::Fees;
use super::row::{DEAREST, NEVER, Tariff};
use super::tariffs::Tariffs;
use crate::error::quote;
use crate::read::sheet::columns::PRICE;
use crate::read::table::{Numbers, Row, Table};
use crate::read::tags::CLASS;
use crate::{Budget, ImportError};

pub const ANY: &[&str] = &["", "*"];
/// These mean anything too, but only in a sheet that has no row for anything. They may be a road's own words.
const REST: &[&str] = &["default", "other"];
const REMARKS: &[&str] = &["comment", "comments", "note", "notes", "remark", "remarks", "description"];
/// Every road is held against every row.
const MOST_ROWS: usize = 1000;

impl Tariffs {
    /// A bad row fails the import, since it may be meant for any number of roads.
    pub fn read(table: Table, budget: &Budget) -> Result<Self, ImportError> {
        let fault = |fault: String| Err(ImportError::in_file(table.file, fault));
        table.require(&[PRICE])?;
        table.unread(&[PRICE])?;
        table.require_values(|heading| is_attribute(heading))?;
        let prices = table.numbers(PRICE);
        let mut rows = table.each(|row| {
            // A row has its own copy of each heading that it fills, and so have its key and its words in a finding.
            let filled = table.headings.iter().zip(&row.cells).filter(|(_, cell)| !cell.text.is_empty());
            budget.spend(3 * filled.map(|(heading, _)| heading.len()).sum::<usize>())?;
            budget.go_on().and_then(|()| tariff(&table, row, &prices))
        })?;
        let has_class = table.headings.iter().any(|heading| CLASS.contains(&&**heading));
        let kinds = table.headings.iter().find(|heading| !has_class && is_attribute(heading)).cloned();
        let fees = Fees::take(&mut rows, kinds.as_deref())
            .map_err(|fault| ImportError::in_file(table.file, fault))?;
        if rows.len() > MOST_ROWS || rows.iter().all(|row| row.price.is_none()) {
            return fault(format!("expected from 1 to {MOST_ROWS} prices"));
        }
        for word in REST {
            if rows.iter().all(|row| !row.conditions.is_empty()) {
                rows.iter_mut()
                    .for_each(|row| row.conditions.retain(|own| !own.1.eq_ignore_ascii_case(word)));
            }
        }
        let mut tariffs = Self { rows, kinds, fees, unlisted: None, tally: Default::default() };
        tariffs.sort();
        if tariffs.forbid_drops() {
            return fault("drops cannot be forbidden: give the class `drop` a price".into());
        }
        Ok(tariffs)
    }
}

fn is_attribute(heading: &str) -> bool {
    !PRICE.contains(&heading) && !REMARKS.contains(&heading)
}

fn tariff(table: &Table, row: &Row, prices: &Numbers) -> Result<Tariff, ImportError> {
    let (cell, what) = (table.cell(row, PRICE), "a price for a metre, of zero or more, or `never`");
    let is_never = |text: &str| NEVER.contains(&text.to_lowercase().as_str());
    for column in PRICE.chunks(1) {
        let other = table.cell(row, column);
        let is_price = other.text.contains(|letter: char| letter.is_ascii_digit())
            && !other.text.contains(char::is_alphabetic);
        if other.text != cell.text && (is_price || is_never(other.text)) {
            return Err(
                other.fault(&format!("this is a second price, beside {}; keep one", quote(cell.text)))
            );
        }
    }
    let price = || {
        let price = prices.read(&cell, what)?.parse().ok().filter(|price| (0.0..=DEAREST).contains(price));
        price.ok_or_else(|| cell.expected(what))
    };
    let price = (!is_never(cell.text)).then(price).transpose()?;
    let cells = table.headings.iter().zip(row.cells.iter().map(|cell| cell.text.trim()));
    let conditions = cells.filter(|(name, value)| is_attribute(name) && !ANY.contains(value));
    let conditions = conditions.map(|(name, value)| (name.clone(), value.to_owned())).collect();
    Ok(Tariff { row: row.number, conditions, price })
}
