//! The planning rules, which are put on a finished draft: the exchanges' terms, a longest route, and protected sites.

mod ducts;
mod exchanges;
mod lookup;
mod protection;
mod routes;
mod shortest;

pub use exchanges::shortfall;

use crate::ImportError;
use crate::model::draft::Draft;
use crate::model::legend::Entry;
use crate::model::limit::Limit;

/// Returns the notes that it adds, which count the sites for which a rule gave way (rule 12).
pub fn impose(draft: &mut Draft, limit: Option<Limit>) -> Result<Vec<String>, ImportError> {
    draft.protected.retain(|site| draft.demands.contains_key(site));
    let of_capacities = exchanges::impose(draft)?;
    let mut notes = match limit {
        _ if of_capacities.is_some() && (limit.is_some() || !draft.protected.is_empty()) => {
            return Err(ImportError(
                "a `capacity` cannot yet be combined with --max-route or `protect`".into(),
            ));
        }
        Some(_) if !draft.protected.is_empty() => {
            return Err(ImportError("--max-route cannot yet be combined with `protect`".into()));
        }
        Some(limit) => routes::impose(draft, limit)?,
        None if draft.protected.is_empty() => Vec::new(),
        None if draft.legend.iter().any(|entry| entry.gate().is_some()) => {
            return Err(ImportError("an `opening_cost` cannot yet be combined with `protect`".into()));
        }
        None => protection::impose(draft)?,
    };
    notes.extend(of_capacities);
    draft.legend.extend(notes.iter().cloned().map(Entry::Note));
    Ok(notes)
}

/// Gives the sites the terms that the user stated, so that the draft can be changed. Returns the limit that it had.
pub fn lift(draft: &mut Draft) -> Result<Option<Limit>, ImportError> {
    let limit = routes::lift(draft)?;
    ducts::mend(draft);
    draft.legend.retain(|entry| match entry {
        Entry::Note(note) => !routes::NOTES
            .iter()
            .chain(&protection::NOTES)
            .chain([&exchanges::NOTE])
            .any(|own| note.starts_with(own)),
        _ => !matches!(entry, Entry::MaxRoute(_) | Entry::TooFar(..) | Entry::Exposed(_) | Entry::Severed(_)),
    });
    Ok(limit)
}
