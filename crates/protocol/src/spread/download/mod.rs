//! Files, plans and the blocks of tasks are pulled in chunks.
//!
//! A blob should cross a slow link once, so only a site's first gateway fetches from abroad without waiting.
//! Little more than the link's bandwidth times its delay is ever asked for, so no queue builds up in front of
//! solutions. The other sites each take first the jobs that they solve, then a share of the rest, and what is left from each
//! other. So a batch leaves its site over all links at once.
//!
//! Within a site blobs flow down a binary tree of the peers' ranks, so that nobody sends more than two copies. The
//! overlay's parents have many children, and are asked only if a peer's **feeder** in that tree sends nothing.
//! A block flows down a tree of those who use it, which its planner lays out.

use crate::base::message::Body;
use crate::base::outbox::Outbox;
use crate::base::tuning::{
    CHUNK_BYTES, CHUNKS_PER_PIECE, GATEWAYS, IN_FLIGHT_ABROAD, IN_FLIGHT_AT_HOME, IN_FLIGHT_DOWN_THE_TREE,
    LEAST_CHUNK_BYTES, MANIFEST_PIECE, MOST_ACTIVE_DOWNLOADS, MOST_SOURCES,
};
use crate::overlay::Overlay;
use crate::{BlobId, Bytes, Digest, JobId, PeerId, Site, Time};
use search::flaws::{Flaw, is_planted};
use std::collections::{BTreeMap, BTreeSet, VecDeque};

#[derive(Default)]
pub struct Downloads {
    active: BTreeMap<(JobId, BlobId), Download>,
    /// Every event walks the active ones, and a peer with an empty disk wants the file of every old job at once.
    put_aside: BTreeMap<(JobId, BlobId), Download>,
    feeder: Option<PeerId>,
    /// When a chunk last came from it.
    fed: Time,
}

/// Who waits for a blob. Earlier ones are fetched first.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Need {
    /// The file of a job whose presolve this peer holds. It does not wait for the feeder.
    Presolve,
    /// A block, for which a thread stands still. Its sources are tried in the order of their offers.
    Task,
    /// A running job's file, or its plan.
    #[default]
    Work,
    /// This peer goes on from it. Its feeder may have put it off.
    OwnDraft,
    /// It would save work after a death.
    Draft,
    /// A stopped job's plan. No feeder is going to offer this or the next.
    Progress,
    /// It only makes one more copy of an old job's file.
    Copy,
    /// A draft that is put off. Only its sources are kept.
    Nobody,
}

#[derive(Clone, Copy, Default)]
pub struct Purpose {
    pub need: Need,
    /// It is a plan or a draft that nothing here will work on for now.
    pub is_idle_plan: bool,
    /// It is a file that no client here waits for.
    pub is_spare_file: bool,
    /// It is a large file that two sites have yet to store.
    pub is_crossing: bool,
    /// Where the job's presolve is.
    pub solved_in: Option<Site>,
    /// Of a file that has yet to be stored twice. Users share the links.
    pub owner: Option<u64>,
}

pub fn feeder(overlay: &Overlay, out: &Outbox) -> Option<PeerId> {
    overlay.usable(out.me().site).get(overlay.place().checked_sub(1)? / 2).copied()
}

/// The peers whose feeder this one is.
pub fn fed(overlay: &Overlay, out: &Outbox) -> Vec<PeerId> {
    overlay.usable(out.me().site).iter().copied().skip(2 * overlay.place() + 1).take(2).collect()
}

#[derive(Default)]
struct Download {
    /// Its place in the queue.
    due: Time,
    /// When it was offered, or the site last got a blob that was ahead of it.
    waiting_since: Time,
    /// When the chunks in flight will have been silent for too long.
    stalls_at: Time,
    offered: Time,
    /// When it last had a source.
    sourced: Time,
    /// Where it was offered from then.
    origin: Site,
    purpose: Purpose,
    sources: VecDeque<PeerId>,
    chunks: BTreeMap<u32, Vec<u8>>,
    in_flight: BTreeMap<u32, (PeerId, Time)>,
    /// Chunks below this have all been asked for, unless they are in `lost`.
    next: u32,
    lost: Vec<u32>,
    /// Of a large job's file: the pieces that are being fetched, each with how many chunks it has. They begin as lost.
    pieces: Option<BTreeMap<u32, u32>>,
}

