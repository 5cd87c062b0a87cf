//! Whether a column `source` marks exchanges. Many layers say under that name where their data is from.

use super::sheet::columns::{ADDRESS_IDS, SOURCE};
use super::table::{Table, yes_or_no};
use super::word::is_blank;
use crate::ImportError;
use crate::error::quote;
use indexmap::IndexMap;

/// These are meant to mark exchanges, whatever else the column has.
const MARKS: &[&str] = &["x", "✓", "✔", "*", "+", "j", "si", "exchange", "source"];
/// A yes in Portuguese, and the initials of several registers.
const YES_OR_ORIGIN: &str = "sim";
/// Beyond so many, exchanges are not most of a file's sites.
const FEW: usize = 10;

fn number(word: &str) -> Option<f64> {
    word.replace(',', ".").parse().ok().map(f64::abs)
}

/// Fails if its words are not known, but it has the shape of a column of marks.
pub fn are_marked(table: &Table, is_named: bool) -> Result<bool, ImportError> {
    // Each word, with its count and its first cell.
    let mut words = IndexMap::<String, _>::new();
    for cell in table.rows.iter().map(|row| table.cell(row, SOURCE)).filter(|cell| !is_blank(cell.text)) {
        words.entry(cell.text.to_lowercase()).or_insert((0, cell)).0 += 1;
    }
    let has_codes = words.keys().any(|word| number(word) > Some(1.0));
    let is_mark = |word: &String| {
        (yes_or_no(word).is_some() && word != YES_OR_ORIGIN)
            || MARKS.contains(&&**word)
            || (number(word) == Some(1.0) && !has_codes)
    };
    let yes = words.get(YES_OR_ORIGIN);
    let rarest = yes.or(words.values().min_by_key(|own| own.0));
    let Some((_, rarest)) = rarest.filter(|_| !is_named && !words.keys().any(is_mark)) else {
        return Ok(true);
    };
    let (filled, all) = (words.values().map(|own| own.0).sum::<usize>(), table.rows.len());
    let sets_a_few_apart = filled < all && filled <= FEW.max(all / 2);
    let may_be_yes_and_no = words.len() == 2 && !has_codes;
    let has_some_yes = yes.is_some_and(|own| own.0 < all);
    if has_some_yes || ((sets_a_few_apart || may_be_yes_and_no) && !is_a_publishers(table)) {
        return Err(rarest.fault(&format!(
            "{} may mark an exchange, or say where the data is from. Write 1 for each exchange and 0 for other sites, or give \
             --column source=none",
            quote(rarest.text)
        )));
    }
    table.account.note("has no exchange: its `source` column holds no 1 or 0");
    Ok(false)
}

/// OpenStreetMap and France's local address bases each define the column.
fn is_a_publishers(table: &Table) -> bool {
    ["osm_id", "osm_way_id", "osmid", "@id", ADDRESS_IDS[2]].iter().any(|own| table.has_heading(own))
}
