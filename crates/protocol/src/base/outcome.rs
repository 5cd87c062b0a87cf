//! What a job came to, apart from any fleet: what an export keeps of its verdict.

use super::verdict::{End, EndKind, Verdict, Verified};
use crate::{JobView, Status};
use search::{Cost, Instance, Solution};
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use std::time::Duration;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Outcome {
    status: Status,
    best: Option<Arc<Solution>>,
    cheapest: Option<Arc<Solution>>,
    lower_bound: Cost,
    nodes: u64,
    elapsed: Duration,
    failure: Option<String>,
}

impl Outcome {
    pub fn of(view: &JobView) -> Self {
        let JobView { status, best, cheapest, lower_bound, nodes, elapsed, failure, .. } = view.clone();
        Self { status, best, cheapest, lower_bound, nodes, elapsed, failure }
    }

    /// Without what only a search can show. A job that was proved is then searched again.
    #[must_use]
    pub fn unproved(self) -> Self {
        let is_proved = matches!(self.status, Status::Optimal | Status::Infeasible);
        Self { status: if is_proved { Status::Running } else { self.status }, lower_bound: 0, ..self }
    }

    /// `None` if a solution is not the instance's, or the status contradicts it.
    pub fn verified(self, instance: &dyn Instance) -> Option<Verified> {
        let mut verdict = Verdict::default();
        // Of equals the first stays, and that must be the one that was shown.
        for solution in self.cheapest.iter().chain(&self.best) {
            instance.cost_of(&solution.bytes).filter(|&cost| cost == solution.cost)?;
            verdict.merge(&Verdict::of(solution.clone()), Some(instance));
        }
        let cost = verdict.mark().cost;
        let kind = match self.status {
            Status::Running => return Some(Verified(verdict)),
            Status::Optimal if verdict.best.is_some() && self.lower_bound >= cost => EndKind::Optimal,
            Status::Infeasible if verdict.best.is_none() && !instance.has_solution() => EndKind::Infeasible,
            Status::TimeLimit => EndKind::Stopped,
            Status::Cancelled => EndKind::Cancelled,
            Status::Failed => EndKind::Failed,
            _ => return None,
        };
        let Self { lower_bound, nodes, elapsed, failure, .. } = self;
        let failure =
            failure.map(|text| text[..text.floor_char_boundary(super::tuning::MOST_TEXT_BYTES)].to_owned());
        verdict.raise_bound(Some(lower_bound));
        verdict.end = Some(End { kind, lower_bound, nodes, elapsed, failure, by: None, plan: None });
        Some(Verified(verdict))
    }
}
