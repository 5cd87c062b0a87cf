//! A CSV file or a workbook's sheet, as headings and rows of cells. This knows nothing of shapes.

mod cells;
pub mod columns;
mod headings;
mod pandas;
mod rows;
mod text;
mod workbook;

pub use cells::{Line, NOT_WORKED_OUT, Value, WORK_IT_OUT};
pub use pandas::without_zero;
pub use rows::{CUT_SHORT, Sheet};
pub use workbook::is_one;

use crate::{Budget, ImportError};

impl<'a> Sheet<'a> {
    /// A workbook's sheet is the one that was `asked` for, or the only one, or the one with the `usual` name.
    pub fn read(
        file: &'a str,
        bytes: &[u8],
        asked: Option<&str>,
        usual: &str,
        budget: &Budget,
    ) -> Result<Self, ImportError> {
        let mut sheet = Self { file, heading_row: 1, ..Self::default() };
        if bytes.starts_with(b"PK\x03\x04") {
            workbook::read(bytes, asked, usual, &mut sheet, budget)?;
        } else {
            text::read(bytes, &mut sheet, budget)?;
        }
        pandas::undo(&mut sheet);
        Ok(sheet)
    }
}
