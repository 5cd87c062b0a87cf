//! Words such as `NA` or `any` in a sheet of tariffs, where they can only be blanks. Any other is a value, and is
//! [asked about](super::questions) if a price depends on that.

use super::fees::{self, Fees};
use super::row::{CROSSES, DROP, EXISTING, Kinds, Tariff, is_class, is_implied, says};
use crate::error::quote;
use crate::hashing::HashSet;
use crate::read::ledger::Account;
use crate::read::table::yes_or_no;
use crate::read::word::{is_among, is_bare, is_blank};
use std::collections::BTreeSet;

/// As people write `*`.
const ANYTHING: &str = "any all";
/// These mean anything too, but only in a sheet that has no row for anything. They may be a road's own words.
pub const REST: &[&str] = &["default", "other"];
/// OpenStreetMap's keys whose values are well known. None of those is such a word.
const OF_ROADS: &str =
    "ford lanes layer lit maxspeed oneway service sidewalk smoothness surface tracktype width";

/// A heading, and a word under it.
type Cell = (String, String);

/// No program writes a blank as `none` or `NAT`, and roads do have those.
pub fn looks_blank(word: &str) -> bool {
    is_blank(word) && word != "none" && !is_bare(word, "nat")
}

pub fn is_any(word: &str) -> bool {
    is_among(ANYTHING, word) || REST.iter().any(|own| is_bare(word.trim_end_matches('s'), own))
}

/// The class of drops or of a fee, if this is one, as `Drops` is.
pub fn our_class(text: &str) -> Option<&'static str> {
    [DROP]
        .into_iter()
        .chain(fees::CLASSES)
        .find(|own| is_bare(text.strip_suffix(['s', 'S']).unwrap_or(text), own))
}

/// A sheet that has the usual word too means something else by the other.
fn respell_ours(rows: &mut [Tariff], account: Account) {
    let keys = BTreeSet::from_iter(rows.iter().map(Tariff::key));
    for row in rows {
        let Some(place) = row.conditions.iter().position(|own| is_class(&own.0)) else { continue };
        let Some(class) = our_class(&row.conditions[place].1) else { continue };
        let mut plain = row.clone();
        let written = std::mem::replace(&mut plain.conditions[place].1, class.into());
        if !keys.contains(&plain.key()) {
            account.say(format!("{} is the class {}", quote(&written), quote(class)));
            *row = plain;
        }
    }
}

/// Whether it is a word for anything, under a heading whose values are well known and have no such word.
fn is_anything((name, word): &Cell) -> bool {
    (is_implied(name) || is_among(OF_ROADS, name)) && is_among(ANYTHING, word)
}

/// Where the sheet has the same row without it, the word is a value. But to cross anything is then to cross something.
fn drop_words_for_anything(rows: &mut [Tariff], account: Account) {
    let keys = BTreeSet::from_iter(rows.iter().map(Tariff::key));
    for row in rows {
        let (cells, conditions): (Vec<_>, _) = row.conditions.iter().cloned().partition(is_anything);
        let rest = Tariff { conditions, ..*row };
        if keys.contains(&rest.key()) {
            let crossings = row.conditions.iter_mut().filter(|cell| cell.0 == CROSSES && is_anything(cell));
            crossings.for_each(|cell| cell.1 = "yes".into());
            continue;
        }
        for (name, word) in cells {
            account.say(format!("{} under {} matches anything", quote(&word), quote(&name)));
        }
        *row = rest;
    }
}

/// The cells that ask something of a drop or a fee, which have no attributes.
fn idle_cells(rows: &[Tariff], kinds: Kinds) -> HashSet<Cell> {
    let is_kind = |cell: &Cell| says(cell, DROP, kinds) || kinds == Some(&cell.0);
    let rows = rows.iter().filter(|row| row.names(DROP, kinds) || Fees::place_of(row, kinds).is_some());
    let cells = rows.filter(|row| !row.names(EXISTING, kinds)).flat_map(|row| &row.conditions);
    cells.filter(|cell| looks_blank(&cell.1) || !(is_implied(&cell.0) || is_kind(cell))).cloned().collect()
}

/// Takes out the words that can only be blanks. A program writes all its blanks alike, so it wrote none in the columns
/// `with_any` of the usual ones.
pub fn drop_sure_ones(rows: &mut [Tariff], kinds: Kinds, with_any: &HashSet<&str>, account: Account) {
    respell_ours(rows, account);
    drop_words_for_anything(rows, account);
    let (cells, idle) = (|| rows.iter().flat_map(|row| &row.conditions), idle_cells(rows, kinds));
    // No class is called so.
    let shown: HashSet<_> =
        cells().filter(|cell| is_class(&cell.0)).chain(&idle).map(|cell| &cell.1).collect();
    let is_name =
        |word: &str| word.starts_with(char::is_uppercase) && !is_blank(word) && yes_or_no(word).is_none();
    let with_names: HashSet<_> = cells().filter(|cell| is_name(&cell.1)).map(|cell| &cell.0).collect();
    let may_be_value = |(name, word): &Cell| match &**word {
        // Naples or North America, but only among other names, and not of surfaces or the like.
        "NA" => with_names.contains(name) && !is_among(OF_ROADS, name),
        _ => word.chars().all(char::is_alphabetic) && !is_bare(word, "null"),
    };
    let is_sure = |cell: &&Cell| {
        let is_the_sheets = !with_any.contains(&*cell.0) && (shown.contains(&cell.1) || !may_be_value(cell));
        looks_blank(&cell.1) && (is_the_sheets || idle.contains(*cell))
    };
    let sure = BTreeSet::from_iter(cells().filter(is_sure).cloned());
    for row in rows {
        let is_idle = row.names(DROP, kinds) || Fees::place_of(row, kinds).is_some();
        row.conditions.retain(|cell| !sure.contains(cell) || (!is_idle && with_any.contains(&*cell.0)));
    }
    for (name, word) in sure.iter().filter(|cell| !with_any.contains(&*cell.0)) {
        account.say(format!("{} under {} is a blank, and matches anything", quote(word), quote(name)));
    }
}
