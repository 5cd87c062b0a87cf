//! One job at one peer.
//!
//! Its file, plans, kept progress and disk are each a type of their own, which knows nothing of the job. This joins
//! them, and alone may change the verdict.

use super::acknowledged::Acknowledgement;
use super::checkpoints::{Checkpoint, Found, Progress};
use super::disk::{Contents, Disk, RecordVersion};
use super::file::File;
use super::fit::Fit;
use super::graves::Remains;
use super::held_verdict::{Basis, HeldVerdict};
use super::hints::Hints;
use super::kept::Kept;
use super::plans::Plans;
use super::trees::{Need, Stored, Tree};
use super::unopened::Unopened;
use super::upload::Elsewhere;
use super::{Admission, JobRecord, SavePoint, Search, Upload};
use crate::base::activity::Activity;
use crate::base::load::Output;
use crate::base::message::{Capacity, PlanOffer};
use crate::base::outbox::Outbox;
use crate::base::priority::PriorityChange;
use crate::base::record::unseal;
use crate::base::snapshot::Snapshot;
use crate::base::tuning::CLOCK_OFFSET;
use crate::base::verdict::{End, EndKind, Mark, Verdict};
use crate::{
    Assignment, BlobId, Bytes, Digest, Effect, JobId, JobOptions, Key, Mib, Note, PeerId, Spec, Time,
};
use search::flaws::{Flaw, is_planted};
use search::{Cost, Failure, Instance, Ledger, Plan, Solution, Standing, Trie};
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

pub struct Job {
    pub id: JobId,
    pub spec: Spec,
    pub file: File,
    pub fit: Fit,
    pub plans: Plans,
    /// What is left of the search once the job has stopped unproved.
    pub kept: Kept,
    pub tree: Tree,
    pub acknowledged: Acknowledgement,
    pub hints: Hints,
    pub alone: Option<Box<Alone>>,
    verdict: HeldVerdict,
    upload: Upload,
    elsewhere: Elsewhere,
    priority_change: Option<PriorityChange>,
    submitted: Time,
    pub(super) disk: Disk,
    /// The disk has just turned out to lack something that it should have had.
    pub(super) has_lost: bool,
    /// This peer's own, until they are taken.
    failures: Vec<(Assignment, Failure)>,
}

/// What only the job of a peer that is all of its fleet has.
pub struct Alone {
    /// The user's, for its presolve.
    pub seed: u64,
    /// It outlasts the job's end, since a certificate or a checkpoint is made of it.
    pub last_search: Option<Search>,
}

/// How it stands.
impl Job {
    pub(super) fn new(spec: Spec, out: &Outbox) -> Self {
        let upload = if out.sites_to_store() > 1 { Upload::AtOneSite } else { Upload::Abroad };
        Self { upload, ..Self::blank(spec, (out.config().memory, out.config().incarnation), out.now()) }
    }

    fn blank(spec: Spec, me: Capacity, now: Time) -> Self {
        Self {
            id: spec.id(),
            file: File::new(false),
            fit: Fit::new(spec.options.needs, me),
            plans: Plans::default(),
            kept: Kept::default(),
            tree: Tree::default(),
            acknowledged: Acknowledgement::default(),
            hints: Hints::new(now),
            alone: None,
            verdict: HeldVerdict::default(),
            upload: Upload::default(),
            elsewhere: Elsewhere::default(),
            priority_change: None,
            submitted: now,
            disk: Disk::default(),
            has_lost: false,
            failures: Vec::new(),
            spec,
        }
    }

    pub fn verdict(&self) -> &Verdict {
        &self.verdict
    }

    pub fn held_verdict(&self) -> &HeldVerdict {
        &self.verdict
    }

    /// Whether the verdict must not be shown or sent until a tree has been read. Say that you [need](Tree::need) it.
    pub fn awaits_tree(&self) -> bool {
        self.verdict.is_abridged() || self.tree.awaits_predecessor
    }

    /// Whether the verdict is final and acknowledged. Then it can be shown without asking anyone.
    pub fn is_settled(&self) -> bool {
        let mark = self.verdict.mark();
        mark.is_unbeatable() && self.acknowledged.is_exactly(mark)
    }

    /// Whether only its name is here: its file is on its way, or its upload broke off. No client has been shown it.
    pub fn is_hollow(&self) -> bool {
        let mark = self.verdict.mark();
        !self.file.is_held()
            && self.fit.can_fetch(self.spec.file)
            && !self.was_stored_twice()
            && mark.cost == Cost::MAX
            && !mark.is_final()
    }

