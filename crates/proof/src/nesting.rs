//! An argument may hold a presolve, whose lemmas hold searches, whose moves hold arguments again.
//!
//! The lower layers are handed the way to follow such a presolve. Callers outside the checker get them from here, so
//! that none can hand in another.

use crate::format::Argument;
use crate::reduce::follow;
use crate::search::{Problem, Search};
use crate::{Checked, Cost, Graph, NEVER, argument};
use std::sync::Arc;

/// At the root, with nothing shown yet.
pub fn start_search(problem: Arc<Problem>, target: Cost) -> Search {
    Search::new(problem, target, follow)
}

pub fn check_argument(argument: &Argument, graph: Graph) -> Checked {
    argument::check(argument, graph, follow, NEVER)
}
