//! The values of each of a layer's columns, and whether they are kinds.

use crate::read::dates::{Day, When};
use crate::read::gis::{Fields, is_asked, is_same_word};
use crate::read::records;
use crate::read::schema::{OURS, is_value};
use crate::read::word::is_blank;
use crate::{Budget, ImportError};
use indexmap::IndexMap;
use rayon::prelude::*;
use std::borrow::Cow;

/// The folders that a feature lies in count as a column of this name.
pub const FOLDER: &str = "folder";
pub const PAST: &str = "(past date)";
pub const TO_COME: &str = "(date to come)";
const LONG_TEXT: &str = "(long text)";

/// So many values are kinds even if none repeats,
const FEW: usize = 16;
/// so many if they are words, or repeat,
const SOME: usize = 64;
/// and any number if each stands for so many features, as a cadastre's uses of buildings do.
const FEATURES_PER_KIND: usize = 20;
/// So many are listed.
const MOST: usize = 256;
const LONGEST_KIND: usize = 200;
/// No list of codes is numbered so high.
const DIGITS_OF_AN_ID: usize = 10;
/// Any less stands for no year.
const FIRST_YEAR: f64 = 1000.0;
const YEARS: std::ops::Range<i32> = 1800..2100;
const FEATURES_AT_ONCE: usize = 4096;
const BYTES_PER_VALUE: usize = 150;

#[derive(Default)]
pub struct Census {
    pub features: usize,
    /// By their headings in lower case.
    pub columns: IndexMap<String, Values, crate::hashing::Hasher>,
}

#[derive(Default)]
pub struct Values {
    /// The first that were met.
    pub counts: IndexMap<String, usize, crate::hashing::Hasher>,
    pub filled: usize,
    pub has_more: bool,
    /// Whether some cell may hold several values by name.
    pub has_records: bool,
    /// Whether it is no column of the file, but a tag that was packed into one.
    pub is_tag: bool,
    /// Whether the layer has it, and no value in it.
    pub is_blank: bool,
}

/// What makes kinds of cells.
pub struct Kinds<'a> {
    pub today: Day,
    /// The headings and values that the user has named. These stay as they are written.
    pub named: Vec<(&'a str, &'a str)>,
}

impl Kinds<'_> {
    /// A cell as it is counted and asked about.
    pub fn of<'a>(&self, heading: &str, text: &'a str) -> &'a str {
        let is_it = |&(name, value): &(&str, &str)| is_same_word(name, heading) && is_value(value, text);
        match kind(heading, text, self.today) {
            own if own != text && self.named.iter().any(is_it) => text,
            own => own,
        }
    }
}

/// A blank is empty, and a date says only whether it has passed.
fn kind<'a>(heading: &str, text: &'a str, today: Day) -> &'a str {
    match today
        .when(text, false)
        .or_else(|| today.when_counted(text, heading.contains("date")).filter(|_| !heading.ends_with("id")))
    {
        Some(When::Past) => PAST,
        Some(When::ToCome) => TO_COME,
        Some(When::Unset) => "",
        _ if is_blank(text) => "",
        _ if text.len() > LONGEST_KIND => LONG_TEXT,
        _ => text,
    }
}

/// Those that the user `asked` for, and those round them, need no question.
pub fn with_folders(fields: Fields, folders: &[String], asked: Option<&str>) -> Fields {
    let chosen = asked.and_then(|asked| folders.iter().rposition(|own| is_asked(own, asked)));
    let within = &folders[chosen.map_or(0, |place| place + 1)..];
    let is_free = !within.is_empty() && fields.text(&[FOLDER]).is_none();
    fields.with(FOLDER, is_free.then(|| within.join(";")))
}

/// Its one number of four digits, if that could be a year.
fn year_in(text: &str) -> Option<i32> {
    let mut runs = text.split(|letter: char| !letter.is_ascii_digit()).filter(|run| run.len() == 4);
    runs.next().filter(|_| runs.next().is_none())?.parse().ok().filter(|own| YEARS.contains(own))
}

impl Census {
    /// Of the features that have `fields`.
    pub fn of<'f, T: Sync>(
        features: &'f [T],
        fields: &(impl Fn(&'f T) -> Option<Fields> + Sync),
        kinds: &Kinds,
        budget: &Budget,
    ) -> Result<Self, ImportError> {
        let count = |some: &'f [T]| {
            let mut own = Self::default();
            some.iter().filter_map(fields).for_each(|fields| own.count(&fields, kinds));
            own
        };
        let mut all = Self::default();
        for round in features.chunks(FEATURES_AT_ONCE * rayon::current_num_threads()) {
            budget.go_on()?;
            for own in Vec::from_par_iter(round.par_chunks(FEATURES_AT_ONCE).map(count)) {
                budget.spend(all.add(own))?;
            }
        }
        Ok(all)
    }

