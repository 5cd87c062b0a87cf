//! The writes that the host has yet to confirm, and what they say of the disk.

use crate::{Key, Time, Timing, WriteId};
use std::collections::{BTreeMap, BTreeSet};

const STUCK: &str = "writes to the disk do not end";

#[derive(Default)]
pub struct Writes {
    /// Each with the time at which it began.
    pending: BTreeMap<WriteId, (Key, Time)>,
    last: WriteId,
    last_ended: Time,
    /// The disk's last error, until a write succeeds.
    error: Option<String>,
    /// The records that the disk has refused and that are still being tried, each with when it last did. A disk that is
    /// nearly full takes every small write.
    refused: BTreeMap<Key, Time>,
    /// What is wrong, and since when.
    trouble: Option<(String, Time)>,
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
        let (key, began) = self.pending.remove(&id)?;
        (self.error, self.last_ended) = (result.err(), now);
        if let Some(error) = &self.error {
            self.refused.insert(key, now);
            self.trouble = Some((error.clone(), self.trouble_since().unwrap_or(began)));
        } else {
            self.refused.remove(&key);
        }
        Some(key)
    }

    /// A disk is stuck if no write ends at all, or if one never does.
    pub fn watch(&mut self, now: Time, timing: &Timing) {
        let stuck_since = self.pending.values().next().and_then(|&(_, began)| {
            let last_sign = began.max(self.last_ended);
            (now >= last_sign + timing.stuck_disk() || now >= began + timing.wedged()).then_some(last_sign)
        });
        self.is_stuck = stuck_since.is_some();
        if !self.refused.is_empty() {
            let tried_again: BTreeSet<Key> = self.pending().collect();
            self.refused.retain(|key, last| now < *last + timing.silence() || tried_again.contains(key));
        }
        if self.error.is_none() && self.refused.is_empty() {
            self.trouble = stuck_since.map(|since| (STUCK.into(), self.trouble_since().unwrap_or(since)));
        }
    }

    pub fn pending(&self) -> impl Iterator<Item = Key> {
        self.pending.values().map(|&(key, _)| key)
    }

    pub fn last_ended(&self) -> Time {
        self.last_ended
    }

    pub fn trouble(&self) -> Option<&str> {
        self.trouble.as_ref().map(|(what, _)| what.as_str())
    }

    pub fn trouble_since(&self) -> Option<Time> {
        self.trouble.as_ref().map(|&(_, since)| since)
    }

    /// Whether the trouble is only with jobs' records.
    pub fn lacks_only_room(&self) -> bool {
        !self.is_stuck && !self.refused.is_empty() && self.refused.keys().all(|key| key.job().is_some())
    }
}
