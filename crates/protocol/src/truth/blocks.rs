//! The large and the shared blocks that tasks read here, and those that they wait for. `spread/` fetches them.

use crate::base::outbox::Outbox;
use crate::{BlobId, Digest, JobId, PeerId, Time};
use search::tasks::Block;
use std::collections::BTreeMap;

#[derive(Default)]
pub struct Blocks {
    /// Each with its last use.
    whole: BTreeMap<(JobId, BlobId), (Block, Time)>,
    wanted: BTreeMap<(JobId, BlobId), Wish>,
}

#[derive(Clone, Copy)]
pub struct Wish {
    /// The peer that the planner has named. It may still be fetching the block itself.
    pub source: PeerId,
    pub planner: PeerId,
    used: Time,
}

pub fn id_of(block: &Block) -> BlobId {
    let length = u32::try_from(block.bytes().len()).unwrap_or(u32::MAX);
    BlobId { digest: Digest(block.name().to_bytes()), length }
}

impl Blocks {
    pub fn get(&mut self, job: JobId, id: BlobId, out: &Outbox) -> Option<&Block> {
        self.wanted.entry((job, id)).and_modify(|wish| wish.used = out.now());
        let (block, used) = self.whole.get_mut(&(job, id))?;
        *used = out.now();
        Some(block)
    }

    pub fn keep(&mut self, job: JobId, id: BlobId, block: Block, out: &Outbox) {
        self.wanted.remove(&(job, id));
        self.whole.entry((job, id)).or_insert((block, out.now())).1 = out.now();
    }

    pub fn want(&mut self, job: JobId, id: BlobId, source: PeerId, planner: PeerId, out: &Outbox) {
        if self.get(job, id, out).is_none() {
            self.wanted.insert((job, id), Wish { source, planner, used: out.now() });
        }
    }

    pub fn wanted(&self) -> &BTreeMap<(JobId, BlobId), Wish> {
        &self.wanted
    }

    pub fn forget(&mut self, job: JobId) {
        self.whole.retain(|key, _| key.0 != job);
    }

    /// Those that no task reads now. A task may have left much on one.
    pub fn forget_unused(&mut self) {
        self.whole.retain(|_, (block, _)| block.is_shared());
    }

    /// Once a beat.
    pub fn review(&mut self, is_presolved: impl Fn(JobId) -> bool, out: &Outbox) {
        let timing = out.timing;
        self.whole.values_mut().filter(|(block, _)| block.is_shared()).for_each(|it| it.1 = out.now());
        self.whole.retain(|&(job, _), (_, used)| is_presolved(job) && out.since(*used) < timing.block_kept());
        self.wanted.retain(|&(job, _), wish| is_presolved(job) && out.since(wish.used) < timing.lease());
    }
}
