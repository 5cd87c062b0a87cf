//! Which of a job's files and blocks this peer fetches and how soon, and how it serves those that it has.

use super::crossing;
use super::download::{Downloads, Need, Purpose};
use super::drafts::is_used_here;
use crate::base::holder::Holder;
use crate::base::message::Body;
use crate::base::outbox::Outbox;
use crate::base::tuning::{CHUNKS_PER_PIECE, MOST_CHUNKS_OWED, SMALL_DRAFT_BYTES};
use crate::overlay::Overlay;
use crate::truth::blocks::Blocks;
use crate::truth::{Held, Job, Jobs};
use crate::{BlobId, Bytes, JobId, PeerId, Time};
use search::tasks::Block;
use std::collections::BTreeMap;

#[derive(Default)]
pub struct Files {
    downloads: Downloads,
    /// From [partners](crossing).
    sideways: Downloads,
    /// A client that was waiting for a job's file is likely to ask again until then.
    awaited_until: BTreeMap<JobId, Time>,
    /// Asked for before they had come, or while they were only on the disk. Unanswered, each would cost its asker a timeout.
    chunks_owed: BTreeMap<JobId, Vec<Owed>>,
}

#[derive(Clone, Copy)]
struct Owed {
    to: PeerId,
    blob: BlobId,
    index: u32,
    asked: Time,
}

impl Files {
    pub fn on_file_offer(&mut self, from: PeerId, job: &Job, out: &Outbox) {
        if job.wants_file() {
            self.downloads.offer(job.id, job.spec.file, from, out);
            if job.fit.is_large() {
                // Which ones is decided in the job's turn.
                self.downloads.fetch_pieces(job.id, job.spec.file, Vec::new);
            }
        }
    }

    pub fn on_whole_file(job: &mut Job, bytes: Bytes) {
        if job.wants_file() && BlobId::of(&bytes) == job.spec.file {
            job.file.receive(bytes);
        }
    }

    pub(super) fn fetch_plan(&mut self, from: PeerId, job: JobId, plan: BlobId, out: &Outbox) {
        self.downloads.offer(job, plan, from, out);
    }

    pub(super) fn is_fetching(&self, job: JobId, plan: BlobId) -> bool {
        self.downloads.has_source(job, plan)
    }

    /// Returns whether the blob has to be read first.
    pub fn serve_chunk(
        &mut self,
        to: PeerId,
        (id, blob): (JobId, BlobId),
        index: u32,
        jobs: &mut Jobs,
        out: &mut Outbox,
    ) -> bool {
        if let Some(block) = jobs.blocks.get(id, blob, out) {
            Downloads::serve(to, id, blob, index, block.bytes(), out);
            return false;
        } else if let Some(chunk) = self.downloads.chunk(id, blob, index) {
            out.send(to, Body::Chunk { job: id, blob, index, bytes: chunk.to_vec().into() });
            return false;
        }
        let (owed, mut is_on_disk) = (Owed { to, blob, index, asked: out.now() }, false);
        if let Some(job) = jobs.wake(id) {
            if is_in_pieces(blob, job) {
            } else if blob == job.spec.file {
                job.file.need_bytes(out);
            } else if job.is_running() {
                job.plans.need_bytes(out);
            } else if is_stored(blob, job) {
                job.kept.load(out);
            }
            if serve(owed, job, out) {
                return false;
            }
            is_on_disk = is_stored(blob, job);
        }
        let all = self.chunks_owed.entry(id).or_default();
        all.extend((all.len() < MOST_CHUNKS_OWED).then_some(owed));
        is_on_disk
    }

    /// Returns whether that made the blob whole, or a piece of it.
    pub fn on_chunk(
        &mut self,
        (id, blob): (JobId, BlobId),
        index: u32,
        bytes: Vec<u8>,
        jobs: &mut Jobs,
        out: &mut Outbox,
    ) -> bool {
        if let Some(owed) = self.chunks_owed.get_mut(&id) {
            let waiting = owed.extract_if(.., |owed| (owed.blob, owed.index) == (blob, index));
            for to in Vec::from_iter(waiting.map(|owed| owed.to)) {
                out.send(to, Body::Chunk { job: id, blob, index, bytes: bytes.clone().into() });
            }
        }
        let sideways = self.sideways.is_under_way(id, blob).then(|| bytes.clone());
        let sideways = sideways.and_then(|bytes| self.sideways.on_chunk(id, blob, index, bytes, out));
        let Some(whole) = self.downloads.on_chunk(id, blob, index, bytes, out).or(sideways) else {
            return false;
        };
        let is_block = jobs.blocks.wanted().contains_key(&(id, blob));
        if is_block {
            jobs.blocks.keep(id, blob, Block::new(whole.to_vec()), out);
        }
        let Some(job) = jobs.wake(id) else { return true };
        if is_in_pieces(blob, job) {
            let number = index / CHUNKS_PER_PIECE;
            [&mut self.downloads, &mut self.sideways]
                .into_iter()
                .for_each(|it| it.drop_piece(id, blob, number));
            job.on_piece(number, whole, out);
            return true;
        } else if blob == job.spec.file {
            job.file.receive(whole.clone());
        } else if blob.length > SMALL_DRAFT_BYTES && !is_block {
            job.hints.took_plan = out.now();
        }
        job.kept.on_plan(blob, whole.clone(), out);
        job.plans.on_bytes(blob, whole);
        true
    }