/// An empty blob is one empty chunk.
fn chunk_count(blob: BlobId) -> u32 {
    blob.length.div_ceil(CHUNK_BYTES as u32).max(1)
}

fn chunk_weight(blob: BlobId) -> usize {
    (blob.length as usize).clamp(LEAST_CHUNK_BYTES, CHUNK_BYTES)
}

/// The files of several owners take turns at the places that they hold in the queue, and each owner's keep their order.
/// Of the owners' first files, the one with the fewest chunks in flight leads.
fn share_among_owners<Key>(queue: &mut Vec<(Key, &mut Download)>) {
    let owners = || queue.iter().filter_map(|(_, download)| download.purpose.owner);
    if owners().min() == owners().max() {
        return;
    }
    let is_owned = Vec::from_iter(queue.iter().map(|(_, download)| download.purpose.owner.is_some()));
    let (mut owned, others): (Vec<_>, Vec<_>) = queue.drain(..).partition(|it| it.1.purpose.owner.is_some());
    let mut ahead = BTreeMap::<_, usize>::new();
    owned.sort_by_cached_key(|(_, download)| {
        let turn = ahead.entry(download.purpose.owner).and_modify(|turn| *turn += 1).or_default();
        (*turn, download.in_flight.len())
    });
    let mut lines = [others, owned].map(Vec::into_iter);
    queue.extend(is_owned.into_iter().filter_map(|is_owned| lines[usize::from(is_owned)].next()));
}

impl Downloads {
    pub fn serve(to: PeerId, job: JobId, blob: BlobId, index: u32, bytes: &[u8], out: &mut Outbox) {
        if index < chunk_count(blob) {
            let chunk = bytes.chunks(CHUNK_BYTES).nth(index as usize).unwrap_or_default();
            out.send(to, Body::Chunk { job, blob, index, bytes: chunk.to_vec().into() });
        }
    }

    /// A chunk is passed on as soon as it has come.
    pub fn chunk(&self, job: JobId, blob: BlobId, index: u32) -> Option<&[u8]> {
        Some(self.active.get(&(job, blob))?.chunks.get(&index)?)
    }

    pub fn is_under_way(&self, job: JobId, blob: BlobId) -> bool {
        self.active.contains_key(&(job, blob))
    }

    pub fn keep_only_blocks(&mut self, is_wanted: impl Fn(&(JobId, BlobId)) -> bool) {
        self.active.retain(|key, download| download.purpose.need != Need::Task || is_wanted(key));
    }

    /// `source` has a blob that this peer wants.
    pub fn offer(&mut self, job: JobId, blob: BlobId, source: PeerId, out: &Outbox) {
        let is_put_aside = self.put_aside.contains_key(&(job, blob));
        let downloads = if is_put_aside { &mut self.put_aside } else { &mut self.active };
        let download = downloads.entry((job, blob)).or_insert_with(|| Download::new(source.site, out));
        if source != out.me() && !download.sources.contains(&source) {
            download.sources.truncate(MOST_SOURCES - 1);
            download.sources.push_back(source);
        }
    }

    /// For a large job's file, of which nothing is fetched but what is asked for so.
    pub fn fetch_pieces(&mut self, job: JobId, blob: BlobId, wanted: impl FnOnce() -> Vec<(u32, u32)>) {
        let Some(download) = self.active.get_mut(&(job, blob)).or(self.put_aside.get_mut(&(job, blob)))
        else {
            return;
        };
        let pieces = download.pieces.get_or_insert_default();
        download.next = u32::MAX;
        for (number, count) in wanted() {
            if pieces.insert(number, count).is_none() {
                download.lost.splice(..0, (0..count).rev().map(|chunk| number * CHUNKS_PER_PIECE + chunk));
            }
        }
    }

    pub fn awaits_piece(&self, job: JobId, blob: BlobId, number: u32) -> bool {
        self.active
            .get(&(job, blob))
            .is_some_and(|it| it.pieces.as_ref().is_some_and(|it| it.contains_key(&number)))
    }

