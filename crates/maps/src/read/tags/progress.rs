//! What a planner has noted of the works, on a plan's cables. Each lists the columns that it has from its road, so all others are notes.

use super::words::{CLASS, HIGHWAY};
use crate::hashing::HashMap;
use crate::read::gis::{Fields, OF_ROAD, ROAD_PREFIX, is_a_plans_column, is_of_plan, is_same_word};
use crate::read::kinds::{is_about, is_about_works};
use crate::read::sheet::renames::STATUS;
use crate::read::table::Hints;
use crate::read::word::{bare, is_blank};
use std::cell::{LazyCell, RefCell};
use std::ops::RangeInclusive;

pub(super) const NEW: &str = "new";
/// Ours between towns or in some formats, or a GIS's.
const NO_NOTES: &str =
    "km from_name to_name own_trench crosses change other_attributes id fid name layer path";
/// Of a heading that a Shapefile has cut, which it never does within a letter.
const CUT_BYTES: RangeInclusive<usize> = 9..=10;

/// A plan's sheet has no `kind`.
pub(super) fn is_planned_by_us(fields: &Fields) -> bool {
    let has_our_status = fields.cell(STATUS).is_some_and(|own| [NEW, "existing"].contains(&&*own));
    is_of_plan(fields) || (has_our_status && fields.text(&["from_name", "premises_beyond"]).is_some())
}

/// Of a plan's cable.
pub fn was_there(fields: &Fields) -> bool {
    fields.cell(STATUS).as_deref() == Some("existing")
}

/// Whether a planner may want this heading for a note. A plan leaves it free, so that no note is written over its road's.
pub fn is_for_notes(name: &str) -> bool {
    /// Each of a plan's cables asks this of its road's few headings.
    const MOST_KNOWN: usize = 1024;
    thread_local!(static KNOWN: RefCell<HashMap<String, bool>> = RefCell::default());
    KNOWN.with_borrow_mut(|known| {
        known.get(name).copied().unwrap_or_else(|| {
            let own = name.trim().to_lowercase();
            let is_for_notes = !own.starts_with(ROAD_PREFIX) && is_about_works(&own);
            known.extend((known.len() < MOST_KNOWN).then(|| (name.into(), is_for_notes)));
            is_for_notes
        })
    })
}

/// Whether nothing in this heading suggests a status.
pub fn is_plain(name: &str) -> bool {
    !is_about_works(name)
}

/// The value of [`OF_ROAD`]. It ends in `class`, unless it has been cut short.
pub fn list<'a>(names: impl Iterator<Item = &'a str>) -> String {
    let mut list = String::with_capacity(64);
    names.for_each(|name| {
        list.extend(name.chars().map(|own| if own == ';' { ' ' } else { own }).chain([';']))
    });
    list + CLASS[0]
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
            && (heading.len() == *CUT_BYTES.end() || !name.is_ascii())
            && bare(name).starts_with(&stem()))
}

/// Whether the user has said that it holds statuses, in some file.
pub fn is_named(name: &str, hints: &Hints) -> bool {
    hints.columns.all(STATUS).any(|own| is_same_word(own, name))
        || hints.built.iter().any(|own| is_about(own, name))
}

/// Each that is filled in and is not the plan's own, with its name in lower case: a road's, or a planner's.
pub fn others<'a>(fields: &'a Fields, hints: &'a Hints) -> impl Iterator<Item = (String, String)> {
    let is_other = |name: &str| !name.starts_with(ROAD_PREFIX) && !NO_NOTES.split(' ').any(|own| own == name);
    // Most are the plan's own, and need no copy to be made.
    let all = fields.texts().filter(|(name, _)| !is_a_plans_column(name));
    let all = all.map(|(name, text)| (name.trim().to_lowercase(), text.trim().to_owned()));
    all.filter(move |(name, text)| {
        name != HIGHWAY
            && !is_blank(text)
            && !is_a_plans_column(name)
            && (is_other(name) || is_named(name, hints))
    })
}

pub(super) fn notes(fields: &Fields, hints: &Hints) -> Fields {
    let of_road = LazyCell::new(|| listed(fields).unwrap_or_default());
    // One that is there under its own name has not been cut to another.
    let is_roads = |name: &str, own: &String| match fields.get(own) {
        Some(_) => is_same_word(name, own.trim()),
        None => is_heading_of(name, own),
    };
    let own = others(fields, hints).filter(|(name, _)| !of_road.iter().any(|own| is_roads(name, own)));
    own.fold(Fields::default(), |all, (name, text)| all.with(&name, text))
}
