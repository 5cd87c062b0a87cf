//! Small numbers for a draft's vertices, so that a table by vertex is no longer than the file.

use super::draft::Draft;
use super::positions::SPARE_ENTRIES;

/// They are in the vertices' order.
pub struct Slots {
    pub count: usize,
    /// Those with an edge or a demand, unless each vertex is its own slot. All others share the last.
    used: Option<Vec<usize>>,
}

impl Slots {
    pub fn new(draft: &Draft) -> Self {
        if draft.positions.len() <= 2 * draft.edges.len() + draft.demands.len() + SPARE_ENTRIES {
            return Self { count: draft.positions.len(), used: None };
        }
        let ends = draft.edges.iter().flat_map(|edge| edge.ends);
        let mut used = Vec::from_iter(ends.chain(draft.demands.keys().copied()));
        used.sort_unstable();
        used.dedup();
        Self { count: used.len() + 1, used: Some(used) }
    }

    pub fn of(&self, vertex: usize) -> usize {
        self.used.as_ref().map_or(vertex, |used| used.binary_search(&vertex).unwrap_or(used.len()))
    }
}
