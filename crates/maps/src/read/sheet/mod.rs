//! A CSV file or a workbook's sheet, as headings and rows of cells. This knows nothing of shapes.

mod cells;
pub mod columns;
pub mod currency;
pub mod decimal_mark;
mod headings;
mod hidden;
mod pandas;
pub mod renames;
mod rows;
mod text;
mod workbook;

pub use cells::{Line, NOT_WORKED_OUT, Value, WORK_IT_OUT};
pub use headings::{Expected, FEWEST_DIGITS, is_amount};
pub use pandas::without_zero;
pub use rows::{CUT_SHORT, Sheet, no_title};
pub use workbook::is_one;

use super::ledger::Account;
use crate::{Budget, ImportError};

impl<'a> Sheet<'a> {
    /// A workbook's sheet is the one that was `asked` for, or the only one, or the one with the usual name.
    pub fn read(
        account: Account<'a>,
        bytes: &[u8],
        asked: Option<&str>,
        expected: Expected<'a>,
        budget: &Budget,
    ) -> Result<Self, ImportError> {
        let (titles, headings, rows, has_commas, may_be_cut_short) = Default::default();
        let file = account.file;
        let mut sheet = Self {
            file,
            account,
            expected,
            name: None,
            titles,
            headings,
            heading_row: 1,
            rows,
            has_commas,
            may_be_cut_short,
        };
        if bytes.starts_with(b"PK\x03\x04") {
            workbook::read(bytes, asked, &mut sheet, budget)?;
        } else {
            text::read(bytes, &mut sheet, budget)?;
        }
        pandas::undo(&mut sheet);
        Ok(sheet)
    }
}
