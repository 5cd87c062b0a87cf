//! How many decimals a file's costs have lost to rounding, and how many more would be worth keeping.

use super::Instance;
use crate::format::{self, Amount};
use crate::graph::TOO_DEAR;

impl Instance {
    /// With more, a tree's own cost may not fit in an [`Unrounded`]: 2^61 times 10^58 is just under 2^256.
    pub const MOST_DROPPED_DECIMALS: u32 = 58;

    /// How many decimals were kept, if any cost had more.
    pub fn rounded_to(&self) -> Option<u32> {
        (self.dropped_decimals() > 0).then_some(self.scale().places)
    }

    /// Each site that is left out adds its own error to a plan's bounds. With the last of these in place of the
    /// decimals that were asked for, all of them together add less than a tenth of one. Empty if no prize lost a digit.
    /// After `auto` they are the decimals that a penalty took away.
    pub fn decimals_for_prizes(&self) -> std::ops::Range<u32> {
        let places = self.scale().places;
        let cut = self.sites.prizes.iter().filter(|prize| prize.stated.places() > places).count();
        match self.settings.rounding {
            Some(format::Rounding::Decimals(_)) => {
                self.next_decimals(cut.checked_ilog10().map(|digits| digits + 2))
            }
            _ => self.decimals_for_penalties(),
        }
    }

    /// Those that the penalties took away. With more decimals, lesser ones may show that were rounded to 0.
    pub fn decimals_for_penalties(&self) -> std::ops::Range<u32> {
        self.next_decimals(self.decimals_lost_to_penalties())
    }

    fn next_decimals(&self, more: Option<u32>) -> std::ops::Range<u32> {
        let places = self.scale().places;
        places + 1..(places + more.unwrap_or(0)).min(self.costs.finest.places) + 1
    }

    /// `auto` rounds until the tolls of every edge and prize fit, as stored jobs need. That may leave a plan no digit at all.
    fn decimals_lost_to_penalties(&self) -> Option<u32> {
        /// `auto` leaves about so many unused in any file.
        const SPARE: u32 = 3;
        if self.dropped_decimals() == 0 || self.sites.are_plain() {
            return None;
        }
        let model = format::Model::without_penalties(&self.graph, &self.sites)?;
        let tree = model.fallback()?;
        let room = (TOO_DEAR / (tree.cost + 1)).checked_ilog10().filter(|&room| room > SPARE)?;
        // Zeros before a plan's first digit take no room.
        let own = tree.edges.iter().filter(|&&edge| (edge as usize) < self.graph.edges().len());
        let own = Vec::from_iter(own.map(|&edge| self.costs.stated(&self.graph, edge)));
        let at_stake = self.sites.prizes.iter().filter(|prize| prize.cost + model.offset <= tree.cost);
        let sum: Amount = own.iter().chain(at_stake.map(|prize| &prize.stated)).sum();
        let zeros = -sum.to_string().parse::<f64>().ok()?.max(f64::MIN_POSITIVE).log10();
        Some(room + (zeros as u32).saturating_sub(self.scale().places))
    }

    pub fn dropped_decimals(&self) -> u32 {
        self.costs.finest.places - self.scale().places
    }
}
