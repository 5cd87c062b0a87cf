//! The truth about one part: its best solution, and what is finished given that solution.

use crate::flaws::{Flaw, is_planted};
use crate::{Cost, Failure, Instance, Plan, Problem, Solution, Trie};
use std::sync::Arc;

/// The fields are private so that rule 2 holds by construction: a finished code never outlives its bound.
#[derive(Clone)]
pub struct Ledger {
    problem: Arc<dyn Problem>,
    best: Arc<Solution>,
    trie: Trie,
}

/// The codes were finished against a better solution than this ledger holds.
#[derive(Debug, PartialEq, Eq)]
pub struct NeedsSolution;

impl Ledger {
    pub fn new(problem: Arc<dyn Problem>) -> Self {
        Self { best: Arc::new(problem.first_solution()), problem, trie: Trie::default() }
    }

    pub fn problem(&self) -> &Arc<dyn Problem> {
        &self.problem
    }

    pub fn best(&self) -> &Arc<Solution> {
        &self.best
    }

    pub fn trie(&self) -> &Trie {
        &self.trie
    }

    /// Keeps the solution if it is better and really costs what it says. Returns whether it did.
    pub fn offer(&mut self, solution: &Arc<Solution>) -> bool {
        let better =
            solution.cost < self.best.cost && self.problem.cost_of(&solution.bytes) == Some(solution.cost);
        if better {
            self.best = solution.clone();
        }
        better
    }

    /// Merges codes whose author held a solution costing `cutoff`. Returns whether they were news.
    pub fn merge(&mut self, trie: &Trie, cutoff: Cost) -> Result<bool, NeedsSolution> {
        if cutoff < self.best.cost && !is_planted(Flaw::CodesOutliveBound) {
            return Err(NeedsSolution);
        }
        Ok(self.trie.merge(trie))
    }
}

/// How far the search of a whole plan has come.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Standing {
    /// The fixed cost plus each part's best.
    pub upper_bound: Cost,
    pub lower_bound: Cost,
    pub nodes: u64,
    /// An estimate, from the slowest part.
    pub share_done: f64,
}

impl Standing {
    pub fn of<'a>(fixed_cost: Cost, ledgers: impl IntoIterator<Item = &'a Ledger>) -> Self {
        let mut sum = Self { upper_bound: fixed_cost, lower_bound: fixed_cost, nodes: 0, share_done: 1.0 };
        for Ledger { problem, best, trie } in ledgers {
            sum.upper_bound = sum.upper_bound.saturating_add(best.cost);
            let bound = trie.lower_bound().max(problem.first_bound());
            sum.lower_bound = sum.lower_bound.saturating_add(bound.min(best.cost));
            sum.nodes = sum.nodes.saturating_add(trie.nodes());
            sum.share_done = sum.share_done.min(trie.share_done());
        }
        sum
    }
}

/// The whole solution made of each part's best, priced by the instance itself.
///
/// If every part is finished it is the optimum, and then it must cost exactly what the plan says.
pub fn assemble<'a>(
    instance: &dyn Instance,
    plan: &dyn Plan,
    ledgers: impl IntoIterator<Item = &'a Ledger>,
) -> Result<Solution, Failure> {
    let ledgers: Vec<&Ledger> = ledgers.into_iter().collect();
    let parts: Vec<&[u8]> = ledgers.iter().map(|ledger| &ledger.best.bytes[..]).collect();
    let bytes = plan.assemble(&parts);
    let promised = ledgers.iter().fold(plan.fixed_cost(), |sum, ledger| sum.saturating_add(ledger.best.cost));
    let proved = ledgers.iter().all(|ledger| ledger.trie.is_finished());
    if proved {
        plan.confirm(&ledgers.iter().map(|ledger| ledger.best.cost).collect::<Vec<_>>(), promised)?;
    }
    match instance.cost_of(&bytes) {
        Some(cost) if cost == promised || (cost < promised && !proved) => Ok(Solution { cost, bytes }),
        cost => Err(Failure(format!("the parts add up to {promised}, but their solution costs {cost:?}"))),
    }
}
