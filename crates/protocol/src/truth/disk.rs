//! Keeps the disk up to date with a job, with at most one write of each record in flight.

use super::Search;
use super::file::File;
use super::held_verdict::HeldVerdict;
use super::kept::{Kept, Progress};
use crate::base::outbox::Outbox;
use crate::base::priority::PriorityChange;
use crate::base::record::seal;
use crate::base::snapshot::Snapshot;
use crate::base::verdict::{Mark, Verdict};
use crate::base::version::Since;
use crate::{BlobId, Bytes, Effect, JobId, Key, Spec, Time};
use rand::Rng;
use serde::{Deserialize, Serialize};
use std::time::Duration;

#[derive(Serialize, Deserialize)]
pub struct JobRecord {
    pub spec: Spec,
    pub verdict: Verdict,
    pub settled: bool,
    pub priority: Option<PriorityChange>,
    /// Set if the verdict's solutions may have been taken on another peer's word.
    pub unread: Since<10, ()>,
}

/// Each trie is in one record with the solution that it rests on (rule 2), and names its plan (rule 7).
#[derive(Serialize, Deserialize)]
pub struct Checkpoint {
    pub job: JobId,
    pub elapsed: Duration,
    pub ledgers: Snapshot,
}

/// Tracks which version of one record is on the disk.
struct Slot<Version> {
    stored: Option<Version>,
    writing: Option<Version>,
    not_before: Time,
}

impl<Version> Default for Slot<Version> {
    fn default() -> Self {
        Self { stored: None, writing: None, not_before: Time::ZERO }
    }
}

impl<Version: Copy + PartialEq> Slot<Version> {
    /// Writes `version` when it can. Returns whether it is not yet on the disk.
    fn keep(&mut self, version: Version, key: Key, bytes: impl FnOnce() -> Bytes, out: &mut Outbox) -> bool {
        if self.stored != Some(version) && self.writing.is_none() && out.is_due(self.not_before) {
            self.writing = Some(version);
            out.write(key, bytes());
        }
        self.stored != Some(version) || self.writing.is_some()
    }

    fn written(&mut self, synced: bool, out: &Outbox) {
        debug_assert!(self.writing.is_some(), "only a write that was asked for is confirmed");
        match self.writing.take() {
            Some(version) if synced => self.stored = Some(version),
            _ => self.not_before = out.now() + out.timing.back_off(),
        }
    }

    fn forget(&mut self) {
        self.stored = None;
    }
}

/// The verdict, whether it is settled, and the priority.
type RecordVersion = (Mark, bool, Option<PriorityChange>);

#[derive(Default)]
pub struct Disk {
    file: Slot<()>,
    record: Slot<RecordVersion>,
    plan: Slot<BlobId>,
    ledgers: Slot<u64>,
    checkpoints: u64,
    next_checkpoint: Time,

    deleted: Deleted,
}

/// What this boot has deleted. Deletions are not synced, so each boot repeats them.
#[derive(Default)]
struct Deleted {
    progress: bool,
    file: bool,
    proof: bool,
}

/// What a peer held of a job at some moment: its verdict, its priority, and the first checkpoint that has its ledgers.
#[derive(Clone, Copy)]
pub struct SavePoint {
    mark: Mark,
    priority: Option<PriorityChange>,
    checkpoint: Option<u64>,
}

/// All of a job that goes on the disk.
pub(super) struct Contents<'a> {
    pub job: JobId,
    pub spec: &'a Spec,
    pub verdict: &'a HeldVerdict,
    pub settled: bool,
    pub priority: Option<PriorityChange>,
    pub elapsed: Duration,
    pub file: &'a File,
    pub search: Option<&'a mut Search>,
    pub kept: &'a mut Kept,
}

impl Disk {
    pub fn with_record(record: &JobRecord) -> Self {
        let stored = Some((record.verdict.mark(), record.settled, record.priority));
        Self { record: Slot { stored, ..Slot::default() }, ..Self::default() }
    }

    /// The verdict in the job's record.
    pub fn mark(&self) -> Option<Mark> {
        self.record.stored.map(|(mark, ..)| mark)
    }

    pub fn priority(&self) -> Option<PriorityChange> {
        self.record.stored.and_then(|(.., priority)| priority)
    }

    pub fn point(&self, mark: Mark, priority: Option<PriorityChange>, search: Option<&Search>) -> SavePoint {
        let checkpoint = search.map(|search| self.checkpoints + u64::from(search.is_unsaved()));
        SavePoint { mark, priority, checkpoint }
    }

    /// The ledgers count only for as long as the job `is_searched`.
    pub fn has_reached(
        &self,
        SavePoint { mark, priority, checkpoint }: SavePoint,
        is_searched: bool,
    ) -> bool {
        self.mark().is_some_and(|stored| stored.covers(mark))
            && self.priority() >= priority
            && (!is_searched || self.ledgers.stored >= checkpoint)
    }

