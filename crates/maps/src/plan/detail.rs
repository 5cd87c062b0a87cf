//! What a reader may ask of a plan, beyond its answer. None of it changes the tree.

use super::catalogue::Catalogue;
use super::outlook::Outlook;
use super::typed::{self, Doubt};
use crate::ImportError;
use serde::{Deserialize, Serialize};
use steiner::Instance;
use steiner::format::Amount;

#[derive(Clone, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Detail {
    /// Otherwise a cable has only those of its road's attributes that priced it or name it.
    pub(super) all_attributes: bool,
    optical_reach: Option<String>,
    budgets: Vec<String>,
    doubt: Doubt,
    pub equipment: Option<Catalogue>,
    pub outlook: Outlook,
}

impl Detail {
    /// `phases` are budgets, with commas between.
    pub fn new(
        all_attributes: bool,
        optical_reach: Option<f64>,
        phases: Option<&str>,
    ) -> Result<Self, ImportError> {
        if optical_reach.is_some_and(|metres| !(metres > 0.0 && metres.is_finite())) {
            return Err(ImportError("an optical reach is a number of metres above 0".into()));
        }
        let (budgets, doubt) = phases.map(typed::amounts).transpose()?.unwrap_or_default();
        if budgets.contains(&Amount::default()) {
            return Err(ImportError("a phase's budget is above 0".into()));
        }
        let budgets = budgets.iter().map(Amount::to_string).collect();
        Ok(Self {
            all_attributes,
            optical_reach: optical_reach.map(|metres| metres.to_string()),
            budgets,
            doubt,
            ..Self::default()
        })
    }

    /// Refuses a budget that has two readings on this map.
    pub fn check(&self, instance: &Instance) -> Result<(), ImportError> {
        self.doubt.settle(instance)
    }

    /// Whether a plan's trees cannot be drawn one by one. Phases share their budgets.
    pub fn needs_the_whole(&self) -> bool {
        !self.budgets.is_empty()
    }

    pub(super) fn optical_reach(&self) -> Option<f64> {
        self.optical_reach.as_ref()?.parse().ok()
    }

    pub(super) fn budgets(&self) -> Vec<Amount> {
        self.budgets.iter().filter_map(|budget| Amount::parse(budget)).collect()
    }
}