    /// Ranks or drops the job's downloads, and serves what it has just read.
    pub(super) fn advance_job(&mut self, job: &mut Job, overlay: &Overlay, out: &mut Outbox) {
        let is_forgotten = job.verdict().mark().is_forgotten();
        let lacks_file = !job.file.is_held() && !is_forgotten;
        let holds_up_answers = job.acknowledged.awaits_copies || !job.was_stored_twice();
        if job.file.requests() > 0 || (job.is_asked_for() && holds_up_answers) {
            self.awaited_until.insert(job.id, out.now() + out.timing.linger());
        }
        let is_awaited =
            lacks_file && self.awaited_until.get(&job.id).is_some_and(|&until| out.now() < until);
        if !is_awaited {
            self.awaited_until.remove(&job.id);
        }
        let has_ended = job.hints.ended_at.is_some() || (!job.is_running() && job.was_stored_twice());
        job.hints.is_history = has_ended && !job.file.is_held() && !is_awaited;
        let need = match job.hints.presolver(out) {
            _ if job.hints.is_history => Need::Copy,
            Some(holder) if holder == Holder::me(out) => Need::Presolve,
            _ => Need::Work,
        };
        let solved_in = job.hints.presolver(out).map(|holder| holder.site);
        let owner = (lacks_file && holds_up_answers).then(|| job.owner(out));
        let purpose = Purpose {
            need,
            owner,
            is_idle_plan: false,
            is_spare_file: !is_awaited,
            is_crossing: job.is_crossing(),
            solved_in,
        };
        self.downloads.rank(job.id, job.spec.file, purpose, out);
        let need = match job.plans.awaits_search() {
            true => Need::Work,
            false if is_used_here(job, out) => Need::OwnDraft,
            false => Need::Draft,
        };
        let plans = [
            (job.plans.missing(), need),
            (job.plans.put_off(), Need::Nobody),
            (job.kept.wanted_plan(), Need::Progress),
        ];
        let plan = plans.into_iter().find_map(|(plan, need)| Some((plan?, need)));
        if let Some((plan, need)) = plan {
            self.downloads.rank(
                job.id,
                plan,
                Purpose { need, is_idle_plan: !job.is_in_work(), solved_in, ..Purpose::default() },
                out,
            );
        }
        if job.file.is_held() || is_forgotten {
            self.downloads.cancel(job.id, job.spec.file);
        }
        if job.fit.is_large() {
            crossing::fetch_pieces(job, [&mut self.downloads, &mut self.sideways], overlay, out);
        }
        self.downloads.keep_only(job.id, [Some(job.spec.file), plan.map(|(plan, _)| plan)]);
        self.chunks_owed.entry(job.id).and_modify(|owed| owed.retain(|&owed| !serve(owed, job, out)));
    }

    /// A source that falls silent is not tried again. The planner is, since it surely has the block.
    fn fetch_blocks(&mut self, blocks: &Blocks, out: &Outbox) {
        self.downloads.keep_only_blocks(|key| blocks.wanted().contains_key(key));
        for (&(job, blob), wish) in blocks.wanted() {
            if !self.downloads.is_under_way(job, blob) {
                self.downloads.offer(job, blob, wish.source, out);
                let purpose =
                    Purpose { need: Need::Task, solved_in: Some(out.me().site), ..Purpose::default() };
                self.downloads.rank(job, blob, purpose, out);
            }
            self.downloads.offer(job, blob, wish.planner, out);
        }
    }

    pub fn advance(&mut self, jobs: &Jobs, overlay: &Overlay, out: &mut Outbox) {
        self.fetch_blocks(&jobs.blocks, out);
        self.chunks_owed.retain(|_, owed| {
            owed.retain(|owed| out.since(owed.asked) < out.timing.lease());
            !owed.is_empty()
        });
        let [files, plans, is_behind] =
            [Held::Files, Held::Plans, Held::UnsavedPlans].map(|kind| jobs.cache.is_full(kind, out));
        let is_disk_in_trouble = out.writes.trouble().is_some();
        // Plans that wait for their ledgers may fill their share for long, and must not keep a stopped job's from the disk.
        let must_wait = |Purpose { need, is_idle_plan, is_spare_file, .. }| match need {
            Need::Copy => files || jobs.cache.sheds_files(),
            Need::Work if is_spare_file => files && is_disk_in_trouble,
            Need::Progress => is_behind,
            Need::Task => false,
            Need::Nobody => true,
            Need::Presolve | Need::Work | Need::OwnDraft | Need::Draft => is_idle_plan && plans,
        };
        self.downloads.advance(must_wait, overlay, out);
        self.sideways.advance(|_| false, overlay, out);
    }
}

fn is_stored(blob: BlobId, job: &Job) -> bool {
    let plan = job.plans.held().or(job.kept.offer().map(|offer| offer.plan));
    (blob == job.spec.file && job.file.is_held()) || plan.is_some_and(|plan| plan.id == blob)
}

fn is_in_pieces(blob: BlobId, job: &Job) -> bool {
    blob == job.spec.file && job.fit.is_large()
}

/// Returns whether the job has that much of the blob in memory.
fn serve(Owed { to, blob, index, .. }: Owed, job: &mut Job, out: &mut Outbox) -> bool {
    if is_in_pieces(blob, job) {
        let Some(bytes) = job.chunk_of_file(index, out) else { return false };
        out.send(to, Body::Chunk { job: job.id, blob, index, bytes: bytes.into() });
        return true;
    }
    let file = job.file.bytes().filter(|_| blob == job.spec.file);
    let bytes = file.or(job.plans.bytes_of(blob)).or(job.kept.plan(blob));
    bytes.inspect(|bytes| Downloads::serve(to, job.id, blob, index, bytes, out)).is_some()
}
