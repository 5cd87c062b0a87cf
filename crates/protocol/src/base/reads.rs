//! The reads that the host has yet to answer. One that fails is tried again, since an error is not absence.

use crate::{Key, Time, Timing};
use std::collections::BTreeMap;

const STUCK: &str = "a read from the disk does not end";

#[derive(Default)]
pub struct Reads {
    /// When each began. Those of one key end in that order.
    under_way: BTreeMap<Key, Vec<Time>>,
    is_stuck: bool,
    failed: BTreeMap<Key, Failed>,
}

struct Failed {
    error: String,
    /// `None` while it is being tried again.
    retry_at: Option<Time>,
}

impl Reads {
    pub fn begin(&mut self, key: Key, now: Time) {
        self.under_way.entry(key).or_default().push(now);
    }

    fn end(&mut self, key: Key) {
        match self.under_way.get_mut(&key) {
            Some(began) if began.len() > 1 => _ = began.remove(0),
            _ => _ = self.under_way.remove(&key),
        }
    }

    /// Returns the trouble, if it is new.
    pub fn watch(&mut self, now: Time, timing: &Timing) -> Option<&'static str> {
        let is_stuck = self.under_way.values().any(|began| now >= began[0] + timing.wedged());
        (!std::mem::replace(&mut self.is_stuck, is_stuck) && is_stuck).then_some(STUCK)
    }

    pub fn succeed(&mut self, key: Key) {
        self.end(key);
        self.failed.remove(&key);
    }

    /// Returns whether it is the first in a row.
    pub fn fail(&mut self, key: Key, error: String, retry_at: Time) -> bool {
        self.end(key);
        self.failed.insert(key, Failed { error, retry_at: Some(retry_at) }).is_none()
    }

    /// Those to try again now.
    pub fn take_due(&mut self, now: Time) -> Vec<Key> {
        let take = |(&key, failed): (_, &mut Failed)| failed.retry_at.take_if(|at| *at <= now).map(|_| key);
        self.failed.iter_mut().filter_map(take).collect()
    }

    pub fn are_under_way(&self) -> bool {
        !self.under_way.is_empty()
    }

    /// Until that very key has been read.
    pub fn error(&self) -> Option<&str> {
        self.failed.values().next().map(|failed| &failed.error[..]).or(self.is_stuck.then_some(STUCK))
    }
}
