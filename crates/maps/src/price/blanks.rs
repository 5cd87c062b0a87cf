//! Words such as `NA` or `any` in a sheet of tariffs. As a blank one matches anything, and as a value only the roads that have it.
//!
//! Where the sheet does not show which is meant, every line is priced both ways, and the import fails if the two differ.

use super::barriers::Barrier;
use super::doubts::OF_ROADS;
use super::fees::Fees;
use super::phrases;
use super::row::{CROSSES, DROP, EXISTING, Kinds, Tariff, is_class, is_implied, says};
use super::tariffs::{Doubt, MOST_ROWS, OtherReading, Tariffs};
use crate::error::quote;
use crate::hashing::HashSet;
use crate::read::ledger::Account;
use crate::read::table::yes_or_no;
use crate::read::word::{is_among, is_bare, is_blank};
use std::collections::BTreeSet;

/// As people write `*`.
const ANYTHING: &str = "any all anything everything whatever alle alles beliebig egal jede tous tout toutes todos todas todo \
    cualquier cualquiera qualquer tutti tutte qualsiasi alla kaikki wszystkie dowolna dowolny všechny vše minden toate tümü \
    hepsi все любой любое";
/// And the same, beside rows that say more. Roads do have these.
const THE_REST: &str = "other others default else rest otherwise sonstige andere übrige autre autres otro otros outros altro \
    altri overige övriga muu muut inne ostatní";

/// A heading, and a word under it.
type Cell = (String, String);

/// The columns in which a sheet says "anything" in the usual ways. A program writes all its blanks alike.
pub struct Usual<'a> {
    pub with_any: HashSet<&'a str>,
    pub with_empty: HashSet<&'a str>,
}

/// No program writes a blank as `none` or `NAT`, and roads do have those.
fn looks_blank(word: &str) -> bool {
    is_blank(word) && word != "none" && !is_bare(word, "nat")
}

pub fn may_be_any(word: &str) -> bool {
    is_among(ANYTHING, word) || is_among(THE_REST, word)
}

/// As `all other roads` is, `any surface`, or the wildcard of SQL or of a regular expression.
fn is_a_phrase_for_any((name, text): &Cell) -> bool {
    let is_idle = |word: &str| {
        let word = word.to_lowercase();
        phrases::is_filler(&word) || word == "the" || word.starts_with(&**name)
    };
    ["%", ".*"].contains(&&**text)
        || (phrases::words(text).any(may_be_any)
            && phrases::words(text).all(|own| may_be_any(own) || is_idle(own)))
}

/// Whether it is a word for anything, under a heading whose values are well known and have no such word.
fn is_anything((name, word): &Cell) -> bool {
    let is_closed =
        is_implied(name) || (OF_ROADS.contains(&&**name) && !["access", "toll"].contains(&&**name));
    is_closed && is_among(ANYTHING, word)
}

/// In whatever language, a sheet with no `*` has a row for all the rest, which has one word in every column.
fn words_of_the_last_resort(rows: &[Tariff], usual: &Usual) -> HashSet<String> {
    let word = |row: &Tariff| {
        let [(_, word), _, ..] = &row.conditions[..] else { return None };
        let is_it = |cell: &Cell| cell.1 == *word && !usual.with_any.contains(&*cell.0);
        // Overture has that for a class and for a surface.
        let is_word = word.chars().all(char::is_alphabetic) && yes_or_no(word).is_none() && word != "unknown";
        (is_word && row.conditions.iter().all(is_it)).then(|| word.to_lowercase())
    };
    rows.iter().filter_map(word).collect()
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

/// Takes out the words that can only be blanks.
pub fn drop_sure_ones(rows: &mut [Tariff], kinds: Kinds, usual: &Usual, account: Account) {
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
        "NA" => with_names.contains(name) && !OF_ROADS.contains(&&**name),
        _ => word.chars().all(char::is_alphabetic) && !is_bare(word, "null"),
    };
    let is_sure = |cell: &&Cell| {
        let is_the_sheets =
            !usual.with_any.contains(&*cell.0) && (shown.contains(&cell.1) || !may_be_value(cell));
        looks_blank(&cell.1) && (is_the_sheets || idle.contains(*cell))
    };
    let sure = BTreeSet::from_iter(cells().filter(is_sure).cloned());
    for row in rows {
        let is_idle = row.names(DROP, kinds) || Fees::place_of(row, kinds).is_some();
        row.conditions.retain(|cell| !sure.contains(cell) || (!is_idle && usual.with_any.contains(&*cell.0)));
    }
    for (name, word) in sure.iter().filter(|cell| !usual.with_any.contains(&*cell.0)) {
        account.say(format!("{} under {} is a blank, and matches anything", quote(word), quote(name)));
    }
}

