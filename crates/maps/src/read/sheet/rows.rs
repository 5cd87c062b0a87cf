//! Headings, and the rows beneath them.

use super::cells::{Line, Value};
use super::headings::{self, Expected};
use crate::ImportError;
use crate::error::{first_few, quote};
use crate::read::ledger::Account;
use crate::read::word::uncommented;
use rayon::prelude::*;

pub const CUT_SHORT: &str =
    "it has fewer cells than others and no line ending, so the file may be cut short; if not, end the line";

pub struct Sheet<'a> {
    pub file: &'a str,
    pub(super) account: Account<'a>,
    pub(super) expected: Expected<'a>,
    /// In its workbook.
    pub name: Option<String>,
    /// The rows above the headings.
    pub titles: Vec<Line>,
    /// In lower case.
    pub headings: Vec<String>,
    pub heading_row: usize,
    pub rows: Vec<Line>,
    /// Whether commas stand between its cells.
    pub has_commas: bool,
    /// Whether its last row has fewer cells than others, and no line ending.
    pub may_be_cut_short: bool,
}

impl<'a> Sheet<'a> {
    pub(super) fn add_row(&mut self, number: usize, cells: Vec<Value>) {
        self.rows.extend(tidy_row(number, cells));
    }

    /// Once all rows are there. If none has the headings that are needed, the first that is no mere title is the one to mend.
    pub(super) fn take_headings(&mut self) -> Result<(), String> {
        let widest = || self.rows.iter().take(headings::MOST_ROWS).position(|row| row.filled() > 1);
        let place = self.expected.find(&self.rows).or_else(widest).unwrap_or(0);
        let Some(own) = self.rows.get(place) else { return Ok(()) };
        if let Some(stray) = self.expected.stray(&self.rows, place) {
            return Err(no_title(stray.number, own.number));
        }
        self.headings = own.cells.iter().map(|heading| heading.text.trim().to_lowercase()).collect();
        self.heading_row = own.number;
        self.titles = self.rows.drain(..=place).take(place).collect();
        self.drop_repeated_headings();
        self.lower_headings();
        self.drop_comment_mark();
        if !self.titles.is_empty() {
            let title = |row: &Line| {
                let cells =
                    (0..row.cells.len()).map(|column| row.text(column)).filter(|text| !text.is_empty());
                format!("row {} ({})", row.number, quote(&Vec::from_iter(cells).join(",")))
            };
            let titles = first_few(self.titles.iter().map(title));
            self.account.say(format!(
                "the headings are in row {}, and this is no row of the table: {titles}",
                self.heading_row
            ));
        }
        Ok(())
    }

    /// A site's `# of floors` is only passed on, and keeps its name.
    fn drop_comment_mark(&mut self) {
        let Expected { form, renames, .. } = self.expected;
        let first = self.headings.first().filter(|own| !renames.names(own));
        let Some(bare) = first.map(|own| uncommented(own)) else { return };
        let is_read = renames.names(bare) || form.may_read(bare);
        if is_read && !self.headings.iter().any(|own| own == bare) {
            self.headings[0] = bare.into();
        }
    }

    /// Of blocks, or of files that were put together.
    fn drop_repeated_headings(&mut self) {
        let headings = &self.headings;
        let is_repeat = |row: &Line| {
            let is_same = |column| {
                row.text(column)
                    .chars()
                    .flat_map(char::to_lowercase)
                    .eq(headings.get(column).map_or("", |own| own).chars())
            };
            (0..row.cells.len().max(headings.len())).all(is_same)
        };
        if !self.rows.par_iter().any(is_repeat) {
            return;
        }
        let repeats =
            first_few(self.rows.extract_if(.., |row| is_repeat(row)).map(|row| row.number.to_string()));
        self.account.say(format!("the headings are repeated in row {repeats}"));
    }

    /// Where headings take several rows, one that is merged over them stands only in the first.
    fn lower_headings(&mut self) {
        let above = self.titles.iter().rev().zip((1..self.heading_row).rev());
        for (row, _) in above.take_while(|(row, number)| row.number == *number && row.filled() > 1) {
            let mut is_filled = vec![false; row.cells.len()];
            for line in &self.rows {
                is_filled
                    .iter_mut()
                    .zip(&line.cells)
                    .for_each(|(own, cell)| *own |= !cell.text.trim().is_empty());
            }
            for column in
                (0..row.cells.len()).filter(|&column| is_filled[column] && !row.text(column).is_empty())
            {
                self.headings.resize(self.headings.len().max(column + 1), String::new());
                // pandas numbers its rows from 0, under no heading.
                let is_index = column == 0
                    && self.rows.iter().take(2).zip(["0", "1"]).all(|(row, own)| row.text(0) == own);
                if self.headings[column].is_empty() && !is_index {
                    self.headings[column] = row.text(column).to_lowercase();
                }
            }
        }
    }

    pub fn fault(&self, row: usize, heading: &str, fault: &str) -> ImportError {
        ImportError::in_file(self.file, format!("row {row}, column {}: {fault}", quote(heading)))
    }
}

/// `None` if it is blank.
pub(super) fn tidy_row(number: usize, mut cells: Vec<Value>) -> Option<Line> {
    for cell in cells.iter_mut().filter(|cell| cell.text.contains(is_unseen)) {
        cell.text = cell.text.trim_matches(|letter| is_unseen(letter) || letter == ' ').into();
    }
    Some(Line { number, cells }).filter(|line| line.filled() > 0)
}

/// The NULs that fill up an export of fixed width, a byte order mark that a program took for text, and what comes along when
/// text is pasted. Round a cell they would hide its heading, or keep a tariff from its class.
fn is_unseen(letter: char) -> bool {
    matches!(letter, '\0' | '\u{feff}' | '\u{200b}'..='\u{200f}' | '\u{202a}'..='\u{202e}' | '\u{2060}'..='\u{2069}')
}

pub fn no_title(row: usize, headings: usize) -> String {
    format!(
        "row {row} reads like a row of the table, whose headings are in row {headings}; move it below them, or remove it"
    )
}
