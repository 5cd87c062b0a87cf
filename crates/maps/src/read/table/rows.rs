//! Cells by the names of their columns, and errors that point at one.

use super::flags::yes_or_no;
use crate::ImportError;
use crate::error::{all_or_faults, first_few, quote};
use crate::parallel::in_order;
use crate::read::gis::{Attributes, Fields, Geometry};
use crate::read::given::Given;
use crate::read::ledger::Account;
use crate::read::sheet::columns::{Column, PRICE, TARIFF_CLASS};
use crate::read::sheet::decimal_mark::DecimalMark;
use crate::read::sheet::renames::Renames;
use crate::read::sheet::{CUT_SHORT, Line, NOT_WORKED_OUT, Value, WORK_IT_OUT, is_amount, no_title};
use rayon::prelude::*;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

pub struct Table<'a> {
    pub file: &'a str,
    /// The layer or the sheet that the user picked.
    pub layer: Option<&'a str>,
    /// Whether its rows are the features of a layer.
    pub is_layer: bool,
    /// Only a sheet has one. With a column of shapes, a sheet is a layer too.
    pub(super) heading_row: Option<usize>,
    /// In lower case.
    pub headings: Vec<String>,
    /// A layer's attributes that have no cells.
    pub(super) other_headings: Vec<String>,
    pub rows: Vec<Row>,
    /// Each column that is read, and the places of its cells. The first that is filled counts.
    pub(super) bound: Vec<(&'static str, Vec<usize>)>,
    /// The rows above a sheet's headings.
    pub(super) titles: Vec<Line>,
    /// Whether a reference to an id could mean either of two features.
    pub has_rival_ids: bool,
    /// Whether its last row has fewer cells than others, and no line ending.
    pub(super) may_be_cut_short: bool,
    pub account: Account<'a>,
    /// The headings that the user has named, as far as they are for this file.
    pub renames: Renames,
    /// What the user says that it is, and what the kind of file suggests.
    pub(super) given_mark: Option<&'a Given<DecimalMark>>,
    pub(super) usual_mark: Option<DecimalMark>,
    /// Whether the places that it goes with have decimal commas.
    pub(super) is_beside_commas: bool,
}

#[derive(Default)]
pub struct Row {
    /// As a spreadsheet shows it. Features count from 1.
    pub number: usize,
    pub cells: Vec<Value>,
    /// Only a feature has these.
    pub geometry: Option<Geometry>,
    pub attributes: Option<Attributes>,
    pub folders: Option<Arc<Vec<String>>>,
}

impl Row {
    pub fn folders(&self) -> &[String] {
        self.folders.as_deref().map_or(&[], |names| names)
    }

    pub fn text(&self, place: usize) -> &str {
        self.cells.get(place).map_or("", |cell| cell.text.trim())
    }
}

pub struct Cell<'a> {
    table: &'a Table<'a>,
    row: usize,
    heading: &'a str,
    /// Empty if the row or the table lacks the column.
    pub text: &'a str,
    pub(super) is_number: bool,
}

impl<'a> Table<'a> {
    pub(super) fn empty(account: Account<'a>, given_mark: Option<&'a Given<DecimalMark>>) -> Self {
        Self {
            file: account.file,
            layer: None,
            is_layer: false,
            heading_row: None,
            headings: Vec::new(),
            other_headings: Vec::new(),
            rows: Vec::new(),
            bound: Vec::new(),
            titles: Vec::new(),
            has_rival_ids: false,
            may_be_cut_short: false,
            account,
            renames: Renames::default(),
            given_mark,
            usual_mark: None,
            is_beside_commas: false,
        }
    }

    pub(super) fn places_of(&self, column: Column) -> &[usize] {
        self.bound.iter().find(|(name, _)| *name == column[0]).map_or(&[], |(_, places)| places)
    }

    pub fn is_bound(&self, place: usize) -> bool {
        self.bound.iter().any(|(_, places)| places.contains(&place))
    }

    pub fn binds(&self, heading: &str) -> bool {
        self.headings.iter().position(|own| own == heading).is_some_and(|place| self.is_bound(place))
    }

    pub fn has(&self, column: Column) -> bool {
        !self.places_of(column).is_empty()
    }

    pub fn is_sheet(&self) -> bool {
        self.heading_row.is_some()
    }

    pub fn all_headings(&self) -> impl Iterator<Item = &str> {
        self.headings.iter().chain(&self.other_headings).map(String::as_str)
    }

    pub fn has_heading(&self, name: &str) -> bool {
        self.all_headings().any(|own| own == name)
    }

