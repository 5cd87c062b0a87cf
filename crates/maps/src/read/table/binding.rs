//! Which of a file's columns serves each purpose. That is decided once, before any row is read, and is said.
//!
//! What the user named comes first, and then a column's own name. Others that could be meant must agree, or the file is refused.

use super::rows::{Row, Table};
use crate::ImportError;
use crate::error::{first_few, quote};
use crate::hashing::HashSet;
use crate::read::sheet::columns::*;
use crate::read::sheet::{Expected, is_amount};
use crate::read::word::bare;

/// Two columns may hold one place, rounded differently. In degrees this is a metre.
const SAME_NUMBER: f64 = 1e-5;

/// The headings that may serve for a column, from the likeliest.
pub fn headings(Expected { form, renames, .. }: Expected, column: Column) -> Vec<String> {
    let named = |column| renames.of(form, column);
    match (named(column), column) {
        _ if renames.denies(form, column) => Vec::new(),
        // The name may be meant for the routes alone.
        (Some(heading), _) if form.name == Form::EXISTING.name => vec![heading.into(), column[0].into()],
        (Some(heading), _) => vec![heading.into()],
        // The way back must be in the same unit.
        (_, REVERSE_COST) if named(COST).is_some_and(|own| own != COST[0]) => {
            Vec::from_iter(named(COST).map(|own| format!("reverse_{own}")))
        }
        (_, LATITUDE | LONGITUDE) if named(X).or(named(Y)).is_some() => Vec::new(),
        _ => {
            let is_taken = |heading| form.columns.iter().any(|&other| named(other) == Some(heading));
            column.iter().filter(|heading| !is_taken(heading)).map(ToString::to_string).collect()
        }
    }
}

/// As `Opening Cost` is `opening_cost`.
pub fn is_respelt(heading: &str, own: &str) -> bool {
    heading.contains('_') && own.bytes().next() == heading.bytes().next() && bare(own) == bare(heading)
}

fn number(text: &str) -> Option<f64> {
    text.replace(',', ".").parse().ok()
}

