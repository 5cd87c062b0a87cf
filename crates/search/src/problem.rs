//! What the engine asks of a problem.
//!
//! An [`Instance`] is presolved into a [`Plan`] of independent [`Problem`]s, and a [`Cursor`] walks
//! the search tree of each. Solutions and plans are bytes, so that they can be hashed, stored and sent.

use crate::context::Context;
use crate::tasks::{Runner, no_tasks};
use crate::values::{Cost, Failure, Solution, Unrounded};
use crate::{Decision, Fragment, Place, Presolved, Presolver, Receipt};
use std::sync::Arc;

/// What a user submitted.
pub trait Instance: Send + Sync {
    /// The cost of a whole solution, or `None` if the bytes, which may be anything, are not one.
    fn cost_of(&self, solution: &[u8]) -> Option<Cost>;

    /// A constant in every solution's cost that is no part of the user's own. A gap is a share of the rest.
    fn offset(&self) -> Cost {
        0
    }

    /// Whether some solution is known to exist. No peer then believes another that says there is none.
    fn has_solution(&self) -> bool {
        false
    }

    /// `None` if no cost was rounded, or the bytes are not a solution.
    fn unrounded_cost_of(&self, _solution: &[u8]) -> Option<Unrounded> {
        None
    }

    /// It does no work until it is run.
    fn presolver(&self, seed: u64) -> Box<dyn Presolver>;

    /// The whole of presolve at once, with its tasks on this thread. If interrupted, it still returns a valid plan.
    fn presolve(&self, threads: usize, seed: u64, context: &mut dyn Context) -> Result<Presolved, Failure> {
        crate::presolver::run_to_end(&mut *self.presolver(seed), threads, context)
    }

    /// What runs its presolve's tasks, on any thread.
    fn runner(&self) -> Runner {
        no_tasks
    }

    /// Decodes the output of [`Instance::presolve`], from this process or another.
    fn open(&self, plan: &[u8]) -> Result<Arc<dyn Plan>, Failure>;

    /// The same plan or draft, to be searched and verified as before, but with no proof of presolve for a certificate.
    fn without_proof(&self, _plan: &[u8]) -> Option<Vec<u8>> {
        None
    }

    /// A whole certificate that there is no solution.
    fn certify_infeasible(&self) -> Result<Vec<u8>, Failure> {
        Err(no_proofs())
    }
}

/// The optimum of the instance is the fixed cost plus the optimum of each part.
pub trait Plan: Send + Sync {
    /// Empty if presolve solved everything. Each part has a ledger, so there should be at most a few hundred.
    fn parts(&self) -> &[Arc<dyn Problem>];

    fn fixed_cost(&self) -> Cost;

    /// A bound on the instance's optimum, from one that the search has shown on each part's. It is shown to users, and
    /// stops a job at a gap, so a plan whose search is checked adds nothing that is not (rule 13).
    fn lower_bound(&self, searched: &[Cost]) -> Cost {
        sum_of_bounds(self.fixed_cost(), self.parts(), searched)
    }

    /// Makes a whole solution from one solution for each part. It costs no more than they and the fixed cost.
    fn assemble(&self, parts: &[&[u8]]) -> Vec<u8>;

    /// Whether a part's poor solutions may stand for none of the instance. The whole may then cost more, until they are optimal.
    fn is_relaxed(&self) -> bool {
        false
    }

    /// The way back: for each part, the solution that is nearest to a whole one, which may come from another plan.
    fn project(&self, _whole: &[u8]) -> Vec<Option<Solution>> {
        Vec::new()
    }

    /// The last check before a whole solution is called optimal, given the receipt for each part's root.
    fn confirm(&self, _roots: &[Receipt], _solution: &Solution) -> Result<(), Failure> {
        Ok(())
    }

    /// Whether it was made for a certificate, and so holds the proof of presolve.
    fn is_certifying(&self) -> bool {
        false
    }

    /// Whether it, or a draft that it comes from, has travelled [without that proof](Instance::without_proof).
    fn lacks_proof(&self) -> bool {
        false
    }

