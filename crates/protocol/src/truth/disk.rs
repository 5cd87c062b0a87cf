//! Keeps the disk up to date with a job, with at most one write of each record in flight.

use super::checkpoints::Checkpoints;
use super::file::File;
use super::held_verdict::HeldVerdict;
use super::kept::Kept;
use super::plans::Plans;
use super::upload::Upload;
use crate::base::ballot::Ballot;
use crate::base::disk_format::{last_since, since};
use crate::base::message::KeptOffer;
use crate::base::outbox::Outbox;
use crate::base::priority::PriorityChange;
use crate::base::record::{is_intact, seal};
use crate::base::tuning::AGES_PER_LIMIT;
use crate::base::verdict::{Mark, Verdict};
use crate::{BlobId, Bytes, Effect, JobId, Key, Spec, Time};
use rand::Rng;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use std::time::Duration;

#[derive(Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct JobRecord {
    pub spec: Spec,
    pub verdict: Verdict,
    /// This verdict is acknowledged. A running job's bound may not be.
    pub settled: bool,
    pub priority: Option<PriorityChange>,
    /// Set if the verdict's solutions may have been taken on another peer's word.
    #[serde(deserialize_with = "since::<10, _, _>")]
    pub unread: Option<()>,
    #[serde(deserialize_with = "last_since::<10, _, _>")]
    pub upload: Option<Upload>,
    /// A forgotten job's last verdict, until its heir has stored that, and whether it is unread.
    #[serde(deserialize_with = "since::<12, _, _>")]
    pub bequest: Option<(Verdict, bool)>,
}

impl Serialize for JobRecord {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        Self::serialize(self, to)
    }
}

/// Until format 13 a tree had no ballot. One that was acknowledged may have been shown, and so may another disk's.
impl<'de> Deserialize<'de> for JobRecord {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let mut record = Self::deserialize(from)?;
        if record.verdict.ballot.is_none() {
            let first = record.verdict.shown().map(|tree| Ballot::of(tree));
            record.verdict.ballot = first.map(|first| if record.settled { first.inherited() } else { first });
        }
        Ok(record)
    }
}

impl JobRecord {
    /// Release 0.2 did not say, and may have acknowledged any job that it stored. So a file that is missing was lost.
    pub fn upload(&self) -> Upload {
        self.upload.unwrap_or(Upload::Stored.beside(self.verdict.mark()))
    }

    pub(super) fn of(
        spec: &Spec,
        verdict: &HeldVerdict,
        bequest: Option<&HeldVerdict>,
        (_, settled, priority, upload, _): RecordVersion,
    ) -> Self {
        let unread = verdict.is_unread().then_some(());
        Self {
            spec: spec.clone(),
            verdict: Verdict::clone(verdict),
            settled,
            priority,
            unread,
            upload: Some(upload),
            bequest: bequest.map(|left| (Verdict::clone(left), left.is_unread())),
        }
    }
}

/// Tracks which version of one record is on the disk.
struct Slot<Version> {
    stored: Option<Version>,
    writing: Option<Version>,
    /// What was stored no longer reads back. Its mark is still in memory, so the peer answers for that as before.
    has_rotted: bool,
    not_before: Time,
}

impl<Version> Default for Slot<Version> {
    fn default() -> Self {
        Self { stored: None, writing: None, has_rotted: false, not_before: Time::ZERO }
    }
}

impl<Version: Copy + PartialEq> Slot<Version> {
    /// Writes `version` when it can. Returns whether it is not yet on the disk.
    fn keep(&mut self, version: Version, key: Key, bytes: impl FnOnce() -> Bytes, out: &mut Outbox) -> bool {
        if !self.holds(version) && self.writing.is_none() && out.is_due(self.not_before) {
            self.writing = Some(version);
            out.write(key, bytes());
        }
        !self.holds(version) || self.writing.is_some()
    }

