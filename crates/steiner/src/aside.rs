//! A context for work whose bounds must not be taken for those of the current node.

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
