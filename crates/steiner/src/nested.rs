//! The whole solver, as a method sees it that has made a smaller graph of its own.
//!
//! The solver is made of those methods, so they are handed the way to start one, and do not import it.

use crate::Settings;
use crate::graph::{EdgeId, Graph};
use proof::format::Argument;
use search::Cost;
use std::sync::atomic::AtomicBool;

/// The graph's terminals must be connected. Only a tree below the cutoff is wanted, with as much evidence as the
/// settings ask for. The last number is a seed. If they ask for any, the graph must have no roles.
pub(crate) type NewSolver = fn(&Graph, Cost, Settings, u64) -> Box<dyn NestedSolver>;

/// It can be paused and continued, but not after an interruption.
pub(crate) trait NestedSolver: Send {
    /// Tells it of a good tree of its graph, by the vertices.
    fn start_from(&mut self, inside: &[bool]);

    /// Whether [`NestedSolver::best_edges`] are optimal, or else nothing beats the cutoff.
    fn is_finished(&self) -> bool;

    fn work(&self) -> u64;

    /// Works for about `budget`, on a thread of its own while this one listens for interruptions.
    fn run(&mut self, budget: u64, interrupted: &dyn Fn() -> bool);

    /// The same, for a caller that is on one of presolve's threads.
    fn run_in_pool(&mut self, budget: u64, stop: &AtomicBool);

    /// The edges of the best tree that it knows, perhaps with repeats and with some to spare.
    fn best_edges(&mut self) -> Vec<EdgeId>;

    /// Once it is finished, the evidence that no tree is below `bound`: its cutoff, or the cost of its optimum.
    fn into_argument(self: Box<Self>, bound: Cost) -> Argument;
}
