//! The reads that the host has yet to answer. One that fails is tried again, since an error is not absence.

use crate::{Key, Time};
use std::collections::BTreeMap;

#[derive(Default)]
pub struct Reads {
    under_way: usize,
    failed: BTreeMap<Key, Failed>,
}

struct Failed {
    error: String,
    /// `None` while it is being tried again.
    retry_at: Option<Time>,
}

impl Reads {
    pub fn begin(&mut self) {
        self.under_way += 1;
    }

    pub fn succeed(&mut self, key: Key) {
        self.under_way = self.under_way.saturating_sub(1);
        self.failed.remove(&key);
    }

    /// Returns whether it is the first in a row.
    pub fn fail(&mut self, key: Key, error: String, retry_at: Time) -> bool {
        self.under_way = self.under_way.saturating_sub(1);
        self.failed.insert(key, Failed { error, retry_at: Some(retry_at) }).is_none()
    }

    /// Those to try again now.
    pub fn take_due(&mut self, now: Time) -> Vec<Key> {
        let take = |(&key, failed): (_, &mut Failed)| failed.retry_at.take_if(|at| *at <= now).map(|_| key);
        self.failed.iter_mut().filter_map(take).collect()
    }

    pub fn are_under_way(&self) -> bool {
        self.under_way > 0
    }

    /// Until that very key has been read.
    pub fn error(&self) -> Option<&str> {
        self.failed.values().next().map(|failed| &failed.error[..])
    }
}
