//! Which of a job's files this peer fetches and how soon, and how it serves those that it has.

use super::download::{Downloads, Need};
use crate::base::outbox::Outbox;
use crate::base::tuning::MOST_CHUNKS_OWED;
use crate::overlay::Overlay;
use crate::truth::Job;
use crate::{BlobId, JobId, PeerId, Time};
use std::collections::BTreeMap;

#[derive(Default)]
pub struct Files {
    downloads: Downloads,
    /// A client that was waiting for a job's file is likely to ask again until then.
    awaited_until: BTreeMap<JobId, Time>,
    /// Asked for while the file was only on the disk. Unanswered, each would cost its asker a timeout.
    chunks_owed: BTreeMap<JobId, Vec<(PeerId, u32)>>,
}

impl Files {
    pub fn on_file_offer(&mut self, from: PeerId, job: &Job, out: &Outbox) {
        if job.fit.can_fetch(job.spec.file) && !job.file.is_held() && !job.verdict().mark().is_forgotten() {
            self.downloads.offer(job.id, job.spec.file, from, out);
        }
    }

    pub(super) fn fetch_plan(&mut self, from: PeerId, job: JobId, plan: BlobId, out: &Outbox) {
        self.downloads.offer(job, plan, from, out);
    }

    pub(super) fn is_fetching(&self, job: JobId, plan: BlobId) -> bool {
        self.downloads.has_source(job, plan)
    }

    pub fn serve_chunk(&mut self, to: PeerId, job: &mut Job, blob: BlobId, index: u32, out: &mut Outbox) {
        let bytes = if blob == job.spec.file {
            job.file.need_bytes(out);
            if job.file.bytes().is_none() && job.file.is_held() {
                let owed = self.chunks_owed.entry(job.id).or_default();
                owed.extend((owed.len() < MOST_CHUNKS_OWED).then_some((to, index)));
            }
            job.file.bytes()
        } else {
            job.plans.bytes_of(blob).or(job.kept.plan(blob, out))
        };
        if let Some(bytes) = bytes {
            Downloads::serve(to, job.id, blob, index, bytes, out);
        }
    }

    pub fn on_chunk(&mut self, job: &mut Job, blob: BlobId, index: u32, bytes: Vec<u8>, out: &mut Outbox) {
        let Some(whole) = self.downloads.on_chunk(job.id, blob, index, bytes, out) else { return };
        if blob == job.spec.file {
            job.file.receive(whole.clone());
        }
        job.kept.on_plan(blob, whole.clone(), out);
        job.plans.on_bytes(blob, whole);
    }

    /// Ranks or drops the job's downloads, and serves what it has just read.
    pub(super) fn advance_job(&mut self, job: &mut Job, out: &mut Outbox) {
        let is_forgotten = job.verdict().mark().is_forgotten();
        if is_forgotten {
            self.chunks_owed.remove(&job.id);
        }
        if job.is_asked_for() {
            self.awaited_until.insert(job.id, out.now() + out.timing.linger());
        }
        let is_awaited = self.awaited_until.get(&job.id).is_some_and(|&until| out.now() < until);
        if !is_awaited {
            self.awaited_until.remove(&job.id);
        }
        job.hints.is_history = job.hints.ended_at.is_some() && !job.file.is_held() && !is_awaited;
        self.downloads.set_need(
            job.id,
            job.spec.file,
            if job.hints.is_history { Need::Copy } else { Need::Work },
        );
        let draft = job.plans.missing().filter(|_| !job.plans.awaits_search()).map(|id| (id, Need::Draft));
        if let Some((plan, need)) = draft.or(job.kept.wanted_plan().map(|id| (id, Need::Progress))) {
            self.downloads.set_need(job.id, plan, need);
        }
        if job.file.is_held() || is_forgotten {
            self.downloads.cancel(job.id, job.spec.file);
        }
        self.downloads
            .keep_only(job.id, [Some(job.spec.file), job.plans.missing().or(job.kept.wanted_plan())]);
        if let Some(bytes) = job.file.bytes() {
            for (to, index) in self.chunks_owed.remove(&job.id).unwrap_or_default() {
                Downloads::serve(to, job.id, job.spec.file, index, bytes, out);
            }
        }
    }

    pub fn advance(&mut self, is_cache_full: bool, overlay: &Overlay, out: &mut Outbox) {
        self.downloads.advance(is_cache_full, overlay, out);
    }
}
