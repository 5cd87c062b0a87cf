//! The search of one plan: a ledger for each part. A draft has none, and holds the outputs of the tasks that follow it.

use super::Outputs;
use super::checkpoints::Progress;
use crate::Bytes;
use crate::base::message::{Reach, Totals};
use crate::base::outbox::Outbox;
use crate::base::snapshot::{PlanOffer, Snapshot, finished_nodes};
use search::tasks::{Name, Output};
use search::{Code, Cost, Failure, Instance, Ledger, NeedsSolution, Plan, Problem, Solution, Standing, Trie};
use std::sync::Arc;

pub struct Search {
    offer: PlanOffer,
    bytes: Bytes,
    plan: Arc<dyn Plan>,
    parts: Vec<PartLedger>,
    pub(super) outputs: Outputs,
    /// Whether a part's best has improved since the whole solution was last assembled.
    improved: bool,
    /// Whether anything has changed since the last checkpoint.
    unsaved: bool,
    /// Until the parents have heard its cutoffs, which makes them send the solutions that came before the plan.
    is_new: bool,
    /// Blank unless this peer is a leaf, whose ledgers hold only its own paths.
    totals: Totals,
    encoded_bytes: usize,
    /// As in a [`Reach`].
    exact_nodes: u64,
}

struct PartLedger {
    ledger: Ledger,
    /// What this peer's parents have yet to be told.
    news: Trie,
    early: Option<Early>,
}

/// Codes that overtook the solution that they rest on. They are not used or passed on until it comes (rule 2).
struct Early {
    trie: Trie,
    cutoff: Cost,
    from_below: bool,
}

/// Stands for a draft, so that a peer can hold one without parsing the file.
struct Draft;

impl Plan for Draft {
    fn parts(&self) -> &[Arc<dyn Problem>] {
        &[]
    }

    fn fixed_cost(&self) -> Cost {
        0
    }

    fn assemble(&self, _: &[&[u8]]) -> Vec<u8> {
        Vec::new()
    }
}

impl Search {
    pub(super) fn new(offer: PlanOffer, bytes: Bytes, plan: Arc<dyn Plan>, ledgers: Vec<Ledger>) -> Self {
        let part = |ledger| PartLedger { ledger, news: Trie::default(), early: None };
        let parts = ledgers.into_iter().map(part).collect();
        let totals = Totals::default();
        Self {
            offer,
            bytes,
            plan,
            parts,
            outputs: Outputs::default(),
            improved: true,
            unsaved: true,
            is_new: true,
            totals,
            encoded_bytes: 0,
            exact_nodes: 0,
        }
    }

    pub(super) fn of_draft(offer: PlanOffer, bytes: Bytes) -> Self {
        Self { is_new: false, ..Self::new(offer, bytes, Arc::new(Draft), Vec::new()) }
    }

    pub(super) fn add_output(&mut self, task: Name, output: Output, planner: Option<u32>) {
        self.unsaved |= self.outputs.add(task, output, planner);
    }

    pub fn offer(&self) -> PlanOffer {
        self.offer
    }

    pub(super) fn raise_offer(&mut self, offer: PlanOffer) {
        self.offer = self.offer.max(offer);
    }

    pub fn plan(&self) -> &Arc<dyn Plan> {
        &self.plan
    }

    pub fn plan_bytes(&self) -> &Bytes {
        &self.bytes
    }

    pub fn part_count(&self) -> u32 {
        self.parts.len() as u32
    }

    pub fn ledger(&self, part: u32) -> Option<&Ledger> {
        self.parts.get(part as usize).map(|part| &part.ledger)
    }

    pub fn ledgers(&self) -> impl Iterator<Item = &Ledger> {
        self.parts.iter().map(|part| &part.ledger)
    }

    pub fn trie(&self, part: u32) -> Option<&Trie> {
        self.ledger(part).map(Ledger::trie)
    }

    pub fn is_finished(&self) -> bool {
        self.ledgers().all(|ledger| ledger.trie().is_finished())
    }

    /// A search that prunes at a gap is finished without that.
    pub fn is_proved(&self) -> bool {
        self.ledgers().all(Ledger::is_proved)
    }

    pub fn standing(&self) -> Standing {
        let own = Standing::of(&*self.plan, self.ledgers());
        Standing { nodes: own.nodes.max(self.totals.nodes), ..own }
    }

    pub fn reach(&self) -> Reach {
        Reach { plan: self.offer, nodes: self.own_nodes(), exact_nodes: self.exact_nodes }
    }

    fn own_nodes(&self) -> u64 {
        self.ledgers().fold(0, |sum, ledger| sum.saturating_add(ledger.trie().nodes()))
    }

    pub fn totals(&self) -> Totals {
        self.totals
    }

    /// For a peer that is no longer a leaf. No relay will correct that count, and it now sees the claims itself.
    pub fn forget_holders(&mut self) {
        (self.totals.holders, self.totals.threads) = (0, 0);
    }

    pub fn set_totals(&mut self, totals: Totals) {
        self.totals = totals;
    }

