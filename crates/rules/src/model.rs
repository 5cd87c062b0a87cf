//! What every stage shares: the file, its network and its checker.

use crate::forest::Forest;
use crate::network::Network;
use crate::tuning::{LEAST_DISTRICTS, STEP_MOVES};
use search::{Cost, Failure, Instance as _};
use std::sync::Arc;

pub struct Model {
    pub file: Arc<steiner::Instance>,
    /// The same without its rule.
    pub relaxed: areas::Divisible,
    pub network: Network,
    /// How large its districts are at first, if it has enough for several.
    pub district_links: usize,
    /// For tests: steps are tiny, and a district hands in its work after each.
    pub is_hasty: bool,
}

impl Model {
    pub fn is_divided(&self) -> bool {
        self.network.roots > 1 && self.network.links.len() > LEAST_DISTRICTS * self.district_links
    }

    pub fn step_moves(&self) -> u64 {
        if self.is_hasty { STEP_MOVES / 1000 } else { STEP_MOVES }
    }

    pub fn is_certifying(&self) -> bool {
        self.file.settings().assurance == steiner::Assurance::Certify
    }

    /// The checker's own reading of the file.
    pub fn checker(&self) -> Result<Arc<proof::routes::Network>, Failure> {
        let reading = self.file.checkers_reading().transpose()?;
        let routes = reading.and_then(|reading| reading.routes().cloned());
        routes.ok_or_else(|| Failure("a longest route is solved only with its checker".into()))
    }

    pub fn cost_of(&self, solution: &[u8]) -> Option<Cost> {
        Forest::decode(&self.network, solution).map(|forest| forest.cost(&self.network))
    }

    /// What the file's own costs hold and no user sees.
    pub fn tolls(&self) -> Cost {
        self.file.tolls().total().saturating_mul(10u64.saturating_pow(self.file.scale().places))
    }

    /// One of the relaxation's costs or bounds, as a plan's.
    pub fn net(&self, relaxed: Cost) -> Cost {
        relaxed.saturating_sub(self.file.offset() - self.tolls())
    }
}

pub fn rejected(why: proof::Rejection) -> Failure {
    Failure(format!("the checker rejected the solver's work, which is a bug: {why}"))
}
