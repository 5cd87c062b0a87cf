//! What a variant says of itself. The next change takes all of that out, and says anew what is still so.

use crate::model::cut_off::NO_PLAN;
use crate::model::draft::Draft;
use crate::model::legend::Entry;
use crate::model::lineage::Lineage;
use crate::read::site::FORGONE_NOTE;
use std::collections::BTreeSet;
use steiner::format::doubt_in;

/// The page looks for a job's relatives among those with this note.
const VARIANT: &str = "Variant of `";
const PRICED: &str =
    "The cost includes a price for each premise left unserved. The bill has the real revenues.";
const BARE: &str =
    "A solve for a curve, without its map. The cost includes a price for each premise left unserved.";
const CUT_OFF: &str = "This cuts off ";

/// Takes the notes out. Returns the name of the first instance, and the changes since in words.
pub fn take(draft: &mut Draft) -> Option<(String, Vec<String>)> {
    draft.legend.retain(|entry| !matches!(entry, Entry::VariantOf(_) | Entry::Trend(_) | Entry::NewRules));
    let Some(Entry::Note(note)) = draft.legend.first() else { return None };
    let (origin, words) = note.strip_prefix(VARIANT)?.strip_suffix('.')?.split_once("`: ")?;
    let history = (origin.into(), vec![words.into()]);
    let is_own = |note: &str| [VARIANT, CUT_OFF, NO_PLAN, PRICED].iter().any(|start| note.starts_with(start));
    draft.legend.retain(|entry| !matches!(entry, Entry::Note(note) if is_own(note)));
    Some(history)
}

/// A variant ends as a whole file does, so a note must say if its original did not. Returns each such note.
pub fn carry_doubts(legend: &mut Vec<Entry>, original: &steiner::Instance) -> Vec<String> {
    let notes = legend.iter().filter_map(|own| if let Entry::Note(note) = own { Some(note) } else { None });
    let mut doubts = Vec::from_iter(notes.filter(|own| doubt_in(own).is_some()).cloned());
    let new = Vec::from_iter(original.doubts().filter(|own| !doubts.contains(own)).cloned());
    let after_first = legend.iter().position(|own| matches!(own, Entry::Note(_))).map_or(0, |own| own + 1);
    legend.splice(after_first..after_first, new.iter().cloned().map(Entry::Note));
    doubts.extend(new);
    doubts
}

/// Of the sites with a revenue that no plan can reach.
pub fn cut_off(draft: &Draft, sites: &BTreeSet<usize>) -> Option<String> {
    let sites = Vec::from_iter(sites.iter().copied());
    let (names, count) = (draft.names(&sites), sites.len());
    (count > 0).then(|| format!("{CUT_OFF}{names}. Revenues that are forgone for that: {count}."))
}

pub fn tell_of_a_loss(legend: &[Entry]) -> bool {
    legend.iter().any(
        |entry| matches!(entry, Entry::Note(note) if note.starts_with(CUT_OFF) || note.starts_with(NO_PLAN)),
    )
}

/// Whether it is about a variant at a price for each premise, and not about the map.
pub fn is_of_pricing(note: &str) -> bool {
    note == PRICED || note == BARE || note.starts_with(VARIANT)
}

/// Leaves of a priced variant only what a solve needs. That packs to a third.
pub fn strip(draft: &mut Draft) {
    draft.positions.forget();
    draft.legend.retain(|entry| match entry {
        Entry::Note(note) => !is_of_pricing(note),
        _ => matches!(entry, Entry::VariantOf(_) | Entry::Priced(_)),
    });
    draft.legend.insert(1, Entry::Note(BARE.into()));
}

/// `loss` tells of the sites that are cut off.
pub fn write(
    legend: &mut Vec<Entry>,
    has_prizes: bool,
    lineage: Lineage,
    [origin, words]: [&str; 2],
    loss: Option<String>,
) {
    let is_priced = legend.iter().any(|entry| matches!(entry, Entry::Priced(_)));
    let has_revenues = !is_priced && has_prizes;
    legend.retain(|entry| !matches!(entry, Entry::Note(note) if note == FORGONE_NOTE));
    // A list of jobs has room for only the first notes, and must say what a cost is.
    let forgone = has_revenues.then(|| FORGONE_NOTE.to_owned());
    let notes = [format!("{VARIANT}{origin}`: {words}.")].into_iter();
    let notes = notes.chain(forgone).chain(is_priced.then(|| PRICED.into())).chain(loss);
    let Lineage { variant_of, trend, has_new_rules, .. } = lineage;
    let others = [(trend != 0).then_some(Entry::Trend(trend)), has_new_rules.then_some(Entry::NewRules)];
    let lineage = [Entry::VariantOf(variant_of)].into_iter().chain(others.into_iter().flatten());
    legend.splice(..0, lineage.chain(notes.map(Entry::Note)));
}