    /// Returns whether the solution was verified and better.
    pub fn improve(&mut self, index: u32, solution: &Arc<Solution>) -> bool {
        let Some(part) = self.parts.get_mut(index as usize) else { return false };
        if !part.ledger.offer(solution) {
            return false;
        }
        if let Some(early) = part.early.take_if(|early| part.ledger.cutoff() <= early.cutoff) {
            let merged = self.merge(index, &early.trie, early.cutoff, early.from_below);
            debug_assert!(merged.is_ok(), "the solution that the codes rest on has come");
        }
        (self.improved, self.unsaved) = (true, true);
        true
    }

    /// The parts' nearest solutions to a whole one, if that is cheaper than theirs together.
    pub fn project(&self, whole: Option<&Solution>) -> Vec<(u32, Arc<Solution>)> {
        let whole = whole.filter(|whole| whole.cost < self.standing().upper_bound);
        let nearest = whole.map(|whole| self.plan.project(&whole.bytes)).unwrap_or_default();
        (0..).zip(nearest).filter_map(|(part, solution)| Some((part, Arc::new(solution?)))).collect()
    }

    /// Merges finished codes. Those `from_below` are passed on to this peer's parents.
    pub fn merge(
        &mut self,
        index: u32,
        trie: &Trie,
        cutoff: Cost,
        from_below: bool,
    ) -> Result<(), NeedsSolution> {
        let Some(part) = self.parts.get_mut(index as usize) else { return Ok(()) };
        let was_finished = part.ledger.trie().is_finished();
        let is_news = part.ledger.merge(trie, cutoff)?;
        debug_assert!(part.ledger.trie().is_finished() || !was_finished, "a ledger only grows");
        if is_news && from_below {
            part.news.merge(trie);
        }
        self.unsaved |= is_news;
        Ok(())
    }

    /// A node of some part that was called finished without a receipt, and has been left open.
    pub(super) fn take_refusal(&mut self) -> Option<(u32, Code, Failure)> {
        let refusal = |(index, part): (u32, &mut PartLedger)| {
            part.ledger.take_refusal().map(|(code, why)| (index, code, why))
        };
        (0..).zip(&mut self.parts).find_map(refusal)
    }

    /// For codes that could not be merged: they are, once their solution comes.
    pub fn hold_back(&mut self, index: u32, trie: Trie, cutoff: Cost, from_below: bool) {
        if let Some(part) = self.parts.get_mut(index as usize) {
            part.early = Some(Early { trie, cutoff, from_below });
        }
    }

    /// For each part, what the parents have yet to be told.
    pub fn take_news(&mut self) -> Vec<Trie> {
        self.parts.iter_mut().map(|part| std::mem::take(&mut part.news)).collect()
    }

    /// True the first time.
    pub fn take_is_new(&mut self) -> bool {
        std::mem::take(&mut self.is_new)
    }

    /// Whatever a parent's ledger does not show may have been lost on the way up, so it is news again.
    pub fn compare_with_parent(&mut self, index: u32, theirs: &Trie) {
        if let Some(part) = self.parts.get_mut(index as usize) {
            part.news = part.ledger.trie().beyond(theirs);
        }
    }

    /// Of the ledgers, when they were last sent or saved whole.
    pub fn encoded_bytes(&self) -> usize {
        self.encoded_bytes
    }

    pub fn set_encoded_bytes(&mut self, bytes: usize, out: &mut Outbox) {
        self.encoded_bytes = bytes;
        out.stats.ledger_bytes_max = out.stats.ledger_bytes_max.max(bytes);
    }

    pub(super) fn assemble(&self, instance: &dyn Instance) -> Result<Solution, Failure> {
        search::assemble(instance, &*self.plan, self.ledgers())
    }

    pub(super) fn take_improved(&mut self) -> bool {
        std::mem::take(&mut self.improved)
    }

    pub(super) fn is_unsaved(&self) -> bool {
        self.unsaved
    }

    pub(super) fn on_checkpoint(&mut self) {
        (self.offer, self.unsaved) = (self.offer_now(), false);
    }

    pub fn snapshot(&self) -> Snapshot {
        let mut snapshot = Snapshot::of(self.offer_now(), self.ledgers());
        snapshot.outputs = self.outputs.to_save();
        snapshot
    }

    pub(super) fn progress(&self) -> Progress {
        Progress { ledgers: self.snapshot(), plan: self.bytes.clone() }
    }

    pub(super) fn restore(&mut self, mut snapshot: Snapshot) {
        for (task, output) in std::mem::take(&mut snapshot.outputs) {
            self.add_output(task, output.into_vec().into(), None);
        }
        for (index, (best, trie)) in (0..).zip(snapshot.into_parts()) {
            self.improve(index, &best);
            if let Some(part) = self.parts.get_mut(index as usize) {
                self.unsaved |= part.ledger.restore(&trie, best.cost) == Ok(true);
            }
        }
        let with_gaps = self.ledgers().filter(|ledger| ledger.cutoff() < ledger.best().cost);
        let exact_nodes =
            with_gaps.map(|ledger| finished_nodes(&ledger.to_store())).fold(0, u64::saturating_add);
        self.unsaved |= std::mem::replace(&mut self.exact_nodes, exact_nodes) != exact_nodes;
    }

    /// The plan, with all the work that is behind it now.
    fn offer_now(&self) -> PlanOffer {
        self.offer.after(self.own_nodes())
    }
}
