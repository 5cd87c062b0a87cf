//! One job at one peer.
//!
//! Its file, plans, kept progress and disk are each a type of their own, which knows nothing of the job. This joins
//! them, and alone may change the verdict.

mod holding;
mod input;
mod pieces;
mod progress;
mod storage;
mod verdict;

pub(super) use storage::Remains;

use super::acknowledged::Acknowledgement;
use super::disk::{Contents, Disk};
use super::file::File;
use super::fit::Fit;
use super::held_verdict::HeldVerdict;
use super::hints::Hints;
use super::kept::Kept;
use super::output_store::OutputStore;
use super::pieces::Pieces;
use super::plans::Plans;
use super::tree::{Need, Stored, Tree};
use super::upload::Elsewhere;
use super::{Admission, Search, Upload};
use crate::base::activity::Activity;
use crate::base::load::Output;
use crate::base::message::Capacity;
use crate::base::outbox::Outbox;
use crate::base::priority::PriorityChange;
use crate::base::tuning::{CLOCK_OFFSET, HELD_FRACTION};
use crate::base::verdict::EndKind;
use crate::{Assignment, JobId, JobOptions, Mib, Note, Spec, Time};
use search::Failure;
use std::time::Duration;

pub struct Job {
    pub id: JobId,
    pub spec: Spec,
    pub file: File,
    pub(super) pieces: Pieces,
    pub fit: Fit,
    pub plans: Plans,
    pub output_store: OutputStore,
    /// What is left of the search once the job has stopped unproved.
    pub kept: Kept,
    pub tree: Tree,
    pub acknowledged: Acknowledgement,
    pub hints: Hints,
    pub alone: Option<Box<Alone>>,
    verdict: HeldVerdict,
    /// What that was until the job was forgotten, while an heir's disk may lack it. It is never shown or sent.
    pub(super) bequest: Option<Box<HeldVerdict>>,
    /// What its predecessor had counted when that ended.
    earlier_nodes: u64,
    upload: Upload,
    elsewhere: Elsewhere,
    /// When its file was last here or on offer, if it awaits its upload.
    last_sign: Time,
    /// When a client last waited for it, or a piece of its file came or went.
    pub last_wanted: Time,
    /// Since when it has been [stranded](Self::is_stranded), and a quorum has known of no such job.
    pub disowned: Option<Time>,
    /// Other keepers have listed it, and this one must in their place.
    is_handed_over: bool,
    /// When the disk was last seen to have the file.
    pub(super) seen: Time,
    /// A look has found the plan or the ledgers amiss, and they have yet to be read back.
    doubts_progress: bool,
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
        let upload = if out.config().sites_to_store() > 1 { Upload::AtOneSite } else { Upload::Abroad };
        Self { upload, ..Self::blank(spec, (out.config().memory, out.identity()), out.now()) }
    }

    fn blank(spec: Spec, me: Capacity, now: Time) -> Self {
        Self {
            id: spec.id(),
            file: File::new(spec.options.needs),
            pieces: Pieces::default(),
            fit: Fit::new(spec.options.needs, me),
            plans: Plans::default(),
            output_store: OutputStore::default(),
            kept: Kept::default(),
            tree: Tree::default(),
            acknowledged: Acknowledgement::default(),
            hints: Hints::new(now),
            alone: None,
            verdict: HeldVerdict::default(),
            bequest: None,
            earlier_nodes: 0,
            upload: Upload::default(),
            elsewhere: Elsewhere::default(),
            last_sign: now,
            last_wanted: now,
            disowned: None,
            is_handed_over: false,
            seen: Time::ZERO,
            doubts_progress: false,
            priority_change: None,
            submitted: now,
            disk: Disk::default(),
            has_lost: false,
            failures: Vec::new(),
            spec,
        }
    }

    /// Whether a client, or a peer that polls for one, is waiting for this copy of the job.
    pub fn is_asked_for(&self) -> bool {
        self.acknowledged.is_awaited() || self.file.requests() > 0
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
            && self.disowned.is_none()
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

    pub fn elapsed(&self, out: &Outbox) -> Duration {
        self.verdict.end.as_ref().map_or(out.since(self.submitted), |end| end.elapsed)
    }

    pub fn was_submitted_ago(&mut self, elapsed: Duration, out: &Outbox) {
        self.submitted = self.submitted.min(out.now() - elapsed.min(CLOCK_OFFSET));
    }
}