    /// Whether two sites are known to have had its file.
    pub fn has_crossed(&self) -> bool {
        self.upload >= Upload::Abroad && !self.is_hollow()
    }

    /// Another peer has said so, or has done what it would not do otherwise.
    pub fn on_crossed(&mut self) {
        self.upload = self.upload.max(Upload::Abroad);
    }

    /// Whether two sites are known to have had it on their disks. Its verdict then no longer waits for the file.
    pub fn was_stored_twice(&self) -> bool {
        self.elsewhere == Elsewhere::StoredTwice || self.acknowledged.is_any()
    }

    /// Another peer has said so.
    pub fn on_stored_twice(&mut self) {
        self.elsewhere = Elsewhere::StoredTwice;
        self.on_crossed();
    }

    /// That peer's disk has the job with its file.
    pub fn on_stored_at(&mut self, holder: PeerId, out: &Outbox) {
        if holder.site != out.me().site || out.sites_to_store() == 1 {
            self.elsewhere = self.elsewhere.max(Elsewhere::StoredAbroad);
        }
    }

    /// Whether it takes verdicts on their senders' word, since it cannot read the file, or not soon.
    pub fn does_without_file(&self) -> bool {
        self.file.lacks_memory() || self.is_too_large() || (self.was_stored_twice() && !self.file.is_held())
    }

    /// That peer has the file. With this one's copy that will make two sites, unless it would answer without a copy.
    pub fn on_file_at(&mut self, holder: PeerId, out: &Outbox) {
        let waits_for_it = self.fit.can_fetch(self.spec.file) && self.fit.can_be_read_here();
        if holder.site != out.me().site && (waits_for_it || self.file.is_held()) {
            self.on_crossed();
        }
    }

    /// Whether a client, or a peer that polls for one, is waiting for this copy of the job.
    pub fn is_asked_for(&self) -> bool {
        self.acknowledged.is_awaited() || self.file.requests() > 0
    }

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

    /// The plan's parts. While there is no plan, `None` for the presolve.
    pub fn parts(&self) -> impl Iterator<Item = Option<u32>> + use<> {
        let count = self.plans.search().map_or(0, Search::part_count);
        (0..count).map(Some).chain(self.search().is_none().then_some(None))
    }

    /// How many peers are working on the job.
    pub fn holders(&self, out: &Outbox) -> usize {
        let leases = self.hints.all_claims().flat_map(|claims| claims.live(out));
        let seen = leases.map(|(_, lease)| lease.holder).collect::<BTreeSet<_>>().len();
        seen.max(self.search().map_or(0, |search| search.totals().holders as usize))
    }

    /// It must have been checked, if the job's steps are (rule 13).
    pub fn raise_bound(&mut self, bound: Cost) {
        self.verdict.hear_bound(bound);
    }

    pub fn submitted(&self) -> Time {
        self.submitted
    }

    pub fn is_running(&self) -> bool {
        self.verdict.end.is_none()
    }

    /// Whether this peer would take work on it. The file is parsed once there is some.
    pub fn is_ready(&self) -> bool {
        self.is_ready_but_for_room() && self.fit.takes_work()
    }

    pub fn is_ready_but_for_room(&self) -> bool {
        self.is_running()
            && self.file.is_held()
            && self.fit.suits_this_peer()
            && !self.hints.restrictions.resting
    }

    /// Whether it has its share of the memory for work. What the others hold is let go when memory is tight.
    pub fn is_in_work(&self) -> bool {
        self.is_running() && self.fit.admission == Admission::Admitted
    }

    /// What it takes while it is in work, apart from its workers. A plan is held both as it came and opened.
    pub fn memory(&self) -> Mib {
        let plans = [
            self.plans.held().map(|plan| plan.id),
            self.plans.missing(),
            self.disk.progress.plan_of_ledgers(),
        ];
        let plan = plans.into_iter().flatten().map(|plan| plan.length).max().unwrap_or(0);
        self.spec.options.needs.to_read.saturating_add(plan >> 19)
    }

    /// What must be kept free for it.
    pub fn room(&self) -> Mib {
        if self.fit.needs_the_whole_peer { self.fit.capacity().0 } else { self.memory() }
    }

