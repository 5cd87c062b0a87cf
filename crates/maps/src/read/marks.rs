//! A blank `serve` is a yes. But a column with a yes and no no can only be there to tell the blanks apart.

use super::gis::Purpose;
use super::sheet::columns::SERVE;
use super::site::Site;
use super::table::{Cell, Renames, Table, yes_or_no};
use crate::ImportError;

/// What that column has, in one file or in several.
#[derive(Default)]
pub struct Marks {
    has_yes: bool,
    has_no: bool,
    /// What is wrong with the first blank, if that is.
    blank: Option<ImportError>,
}

impl Marks {
    pub fn of(table: &Table, sites: &[Site], renames: &Renames) -> Self {
        let declared = table.account.declared(Purpose::Sites, table.layer);
        let is_renamed = renames.all(SERVE[0]).any(|own| declared.contains(&own.to_lowercase()));
        if !table.has(SERVE) && !declared.contains(SERVE[0]) && !is_renamed {
            return Self::default();
        }
        let cells = || table.rows.iter().map(|row| table.cell(row, SERVE));
        let [has_yes, has_no] =
            [true, false].map(|flag| cells().any(|cell| yes_or_no(cell.text) == Some(flag)));
        let is_open =
            |(cell, site): &(Cell, &Site)| cell.text.is_empty() && !site.is_source && !site.is_required;
        let blank = cells().zip(sites).find(is_open);
        let blank = blank.map(|own| own.0.expected("1 or 0, since other rows have a 1 and none has a 0"));
        Self { has_yes, has_no, blank }
    }

    pub fn and(self, other: Self) -> Self {
        Self {
            has_yes: self.has_yes || other.has_yes,
            has_no: self.has_no || other.has_no,
            blank: self.blank.or(other.blank),
        }
    }

    pub fn check(self) -> Result<(), ImportError> {
        self.blank.filter(|_| self.has_yes && !self.has_no).map_or(Ok(()), Err)
    }
}