    fn holds(&self, version: Version) -> bool {
        self.stored == Some(version) && !self.has_rotted
    }

    fn written(&mut self, synced: bool, out: &Outbox) {
        debug_assert!(self.writing.is_some(), "only a write that was asked for is confirmed");
        match self.writing.take() {
            Some(version) if synced => (self.stored, self.has_rotted) = (Some(version), false),
            _ => self.not_before = out.now() + out.timing.back_off(),
        }
    }

    fn forget(&mut self) {
        self.stored = None;
    }
}

/// The verdict, whether it is acknowledged, the priority, how far the file has come, and whether it has a bequest.
pub(super) type RecordVersion = (Mark, bool, Option<PriorityChange>, Upload, bool);

#[derive(Default)]
pub struct Disk {
    file: Slot<()>,
    record: Slot<RecordVersion>,
    /// A deletion is what empties a full disk, so it then goes ahead while the bequest waits in memory.
    pub(super) has_refused_bequest: bool,
    /// It gets the file if this job is forgotten, since it may have the only other copies in memory.
    pub(super) heir_without_file: Option<JobId>,
    /// In steps of the time limit.
    age: Slot<u128>,
    /// From the boot until the disk has said what age it holds.
    pub(super) awaits_age: bool,
    pub(super) progress: Checkpoints,
    /// How many checkpoints of the running job have been begun, and how many are synced.
    begun: u64,
    synced: u64,
    /// The last that some [`SavePoint`] waits for. It is written even if this peer has become a leaf since.
    awaited: u64,
    /// What is being written, if the job has stopped.
    writing_kept: Option<KeptOffer>,
    /// The plan whose stored ledgers are all in memory too. A rival can displace a plan, and give way to it again.
    pub(super) taken_up: Option<BlobId>,
    /// The last checkpoint is not there any more.
    is_damaged: bool,
    next_checkpoint: Time,
    /// The next checkpoint frees memory, so it waits for nothing.
    pub(super) is_urgent: bool,
    deleted: Deleted,
}

/// What this boot has deleted. Deletions are not synced, so each boot repeats them.
#[derive(Default)]
struct Deleted {
    age: bool,
    file: bool,
    proof: bool,
}

/// What a peer held of a job at some moment: its verdict, its priority, and the first checkpoint that has its ledgers.
#[derive(Clone, Copy)]
pub struct SavePoint {
    pub(super) mark: Mark,
    priority: Option<PriorityChange>,
    checkpoint: Option<u64>,
}

/// All of a job that goes on the disk.
pub(super) struct Contents<'a> {
    pub job: JobId,
    pub spec: &'a Spec,
    pub verdict: &'a HeldVerdict,
    pub bequest: Option<&'a HeldVerdict>,
    pub version: RecordVersion,
    pub elapsed: Duration,
    pub file: &'a File,
    pub plans: &'a mut Plans,
    pub is_acknowledged: bool,
    pub kept: &'a mut Kept,
}

impl Disk {
    pub fn with_record(record: &JobRecord) -> Self {
        let stored = Some((
            record.verdict.mark(),
            record.settled,
            record.priority,
            record.upload(),
            record.bequest.is_some(),
        ));
        Self { record: Slot { stored, ..Slot::default() }, ..Self::default() }
    }

    /// This boot has deleted all that a job with this final mark does not need.
    pub(super) fn take_as_swept(&mut self, mark: Mark) {
        self.deleted = Deleted { age: true, file: mark.is_forgotten(), proof: mark.is_forgotten() };
        self.progress = Checkpoints::deleted();
    }

    /// Whether that is the record, and no write is waiting for its answer.
    pub(super) fn rests_at(&self, version: RecordVersion) -> bool {
        self.record.holds(version)
            && self.record.writing.is_none()
            && self.file.writing.is_none()
            && self.age.writing.is_none()
    }

