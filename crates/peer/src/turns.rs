//! Queues in which nobody waits for anyone with another key.

use crate::lock;
use std::collections::HashMap;
use std::hash::Hash;
use std::sync::{Arc, Mutex, Weak};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

pub type Turn = OwnedSemaphorePermit;

pub struct Turns<Key> {
    each: usize,
    queues: Mutex<HashMap<Key, Weak<Semaphore>>>,
}

impl<Key: Eq + Hash> Turns<Key> {
    /// So many for each key.
    pub fn new(each: usize) -> Self {
        Self { each, queues: Mutex::default() }
    }

    pub async fn wait(&self, key: Key) -> Turn {
        self.queue(key).acquire_owned().await.expect("it is never closed")
    }

    pub fn at_once(&self, key: Key) -> Option<Turn> {
        self.queue(key).try_acquire_owned().ok()
    }

    fn queue(&self, key: Key) -> Arc<Semaphore> {
        let mut queues = lock(&self.queues);
        queues.get(&key).and_then(Weak::upgrade).unwrap_or_else(|| {
            let queue = Arc::new(Semaphore::new(self.each));
            queues.retain(|_, queue| queue.strong_count() > 0);
            queues.insert(key, Arc::downgrade(&queue));
            queue
        })
    }
}
