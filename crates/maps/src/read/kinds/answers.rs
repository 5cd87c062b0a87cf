//! What the user has said of a layer's kinds, with `--built`, `--dig` or `--serve`.

use super::census::{Census, Values, kind};
use crate::ImportError;
use crate::error::quote;
use crate::read::dates::Day;
use crate::read::gis::{Fields, Purpose, is_same_word};
use crate::read::given::is_called;
use crate::read::ledger::{Account, Ledger};
use crate::read::schema::is_value;
use crate::read::table::Hints;
use rayon::prelude::*;

/// In place of a value: each layer that nothing else answers is taken whole.
pub const ALL: &str = "all";
const FILLED: &str = "*";
pub const BLANK: &str = "(blank)";

pub fn flag(purpose: Purpose) -> &'static str {
    match purpose {
        Purpose::Cables => "built",
        Purpose::Sites => "serve",
        _ => "dig",
    }
}

/// Each as it was given, and as it reads for this file. One that begins with `FILE:` fits no heading of another.
pub fn given<'a>(
    purpose: Purpose,
    hints: &'a Hints,
    Account { file, .. }: Account<'a>,
) -> impl Iterator<Item = (&'a str, &'a str)> + Clone {
    of_all_files(purpose, hints).iter().map(move |text| {
        let mut parts = text.match_indices(':').map(|(place, _)| (&text[..place], &text[place + 1..]));
        (
            &**text,
            parts.find(|own| is_called(file, own.0) && own.1.contains('=')).map_or(&**text, |own| own.1),
        )
    })
}

/// Whether an answer names this heading, in some file.
pub fn is_about(answer: &str, heading: &str) -> bool {
    let Some((named, _)) = answer.split_once('=') else { return false };
    is_same_word(named, heading)
        || named.split_once(':').is_some_and(|own| own.0.contains('.') && is_same_word(own.1, heading))
}

fn of_all_files(purpose: Purpose, hints: &Hints) -> &[String] {
    match purpose {
        Purpose::Cables => &hints.built,
        Purpose::Sites => &hints.serve,
        _ => &hints.dig,
    }
}

/// What is said of one column.
#[derive(Default)]
pub struct Answer<'a> {
    kept: Vec<&'a str>,
    left: Vec<&'a str>,
    /// Whether the user named the column, and not only a value.
    pub has_heading: bool,
}

fn fits(given: &str, value: &str) -> bool {
    let is_it = |value: &str| given != FILLED && is_value(given, value);
    is_it(value) || (given == BLANK && value.is_empty()) || Fields::items(value).into_iter().any(is_it)
}

impl<'a> Answer<'a> {
    /// `None` unless the column has one of the values, so that a misspelt answer brings the question back. A value without
    /// a heading is for a column that `takes_bare` it.
    pub fn of(
        given: impl Iterator<Item = (&'a str, &'a str)>,
        (heading, values): (&str, &Values),
        has_blanks: bool,
        takes_bare: impl Fn(&str) -> bool,
        (flag, account): (&'static str, Account),
    ) -> Option<Self> {
        let mut answer = Self::default();
        for (whole, text) in given {
            let (list, value) = match text.split_once('=') {
                Some((name, value)) if is_same_word(name.trim_end_matches('!'), heading) => {
                    answer.has_heading = true;
                    (if name.ends_with('!') { &mut answer.left } else { &mut answer.kept }, value.trim())
                }
                None if takes_bare(text) => (&mut answer.kept, text.trim()),
                _ => continue,
            };
            account.heed(flag, whole);
            list.push(value);
        }
        let is_met = |own: &&str| {
            *own == FILLED || values.all().chain(has_blanks.then_some("")).any(|value| fits(own, value))
        };
        answer.kept.iter().chain(&answer.left).any(is_met).then_some(answer)
    }

    /// Of a value that it names.
    pub fn says(&self, value: &str) -> Option<bool> {
        let is_in = |list: &[&str]| list.iter().any(|own| fits(own, value));
        // The very spelling beats one in another case, or with a star.
        let is_kept = self.kept.contains(&value) && !self.left.contains(&value);
        if is_in(&self.left) && !is_kept {
            Some(false)
        } else {
            (is_kept || is_in(&self.kept)).then_some(true)
        }
    }

    /// Of any other. Whoever lists what is there counts on the rest being left out.
    pub fn keeps_rest(&self, value: &str) -> bool {
        let has_filled = |list: &[&str]| !value.is_empty() && list.contains(&FILLED);
        !has_filled(&self.left) && (self.kept.is_empty() || has_filled(&self.kept))
    }
}

/// A census lists only a column's first values. This adds one for each answer that fits a later one.
pub fn find_values<'f, 'a, T: Sync>(
    given: impl Iterator<Item = (&'a str, &'a str)> + Clone,
    census: &mut Census,
    features: &'f [T],
    fields: &(impl Fn(&'f T) -> Option<Fields> + Sync),
    today: Day,
) {
    for (heading, values) in census.columns.iter_mut().filter(|own| own.1.has_more) {
        for (_, text) in given.clone() {
            let (name, given) = text.split_once('=').unwrap_or((heading, text));
            let (is_here, given) = (is_same_word(name.trim_end_matches('!'), heading), given.trim());
            if is_here && ![ALL, FILLED, BLANK].contains(&given) && !values.all().any(|own| fits(given, own))
            {
                let found = features.par_iter().find_map_first(|own| {
                    let text = fields(own)?.text(&[heading])?;
                    Some(kind(heading, &text, today)).filter(|own| fits(given, own)).map(str::to_owned)
                });
                values.counts.extend(found.map(|own| (own, 1)));
            }
        }
    }
}

/// An answer that is for no layer would be ignored.
pub fn check_used(hints: &Hints, ledger: &Ledger) -> Result<(), ImportError> {
    for purpose in [Purpose::Cables, Purpose::Roads, Purpose::Sites] {
        let (flag, noun) = (flag(purpose), purpose.noun());
        if let Some(lost) =
            of_all_files(purpose, hints).iter().find(|own| *own != ALL && !ledger.is_heeded(flag, own))
        {
            return Err(ImportError(format!(
                "--{flag} {} is for no {noun} here. Give a column that some {noun} has, as --{flag} HEADING=VALUE",
                quote(lost)
            )));
        }
    }
    Ok(())
}
