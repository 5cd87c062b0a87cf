//! Keeps the disk up to date with a job, with at most one write of each record in flight.

use super::file::OnDisk;
use super::kept::Progress;
use super::{Job, Jobs, Origin};
use crate::base::outbox::Outbox;
use crate::base::record::{seal, unseal};
use crate::base::snapshot::Snapshot;
use crate::base::verdict::{Mark, Verdict};
use crate::overlay::Overlay;
use crate::{BlobId, Bytes, Effect, JobId, Key, Spec, Time};
use rand::Rng;
use search::flaws::{Flaw, is_planted};
use serde::{Deserialize, Serialize};
use std::time::Duration;

#[derive(Serialize, Deserialize)]
pub struct JobRecord {
    pub spec: Spec,
    pub verdict: Verdict,
    settled: bool,
}

/// Each trie is in one record with the solution that it rests on (rule 2), and names its plan (rule 7).
#[derive(Serialize, Deserialize)]
pub struct Checkpoint {
    job: JobId,
    elapsed: Duration,
    pub ledgers: Snapshot,
}

/// Tracks which version of one record is on the disk.
pub struct Slot<Version> {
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
        match self.writing.take() {
            Some(version) if synced => self.stored = Some(version),
            _ => self.not_before = out.now() + out.timing.back_off(),
        }
    }

    pub fn forget(&mut self) {
        self.stored = None;
    }
}

/// The verdict, and whether it is settled.
type RecordVersion = (Mark, bool);

#[derive(Default)]
pub struct Disk {
    pub file: Slot<()>,
    record: Slot<RecordVersion>,
    plan: Slot<BlobId>,
    ledgers: Slot<u64>,
    checkpoints: u64,
    next_checkpoint: Time,
    /// When a leaf will write what it has put off.
    put_off_until: Option<Time>,
    deleted: Deleted,
}

/// What this boot has deleted. Deletions are not synced, so each boot repeats them.
#[derive(Default)]
struct Deleted {
    progress: bool,
    file: bool,
    proof: bool,
}

impl Disk {
    /// True the first time.
    pub fn discard_proof_once(&mut self) -> bool {
        !std::mem::replace(&mut self.deleted.proof, true)
    }
}

/// What a peer held of a job at some moment: its verdict, and the first checkpoint that has its ledgers.
#[derive(Clone, Copy)]
pub struct SavePoint {
    mark: Mark,
    checkpoint: Option<u64>,
}

impl Jobs {
    /// Has all that is in memory now written without delay, and returns the jobs for which that is still to happen.
    /// Nobody relies on a leaf's ledgers.
    pub fn save_now(&mut self, is_leaf: bool, out: &mut Outbox) -> Vec<(JobId, SavePoint)> {
        let point = |job: &Job| {
            let search = job.search.as_ref().filter(|_| !is_leaf);
            let checkpoint = search.map(|search| job.disk.checkpoints + u64::from(search.unsaved));
            Some((job.id, SavePoint { mark: job.verdict.mark(), checkpoint }))
                .filter(|now| !job.has_saved(now.1))
        };
        let unsaved: Vec<_> = self.all().filter_map(point).collect();
        for &(job, _) in &unsaved {
            if let Some(Job { disk, .. }) = self.wake(job) {
                (disk.put_off_until, disk.next_checkpoint) = (Some(Time::ZERO), Time::ZERO);
                out.timer(out.timing.moment());
            }
        }
        unsaved
    }
}

impl Job {
    pub fn has_saved(&self, SavePoint { mark, checkpoint }: SavePoint) -> bool {
        let Disk { record, ledgers, .. } = &self.disk;
        record.stored.is_some_and(|(stored, ..)| stored.covers(mark))
            && (self.file.bytes.is_none() || self.file.on_disk != OnDisk::No)
            && (self.search.is_none() || ledgers.stored >= checkpoint)
            && self.kept.unsaved().is_none()
    }

    pub(crate) fn from_record(key: Key, bytes: &[u8], out: &mut Outbox) -> Option<Self> {
        let JobRecord { spec, verdict, settled } = unseal(bytes)?;
        if Key::Job(spec.id()) != key || !spec.is_valid(out.config().sites) {
            return None;
        }
        let mut job = Self::new(spec, Origin::Disk, out);
        job.disk.record.stored = Some((verdict.mark(), settled));
        if settled {
            job.acknowledge(verdict.mark());
        }
        job.verdict = verdict;
        if job.is_running() {
            job.adoption.reading_disk = true;
            out.emit(Effect::Read(Key::Ledgers(job.id)));
        }
        Some(job)
    }

    /// The verdict that is synced to this peer's disk, along with the file.
    pub fn stored(&self) -> Option<Mark> {
        if is_planted(Flaw::AcknowledgesUnsynced) {
            return Some(self.verdict.mark());
        }
        let (mark, ..) = self.disk.record.stored?;
        (self.file.on_disk == OnDisk::Yes || mark.is_forgotten()).then_some(mark)
    }

    /// The same, but it takes a file that has not been read since the boot to be intact.
    pub fn on_disk(&self) -> Option<Mark> {
        let (mark, ..) = self.disk.record.stored?;
        (self.file.on_disk != OnDisk::No || mark.is_forgotten()).then_some(mark)
    }

