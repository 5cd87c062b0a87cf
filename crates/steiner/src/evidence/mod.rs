//! The solver's side of proofs. It watches the solver, and runs each step past the checker as it is taken.
//!
//! A `Trail` follows one piece through presolve, and checks a witness for each change to it. Bounds leave their
//! duals in [`Notes`], and an `Auditor` passes no node as closed until those duals refute it.
//! With [`crate::Assurance::Plain`] none of this is built.

pub(crate) mod argument;
mod audit;
mod condensing;
mod crossing;
mod derivation;
mod first_trail;
mod graft;
mod inner;
mod layers;
mod notes;
mod reading;
mod rejections;
#[cfg(test)]
mod separation;
mod size;
#[cfg(test)]
mod tests;
mod trail;
mod walks;
mod windows;

pub(crate) use audit::{Audit, Auditor};
pub(crate) use condensing::{Condensing, SavedNotes, checks_beside};
pub(crate) use derivation::{Derivation, Evidence, checked_bound};
pub(crate) use inner::Inner;
pub(crate) use layers::Raises;
pub use notes::Notes;
pub(crate) use reading::Reading;
pub use reading::Text;
pub(crate) use rejections::blame;
pub(crate) use size::numbers_of_argument;
pub(crate) use trail::{PassedBound, Trail};
pub(crate) use windows::check_window;

use crate::graph::Graph;
use proof::Rejection;
use proof::search::Problem;
use search::Failure;

/// For tests that hold a bound against the checker directly.
#[cfg(test)]
pub(crate) fn search_of(graph: &Graph, target: search::Cost) -> proof::search::Search {
    proof::start_search(problem_of(graph).into(), target)
}

/// The graph as the checker sees it.
fn problem_of(graph: &Graph) -> Problem {
    let edges = graph.edges().iter().map(|edge| (edge.ends, edge.cost));
    Problem::new(graph.vertex_count(), edges, graph.terminals().iter().copied()).with_leaves(graph.leaves())
}

/// The bound that the checker gives the root for these notes.
#[cfg(test)]
pub(crate) fn bound_of_notes(graph: &Graph, notes: &Notes, target: search::Cost) -> search::Cost {
    let mut checker = proof::start_search(problem_of(graph).into(), target);
    checker.play(&notes.take()).unwrap();
    checker.bound()
}

fn failure(why: Rejection) -> Failure {
    Failure(format!("the checker rejected the solver's work, which is a bug: {why}"))
}