    /// It has come another way.
    pub fn drop_piece(&mut self, job: JobId, blob: BlobId, number: u32) {
        let Some(download) = self.active.get_mut(&(job, blob)) else { return };
        if download.pieces.as_mut().is_some_and(|pieces| pieces.remove(&number).is_some()) {
            let is_other = |index: &u32| index / CHUNKS_PER_PIECE != number;
            download.lost.retain(is_other);
            download.chunks.retain(|index, _| is_other(index));
            download.in_flight.retain(|index, _| is_other(index));
        }
    }

    /// Of all that have offered it.
    pub fn only_site_with(&self, job: JobId, blob: BlobId) -> Option<Site> {
        let Download { sources, origin, .. } = self.active.get(&(job, blob))?;
        sources.iter().all(|source| source.site == *origin).then_some(*origin)
    }

    pub fn has_source(&self, job: JobId, blob: BlobId) -> bool {
        self.active.get(&(job, blob)).is_some_and(|download| !download.sources.is_empty())
    }

    pub fn rank(&mut self, job: JobId, blob: BlobId, purpose: Purpose, out: &Outbox) {
        let key = (job, blob);
        let Some(mut download) = self.active.remove(&key).or_else(|| self.put_aside.remove(&key)) else {
            return;
        };
        download.purpose = purpose;
        download.due = download.place(job, blob, out);
        let is_put_aside = purpose.need == Need::Copy
            && download.in_flight.is_empty()
            && self.active.len() >= MOST_ACTIVE_DOWNLOADS;
        if is_put_aside { &mut self.put_aside } else { &mut self.active }.insert(key, download);
    }

    pub fn cancel(&mut self, job: JobId, blob: BlobId) {
        self.active.remove(&(job, blob));
        self.put_aside.remove(&(job, blob));
    }

    pub fn keep_only(&mut self, job: JobId, blobs: [Option<BlobId>; 2]) {
        let first = (job, BlobId { digest: Digest([0; 16]), length: 0 });
        let own = self.active.range(first..).take_while(|((other, _), _)| *other == job);
        let idle =
            own.filter(|((_, blob), it)| !blobs.contains(&Some(*blob)) && it.purpose.need != Need::Task);
        for key in Vec::from_iter(idle.map(|(&key, _)| key)) {
            self.active.remove(&key);
        }
    }

    /// Returns the blob once it is whole and matches its digest, or the chunk's piece once that is whole.
    pub fn on_chunk(
        &mut self,
        job: JobId,
        blob: BlobId,
        index: u32,
        bytes: Vec<u8>,
        out: &mut Outbox,
    ) -> Option<Bytes> {
        let download = self.active.get_mut(&(job, blob)).filter(|download| download.awaits(index))?;
        let number = index / CHUNKS_PER_PIECE;
        if bytes.len() <= CHUNK_BYTES || number == MANIFEST_PIECE {
            download.stalls_at = out.timer(out.timing.retry());
            let asked = download.in_flight.remove(&index);
            if asked.is_some_and(|(source, _)| Some(source) == self.feeder) {
                self.fed = out.now();
            }
            download.lost.retain(|&lost| lost != index);
            download.chunks.insert(index, bytes);
        }
        if let Some(pieces) = &mut download.pieces {
            let all = number * CHUNKS_PER_PIECE..=number * CHUNKS_PER_PIECE + (pieces[&number] - 1);
            let is_whole = all.clone().all(|index| download.chunks.contains_key(&index));
            is_whole.then(|| pieces.remove(&number))?;
            return Some(
                Vec::from_iter(download.chunks.extract_if(all, |_, _| true).map(|it| it.1)).concat().into(),
            );
        }
        let ends_early = is_planted(Flaw::BlocksEndEarly)
            && download.purpose.need == Need::Task
            && index + 1 == chunk_count(blob);
        if download.chunks.len() < chunk_count(blob) as usize && !ends_early {
            return None;
        }
        let done = self.active.remove(&(job, blob))?;
        let behind = self.active.values_mut().filter(|other| other.due >= done.due);
        behind.for_each(|other| other.waiting_since = out.now());
        let whole: Bytes = done.chunks.into_values().collect::<Vec<_>>().concat().into();
        (BlobId::of(&whole) == blob || ends_early).then_some(whole)
    }

