//! The truth about one part: its best solution, and what is finished given that solution.

use crate::flaws::{Flaw, is_planted};
use crate::{Code, Cost, Failure, Instance, Plan, Problem, Receipt, Solution, Tolerance, Trie};
use std::borrow::Cow;
use std::sync::Arc;

/// The fields are private so that rule 2 holds by construction: a finished code never outlives its bound.
#[derive(Clone)]
pub struct Ledger {
    problem: Arc<dyn Problem>,
    best: Arc<Solution>,
    trie: Trie,
    tolerance: Tolerance,
    /// With a tolerance: what was stored by earlier searches. It may be exact, which `trie` would not remember.
    restored: Trie,
    /// The last node that was called finished without a receipt, until it is taken.
    refused: Option<Code>,
}

/// The codes were finished against a better solution than this ledger holds.
#[derive(Debug, PartialEq, Eq)]
pub struct NeedsSolution;

impl Ledger {
    pub fn new(problem: Arc<dyn Problem>) -> Self {
        let (trie, tolerance, restored, refused) = Default::default();
        Self { best: Arc::new(problem.first_solution()), problem, trie, tolerance, restored, refused }
    }

    /// One for each part, for a search that may stop within a gap. See [`Tolerance::of_parts`].
    pub fn of_parts(plan: &dyn Plan, gap_ppm: u32, offset: Cost) -> Vec<Self> {
        let parts = plan.parts().iter().zip(Tolerance::of_parts(plan, gap_ppm, offset));
        parts.map(|(part, tolerance)| Self { tolerance, ..Self::new(part.clone()) }).collect()
    }

    pub fn problem(&self) -> &Arc<dyn Problem> {
        &self.problem
    }

    pub fn best(&self) -> &Arc<Solution> {
        &self.best
    }

    /// Nothing that is finished in it costs less than the [cutoff](Self::cutoff).
    pub fn trie(&self) -> &Trie {
        &self.trie
    }

    pub fn tolerance(&self) -> Tolerance {
        self.tolerance
    }

    /// What workers prune with. Without a tolerance it is the best solution's cost.
    pub fn cutoff(&self) -> Cost {
        self.tolerance.cutoff(self.best.cost)
    }

    fn is_exact(&self) -> bool {
        self.cutoff() == self.best.cost
    }

    /// Whether the best solution is known to be optimal.
    pub fn is_proved(&self) -> bool {
        let is_vouched =
            self.problem.root().is_none_or(|root| self.trie.receipt().bound_at(root) >= self.cutoff());
        self.trie.is_finished() && is_vouched && (self.is_exact() || is_planted(Flaw::GapProves))
    }

    /// What the search has shown of the part's optimum. If it is checked, that is what the receipts add up to (rule 13).
    pub fn searched_bound(&self) -> Cost {
        let checked = self.problem.root().map(|root| self.trie.receipt_for(root).bound_at(root));
        checked.unwrap_or_else(|| self.trie.lower_bound()).min(self.cutoff())
    }

    /// With the part's first bound, and with those that have no receipt, so it serves only to aim work.
    pub fn lower_bound(&self) -> Cost {
        self.trie.lower_bound().min(self.cutoff()).max(self.problem.first_bound()).min(self.best.cost)
    }

    /// A trie that any search may take up along with the best solution, whatever its tolerance.
    /// What was finished only within this one's is open in it, and has the cutoff for its bound.
    pub fn to_store(&self) -> Trie {
        if self.is_exact() || is_planted(Flaw::GapIsStoredAsExact) {
            return self.trie.clone();
        }
        let mut trie = self.trie.reopened(self.cutoff());
        trie.merge(&self.restored);
        trie
    }

    /// Takes up what was [stored](Self::to_store) with a solution costing `best`. Returns whether it was news.
    pub fn restore(&mut self, stored: &Trie, best: Cost) -> Result<bool, NeedsSolution> {
        if self.is_exact() {
            return self.merge(stored, best);
        } else if best < self.best.cost {
            return Err(NeedsSolution);
        }
        self.restored.merge(stored);
        self.merge(&stored.closed_at(self.cutoff(), self.problem.root().is_some()), self.cutoff())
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

    /// Merges codes whose author pruned at `cutoff`. Returns whether they were news.
    pub fn merge(&mut self, trie: &Trie, cutoff: Cost) -> Result<bool, NeedsSolution> {
        if cutoff < self.cutoff() && !is_planted(Flaw::CodesOutliveBound) {
            return Err(NeedsSolution);
        }
        let Some(root) = self.problem.root() else { return Ok(self.trie.merge(trie)) };
        let cutoff = self.cutoff();
        let is_good = |receipt: Receipt, place| receipt.bound_at(place) >= cutoff;
        // Before, so that a false claim displaces no work. And after, since the merge is not trusted either.
        let mut trie = Cow::Borrowed(trie);
        for code in trie.unvouched(&trie, root, &is_good) {
            trie.to_mut().reopen(self.refused.insert(code));
        }
        if !self.trie.merge(&trie) {
            return Ok(false);
        }
        for code in self.trie.unvouched(&trie, root, &is_good) {
            self.trie.reopen(self.refused.insert(code));
        }
        Ok(true)
    }

    /// A node that a merge has left open for want of a receipt, and the words for that. It shows a bug, or damage.
    pub fn take_refusal(&mut self) -> Option<(Code, Failure)> {
        let code = self.refused.take()?;
        let failure = Failure(format!("node {code:?} was called finished without the checker's receipt"));
        Some((code, failure))
    }
}

/// How far the search of a whole plan has come.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Standing {
    /// The fixed cost plus each part's best.
    pub upper_bound: Cost,
    pub lower_bound: Cost,
    pub nodes: u64,
}

impl Standing {
    pub fn of<'a>(plan: &dyn Plan, ledgers: impl IntoIterator<Item = &'a Ledger>) -> Self {
        let (mut upper_bound, mut nodes, mut searched) = (plan.fixed_cost(), 0u64, Vec::new());
        for ledger in ledgers {
            upper_bound = upper_bound.saturating_add(ledger.best.cost);
            nodes = nodes.saturating_add(ledger.trie.nodes());
            searched.push(ledger.searched_bound());
        }
        Self { upper_bound, lower_bound: plan.lower_bound(&searched).min(upper_bound), nodes }
    }
}

/// The whole solution made of each part's best, priced by the instance itself.
///
/// If every part is proved it is the optimum, and then it must cost exactly what the plan says.
pub fn assemble<'a>(
    instance: &dyn Instance,
    plan: &dyn Plan,
    ledgers: impl IntoIterator<Item = &'a Ledger>,
) -> Result<Solution, Failure> {
    let ledgers: Vec<&Ledger> = ledgers.into_iter().collect();
    let parts: Vec<&[u8]> = ledgers.iter().map(|ledger| &ledger.best.bytes[..]).collect();
    let bytes = plan.assemble(&parts);
    let promised = ledgers.iter().fold(plan.fixed_cost(), |sum, ledger| sum.saturating_add(ledger.best.cost));
    let proved = ledgers.iter().all(|ledger| ledger.is_proved());
    let solution = match instance.cost_of(&bytes) {
        Some(cost) if cost == promised || !proved && (cost < promised || plan.is_relaxed()) => {
            Solution { cost, bytes }
        }
        cost => {
            return Err(Failure(format!(
                "the parts add up to {promised}, but their solution costs {cost:?}"
            )));
        }
    };
    if proved {
        plan.confirm(&ledgers.iter().map(|ledger| ledger.trie.receipt()).collect::<Vec<_>>(), &solution)?;
    }
    Ok(solution)
}
