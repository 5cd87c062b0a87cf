//! A sheet has a column of prices, and its other columns say which roads each is for.

use super::blanks::{self, REST};
use super::fees::Fees;
use super::row::{DEAREST, EXISTING, NEVER, Tariff};
use super::tally::Shared;
use super::tariffs::{MOST_ROWS, Tariffs};
use crate::error::quote_all;
use crate::hashing::HashSet;
use crate::read::sheet::columns::{PRICE, REMARKS};
use crate::read::table::{Numbers, Row, Table};
use crate::read::tags::CLASS;
use crate::read::word::is_blank;
use crate::{Budget, ImportError};

pub const ANY: &[&str] = &["", "*"];

impl Tariffs {
    /// A bad row fails the import, since it may be meant for any number of roads.
    pub fn read(table: Table, budget: &Budget) -> Result<Self, ImportError> {
        let fault = |fault: String| Err(ImportError::in_file(table.file, fault));
        table.require(&[PRICE])?;
        let titles = table.priced_titles();
        let is_ours = |class: &str| ["*", EXISTING].contains(&class) || blanks::our_class(class).is_some();
        if let Some((_, stray)) =
            titles.iter().find(|own| is_ours(&own.0) || is_blank(&own.0) || blanks::is_any(&own.0))
        {
            return fault(stray.clone());
        }
        let unbound = (0..table.headings.len()).filter(|&place| !table.is_bound(place));
        let (attributes, unread): (Vec<_>, Vec<_>) =
            unbound.partition(|&place| is_attribute(&table.headings[place]));
        if !unread.is_empty() {
            let unread = quote_all(unread.iter().map(|&place| &table.headings[place]));
            table.account.say(format!("these columns change nothing in the plan: {unread}"));
        }
        table.require_values(|place| attributes.binary_search(&place).is_ok())?;
        attributes.iter().for_each(|&place| table.account.prices_by(&table.headings[place]));
        let prices = table.numbers(PRICE);
        let mut rows = table.each(|row| {
            // A row has its own copy of each heading that it fills, and so have its trial, its key and its words in a finding.
            let filled = table.headings.iter().zip(&row.cells).filter(|(_, cell)| !cell.text.is_empty());
            budget.spend(4 * filled.map(|(heading, _)| heading.len()).sum::<usize>())?;
            budget.go_on().and_then(|()| tariff(&table, row, &prices, &attributes))
        })?;
        let has_class = table.headings.iter().any(|heading| CLASS.contains(&&**heading));
        let kinds = attributes.first().filter(|_| !has_class).map(|&place| table.headings[place].clone());
        blanks::drop_sure_ones(&mut rows, kinds.as_deref(), &with_any(&table, &attributes), table.account);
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
        let mut tariffs = Self { rows, kinds, fees, titles, ..Self::default() };
        tariffs.sort();
        tariffs.tally = Shared::of(&tariffs.rows);
        if tariffs.forbid_drops() {
            return fault("drops cannot be forbidden: give the class `drop` a price".into());
        }
        Ok(tariffs)
    }
}

fn is_attribute(heading: &str) -> bool {
    !PRICE.contains(&heading) && !REMARKS.contains(&heading)
}

/// The columns in which a sheet says "anything" in the usual ways.
fn with_any<'a>(table: &'a Table, attributes: &[usize]) -> HashSet<&'a str> {
    let is_rest =
        |text: &str| attributes.len() == 1 && REST.iter().any(|word| text.eq_ignore_ascii_case(word));
    let has_any = |place: usize| {
        table.rows.iter().map(|row| row.text(place)).any(|text| ANY.contains(&text) || is_rest(text))
    };
    attributes.iter().filter(|&&place| has_any(place)).map(|&place| &*table.headings[place]).collect()
}

fn tariff(table: &Table, row: &Row, prices: &Numbers, attributes: &[usize]) -> Result<Tariff, ImportError> {
    let (cell, what) = (table.cell(row, PRICE), "a price for a metre, of zero or more, or `never`");
    let is_never = |text: &str| NEVER.contains(&text.to_lowercase().as_str());
    let price = || {
        let price = prices.read(&cell, what)?.parse().ok().filter(|price| (0.0..=DEAREST).contains(price));
        price.ok_or_else(|| cell.expected(what))
    };
    let price = (!is_never(cell.text)).then(price).transpose()?;
    let cells = attributes.iter().take_while(|&&place| place < row.cells.len());
    let conditions = cells
        .map(|&place| (&table.headings[place], row.text(place)))
        .filter(|(_, value)| !ANY.contains(value));
    let conditions = conditions.map(|(name, value)| (name.clone(), value.to_owned())).collect();
    Ok(Tariff { row: row.number, conditions, price })
}
