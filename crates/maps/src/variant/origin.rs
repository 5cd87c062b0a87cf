//! A variant that is imported again must differ from its original by the change alone. So the original's graph must be what its
//! recipe gives today.

use crate::model::draft::Draft;
use crate::model::legend::Entry;
use crate::model::recipe::Recipe;
use crate::model::{stamp, tips};
use crate::read::site::Demand;
use crate::{Budget, ImportError, earth};
use steiner::Instance;

pub const NEW_RULES: &str = "The original is from an older release, which found other drops. To prove the difference, import it again first.";

pub fn too_old() -> ImportError {
    ImportError("this file was made by an older release; import it again first".into())
}

/// For a change that rests on a term which the file may have lost.
pub fn forgotten(term: &str) -> ImportError {
    ImportError(format!(
        "this file was made by an older release, which did not keep {term}; import it again first"
    ))
}

pub fn is_forced_or_banned(draft: &Draft) -> bool {
    draft.legend.iter().any(|entry| matches!(entry, Entry::Forced(..) | Entry::Banned(_)))
}

pub fn recipe(draft: &Draft) -> Result<Recipe, ImportError> {
    if is_forced_or_banned(draft) {
        return Err(ImportError("change the original first, and then force or ban its routes".into()));
    }
    draft.recipe().filter(|recipe| recipe.is_current()).cloned().ok_or_else(too_old)
}

/// An older file is from a time of other rules, which may or may not matter on its map. So it is imported again as it is.
pub fn is_as_today(
    file: &[u8],
    instance: &Instance,
    draft: &Draft,
    budget: &Budget,
) -> Result<bool, ImportError> {
    match stamp::fits(file) {
        Some(true) if draft.recipe().is_some_and(Recipe::has_todays_rules) => Ok(true),
        Some(false) => Err(ImportError(
            "its graph was edited by hand, and this change would undo that; import it again".into(),
        )),
        _ => budget.for_now(|| {
            let anew = recipe(draft)?.survey(Draft::of(file, instance, budget)?)?.draft(budget)?.draft;
            let is_same = edges(&anew) == edges(draft) && demands(&anew).eq(demands(draft));
            Ok(is_same && anew.anchor().is_some() == draft.anchor().is_some())
        }),
    }
}

fn demands(draft: &Draft) -> impl Iterator<Item = (&usize, &Demand)> {
    draft.demands.iter().filter(|(site, _)| draft.positions[**site].is_some())
}

/// By their places and costs, since the vertices may be numbered otherwise.
fn edges(draft: &Draft) -> Vec<([Option<[u64; 2]>; 2], u64)> {
    let place = |vertex: usize| draft.positions[vertex].map(earth::key);
    let mut all =
        Vec::from_iter(draft.edges.iter().map(|edge| (edge.ends.map(place), draft.units(&edge.cost))));
    // Where nothing must be served, which free edges are needed rests on a guess, and that on the numbers.
    if demands(draft).all(|(_, demand)| matches!(demand, Demand::Prize(_))) {
        let tips = tips::all(draft);
        let mut is_sure = draft.edges.iter().map(|edge| tips.contains_key(&edge.ends[1]));
        all.retain(|&(_, cost)| is_sure.next() == Some(true) || cost > 0);
    }
    all.sort_unstable();
    all
}
