//! Cells by the names of their columns, and errors that point at one.

use super::decimal_mark::DecimalMark;
use super::flags::yes_or_no;
use crate::ImportError;
use crate::error::{all_or_faults, quote};
use crate::parallel::in_order;
use crate::read::gis::{Attributes, Dataset, Geometry};
use crate::read::sheet::columns::Column;
use crate::read::sheet::{CUT_SHORT, NOT_WORKED_OUT, Value, WORK_IT_OUT};

pub struct Table<'a> {
    pub file: &'a str,
    /// Whether its rows are the features of a layer.
    pub is_layer: bool,
    /// Only a sheet has one. With a column of shapes, a sheet is a layer too.
    pub(super) heading_row: Option<usize>,
    /// In lower case.
    pub headings: Vec<String>,
    /// A layer's attributes that have no cells.
    pub(super) other_headings: Vec<String>,
    pub rows: Vec<Row>,
    /// The first feature that is no row: a line among places, or a place among lines.
    pub(super) stray: Option<usize>,
    /// Whether a reference to an id could mean either of two features.
    pub has_rival_ids: bool,
    /// Whether its last row has fewer cells than others, and no line ending.
    pub(super) may_be_cut_short: bool,
    /// What was assumed in reading it.
    pub notes: Vec<String>,
    /// What the user says that it is, and what the kind of file suggests.
    pub(super) given_mark: Option<DecimalMark>,
    pub(super) usual_mark: Option<DecimalMark>,
}

#[derive(Default)]
pub struct Row {
    /// As a spreadsheet shows it. Features count from 1.
    pub number: usize,
    pub cells: Vec<Value>,
    /// Only a feature has these.
    pub geometry: Option<Geometry>,
    pub attributes: Option<Attributes>,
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
    fn find(&self, column: Column) -> Option<usize> {
        column.iter().find_map(|name| self.headings.iter().position(|heading| heading == name))
    }

    pub fn has(&self, column: Column) -> bool {
        self.find(column).is_some()
    }

    /// A feature that lacks a property is caught at its cell instead.
    pub fn require(&self, columns: &[Column]) -> Result<(), ImportError> {
        match columns.iter().find(|column| !self.is_layer && !self.has(column)) {
            Some(column) => {
                let found = quote(&self.headings.join(","));
                Err(self.fault(
                    self.heading_row.unwrap_or(1),
                    column[0],
                    &format!("there is no such heading, only {found}"),
                ))
            }
            None => Ok(()),
        }
    }

    /// Unless its file is also read for the `other` shapes, they would be lost.
    pub fn refuse_strays(
        &self,
        own: &Dataset,
        other: Option<&Dataset>,
        fault: &str,
    ) -> Result<(), ImportError> {
        match self.stray.filter(|_| other.is_none_or(|other| other.file.bytes != own.file.bytes)) {
            Some(stray) => Err(ImportError::in_file(self.file, format!("{}: {fault}", self.row_name(stray)))),
            None => Ok(()),
        }
    }

    /// Says which headings are none of `read`, since one may be a misspelling. One that is read must be there only once.
    pub fn unread(&self, read: &[Column]) -> Result<Option<String>, ImportError> {
        let used: Vec<_> =
            read.iter().filter_map(|column| Some(&self.headings[self.find(column)?])).collect();
        if let Some(twice) =
            used.iter().find(|used| self.headings.iter().filter(|own| own == *used).count() > 1)
        {
            return Err(self.fault(self.heading_row.unwrap_or(1), twice, "two columns have this heading"));
        }
        self.require_values(|heading| used.contains(&heading))?;
        let unread = self.headings.iter().filter(|heading| !heading.is_empty() && !used.contains(heading));
        let mut unread: Vec<_> = unread.filter(|_| !self.is_layer).chain(&self.other_headings).collect();
        // Those that begin like one that is read must not be cut off.
        unread.sort_by_key(|heading| {
            !read.iter().any(|column| heading.starts_with(column[0].get(..3).unwrap_or(column[0])))
        });
        let names: Vec<_> = unread.into_iter().take(20).map(|heading| quote(heading)).collect();
        let remark =
            || format!("{}: these columns change nothing in the plan: {}.", self.file, names.join(", "));
        Ok((!names.is_empty()).then(remark))
    }

    /// In the columns that are read. As a name, an id or a class, any text would pass.
    pub fn require_values(&self, is_read: impl Fn(&String) -> bool) -> Result<(), ImportError> {
        let fault = WORK_IT_OUT;
        let check = |row: &Row| {
            let mut cells = self.headings.iter().zip(&row.cells);
            let unknown = cells.find(|(heading, cell)| cell.text == NOT_WORKED_OUT && is_read(heading));
            unknown.map_or(Ok(()), |(heading, _)| Err(self.fault(row.number, heading, fault)))
        };
        match self.headings.iter().position(|heading| heading == NOT_WORKED_OUT) {
            Some(column) => Err(self.fault(self.heading_row.unwrap_or(1), &(column + 1).to_string(), fault)),
            None => all_or_faults(self.rows.iter().map(check)).map(drop),
        }
    }

    /// Fails with the first few bad rows and their count, so that they can all be mended at once.
    pub fn each<T>(&self, read: impl FnMut(&Row) -> Result<T, ImportError>) -> Result<Vec<T>, ImportError> {
        self.gather(self.rows.iter().map(read))
    }

    /// The same, on all threads.
    pub fn each_at_once<T: Send>(
        &self,
        read: impl Fn(&Row) -> Result<T, ImportError> + Sync,
    ) -> Result<Vec<T>, ImportError> {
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
        let index = self.find(column);
        let value = index.and_then(|index| row.cells.get(index));
        Cell {
            table: self,
            row: row.number,
            heading: index.map_or(column[0], |index| &self.headings[index]),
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
    pub fn fault(&self, fault: &str) -> ImportError {
        self.table.fault(self.row, self.heading, fault)
    }

    pub fn expected(&self, what: &str) -> ImportError {
        let found = if self.text.is_empty() { "nothing".into() } else { quote(self.text) };
        self.fault(&format!("expected {what}, found {found}"))
    }

    /// No angle has thousands, so a comma is a decimal mark.
    pub fn degrees(&self, what: &str, limit: f64) -> Result<f64, ImportError> {
        let degrees = self.text.replace(',', ".").parse().ok().filter(|degrees: &f64| degrees.abs() <= limit);
        degrees.ok_or_else(|| self.expected(&format!("a {what} from -{limit} to {limit}")))
    }

    /// `None` if it is blank.
    pub fn flag(&self) -> Result<Option<bool>, ImportError> {
        let flag =
            || yes_or_no(self.text).ok_or_else(|| self.expected("1 or 0, yes or no, or true or false"));
        (!self.text.is_empty()).then(flag).transpose()
    }
}
