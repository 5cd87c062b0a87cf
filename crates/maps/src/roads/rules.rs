//! How sites may be served from roads.

use crate::ImportError;
use crate::join::NEAR_METRES;

/// Distances from a site are measured in a plane, which holds only nearby.
const MOST_METRES: f64 = 20_000.0;
const MOST_DROPS: usize = 20;

/// Distances are in metres.
#[derive(Clone, Copy, PartialEq, serde::Serialize, serde::Deserialize)]
pub struct Rules {
    /// A site is served, at no cost, by any cable that comes this near.
    pub reach: Option<f64>,
    /// To how many roads each site gets a drop.
    pub drops: usize,
    pub longest_drop: f64,
    /// A road's loose end is linked to another road that is this near.
    pub snap: f64,
    /// Whether cable may come into a site by one drop and leave by another. It never does at a building.
    pub transit: bool,
}

impl Default for Rules {
    fn default() -> Self {
        Self { reach: None, drops: 3, longest_drop: 1000.0, snap: 0.0, transit: false }
    }
}

impl Rules {
    pub(crate) fn check(&self) -> Result<(), ImportError> {
        let limits = [
            ("a reach", self.reach.unwrap_or(1.0), 1.0, MOST_METRES),
            ("the number of drops", self.drops as f64, 1.0, MOST_DROPS as f64),
            ("the longest drop", self.longest_drop, 1.0, MOST_METRES),
            ("a snap", self.snap, 0.0, NEAR_METRES),
        ];
        match limits.iter().find(|&&(_, value, least, most)| !(least..=most).contains(&value)) {
            Some((what, _, least, most)) => Err(ImportError(format!("{what} is from {least} to {most}"))),
            None => Ok(()),
        }
    }
}
