//! What a peer holds of a round of tiles, beside its ledger.
//!
//! The ledger only says which tiles nobody need start. The presolve goes by the results alone, and itself runs a tile
//! whose result does not come. So losing one costs that tile's time.

use crate::base::round::TileResult;
use crate::base::tuning::MOST_SAVED_RESULTS;
use search::{Round, Tiles};
use std::collections::BTreeSet;
use std::sync::Arc;

pub struct Results {
    pub tiles: Tiles,
    pub opened: Option<Arc<dyn Round>>,
    /// In the order in which they came, so that a count says which of them somebody has been given.
    held: Vec<TileResult>,
    numbers: BTreeSet<u32>,
}

impl Results {
    pub(super) fn new(tiles: Tiles) -> Self {
        Self { tiles, opened: None, held: Vec::new(), numbers: BTreeSet::new() }
    }

    /// Returns whether it was the first for its tile.
    pub(super) fn add(&mut self, result: TileResult) -> bool {
        let is_new = result.0 < self.tiles.0 && self.numbers.insert(result.0);
        self.held.extend(is_new.then_some(result));
        is_new
    }

    pub fn after(&self, count: usize) -> &[TileResult] {
        self.held.get(count..).unwrap_or_default()
    }

    pub(super) fn to_save(&self) -> Vec<TileResult> {
        let mut bytes = 0;
        let fits = |(_, result): &&TileResult| {
            bytes += result.len();
            bytes <= MOST_SAVED_RESULTS
        };
        self.held.iter().take_while(fits).cloned().collect()
    }
}
