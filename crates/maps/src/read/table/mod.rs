//! Rows of named cells, whichever format they came in, and errors that point at one cell.
//!
//! Nothing is guessed here. A row that cannot be read for sure fails the import, since a plan without it would still be
//! called optimal (rule 12).

mod decimal_mark;
mod features;
mod flags;
mod numbers;
mod renames;
mod rivals;
mod rows;

pub use decimal_mark::DecimalMark;
pub use flags::yes_or_no;
pub use numbers::Numbers;
pub use renames::Renames;
pub use rivals::Rival;
pub use rows::{Row, Table};

use super::gis::{self, Crs, Dataset, Format, Purpose, Reader};
use super::sheet::Sheet;
use super::sheet::columns::{FROM, LATITUDE, SOURCE, TARGET, X};
use crate::{Budget, ImportError};

/// What a file may leave unsaid.
#[derive(Clone, Default)]
pub struct Hints {
    /// For files that do not name their own.
    pub crs: Option<Crs>,
    /// For numbers such as `1,200`, in a column that does not show what it means.
    pub decimal_mark: Option<DecimalMark>,
    pub columns: Renames,
}

impl<'a> Table<'a> {
    /// `name` picks a workbook's sheet, and `purpose` a GIS file's layer.
    pub fn read(
        dataset: &Dataset<'a>,
        name: &str,
        purpose: Purpose,
        hints: &Hints,
        budget: &Budget,
    ) -> Result<Self, ImportError> {
        let mut table = Self {
            file: dataset.file.name,
            is_layer: false,
            heading_row: None,
            headings: Vec::new(),
            other_headings: Vec::new(),
            rows: Vec::new(),
            stray: None,
            may_be_cut_short: false,
            has_rival_ids: false,
            notes: Vec::new(),
            given_mark: hints.decimal_mark,
            usual_mark: None,
        };
        let (reader, bytes) = (Reader { crs: hints.crs.as_ref(), budget }, dataset.file.bytes);
        // Existing cable is often a plan, or is drawn, and then has no such columns.
        let (renames, must) = (hints.columns.of(name), (name != "existing").then_some(table.file));
        if !gis::is_sheet(bytes, budget)? {
            let is_osm = Format::of(bytes) == Some(Format::Osm);
            let mut contents = reader.layer(dataset, purpose)?;
            let has = |name: &str| {
                contents.features.iter().any(|own| own.attributes.fields().text(&[name]).is_some())
            };
            renames.that_fit(has, must)?.in_layer(&mut contents.features);
            features::fill(contents, is_osm, purpose, budget, &mut table)?;
            return Ok(table);
        }
        let mut sheet = Sheet::read(table.file, bytes, dataset.layer, name, budget)?;
        renames.that_fit(|name| sheet.headings.iter().any(|own| own == name), must)?.in_sheet(&mut sheet);
        table.heading_row = Some(sheet.heading_row);
        let usual_mark = sheet.has_commas.then_some(DecimalMark::Point);
        match shapes(&sheet, purpose, reader)? {
            Some(contents) => features::fill(contents, false, purpose, budget, &mut table)?,
            None => {
                let rows = sheet.rows.into_iter().map(|row| Row {
                    number: row.number,
                    cells: row.cells,
                    ..Row::default()
                });
                (table.headings, table.rows) = (sheet.headings, rows.collect());
                (table.notes, table.may_be_cut_short) = (sheet.notes, sheet.may_be_cut_short);
            }
        }
        Ok(Self { usual_mark, ..table })
    }
}

/// `None` if it has none, or has no need of them. Sites go by their coordinates, and routes that name their ends can do without.
fn shapes(sheet: &Sheet, purpose: Purpose, reader: Reader) -> Result<Option<gis::Contents>, ImportError> {
    let has = |column| sheet.find(column).is_some();
    if (purpose == Purpose::Sites && (has(LATITUDE) || has(X))) || gis::column_of_shapes(sheet) == Ok(None) {
        return Ok(None);
    }
    let contents = reader.sheet(sheet, purpose);
    let is_whole = contents.as_ref().is_ok_and(|all| all.features.iter().all(|own| own.geometry.is_ok()));
    let names_ends = purpose != Purpose::Sites && (has(FROM) || (has(SOURCE) && has(TARGET)));
    if names_ends && !is_whole { Ok(None) } else { contents.map(Some) }
}