    /// Whether to ask others for work on it. A peer that catches up holds many old jobs whose verdicts are on their way.
    pub fn is_worth_asking_about(&self) -> bool {
        self.is_ready() && !self.hints.may_have_ended() && !self.hints.is_left_to_others
    }

    /// Whether it is here and fits, and no plan or verdict is on its way that would make new work on it a waste.
    pub fn is_up_to_date(&self) -> bool {
        self.is_running()
            && self.file.is_held()
            && self.fit.takes_work()
            && !self.hints.restrictions.unloaded
            && !self.plans.is_awaited()
            && !self.hints.may_have_ended()
    }

    pub fn plan(&self) -> Option<Digest> {
        self.search().map(|search| search.offer().id.digest)
    }

    /// The job's share of the fleet. Those of one user add up to one.
    pub fn weight(&self) -> f64 {
        self.hints.weight
    }

    pub fn priority(&self) -> i8 {
        self.priority_change.map_or(self.spec.options.priority, |change| change.priority)
    }

    /// As clients see them, with the present priority.
    pub fn options(&self) -> JobOptions {
        JobOptions { priority: self.priority(), ..self.spec.options.clone() }
    }

    pub fn priority_change(&self) -> Option<PriorityChange> {
        self.priority_change
    }

    /// Returns whether it beat the one that was held.
    pub fn merge_priority(&mut self, change: Option<PriorityChange>) -> bool {
        let is_greater = change > self.priority_change;
        self.priority_change = self.priority_change.max(change);
        is_greater
    }

    /// Presolve has a trie too, so that it can be claimed and rescued like any subtree. It is a bare root.
    pub fn trie(&self, part: Option<u32>) -> Option<&Trie> {
        match part {
            None => self.search().is_none().then(Trie::blank),
            Some(part) => self.plans.search()?.trie(part),
        }
    }

    pub fn elapsed(&self, out: &Outbox) -> Duration {
        self.verdict.end.as_ref().map_or(out.since(self.submitted), |end| end.elapsed)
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

    pub fn was_submitted_ago(&mut self, elapsed: Duration, out: &Outbox) {
        self.submitted = self.submitted.min(out.now() - elapsed.min(CLOCK_OFFSET));
    }
}

/// Its plan and its verdict.
impl Job {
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

    /// One that this peer's own worker has made, from all that it knew of.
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
    fn report_refusals(&mut self, out: &mut Outbox) {
        while let Some((part, _, why)) = self.plans.search_mut().and_then(Search::take_refusal) {
            out.note(Note::trouble(self.id, format!("part {part}: {why}, and is searched again")));
        }
    }

    /// A whole solution from this peer's own presolve.
    pub fn found_whole(&mut self, best: Arc<Solution>, out: &mut Outbox) {
        self.merge(&Verdict::of(best), out);
        self.acknowledged.owe();
    }

    /// Merges a verdict, and returns whether all of it could be verified.
    pub fn merge(&mut self, other: &Verdict, out: &mut Outbox) -> bool {
        self.merge_else(
            other,
            if self.does_without_file() { Basis::SendersWord } else { Basis::Nothing },
            out,
        )
    }

    /// It is verified only if the file is parsed already.
    pub fn merge_on_trust(&mut self, other: &Verdict, out: &mut Outbox) {
        self.merge_else(other, Basis::SendersWord, out);
    }

    fn merge_else(&mut self, other: &Verdict, if_unparsed: Basis, out: &mut Outbox) -> bool {
        if self.is_running() && other.end.is_some() {
            self.assemble_best(out);
        }
        let before = self.verdict.mark();
        self.verdict.merge(other, self.file.instance().map_or(if_unparsed, |it| Basis::Instance(&**it)));
        let after = self.verdict.mark();
        if self.tree.is_lost() {
            self.verdict.fill_from(other, false);
            self.file.instance().into_iter().for_each(|instance| self.verdict.read(&**instance));
        }
        if let Some(end) = after.end.filter(|_| after.end != before.end) {
            match (self.plans.end(), &mut self.alone) {
                ((search @ Some(_), _), Some(alone)) => alone.last_search = search,
                ((search, unopened), None) if end != EndKind::Optimal => {
                    search.into_iter().for_each(|search| self.kept.keep(search.progress(), out));
                    if let Some(progress) = unopened.as_ref().and_then(Unopened::progress) {
                        self.kept.keep(progress, out);
                    } else if let Some(ledgers) = unopened.as_ref().and_then(Unopened::ledgers) {
                        self.kept.on_ledgers(ledgers, out);
                    }
                }
                _ => {}
            }
            self.hints.on_end();
            out.note(Note::Ended { job: self.id.to_string(), status: end.status() });
        }
        let complete = after.covers(other.mark());
        if !complete {
            self.file.verify_later(other, out);
        }
        complete
    }