impl Tariffs {
    /// A word is a value where the sheet has the same row without it.
    pub(super) fn other_reading(&self, usual: &Usual) -> Option<Box<OtherReading>> {
        let idle = idle_cells(&self.rows, self.kinds.as_deref());
        let last_resort = words_of_the_last_resort(&self.rows, usual);
        let may_be_any = |cell: &Cell| {
            may_be_any(&cell.1) || is_a_phrase_for_any(cell) || last_resort.contains(&cell.1.to_lowercase())
        };
        let is_doubtful = |cell: &Cell| looks_blank(&cell.1) || idle.contains(cell) || may_be_any(cell);
        let keys = BTreeSet::from_iter(self.rows.iter().map(Tariff::key));
        let (mut tariffs, mut doubts) = (self.clone(), Vec::new());
        for row in &mut tariffs.rows {
            let (cells, conditions): (Vec<_>, _) = row.conditions.iter().cloned().partition(is_doubtful);
            let rest = Tariff { conditions, ..*row };
            if !keys.contains(&rest.key()) {
                doubts.extend(cells.into_iter().map(|cell| Doubt {
                    row: row.row,
                    is_value_if_met: usual.with_empty.contains(&*cell.0) || may_be_any(&cell),
                    is_phrase: false,
                    cell,
                }));
                *row = rest;
            }
        }
        let mut meant = Vec::new();
        for row in &tariffs.rows {
            let mut readings = vec![row.clone()];
            for (place, cell) in row.conditions.iter().enumerate().filter(|own| !is_doubtful(own.1)) {
                let meanings = phrases::meanings(cell);
                let with = |(row, value): (&Tariff, &String)| {
                    let mut row = row.clone();
                    row.conditions[place].1.clone_from(value);
                    row
                };
                let pairs = readings.iter().flat_map(|row| meanings.iter().map(move |value| (row, value)));
                let room = MOST_ROWS.saturating_sub(meant.len() + readings.len());
                readings.extend(Vec::from_iter(pairs.take(room).map(with)));
                let doubt =
                    || Doubt { row: row.row, cell: cell.clone(), is_value_if_met: true, is_phrase: true };
                doubts.extend((!meanings.is_empty()).then(doubt));
            }
            // Beside a row for one of its items, a list is for the roads that have all of it.
            if !readings[1..].iter().any(|own| keys.contains(&own.key())) {
                meant.extend(readings.into_iter().skip(1));
            }
        }
        tariffs.rows.extend(meant);
        tariffs.rows.sort_by_key(|row| row.row);
        tariffs.sort();
        (!doubts.is_empty()).then(|| Box::new(OtherReading { tariffs, doubts }))
    }

    /// Once all roads and cables have their prices.
    pub(super) fn require_one_reading(&self, barriers: &[Barrier]) -> Result<(), String> {
        let Some(other) = &self.other else { return Ok(()) };
        // Drops are counted when they are made.
        let trial = self.clone();
        let kinds = BTreeSet::from_iter(barriers.iter().map(|(kind, _)| Some(&**kind)).chain([None]));
        kinds.into_iter().for_each(|kind| _ = trial.of_drops(kind));
        let tally = trial.tally.read();
        let met: HashSet<_> = tally.priced.iter().flat_map(|&place| &self.rows[place].conditions).collect();
        let is_open = |own: &&Doubt| {
            tally.disputed.contains(&own.row) && !(own.is_value_if_met && met.contains(&own.cell))
        };
        match other.doubts.iter().filter(is_open).min_by_key(|own| own.row) {
            Some(Doubt { row, cell: (name, word), is_phrase: true, .. }) => Err(format!(
                "row {row}, column {}: no road here has {}, but it may stand for what some have, or for `drop`, and the prices \
                 differ. Give each value a row of its own, spelt as the map has it",
                quote(name),
                quote(word)
            )),
            Some(Doubt { row, cell: (name, word), .. }) => Err(format!(
                "row {row}, column {}: {} may be a value, or a blank that matches anything, and the prices differ. For a blank, \
                 write `*`. For a value, add the same row with `*` there, and the price of the others",
                quote(name),
                quote(word)
            )),
            None => Ok(()),
        }
    }
}
