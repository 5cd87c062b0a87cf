//! The planning rules, which are put on a finished draft: the exchanges' terms, a longest route, and protected sites.
//!
//! Before they are imposed a draft has the user's own graph and terms, and afterwards what a solver is to be told.
//! To lift them is the exact reverse (journal/lifting-a-rule.md).

mod built_drops;
mod edits;
mod exchanges;
mod live;
mod lookup;
mod protection;
mod routes;
mod shortest;
mod trenches;

pub use exchanges::room;
pub use routes::lift as lift_limit;

use crate::ImportError;
use crate::hashing::HashMap;
use crate::model::draft::Draft;
use crate::model::legend::Entry;
use crate::model::limit::{Fate, Limit};
use crate::model::stated::Stated;
use std::collections::BTreeMap;

/// Returns the notes that it adds, which count the sites for which a rule gave way (rule 12).
pub fn impose(
    draft: &mut Draft,
    limit: Option<Limit>,
    mut stated: Stated,
) -> Result<Vec<String>, ImportError> {
    protection::set_aside(draft, &mut stated);
    let mut of_capacities = exchanges::impose(draft, &mut stated)?;
    of_capacities.extend(live::impose(draft, &mut stated.live)?);
    let (has_capacities, has_rings) = (!draft.terms.capacities.is_empty(), !draft.protected.is_empty());
    let mut notes = match limit {
        _ if has_capacities && (limit.is_some() || has_rings) => {
            return Err(ImportError(
                "a `capacity` cannot yet be combined with --max-route or `protect`".into(),
            ));
        }
        Some(_) if has_rings => {
            return Err(ImportError("--max-route cannot yet be combined with `protect`".into()));
        }
        Some(limit) => routes::impose(draft, limit, &mut stated.allowances)?,
        None if !has_rings => Vec::new(),
        None if draft.legend.iter().any(|entry| entry.gate().is_some()) => {
            return Err(ImportError("an `opening_cost` cannot yet be combined with `protect`".into()));
        }
        None => protection::impose(draft, stated.is_written)?,
    };
    notes.append(&mut of_capacities);
    // An empty record still shows that nothing was lost.
    if has_rings || (has_capacities && draft.recipe().is_none()) || stated != Stated::default() {
        draft.legend.push(Entry::Stated(stated.into()));
    }
    draft.legend.extend(notes.iter().cloned().map(Entry::Note));
    draft.tie().map(|()| notes)
}

/// Lifts all but [a longest route](lift_limit), so that the draft can be changed. Returns what the draft has no place for.
pub fn lift(draft: &mut Draft) -> Stated {
    let record = draft.legend.extract_if(.., |entry| matches!(entry, Entry::Stated(_))).last();
    let mut stated = match record {
        Some(Entry::Stated(stated)) => *stated,
        _ => unrecorded(draft),
    };
    protection::lift(draft, &mut stated);
    live::lift(draft);
    exchanges::lift(draft, &mut stated);
    stated
}

/// Whether 0.6 put protection on it, which deleted drops for good, and took other lines for one trench.
pub fn has_lost_edges(draft: &Draft) -> bool {
    draft.legend.iter().all(|entry| !matches!(entry, Entry::Stated(_))) && {
        let stated = unrecorded(draft);
        stated.may_lack_protection && !stated.is_written
    }
}

/// Of a file that has no rule, is from 0.6, or was given its rule by hand.
fn unrecorded(draft: &Draft) -> Stated {
    let has = |is_it: &dyn Fn(&Entry) -> bool| draft.legend.iter().any(is_it);
    if draft.protected.is_empty() && draft.terms.capacities.is_empty() {
        return Stated::default();
    }
    let was_imposed = has(&|entry| matches!(entry, Entry::Exposed(_)));
    let was_imported = was_imposed && has(&|entry| matches!(entry, Entry::Geographic));
    Stated {
        is_written: !draft.protected.is_empty() && !was_imported,
        may_lack_protection: was_imposed,
        may_lack_capacities: !draft.terms.capacities.is_empty()
            && draft.recipe().is_none()
            && has(&|entry| matches!(entry, Entry::VariantOf(_))),
        ..Stated::default()
    }
}

/// The sites for which a rule gave way, by their ids, each with its vertex.
pub fn exempt(draft: &Draft) -> BTreeMap<String, usize> {
    let too_far = draft.legend.iter().filter_map(|entry| match *entry {
        Entry::TooFar(site, Fate::Served | Fate::LeftOut) => Some(site),
        _ => None,
    });
    let numbers = Vec::from_iter(too_far.chain(protection::exposed(draft)));
    let named = draft.legend.iter().take_while(|_| !numbers.is_empty()).filter_map(Entry::named_vertex);
    let ids = HashMap::from_iter(named.map(|(number, id, _)| (number, id)));
    let id = |number: u32| ids.get(&number).map_or_else(|| format!("#{number}"), |&id| id.into());
    numbers.into_iter().map(|number| (id(number), (number as usize).wrapping_sub(1))).collect()
}