impl Table<'_> {
    pub(super) fn bind(&mut self, expected: Expected) -> Result<(), ImportError> {
        let Expected { form, renames, .. } = expected;
        for &column in form.columns {
            let places = self.candidates(expected, column);
            // Existing cable is often a plan, or is drawn, and then has no such columns.
            if let Some(heading) =
                renames.of(form, column).filter(|_| places.is_empty() && form.name != Form::EXISTING.name)
            {
                let fault = format!("it has no {} to take for `{}`", quote(heading), column[0]);
                return Err(ImportError::in_file(self.file, fault));
            }
            self.bound.push((column[0], places));
        }
        if form.columns.contains(&X) {
            self.pair_axes([X, Y].iter().any(|axis| renames.of(form, axis).is_some()));
        }
        for &column in form.columns {
            let is_twice = |&&place: &&usize| self.headings[place + 1..].contains(&self.headings[place]);
            if let Some(&place) = self.places_of(column).iter().find(is_twice) {
                return Err(self.fault(
                    self.heading_row.unwrap_or(1),
                    &self.headings[place],
                    "two columns have this heading",
                ));
            }
            self.require_agreement(column)?;
        }
        self.require_values(|place| self.is_bound(place))?;
        let words = |(name, places): &(&str, Vec<usize>)| match &self.headings[*places.first()?] {
            heading if heading == name => Some(quote(heading)),
            heading => Some(format!("{} as `{name}`", quote(heading))),
        };
        let read = first_few(self.bound.iter().filter_map(words));
        if !read.is_empty() {
            self.account.say(format!("read {read}"));
        }
        Ok(())
    }

    fn filled(&self, place: usize) -> impl Iterator<Item = &str> {
        self.rows.iter().map(move |row| row.text(place)).filter(|text| !text.is_empty())
    }

    fn candidates(&self, expected: Expected, column: Column) -> Vec<usize> {
        let mut places = Vec::new();
        for heading in headings(expected, column) {
            // An id stays the one that earlier plans have.
            let is_free = ![ID, TOWN_ID, NAME].contains(&column);
            let respelt = || self.headings.iter().position(|own| is_free && is_respelt(&heading, own));
            places.extend(self.headings.iter().position(|own| *own == heading).or_else(respelt));
        }
        let repeats = |place: usize| {
            let mut seen = HashSet::default();
            ["town", "site"].contains(&&*self.headings[place])
                && !self.filled(place).all(|id| seen.insert(id))
        };
        prefer(&mut places, |&place| self.filled(place).next().is_some());
        match column {
            // Where several sites lie is no id.
            ID | TOWN_ID => {
                let is_named = expected.renames.of(expected.form, ID).is_some();
                places.retain(|&place| {
                    column == TOWN_ID || is_named || self.headings[place] != "town" || !repeats(place)
                });
                prefer(&mut places, |&place| !repeats(place));
            }
            LATITUDE | LONGITUDE | X | Y => prefer(&mut places, |&place| self.filled(place).any(is_amount)),
            // A column `tariff` may hold their names.
            PRICE => prefer(&mut places, |&place| {
                self.headings[place] == PRICE[0] || self.filled(place).any(is_amount)
            }),
            _ => {}
        }
        // Layers that were merged each have their own attributes. In a sheet, a blank is a blank.
        if !self.is_layer && ![LATITUDE, LONGITUDE, X, Y, PRICE].contains(&column) {
            places.truncate(1);
        }
        places
    }

    /// An axis counts only with its own other one, and degrees come before a grid.
    fn pair_axes(&mut self, is_named: bool) {
        let rank = |axis: Column, place: usize| axis.iter().position(|own| *own == self.headings[place]);
        let pairs = self.places_of(X).iter().flat_map(|&x| self.places_of(Y).iter().map(move |&y| [x, y]));
        let mut pairs = Vec::from_iter(pairs.filter(|&[x, y]| is_named || rank(X, x) == rank(Y, y)));
        let is_angle = |text| number(text).is_some_and(|angle| angle.abs() <= 180.0);
        let has_angles = |&place: &usize| {
            self.filled(place).all(is_angle) && self.filled(place).any(|text| text.contains(['.', ',']))
        };
        prefer(&mut pairs, |pair| pair.iter().all(has_angles));
        let is_filled =
            |axis: &Column| self.places_of(axis).iter().any(|&place| self.filled(place).next().is_some());
        let is_grid = !pairs.is_empty() && ![LATITUDE, LONGITUDE].iter().all(is_filled);
        for (name, places) in &mut self.bound {
            match [X[0], Y[0], LATITUDE[0], LONGITUDE[0]].iter().position(|own| own == name) {
                Some(axis @ (0 | 1)) => {
                    places.retain(|&place| is_grid && pairs.iter().any(|pair| pair[axis] == place))
                }
                Some(_) if is_grid => places.clear(),
                _ => {}
            }
        }
    }

    /// Two places or two prices give two plans. A name or a count of the user's own beats the publisher's.
    fn require_agreement(&self, column: Column) -> Result<(), ImportError> {
        let what = match column {
            LATITUDE | LONGITUDE | X | Y => "place",
            PRICE => "price",
            _ => return Ok(()),
        };
        for &other in self.places_of(column).iter().skip(1) {
            let decimals =
                self.filled(other).filter_map(|text| Some(text.split_once(['.', ','])?.1.len() as i32)).max();
            let most = decimals
                .filter(|&own| column != PRICE && own >= 3)
                .map_or(0.0, |own| 0.1f64.powi(own))
                .max(SAME_NUMBER);
            let differs = |row: &&Row| {
                let [one, other] = [self.cell(row, column).text, row.text(other)];

                let is_near =
                    || number(one).zip(number(other)).is_some_and(|(one, other)| (one - other).abs() <= most);
                !(other.is_empty() || one == other || is_near())
            };
            if let Some(row) = self.rows.iter().find(differs) {
                let (first, name) = (quote(self.cell(row, column).text), column[0]);
                let advice = self.account.advise(format!(", or name it as --column {name}=HEADING"), "");
                let fault = format!("this is a second {what}, beside {first}; keep one{advice}");
                return Err(self.fault(row.number, &self.headings[other], &fault));
            }
        }
        Ok(())
    }
}

/// Of several, keeps those that are better, if any is.
fn prefer<T: Copy>(all: &mut Vec<T>, is_better: impl Fn(&T) -> bool) {
    let better = Vec::from_iter(all.iter().copied().filter(|own| all.len() > 1 && is_better(own)));
    if !better.is_empty() {
        *all = better;
    }
}
