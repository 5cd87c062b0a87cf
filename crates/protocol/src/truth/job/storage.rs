//! What a job's disk holds, and what is made of it when it is read back.

use super::Job;
use crate::base::message::Capacity;
use crate::base::outbox::Outbox;
use crate::base::priority::PriorityChange;
use crate::base::record::unseal;
use crate::base::snapshot::PlanOffer;
use crate::base::verdict::Mark;
use crate::truth::checkpoints::{Checkpoint, Found, Progress};
use crate::truth::disk::{Disk, RecordVersion};
use crate::truth::file::File;
use crate::truth::held_verdict::HeldVerdict;
use crate::truth::kept::Kept;
use crate::truth::output_store::OutputStore;
use crate::truth::tree::Stored;
use crate::truth::{JobRecord, SavePoint, Upload};
use crate::{BlobId, Bytes, Cut, Effect, Key, Note, Time};
use search::flaws::{Flaw, is_planted};
use serde::{Deserialize, Serialize};

/// Its record, which is also on the disk, and what this boot has learnt.
#[derive(Serialize, Deserialize)]
pub(in crate::truth) struct Remains {
    pub record: JobRecord,
    pub submitted: Time,
    pub was_polled: bool,
    pub is_file_checked: bool,
    /// Whether this boot has deleted all that the job no longer needs.
    pub is_swept: bool,
}

impl Job {
    /// `None` if the record is damaged.
    pub(in crate::truth) fn from_record(key: Key, bytes: &[u8], out: &mut Outbox) -> Option<Self> {
        let is_sound =
            |JobRecord { spec, .. }: &_| Key::Job(spec.id()) == key && spec.is_valid(out.config().sites);
        let me = (out.config().memory, out.identity());
        let mut job = Self::of_record(unseal(bytes).filter(is_sound)?, me, out.now());
        if job.is_running() {
            (job.plans.awaits_disk, job.output_store) = (true, OutputStore::unlisted());
            job.disk.progress.read(job.id, out);
            job.disk.awaits_age = job.spec.options.time_limit.is_some();
            if job.disk.awaits_age {
                out.read(Key::Age(job.id));
            }
        }
        Some(job)
    }

