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
        let (ample, lean) = if has_root { ([2, 0], [1, 0]) } else { ([10, 4], [2, 1]) };
        let [leaf, hub] = ample.map(|times| TOO_DEAR.min(times * capped_sum([forest, dear])));
        let is_lean = capped_sum([leaf.saturating_mul(leaves as Cost), hub]) == TOO_DEAR;
        let [leaf, hub] = if is_lean { lean.map(|times| TOO_DEAR.min(times * dear)) } else { [leaf, hub] };
        Self { leaf, hub, is_lean }
    }
}
