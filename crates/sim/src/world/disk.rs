//! One machine's disk: what is synced, what is on its way, and the ways in which both are lost.

use crate::dice::Dice;
use protocol::{
    BlobId, Bytes, Digest, Event, Expected, JobId, Join, Joined, Key, Manifest, Time, WriteId, is_intact,
};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

/// How many writes a disk can be rolled back by.
const UNDO_DEPTH: usize = 64;

const FAILURE: &str = "input/output error";
const FULL: &str = "no space left on device";

pub(crate) enum Operation {
    Write(WriteId, Bytes),
    Join(Join),
    Read,
    Delete,
    Bequeath(JobId),
}

pub(super) fn is_synced(event: &Event) -> bool {
    matches!(event, Event::Written(_, Ok(())) | Event::Joined(_, Ok(Joined::Whole)))
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Damage {
    /// Unsynced writes are lost, and nothing else.
    None,
    /// Records are cut short, end in zeros, or have a bit flipped.
    Torn,
    /// One or two records are torn so, or cannot be read at all.
    Rotten,
    /// An older image of the disk returns, as from a snapshot.
    RolledBack,
    /// The same from a copy of the files, which the host can tell.
    Restored,
    Wiped,
}

#[derive(Default)]
pub(crate) struct Disk {
    synced: BTreeMap<Key, Bytes>,
    /// Each key's operations in order, with the time at which each completes.
    pending: BTreeMap<Key, VecDeque<(Time, Operation)>>,
    undo: VecDeque<(Key, Option<Bytes>)>,
    pub full_until: Time,
    /// Set if it is nearly full: the longest record that still fits.
    pub room: Option<usize>,
    /// Set if it is small: the most that it holds in all.
    pub capacity: Option<usize>,
    pub unreadable_until: Time,
    /// Of its reads and writes. A write that fails may still have happened.
    pub failing_percent: u32,
    /// Set if it is slow: the most that a write takes on top of the usual.
    pub delay: Duration,
    /// A key, and the time before which no operation on it ends.
    pub stalled: Option<(Key, Time)>,
    /// No write ends meanwhile, nor anything that comes after one on its key.
    pub is_hung: bool,
    /// The operations that were due, and hang.
    pub held: Vec<Key>,
}

impl Disk {
    pub fn get(&self, key: Key) -> Option<&Bytes> {
        self.synced.get(&key)
    }

    /// Returns the keys that are amiss, by their lengths alone.
    pub fn look(&self, expected: &[Expected], now: Time) -> Vec<Key> {
        let is_there = |&(key, blob): &Expected| {
            self.get(key)
                .is_some_and(|it| blob.map_or(!it.is_empty(), |blob| blob.length as usize == it.len()))
        };
        expected
            .iter()
            .filter(|it| now < self.unreadable_until || !is_there(it))
            .map(|&(key, _)| key)
            .collect()
    }

    pub fn read_back(&self, expected: &[Expected], now: Time) -> Vec<Key> {
        let is_sound = |&(key, blob): &Expected| {
            self.get(key).is_some_and(|it| blob.map_or_else(|| is_intact(it), |blob| blob == BlobId::of(it)))
        };
        expected.iter().filter(|it| now < self.unreadable_until || !is_sound(it)).map(|it| it.0).collect()
    }

    pub fn orphans(&self) -> Vec<JobId> {
        let jobs = BTreeSet::from_iter(self.synced.keys().filter_map(|key| key.job()));
        jobs.into_iter().filter(|&job| self.get(Key::Job(job)).is_none_or(|it| !is_intact(it))).collect()
    }

    pub fn bytes(&self) -> usize {
        self.synced.values().map(|bytes| bytes.len()).sum()
    }

    pub fn image(&self) -> impl Iterator<Item = (Key, Bytes)> {
        self.synced.iter().map(|(&key, bytes)| (key, bytes.clone()))
    }

    pub fn operations_pending(&self, key: Key) -> usize {
        self.pending.get(&key).map_or(0, VecDeque::len)
    }

    /// Returns when to call [`Disk::complete`]. Only operations on one key keep their order.
    pub fn begin(&mut self, key: Key, operation: Operation, now: Time, latency: Duration) -> Time {
        let now =
            self.stalled.filter(|&(stalled, _)| stalled == key).map_or(now, |(_, until)| until.max(now));
        let queue = self.pending.entry(key).or_default();
        let done = queue.back().map_or(now, |(last, _)| now.max(*last)) + latency;
        queue.push_back((done, operation));
        done
    }

    /// Whether the key's next operation, which is due, must wait for the disk to be mended.
    pub fn holds_back(&mut self, key: Key) -> bool {
        let next = self.pending.get(&key).and_then(VecDeque::front);
        let hangs = self.is_hung && matches!(next, Some((_, Operation::Write(..) | Operation::Join(_))));
        self.held.extend(hangs.then_some(key));
        hangs
    }

    /// Returns the answer, and whether a write has happened all the same.
    pub fn fail(&mut self, key: Key, now: Time, dice: &mut Dice) -> Option<(Event, bool)> {
        let queue = self.pending.get_mut(&key)?;
        let (event, lands) = match queue.front()?.1 {
            Operation::Write(id, _) => (Event::Written(id, Err(FAILURE.into())), dice.percent(50)),
            Operation::Join(Join { job, .. }) => (Event::Joined(job, Err(FAILURE.into())), dice.percent(50)),
            Operation::Read => (Event::Read(key, Err(FAILURE.into())), false),
            Operation::Delete | Operation::Bequeath(_) => return None,
        };
        if !lands {
            queue.pop_front();
        }
        Some((event, lands && self.complete(key, now).is_some_and(|event| is_synced(&event))))
    }

    pub fn complete(&mut self, key: Key, now: Time) -> Option<Event> {
        match self.pending.get_mut(&key)?.pop_front()?.1 {
            Operation::Write(id, bytes) if self.lacks_room(&bytes, now) => {
                Some(Event::Written(id, Err(FULL.into())))
            }
            Operation::Join(join) => {
                let mut file = Vec::new();
                let joined =
                    join.run(|key| self.read(key).filter(|_| now >= self.unreadable_until), &mut file);
                let joined = joined.ok().filter(|_| !self.lacks_room(&file, now)).ok_or(FULL.into());
                if joined == Ok(Joined::Whole) {
                    self.replace(key, Some(file.into()));
                }
                Some(Event::Joined(join.job, joined))
            }
            Operation::Write(id, bytes) => {
                self.replace(key, Some(bytes));
                Some(Event::Written(id, Ok(())))
            }
            Operation::Read if now < self.unreadable_until => Some(Event::Read(key, Err(FAILURE.into()))),
            Operation::Read => Some(Event::Read(key, Ok(self.read(key)))),
            Operation::Delete if key.is_folder() => {
                Vec::from_iter(self.blocks(key)).into_iter().for_each(|(block, _)| self.replace(block, None));
                None
            }
            Operation::Bequeath(heir) => {
                if self.get(Key::File(heir)).is_none() {
                    self.replace(Key::File(heir), self.get(key).cloned());
                }
                self.replace(key, None);
                None
            }
            Operation::Delete => {
                self.replace(key, None);
                None
            }
        }
    }

    fn lacks_room(&self, bytes: &[u8], now: Time) -> bool {
        now < self.full_until || self.room.is_some_and(|room| bytes.len() > room) || bytes.len() > self.free()
    }

    fn free(&self) -> usize {
        self.capacity.map_or(usize::MAX, |capacity| capacity.saturating_sub(self.bytes()))
    }

    fn read(&self, key: Key) -> Option<Bytes> {
        match key {
            _ if key.is_folder() => Some(self.blocks(key).flat_map(|(_, digest)| digest.0).collect()),
            Key::Room(_) => Some((self.free() as u64).to_le_bytes().into()),
            Key::Manifest(job) => Some(Manifest::of_bytes(self.get(Key::File(job))?).encode()),
            Key::Span(job, offset, length) => {
                Some(self.get(Key::File(job))?.get(offset as usize..)?.get(..length as usize)?.into())
            }
            _ => self.get(key).cloned(),
        }
    }

    fn blocks(&self, all: Key) -> impl Iterator<Item = (Key, Digest)> {
        self.synced.keys().filter_map(move |&key| Some((key, key.in_folder().filter(|it| it.0 == all)?.1)))
    }

    /// The power goes. A write that had begun may or may not have reached the disk. Returns those that did.
    pub fn cut_power(&mut self, now: Time, dice: &mut Dice) -> Vec<Key> {
        let mut landed: Vec<Key> = self.pending.keys().copied().collect();
        landed.retain(|&key| {
            dice.percent(30) && self.complete(key, now).is_some_and(|event| is_synced(&event))
        });
        self.pending.clear();
        self.held.clear();
        landed
    }

    pub fn damage(&mut self, damage: Damage, dice: &mut Dice) {
        match damage {
            Damage::None => {}
            Damage::Wiped => self.synced.clear(),
            Damage::Torn => {
                for bytes in self.synced.values_mut().filter(|bytes| !bytes.is_empty()) {
                    if dice.percent(40) {
                        *bytes = tear(bytes, dice);
                    }
                }
            }
            Damage::Rotten => {
                for _ in 0..dice.within(1..=2) {
                    let read_at_boot =
                        self.image().filter(|(key, bytes)| key.is_read_at_boot() && !bytes.is_empty());
                    let Some((key, bytes)) = dice.one_of(read_at_boot) else { return };
                    self.set(key, Some(if dice.percent(25) { Bytes::default() } else { tear(&bytes, dice) }));
                }
            }
            Damage::Restored => {
                self.damage(Damage::RolledBack, dice);
                self.set(Key::Copied, Some(Bytes::default()));
            }
            Damage::RolledBack => {
                let kept = dice.within(0..=self.undo.len());
                for (key, old) in self.undo.split_off(kept).into_iter().rev() {
                    self.set(key, old);
                }
            }
        }
    }

    fn replace(&mut self, key: Key, bytes: Option<Bytes>) {
        let old = self.set(key, bytes);
        // It would crowd out the writes that matter.
        if key == Key::Pulse {
            return;
        }
        if self.undo.len() == UNDO_DEPTH {
            self.undo.pop_front();
        }
        // Large checkpoints are not kept, or a simulated fleet of thousands would not fit in memory.
        if old.as_ref().is_none_or(|old| old.len() < 4096) {
            self.undo.push_back((key, old));
        }
    }

    pub fn set(&mut self, key: Key, bytes: Option<Bytes>) -> Option<Bytes> {
        match bytes {
            Some(bytes) => self.synced.insert(key, bytes),
            None => self.synced.remove(&key),
        }
    }
}

fn tear(bytes: &[u8], dice: &mut Dice) -> Bytes {
    let (mut torn, at) = (bytes.to_vec(), dice.below(bytes.len()));
    match dice.below(4) {
        0 => torn.truncate(at),
        1 => torn[at..].fill(0),
        2 => torn[at] ^= 1 << dice.below(8),
        // What changes from one version of a record to the next lies near its end.
        _ => torn[bytes.len() - 1 - at % 40] ^= 1 << dice.below(3),
    }
    torn.into()
}
