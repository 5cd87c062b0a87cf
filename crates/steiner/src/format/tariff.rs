//! How high the model's tolls are. Their sum grows with the square of a map, and must stay below [`TOO_DEAR`].

use crate::graph::{TOO_DEAR, capped_sum};
use search::Cost;

pub(super) struct Tariff {
    pub leaf: Cost,
    /// Of a hub that hangs. It is less, or the hub would hang from a site.
    pub hub: Cost,
    /// Whether they are only just high enough. Stored plans and certificates rest on the ample ones, wherever those fit.
    pub is_lean: bool,
}

impl Tariff {
    /// `forest` spans all the lines, and `dear` is more than the simplest plan costs.
    pub fn new(leaves: usize, has_root: bool, forest: Cost, dear: Cost) -> Self {
        let times = |count: Cost| TOO_DEAR.min(count * capped_sum([forest, dear]));
        // The hub's own must beat any way round it, or no witness shows that it hangs by one edge.
        let (ample, lean, hub) = if has_root { (times(2), dear, 0) } else { (times(10), times(5), times(4)) };
        let is_lean = capped_sum([ample.saturating_mul(leaves as Cost), hub]) == TOO_DEAR;
        Self { leaf: if is_lean { lean } else { ample }, hub, is_lean }
    }
}