    pub fn on_read(&mut self, key: Key, bytes: Option<Bytes>, out: &mut Outbox) {
        match key {
            Key::File(_) => self.on_file_read(bytes),
            Key::Ledgers(_) => {
                let checkpoint = bytes.and_then(|bytes| unseal::<Checkpoint>(&bytes));
                let checkpoint = checkpoint.filter(|checkpoint| checkpoint.job == self.id);
                if !self.is_running() {
                    return self.kept.on_ledgers_read(self.id, checkpoint, out);
                }
                self.was_submitted_ago(
                    checkpoint.as_ref().map_or(Duration::ZERO, |saved| saved.elapsed),
                    out,
                );
                self.on_checkpoint(checkpoint.map(|saved| saved.ledgers), out);
            }
            Key::Plan(_) if !self.is_running() => self.kept.on_plan_read(bytes, out),
            Key::Plan(_) => {
                self.adoption.reading_disk = false;
                if let Some(bytes) = bytes {
                    self.on_plan_bytes(BlobId::of(&bytes), bytes);
                }
            }
            Key::Job(_) | Key::Roster | Key::Filled | Key::Keepers => {}
        }
    }

    pub fn on_written(&mut self, key: Key, synced: bool, out: &Outbox) {
        match key {
            Key::Job(_) => self.disk.record.written(synced, out),
            Key::Plan(_) => self.disk.plan.written(synced, out),
            Key::Ledgers(_) => self.disk.ledgers.written(synced, out),
            Key::File(_) => {
                self.disk.file.written(synced, out);
                if synced && self.file.on_disk == OnDisk::No {
                    self.file.on_disk = OnDisk::Yes;
                }
            }
            Key::Roster | Key::Filled | Key::Keepers => {}
        }
    }

    pub fn checkpoint_now(&mut self, out: &mut Outbox) {
        self.disk.next_checkpoint = Time::ZERO;
        self.checkpoint(false, out);
    }

    /// Returns whether anything is still unsaved.
    pub(crate) fn save(&mut self, overlay: &Overlay, out: &mut Outbox) -> bool {
        let (id, mark, settled) = (self.id, self.verdict.mark(), self.is_settled());
        if overlay.may_put_off() && self.may_put_off((mark, settled), out) {
            return true;
        }
        let record = || seal(&JobRecord { spec: self.spec.clone(), verdict: self.verdict.clone(), settled });
        let mut unsaved = self.disk.record.keep((mark, settled), Key::Job(id), record, out);
        if let (Some(bytes), OnDisk::No) = (&self.file.bytes, self.file.on_disk) {
            unsaved |= self.disk.file.keep((), Key::File(id), || bytes.clone(), out);
        }
        self.checkpoint(overlay.is_leaf(), out);
        self.save_kept(out);
        // On a full disk, deleting is what makes room for the record.
        let may_tidy = !unsaved || out.disk_error().is_some();
        let Deleted { progress, file, .. } = &mut self.disk.deleted;
        if may_tidy && self.kept.is_released() && !std::mem::replace(progress, true) {
            out.emit(Effect::Delete(Key::Plan(id)));
            out.emit(Effect::Delete(Key::Ledgers(id)));
        }
        if may_tidy && mark.is_forgotten() && !std::mem::replace(file, true) {
            out.emit(Effect::Delete(Key::File(id)));
        }
        unsaved
    }

    /// The plan goes first, as in a checkpoint.
    fn save_kept(&mut self, out: &mut Outbox) {
        let Some((offer, Progress { ledgers, plan })) = self.kept.unsaved() else { return };
        let (job, elapsed, disk) = (self.id, self.elapsed(out), &mut self.disk);
        let checkpoint = || seal(&Checkpoint { job, elapsed, ledgers: ledgers.clone() });
        if !disk.plan.keep(ledgers.plan.id, Key::Plan(job), || plan.clone(), out)
            && !disk.ledgers.keep(offer.fingerprint, Key::Ledgers(job), checkpoint, out)
        {
            self.kept.saved();
        }
    }

    /// Hundreds of leaves would otherwise all sync a new batch at once, and then each short job's end.
    fn may_put_off(&mut self, record: RecordVersion, out: &mut Outbox) -> bool {
        let has_new_file = self.file.bytes.is_some() && self.file.on_disk == OnDisk::No;
        if self.disk.record.stored == Some(record) && !has_new_file {
            self.disk.put_off_until = None;
            return false;
        }
        let until = *self
            .disk
            .put_off_until
            .get_or_insert_with(|| out.now() + out.timing.leaf_write_delay().mul_f64(out.rng.random()));
        // It is looked at again with every beat, so it needs no timer.
        out.now() < until && !self.is_asked_for()
    }

    /// Jobs that end within a beat never write their plans. A leaf's copy is one of hundreds, so it can be older.
    fn checkpoint(&mut self, is_leaf: bool, out: &mut Outbox) {
        let every = if is_leaf { out.timing.leaf_checkpoint() } else { out.timing.checkpoint() };
        let first = if is_leaf { every } else { out.timing.first_checkpoint() };
        let (id, elapsed, disk) = (self.id, out.since(self.submitted), &mut self.disk);
        let Some(search) = self.search.as_mut().filter(|_| elapsed >= first) else { return };
        if disk.plan.keep(search.offer.id, Key::Plan(id), || search.bytes.clone(), out) {
            return;
        }
        if out.now() >= disk.next_checkpoint && std::mem::take(&mut search.unsaved) {
            disk.checkpoints += 1;
            disk.next_checkpoint = out.now() + every.mul_f64(out.rng.random_range(0.5..1.0));
            let nodes = search.ledgers().fold(0u64, |sum, ledger| sum.saturating_add(ledger.trie().nodes()));
            search.offer = search.offer.after(nodes);
        }
        let mut size = None;
        let checkpoint = || {
            let bytes = seal(&Checkpoint { job: id, elapsed, ledgers: search.snapshot() });
            size = Some(bytes.len());
            bytes
        };
        disk.ledgers.keep(disk.checkpoints, Key::Ledgers(id), checkpoint, out);
        if let Some(size) = size {
            self.cadence.measured(size, out);
        }
    }
}
