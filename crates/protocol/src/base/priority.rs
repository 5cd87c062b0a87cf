//! A change of a job's priority. It is a hint: it steers the job's share of the fleet, and no answer depends on it.

use serde::{Deserialize, Serialize};

/// Every peer keeps the greatest that it has heard of, so rival changes converge in any order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PriorityChange {
    stamp: u64,
    pub priority: i8,
}

impl PriorityChange {
    /// It beats the one that is `held` however wrong the clock is. Clocks only order changes that have not met.
    pub fn after(held: Option<Self>, priority: i8, clock: u64) -> Self {
        Self { stamp: clock.max(held.map_or(0, |held| held.stamp.saturating_add(1))), priority }
    }
}
