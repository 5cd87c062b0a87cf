//! What the user has said of a layer's kinds, with `--built`, `--dig` or `--serve`.

use super::census::{Census, Kinds, Values};
use crate::ImportError;
use crate::error::quote;
use crate::read::gis::{Fields, Purpose, is_same_word};
use crate::read::ledger::{Account, Heed, Ledger};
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

/// Each as it was given, and as it reads for this layer. One that begins with `FILE:` or `FILE:LAYER:` fits no heading of another.
pub fn given<'a>(
    purpose: Purpose,
    hints: &'a Hints,
    (file, layer): (&'a str, Option<&'a str>),
) -> impl Iterator<Item = (&'a str, &'a str)> + Clone {
    let after = |text: &'a str, name: &str| text.strip_prefix(name)?.strip_prefix(':');
    of_all_files(purpose, hints).iter().map(move |text| {
        let own = after(text.trim_start_matches("./"), file.trim_start_matches("./"));
        let own = own.map(|own| layer.and_then(|layer| after(own, layer)).unwrap_or(own));
        (&**text, own.filter(|own| own.contains('=')).unwrap_or(text))
    })
}

/// The heading and the value of each that names both.
pub fn named<'a>(given: impl Iterator<Item = (&'a str, &'a str)>) -> Vec<(&'a str, &'a str)> {
    let all = given.filter_map(|own| own.1.split_once('='));
    let all = all.map(|(heading, value)| (heading.trim_end_matches('!'), value.trim()));
    all.filter(|own| own.1 != FILLED).collect()
}

/// Whether an answer names this heading, in some file.
pub fn is_about(answer: &str, heading: &str) -> bool {
    let Some((named, _)) = answer.split_once('=') else { return false };
    let of_file = named.rsplit_once(':').filter(|own| own.0.contains('.'));
    is_same_word(named, heading) || of_file.is_some_and(|own| is_same_word(own.1, heading))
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
    /// Whether the column has one of the values. If not, it is no answer for this layer.
    pub is_met: bool,
    /// Whether `all` is given too, so that it only adds to what counts.
    pub adds: bool,
}

fn fits(given: &str, value: &str) -> bool {
    let is_it = |value: &str| given != FILLED && is_value(given, value);
    is_it(value) || (given == BLANK && value.is_empty()) || Fields::items(value).into_iter().any(is_it)
}

impl<'a> Answer<'a> {
    /// A value without a heading is for a column that `takes_bare` it.
    pub fn of(
        given: impl Iterator<Item = (&'a str, &'a str)>,
        (heading, values): (&str, &Values),
        has_blanks: bool,
        takes_bare: impl Fn(&str) -> bool,
        (flag, account): (&'static str, Account),
    ) -> Self {
        let (mut answer, mut all) = (Self::default(), Vec::new());
        for (whole, text) in given {
            answer.adds |= text == ALL;
            let (list, value) = match text.split_once('=') {
                Some((name, value)) if is_same_word(name.trim_end_matches('!'), heading) => {
                    answer.has_heading = true;
                    (if name.ends_with('!') { &mut answer.left } else { &mut answer.kept }, value.trim())
                }
                None if takes_bare(text) => (&mut answer.kept, text.trim()),
                _ => continue,
            };
            list.push(value);
            all.push((whole, value, text.contains('=')));
        }
        for (whole, own, has_heading) in all {
            let is_met =
                own == FILLED || values.all().chain(has_blanks.then_some("")).any(|value| fits(own, value));
            // It may be a misspelling of any value that nothing names.
            let is_doubtful =
                || has_heading && (values.has_more || values.all().any(|own| answer.says(own).is_none()));
            account.heed(
                flag,
                whole,
                if is_met {
                    Heed::Met
                } else if is_doubtful() {
                    Heed::Doubtful
                } else {
                    Heed::Idle
                },
            );
            answer.is_met |= is_met;
        }
        answer
    }

    /// Whether it lists what counts under this heading, and the layer has none of that. It may be a tile with nothing to keep, or
    /// have another meaning for that heading.
    pub fn would_keep_nothing(&self) -> bool {
        self.has_heading && !self.is_met && !self.kept.is_empty()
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
    kinds: &Kinds,
) {
    for (heading, values) in census.columns.iter_mut().filter(|own| own.1.has_more) {
        for (_, text) in given.clone() {
            let (name, given) = text.split_once('=').unwrap_or((heading, text));
            let (is_here, given) = (is_same_word(name.trim_end_matches('!'), heading), given.trim());
            if is_here && ![ALL, FILLED, BLANK].contains(&given) && !values.all().any(|own| fits(given, own))
            {
                let found = features.par_iter().find_map_first(|own| {
                    let text = fields(own)?.text(&[heading])?;
                    Some(kinds.of(heading, &text)).filter(|own| fits(given, own)).map(str::to_owned)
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
        for own in of_all_files(purpose, hints).iter().filter(|own| *own != ALL) {
            let fault = match ledger.heed_of(flag, own) {
                None => format!(
                    "is for no {noun} here. Give a column that some {noun} has, as --{flag} HEADING=VALUE"
                ),
                Some(Heed::Doubtful) => {
                    format!("names a value that no {noun} has. Spell it as the file does, or leave it out")
                }
                Some(_) => continue,
            };
            return Err(ImportError(format!("--{flag} {} {fault}", quote(own))));
        }
    }
    Ok(())
}
