//! Contexts for work beside the current node, whose bounds must not be taken for that node's.

use search::{Context, Cost, Solution};
use std::sync::Arc;

/// Passes on trees, and gives bounds to a function of its own.
pub(crate) struct Aside<'a, F>(pub &'a mut dyn Context, pub F);

impl<F: FnMut(Cost)> Context for Aside<'_, F> {
    fn cutoff(&self) -> Cost {
        self.0.cutoff()
    }

    fn best(&self) -> Option<Arc<Solution>> {
        self.0.best()
    }

    fn offer(&mut self, solution: Solution) {
        self.0.offer(solution);
    }

    fn raise_bound(&mut self, bound: Cost) {
        self.1(bound);
    }

    fn interrupted(&self) -> bool {
        self.0.interrupted()
    }
}

/// For heuristics. Within a gap the cutoff is below the held tree, and any better tree lowers it further.
pub(crate) struct Improving<'a>(pub &'a mut dyn Context);

pub(crate) fn held_cost(context: &dyn Context) -> Cost {
    context.cutoff().max(context.best().map_or(0, |best| best.cost))
}

impl Context for Improving<'_> {
    fn cutoff(&self) -> Cost {
        held_cost(self.0)
    }

    fn best(&self) -> Option<Arc<Solution>> {
        self.0.best()
    }

    fn offer(&mut self, solution: Solution) {
        self.0.offer(solution);
    }

    fn raise_bound(&mut self, _bound: Cost) {}

    fn interrupted(&self) -> bool {
        self.0.interrupted()
    }
}
