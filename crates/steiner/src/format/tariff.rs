//! How high the model's tolls are. Together they must stay below [`TOO_DEAR`].
//!
//! *Ample* tolls are more than a whole plan, so their sum grows with the square of a map. Stored plans and certificates
//! rest on them, wherever they fit. *Lean* ones need only beat the longest way round (journal/large-costs.md).

use crate::graph::{TOO_DEAR, capped_sum};
use search::Cost;

pub(super) struct Tariff {
    pub leaf: Cost,
    /// Of a hub that hangs. It is less, or the hub would hang from a site.
    pub hub: Cost,
    /// Of a line to `nowhere`. The hub's toll beats twice any way over those, or no witness shows that it hangs by one edge.
    pub ferry: Cost,
    pub is_lean: bool,
}

impl Tariff {
    /// `forest` spans all the lines, and `dear` is more than the simplest plan costs. A tree gains less than `detour` by
    /// one more toll. That is given a height below which it makes no difference.
    pub fn new(
        leaves: usize,
        has_root: bool,
        forest: Cost,
        dear: Cost,
        detour: impl FnOnce(Cost) -> Cost,
    ) -> Self {
        let (leaves, whole) = (leaves as Cost, capped_sum([forest, dear]));
        let times = |unit: Cost| move |count: Cost| TOO_DEAR.min(count * unit);
        let [leaf, hub] = if has_root { [2, 0] } else { [10, 4] }.map(times(whole));
        if capped_sum([leaf.saturating_mul(leaves), hub]) < TOO_DEAR {
            return Self { leaf, hub, ferry: dear, is_lean: false };
        }
        let (shares, enough) = if has_root { ([1, 0], dear) } else { ([9, 8], whole) };
        // The higher they are, the poorer a tree must be to pass through a site.
        let least = TOO_DEAR / 2 / (shares[0] * leaves + shares[1]);
        let unit = if enough <= least { least } else { enough.min(detour(least)).max(least) };
        let [leaf, hub] = shares.map(times(unit));
        Self { leaf, hub, ferry: unit, is_lean: true }
    }
}
