//! What a running method may ask of whoever runs it, and tell them.

use crate::tasks::Board;
use crate::values::{Cost, Solution};
use std::ops::RangeInclusive;
use std::sync::Arc;

/// A solver's window on the rest of the search.
///
/// During presolve its costs and solutions are the whole instance's; otherwise they are one part's.
pub trait Context {
    /// Only strictly cheaper solutions must be found. It can fall at any time.
    /// It is the cost of the held solution, or less if a gap will do or a bound is all that is wanted.
    fn cutoff(&self) -> Cost;

    /// The held solution.
    fn best(&self) -> Option<Arc<Solution>>;

    /// Hands over a solution, which need not lie in the current node. The engine checks its cost.
    fn offer(&mut self, solution: Solution);

    /// Says that nothing in the current node that beats the cutoff costs less than `bound`.
    fn raise_bound(&mut self, bound: Cost);

    /// Long computations poll this every few milliseconds, and return early once it is true.
    fn interrupted(&self) -> bool;

    /// Presolve then returns at the next point from which it can go on with nothing lost.
    fn wants_pause(&self) -> bool {
        false
    }

    /// From the threads that a presolve may use now, if those are more than its slice began with, to all that it may gain.
    fn threads(&self) -> RangeInclusive<usize> {
        1..=1
    }

    /// About how many threads of other machines would take a presolve's tasks.
    fn helpers(&self) -> usize {
        0
    }

    /// Where a presolve posts those.
    fn board(&self) -> Arc<Board> {
        Arc::default()
    }

    /// A presolve's job ends once its bounds are within so many millionths. That may guide its work, but never what it proves.
    fn gap_ppm(&self) -> u32 {
        0
    }
}

/// A context that holds no solution and keeps none. It is interrupted once its function says so.
pub struct Unheeded<F>(pub F);

impl<F: Fn() -> bool> Context for Unheeded<F> {
    fn cutoff(&self) -> Cost {
        Cost::MAX
    }

    fn best(&self) -> Option<Arc<Solution>> {
        None
    }

    fn offer(&mut self, _solution: Solution) {}

    fn raise_bound(&mut self, _bound: Cost) {}

    fn interrupted(&self) -> bool {
        self.0()
    }
}

/// A context that keeps the cheapest solution that it is offered, and takes its cost on trust. It serves tests.
#[derive(Default)]
pub struct Cheapest {
    pub best: Option<Arc<Solution>>,
    pub is_interrupted: bool,
    pub helpers: usize,
    pub board: Arc<Board>,
}

impl Context for Cheapest {
    fn cutoff(&self) -> Cost {
        self.best.as_ref().map_or(Cost::MAX, |best| best.cost)
    }

    fn best(&self) -> Option<Arc<Solution>> {
        self.best.clone()
    }

    fn offer(&mut self, solution: Solution) {
        if solution.cost < self.cutoff() {
            self.best = Some(Arc::new(solution));
        }
    }

    fn raise_bound(&mut self, _bound: Cost) {}

    fn interrupted(&self) -> bool {
        self.is_interrupted
    }

    fn helpers(&self) -> usize {
        self.helpers
    }

    fn board(&self) -> Arc<Board> {
        self.board.clone()
    }
}
