//! Rows of named cells, whichever format they came in, and errors that point at one cell.
//!
//! Nothing is guessed here. A row that cannot be read for sure fails the import, since a plan without it would still be
//! called optimal (rule 12).

mod binding;
mod features;
mod flags;
mod numbers;
mod rivals;
mod rows;

pub use super::sheet::decimal_mark::DecimalMark;
pub use super::sheet::renames::Renames;
pub use flags::yes_or_no;
pub use numbers::Numbers;
pub use rivals::Rival;
pub use rows::{Cell, Row, Table};

use super::dates::Day;
use super::gis::{self, Crs, Dataset, Format, Purpose, Reader, is_same_word};
use super::given::Given;
use super::schema::Schema;
use super::sheet::columns::{Column, Form, ID, LATITUDE, LONGITUDE, X, Y};
use super::sheet::{Expected, Sheet, without_zero};
use super::word::is_null;
use crate::ImportError;
use rayon::prelude::*;
use std::borrow::Cow;

/// What a file may leave unsaid.
#[derive(Clone, Default)]
pub struct Hints {
    /// For files that do not name their own.
    pub crs: Option<Given<Crs>>,
    /// For numbers such as `1,200`, in a column that does not show what it means.
    pub decimal_mark: Option<Given<DecimalMark>>,
    pub columns: Renames,
    /// Which cable is built, which lines are roads, and which sites are to be served. Each is `HEADING=VALUE`,
    /// `HEADING!=VALUE` or `all`, or a status of cable.
    pub built: Vec<String>,
    pub dig: Vec<String>,
    pub serve: Vec<String>,
    /// The rows of tariffs that mean what they say, or `all`.
    pub as_written: Vec<String>,
    /// What dates in the files are held against. Without it, today.
    pub as_of: Option<Day>,
}

impl<'a> Table<'a> {
    /// The `form` picks a workbook's sheet, and the `purpose` a GIS file's layer.
    pub fn read(
        dataset: &Dataset<'a>,
        form: Form,
        purpose: Purpose,
        hints: &'a Hints,
        reader: Reader<'a>,
    ) -> Result<Self, ImportError> {
        let (bytes, budget, account) = (dataset.file.bytes, reader.budget, reader.account(dataset.file));
        let (reader, expected) = (
            Reader { shares: true, flag: Some(form.name), ..reader },
            Expected { form, renames: &hints.columns, flag: form.name },
        );
        let mut table = Self { layer: dataset.layer, ..Self::empty(account, hints.decimal_mark.as_ref()) };
        let for_file =
            |has: &dyn Fn(&str) -> bool| hints.columns.for_file(|own| !reader.has_fellows || has(own));
        let is_it = |wanted: &str, own: &str| {
            is_same_word(wanted, own) || binding::is_respelt(wanted, &own.to_lowercase())
        };
        if !gis::is_sheet(bytes, budget)? {
            let (is_osm, all) = (Format::of(bytes) == Some(Format::Osm), reader.read(dataset, purpose)?);
            let renames = for_file(&|heading| {
                let is_filled =
                    |(name, text): (&str, Cow<str>)| is_it(heading, name) && !text.trim().is_empty();
                all.par_iter().any(|own| own.attributes.fields().texts().any(is_filled))
            });
            features::fill(all, is_osm, Expected { renames: &renames, ..expected }, budget, &mut table)?;
            table.make_ids_whole();
            return Ok(Self { renames, ..table });
        }
        let sheet = Sheet::read(account, bytes, dataset.layer, expected, budget)?;
        let renames = for_file(&|heading| sheet.headings.iter().any(|own| is_it(heading, own)));
        let expected = Expected { renames: &renames, ..expected };
        table.heading_row = Some(sheet.heading_row);
        table.usual_mark = sheet.has_commas.then_some(DecimalMark::Point);
        // Sites go by their coordinates, unless their shapes are named, or are known to be their outlines.
        let is_there = |name: &str| sheet.headings.iter().any(|own| own == name);
        let has = |axis: &Column| hints.columns.all(axis[0]).chain(axis.iter().copied()).any(is_there);
        let headings = Vec::from_iter(sheet.headings.iter().map(String::as_str));
        let has_places = purpose == Purpose::Sites
            && [[LATITUDE, LONGITUDE], [X, Y]].iter().any(|pair| pair.iter().all(has))
            && !hints.columns.all("shape").any(is_there)
            && !Schema::of(purpose, &headings, |_, _| false).is_some_and(|own| own.goes_by_shape);
        match if has_places { None } else { reader.sheet(dataset, &sheet, purpose)? } {
            Some(contents) => features::fill(contents.features, false, expected, budget, &mut table)?,
            None => {
                let rows = sheet.rows.into_par_iter().map(|row| Row {
                    number: row.number,
                    cells: row.cells,
                    ..Row::default()
                });
                account.declare(purpose, dataset.layer, sheet.headings.iter());
                (table.headings, table.rows) = (sheet.headings, rows.collect());
                table.may_be_cut_short = sheet.may_be_cut_short;
                table.bind(expected)?;
            }
        }
        table.titles = sheet.titles;
        table.make_ids_whole();
        Ok(Self { renames, ..table })
    }

    /// For a column of numbers or flags. A program writes all its blanks alike, so beside an empty cell `NA` is something else.
    pub fn empty_nulls(&mut self, column: Column) {
        for place in self.places_of(column).to_vec() {
            if self.rows.par_iter().all(|row| !row.text(place).is_empty()) {
                let cells = self.rows.par_iter_mut().filter_map(|row| row.cells.get_mut(place));
                cells.filter(|cell| is_null(cell.text.trim())).for_each(|cell| cell.text.clear());
            }
        }
    }

    /// As they were before pandas wrote them. Beside `1.1`, `1.0` is an id of its own.
    fn make_ids_whole(&mut self) {
        let Some(&ids) = self.places_of(ID).first() else { return };
        if self.rows.iter().map(|row| row.text(ids)).all(|id| id.is_empty() || without_zero(id).is_some()) {
            for cell in self.rows.iter_mut().filter_map(|row| row.cells.get_mut(ids)) {
                cell.text = without_zero(cell.text.trim()).unwrap_or_default().to_owned();
            }
        }
    }
}