/// Its turn, and what the host does for it.
impl Job {
    /// Reports a failure of this peer's own.
    pub fn set_back(&mut self, activity: Activity, failure: Failure) {
        self.hints.restrictions.resting = true;
        self.hints.restrictions.unloaded |= activity == Activity::Load;
        self.failures.push((Assignment { job: self.id, activity, nodes: self.nodes() }, failure));
    }

    /// Concludes, loads and saves what is due. Returns whether there is more to wait for.
    pub fn advance(&mut self, is_leaf: bool, out: &mut Outbox) -> bool {
        self.report_refusals(out);
        self.conclude_if_proved(out);
        // Word of the choice may have come before the tree.
        self.acknowledged.greatest().into_iter().for_each(|mark| self.take_ballot_of(mark));
        // No gateway may have parsed the file.
        if self.fit.is_large() && self.is_running() && self.search().is_none() && self.is_within_gap() {
            self.end(EndKind::Stopped, None, out);
        }
        let (is_admitted, may_load) =
            (self.fit.admission == Admission::Admitted, !self.hints.restrictions.unloaded);
        if self.verdict.mark().is_forgotten() {
            self.file.forget();
        } else if self.is_running() && (is_admitted || self.search().is_some()) {
            self.file.need_instance(out);
        } else if self.is_running() {
            self.file.verify_on_disk(out);
            // More trees will come, and the edges of the last will be asked for.
            if self.spec.options.needs.to_read <= out.config().memory / HELD_FRACTION {
                self.file.keep_parsed(out);
            }
        }
        let loading =
            self.file.advance(self.id, &self.spec.options, may_load && self.fit.can_be_read_here(), out);
        if let Some(verdict) = self.file.take_unverified(self.does_without_file()) {
            self.merge(&verdict, out);
        }
        if self.fit.is_large() {
            self.read_trees(out);
        }
        // What is on its disk may be the last copy, however small the job has found this peer.
        self.fit.keeps_a_spare |= !is_leaf && self.disk.progress.stored().is_some();
        let checking = self.read_doubted_progress(out);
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
        let (draft, is_over) =
            (self.plans.held().map(|it| it.id), !self.is_running() || self.search().is_some());
        let storing = self.output_store.advance(self.id, draft, is_over, out);
        self.follow_upload(out);
        let is_early = self.awaits_second_site(out);
        let unended = self.verdict_until_the_file_comes();
        let verdict = unended.as_ref().unwrap_or(&self.verdict);
        let contents = Contents {
            job: self.id,
            version: self.record_version(verdict.mark()),
            elapsed: self.elapsed(out),
            spec: &self.spec,
            verdict,
            bequest: self.bequest.as_deref().filter(|_| self.stores_bequest()),
            file: &self.file,
            plans: &mut self.plans,
            is_acknowledged: self.acknowledged.covers(self.verdict.mark()),
            kept: &mut self.kept,
        };
        let saving = is_early || self.disk.save(contents, is_leaf, out);
        if !self.verdict.is_abridged() && self.tree.is_lost() {
            self.tree.copy = Stored::AtRest;
        } else if self.is_abridged() && !self.has_stored_record() {
            self.tree.need(Need::Now);
        }
        let loading = (self.fit.is_large() && self.advance_pieces(out)) || loading;
        let keeping = !self.is_running() && self.kept.advance(out);
        debug_assert!(self.is_running() || self.search().is_none(), "an ended job stays ended (rule 7)");
        self.is_running() || loading || saving || storing || keeping || checking || self.awaits_upload()
    }

    pub fn on_loaded(&mut self, output: Result<Output, Failure>, out: &mut Outbox) {
        match output {
            Ok(Output::Instance(instance)) => {
                self.file.on_loaded(instance, out);
                self.read_trees(out);
            }
            Ok(Output::Trees(trees, are_true)) => {
                self.verdict.end_reading(are_true.then_some(&trees));
                if !are_true {
                    out.note(Note::trouble(self.id, "the tree that another peer has sent is not valid"));
                }
            }
            Ok(Output::Plan(id, bytes, plan)) => {
                self.adopt(id, bytes, plan, out);
                self.plans.on_opened();
            }
            Err(failure) => {
                self.file.on_load_failed();
                self.verdict.end_reading(None);
                self.plans.on_opened();
                self.set_back(Activity::Load, failure);
            }
        }
    }

    pub(super) fn take_failures(&mut self) -> Vec<(Assignment, Failure)> {
        std::mem::take(&mut self.failures)
    }
}
