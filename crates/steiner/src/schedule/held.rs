//! The best tree and bound of a race, which all its methods share.

use crate::method::Gap;
use crate::part::Part;
use search::{Context, Cost, Solution};
use std::sync::Arc;

#[derive(Clone)]
pub(crate) struct Held {
    best: Arc<Solution>,
    gap: Gap,
}

struct Window<'a> {
    held: &'a mut Held,
    stop: &'a dyn Fn() -> bool,
}

impl Held {
    pub fn new(part: &Part, bound: Cost) -> Self {
        let best = Arc::new(part.first.clone());
        Self { gap: Gap { bound, cutoff: best.cost }, best }
    }

    pub fn best(&self) -> &Solution {
        &self.best
    }

    pub fn gap(&self) -> Gap {
        Gap { bound: self.gap.bound.min(self.gap.cutoff), ..self.gap }
    }

    pub fn lower_cutoff(&mut self, cutoff: Cost) {
        self.gap.cutoff = self.gap.cutoff.min(cutoff);
    }

    /// Its bounds are those of the whole graph.
    pub fn context<'a>(&'a mut self, stop: &'a dyn Fn() -> bool) -> impl Context + 'a {
        Window { held: self, stop }
    }
}

impl Context for Window<'_> {
    fn cutoff(&self) -> Cost {
        self.held.gap.cutoff
    }

    fn best(&self) -> Option<Arc<Solution>> {
        Some(self.held.best.clone())
    }

    fn offer(&mut self, solution: Solution) {
        if solution.cost < self.held.best.cost {
            self.held.lower_cutoff(solution.cost);
            self.held.best = Arc::new(solution);
        }
    }

    fn raise_bound(&mut self, bound: Cost) {
        self.held.gap.bound = self.held.gap.bound.max(bound);
    }

    fn interrupted(&self) -> bool {
        (self.stop)()
    }
}
