//! One row of cells.

pub const NOT_WORKED_OUT: &str = "(a formula that was never worked out)";
pub const WORK_IT_OUT: &str = "its formula was never worked out; have a spreadsheet do that, and save it";

pub struct Line {
    /// As a spreadsheet shows it.
    pub number: usize,
    pub cells: Vec<Value>,
}

#[derive(Clone, Default)]
pub struct Value {
    pub text: String,
    /// Whether the file holds it as a number, so that its point is a decimal mark.
    pub is_number: bool,
}

impl Line {
    pub fn text(&self, column: usize) -> &str {
        self.cells.get(column).map_or("", |cell| cell.text.trim())
    }

    pub(super) fn filled(&self) -> usize {
        self.cells.iter().filter(|cell| !cell.text.trim().is_empty()).count()
    }
}

pub fn is_number(text: &str) -> bool {
    text.trim().replace(',', ".").parse::<f64>().is_ok()
}