    fn of_record(record: JobRecord, me: Capacity, now: Time) -> Self {
        let (disk, upload, JobRecord { spec, verdict, settled, priority, unread, bequest, .. }) =
            (Disk::with_record(&record), record.upload(), record);
        let verdict = HeldVerdict::new(verdict, unread.is_some());
        let mut job =
            Self { file: File::unchecked(spec.options.needs), verdict, disk, ..Self::blank(spec, me, now) };
        (job.priority_change, job.upload) = (priority, upload);
        job.bequest = bequest.map(|(left, is_unread)| Box::new(HeldVerdict::new(left, is_unread)));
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
    pub(in crate::truth) fn can_be_buried(&self) -> bool {
        self.is_settled()
            && self.bequest.is_none()
            && self.pieces.served.is_empty()
            && self.has_stored_record()
            && (self.verdict.mark().is_forgotten() || self.file.is_at_rest())
    }

    pub(in crate::truth) fn has_stored_record(&self) -> bool {
        self.disk.rests_at(self.record_version(self.verdict.mark()))
    }

    pub(super) fn record_version(&self, mark: Mark) -> RecordVersion {
        let has_shown_tree =
            self.is_running() && mark.needed_the_file() && !self.acknowledged.lacks_answer_of(mark);
        let is_acknowledged = has_shown_tree || self.has_acknowledged_end();
        (mark, is_acknowledged, self.priority_change, self.upload_beside(mark), self.stores_bequest())
    }

    pub(super) fn stores_bequest(&self) -> bool {
        self.bequest.is_some() && !self.disk.has_refused_bequest
    }

    /// Its record must be stored.
    pub(in crate::truth) fn abridge(&mut self) {
        self.verdict.abridge();
    }

    /// Whether only its record has its tree.
    pub(in crate::truth) fn is_abridged(&self) -> bool {
        self.bequest.as_deref().unwrap_or(&self.verdict).is_abridged()
    }

    /// A record that is damaged is written again, once a neighbour has sent as good a tree.
    fn on_record_read(&mut self, bytes: Option<Bytes>, out: &mut Outbox) {
        self.has_lost |= self.disk.on_record_read(bytes.as_deref());
        if self.tree.copy == Stored::AtRest {
            return;
        }
        let record = bytes.and_then(|bytes| unseal::<JobRecord>(&bytes)).filter(|it| it.spec.id() == self.id);
        let held = self.bequest.as_deref_mut().unwrap_or(&mut self.verdict);
        record.iter().for_each(|record| held.fill_from(&record.verdict, true));
        self.bequest.take_if(|left| left.is_abridged());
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
        // A deletion must not wait for good, and an heir can search that part again.
        self.bequest.take_if(|left| left.is_abridged());
        if self.tree.copy == Stored::Reading {
            self.tree.copy = Stored::Lost(out.now());
        }
    }

    pub(in crate::truth) fn remains(&self, is_swept: bool) -> Remains {
        Remains {
            record: JobRecord::of(&self.spec, &self.verdict, None, self.record_version(self.verdict.mark())),
            submitted: self.submitted,
            was_polled: self.acknowledged.was_polled(),
            is_file_checked: self.file.is_surely_on_disk(),
            is_swept,
        }
    }

    pub(in crate::truth) fn dug_up(remains: Remains, me: Capacity) -> Self {
        let mut job = Self::of_record(remains.record, me, remains.submitted);
        let mark = job.verdict.mark();
        if mark.is_forgotten() {
            job.file.forget();
        } else if remains.is_file_checked {
            job.file = File::checked(job.spec.options.needs);
        }
        if remains.was_polled {
            job.acknowledged.raise_by_poll(mark);
        }
        job.kept.check();
        if remains.is_swept {
            job.kept.release();
            job.disk.take_as_swept(mark);
            job.pieces.are_swept = remains.is_file_checked || mark.is_forgotten();
        }
        job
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

    /// What is in memory now. Nobody relies on a leaf's ledgers.
    pub(in crate::truth) fn save_point(&self, is_leaf: bool) -> SavePoint {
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

    /// Whether its record has all that it could take from a predecessor with this mark.
    pub(in crate::truth) fn has_stored_findings(&self, theirs: Mark) -> bool {
        let end = theirs.end.filter(|_| theirs.is_proved());
        let findings = Mark { end, unchecked: None, ballot: None, ..theirs };
        self.disk.mark().is_some_and(|stored| stored.covers(findings) || stored.is_unbeatable())
    }

    /// Or a greater one, with ledgers.
    pub(in crate::truth) fn has_stored_plan(&self, plan: PlanOffer) -> bool {
        self.disk.progress.stored().is_some_and(|stored| stored.id == plan.id || stored > plan)
    }

    pub(in crate::truth) fn has_deleted_progress(&self) -> bool {
        self.disk.progress.is_deleted()
    }

    /// Has the record, the file and the progress read back. Returns about how many bytes that is.
    pub(in crate::truth) fn check_disk(&mut self, out: &mut Outbox) -> u64 {
        self.check_file(out);
        if !out.writes.is_pending(Key::Job(self.id)) {
            out.read(Key::Job(self.id));
        }
        let plan = self.disk.progress.stored().map(|plan| plan.id).filter(|&plan| self.fit.can_fetch(plan));
        if plan.is_some() {
            self.check_progress(out);
        }
        u64::from(self.spec.file.length) + plan.map_or(0, |plan| plan.length.into())
    }

    pub(super) fn check_progress(&mut self, out: &mut Outbox) {
        if self.disk.progress.is_idle() {
            match self.is_running() {
                true => _ = self.disk.progress.read(self.id, out),
                false => self.kept.check(),
            }
        }
    }

    /// Or one that beats it.
    pub fn has_saved_priority(&self, change: PriorityChange) -> bool {
        self.disk.priority() >= Some(change)
    }

    pub(in crate::truth) fn save_soon(&mut self, point: SavePoint) {
        self.disk.hurry(point);
    }

    pub fn checkpoint_now(&mut self, out: &mut Outbox) {
        if self.disk.has_begun_record() {
            self.disk.checkpoint_now(self.id, self.elapsed(out), &mut self.plans, out);
        }
    }

    /// Whether no restart can bring an earlier verdict back.
    pub(in crate::truth) fn has_ended_for_good(&self) -> bool {
        let mark = self.verdict.mark();
        self.disk.has_ended_for_good(mark, self.acknowledged.covers(mark))
    }

    /// Of this job and all that it resumed.
    pub(in crate::truth) fn discard_proofs(&mut self, out: &mut Outbox) {
        if self.has_ended_for_good() && self.disk.discard_proof_once() {
            self.spec
                .options
                .predecessors()
                .chain([self.id])
                .for_each(|job| out.emit(Effect::DiscardProof(job)));
        }
    }

    /// A read that has failed is being repeated.
    pub fn on_read(&mut self, key: Key, read: Result<Option<Bytes>, String>, out: &mut Outbox) {
        if key.is_of_blocks() {
            self.output_store.on_read(key, read.ok().flatten());
        } else if key.is_of_pieces() {
            self.on_pieces_read(key, read.ok().flatten(), out);
        } else if let Key::File(job) | Key::Manifest(job) = key {
            match read {
                Ok(manifest) if key == Key::Manifest(job) => self.on_manifest_read(manifest),
                Ok(Some(bytes)) if self.fit.is_large() => {
                    out.emit(Effect::Cut(Cut { job, bytes, is_from_disk: true }))
                }
                Ok(bytes) => {
                    self.on_file_read(bytes.as_ref().map(|it| BlobId::of(it) == self.spec.file), bytes)
                }
                Err(_) if self.file.on_unreadable() => self.on_file_lost(),
                Err(_) => {}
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
            let has_room = |plan| needs_no_room || self.fit.has_room_for_plan(plan);
            let Some(found) = self.disk.progress.on_read(key, bytes, has_room, out) else { return };
            self.doubts_progress = false;
            if had_any && self.disk.progress.stored().is_none() {
                self.disk.on_checkpoint_lost();
                self.has_lost = true;
            }
            self.on_found(found, out);
        } else {
            self.disk.progress.on_unreadable();
        }
    }

    /// With whether it is intact, if the disk has anything in its place.
    pub(super) fn on_file_read(&mut self, is_intact: Option<bool>, bytes: Option<Bytes>) {
        if self.file.on_read(is_intact, bytes) {
            self.on_file_lost();
        }
    }

    fn on_file_lost(&mut self) {
        self.disk.on_file_lost();
        self.has_lost = true;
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
        if key.is_of_blocks() {
            return self.output_store.on_written();
        } else if let Key::Piece(_, piece) = key {
            return self.pieces.gathering.iter_mut().for_each(|it| it.on_written(piece, synced, out));
        }
        self.disk.on_written(key, synced, out);
        if synced && matches!(key, Key::File(_)) {
            self.file.on_synced();
            self.seen = out.now();
        }
    }
}