    /// Nothing else of the job may be written before it, or a boot would take the record for lost.
    pub(super) fn has_begun_record(&self) -> bool {
        self.record.stored.is_some() || self.record.writing.is_some()
    }

    pub(super) fn has_intact_record(&self) -> bool {
        self.record.stored.is_some() && !self.record.has_rotted
    }

    /// The verdict in the job's record.
    pub fn mark(&self) -> Option<Mark> {
        self.record.stored.map(|(mark, ..)| mark)
    }

    pub fn priority(&self) -> Option<PriorityChange> {
        self.record.stored.and_then(|(_, _, priority, ..)| priority)
    }

    pub fn upload(&self) -> Option<Upload> {
        self.record.stored.map(|(.., upload, _)| upload)
    }

    pub(super) fn point(
        &self,
        mark: Mark,
        priority: Option<PriorityChange>,
        plans: Option<&Plans>,
    ) -> SavePoint {
        let is_unsaved = plans.and_then(Plans::is_unsaved);
        let checkpoint = is_unsaved.map(|is_unsaved| self.begun + u64::from(is_unsaved || self.is_damaged));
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
            && !self.record.has_rotted
            && (!is_searched || Some(self.synced) >= checkpoint)
    }

    /// Has the next checkpoint written at the first chance.
    pub fn hurry(&mut self, point: SavePoint) {
        self.next_checkpoint = Time::ZERO;
        self.awaited = self.awaited.max(point.checkpoint.unwrap_or(0));
    }

    pub fn on_written(&mut self, key: Key, synced: bool, out: &mut Outbox) {
        match key {
            Key::Job(_) => {
                let [had, has] =
                    [self.record.stored, self.record.writing].map(|it| matches!(it, Some((.., true))));
                self.has_refused_bequest |= !synced && has && !had;
                self.record.written(synced, out);
            }
            Key::Age(_) => self.age.written(synced, out),
            Key::File(_) => self.file.written(synced, out),
            _ => self.progress.on_written(synced, out),
        }
    }

    /// Returns whether the record has turned out to be damaged.
    pub fn on_record_read(&mut self, bytes: Option<&[u8]>) -> bool {
        self.record.has_rotted = self.record.stored.is_some() && !bytes.is_some_and(is_intact);
        self.record.has_rotted
    }

    /// It must be written again.
    pub fn on_file_lost(&mut self) {
        self.file.forget();
    }

    /// The mark still counts, since it may have been shown.
    pub fn on_record_lost(&mut self) {
        self.record.has_rotted = true;
    }

    pub fn on_checkpoint_lost(&mut self) {
        self.is_damaged = true;
    }

    /// Whether what only an earlier verdict needs may be deleted: a restart must not bring that verdict back for good.
    pub fn has_ended_for_good(&self, mark: Mark, is_acknowledged: bool) -> bool {
        is_acknowledged || self.mark().is_some_and(|stored| stored.end >= mark.end)
    }

    /// True the first time.
    pub fn discard_proof_once(&mut self) -> bool {
        !std::mem::replace(&mut self.deleted.proof, true)
    }

