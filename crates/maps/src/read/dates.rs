//! Whether a date has passed. Files write them in any order and to any precision, so each reading must agree.

use std::borrow::Cow;
use std::str::FromStr;
use time::{Date, Month, OffsetDateTime};

const MONTHS: [&str; 12] = [
    "january",
    "february",
    "march",
    "april",
    "may",
    "june",
    "july",
    "august",
    "september",
    "october",
    "november",
    "december",
];
const BESIDE_DATES: [&str; 10] = ["t", "z", "utc", "gmt", "am", "pm", "st", "nd", "rd", "th"];
/// Databases write these years for no date.
const UNSET_YEARS: [i32; 6] = [0, 1, 1899, 1900, 2999, 9999];
/// As a spreadsheet counts them.
const DAYS_TO_1970: f64 = 25_569.0;
/// From 1990 to 2100.
const LIKELY_MILLISECONDS: std::ops::Range<f64> = 6.3e11..4.1e12;
const LETTERS: std::ops::RangeInclusive<usize> = 4..=40;

/// The day as of which a file is read.
#[derive(Clone, Copy, Debug)]
pub struct Day(Date);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum When {
    Past,
    ToCome,
    /// As this very year is.
    Unsure,
    Unset,
}

impl FromStr for Day {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let read = || {
            let [year, month, day] = Vec::from_iter(text.trim().split('-'))[..] else { return None };
            let month = Month::try_from(month.parse::<u8>().ok()?).ok().filter(|_| year.len() == 4)?;
            Date::from_calendar_date(year.parse().ok()?, month, day.parse().ok()?).ok()
        };
        read().map(Self).ok_or_else(|| "expected a day, such as 2030-01-31".into())
    }
}

/// A year, and its month and day if it has them.
type Reading = (i32, Option<u8>, Option<u8>);

impl Day {
    pub fn today() -> Self {
        Self(OffsetDateTime::now_utc().date())
    }

    pub fn year(self) -> i32 {
        self.0.year()
    }

    /// Of milliseconds since 1970. If a date `is_expected`, also of such seconds, or of a spreadsheet's days since 1900.
    pub fn when_counted(self, text: &str, is_expected: bool) -> Option<When> {
        let count =
            text.parse::<f64>().ok().filter(|own| is_expected || LIKELY_MILLISECONDS.contains(own))?;
        let seconds = match (count.log10() as u32).saturating_add(1) {
            5 => (count - DAYS_TO_1970) * 86_400.0,
            9 | 10 => count,
            12 | 13 => count / 1000.0,
            _ => return None,
        };
        let date = OffsetDateTime::from_unix_timestamp(seconds as i64).ok()?.date();
        Some(if date <= self.0 { When::Past } else { When::ToCome })
    }

    /// `None` if it is no date. A year or a month alone is one only if a date `is_expected`.
    pub fn when(self, text: &str, is_expected: bool) -> Option<When> {
        let mut all = readings(text)?;
        if all.iter().any(|own| UNSET_YEARS.contains(&own.0) || *own == (1970, Some(1), Some(1))) {
            return (text.len() >= 8).then_some(When::Unset);
        }
        all.retain(|&(year, month, day)| {
            (year > 1900 && (year < 2100 || text.contains(['-', '/'])))
                && month.is_none_or(|own| (1..=12).contains(&own))
                && day.map_or(is_expected, |own| (1..=31).contains(&own))
        });
        let today = (self.0.year(), u8::from(self.0.month()), self.0.day());
        let when = |(year, month, day): Reading| match () {
            () if (year, month.unwrap_or(12), day.unwrap_or(31)) <= today => When::Past,
            () if (year, month.unwrap_or(1), day.unwrap_or(1)) > today => When::ToCome,
            () => When::Unsure,
        };
        all.into_iter().map(when).reduce(|one, other| if one == other { one } else { When::Unsure })
    }
}