    /// `None` if this row's id is only its number. Else whether it is in a column, and not its feature's own.
    pub fn has_id_in_column(&self, row: &Row, column: Column) -> Option<bool> {
        let &place = self.places_of(column).iter().find(|&&place| !row.text(place).is_empty())?;
        Some(place < self.headings.len()).filter(|&own| own || !row.cells[place].is_number)
    }

    /// What the file calls it.
    pub fn heading(&self, column: Column) -> Option<&str> {
        self.headings.get(*self.places_of(column).first()?).map(String::as_str)
    }

    /// All that a row has.
    pub fn fields(&self, row: &Row) -> Fields {
        let cells = self.headings.iter().zip(0..).map(|(heading, place)| (heading, row.text(place)));
        let of_sheet = || {
            let cells = cells.filter(|(_, text)| !text.is_empty());
            let room = Fields::with_room_for(cells.clone().map(|(name, text)| name.len() + text.len()));
            cells.fold(room, |all, (name, text)| all.with_text(name, text))
        };
        row.attributes.as_ref().map_or_else(of_sheet, Attributes::fields)
    }

    /// Fails if a row above the headings has cells in these columns that each pass for a value.
    pub fn refuse_titles(
        &self,
        columns: [Column; 2],
        is_value: impl Fn(&str) -> bool,
    ) -> Result<(), ImportError> {
        let fits = |row: &&Line| {
            columns.iter().all(|column| self.places_of(column).iter().any(|&place| is_value(row.text(place))))
        };
        match self.titles.iter().find(fits).zip(self.heading_row) {
            Some((row, headings)) => Err(ImportError::in_file(self.file, no_title(row.number, headings))),
            None => Ok(()),
        }
    }

    /// Each row above the headings that reads like a tariff: its class, and the fault if it is one.
    pub fn priced_titles(&self) -> Vec<(String, String)> {
        let class = self.headings.iter().position(|own| TARIFF_CLASS.contains(&&**own));
        let priced = |row: &Line| {
            let class = row.text(class?).to_lowercase();
            let has_price = self.places_of(PRICE).iter().any(|&place| is_amount(row.text(place)));
            (has_price && !class.is_empty()).then_some((class, no_title(row.number, self.heading_row?)))
        };
        self.titles.iter().filter_map(priced).collect()
    }

    /// A feature that lacks a property is caught at its cell instead.
    pub fn require(&self, columns: &[Column]) -> Result<(), ImportError> {
        match columns.iter().find(|column| !self.is_layer && !self.has(column)) {
            Some(column) => {
                let (found, name) = (quote(&self.headings.join(",")), column[0]);
                let advice = self
                    .account
                    .advise(format!("name it as --column {name}=HEADING"), "give a column that heading");
                Err(self.fault(
                    self.heading_row.unwrap_or(1),
                    column[0],
                    &format!("there is no such heading, only {found}; {advice}"),
                ))
            }
            None => Ok(()),
        }
    }

    /// Names the columns that are not read, since one may be a misspelling. `others` are read elsewhere.
    pub fn say_unread(&self, others: &[&str]) {
        let unread = (0..self.headings.len()).filter(|&place| !self.is_bound(place));
        let (unheaded, headed): (Vec<_>, Vec<_>) = unread.partition(|&place| self.headings[place].is_empty());
        let headed = headed.into_iter().map(|place| &self.headings[place]).chain(&self.other_headings);
        let mut headed = Vec::from_iter(headed.filter(|heading| !others.contains(&heading.as_str())));
        // Those that begin like one that is read must not be cut off.
        headed.sort_by_key(|heading| {
            !self.bound.iter().any(|(name, _)| heading.starts_with(name.get(..3).unwrap_or(name)))
        });
        let mut is_filled = vec![false; self.headings.len()];
        for row in self
            .rows
            .iter()
            .filter(|row| !self.is_layer && (!unheaded.is_empty() || row.cells.len() > self.headings.len()))
        {
            is_filled.resize(is_filled.len().max(row.cells.len()), false);
            (0..row.cells.len()).for_each(|place| is_filled[place] |= !row.text(place).is_empty());
        }
        let unheaded = unheaded
            .iter()
            .copied()
            .chain(self.headings.len()..is_filled.len())
            .filter(|&place| is_filled[place]);
        let unheaded = unheaded.map(|place| format!("column {}, which has no heading", place + 1));
        let names = first_few(unheaded.chain(headed.into_iter().map(|heading| quote(heading))));
        if !names.is_empty() {
            self.account.say(format!("these columns change nothing in the plan: {names}"));
        }
    }

