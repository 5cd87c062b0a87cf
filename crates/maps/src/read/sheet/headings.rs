//! Which row holds a sheet's headings. A title, a date or a few remarks may stand above it.

use super::cells::Line;
use super::columns::{Column, FROM, Form, NEVER, PRICE, SHAPE, SOURCE, TARIFF_CLASS};
use super::decimal_mark::DecimalMark;
use super::renames::Renames;
use crate::read::word::uncommented;

/// No title is longer.
pub const MOST_ROWS: usize = 100;
/// Of a point, in PostGIS's hexadecimal.
pub const FEWEST_DIGITS: usize = 42;

/// The headings that a sheet is expected to have.
#[derive(Clone, Copy)]
pub struct Expected<'a> {
    pub form: Form,
    pub renames: &'a Renames,
    /// The flag that it is read for. A sheet of that name comes before one of the form's.
    pub flag: &'static str,
}

/// A row that could be the headings.
struct Candidate {
    place: usize,
    /// The first of its key columns, and where they all are.
    kind: Column,
    keys: Vec<usize>,
}

impl Candidate {
    /// Whether this row could be one of its table. An amount is whatever the table takes for one.
    fn heads(&self, line: &Line) -> bool {
        self.keys.iter().map(|&key| line.text(key)).all(|text| match self.kind {
            FROM | SOURCE => !text.is_empty(),
            SHAPE => {
                let is_text = text.contains('(') && text.contains(|letter: char| letter.is_ascii_digit());
                is_text
                    || (text.len() >= FEWEST_DIGITS
                        && text.bytes().skip(2).all(|digit| digit.is_ascii_hexdigit()))
            }
            _ => is_amount(text),
        })
    }
}

pub fn is_amount(text: &str) -> bool {
    DecimalMark::BOTH.iter().any(|mark| mark.read(text).is_some()) || NEVER.contains(&&*text.to_lowercase())
}

impl Expected<'_> {
    fn candidate(self, place: usize, line: &Line) -> Option<Candidate> {
        let first = uncommented(line.text(0)).to_lowercase();
        let at = |name: &str| {
            let plain = line.cells.iter().position(|cell| cell.text.trim().to_lowercase() == name);
            plain.or((first == name).then_some(0))
        };
        let find = |column: &Column| self.renames.all(column[0]).chain(column.iter().copied()).find_map(at);
        self.form.keys.iter().find_map(|columns| {
            Some(Candidate {
                place,
                kind: columns[0],
                keys: columns.iter().map(find).collect::<Option<_>>()?,
            })
        })
    }

    /// Their place among these rows, of which none is blank. `None` if no row has the key columns.
    pub(super) fn find(self, lines: &[Line]) -> Option<usize> {
        let rows = lines.iter().take(MOST_ROWS).enumerate();
        let mut candidates = rows.filter_map(|(place, line)| self.candidate(place, line)).peekable();
        // A title may be the word `Tariff`, but then no prices stand under it.
        let is_title = |own: &Candidate, later: &Candidate| {
            let is_alone = lines[own.place].filled() == 1 && lines[later.place].filled() > 1;
            is_alone || !lines[own.place + 1..later.place].iter().any(|line| own.heads(line))
        };
        loop {
            let own = candidates.next()?;
            if !candidates.peek().is_some_and(|later| is_title(&own, later)) {
                return Some(own.place);
            }
        }
    }

    /// A row above the headings that may be no title, as after a sort that took them along. Any words may be the ends of a route,
    /// so only the towns can tell that.
    pub(super) fn stray(self, lines: &[Line], place: usize) -> Option<&Line> {
        let headings =
            self.candidate(place, &lines[place]).filter(|own| ![FROM, SOURCE].contains(&own.kind))?;
        // `Version, 3` reads as a tariff, unless it is wider than the table, or a blank row sets it apart and it has no currency.
        let is_apart = |above: usize| {
            let has_gap = lines[place].number - lines[above].number > place - above;
            let is_plain = lines[above].text(headings.keys[0]).parse().is_ok_and(f64::is_finite);
            headings.kind == PRICE
                && ((has_gap && is_plain) || lines[above].filled() > lines[place].cells.len())
        };
        let is_comment =
            |above: usize| [above, place].iter().all(|&own| lines[own].text(0).starts_with("# "));
        // Only the roads can tell whether `Budget` is a class.
        let class = lines[place]
            .cells
            .iter()
            .position(|cell| TARIFF_CLASS.contains(&&*cell.text.trim().to_lowercase()));
        let has_class = |above: usize| {
            headings.kind == PRICE
                && class.is_some_and(|own| lines[above].text(own).starts_with(char::is_alphabetic))
        };
        let is_stray = |&above: &usize| {
            headings.heads(&lines[above]) && !is_apart(above) && !is_comment(above) && !has_class(above)
        };
        (0..place).find(is_stray).map(|above| &lines[above])
    }
}