    pub fn end(&mut self, kind: EndKind, failure: Option<String>, out: &mut Outbox) {
        let Standing { lower_bound, nodes, .. } = self.standing();
        self.verdict.raise_bound(Some(lower_bound));
        let end = End {
            kind,
            lower_bound,
            nodes,
            elapsed: self.elapsed(out),
            failure,
            by: Some(out.me()),
            plan: self.plan(),
        };
        self.merge(&Verdict { end: Some(end), ..self.verdict.clone() }, out);
        self.acknowledged.owe();
    }

    /// The host has verified the solutions, so the job need not run for even a moment while its file is parsed.
    pub fn restore(&mut self, verdict: &Verdict, out: &mut Outbox) {
        self.verdict.take_findings(&HeldVerdict::new(verdict.clone(), false));
        self.merge_on_trust(verdict, out);
        self.acknowledged.owe();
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

    /// Reports a failure of this peer's own.
    pub fn set_back(&mut self, activity: Activity, failure: Failure) {
        self.hints.restrictions.resting = true;
        self.hints.restrictions.unloaded |= activity == Activity::Load;
        self.failures.push((Assignment { job: self.id, activity, nodes: self.nodes() }, failure));
    }

    /// Sets the job aside for the whole fleet. A quorum must have agreed (rules 11 and 14).
    pub fn fail(&mut self, failure: Failure, out: &mut Outbox) {
        out.note(Note::trouble(self.id, &failure));
        self.end(EndKind::Failed, Some(failure.0), out);
    }

    /// The only way to `optimal`: every part's root is finished (rule 5), and not just within a gap.
    fn conclude_if_proved(&mut self, out: &mut Outbox) {
        let (Some(search), Some(instance)) = (self.search(), self.file.instance().cloned()) else { return };
        if !search.is_finished() || self.hints.restrictions.resting {
            return;
        } else if !search.is_proved() {
            return self.end(EndKind::Stopped, None, out);
        }
        match search.assemble(&*instance) {
            Ok(best) if best.cost <= self.verdict.mark().cost => {
                self.merge(&Verdict::of(Arc::new(best)), out);
                self.end(EndKind::Optimal, None, out);
            }
            Ok(best) => {
                let failure = Failure(format!("proved {}, but holds a cheaper solution", best.cost));
                self.set_back(Activity::Conclude, failure);
            }
            Err(failure) => self.set_back(Activity::Conclude, failure),
        }
    }

    /// The parts' solutions are flooded anyway, so a keeper can usually build the value that it is asked to store.
    pub fn assemble_if_short_of(&mut self, mark: Mark, out: &mut Outbox) {
        self.take_bound_of(mark);
        if mark.cost < self.verdict.mark().cost {
            self.assemble_best(out);
        }
    }

    pub fn take_bound_of(&mut self, mark: Mark) {
        self.verdict.raise_bound(mark.bound);
    }

    /// Brings the verdict up to date for a client. Once the job has ended, what this peer alone has heard is left out.
    pub fn prepare_to_show(&mut self, out: &mut Outbox) {
        self.assemble_best(out);
        if self.is_running() {
            self.verdict.raise_bound(Some(self.standing().lower_bound));
        }
    }

    /// Both have the same file, so what this peer has verified for one holds for the other.
    pub(super) fn take_verdict(&mut self, predecessor: &Self, out: &mut Outbox) {
        let (mine, theirs) = (self.verdict.mark(), predecessor.verdict.mark());
        self.tree.awaits_predecessor = false;
        if predecessor.has_crossed() {
            self.on_crossed();
        }
        if mine.is_unbeatable() || theirs.is_forgotten() {
            return;
        } else if predecessor.tree.awaits_predecessor
            || (theirs.is_cheaper_than(mine) && predecessor.awaits_tree())
        {
            self.tree.awaits_predecessor = true;
            return;
        }
        self.verdict.take_findings(&predecessor.verdict);
        if let Some(instance) = self.file.instance().filter(|_| theirs.is_cheaper_than(mine)) {
            self.verdict.read(&**instance);
        }
        if theirs.is_final() {
            self.merge(&predecessor.verdict, out);
        }
    }

    pub fn stop_at_limits(&mut self, out: &mut Outbox) {
        let options = &self.spec.options;
        let out_of_time = options.time_limit.is_some_and(|limit| self.elapsed(out) >= limit);
        let close_enough = options.gap_ppm.is_some_and(|gap| {
            let (Some(upper_bound), lower_bound) = (self.best_cost(), self.standing().lower_bound) else {
                return false;
            };
            let Some(offset) = self.file.instance().map(|instance| instance.offset()) else { return false };
            u128::from(upper_bound.saturating_sub(lower_bound.max(offset))) * 1_000_000
                <= u128::from(upper_bound.saturating_sub(offset)) * u128::from(gap)
        });
        if self.is_running() && (out_of_time || close_enough) {
            self.end(EndKind::Stopped, None, out);
        }
    }

    /// Brings the verdict up to date with the parts' best solutions. It is done only when someone will look.
    pub fn assemble_best(&mut self, out: &mut Outbox) {
        let (Some(search), Some(instance)) = (self.plans.search_mut(), self.file.instance()) else { return };
        if search.take_improved() {
            let instance: &dyn Instance = &**instance;
            match search.assemble(instance) {
                Ok(best) => self.verdict.merge(&Verdict::of(Arc::new(best)), Basis::Instance(instance)),
                Err(failure) => out.note(Note::trouble(self.id, failure)),
            }
        }
    }
}

/// Its disk, and what else the host does for it.
impl Job {
    /// `None` if the record is damaged.
    pub(super) fn from_record(key: Key, bytes: &[u8], out: &mut Outbox) -> Option<Self> {
        let is_sound =
            |JobRecord { spec, .. }: &_| Key::Job(spec.id()) == key && spec.is_valid(out.config().sites);
        let me = (out.config().memory, out.config().incarnation);
        let mut job = Self::of_record(unseal(bytes).filter(is_sound)?, me, out.now());
        if job.is_running() {
            job.plans.awaits_disk = true;
            job.disk.progress.read(job.id, out);
            job.disk.awaits_age = job.spec.options.time_limit.is_some();
            if job.disk.awaits_age {
                out.read(Key::Age(job.id));
            }
        }
        Some(job)
    }

