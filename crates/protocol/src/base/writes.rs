//! The writes that the host has yet to confirm, and what they say of the disk.

use crate::{Key, Time, Timing, WriteId};
use std::collections::BTreeMap;

const STUCK: &str = "writes to the disk do not end";

#[derive(Default)]
pub struct Writes {
    /// Each with the time at which it began.
    pending: BTreeMap<WriteId, (Key, Time)>,
    last: WriteId,
    last_ended: Time,
    /// The disk's last error, until a write succeeds.
    error: Option<String>,
    is_stuck: bool,
}

impl Writes {
    pub fn begin(&mut self, key: Key, now: Time) -> WriteId {
        self.last += 1;
        self.pending.insert(self.last, (key, now));
        self.last
    }

    /// `None` if there is no such write.
    pub fn end(&mut self, id: WriteId, result: Result<(), String>, now: Time) -> Option<Key> {
        let (key, _) = self.pending.remove(&id)?;
        (self.error, self.last_ended) = (result.err(), now);
        Some(key)
    }

    /// A disk is stuck if no write ends at all, or if one never does.
    pub fn watch(&mut self, now: Time, timing: &Timing) {
        self.is_stuck = self.pending.values().next().is_some_and(|&(_, began)| {
            now >= began.max(self.last_ended) + timing.stuck_disk() || now >= began + timing.wedged()
        });
    }

    pub fn pending(&self) -> impl Iterator<Item = Key> {
        self.pending.values().map(|&(key, _)| key)
    }

    pub fn last_ended(&self) -> Time {
        self.last_ended
    }

    pub fn error(&self) -> Option<&String> {
        self.error.as_ref()
    }

    pub fn trouble(&self) -> Option<&str> {
        self.error.as_deref().or(self.is_stuck.then_some(STUCK))
    }
}