    /// In the columns that are read. As a name, an id or a class, any text would pass.
    pub fn require_values(&self, is_read: impl Fn(usize) -> bool + Sync) -> Result<(), ImportError> {
        let fault = WORK_IT_OUT;
        let check = |row: &Row| {
            let mut cells = self.headings.iter().zip(&row.cells).enumerate();
            let unknown = cells.find(|(place, (_, cell))| cell.text == NOT_WORKED_OUT && is_read(*place));
            unknown.map_or(Ok(()), |(_, (heading, _))| Err(self.fault(row.number, heading, fault)))
        };
        match self.headings.iter().position(|heading| heading == NOT_WORKED_OUT) {
            Some(column) => Err(self.fault(self.heading_row.unwrap_or(1), &(column + 1).to_string(), fault)),
            None if self.rows.par_iter().all(|row| check(row).is_ok()) => Ok(()),
            None => all_or_faults(self.rows.iter().map(check)).map(drop),
        }
    }

    /// Fails with the first few bad rows and their count, so that they can all be mended at once.
    pub fn each<T>(&self, read: impl FnMut(&Row) -> Result<T, ImportError>) -> Result<Vec<T>, ImportError> {
        self.gather(self.rows.iter().map(read))
    }

    /// The same, on all threads.
    pub fn each_at_once<T: Send + Default>(
        &self,
        read: impl Fn(&Row) -> Result<T, ImportError> + Sync,
    ) -> Result<Vec<T>, ImportError> {
        // Each goes straight to its place, unless there are faults to be listed.
        let is_sound = AtomicBool::new(true);
        let own = |row| read(row).inspect_err(|_| is_sound.store(false, Relaxed)).unwrap_or_default();
        let all = Vec::from_par_iter(self.rows.par_iter().map(own));
        if is_sound.into_inner() {
            return self.require_whole().map(|()| all);
        }
        drop(all);
        self.gather(in_order(&self.rows, read))
    }

    fn gather<T>(&self, rows: impl Iterator<Item = Result<T, ImportError>>) -> Result<Vec<T>, ImportError> {
        let all = all_or_faults(rows)?;
        self.require_whole().map(|()| all)
    }

    pub fn require_whole(&self) -> Result<(), ImportError> {
        let last = self.rows.last().filter(|_| self.may_be_cut_short);
        last.map_or(Ok(()), |row| Err(self.row_fault(row, CUT_SHORT)))
    }

    pub fn cell(&'a self, row: &'a Row, column: Column) -> Cell<'a> {
        let places = self.places_of(column);
        let index = places.iter().find(|&&place| !row.text(place).is_empty()).or(places.first()).copied();
        let value = index.and_then(|index| row.cells.get(index));
        Cell {
            table: self,
            row: row.number,
            heading: index.and_then(|index| self.headings.get(index)).map_or(column[0], |heading| heading),
            text: value.map_or("", |value| value.text.trim()),
            is_number: value.is_some_and(|value| value.is_number),
        }
    }

    pub fn row_name(&self, row: usize) -> String {
        format!("{} {row}", if self.heading_row.is_none() { "feature" } else { "row" })
    }

    pub fn fault(&self, row: usize, heading: &str, fault: &str) -> ImportError {
        let column = if self.heading_row.is_none() { "property" } else { "column" };
        ImportError(format!("{}: {}, {column} {}: {fault}", self.file, self.row_name(row), quote(heading)))
    }

    pub fn row_fault(&self, row: &Row, fault: &str) -> ImportError {
        ImportError(format!("{}: {}: {fault}", self.file, self.row_name(row.number)))
    }
}

impl Cell<'_> {
    pub(super) fn account(&self) -> Account<'_> {
        self.table.account
    }

    pub fn fault(&self, fault: &str) -> ImportError {
        self.table.fault(self.row, self.heading, fault)
    }

    pub fn expected(&self, what: &str) -> ImportError {
        let found = if self.text.is_empty() { "nothing".into() } else { quote(self.text) };
        self.fault(&format!("expected {what}, found {found}"))
    }

    /// No angle has thousands, so a comma is a decimal mark.
    pub fn degrees(&self, what: &str, limit: f64) -> Result<f64, ImportError> {
        let degrees = self
            .text
            .trim_end_matches('°')
            .replace(',', ".")
            .parse()
            .ok()
            .filter(|degrees: &f64| degrees.abs() <= limit);
        degrees.ok_or_else(|| self.expected(&format!("a {what} from -{limit} to {limit}")))
    }

    /// `None` if it is blank.
    pub fn flag(&self) -> Result<Option<bool>, ImportError> {
        let flag =
            || yes_or_no(self.text).ok_or_else(|| self.expected("1 or 0, yes or no, or true or false"));
        (!self.text.is_empty()).then(flag).transpose()
    }
}
