//! What the rules ask of a draft's legend.

use crate::earth::Position;
use crate::hashing::HashMap;
use crate::model::buildings::Buildings;
use crate::model::draft::Draft;
use crate::model::legend::{Entry, Stretch};
use rayon::prelude::*;

/// How many sites or towns these vertices stand for. They are sorted.
pub fn count_sites(draft: &Draft, vertices: &[usize]) -> usize {
    let named = draft.legend.par_iter().filter_map(Entry::named_vertex);
    named.filter(|own| vertices.binary_search(&(own.0 as usize).wrapping_sub(1)).is_ok()).count()
}

/// For each edge, whether it is of such a stretch.
pub fn marks(draft: &Draft, is_wanted: impl Fn(&Stretch) -> bool) -> Vec<bool> {
    let mut marks = vec![false; draft.edges.len()];
    for entry in &draft.legend {
        if let Entry::Stretch(own @ Stretch((first, count), ..)) = entry
            && is_wanted(own)
        {
            marks.iter_mut().skip(first.saturating_sub(1)).take(*count).for_each(|own| *own = true)
        }
    }
    marks
}

pub fn remove_notes(draft: &mut Draft, beginnings: &[&str]) {
    let is_own = |note: &str| beginnings.iter().any(|own| note.starts_with(own));
    draft.legend.retain(|entry| !matches!(entry, Entry::Note(note) if is_own(note)));
}

/// Those that are exchanges. Their drops begin at their walls.
pub fn exchange_buildings(draft: &Draft) -> Buildings {
    let mut buildings = Buildings::default();
    draft
        .legend
        .iter()
        .filter_map(Entry::site)
        .filter(|site| site.is_source)
        .for_each(|site| buildings.add(site));
    buildings
}

/// By their edges, counted from 0.
pub fn bends(draft: &Draft) -> HashMap<usize, &[Position]> {
    let mut all = HashMap::default();
    for entry in &draft.legend {
        if let Entry::Bends(edge, bends) = entry {
            all.insert(edge.wrapping_sub(1), &bends[..]);
        }
    }
    all
}
