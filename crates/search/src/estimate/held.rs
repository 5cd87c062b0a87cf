//! The context of a search that keeps no ledger.

use crate::{Context, Cost, Solution};
use std::sync::Arc;

pub struct Held<'a> {
    cost_of: &'a dyn Fn(&[u8]) -> Option<Cost>,
    best: Option<Arc<Solution>>,
    /// A cost to prune with although no such solution is held. What is closed then only has that for a bound.
    assumed: Cost,
    stop: &'a dyn Fn() -> bool,
    tell: &'a dyn Fn(Cost, Cost),
    /// The highest bound raised since this was last reset.
    pub bound: Cost,
}

impl<'a> Held<'a> {
    pub fn new(cost_of: &'a dyn Fn(&[u8]) -> Option<Cost>, assumed: Option<Cost>) -> Self {
        let assumed = assumed.unwrap_or(Cost::MAX);
        Self { cost_of, best: None, assumed, stop: &|| false, tell: &|_, _| (), bound: 0 }
    }

    /// It is told the best cost and the bound whenever they may have changed.
    pub fn telling(self, tell: &'a dyn Fn(Cost, Cost)) -> Self {
        Self { tell, ..self }
    }

    pub fn until(self, stop: &'a dyn Fn() -> bool) -> Self {
        Self { stop, ..self }
    }

    /// With a solution that has been checked.
    pub fn holding(self, best: Arc<Solution>) -> Self {
        Self { best: Some(best), ..self }
    }

    /// How far the last node's bound was below the cutoff.
    pub fn gap(&self) -> Cost {
        self.cutoff().saturating_sub(self.bound)
    }

    pub fn best_cost(&self) -> Cost {
        self.best.as_ref().map_or(Cost::MAX, |best| best.cost)
    }
}

impl Context for Held<'_> {
    fn cutoff(&self) -> Cost {
        self.best_cost().min(self.assumed)
    }

    fn best(&self) -> Option<Arc<Solution>> {
        self.best.clone()
    }

    fn offer(&mut self, solution: Solution) {
        if solution.cost < self.best_cost() && (self.cost_of)(&solution.bytes) == Some(solution.cost) {
            self.best = Some(Arc::new(solution));
            (self.tell)(self.best_cost(), self.bound);
        }
    }

    fn raise_bound(&mut self, bound: Cost) {
        self.bound = self.bound.max(bound);
        (self.tell)(self.best_cost(), self.bound);
    }

    fn interrupted(&self) -> bool {
        (self.stop)()
    }
}
