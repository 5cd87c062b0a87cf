//! Columns that are blank throughout one file. Beside the other tiles of its layer, those blanks mean what they do there.

use super::census::{Census, Kinds, Values};
use super::reading::{Reading, Role, Says};
use super::roles::Setting;
use crate::read::gis::{Fields, Purpose, is_same_word};
use crate::read::schema::{OURS, has_heading};
use api::Question;
use rayon::prelude::*;

fn is_of_works(heading: &str, purpose: Purpose) -> bool {
    purpose == Purpose::Cables && matches!(Role::of_works(heading), Some(Role::Done))
}

/// Adds those that an answer names, or that may say whether cable is built. A census has only what is filled in.
pub fn add_columns<'f, T: Sync>(
    census: &mut Census,
    features: &'f [T],
    whole: impl Fn(&'f T) -> Fields + Sync,
    kinds: &Kinds,
    setting: Setting,
) {
    let named = setting.answers().filter_map(|own| own.1.split_once('='));
    let named = Vec::from_iter(named.map(|own| own.0.trim_end_matches('!').trim().to_lowercase()));
    let declared = setting.account.declared(setting.purpose, setting.layer);
    let of_works = declared.iter().filter(|own| is_of_works(own, setting.purpose));
    for heading in named.iter().chain(of_works).filter(|_| census.features > 0) {
        if census.columns.contains_key(heading) {
            continue;
        }
        let cells = || features.par_iter().filter_map(|own| whole(own).text(&[heading]));
        let is_there = declared.iter().any(|own| is_same_word(own, heading)) || cells().any(|_| true);
        if is_there && cells().all(|own| kinds.of(heading, &own).is_empty()) {
            census.columns.insert(heading.clone(), Values { is_blank: true, ..Values::default() });
        }
    }
}

/// Of such a column.
pub fn role(heading: &str, purpose: Purpose) -> Option<Role> {
    let is_of_cable = purpose == Purpose::Cables && matches!(Role::of_works(heading), Some(Role::Status));
    (has_heading(&OURS.headings.status, heading) || is_of_cable).then_some(Role::Status)
}

/// Alone, a blank `built` says nothing. It is asked about if another file has a yes or a date there, and no no.
pub fn compare(
    readings: &[Reading],
    census: &Census,
    is_settled: bool,
    question: impl Fn(&[&Reading]) -> Question,
    Setting { purpose, account, .. }: Setting,
) {
    let is_telling = |own: &&Reading| own.blank != Says::Nothing && own.answer.is_none();
    readings.iter().filter(is_telling).for_each(|own| account.blanks_tell(purpose, &own.heading));
    for (heading, _) in census.columns.iter().filter(|own| !is_settled && own.1.is_blank) {
        let (heading, role, blank) = (heading.clone(), Role::Unread, Says::Nothing);
        let reading =
            Reading { heading, role, answer: None, blank, is_in_doubt: true, is_of_candidates: false };
        account.ask_in_case(purpose, &reading.heading, question(&[&reading]));
    }
}
