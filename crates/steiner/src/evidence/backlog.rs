//! Checks the notes of a long search before it ends, so that they need not be held.

use super::{Notes, problem_of};
use crate::graph::Graph;
use proof::format::{Argument, Method};
use proof::search::Search;
use proof::{Checked, Fingerprint, Receipts};
use search::Cost;
use std::sync::Arc;

pub(crate) struct Backlog {
    graph: Fingerprint,
    checker: Checked<Search>,
}

impl Backlog {
    pub fn new(graph: &Graph) -> Self {
        let problem = Arc::new(problem_of(graph));
        Self { graph: problem.fingerprint(), checker: Ok(Search::new(problem, Cost::MAX)) }
    }

    pub fn take(&mut self, notes: &Notes, cutoff: Cost) {
        let moves = notes.take();
        if let Ok(checker) = &mut self.checker {
            checker.lower_target(cutoff);
            if let Err(why) = checker.play(&moves) {
                self.checker = Err(why);
            }
        }
    }

    /// Leaves in the notes only what all of them have shown of the root.
    pub fn conclude(mut self, notes: &Notes, cutoff: Cost) {
        self.take(notes, cutoff);
        let checker = self.checker.inspect_err(|why| tracing::error!("the checker rejected a search: {why}"));
        let roots = checker.iter().map(|checker| (self.graph, checker.receipt(0))).collect();
        notes.solve(|| Argument {
            bound: cutoff,
            work: 0,
            method: Method::Checked(Receipts { roots, pieces: Vec::new() }),
        });
    }
}