    /// Has the next checkpoint written at the first chance.
    pub fn hurry(&mut self) {
        self.next_checkpoint = Time::ZERO;
    }

    pub fn on_written(&mut self, key: Key, synced: bool, out: &Outbox) {
        match key {
            Key::Job(_) => self.record.written(synced, out),
            Key::Plan(_) => self.plan.written(synced, out),
            Key::Ledgers(_) => self.ledgers.written(synced, out),
            Key::File(_) => self.file.written(synced, out),
            Key::Roster | Key::Filled | Key::Keepers | Key::Pulse => {}
        }
    }

    /// If what was read is damaged, the file must be written again.
    pub fn on_file_read(&mut self) {
        self.file.forget();
    }

    /// True the first time.
    pub fn discard_proof_once(&mut self) -> bool {
        !std::mem::replace(&mut self.deleted.proof, true)
    }

    /// Returns whether anything is still unsaved.
    pub(super) fn save(&mut self, contents: Contents, is_leaf: bool, out: &mut Outbox) -> bool {
        let Contents { job, spec, verdict, settled, priority, elapsed, file, search, kept } = contents;
        let mark = verdict.mark();
        debug_assert!(
            self.mark().is_none_or(|stored| mark.covers(stored)),
            "a record never goes back (rule 9)"
        );

        let unread = Since(verdict.is_unread().then_some(()));
        let record = || {
            seal(&JobRecord {
                spec: spec.clone(),
                verdict: Verdict::clone(verdict),
                settled,
                priority,
                unread,
            })
        };
        let mut unsaved = self.record.keep((mark, settled, priority), Key::Job(job), record, out);
        if let Some(bytes) = file.unsaved() {
            unsaved |= self.file.keep((), Key::File(job), || bytes.clone(), out);
        }
        if let Some(search) = search {
            self.checkpoint(job, elapsed, search, is_leaf, out);
        }
        self.save_kept(job, elapsed, kept, out);
        // On a full disk, deleting is what makes room for the record.
        let may_tidy = !unsaved || out.disk_error().is_some();
        if may_tidy && kept.is_released() && !std::mem::replace(&mut self.deleted.progress, true) {
            out.emit(Effect::Delete(Key::Plan(job)));
            out.emit(Effect::Delete(Key::Ledgers(job)));
        }
        if may_tidy && mark.is_forgotten() && !std::mem::replace(&mut self.deleted.file, true) {
            out.emit(Effect::Delete(Key::File(job)));
        }
        unsaved
    }

    pub fn checkpoint_now(&mut self, job: JobId, elapsed: Duration, search: &mut Search, out: &mut Outbox) {
        self.hurry();
        self.checkpoint(job, elapsed, search, false, out);
    }

    /// The plan goes first, since the ledgers mean nothing without it.
    fn checkpoint(
        &mut self,
        job: JobId,
        elapsed: Duration,
        search: &mut Search,
        is_leaf: bool,
        out: &mut Outbox,
    ) {
        let every = if is_leaf { out.timing.leaf_checkpoint() } else { out.timing.checkpoint() };
        let first = if is_leaf { every } else { out.timing.first_checkpoint() };
        if elapsed < first
            || self.plan.keep(search.offer().id, Key::Plan(job), || search.plan_bytes().clone(), out)
        {
            return;
        }
        if out.now() >= self.next_checkpoint && search.is_unsaved() {
            self.checkpoints += 1;
            self.next_checkpoint = out.now() + every.mul_f64(out.rng.random_range(0.5..1.0));
            search.on_checkpoint();
        }
        let mut size = None;
        let checkpoint = || {
            let bytes = seal(&Checkpoint { job, elapsed, ledgers: search.snapshot() });
            size = Some(bytes.len());
            bytes
        };
        self.ledgers.keep(self.checkpoints, Key::Ledgers(job), checkpoint, out);
        if let Some(size) = size {
            search.set_encoded_bytes(size, out);
        }
    }

    /// The plan goes first, as in a checkpoint.
    fn save_kept(&mut self, job: JobId, elapsed: Duration, kept: &mut Kept, out: &mut Outbox) {
        let Some((offer, Progress { ledgers, plan })) = kept.unsaved() else { return };
        let checkpoint = || seal(&Checkpoint { job, elapsed, ledgers: ledgers.clone() });
        if !self.plan.keep(ledgers.plan.id, Key::Plan(job), || plan.clone(), out)
            && !self.ledgers.keep(offer.fingerprint, Key::Ledgers(job), checkpoint, out)
        {
            kept.saved();
        }
    }
}
