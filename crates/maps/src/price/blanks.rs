//! Words such as `NA` in a sheet of tariffs. As a blank one matches anything, and as a value only the roads that have it.
//!
//! Where the sheet does not show which is meant, every line is priced both ways, and the import fails if the two differ.

use super::barriers::Barrier;
use super::doubts::OF_ROADS;
use super::fees::Fees;
use super::row::{DROP, EXISTING, Kinds, Tariff, is_class, is_implied, says};
use super::tariffs::{Doubt, OtherReading, Tariffs};
use crate::error::quote;
use crate::hashing::HashSet;
use crate::read::ledger::Account;
use crate::read::table::yes_or_no;
use crate::read::word::{is_bare, is_blank};
use std::collections::BTreeSet;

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

/// The cells that ask something of a drop or a fee, which have no attributes.
fn idle_cells(rows: &[Tariff], kinds: Kinds) -> HashSet<Cell> {
    let is_kind = |cell: &Cell| says(cell, DROP, kinds) || kinds == Some(&cell.0);
    let rows = rows.iter().filter(|row| row.names(DROP, kinds) || Fees::place_of(row, kinds).is_some());
    let cells = rows.filter(|row| !row.names(EXISTING, kinds)).flat_map(|row| &row.conditions);
    cells.filter(|cell| looks_blank(&cell.1) || !(is_implied(&cell.0) || is_kind(cell))).cloned().collect()
}

/// Takes out the words that can only be blanks.
pub fn drop_sure_ones(rows: &mut [Tariff], kinds: Kinds, usual: &Usual, account: Account) {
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
        let is_doubtful = |cell: &Cell| looks_blank(&cell.1) || idle.contains(cell);
        self.rows.iter().flat_map(|row| &row.conditions).any(is_doubtful).then_some(())?;
        let keys = BTreeSet::from_iter(self.rows.iter().map(Tariff::key));
        let (mut tariffs, mut doubts) = (self.clone(), Vec::new());
        for row in &mut tariffs.rows {
            let (cells, conditions): (Vec<_>, _) = row.conditions.iter().cloned().partition(is_doubtful);
            let rest = Tariff { conditions, ..*row };
            if !keys.contains(&rest.key()) {
                doubts.extend(cells.into_iter().map(|cell| Doubt {
                    row: row.row,
                    is_beside_empty: usual.with_empty.contains(&*cell.0),
                    cell,
                }));
                *row = rest;
            }
        }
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
            tally.disputed.contains(&own.row) && !(own.is_beside_empty && met.contains(&own.cell))
        };
        match other.doubts.iter().filter(is_open).min_by_key(|own| own.row) {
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
