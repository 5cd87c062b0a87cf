//! Runs the store off the protocol's thread: in order for one key, and side by side for different keys, so
//! that a vote never waits behind a large file. A slow disk does many syncs in about the time of one.

use super::Store;
use crate::lock;
use protocol::{Bytes, Event, JobId, Join, Key, WriteId};
use std::collections::{HashMap, HashSet, VecDeque};
use std::sync::{Arc, Mutex};
use tokio::sync::mpsc;

const MOST_BYTES: usize = 1 << 30;
/// A larger value counts only for this, so that one of any size gets in, and shuts out no record.
const MOST_BYTES_OF_A_VALUE: usize = MOST_BYTES / 3;
/// For the records of jobs. The peer's own few never wait for one, since a change of keepers waits for them.
pub const MOST_THREADS: usize = 64;
/// For their writes, while no write ends. More would only hang too, and leave none for reading.
const MOST_THREADS_IF_STUCK: usize = 4;
/// What an operation counts for beyond its value.
const OVERHEAD_BYTES: usize = 4 << 10;

pub enum Operation {
    Write(WriteId, Bytes),
    Join(Join),
    Read,
    Delete,
    Bequeath(JobId),
}

pub struct Queue {
    store: Store,
    backlog: Mutex<Backlog>,
    events: mpsc::Sender<Event>,
}

#[derive(Default)]
struct Backlog {
    /// A key is here for as long as a thread is working through it, or it waits for one.
    keys: HashMap<Key, VecDeque<Operation>>,
    /// The latest and the oldest go in turn. So a client's job passes a disk's whole refill, and none waits for good.
    waiting: VecDeque<Key>,
    is_oldest_due: bool,
    bytes: usize,
    /// Their deletion has failed, and nothing has been written there since. Each pulse repeats it.
    undeleted: HashSet<Key>,
    /// The protocol has found that no write ends, and none has since.
    is_stuck: bool,
}

impl Backlog {
    fn has_room_for(&self, operation: &Operation) -> bool {
        let would_hang = self.is_stuck && !matches!(operation, Operation::Read);
        self.keys.len() - self.waiting.len() < if would_hang { MOST_THREADS_IF_STUCK } else { MOST_THREADS }
    }
}

impl Operation {
    fn bytes(&self) -> usize {
        OVERHEAD_BYTES
            + if let Self::Write(_, value) = self { value.len().min(MOST_BYTES_OF_A_VALUE) } else { 0 }
    }

    fn is_write(&self) -> bool {
        matches!(self, Self::Write(..) | Self::Join(_))
    }
}

impl Queue {
    pub fn new(store: Store, events: mpsc::Sender<Event>) -> Arc<Self> {
        Arc::new(Self { store, backlog: Mutex::default(), events })
    }

    /// Returns the answer at once if the disk is too far behind to take the operation.
    pub fn push(self: &Arc<Self>, key: Key, operation: Operation) -> Option<Event> {
        if key == Key::Pulse {
            let undeleted = std::mem::take(&mut lock(&self.backlog).undeleted);
            undeleted.into_iter().for_each(|key| drop(self.push(key, Operation::Delete)));
        }
        let mut backlog = lock(&self.backlog);
        if backlog.bytes + operation.bytes() > MOST_BYTES {
            let error = "the disk is too far behind".into();
            match operation {
                Operation::Write(id, _) => return Some(Event::Written(id, Err(error))),
                Operation::Join(join) => return Some(Event::Joined(join.job, Err(error))),
                Operation::Read => return Some(Event::Read(key, Err(error))),
                // Nobody would repeat it, and a job has only a few.
                Operation::Delete | Operation::Bequeath(_) => {}
            }
        }
        backlog.bytes += operation.bytes();
        if operation.is_write() {
            backlog.undeleted.remove(&key);
        }
        if !backlog.keys.contains_key(&key) {
            if key.job().is_some() && !backlog.has_room_for(&operation) {
                backlog.waiting.push_back(key);
            } else {
                let queue = self.clone();
                tokio::task::spawn_blocking(move || queue.work_from(key));
            }
        }
        backlog.keys.entry(key).or_default().push_back(operation);
        None
    }

    pub fn set_stuck(&self, is_stuck: bool) {
        lock(&self.backlog).is_stuck = is_stuck;
    }

    pub fn is_empty(&self) -> bool {
        lock(&self.backlog).keys.is_empty()
    }