    /// Returns whether anything is still unsaved.
    pub(super) fn save(&mut self, contents: Contents, is_leaf: bool, out: &mut Outbox) -> bool {
        let Contents { job, spec, verdict, bequest, version, elapsed, file, plans, is_acknowledged, kept } =
            contents;
        let mark = verdict.mark();
        debug_assert!(
            self.mark().is_none_or(|stored| mark.covers(stored)),
            "a record never goes back (rule 9)"
        );

        let record = || seal(&JobRecord::of(spec, verdict, bequest, version));
        // A vote may rest on the stored record as soon as the file is synced, though this write were still under way.
        let would_go_back = version.3 == Upload::AtOneSite && self.upload() >= Some(Upload::Abroad);
        let mut unsaved = match bequest.unwrap_or(verdict).is_abridged() || would_go_back {
            true => !self.record.holds(version),
            false => self.record.keep(version, Key::Job(job), record, out),
        };
        if let Some(bytes) = file.unsaved() {
            unsaved |= self.file.keep((), Key::File(job), || bytes.clone(), out);
        }
        if let Some(limit) = spec.options.time_limit {
            let steps = elapsed.as_millis()
                / (limit / AGES_PER_LIMIT).max(out.timing.checkpoint()).as_millis().max(1);
            if mark.end.is_none() && steps > 0 && !is_leaf && !self.awaits_age {
                self.age.keep(steps, Key::Age(job), || seal(&elapsed), out);
            } else if mark.end.is_some() && !unsaved && !std::mem::replace(&mut self.deleted.age, true) {
                out.emit(Effect::Delete(Key::Age(job)));
            }
        }
        self.note_synced(kept);
        // A hollow job may have stopped, and keep progress, though its record has no end.
        if let Some((offer, progress)) = kept.unsaved().filter(|_| self.progress.is_idle()) {
            self.writing_kept = Some(offer);
            self.progress.write(job, elapsed, progress.clone());
        } else if mark.end.is_none() {
            self.checkpoint(job, elapsed, plans, is_leaf, out);
        }
        if self.has_ended_for_good(mark, is_acknowledged) {
            if kept.is_released() {
                self.progress.delete(job, out);
            }
            if mark.is_forgotten() && !std::mem::replace(&mut self.deleted.file, true) {
                out.emit(
                    self.heir_without_file
                        .map_or(Effect::Delete(Key::File(job)), |heir| Effect::Bequeath { job, heir }),
                );
            }
        }
        if let (Some(size), Some(search)) = (self.progress.advance(out), plans.search_mut()) {
            search.set_encoded_bytes(size, out);
        }
        self.note_synced(kept);
        unsaved || !(self.progress.is_idle() || self.progress.is_deleted())
    }

    fn note_synced(&mut self, kept: &mut Kept) {
        if self.progress.is_idle() {
            self.synced = self.begun;
            self.writing_kept.take().into_iter().for_each(|offer| kept.saved(offer));
        }
    }

    pub(super) fn checkpoint_now(
        &mut self,
        job: JobId,
        elapsed: Duration,
        plans: &mut Plans,
        out: &mut Outbox,
    ) {
        self.next_checkpoint = Time::ZERO;
        self.checkpoint(job, elapsed, plans, false, out);
        self.progress.advance(out);
    }

    fn checkpoint(
        &mut self,
        job: JobId,
        elapsed: Duration,
        plans: &mut Plans,
        is_leaf: bool,
        out: &mut Outbox,
    ) {
        let every = if is_leaf { out.timing.leaf_checkpoint() } else { out.timing.checkpoint() };
        let first = if is_leaf && self.begun >= self.awaited { every } else { out.timing.first_checkpoint() };
        let is_wanted = plans.is_unsaved().is_some_and(|is_unsaved| is_unsaved || self.is_damaged);
        let plan = plans.plan_of_progress();
        self.taken_up = self.taken_up.filter(|&taken_up| Some(taken_up) == plan);
        let lacks_stored = self.progress.plan_of_ledgers() == plan && self.taken_up.is_none();
        let is_due = self.is_urgent || (elapsed >= first && out.now() >= self.next_checkpoint);
        if !is_wanted || !is_due {
        } else if self.progress.is_unread() || lacks_stored || plans.is_shelved() {
            // Progress can outlive its job's record.
            self.progress.read(job, out);
        } else if self.progress.is_idle()
            && let Some(progress) = plans.take_checkpoint()
        {
            (self.begun, self.is_damaged, self.taken_up) = (self.begun + 1, false, plan);
            self.is_urgent = false;
            self.next_checkpoint = out.now() + every.mul_f64(out.rng.random_range(0.5..1.0));
            self.progress.write(job, elapsed, progress);
        }
    }
}
