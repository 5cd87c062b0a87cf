//! Queues in which nobody waits for anyone with another key.

use crate::lock;
use std::collections::HashMap;
use std::hash::Hash;
use std::sync::{Arc, Mutex, Weak};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

pub type Turn = OwnedSemaphorePermit;

pub struct Turns<Key> {
    each: u32,
    queues: Mutex<HashMap<Key, Weak<Semaphore>>>,
}

impl<Key: Eq + Hash> Turns<Key> {
    /// So many for each key.
    pub fn new(each: u32) -> Self {
        Self { each, queues: Mutex::default() }
    }

    pub async fn wait(&self, key: Key) -> Turn {
        self.wait_for(key, 1).await
    }

    /// For work that counts as so many. If that is more than there are, it goes alone.
    pub async fn wait_for(&self, key: Key, weight: u64) -> Turn {
        let weight = weight.min(self.each.into()) as u32;
        self.queue(key).acquire_many_owned(weight).await.expect("it is never closed")
    }

    pub fn at_once(&self, key: Key) -> Option<Turn> {
        self.queue(key).try_acquire_owned().ok()
    }

    fn queue(&self, key: Key) -> Arc<Semaphore> {
        let mut queues = lock(&self.queues);
        queues.get(&key).and_then(Weak::upgrade).unwrap_or_else(|| {
            let queue = Arc::new(Semaphore::new(self.each as usize));
            queues.retain(|_, queue| queue.strong_count() > 0);
            queues.insert(key, Arc::downgrade(&queue));
            queue
        })
    }
}