    /// None begins that `must_wait` for memory, or for a use.
    pub fn advance(&mut self, must_wait: impl Fn(Purpose) -> bool, overlay: &Overlay, out: &mut Outbox) {
        self.give_up_on_slow_sources(out);
        self.take_up_more();
        // An upload that broke off would keep its chunks for ever.
        self.active.retain(|_, download| {
            if !download.sources.is_empty() {
                download.sourced = out.now();
            }
            out.since(download.sourced) < out.timing.abandoned()
        });
        self.feeder = feeder(overlay, out);
        let mut in_flight = BTreeMap::<Site, usize>::new();
        for (&(_, blob), download) in &self.active {
            for (source, _) in download.in_flight.values() {
                *in_flight.entry(source.site).or_default() += chunk_weight(blob);
            }
        }
        for download in self.active.values_mut().filter(|download| download.purpose.need == Need::Nobody) {
            (download.offered, download.waiting_since) = (out.now(), out.now());
        }
        let mut queue: Vec<_> = self.active.iter_mut().collect();
        queue.retain(|(_, download)| download.next > 0 || !must_wait(download.purpose));
        queue.sort_by_key(|(_, download)| (download.purpose.need, download.due));
        share_among_owners(&mut queue);
        for (&(job, blob), download) in queue {
            let Some(source) = download.source(blob, self.fed, overlay, out) else { continue };
            let (abroad, bytes) = (out.is_abroad(source), in_flight.entry(source.site).or_default());
            while *bytes < if abroad { IN_FLIGHT_ABROAD } else { download.window_at_home(overlay) }
                && let Some(index) = download.next_chunk(blob)
            {
                *bytes += chunk_weight(blob);
                if download.in_flight.is_empty() {
                    download.stalls_at = out.timer(out.timing.retry());
                }
                download.in_flight.insert(index, (source, out.timer(out.timing.chunk_timeout())));
                out.send(source, Body::WantChunk { job, blob, index });
            }
        }
    }

    /// One that has lost all its sources may never end, so it takes no room.
    fn take_up_more(&mut self) {
        let moving = self.active.values().filter(|download| !download.sources.is_empty()).count();
        let more = std::iter::from_fn(|| self.put_aside.pop_first())
            .take(MOST_ACTIVE_DOWNLOADS.saturating_sub(moving));
        self.active.extend(more);
    }

    /// A source that is dropped comes back with its next offer, if it is alive. A batch's files share their
    /// sources, so what one download has learnt spares the others the wait.
    fn give_up_on_slow_sources(&mut self, out: &mut Outbox) {
        let slow: BTreeSet<PeerId> =
            self.active.values().flat_map(|download| download.slow_sources(out)).collect();
        for source in slow {
            for download in self.active.values_mut() {
                if download.sources.len() > 1 || download.slow_sources(out).contains(&source) {
                    download.drop_source(source);
                }
            }
        }
    }
}

impl Download {
    fn new(origin: Site, out: &Outbox) -> Self {
        let now = out.now();
        Self { due: now, waiting_since: now, stalls_at: now, offered: now, origin, ..Self::default() }
    }

    /// A small blob overtakes a large one, but a stream of them does not starve it. Those that another site takes
    /// first come in the opposite order, so that a site which runs out of its own begins with the other's last.
    fn place(&self, job: JobId, blob: BlobId, out: &Outbox) -> Time {
        let (me, sites) = (out.me().site, u32::from(out.config().sites));
        let turn = (u32::from(me) + sites - u32::from(self.origin)) % sites;
        let (time, batch) = (out.timing.transfer(blob.length), out.timing.second_crossing());
        match self.purpose.solved_in.filter(|&site| site != self.origin) {
            _ if turn == 0 => self.offered + time,
            site if site == Some(me) || chunk_count(blob) == 1 => self.offered + time - batch,
            None if turn == 1 + u32::from(job.0[5]) % (sites - 1) => self.offered + time,
            _ => self.offered + batch.saturating_sub(time).max(time),
        }
    }

