//! Costs as users see them.

use api::Decimal;
use search::Cost;
use serde::{Deserialize, Serialize};
use steiner::format::Scale;

pub(crate) fn json_number(cost: impl ToString) -> Decimal {
    cost.to_string().parse().expect("a formatted cost is a JSON number")
}

/// Between the search's costs and the user's.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Units {
    /// How many decimal places of the file one unit of cost stands for.
    #[serde(rename = "units")]
    pub(super) places: u32,
    /// See [`search::Instance::offset`].
    #[serde(default, skip_serializing_if = "is_zero")]
    pub(super) offset: Cost,
}

fn is_zero(cost: &Cost) -> bool {
    *cost == 0
}

impl Units {
    pub fn format(self, cost: Cost) -> Decimal {
        json_number(Scale { places: self.places }.format(cost.saturating_sub(self.offset)))
    }

    pub fn parse(self, text: &str) -> Option<Cost> {
        Scale { places: self.places }.parse(text)?.checked_add(self.offset)
    }

    /// Drops what is less than a unit.
    pub fn parse_rounded(self, text: &str) -> Option<Cost> {
        Scale { places: self.places }.parse_rounded(text)?.checked_add(self.offset)
    }

    /// `(cost - lower_bound) / cost`, as the two are shown.
    pub fn gap(self, cost: Cost, lower_bound: Cost) -> f64 {
        let [cost, lower_bound] = [cost, lower_bound].map(|cost| cost.saturating_sub(self.offset));
        cost.saturating_sub(lower_bound) as f64 / cost.max(1) as f64
    }
}