    fn count(&mut self, fields: &Fields, kinds: &Kinds) {
        self.features += 1;
        for (name, text) in fields.texts() {
            let name = match name.trim() {
                own if own.chars().any(char::is_uppercase) => Cow::Owned(own.to_lowercase()),
                own => Cow::Borrowed(own),
            };
            let known = self.columns.get_index_of(&*name);
            // Of ids and names, it is enough to know that they are many.
            let is_full = known.is_some_and(|place| self.columns[place].has_more);
            let value = if is_full { text.trim() } else { kinds.of(&name, text.trim()) };
            if !value.is_empty() {
                let place =
                    known.unwrap_or_else(|| self.columns.insert_full(name.into(), Values::default()).0);
                self.columns[place].filled += 1;
                self.columns[place].has_records |= records::may_be_one(text.trim());
                self.columns[place].add(value, 1);
            }
        }
    }

    /// Returns the bytes that it has grown by.
    fn add(&mut self, later: Self) -> usize {
        self.features += later.features;
        let mut bytes = 0;
        for (name, values) in later.columns {
            bytes += if self.columns.contains_key(&name) { 0 } else { 3 * BYTES_PER_VALUE + name.len() };
            let own = self.columns.entry(name).or_default();
            bytes += values.counts.iter().map(|(value, &count)| own.add(value, count)).sum::<usize>();
            own.filled += values.filled;
            own.has_more |= values.has_more;
            own.has_records |= values.has_records;
        }
        bytes
    }
}

impl Values {
    fn add(&mut self, value: &str, count: usize) -> usize {
        let is_full = self.counts.len() >= MOST;
        match self.counts.get_mut(value) {
            Some(known) => *known += count,
            None if is_full => self.has_more = true,
            None => {
                self.counts.insert(value.into(), count);
                return BYTES_PER_VALUE + value.len();
            }
        }
        0
    }

    pub fn all(&self) -> impl Iterator<Item = &str> + Clone {
        self.counts.keys().map(String::as_str)
    }

    pub fn has_unbuilt(&self) -> bool {
        self.all().any(|own| OURS.is_unbuilt(own))
    }

    /// Of remarks: whether they single some features out, or repeat, or name a year to come. Others are each about one feature.
    pub fn sort(&self, features: usize, today: Day) -> bool {
        self.filled < features
            || (2..=self.filled / 2).contains(&self.counts.len())
            || self.all().any(|own| own == TO_COME || year_in(own).is_some_and(|own| own > today.year()))
    }

    /// Whether it counts something, of which some feature has none.
    pub fn count_to_nought(&self) -> bool {
        let numbers = || self.all().map(|own| own.parse::<f64>().ok().filter(|own| own.fract() == 0.0));
        self.counts.len() < self.filled.max(FEW)
            && numbers().all(|own| own.is_some())
            && numbers().any(|own| own == Some(0.0))
    }

    /// Whether it has few values that are no measurements or ids. Where that is in doubt it has, since a question costs little.
    pub fn are_kinds(&self, heading: &str, features: usize, today: Day) -> bool {
        let (count, is_unique) = (self.counts.len(), self.counts.len() == self.filled);
        // A date that only some have is most often that of an end.
        if self.all().all(|own| own == PAST) {
            return self.filled < features;
        }
        let number = |text: &str| text.replace(',', ".").parse::<f64>().ok();
        let words = || heading.split(|letter: char| !letter.is_alphabetic()).filter(|own| !own.is_empty());
        let are_numbers = self.all().all(|own| number(own).is_some());
        let is_called_measure = words().any(|word| OURS.headings.measures.iter().any(|own| own == word));
        // A year is a date.
        if are_numbers && !is_called_measure && words().any(|word| word == "year") {
            let past = FIRST_YEAR..today.year().into();
            return self.filled < features || self.all().filter_map(number).any(|own| !past.contains(&own));
        }
        let is_measure = are_numbers
            && (is_called_measure
                || (self.all().any(|own| number(own).is_some_and(|own| own.fract() != 0.0))
                    && (is_unique || count > FEW)));
        let digits = |text: &str| text.bytes().filter(u8::is_ascii_digit).count();
        // A `status_id` of 1 or 8 is a code.
        let is_numbering = count > 2 && self.all().zip(1..).all(|(own, row)| number(own) == Some(row.into()));
        let is_called_id = words().next_back() == Some("id")
            && (is_numbering || self.all().all(|own| own.len() > 2 && digits(own) > 0));
        let is_long = self.filled == features && self.all().all(|own| digits(own) >= DIGITS_OF_AN_ID);
        let is_id = is_unique && (is_called_id || is_long);
        // Such as `2034` or `Q3 2034`, under any heading.
        let years: Option<Vec<_>> = self.all().map(year_in).collect();
        // As above, one that only some have may be that of an end.
        let has_some_years = are_numbers && years.is_some() && self.filled < features;
        let has_year_to_come = years.is_some_and(|all| all.into_iter().any(|own| own > today.year()));
        let is_few = count <= FEW
            || has_some_years
            || (has_year_to_come && !is_unique)
            || (count <= SOME && (2 * count <= self.filled || self.all().all(|own| digits(own) == 0)))
            || (!self.has_more && FEATURES_PER_KIND * count <= self.filled)
            // Only the first are counted, and those not in every part of the layer.
            || (self.has_more && FEATURES_PER_KIND * count <= 2 * self.counts.values().sum::<usize>());
        is_few && !is_measure && !is_id && !self.all().all(|own| own == LONG_TEXT)
    }
}
