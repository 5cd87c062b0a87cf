//! What a planner has noted of the works, on a plan's cables. Each lists the columns that it has from its road, so all others are notes.

use super::status_words::Heading;
use super::words::{CLASS, HIGHWAY};
use crate::read::gis::{Fields, OF_ROAD, ROAD_PREFIX, is_a_plans_column, is_of_plan, is_same_word};
use crate::read::sheet::renames::STATUS;
use crate::read::table::Hints;
use crate::read::word::{bare, is_blank};
use std::ops::RangeInclusive;

pub(super) const NEW: &str = "new";
/// Stands for a `status` that was rubbed out.
pub(super) const EMPTIED: &str = "(empty)";
/// Ours between towns or in some formats, or a GIS's.
const NO_NOTES: &str =
    "km from_name to_name premises_b own_trench crosses change other_attributes id fid name layer path";
/// Under these, a date says that the works are done.
const DONE: &str = "built asbuilt build installed install completed complete completion constructed gebaut";
const BESIDE_DATES: [&str; 4] = ["date", "on", "at", "year"];
const DIGITS_OF_A_YEAR: usize = 4;
/// Of a heading that a Shapefile has cut, which it never does within a letter.
const CUT_BYTES: RangeInclusive<usize> = 9..=10;

/// A plan's sheet has no `kind`.
pub(super) fn is_planned_by_us(fields: &Fields) -> bool {
    let has_our_status = fields.text(&[STATUS]).is_some_and(|own| [NEW, "existing"].contains(&&*own));
    is_of_plan(fields) || (has_our_status && fields.text(&["from_name", "premises_beyond"]).is_some())
}

/// Of a plan's cable.
pub fn was_there(fields: &Fields) -> bool {
    fields.text(&[STATUS]).as_deref() == Some("existing")
}

/// Whether a planner may want this heading for a note. A plan leaves it free, so that no note is written over its road's.
pub fn is_for_notes(name: &str) -> bool {
    let name = name.trim().to_lowercase();
    !name.starts_with(ROAD_PREFIX) && matches!(heading(&name), Heading::Status | Heading::Flag { .. })
}

/// The value of [`OF_ROAD`]. It ends in `class`, unless it has been cut short.
pub fn list<'a>(names: impl Iterator<Item = &'a str>) -> String {
    names.map(|name| name.replace(';', " ") + ";").collect::<String>() + CLASS[0]
}

/// `None` for a cable that does not say.
pub fn listed(fields: &Fields) -> Option<Vec<String>> {
    let mut names = Vec::from_iter(fields.text(&[OF_ROAD])?.split(';').map(str::to_owned));
    (names.pop()? == CLASS[0]).then_some(names)
}

/// Also as a Shapefile cuts the name, and numbers it if another begins alike.
pub fn is_heading_of(heading: &str, name: &str) -> bool {
    let stem = || bare(heading.trim_end_matches(|letter: char| letter.is_ascii_digit()));
    is_same_word(heading.trim_end_matches('_'), name.trim_end_matches('_'))
        || (name.contains(|letter: char| !letter.is_alphanumeric()) && bare(heading) == bare(name))
        || (CUT_BYTES.contains(&heading.len())
            && name.len() >= heading.len()
            && bare(name).starts_with(&stem()))
}

/// Whether the user has said that it holds statuses, in some file.
pub fn is_named(name: &str, hints: &Hints) -> bool {
    let of_built = hints.built.iter().filter_map(|own| Some(own.split_once('=')?.0));
    hints.columns.all(STATUS).chain(of_built).any(|own| is_same_word(own, name))
}

/// Each that is filled in and is not the plan's own: a road's, or a planner's.
pub fn others<'a>(fields: &'a Fields, hints: &'a Hints) -> impl Iterator<Item = (String, String)> {
    let is_other = |name: &str| !name.starts_with(ROAD_PREFIX) && !NO_NOTES.split(' ').any(|own| own == name);
    sayings(fields)
        .filter(move |(name, _)| !is_a_plans_column(name) && (is_other(name) || is_named(name, hints)))
}

pub(super) fn notes(fields: &Fields, hints: &Hints) -> Fields {
    let of_road = listed(fields).unwrap_or_default();
    let status = Fields::default().with(STATUS, fields.text(&[STATUS]).filter(|own| own != NEW));
    let own = others(fields, hints).filter(|(name, _)| !of_road.iter().any(|own| is_heading_of(name, own)));
    own.fold(status, |all, (name, text)| {
        let is_done = may_have_dates(&name) && text.matches(char::is_numeric).count() >= DIGITS_OF_A_YEAR;
        all.with(&name, if is_done { "yes" } else { &text })
    })
}

/// Of a note.
pub(super) fn heading(name: &str) -> Heading {
    match may_have_dates(name) {
        true => Heading::Flag { means_built: true, is_prefix: false },
        false => Heading::of(name),
    }
}

fn may_have_dates(name: &str) -> bool {
    let words = name.split(|letter: char| !letter.is_alphanumeric());
    let rest: String = words.filter(|word| !BESIDE_DATES.contains(word)).collect();
    DONE.split(' ').any(|own| own == rest)
}

/// Each attribute that is filled in, with its name in lower case.
pub(super) fn sayings(fields: &Fields) -> impl Iterator<Item = (String, String)> {
    let all = fields
        .iter()
        .map(|(name, value)| (name.trim().to_lowercase(), Fields::plain(value).trim().to_owned()));
    all.filter(|(name, text)| name != HIGHWAY && !is_blank(text))
}
