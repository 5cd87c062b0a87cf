//! What both rules ask of a draft's legend.

use crate::earth::Position;
use crate::hashing::HashMap;
use crate::model::draft::Draft;
use crate::model::legend::Entry;
use rayon::prelude::*;

/// How many sites or towns these vertices stand for. They are sorted.
pub fn count_sites(draft: &Draft, vertices: &[usize]) -> usize {
    let named = draft.legend.par_iter().filter_map(Entry::named_vertex);
    named.filter(|own| vertices.binary_search(&(own.0 as usize).wrapping_sub(1)).is_ok()).count()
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
