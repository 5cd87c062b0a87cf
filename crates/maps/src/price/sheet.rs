//! A sheet has a column of prices, and its other columns say which roads each is for.

use super::fees::Fees;
use super::row::{DEAREST, DROP, NEVER, Tariff};
use super::tariffs::Tariffs;
use crate::error::{quote, quote_all};
use crate::read::sheet::columns::{PRICE, REMARKS};
use crate::read::table::{Numbers, Row, Table, yes_or_no};
use crate::read::tags::CLASS;
use crate::read::word::{is_bare, is_blank};
use crate::{Budget, ImportError};

pub const ANY: &[&str] = &["", "*"];
/// These mean anything too, but only in a sheet that has no row for anything. They may be a road's own words.
const REST: &[&str] = &["default", "other"];

/// Every road is held against every row.
const MOST_ROWS: usize = 1000;

impl Tariffs {
    /// A bad row fails the import, since it may be meant for any number of roads.
    pub fn read(table: Table, budget: &Budget) -> Result<Self, ImportError> {
        let fault = |fault: String| Err(ImportError::in_file(table.file, fault));
        table.require(&[PRICE])?;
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
        let attributes = with_readings(&table, &attributes);
        let mut rows = table.each(|row| {
            // A row has its own copy of each heading that it fills, and so have its key and its words in a finding.
            let filled = table.headings.iter().zip(&row.cells).filter(|(_, cell)| !cell.text.is_empty());
            budget.spend(3 * filled.map(|(heading, _)| heading.len()).sum::<usize>())?;
            budget.go_on().and_then(|()| tariff(&table, row, &prices, &attributes))
        })?;
        for &(place, _) in attributes.iter().filter(|(_, is_literal)| !is_literal) {
            if let Some(word) =
                table.rows.iter().map(|row| row.text(place)).find(|own| stands_for_a_blank(own))
            {
                table.account.say(format!(
                    "{} under {} is a blank, and matches anything",
                    quote(word),
                    quote(&table.headings[place])
                ));
            }
        }
        let has_class = table.headings.iter().any(|heading| CLASS.contains(&&**heading));
        let kinds =
            attributes.first().filter(|_| !has_class).map(|&(place, _)| table.headings[place].clone());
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

/// Each of these columns, and whether `NA` and its like are values there. They are beside an empty cell or a `*`, since a
/// program writes all its blanks alike, and where they would hide the row for the rest.
fn with_readings(table: &Table, places: &[usize]) -> Vec<(usize, bool)> {
    let is_any = |text: &str| {
        ANY.contains(&text) || (places.len() == 1 && REST.iter().any(|word| text.eq_ignore_ascii_case(word)))
    };
    let is_for_drops = |row: &&Row| row.cells.iter().any(|cell| cell.text.trim().eq_ignore_ascii_case(DROP));
    let drops = table.rows.iter().find(is_for_drops);
    let is_literal = |place| {
        let cells = || table.rows.iter().map(|row| row.text(place));
        // A drop has no province.
        let has_codes = cells().any(|text| text != "NA" && is_code(text))
            && cells().all(|text| text == "NA" || !stands_for_a_blank(text))
            && drops.is_none_or(|row| row.text(place) != "NA");
        has_codes || cells().any(is_any)
    };
    places.iter().map(|&place| (place, is_literal(place))).collect()
}

/// As of a province or a country. Among those, `NA` is Naples or Namibia.
fn is_code(text: &str) -> bool {
    text.len() == 2 && text.bytes().all(|letter| letter.is_ascii_uppercase()) && yes_or_no(text).is_none()
}

/// A road may well have `sidewalk=none`, or the class `NAT`.
fn stands_for_a_blank(value: &str) -> bool {
    is_blank(value) && !is_bare(value, "none") && !is_bare(value, "nat")
}

fn tariff(
    table: &Table,
    row: &Row,
    prices: &Numbers,
    attributes: &[(usize, bool)],
) -> Result<Tariff, ImportError> {
    let (cell, what) = (table.cell(row, PRICE), "a price for a metre, of zero or more, or `never`");
    let is_never = |text: &str| NEVER.contains(&text.to_lowercase().as_str());
    let price = || {
        let price = prices.read(&cell, what)?.parse().ok().filter(|price| (0.0..=DEAREST).contains(price));
        price.ok_or_else(|| cell.expected(what))
    };
    let price = (!is_never(cell.text)).then(price).transpose()?;
    let cells = attributes.iter().take_while(|&&(place, _)| place < row.cells.len());
    let conditions = cells
        .filter(|&&(place, is_literal)| is_literal || !stands_for_a_blank(row.text(place)))
        .map(|&(place, _)| (&table.headings[place], row.text(place)))
        .filter(|(_, value)| !ANY.contains(value));
    let conditions = conditions.map(|(name, value)| (name.clone(), value.to_owned())).collect();
    Ok(Tariff { row: row.number, conditions, price })
}