    fn of_record(record: JobRecord, me: Capacity, now: Time) -> Self {
        let (disk, JobRecord { spec, verdict, settled, priority, unread, upload }) =
            (Disk::with_record(&record), record);
        let verdict = HeldVerdict::new(verdict, unread.is_some());
        let mut job = Self { file: File::new(true), verdict, disk, ..Self::blank(spec, me, now) };
        (job.priority_change, job.upload) = (priority, upload.unwrap_or_default());
        if settled {
            job.acknowledged.raise(job.verdict.mark());
        }
        if !job.is_running() {
            job.plans.end();
            job.kept = Kept::unseen();
            job.hints.on_end();
        }
        job
    }

    /// Whether it is settled, and the disk says so and has its file.
    pub(super) fn can_be_buried(&self) -> bool {
        self.is_settled()
            && self.has_stored_record()
            && (self.verdict.mark().is_forgotten() || self.file.is_at_rest())
    }

    pub(super) fn has_stored_record(&self) -> bool {
        self.disk.rests_at(self.record_version(self.verdict.mark()))
    }

    fn record_version(&self, mark: Mark) -> RecordVersion {
        (mark, self.is_settled(), self.priority_change, self.upload.beside(mark))
    }

    /// Its record must be stored.
    pub(super) fn abridge(&mut self) {
        self.verdict.abridge();
    }

    /// A record that is damaged is written again, once a neighbour has sent as good a tree.
    fn on_record_read(&mut self, bytes: Option<Bytes>, out: &mut Outbox) {
        self.has_lost |= self.disk.on_record_read(bytes.as_deref());
        if self.tree.copy == Stored::AtRest {
            return;
        }
        let record = bytes.and_then(|bytes| unseal::<JobRecord>(&bytes)).filter(|it| it.spec.id() == self.id);
        record.iter().for_each(|record| self.verdict.fill_from(&record.verdict, true));
        self.tree.copy = Stored::AtRest;
        if self.verdict.is_abridged() {
            out.note(Note::trouble(
                self.id,
                "its record on this disk is damaged, so its tree is fetched again",
            ));
            (self.tree.copy, self.has_lost) = (Stored::Lost(out.now()), true);
            self.disk.on_record_lost();
        }
    }

