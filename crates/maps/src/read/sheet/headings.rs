//! Which row holds a sheet's headings. A title, a date or a few remarks may stand above it.

use super::cells::{Line, is_number};
use super::columns::{Column, FROM, LATITUDE, LONGITUDE, PRICE, SHAPE, SOURCE, TARGET, TO, X, Y};

/// No title is longer.
pub const MOST_ROWS: usize = 100;
/// Every sheet that an import reads has one of these sets of columns.
const KEYS: [&[Column]; 6] =
    [&[LATITUDE, LONGITUDE], &[X, Y], &[FROM, TO], &[SOURCE, TARGET], &[SHAPE], &[PRICE]];

/// A row that could be the headings.
struct Candidate<'a> {
    place: usize,
    line: &'a Line,
    /// Where its key columns are.
    keys: Vec<usize>,
    /// Whether they hold towns' ids, which may be any text.
    names_ends: bool,
}

impl<'a> Candidate<'a> {
    fn of((place, line): (usize, &'a Line)) -> Option<Self> {
        let find = |column: &Column| {
            line.cells
                .iter()
                .position(|cell| column.iter().any(|name| cell.text.trim().eq_ignore_ascii_case(name)))
        };
        let found =
            |columns: &&[Column]| Some((columns[0], columns.iter().map(find).collect::<Option<_>>()?));
        let (first, keys) = KEYS.iter().find_map(found)?;
        Some(Self { place, line, keys, names_ends: [FROM, SOURCE].contains(&first) })
    }

    /// Whether this row reads as one of its table.
    fn heads(&self, line: &Line) -> bool {
        let has_digit = |&key: &usize| line.text(key).contains(|letter: char| letter.is_ascii_digit());
        let is_value =
            |&key: &usize| is_number(line.text(key)) || line.text(key).ends_with(')') && has_digit(&key);
        let is_route = self.names_ends
            && (self.keys.len() + 1..=self.line.filled()).contains(&line.filled())
            && line.has_number();
        self.keys.iter().all(is_value)
            || (is_route && self.keys.iter().all(|&key| !line.text(key).is_empty()))
    }
}

/// Its place among these rows, of which none is blank. `None` if no row has the columns of any sheet.
pub fn find(lines: &[Line]) -> Option<usize> {
    let mut candidates = lines.iter().take(MOST_ROWS).enumerate().filter_map(Candidate::of).peekable();
    // A title may be the word `Tariff`, but then no prices stand under it.
    let is_title = |own: &Candidate, later: &Candidate| {
        let is_alone = own.line.filled() == 1 && later.line.filled() > 1;
        is_alone || !lines[own.place + 1..=later.place].iter().any(|line| own.heads(line))
    };
    loop {
        let own = candidates.next()?;
        if !candidates.peek().is_some_and(|later| is_title(&own, later)) {
            return Some(own.place);
        }
    }
}

/// A row above the headings that may be no title, as after a sort that took them along.
pub fn stray(lines: &[Line], place: usize) -> Option<&Line> {
    let headings = Candidate::of((place, &lines[place]))?;
    // `Version, 3` reads as a tariff, unless a blank row sets it apart, or it is wider than the table.
    let is_apart = |above: usize| {
        let has_gap = lines[place].number - lines[above].number > place - above;
        headings.keys.len() == 1 && (has_gap || lines[above].filled() > lines[place].cells.len())
    };
    (0..place).find(|&above| headings.heads(&lines[above]) && !is_apart(above)).map(|above| &lines[above])
}
