//! Numbers as people write them. `1,200` is twelve hundred in London and a little over one in Berlin, so it is read only
//! where its column, or the user, shows which.

use super::rows::{Cell, Table};
use crate::ImportError;
use crate::error::quote;
use crate::read::sheet::columns::{Column, LATITUDE, LONGITUDE, REVENUE};
use crate::read::sheet::currency;
use crate::read::sheet::decimal_mark::DecimalMark;
use indexmap::IndexSet;
use rayon::prelude::*;

impl DecimalMark {
    /// The mark that a number must have, if it makes sense with only one.
    fn shown_by(cell: &Cell) -> Option<Self> {
        match Self::BOTH.map(|mark| !cell.is_number && mark.read(cell.text).is_some()) {
            [true, false] => Some(Self::Point),
            [false, true] => Some(Self::Comma),
            _ => None,
        }
    }
}

/// What the numbers of one column show about each decimal mark.
pub struct Numbers {
    /// That one of them has it, and that one of those also has the other between its thousands.
    is_used: [bool; 2],
    has_thousands: [bool; 2],
    /// What the user says of this very file, and of all that do not show it.
    named: Option<DecimalMark>,
    given: Option<DecimalMark>,
    usual: Option<DecimalMark>,
    /// Whether another file speaks against that.
    is_doubted: bool,
    /// In the order in which the column has them.
    currencies: IndexSet<String>,
}

impl Table<'_> {
    /// Points in coordinates show little, since they are pasted from elsewhere. Commas come from the user's settings.
    pub fn places_have(&self, mark: DecimalMark) -> bool {
        let has_it = |axis| self.rows.par_iter().any(|row| self.cell(row, axis).text.contains(mark.letter()));
        has_it(LATITUDE) || has_it(LONGITUDE)
    }

    /// For a sheet of costs, which has no places. Some spreadsheets put commas between the cells in every country.
    pub fn beside_places(mut self, have_commas: bool) -> Self {
        self.is_beside_commas = have_commas;
        self
    }

    pub fn numbers(&self, column: Column) -> Numbers {
        let usual = (self.has(column) && self.places_have(DecimalMark::Comma))
            .then_some(DecimalMark::Comma)
            .or(self.usual_mark);
        // A price or a length may well have three decimals. A revenue hardly has, so all else must speak for the point: commas
        // between the cells, points in the coordinates, and no `1.200`, whose last zero is of no use in a fraction.
        let is_round = |row| {
            let cell = self.cell(row, column);
            DecimalMark::shown_by(&cell).is_none()
                && cell.text.contains('.')
                && currency::split(cell.text).0.ends_with('0')
        };
        let is_sure = |&mark: &DecimalMark| {
            mark == DecimalMark::Point
                && !self.is_layer
                && self.places_have(mark)
                && !self.rows.par_iter().any(is_round)
        };
        let usual = usual.filter(|mark| column != REVENUE || is_sure(mark));
        let mut numbers = Numbers {
            is_used: [false; 2],
            has_thousands: [false; 2],
            named: self.given_mark.and_then(|given| given.named(self.file)).copied(),
            given: self.given_mark.and_then(|given| given.bare),
            usual,
            is_doubted: self.is_beside_commas,
            currencies: IndexSet::new(),
        };
        let signs = |row| {
            let cell = self.cell(row, column);
            let mark = DecimalMark::shown_by(&cell);
            (currency::split(cell.text).1, mark.map(|mark| (mark, cell.text.contains(mark.other().letter()))))
        };
        let rows = if self.has(column) { &self.rows[..] } else { &[] };
        let signs =
            rows.par_iter().map(signs).filter(|(currency, mark)| currency.is_some() || mark.is_some());
        for (currency, mark) in Vec::from_par_iter(signs) {
            numbers.currencies.extend(currency.map(str::to_owned));
            if let Some((mark, has_thousands)) = mark {
                numbers.is_used[mark as usize] = true;
                numbers.has_thousands[mark as usize] |= has_thousands;
            }
        }
        numbers.currencies.iter().for_each(|own| self.account.counts_in(own));
        if numbers.named.is_none() && numbers.given.is_some() {
            let cells = self.rows.iter().map(|row| self.cell(row, column));
            let unsure = cells.filter(|cell| readings(cell).is_some() && numbers.shown(cell.text).is_none());
            // It changes nothing for a file that suggests the same.
            let suggested =
                unsure.map(|cell| numbers.suggested(cell.text)).filter(|&own| own != numbers.given);
            if let Some(own) = suggested.max_by_key(Option::is_some) {
                self.account.take("--decimal-mark", own.map(|_| "this file, which suggests the other mark"));
            }
        }
        numbers
    }
}

impl Numbers {
    /// With a point for its decimal mark, and nothing between its thousands. `what` says what was expected.
    pub fn read(&self, cell: &Cell, what: &str) -> Result<String, ImportError> {
        if let Some(own) = currency::split(cell.text).1
            && let mut above = self.currencies.iter().take_while(|&other| other != own)
            && let Some(first) = above.find(|other| !currency::is_same(own, other))
        {
            return Err(cell.fault(&format!("this is in {own}, and a row above is in {first}")));
        }
        match readings(cell) {
            Some([point, comma]) => match self
                .named
                .or(self.shown(cell.text))
                .or(self.given)
                .or(self.suggested(cell.text).filter(|_| !self.is_doubted))
            {
                Some(mark) => Ok([point, comma][mark as usize].clone()),
                None => Err(cell.fault(&format!(
                    "{} is {point} if the decimal mark is a point, and {comma} if it is a comma; {}",
                    quote(cell.text),
                    cell.account().advise(
                        "say which with --decimal-mark",
                        "write it with no mark, or with one more decimal"
                    )
                ))),
            },
            None => DecimalMark::BOTH
                .iter()
                .find_map(|mark| mark.read(cell.text))
                .ok_or_else(|| cell.expected(what)),
        }
    }

    /// By the rest of its column.
    fn shown(&self, text: &str) -> Option<DecimalMark> {
        let own = separator(text);
        match [own, own.other()].map(|mark| self.is_used[mark as usize]) {
            [true, false] => Some(own),
            [false, true] if self.has_thousands[own.other() as usize] => Some(own.other()),
            _ => None,
        }
    }

    /// By the rest of its file.
    fn suggested(&self, text: &str) -> Option<DecimalMark> {
        let may_group = currency::split(text).1.is_some_and(currency::may_group_by_points);
        let fits = |&own: &DecimalMark| {
            !(self.is_used[own.other() as usize] || own == DecimalMark::Point && may_group)
        };
        self.usual.filter(|&own| own == separator(text)).filter(fits)
    }
}

/// Both, of a number with one separator and three digits after it.
fn readings(cell: &Cell) -> Option<[String; 2]> {
    (!cell.is_number && cell.text.contains(['.', ','])).then_some(())?;
    let [point, comma] = DecimalMark::BOTH.map(|mark| mark.read(cell.text));
    Some([point?, comma?]).filter(|[point, comma]| point != comma)
}

fn separator(text: &str) -> DecimalMark {
    if text.contains('.') { DecimalMark::Point } else { DecimalMark::Comma }
}