    /// The read is being repeated. Meanwhile the tree stays in memory or is fetched, and the record is written again.
    fn on_record_unreadable(&mut self, out: &Outbox) {
        self.disk.on_record_lost();
        if self.tree.copy == Stored::Reading {
            self.tree.copy = Stored::Lost(out.now());
        }
    }

    pub(super) fn remains(&self, is_swept: bool) -> Remains {
        Remains {
            record: JobRecord::of(&self.spec, &self.verdict, self.record_version(self.verdict.mark())),
            submitted: self.submitted,
            was_polled: self.acknowledged.was_polled(),
            is_file_checked: self.file.is_surely_on_disk(),
            is_swept,
        }
    }

    pub(super) fn dug_up(remains: Remains, me: Capacity) -> Self {
        let mut job = Self::of_record(remains.record, me, remains.submitted);
        let mark = job.verdict.mark();
        if mark.is_forgotten() {
            job.file.forget();
        } else if remains.is_file_checked {
            job.file = File::checked();
        }
        if remains.was_polled {
            job.acknowledged.raise_by_poll(mark);
        }
        job.kept.check();
        if remains.is_swept {
            job.kept.release();
            job.disk.take_as_swept(mark);
        }
        job
    }

    /// Concludes, loads and saves what is due. Returns whether there is more to wait for.
    pub fn advance(&mut self, is_leaf: bool, out: &mut Outbox) -> bool {
        self.report_refusals(out);
        self.conclude_if_proved(out);
        let (is_admitted, may_load) =
            (self.fit.admission == Admission::Admitted, !self.hints.restrictions.unloaded);
        if self.verdict.mark().is_forgotten() {
            self.file.forget();
        } else if self.is_running() && (is_admitted || self.search().is_some()) {
            self.file.need_instance(out);
        } else if self.is_running() {
            self.file.verify_on_disk(out);
        }
        let loading =
            self.file.advance(self.id, &self.spec.options, may_load && self.fit.can_be_read_here(), out);
        if let Some(verdict) = self.file.take_unverified(self.does_without_file()) {
            self.merge(&verdict, out);
        }
        // What is on its disk may be the last copy, however small the job has found this peer.
        self.fit.keeps_a_spare |= !is_leaf && self.disk.progress.stored().is_some();
        if !self.is_running()
            && self.kept.begins_to_read(out)
            && let Some(found) = self.disk.progress.read(self.id, out)
        {
            self.kept.on_found(found, true, out);
        }
        if self.plans.is_shelved() && (is_admitted || out.now() < self.plans.served_until()) {
            self.disk.progress.read(self.id, out);
        }
        let instance = self.file.instance().filter(|_| is_admitted && may_load);
        self.plans.advance(self.id, instance, &self.fit, out);
        if !is_leaf {
            self.plans.make_storable();
        }
        self.follow_upload();
        let is_early = self.awaits_second_site(out);
        let unended = self.verdict_until_the_file_comes();
        let verdict = unended.as_ref().unwrap_or(&self.verdict);
        let contents = Contents {
            job: self.id,
            version: self.record_version(verdict.mark()),
            elapsed: self.elapsed(out),
            spec: &self.spec,
            verdict,
            file: &self.file,
            plans: &mut self.plans,
            is_acknowledged: self.acknowledged.covers(self.verdict.mark()),
            kept: &mut self.kept,
        };
        let saving = is_early || self.disk.save(contents, is_leaf, out);
        if !self.verdict.is_abridged() && self.tree.is_lost() {
            self.tree.copy = Stored::AtRest;
        } else if self.verdict.is_abridged() && !self.has_stored_record() {
            self.tree.need(Need::Now);
        }
        let keeping = !self.is_running() && self.kept.advance(out);
        debug_assert!(self.is_running() || self.search().is_none(), "an ended job stays ended (rule 7)");
        self.is_running() || loading || saving || keeping
    }

    /// No vote can rest on a record from before the file has crossed, and the next would queue behind it.
    /// A small file crosses sooner than a slow disk writes.
    fn awaits_second_site(&self, out: &mut Outbox) -> bool {
        self.upload == Upload::AtOneSite
            && !self.disk.has_begun_record()
            && out.write_time() > out.timing.retry()
            && !out.is_due(self.submitted + out.timing.retry())
    }