    fn work_from(&self, mut key: Key) {
        while let Some(operation) = self.next(&mut key) {
            let event = match operation {
                Operation::Write(id, value) => {
                    let outcome = self.store.write(key, &value);
                    self.set_stuck(false);
                    Event::Written(id, outcome.map_err(|error| format!("cannot write to the disk: {error}")))
                }
                Operation::Join(join) => Event::Joined(
                    join.job,
                    self.store.join(&join).map_err(|error| format!("cannot write to the disk: {error}")),
                ),
                Operation::Read => Event::Read(
                    key,
                    self.store.read(key).map_err(|error| format!("cannot read {key}: {error}")),
                ),
                Operation::Bequeath(heir) => {
                    self.store.bequeath(key, heir);
                    self.delete(key);
                    continue;
                }
                Operation::Delete => {
                    self.delete(key);
                    continue;
                }
            };
            let _ = self.events.blocking_send(event);
        }
    }

    fn delete(&self, key: Key) {
        if !self.store.delete(key) {
            let mut backlog = lock(&self.backlog);
            if !backlog.keys[&key].iter().any(Operation::is_write) {
                backlog.undeleted.insert(key);
            }
        }
    }

    /// Once the key has none left, it moves on to one that waits.
    fn next(&self, key: &mut Key) -> Option<Operation> {
        let mut backlog = lock(&self.backlog);
        if backlog.keys.get(key)?.is_empty() {
            backlog.keys.remove(key);
            let place = if backlog.is_oldest_due { 0 } else { backlog.waiting.len().checked_sub(1)? };
            let first = backlog.keys.get(backlog.waiting.get(place)?)?.front()?;
            if backlog.is_stuck && !backlog.has_room_for(first) {
                return None;
            }
            *key = backlog.waiting.remove(place)?;
            backlog.is_oldest_due ^= true;
        }
        let operation = backlog.keys.get_mut(key)?.pop_front()?;
        backlog.bytes -= operation.bytes();
        Some(operation)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::fs;

    #[test]
    fn a_value_as_large_as_the_queue_gets_in_and_leaves_room() {
        let _alone = crate::memory::WHOLE_PROCESS.blocking_lock();
        let large = Operation::Write(0, std::iter::repeat_n(0, MOST_BYTES).collect());
        assert!(large.bytes() + Operation::Read.bytes() <= MOST_BYTES);
    }

    #[test]
    fn a_stream_of_later_keys_starves_no_earlier_one_and_waits_for_no_backlog() {
        let (folder, (events, _heard)) = (tempfile::tempdir().unwrap(), mpsc::channel(8));
        let queue = Queue::new(Store::open(folder.path(), "ours").unwrap().0, events);
        let job = |number: u8| protocol::Digest([number; 16]);
        // Every thread is taken, and this one plays the first.
        let taken = (0..MOST_THREADS as u8).map(|number| (Key::Plan(job(number)), VecDeque::new()));
        lock(&queue.backlog).keys.extend(taken);
        (0..100).for_each(|number| drop(queue.push(Key::File(job(number)), Operation::Read)));
        let (mut key, mut done) = (Key::Plan(job(0)), Vec::new());
        for number in 0..4 {
            queue.push(Key::Ledgers(job(number)), Operation::Read);
            queue.next(&mut key).unwrap();
            done.push(key);
        }
        assert!(done.contains(&Key::File(job(0))) && done.contains(&Key::Ledgers(job(0))), "{done:?}");
    }

    #[tokio::test]
    async fn a_deletion_that_failed_is_repeated_unless_the_record_is_written_again() {
        let (folder, (events, _heard)) = (tempfile::tempdir().unwrap(), mpsc::channel(8));
        let queue = Queue::new(Store::open(folder.path(), "ours").unwrap().0, events);
        let run = async |key, operation| {
            queue.push(key, operation);
            while !queue.is_empty() {
                tokio::task::yield_now().await;
            }
        };
        let (forgotten, rewritten) = (Key::Filled, Key::Roster);
        let path = |key: Key| folder.path().join(key.to_string());
        for key in [forgotten, rewritten] {
            // No file can be deleted where a folder is.
            fs::create_dir(path(key)).unwrap();
            run(key, Operation::Delete).await;
            fs::remove_dir(path(key)).unwrap();
            fs::write(path(key), "old").unwrap();
        }
        for key in [rewritten, Key::Pulse] {
            run(key, Operation::Write(0, Bytes::default())).await;
        }
        assert_eq!([forgotten, rewritten].map(|key| path(key).exists()), [false, true]);
    }
}