fn readings(text: &str) -> Option<Vec<Reading>> {
    (LETTERS.contains(&text.len()) && text.bytes().filter(u8::is_ascii_digit).count() >= 3).then_some(())?;
    let runs = |is_it: fn(char) -> bool| text.split(move |own| !is_it(own)).filter(|own| !own.is_empty());
    let mut named = None;
    for word in runs(char::is_alphabetic).map(str::to_lowercase) {
        match MONTHS.iter().position(|own| word.len() >= 3 && own.starts_with(&word)) {
            Some(month) => named = Some(month as u8 + 1),
            None if BESIDE_DATES.contains(&&*word) && text.starts_with(|own: char| own.is_ascii_digit()) => {}
            None if named.is_some() && BESIDE_DATES.contains(&&*word) => {}
            None => return None,
        }
    }
    let small = |run: &str| run.parse::<u8>().ok().filter(|_| run.len() <= 2);
    let year = |run: &str| match (run.len(), run.parse::<i32>().ok()?) {
        (4, year) => Some(year),
        // As POSIX reads two digits.
        (2, year) => Some(year + if year < 69 { 2000 } else { 1900 }),
        _ => None,
    };
    let is_decimal = text.parse::<f64>().is_ok() && text.contains('.');
    let date = without_times(text);
    let numbers = Vec::from_iter(date.split(|own: char| !own.is_ascii_digit()).filter(|own| !own.is_empty()));
    let (mut all, rest): (_, &[&str]) = match (&numbers[..], named) {
        (&[own] | &[own, "0"], None) if own.len() == 4 => (vec![(year(own)?, None, None)], &[]),
        // ArcGIS counts milliseconds.
        (&[own] | &[own, "0"], None) if matches!(own.len(), 12 | 13) && own.ends_with("000") => {
            let date = OffsetDateTime::from_unix_timestamp(own.parse::<i64>().ok()? / 1000).ok()?;
            (vec![(date.year(), Some(date.month().into()), Some(date.day()))], &[])
        }
        _ if is_decimal => return None,
        (&[own, ref rest @ ..], None) if matches!(own.len(), 8 | 14) => {
            (vec![(year(&own[..4])?, Some(small(&own[4..6])?), Some(small(&own[6..8])?))], rest)
        }
        (&[own], Some(_)) => (vec![(year(own)?, named, None)], &[]),
        (&[own, day, ref rest @ ..], Some(_)) if own.len() == 4 => {
            (vec![(year(own)?, named, Some(small(day)?))], rest)
        }
        (&[day, own, ref rest @ ..], Some(_)) => (vec![(year(own)?, named, Some(small(day)?))], rest),
        (&[own, month] | &[month, own], None) if own.len() == 4 => {
            (vec![(year(own)?, Some(small(month)?), None)], &[])
        }
        (&[own, month, day, ref rest @ ..], None) if own.len() == 4 => {
            (vec![(year(own)?, Some(small(month)?), Some(small(day)?))], rest)
        }
        (&[first, second, last, ref rest @ ..], None) => {
            let (own, one, other) = (year(last)?, Some(small(first)?), Some(small(second)?));
            let year_first = year(first).zip(small(last)).filter(|_| !date.contains('.'));
            let year_first = year_first.map(|(own, day)| (own, other, Some(day)));
            ([(own, one, other), (own, other, one)].into_iter().chain(year_first).collect(), rest)
        }
        _ => return None,
    };
    // A period or a list goes on, perhaps into another year. One number of two digits is a time's zone.
    let later = rest.iter().enumerate().filter_map(|(place, own)| match own.len() {
        4 | 8 | 14 => year(&own[..4]),
        _ => year(own).filter(|_| (place > 0 || !text.contains(':')) && place + 1 == rest.len()),
    });
    let later = later.filter(|own| (1901..2100).contains(own));
    all.extend(later.flat_map(|own| [(own, Some(1), Some(1)), (own, Some(12), Some(31))]));
    Some(all)
}

/// With a space for each such as `10:12` or `10:12:00.5`.
fn without_times(text: &str) -> Cow<'_, str> {
    let is_of_time = |letter: char| letter.is_ascii_digit() || [':', '.'].contains(&letter);
    let is_time = |run: &&str| run.split_once(':').is_some_and(|own| (1..=2).contains(&own.0.len()));
    let times = text.split(|letter| !is_of_time(letter)).filter(is_time);
    times.fold(text.into(), |text, own| text.replacen(own, " ", 1).into())
}
