//! Where a job's file is: on its way, here, or on the disks of two sites.

use super::Job;
use crate::PeerId;
use crate::base::outbox::Outbox;
use crate::base::verdict::{Mark, Verdict};
use crate::truth::Upload;
use crate::truth::held_verdict::HeldVerdict;
use crate::truth::upload::Elsewhere;
use search::Cost;
use std::time::Duration;

impl Job {
    /// Whether only its name is here: its file is on its way, or its upload broke off. No client has been shown it.
    pub fn is_hollow(&self) -> bool {
        let mark = self.verdict.mark();
        !self.file.is_held()
            && self.fit.can_fetch(self.spec.file)
            && !self.was_stored_twice()
            && mark.cost == Cost::MAX
            && !mark.is_final()
    }

    /// A hash of the user's name, which is kept in the hints from then on.
    pub fn owner(&mut self, out: &Outbox) -> u64 {
        let name = || (out.config().owner_of)(&self.spec.options).unwrap_or_default();
        *self.hints.owner.get_or_insert_with(|| crate::Digest::of(name().as_bytes()).short())
    }

    /// For how long it has awaited its upload, while nobody offered the file.
    pub fn abandoned_for(&self, out: &Outbox) -> Duration {
        if self.awaits_upload() { out.since(self.last_sign) } else { Duration::ZERO }
    }

    /// This peer then tells no other of it, or those that have dropped it would hear of it again.
    pub fn has_broken_off(&self, out: &Outbox) -> bool {
        self.abandoned_for(out) > out.timing.broken_upload() || self.disowned.is_some()
    }

    /// Whether its file has reached no second site, and nobody has wanted it for long. No vote can rest on it.
    pub fn is_stranded(&self, out: &Outbox) -> bool {
        let is_here_alone = self.upload == Upload::AtOneSite
            && self.disk.upload() < Some(Upload::Abroad)
            && self.file.is_held()
            && self.spec.options.lineage.is_none();
        (is_here_alone || self.has_never_had_file())
            && out.since(self.last_wanted) > out.timing.broken_upload()
    }

    /// It then needs no quorum's word to be dropped.
    pub(super) fn awaits_upload(&self) -> bool {
        self.has_never_had_file() && self.disk.progress.stored().is_none()
    }

    /// Its file is not here, and no vote or list of this peer's can have rested on it.
    fn has_never_had_file(&self) -> bool {
        let has_file = self.file.is_held() || self.file.may_be_on_disk();
        let may_be_listed =
            self.has_lost_file() || self.is_handed_over || self.has_crossed() || self.was_stored_twice();
        !(has_file
            || may_be_listed
            || self.verdict.mark().is_forgotten()
            || self.spec.options.lineage.is_some())
    }

    /// Whether two sites are known to have had its file.
    pub fn has_crossed(&self) -> bool {
        self.upload >= Upload::Abroad && !self.is_hollow()
    }

    /// Another peer has said so, or has done what it would not do otherwise.
    pub fn on_crossed(&mut self) {
        self.upload = self.upload.max(Upload::Abroad);
    }

    /// Whether two sites are known to have had it on their disks. A keeper then votes without the file.
    pub fn was_stored_twice(&self) -> bool {
        self.elsewhere == Elsewhere::StoredTwice
            || self.upload == Upload::StoredElsewhere
            || self.acknowledged.is_any()
    }

    /// Whether its file is large, and has yet to get so far. That comes before all other traffic.
    pub fn is_crossing(&self) -> bool {
        self.fit.is_large() && !self.was_stored_twice()
    }

    /// Another peer has said so.
    pub fn on_stored_twice(&mut self) {
        self.elsewhere = Elsewhere::StoredTwice;
        self.on_crossed();
    }

    /// That peer's disk has the job with its file.
    pub fn on_stored_at(&mut self, holder: PeerId, out: &Outbox) {
        if holder.site != out.me().site || out.config().sites_to_store() == 1 {
            self.elsewhere = self.elsewhere.max(Elsewhere::StoredAbroad);
        }
    }