    /// What comes before the fragments in a certificate that the whole `solution` is optimal.
    fn preamble(&self, _optima: &[Cost], _solution: &[u8]) -> Result<Vec<u8>, Failure> {
        Err(no_proofs())
    }
}

/// What [`Plan::lower_bound`] is, unless it is checked.
pub fn sum_of_bounds(fixed_cost: Cost, parts: &[Arc<dyn Problem>], searched: &[Cost]) -> Cost {
    let bounds = parts.iter().zip(searched).map(|(part, &bound)| bound.max(part.first_bound()));
    bounds.fold(fixed_cost, Cost::saturating_add)
}

fn no_proofs() -> Failure {
    Failure("this kind of problem has no certificates".into())
}

/// One feasible minimisation problem, searched by branching on yes-or-no variables.
pub trait Problem: Send + Sync {
    /// The cost of a solution, or `None` if the bytes, which may be anything, are not one.
    fn cost_of(&self, solution: &[u8]) -> Option<Cost>;

    /// Any solution, at once. Usually the best that presolve saw.
    fn first_solution(&self) -> Solution;

    /// A bound on the optimum that is known before any search. Nobody has checked it, and it finishes nothing.
    fn first_bound(&self) -> Cost {
        0
    }

    /// If it has one, its cursors give [receipts](Cursor::receipt), and its ledgers take no finished node without.
    fn root(&self) -> Option<Place> {
        None
    }

    /// One thread's working state. It is reused from task to task.
    fn cursor(self: Arc<Self>) -> Box<dyn Cursor>;

    /// For short searches beside the real one. It searches as that does now, and spends nothing on finding better ways.
    fn side_cursor(self: Arc<Self>) -> Box<dyn Cursor> {
        self.cursor()
    }

    /// It changes when the search has found a better way, so that side cursors and their samples are out of date.
    fn method(&self) -> u64 {
        0
    }

    /// One round of heuristics, for an estimate that has no search to find it solutions.
    fn improve(&self, _seed: u64, _context: &mut dyn Context) {}
}

/// A position in a problem's search tree.
///
/// The calls go: `jump`, then `expand`; after a split, `descend` and `expand` again; `ascend` to come back.
/// Whatever `expand` deduced at a node may be kept for its descendants, and must be undone above it.
pub trait Cursor: Send {
    /// Moves to the node with this code, which another machine may have made. Nothing that was deduced
    /// at earlier positions may survive, hints aside. The node may turn out to hold no solution.
    fn jump(&mut self, code: &[Decision]);

    /// Bounds the current node, and closes or splits it.
    fn expand(&mut self, context: &mut dyn Context) -> Result<Expansion, Failure>;

    /// What the last `expand` spent on its own node, in about nanoseconds, counted and not timed. Heuristics and other
    /// efforts on the side are left out. Nodes vary too much in cost to measure a fleet's pace by their number.
    fn last_work(&self) -> u64 {
        1
    }

    /// Which way of counting that was. A cursor that changes its method need not count as much in a second as before.
    fn work_unit(&self) -> u8 {
        0
    }

    /// Moves to a child of the node that was just split, or that `ascend` just returned to.
    fn descend(&mut self, decision: Decision);

    /// Moves to the parent. It never goes above the node of the last `jump`.
    fn ascend(&mut self);

    /// The problem's [root](Problem::root), and what a checker has shown of the current node.
    fn receipt(&self) -> Option<(Place, Receipt)> {
        None
    }

    /// The proof of the nodes closed since the last fragment, if a certificate is wanted and there is enough
    /// of it. A `jump` drops what has not been taken.
    fn take_fragment(&mut self, _however_small: bool) -> Option<Fragment> {
        None
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Expansion {
    /// Either no solution beats the cutoff, or the problem's first optimum is not in this node.
    ///
    /// Different machines close different nodes and their results are merged, so every reduction must keep
    /// all optima, or cut only what cannot beat the cutoff, or break ties by one order shared by all.
    Closed,
    /// Search this decision first, and then its complement. A fleet takes the complement for the larger.
    Split(Decision),
    /// The context asked for a stop. The node stays open, and the next call is a `jump`.
    Interrupted,
}
