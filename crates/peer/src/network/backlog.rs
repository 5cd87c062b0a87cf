//! The memory that long messages take until they are sent. They hold trees or ledgers, and whoever lacks one asks again.

use crate::lock;
use protocol::Bytes;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, Weak};

/// A piece of a file is shorter, and its receiver sets the pace.
const LONG_BYTES: usize = 256 << 10;

pub struct Backlog {
    pub limit: AtomicU64,
    /// One that goes to many peers is held once.
    waiting: Mutex<Vec<Weak<Bytes>>>,
}

impl Backlog {
    pub fn new() -> Self {
        Self { limit: u64::MAX.into(), waiting: Mutex::default() }
    }

    /// Returns what to hold until the message is sent, or `None` if there is no room. One alone may be of any size.
    pub fn admit(&self, message: &Bytes) -> Option<Option<Arc<Bytes>>> {
        if message.len() < LONG_BYTES {
            return Some(None);
        }
        let mut waiting = lock(&self.waiting);
        waiting.retain(|other| other.strong_count() > 0);
        let others = Vec::from_iter(waiting.iter().filter_map(Weak::upgrade));
        if let Some(same) = others.iter().find(|other| other.as_ptr() == message.as_ptr()) {
            return Some(Some(same.clone()));
        }
        let taken: usize = others.iter().map(|other| other.len()).sum();
        (taken == 0 || (taken + message.len()) as u64 <= self.limit.load(Ordering::Relaxed)).then(|| {
            let held = Arc::new(message.clone());
            waiting.push(Arc::downgrade(&held));
            Some(held)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_message_counts_once_and_only_until_it_is_sent() {
        let (backlog, [one, other]) = (Backlog::new(), [(); 2].map(|()| Bytes::from(vec![0; LONG_BYTES])));
        backlog.limit.store(1, Ordering::Relaxed);
        let held = [(); 2].map(|()| backlog.admit(&one).unwrap());
        assert!(backlog.admit(&other).is_none());
        drop(held);
        assert!(backlog.admit(&other).is_some());
    }
}
