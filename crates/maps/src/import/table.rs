//! Rows of named cells, whichever format they came in, and errors that point at one cell.

use super::{features, sheet};
use crate::Budget;
use crate::earth::Position;
use crate::error::{ImportError, quote};
use crate::gis::{BYTE_ORDER_MARK, Dataset, Format, Shape, Source};

/// A column's name, then the other headings that it is known by.
pub type Column = &'static [&'static str];

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Dialect {
    Csv,
    /// With no decimal comma in sight.
    SemicolonCsv,
    /// Spreadsheets write semicolons between cells where the comma is the decimal mark.
    DecimalCommaCsv,
    Features,
}

pub struct Table<'a> {
    pub file: &'a str,
    pub dialect: Dialect,
    /// In lower case.
    pub headings: Vec<String>,
    pub rows: Vec<Row>,
}

pub struct Row {
    /// As a spreadsheet shows it, where the headings are row 1. Features count from 1.
    pub number: usize,
    pub cells: Vec<String>,
    /// A feature's line. It is empty in a CSV file.
    pub line: Vec<Position>,
    /// Why it cannot be read. Its cells are then the best guess.
    pub fault: Option<ImportError>,
}

pub struct Cell<'a> {
    table: &'a Table<'a>,
    row: usize,
    heading: &'a str,
    /// Empty if the row or the table lacks the column.
    pub text: &'a str,
}

impl<'a> Table<'a> {
    /// Of a GIS file, only the features of this shape are read.
    pub fn read(dataset: &Dataset<'a>, shape: Shape, budget: &Budget) -> Result<Self, ImportError> {
        if Format::of(dataset.file.bytes).is_some() {
            features::read(dataset, shape, budget)
        } else {
            Self::sheet(dataset.file, budget)
        }
    }

    pub fn sheet(source: Source<'a>, budget: &Budget) -> Result<Self, ImportError> {
        let count = |marks: &[u8]| source.bytes.iter().filter(|byte| marks.contains(byte)).count();
        budget.spend(6 * source.bytes.len() + 64 * count(b",;\t") + 500 * count(b"\n").max(count(b"\r")))?;
        sheet::read(Source {
            bytes: source.bytes.strip_prefix(BYTE_ORDER_MARK).unwrap_or(source.bytes),
            ..source
        })
    }

    fn find(&self, column: Column) -> Option<usize> {
        column.iter().find_map(|name| self.headings.iter().position(|heading| heading == name))
    }

    pub fn has(&self, column: Column) -> bool {
        self.find(column).is_some()
    }

    pub fn refuse_bad_rows(mut self) -> Result<Self, ImportError> {
        self.rows.iter_mut().find_map(|row| row.fault.take()).map_or(Ok(self), Err)
    }

    /// A feature that lacks a property is caught at its cell instead.
    pub fn require(&self, columns: &[Column]) -> Result<(), ImportError> {
        match columns.iter().find(|column| self.dialect != Dialect::Features && !self.has(column)) {
            Some(column) => {
                let found = quote(&self.headings.join(","));
                Err(self.fault(1, column[0], &format!("there is no such heading, only {found}")))
            }
            None => Ok(()),
        }
    }

    pub fn cell(&'a self, row: &'a Row, column: Column) -> Cell<'a> {
        let index = self.find(column);
        Cell {
            table: self,
            row: row.number,
            heading: index.map_or(column[0], |index| &self.headings[index]),
            text: index.and_then(|index| row.cells.get(index)).map_or("", |text| text.trim()),
        }
    }

    pub fn row_name(&self, row: usize) -> String {
        format!("{} {row}", if self.dialect == Dialect::Features { "feature" } else { "row" })
    }

    pub fn fault(&self, row: usize, heading: &str, fault: &str) -> ImportError {
        let column = if self.dialect == Dialect::Features { "property" } else { "column" };
        ImportError(format!("{}: {}, {column} {}: {fault}", self.file, self.row_name(row), quote(heading)))
    }
}

impl Cell<'_> {
    pub fn fault(&self, fault: &str) -> ImportError {
        self.table.fault(self.row, self.heading, fault)
    }

    pub fn expected(&self, what: &str) -> ImportError {
        let found = if self.text.is_empty() { "nothing".into() } else { quote(self.text) };
        self.fault(&format!("expected {what}, found {found}"))
    }

    /// The text with a point as its decimal mark.
    pub fn number(&self) -> Result<String, ImportError> {
        match self.table.dialect {
            // There `1.250` may mean 1250, and a guess would be a wrong plan.
            Dialect::DecimalCommaCsv if self.text.contains('.') => {
                Err(self.expected("a decimal comma and no point, like the file's other numbers"))
            }
            Dialect::DecimalCommaCsv => Ok(self.text.replace(',', ".")),
            Dialect::Csv | Dialect::SemicolonCsv | Dialect::Features => Ok(self.text.to_owned()),
        }
    }
}