    /// Whether it takes verdicts on their senders' word, since it cannot read the file, or not soon, or need not.
    pub fn does_without_file(&self) -> bool {
        let is_spared = if self.file.is_held() { self.fit.is_large() } else { self.was_stored_twice() };
        self.file.lacks_memory() || self.is_too_large() || is_spared
    }

    /// That peer has the file. With this one's copy that will make two sites, unless it would answer without a copy.
    pub fn on_file_at(&mut self, holder: PeerId, out: &Outbox) {
        self.last_sign = out.now();
        let waits_for_it = self.fit.can_fetch(self.spec.file) && self.fit.can_be_read_here();
        if holder.site != out.me().site && (waits_for_it || self.file.is_held()) {
            self.on_crossed();
        }
    }

    /// No vote can rest on a record from before the file has crossed, and the next would queue behind it.
    /// A small file crosses sooner than a slow disk writes.
    pub(super) fn awaits_second_site(&self, out: &mut Outbox) -> bool {
        self.upload == Upload::AtOneSite
            && !self.disk.has_begun_record()
            && out.writes.own_time() > out.timing.retry()
            && !out.is_due(self.submitted + out.timing.retry())
    }

    pub(super) fn follow_upload(&mut self, out: &Outbox) {
        self.disowned = self.disowned.filter(|_| self.is_stranded(out));
        if !self.awaits_upload() {
            self.last_sign = out.now();
        }
        let needs_no_other_site = out.config().sites_to_store() == 1 && self.file.is_surely_on_disk();
        if needs_no_other_site || self.acknowledged.is_any() || self.verdict.mark().is_forgotten() {
            self.on_crossed();
        }
        if self.elsewhere == Elsewhere::StoredAbroad && self.stored().is_some() {
            self.on_stored_twice();
        }
        if self.upload == Upload::Abroad && (self.file.is_surely_on_disk() || self.was_stored_twice()) {
            self.upload = if self.file.is_held() { Upload::Stored } else { Upload::StoredElsewhere };
        }
    }

    pub fn on_handed_over(&mut self) {
        self.is_handed_over = true;
        self.on_crossed();
    }

    /// What a record with this mark may say. A tree or an end is listed without its file, and so is any job at a peer
    /// that is too small for it. So those records do not say that the file has crossed while it may be in memory alone.
    pub(super) fn upload_beside(&self, mark: Mark) -> Upload {
        let needs_no_file = |mark: Mark| mark.needed_the_file() || self.is_too_large();
        let is_vouched_for = self.file.may_be_on_disk()
            || self.file.is_torn()
            || self.is_handed_over
            || mark.is_forgotten()
            || self.recorded().is_some_and(needs_no_file);
        match self.upload {
            Upload::Abroad if needs_no_file(mark) && !is_vouched_for => Upload::AtOneSite,
            upload => upload.beside(mark),
        }
    }

    /// What the disk gets of a hollow job that has ended. A record with an end has had its file, and so may have been shown.
    pub(super) fn verdict_until_the_file_comes(&self) -> Option<HeldVerdict> {
        let is_early = !self.is_running() && self.disk.mark().is_none_or(|stored| stored.end.is_none());
        let unended = || HeldVerdict::new(Verdict { end: None, ..self.verdict.clone() }, false);
        (is_early && self.is_hollow()).then(unended)
    }

    /// Whether the disk lacks a file that it has had, or that two sites have, which no broken upload could explain.
    pub fn has_lost_file(&self) -> bool {
        self.file.is_torn() || (self.disk.upload() >= Some(Upload::Stored) && !self.file.may_be_on_disk())
    }

    /// Whether this peer lacks the file, and has no memory to fetch it.
    pub fn is_too_large(&self) -> bool {
        !self.file.is_held() && !self.fit.can_fetch(self.spec.file)
    }

    /// Returns whether the file is being read back. One that is too large for this peer is left alone.
    pub(in crate::truth) fn check_file(&mut self, out: &mut Outbox) -> bool {
        if self.fit.can_fetch(self.spec.file) {
            self.file.check(self.id, out);
        }
        self.file.is_being_read()
    }
}
