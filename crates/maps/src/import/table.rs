//! Rows of named cells, whichever format they came in, and errors that point at one cell.

use super::features::{self, Shape};
use super::{Source, sheet};
use crate::earth::Position;

const BYTE_ORDER_MARK: &[u8] = b"\xEF\xBB\xBF";
/// An error quotes no more of a cell than this.
const QUOTED_LETTERS: usize = 40;

/// Names the file, the row and the column, or the feature and the property.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct ImportError(pub(super) String);

/// A column's name, then the other headings that it is known by.
pub type Column = &'static [&'static str];

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Dialect {
    Csv,
    /// With no decimal comma in sight.
    SemicolonCsv,
    /// Spreadsheets write semicolons between cells where the comma is the decimal mark.
    DecimalCommaCsv,
    GeoJson,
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
}

pub struct Cell<'a> {
    table: &'a Table<'a>,
    row: usize,
    heading: &'a str,
    /// Empty if the row or the table lacks the column.
    pub text: &'a str,
}

impl<'a> Table<'a> {
    /// Of a GeoJSON file, only the features of this shape are read.
    pub fn read(source: Source<'a>, shape: Shape) -> Result<Self, ImportError> {
        let bytes = source.bytes.strip_prefix(BYTE_ORDER_MARK).unwrap_or(source.bytes);
        let source = Source { bytes, ..source };
        if bytes.trim_ascii_start().starts_with(b"{") {
            features::read(source, shape)
        } else {
            sheet::read(source)
        }
    }

    fn find(&self, column: Column) -> Option<usize> {
        column.iter().find_map(|name| self.headings.iter().position(|heading| heading == name))
    }

    pub fn has(&self, column: Column) -> bool {
        self.find(column).is_some()
    }

    /// A feature that lacks a property is caught at its cell instead.
    pub fn require(&self, columns: &[Column]) -> Result<(), ImportError> {
        match columns.iter().find(|column| self.dialect != Dialect::GeoJson && !self.has(column)) {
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
        format!("{} {row}", if self.dialect == Dialect::GeoJson { "feature" } else { "row" })
    }

    pub fn fault(&self, row: usize, heading: &str, fault: &str) -> ImportError {
        let column = if self.dialect == Dialect::GeoJson { "property" } else { "column" };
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
            Dialect::Csv | Dialect::SemicolonCsv | Dialect::GeoJson => Ok(self.text.to_owned()),
        }
    }
}

pub fn quote(text: &str) -> String {
    let letters = text.chars().map(|letter| if letter.is_control() { ' ' } else { letter });
    format!("`{}`", letters.take(QUOTED_LETTERS).collect::<String>())
}