    fn follow_upload(&mut self) {
        if self.acknowledged.is_any() || self.verdict.mark().is_forgotten() {
            self.on_crossed();
        }
        if self.elsewhere == Elsewhere::StoredAbroad && self.stored().is_some() {
            self.on_stored_twice();
        }
        if self.upload == Upload::Abroad && (self.file.is_surely_on_disk() || self.was_stored_twice()) {
            self.upload = Upload::Stored;
        }
    }

    /// What the disk gets of a hollow job that has ended. A record with an end has had its file, and so may have been shown.
    fn verdict_until_the_file_comes(&self) -> Option<HeldVerdict> {
        let is_early = !self.is_running() && self.disk.mark().is_none_or(|stored| stored.end.is_none());
        let unended = || HeldVerdict::new(Verdict { end: None, ..self.verdict.clone() }, false);
        (is_early && self.is_hollow()).then(unended)
    }

    /// The verdict that is synced to this peer's disk, along with the file.
    pub fn stored(&self) -> Option<Mark> {
        if is_planted(Flaw::AcknowledgesUnsynced) {
            return Some(self.verdict.mark());
        }
        self.recorded().filter(|mark| self.file.is_surely_on_disk() || mark.is_forgotten())
    }

    /// The same, though no other site may have the file. One that has not been read since the boot is taken to be intact.
    pub fn on_disk(&self) -> Option<Mark> {
        self.disk.mark().filter(|mark| self.file.may_be_on_disk() || mark.is_forgotten())
    }

    /// The verdict that is synced, whatever has become of the file, once the record says that it is not at one site alone.
    pub fn recorded(&self) -> Option<Mark> {
        let upload =
            if is_planted(Flaw::AnswersAheadOfRecord) { Some(self.upload) } else { self.disk.upload() };
        self.disk.mark().filter(|_| upload >= Some(Upload::Abroad) || is_planted(Flaw::AnswersAtOneSite))
    }

    /// Whether the disk lacks a file that it has had, or that two sites have, which no broken upload could explain.
    pub fn has_lost_file(&self) -> bool {
        self.file.is_torn() || (self.disk.upload() == Some(Upload::Stored) && !self.file.may_be_on_disk())
    }

    /// Whether this peer lacks the file, and has no memory to fetch it.
    pub fn is_too_large(&self) -> bool {
        !self.file.is_held() && !self.fit.can_fetch(self.spec.file)
    }

    /// What is in memory now. Nobody relies on a leaf's ledgers.
    pub(super) fn save_point(&self, is_leaf: bool) -> SavePoint {
        let mark = self.verdict_until_the_file_comes().as_ref().unwrap_or(&self.verdict).mark();
        self.disk.point(mark, self.priority_change, Some(&self.plans).filter(|_| !is_leaf))
    }

    pub fn has_saved(&self, mut point: SavePoint) -> bool {
        // The file may have turned out to be lost since, and then no end is stored.
        point.mark = self.verdict_until_the_file_comes().map_or(point.mark, |unended| unended.mark());
        self.disk.has_reached(point, self.plans.is_unsaved().is_some())
            && self.file.unsaved().is_none()
            && self.kept.is_saved()
    }

    /// Or a greater one, with ledgers.
    pub(super) fn has_stored_plan(&self, plan: PlanOffer) -> bool {
        self.disk.progress.stored().is_some_and(|stored| stored.id == plan.id || stored > plan)
    }

    pub(super) fn has_deleted_progress(&self) -> bool {
        self.disk.progress.is_deleted()
    }

    /// Returns whether the file is being read back. One that is too large for this peer is left alone.
    pub(super) fn check_file(&mut self, out: &mut Outbox) -> bool {
        if self.fit.can_fetch(self.spec.file) {
            self.file.check(self.id, out);
        }
        self.file.is_being_read()
    }

    /// Has the record, the file and the progress read back. Returns about how many bytes that is.
    pub(super) fn check_disk(&mut self, out: &mut Outbox) -> u64 {
        self.check_file(out);
        if !out.is_writing(Key::Job(self.id)) {
            out.read(Key::Job(self.id));
        }
        let plan = self.disk.progress.stored().map(|plan| plan.id).filter(|&plan| self.fit.can_fetch(plan));
        if plan.is_some() && self.disk.progress.is_idle() {
            match self.is_running() {
                true => _ = self.disk.progress.read(self.id, out),
                false => self.kept.check(),
            }
        }
        u64::from(self.spec.file.length) + plan.map_or(0, |plan| plan.length.into())
    }

