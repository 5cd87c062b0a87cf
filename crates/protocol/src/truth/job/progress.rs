//! How a job's search stands, and its changes of plan.

use super::Job;
use crate::base::activity::Activity;
use crate::base::message::KeptOffer;
use crate::base::outbox::Outbox;
use crate::base::snapshot::{PlanOffer, Snapshot};
use crate::base::verdict::Verdict;
use crate::truth::checkpoints::Progress;
use crate::truth::{Admission, Search};
use crate::{BlobId, Bytes, Digest, Note};
use search::flaws::{Flaw, is_planted};
use search::{Cost, Instance, Ledger, Plan, Standing, Trie};
use std::collections::BTreeSet;
use std::sync::Arc;

impl Job {
    pub fn search(&self) -> Option<&Search> {
        self.plans.search()
    }

    /// The search or the draft that neighbours may count on. A draft can outlive every copy of its file, and is then of no use.
    pub fn offered(&self) -> Option<&Search> {
        self.search().or(self.plans.latest().filter(|_| self.file.is_held()))
    }

    /// The greatest plan or draft that can be fetched from here.
    pub fn offer(&self) -> Option<PlanOffer> {
        self.plans.unopened().filter(|_| self.file.is_held()).or(self.offered().map(Search::offer))
    }

    /// Whether a neighbour keeps progress of it that this peer lacks, and has no memory to copy.
    pub fn declines(&self, theirs: KeptOffer) -> bool {
        self.kept.could_gain_from(theirs) && !self.fit.has_room_for_plan(theirs.plan.id)
    }

    pub fn plan(&self) -> Option<Digest> {
        self.search().map(|search| search.offer().id.digest)
    }

    /// The plan's parts. While there is no plan, `None` for the presolve.
    pub fn parts(&self) -> impl Iterator<Item = Option<u32>> + use<> {
        let count = self.plans.search().map_or(0, Search::part_count);
        (0..count).map(Some).chain(self.search().is_none().then_some(None))
    }

    /// Presolve has a trie too, so that it can be claimed and rescued like any subtree. It is a bare root.
    pub fn trie(&self, part: Option<u32>) -> Option<&Trie> {
        match part {
            None => self.search().is_none().then(Trie::blank),
            Some(part) => self.plans.search()?.trie(part),
        }
    }

    /// How many peers are working on the job.
    pub fn holders(&self, out: &Outbox) -> usize {
        let leases = self.hints.all_claims().flat_map(|claims| claims.live(out));
        let seen = leases.map(|(_, lease)| lease.holder).collect::<BTreeSet<_>>().len();
        seen.max(self.search().map_or(0, |search| search.totals().holders as usize))
    }

    pub fn standing(&self) -> Standing {
        let mut standing = self.search().map(Search::standing).unwrap_or_default();
        standing.lower_bound = standing.lower_bound.max(self.verdict.heard_bound());
        if let Some(closed) = self.plans.reach().filter(|it| self.search().is_none() && !it.plan.is_draft()) {
            standing.nodes = closed.nodes;
        }
        standing
    }

    /// Of the verdict, or of the parts' solutions together if that is less.
    pub fn best_cost(&self) -> Option<Cost> {
        let searched = self.search().map(|search| search.standing().upper_bound);
        searched.into_iter().chain(self.verdict.best.as_ref().map(|best| best.cost)).min()
    }

    pub fn nodes(&self) -> u64 {
        self.standing().nodes
    }

    /// Switches to the plan unless a greater one is held. Returns whether it did.
    pub fn adopt(&mut self, id: BlobId, bytes: Bytes, plan: Arc<dyn Plan>, out: &mut Outbox) -> bool {
        let Some(offer) = self.plans.weigh(id) else { return false };
        self.assemble_best(out);
        let offset = self.file.instance().map(|instance| instance.offset());
        let (gap_ppm, offset) = self.spec.options.gap_ppm.zip(offset).unwrap_or_default();
        let mut search = Search::new(offer, bytes, plan.clone(), Ledger::of_parts(&*plan, gap_ppm, offset));
        // Solutions and bounds outlive their plan. Finished codes do not (rule 3).
        self.raise_bound(self.standing().lower_bound);
        for (part, solution) in search.project(self.verdict.best.as_deref()) {
            search.improve(part, &solution);
        }
        if let Some(old) = self.search().filter(|_| is_planted(Flaw::CodesOutlivePlan)) {
            search.restore(old.snapshot());
        }
        if self.search().is_some() {
            out.note(Note::Replanned { job: self.id.to_string(), parts: search.part_count() });
        }
        self.fit.needs_the_whole_peer &= self.search().is_some();
        self.hints.on_plan(search.part_count(), out);
        self.plans.adopt(search);
        true
    }

    /// Frees the parsed file and the open plan. What the search has found goes into the verdict first.
    pub fn close(&mut self, out: &mut Outbox) {
        self.assemble_best(out);
        self.raise_bound(self.standing().lower_bound);
        self.plans.close();
        self.hints.on_close();
        self.file.drop_instance();
    }

    /// Carries on from what another process found, with a file that the host has parsed.
    pub fn take_up(
        &mut self,
        instance: Arc<dyn Instance>,
        verdict: &Verdict,
        progress: Option<(Snapshot, Bytes)>,
        out: &mut Outbox,
    ) {
        self.file.need_instance(out);
        self.file.on_loaded(Some(instance), out);
        self.fit.admission = Admission::Admitted;
        self.merge(verdict, out);
        progress.into_iter().for_each(|(ledgers, plan)| self.plans.take_up(Progress { ledgers, plan }));
    }

    /// Adds what this peer's own worker proved. Its solutions came first, so the ledger holds one as good.
    pub fn add_progress(&mut self, part: u32, trie: &Trie, cutoff: Cost, out: &mut Outbox) {
        self.report_refusals(out);
        let Some(search) = self.plans.search_mut() else { return };
        _ = search.merge(part, trie, cutoff, true);
        if let Some((part, code, failure)) = search.take_refusal() {
            let plan = search.offer().id.digest;
            self.set_back(Activity::Subtree { plan, part, code }, failure);
        }
    }

    /// These came from other peers or from the disk, so they are no reason to rest.
    pub(super) fn report_refusals(&mut self, out: &mut Outbox) {
        while let Some((part, _, why)) = self.plans.search_mut().and_then(Search::take_refusal) {
            out.note(Note::trouble(self.id, format!("part {part}: {why}, and is searched again")));
        }
    }
}
