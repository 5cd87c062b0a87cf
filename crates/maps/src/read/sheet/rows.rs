//! Headings, and the rows beneath them.

use super::cells::{Line, Value};
use super::columns::Column;
use super::headings;
use crate::ImportError;
use crate::error::quote;

pub const CUT_SHORT: &str =
    "it has fewer cells than others and no line ending, so the file may be cut short; if not, end the line";

#[derive(Default)]
pub struct Sheet<'a> {
    pub file: &'a str,
    /// In lower case.
    pub headings: Vec<String>,
    pub heading_row: usize,
    pub rows: Vec<Line>,
    /// Whether commas stand between its cells.
    pub has_commas: bool,
    /// Whether its last row has fewer cells than others, and no line ending.
    pub may_be_cut_short: bool,
    /// What was assumed in reading it.
    pub notes: Vec<String>,
}

impl<'a> Sheet<'a> {
    pub(super) fn add_row(&mut self, number: usize, mut cells: Vec<Value>) {
        // Exports of fixed width fill up with NULs. Unseen, they would keep a tariff from its class.
        cells.iter_mut().for_each(|cell| cell.text.truncate(cell.text.trim_end_matches('\0').len()));
        self.rows.extend(Some(Line { number, cells }).filter(|line| line.filled() > 0));
    }

    /// Once all rows are there. If none has the headings that are needed, the first that is no mere title is the one to mend.
    pub(super) fn take_headings(&mut self) -> Result<(), String> {
        let widest = || self.rows.iter().take(headings::MOST_ROWS).position(|row| row.filled() > 1);
        let place = headings::find(&self.rows).or_else(widest).unwrap_or(0);
        let Some(own) = self.rows.get(place) else { return Ok(()) };
        if let Some(Line { number, .. }) = headings::stray(&self.rows, place) {
            return Err(format!(
                "row {number} reads like a row of the table, whose headings are in row {}; move it below them, or remove it",
                own.number
            ));
        }
        self.headings = own.cells.iter().map(|heading| heading.text.trim().to_lowercase()).collect();
        self.heading_row = own.number;
        self.rows.drain(..=place);
        Ok(())
    }

    pub fn find(&self, column: Column) -> Option<usize> {
        column.iter().find_map(|name| self.headings.iter().position(|heading| heading == name))
    }

    pub fn fault(&self, row: usize, heading: &str, fault: &str) -> ImportError {
        ImportError::in_file(self.file, format!("row {row}, column {}: {fault}", quote(heading)))
    }
}
