//! Which sites a column `source` marks as exchanges. Many layers say under that name where their data is from, so a yes
//! marks one, and any other word is passed over. Only where no site has a yes may the column's form raise a doubt.

use super::gis::Purpose;
use super::schema::Schema;
use super::sheet::columns::{CAPACITY, OPENING_COST, SOURCE};
use super::site::Site;
use super::table::{Table, yes_or_no};
use super::word::is_blank;
use crate::ImportError;
use crate::error::quote;
use rayon::prelude::*;

/// A yes in Portuguese, and the initials of several registers.
const YES_OR_ORIGIN: &str = "sim";
/// So many filled cells are few, and so is one in so many.
const FEW: usize = 10;

/// Whether the column has marks. Fails if a cell can only have been meant for one and is none, or a 1 is one of several codes.
pub fn are_marked(table: &Table, is_osm: bool) -> Result<bool, ImportError> {
    let filled =
        Vec::from_par_iter(table.rows.par_iter().filter(|row| !is_blank(table.cell(row, SOURCE).text)));
    let cells = || filled.iter().map(|row| table.cell(row, SOURCE));
    let is_origin = |text: &str| text.eq_ignore_ascii_case(YES_OR_ORIGIN);
    let words = || cells().filter(|cell| yes_or_no(cell.text).is_none());
    let texts = || filled.par_iter().map(|row| table.cell(row, SOURCE).text);
    let has_no_origin = filled.len() < table.rows.len() || !texts().all(is_origin);
    if texts().all(|text| yes_or_no(text).is_some()) && has_no_origin {
        return Ok(true);
    }
    let has = |flag| cells().any(|cell| yes_or_no(cell.text) == Some(flag) && !is_origin(cell.text));
    let number = |text: &str| text.parse::<f64>().ok().map(f64::abs);
    let code = words().find(|cell| number(cell.text) > Some(1.0));
    let is_mark = |text: &str| match number(text) {
        Some(_) => code.is_none(),
        None => {
            text.chars().count() == 1
                || ["exchange", SOURCE[0]].iter().any(|own| text.eq_ignore_ascii_case(own))
        }
    };
    let (doubt, advice) = match (has(true), has(false)) {
        (true, _) if cells().any(|cell| number(cell.text) == Some(1.0)) => {
            (code, "is a code, and so may 1 be. Write yes")
        }
        (true, _) => (None, ""),
        (false, true) => (words().next(), "may mark an exchange. Write 1"),
        (false, false) => {
            let few = || {
                words().next().filter(|_| singles_out(filled.len(), table) && !is_osm && !has_origins(table))
            };
            (words().find(|cell| is_mark(cell.text)).or_else(few), "may mark an exchange. Write 1")
        }
    };
    if let Some(cell) = doubt {
        return Err(cell.fault(&format!(
            "{} {advice} for each exchange, or give --column source=none",
            quote(cell.text)
        )));
    } else if !has(true) {
        table.account.note("has no exchange: its `source` column holds no 1, yes or true");
    }
    Ok(has(true))
}

/// Whether the column is blank but for a few rows, as one of marks is. `OLT` and `Bing` differ only in what they mean.
fn singles_out(filled: usize, table: &Table) -> bool {
    2 * filled <= table.rows.len() && filled <= FEW.max(table.rows.len() / FEW)
}

/// Whether the column is its publisher's own, as in OpenStreetMap.
fn has_origins(table: &Table) -> bool {
    let has_value = |heading: &str, is_it: &dyn Fn(&str) -> bool| {
        table.rows.iter().any(|row| table.fields(row).text(&[heading]).is_some_and(|own| is_it(&own)))
    };
    Schema::of(Purpose::Sites, &Vec::from_iter(table.all_headings()), has_value)
        .is_some_and(|schema| schema.lists(SOURCE[0]))
}

/// Gives the exchanges their capacities, and refuses what a plan would not heed. A school's `capacity` is its own affair.
pub fn read_terms(table: &Table, sites: &mut [Site]) -> Result<(), ImportError> {
    let numbers = table.numbers(CAPACITY);
    let has_terms = |site: &Site| !site.is_unwanted && (site.is_source || site.opening_cost.is_some());
    for (row, site) in
        Vec::from_par_iter(table.rows.par_iter().zip(sites).filter(|(_, site)| has_terms(site)))
    {
        let (is_exchange, cell) = (site.is_source, table.cell(row, CAPACITY));
        if is_exchange && !is_blank(cell.text) {
            let what = "a whole number of premises, or an empty cell for no limit";
            let count = numbers.read(&cell, what)?.parse().unwrap_or(f64::NAN);
            let fits = count.fract() == 0.0 && (0.0..=u32::MAX.into()).contains(&count);
            site.capacity = Some(fits.then_some(count as u32).ok_or_else(|| cell.expected(what))?);
            let mut fields = site.attributes.fields();
            fields.remove(CAPACITY[0]);
            site.attributes = fields.into();
        }
        if site.opening_cost.as_ref().is_some_and(|own| own.float() > 0.0) && !is_exchange {
            return Err(table
                .cell(row, OPENING_COST)
                .fault("only an exchange has an `opening_cost`. Give it `source` 1"));
        }
    }
    Ok(())
}
