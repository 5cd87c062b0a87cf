//! The search of one plan: a ledger and a table of claims for each part.

use crate::base::claims::Claims;
use crate::base::message::{PlanOffer, Totals};
use crate::base::outbox::Outbox;
use crate::base::snapshot::Snapshot;
use crate::{Bytes, Time};
use search::{Cost, Decision, Failure, Instance, Ledger, NeedsSolution, Plan, Solution, Standing, Trie};
use std::collections::BTreeMap;
use std::sync::Arc;

pub struct Search {
    pub offer: PlanOffer,
    pub bytes: Bytes,
    pub parts: Vec<Part>,
    /// Whether a part's best has improved since the whole solution was last assembled.
    pub improved: bool,
    /// Whether anything has changed since the last checkpoint.
    pub unsaved: bool,
    /// Until the parents have heard its cutoffs, which makes them send the solutions that came before the plan.
    pub is_new: bool,
    /// For each part, when its best solution is due at the leaves whose second parent this peer is.
    pub second_copies: BTreeMap<u32, Time>,
    /// Rounds of heuristics that idle threads have run.
    pub heuristic_rounds: usize,
    /// Blank unless this peer is a leaf, whose ledgers hold only its own paths.
    pub totals: Totals,
    plan: Arc<dyn Plan>,
}

pub struct Part {
    pub ledger: Ledger,
    pub claims: Claims,
    /// What this peer's parents have yet to be told.
    pub news: Trie,
    pub early: Option<Early>,
}

/// Codes that overtook the solution that they rest on. They are not used or passed on until it comes (rule 2).
pub struct Early {
    pub trie: Trie,
    pub cutoff: Cost,
    pub from_below: bool,
}

impl Search {
    pub fn new(offer: PlanOffer, bytes: Bytes, plan: Arc<dyn Plan>) -> Self {
        let part = |ledger| Part { ledger, claims: Claims::default(), news: Trie::default(), early: None };
        let parts = plan.parts().iter().cloned().map(Ledger::new).map(part).collect();
        Self {
            offer,
            bytes,
            parts,
            improved: true,
            unsaved: true,
            is_new: true,
            second_copies: BTreeMap::new(),
            heuristic_rounds: 0,
            totals: Totals::default(),
            plan,
        }
    }

    pub fn ledgers(&self) -> impl Iterator<Item = &Ledger> {
        self.parts.iter().map(|part| &part.ledger)
    }

    pub fn trie(&self, part: u32) -> Option<&Trie> {
        self.parts.get(part as usize).map(|part| part.ledger.trie())
    }

    pub fn is_finished(&self) -> bool {
        self.ledgers().all(|ledger| ledger.trie().is_finished())
    }

    pub fn standing(&self) -> Standing {
        self.totals.complete(Standing::of(self.plan.fixed_cost(), self.ledgers()))
    }

    pub fn assemble(&self, instance: &dyn Instance) -> Result<Solution, Failure> {
        search::assemble(instance, &*self.plan, self.ledgers())
    }

    /// The plan, with all the work that is behind it now.
    pub fn offer_now(&self) -> PlanOffer {
        self.offer.after(self.ledgers().fold(0u64, |sum, ledger| sum.saturating_add(ledger.trie().nodes())))
    }

    pub fn snapshot(&self) -> Snapshot {
        Snapshot::of(self.offer_now(), self.ledgers())
    }

    pub fn restore(&mut self, snapshot: Snapshot) {
        for (index, (best, trie)) in (0..).zip(snapshot.into_parts()) {
            self.offer(index, &best);
            _ = self.merge(index, &trie, best.cost, false);
        }
    }

    /// Returns whether the solution was verified and better.
    pub fn offer(&mut self, index: u32, solution: &Arc<Solution>) -> bool {
        let Some(part) = self.parts.get_mut(index as usize) else { return false };
        if !part.ledger.offer(solution) {
            return false;
        }
        if let Some(early) = part.early.take_if(|early| solution.cost <= early.cutoff) {
            _ = self.merge(index, &early.trie, early.cutoff, early.from_below);
        }
        (self.improved, self.unsaved) = (true, true);
        true
    }

    /// Merges finished codes. Those `from_below` are passed on to this peer's parents.
    pub fn merge(
        &mut self,
        index: u32,
        trie: &Trie,
        cutoff: Cost,
        from_below: bool,
    ) -> Result<bool, NeedsSolution> {
        let Some(part) = self.parts.get_mut(index as usize) else { return Ok(false) };
        let news = part.ledger.merge(trie, cutoff)?;
        if news && from_below {
            part.news.merge(trie);
        }
        self.unsaved |= news;
        Ok(news)
    }

    pub fn claim(&mut self, index: u32, code: &[Decision], generation: u32, out: &Outbox) {
        if let Some(part) = self.parts.get_mut(index as usize) {
            part.claims.claim(code, generation, out);
        }
    }
}
