//! The large and the shared blocks that this peer's tasks use, and how it gets them.
//!
//! A block is pulled in chunks from the peer that the planner names, which passes each on as it comes. So it enters a
//! site once, and flows down a tree of those who use it. If that source falls silent, the planner itself is asked.

use crate::base::message::{Body, Tasks};
use crate::base::outbox::Outbox;
use crate::base::tuning::{BLOCK_CHUNK_BYTES, BLOCK_CHUNKS_IN_FLIGHT, MOST_AWAITED_CHUNKS};
use crate::{JobId, PeerId, Time};
use search::flaws::{Flaw, is_planted};
use search::tasks::{Block, Name};
use serde_bytes::ByteBuf;
use std::collections::BTreeMap;

#[derive(Default)]
pub struct Blocks {
    /// Each with its last use.
    whole: BTreeMap<(JobId, Name), (Block, Time)>,
    fetches: BTreeMap<(JobId, Name), Fetch>,
    /// Who has asked for a chunk that has yet to come, and when.
    awaited: BTreeMap<(JobId, Name, u32, PeerId), Time>,
}

struct Fetch {
    source: PeerId,
    planner: PeerId,
    count: u32,
    chunks: BTreeMap<u32, ByteBuf>,
    /// All before this have been asked for.
    next: u32,
    heard: Time,
    used: Time,
}

impl Blocks {
    pub fn get(&mut self, job: JobId, name: Name, out: &Outbox) -> Option<Block> {
        self.fetches.entry((job, name)).and_modify(|fetch| fetch.used = out.now());
        let (block, used) = self.whole.get_mut(&(job, name))?;
        *used = out.now();
        Some(block.clone())
    }

    pub fn keep(&mut self, job: JobId, block: &Block, out: &Outbox) {
        self.fetches.remove(&(job, block.name()));
        self.whole.entry((job, block.name())).or_insert_with(|| (block.clone(), out.now())).1 = out.now();
    }

    pub fn forget(&mut self, job: JobId) {
        self.whole.retain(|key, _| key.0 != job);
    }

    pub fn fetch(
        &mut self,
        key: (JobId, Name),
        length: u32,
        [source, planner]: [PeerId; 2],
        out: &mut Outbox,
    ) {
        if self.whole.contains_key(&key) {
            return;
        }
        let (count, now) = (length.div_ceil(BLOCK_CHUNK_BYTES as u32), out.now());
        let source = if source == out.me() { planner } else { source };
        let begin =
            || Fetch { source, planner, count, chunks: BTreeMap::new(), next: 0, heard: now, used: now };
        let fetch = self.fetches.entry(key).or_insert_with(begin);
        fetch.planner = planner;
        fetch.ask(key, out);
    }

    pub fn on_wanted(&mut self, from: PeerId, (job, name): (JobId, Name), index: u32, out: &mut Outbox) {
        let chunk = match (self.whole.get_mut(&(job, name)), self.fetches.get(&(job, name))) {
            (Some((block, used)), _) => {
                *used = out.now();
                block.bytes().chunks(BLOCK_CHUNK_BYTES).nth(index as usize)
            }
            (_, fetch) => fetch.and_then(|fetch| Some(&fetch.chunks.get(&index)?[..])),
        };
        if let Some(chunk) = chunk {
            out.send(from, Body::Tasks(job, Tasks::Chunk(name, index, chunk.to_vec().into())));
        } else if self.awaited.len() < MOST_AWAITED_CHUNKS {
            self.awaited.insert((job, name, index, from), out.now());
        }
    }

    pub fn on_chunk(
        &mut self,
        key @ (job, name): (JobId, Name),
        index: u32,
        chunk: ByteBuf,
        out: &mut Outbox,
    ) {
        let Some(fetch) = self.fetches.get_mut(&key).filter(|fetch| index < fetch.count) else { return };
        let waiting = self.awaited.extract_if(.., |it, _| (it.0, it.1, it.2) == (job, name, index));
        let waiting = Vec::from_iter(waiting.map(|((.., peer), _)| peer));
        out.send_to_all(&waiting, Body::Tasks(job, Tasks::Chunk(name, index, chunk.clone())));
        fetch.chunks.insert(index, chunk);
        fetch.heard = out.now();
        let ends_early = is_planted(Flaw::BlocksEndEarly) && index + 1 == fetch.count;
        if fetch.chunks.len() < fetch.count as usize && !ends_early {
            return fetch.ask(key, out);
        }
        let block = Block::new(Vec::from_iter(fetch.chunks.values().map(|chunk| &chunk[..])).concat());
        if block.name() == name || ends_early {
            self.fetches.remove(&key);
            self.whole.insert(key, (block, out.now()));
        } else {
            fetch.chunks.clear();
        }
    }

    /// Once a beat.
    pub fn review(&mut self, is_presolved: impl Fn(JobId) -> bool, out: &mut Outbox) {
        let timing = out.timing;
        self.whole.retain(|&(job, _), (_, used)| is_presolved(job) && out.since(*used) < timing.block_kept());
        self.fetches.retain(|&(job, _), fetch| is_presolved(job) && out.since(fetch.used) < timing.lease());
        self.awaited.retain(|_, asked| out.since(*asked) < timing.lease());
        for (&key, fetch) in &mut self.fetches {
            if out.since(fetch.heard) > timing.silence() {
                (fetch.source, fetch.next, fetch.heard) = (fetch.planner, 0, out.now());
                fetch.ask(key, out);
            }
        }
    }
}

impl Fetch {
    fn ask(&mut self, (job, name): (JobId, Name), out: &mut Outbox) {
        let mut in_flight = self.next as usize - self.chunks.range(..self.next).count();
        while self.next < self.count && in_flight < BLOCK_CHUNKS_IN_FLIGHT {
            if !self.chunks.contains_key(&self.next) {
                out.send(self.source, Body::Tasks(job, Tasks::WantChunk(name, self.next)));
                in_flight += 1;
            }
            self.next += 1;
        }
    }
}
