//! The outputs since a job's last draft that its checkpoint has no room for. Each is a block of its own on the disk.
//!
//! They are stored by the planner and by the gateway that would rescue it, and read when a successor names their tasks.
//! One that is lost or damaged costs its task's time, so no failure is tried again.

use crate::base::outbox::Outbox;
use crate::base::record::{seal, unseal};
use crate::base::snapshot::NamedOutput;
use crate::base::tuning::{MOST_BLOCKS_IN_TRANSIT, MOST_KEPT_OUTPUTS, MOST_OUTPUTS_ASKED_FOR};
use crate::{BlobId, Bytes, Digest, Effect, JobId, Key, PeerId};
use search::tasks::{Name, Output};
use std::collections::{BTreeMap, BTreeSet, VecDeque};

/// A planner, and its boot.
type Asker = (PeerId, u32);

#[derive(Default)]
pub struct OutputStore {
    /// Until the job's next turn, in which they are stored or dropped.
    pub incoming: Vec<(Name, Output)>,
    /// The same for those that have been read, with who wants them.
    pub found: Vec<(Asker, NamedOutput)>,
    listing: Listing,
    stored: BTreeSet<Digest>,
    unwritten: VecDeque<(Name, Output)>,
    unwritten_bytes: usize,
    writing: usize,
    asked: BTreeMap<Digest, Asker>,
    reading: BTreeMap<Digest, Asker>,
    /// The one that they follow.
    draft: Option<BlobId>,
    is_outdated: bool,
}

#[derive(Default, PartialEq)]
enum Listing {
    #[default]
    Known,
    /// An earlier boot may have left some.
    Unknown,
    Reading,
}

fn digest(task: Name) -> Digest {
    Digest(task.to_bytes())
}

impl OutputStore {
    /// Of a job whose record is on the disk.
    pub(super) fn unlisted() -> Self {
        Self { listing: Listing::Unknown, ..Self::default() }
    }

    /// It is dropped if the disk is far behind.
    pub fn store(&mut self, task: Name, output: Output) {
        let is_new = !self.stored.contains(&digest(task)) && self.unwritten.iter().all(|it| it.0 != task);
        if is_new && self.unwritten_bytes <= MOST_KEPT_OUTPUTS {
            self.unwritten_bytes += output.len();
            self.unwritten.push_back((task, output));
        }
    }

    pub fn ask(&mut self, tasks: &[Name], asker: Asker) {
        let tasks = tasks.iter().copied().map(digest);
        let likely = tasks.filter(|task| self.listing != Listing::Known || self.stored.contains(task));
        let room = MOST_OUTPUTS_ASKED_FOR.saturating_sub(self.asked.len());
        self.asked.extend(likely.take(room).map(|task| (task, asker)));
    }

    /// A later `draft` has no use for them, and nor has a job that is searched or has ended. Returns whether it is busy.
    pub(super) fn advance(
        &mut self,
        job: JobId,
        draft: Option<BlobId>,
        is_over: bool,
        out: &mut Outbox,
    ) -> bool {
        let is_later = draft.is_some_and(|new| self.draft.replace(new).is_some_and(|old| old != new));
        if is_later || is_over {
            self.is_outdated |= self.listing != Listing::Known || !self.stored.is_empty();
            (self.listing, self.stored, self.unwritten, self.unwritten_bytes, self.asked) =
                Default::default();
        }
        // Operations on different keys keep no order.
        if self.is_outdated && self.writing == 0 {
            self.is_outdated = false;
            out.emit(Effect::Delete(Key::Blocks(job)));
        }
        if self.listing == Listing::Unknown && !self.asked.is_empty() {
            self.listing = Listing::Reading;
            out.read(Key::Blocks(job));
        }
        while !self.is_outdated
            && self.writing < MOST_BLOCKS_IN_TRANSIT
            && let Some((task, output)) = self.unwritten.pop_front()
        {
            (self.writing, self.unwritten_bytes) = (self.writing + 1, self.unwritten_bytes - output.len());
            self.stored.insert(digest(task));
            out.write(Key::Block(job, digest(task)), seal(&(task, serde_bytes::Bytes::new(&output))));
        }
        while self.listing == Listing::Known
            && self.reading.len() < MOST_BLOCKS_IN_TRANSIT
            && let Some((task, asker)) = self.asked.pop_first()
        {
            if self.stored.contains(&task) && self.reading.insert(task, asker).is_none() {
                out.read(Key::Block(job, task));
            }
        }
        self.writing > 0
    }

    pub(super) fn on_written(&mut self) {
        self.writing = self.writing.saturating_sub(1);
    }

    pub(super) fn on_read(&mut self, key: Key, bytes: Option<Bytes>) {
        if let Key::Block(_, task) = key {
            let output =
                bytes.and_then(|bytes| unseal::<NamedOutput>(&bytes)).filter(|it| digest(it.0) == task);
            self.found.extend(self.reading.remove(&task).zip(output));
        } else if self.listing == Listing::Reading {
            self.listing = Listing::Known;
            self.stored.extend(bytes.unwrap_or_default().as_chunks().0.iter().copied().map(Digest));
        }
    }
}
