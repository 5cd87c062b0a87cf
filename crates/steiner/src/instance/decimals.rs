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

    /// Fewer decimals, if the file's rule needs more room than a plain tree does.
    pub fn decimals_for_rule(&self) -> Option<u32> {
        /// The duals of routes and rings are floats, and must give a plan's last unit.
        const ROOM_OF_FLOATS: u64 = 10u64.pow(13);
        /// A node with capacities makes a group of each site, whose toll is up to twenty trees.
        const ROOM_OF_TOLLS: u64 = TOO_DEAR / 100;
        let sites =
            (self.graph.terminals().len() + self.sites.prizes.len()).saturating_sub(self.sites.groups.len());
        let room = match &self.exchanges {
            _ if self.routes.is_some() || !self.protected.is_empty() => ROOM_OF_FLOATS,
            Some(terms) if !terms.capacities.is_empty() => ROOM_OF_TOLLS / (sites as u64 + 2),
            _ => return None,
        };
        // A rule may force a plan off a tree that is nearly free. A penalty says nothing of that, so the median stands for all.
        let mut costs =
            Vec::from_iter(self.graph.edges().iter().map(|edge| edge.cost).filter(|&cost| cost > 0));
        let middle = costs.len().checked_sub(1)? / 2;
        let usual = costs.select_nth_unstable(middle).1.saturating_mul(self.graph.vertex_count() as u64);
        let tree = self.model.fallback()?.cost.saturating_sub(self.model.offset);
        let (excess, places) = (tree.max(usual) / room, self.scale().places);
        Some(places.saturating_sub(excess.checked_ilog10()? + 1)).filter(|&fewer| fewer < places)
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