    /// Or one that beats it.
    pub fn has_saved_priority(&self, change: PriorityChange) -> bool {
        self.disk.priority() >= Some(change)
    }

    pub(super) fn save_soon(&mut self, point: SavePoint) {
        self.disk.hurry(point);
    }

    pub fn checkpoint_now(&mut self, out: &mut Outbox) {
        if self.disk.has_begun_record() {
            self.disk.checkpoint_now(self.id, self.elapsed(out), &mut self.plans, out);
        }
    }

    /// Of this job and all that it resumed.
    pub(super) fn discard_proofs(&mut self, out: &mut Outbox) {
        let mark = self.verdict.mark();
        if self.disk.has_ended_for_good(mark, self.acknowledged.covers(mark))
            && self.disk.discard_proof_once()
        {
            self.spec
                .options
                .predecessors()
                .chain([self.id])
                .for_each(|job| out.emit(Effect::DiscardProof(job)));
        }
    }

    /// A read that has failed is being repeated.
    pub fn on_read(&mut self, key: Key, read: Result<Option<Bytes>, String>, out: &mut Outbox) {
        if let Key::File(_) = key {
            let is_lost = match read {
                Ok(bytes) => self.file.on_read(self.spec.file, bytes),
                Err(_) => self.file.on_unreadable(),
            };
            if is_lost {
                self.disk.on_file_lost();
                self.has_lost = true;
            }
        } else if let Key::Job(_) = key {
            match read {
                Ok(bytes) => self.on_record_read(bytes, out),
                Err(_) => self.on_record_unreadable(out),
            }
        } else if let (Key::Age(_), Ok(bytes)) = (key, &read) {
            self.disk.awaits_age = false;
            self.was_submitted_ago(bytes.as_deref().and_then(unseal).unwrap_or_default(), out);
        } else if let Ok(bytes) = read {
            let (had_any, needs_no_room) = (self.disk.progress.stored().is_some(), !self.is_running());
            let has_room =
                |plan| needs_no_room || self.fit.suits_peers_like_this() || self.fit.can_fetch(plan);
            let Some(found) = self.disk.progress.on_read(key, bytes, has_room, out) else { return };
            if had_any && self.disk.progress.stored().is_none() {
                self.disk.on_checkpoint_lost();
                self.has_lost = true;
            }
            self.on_found(found, out);
        } else {
            self.disk.progress.on_unreadable();
        }
    }

    fn on_found(&mut self, found: Found, out: &Outbox) {
        if !self.is_running() {
            return self.kept.on_found(found, false, out);
        }
        self.plans.awaits_disk = false;
        let stored = self.disk.progress.stored().filter(|_| found.plan.is_some());
        if stored.map(|plan| plan.id) != self.plans.held().map(|plan| plan.id) {
            self.plans.give_up_if_shelved();
        }
        let Some(Checkpoint { elapsed, ledgers, .. }) = found.checkpoint else { return };
        self.was_submitted_ago(elapsed, out);
        self.disk.taken_up = Some(ledgers.plan.id);
        match found.plan {
            Some(plan) => self.plans.take_up(Progress { ledgers, plan }),
            // A neighbour may have it.
            None => {
                self.plans.on_offer(ledgers.plan, &self.fit, out);
                self.plans.add_ledgers(ledgers);
            }
        }
    }

    pub fn on_written(&mut self, key: Key, synced: bool, out: &mut Outbox) {
        self.disk.on_written(key, synced, out);
        if synced && matches!(key, Key::File(_)) {
            self.file.on_synced();
        }
    }

    pub fn on_loaded(&mut self, output: Result<Output, Failure>, out: &mut Outbox) {
        match output {
            Ok(Output::Instance(instance)) => {
                instance.iter().for_each(|instance| self.verdict.read(&**instance));
                self.file.on_loaded(instance, out);
            }
            Ok(Output::Plan(id, bytes, plan)) => {
                self.adopt(id, bytes, plan, out);
                self.plans.on_opened();
            }
            Err(failure) => {
                self.file.on_load_failed();
                self.plans.on_opened();
                self.set_back(Activity::Load, failure);
            }
        }
    }

    pub(super) fn take_failures(&mut self) -> Vec<(Assignment, Failure)> {
        std::mem::take(&mut self.failures)
    }
}
