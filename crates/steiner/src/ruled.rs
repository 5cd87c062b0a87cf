//! A file may put a rule on its plans. This crate solves it only without, and another with.

use crate::graph::EdgeId;
use crate::{Instance, Start};
use std::sync::Arc;

/// The problem with its rule. Its solutions and its costs are its own, and not those of its file's relaxation.
pub trait Ruled: search::Instance {
    /// The file as it was read. As a problem it is the relaxation.
    fn file(&self) -> &Arc<Instance>;

    /// A solution's edges in the file's order, or `None` if the bytes are not a solution.
    fn edges_of(&self, solution: &[u8]) -> Option<Vec<EdgeId>>;

    /// The given start, mended to keep the rule.
    fn start(&self) -> Option<&Start>;

    /// One that takes no search at all. Only a rule that is hard to keep at all may have none for a file with a plan.
    fn simplest_solution(&self) -> Option<search::Solution>;

    /// Whether its plans and its bounds can be counted in the file's units. They need more room than a plain tree does.
    fn has_room(&self) -> bool;

    /// Whether these edges are a plan that keeps the rule.
    fn admits(&self, edges: &[EdgeId]) -> bool;

    /// What [`Instance::bytes_to_start`] leaves out.
    fn bytes_to_start(&self) -> u64;
}