    /// Another source at home is cheap to try. Across a slow link, asking again would lengthen a queue.
    fn slow_sources(&self, out: &mut Outbox) -> Vec<PeerId> {
        let is_slow = |&&(source, deadline): &&(PeerId, Time)| {
            let has_stand_in = self.sources.iter().any(|&other| other != source && !out.is_abroad(other));
            out.is_due(deadline) || (has_stand_in && out.is_due(self.stalls_at))
        };
        self.in_flight.values().filter(is_slow).map(|&(source, _)| source).collect()
    }

    fn drop_source(&mut self, source: PeerId) {
        self.sources.retain(|&other| other != source);
        let owed = self.in_flight.extract_if(.., |_, &mut (asked, _)| asked == source);
        self.lost.extend(owed.map(|(index, _)| index));
    }

    fn source(&self, blob: BlobId, fed: Time, overlay: &Overlay, out: &mut Outbox) -> Option<PeerId> {
        let first = *self.sources.front()?;
        if self.purpose.need == Need::Task {
            return Some(first);
        }
        let at_once = overlay.place() == 0 || chunk_count(blob) == 1;
        let at_home: Vec<_> = self.sources.iter().copied().filter(|&source| !out.is_abroad(source)).collect();
        // The first to offer a large file is likely to be its planner. It offers it to the top of the tree, and any other blob climbs there.
        let (is_large, is_crossing) = (self.pieces.is_some(), self.purpose.is_crossing);
        if let Some(&any) = if is_large { at_home.last() } else { at_home.first() } {
            let is_below = |peer| !is_large && overlay.is_linked(peer) && !overlay.is_parent(peer, out);
            let on_its_way =
                at_home.iter().copied().find(|&peer| Some(peer) == feeder(overlay, out) || is_below(peer));
            let wait =
                if is_crossing { out.timing.crossing_head_start() } else { out.timing.feeder_head_start() };
            let is_overdue = |out: &mut Outbox| out.is_due(self.offered.max(fed) + wait);
            return match on_its_way {
                _ if at_once || !matches!(self.purpose.need, Need::Work | Need::Draft) => Some(any),
                None => is_overdue(out).then_some(any),
                source => source,
            };
        }
        // If the first gateway has died, the second alone should take its place.
        let turn = out.timing.feeder_head_start() * overlay.place().saturating_sub(1).min(GATEWAYS) as u32;
        let head_start = out.timing.gateway_head_start() + turn + out.timing.transfer(blob.length);
        let may_cross = at_once || out.is_due(self.waiting_since.max(fed) + head_start);
        // The site that offered it first is likely to have the rest of a batch to send.
        let third_site = self.sources.iter().copied().find(|source| source.site != first.site);
        may_cross.then_some(third_site.unwrap_or(first))
    }

    /// A large job's gateways are its next deputies. With the smallest window a level of the tree takes it most of a minute.
    fn window_at_home(&self, overlay: &Overlay) -> usize {
        let is_large = self.pieces.is_some();
        match self.purpose.need {
            Need::Work if is_large && overlay.place() < GATEWAYS => IN_FLIGHT_ABROAD,
            Need::Work if is_large && !self.purpose.is_crossing => IN_FLIGHT_AT_HOME,
            Need::Work | Need::Draft if overlay.place() > 0 => IN_FLIGHT_DOWN_THE_TREE,
            _ => IN_FLIGHT_AT_HOME,
        }
    }

    fn awaits(&self, index: u32) -> bool {
        let count =
            |pieces: &BTreeMap<u32, u32>| pieces.get(&(index / CHUNKS_PER_PIECE)).map_or(0, |&count| count);
        self.pieces.as_ref().map_or(index < self.next, |pieces| index % CHUNKS_PER_PIECE < count(pieces))
    }

    fn next_chunk(&mut self, blob: BlobId) -> Option<u32> {
        self.lost.pop().or_else(|| {
            (self.next < chunk_count(blob)).then(|| {
                self.next += 1;
                self.next - 1
            })
        })
    }
}

#[cfg(test)]
mod tests;
