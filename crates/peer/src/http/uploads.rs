//! The uploads under way, and each credential's share of the memory that they hold.
//!
//! A user may go over the share, so that a large file or a batch can use an idle peer. But once another user finds no
//! room, what is over it gives way.

use super::caller::credential;
use super::partials::Partials;
use crate::lock;
use crate::memory::Memory;
use api::{ErrorKind, Serial};
use std::collections::HashMap;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, Weak};
use tokio::sync::Notify;

#[derive(Default)]
pub struct Uploads {
    /// Oldest first.
    all: Mutex<Vec<Weak<Incoming>>>,
    pub partials: Partials,
}

#[derive(Default)]
pub struct Incoming {
    credential: Option<Serial>,
    pub bytes: AtomicU64,
    must_end: Notify,
}

impl Incoming {
    pub async fn unless_ended<T>(&self, step: impl Future<Output = T>) -> Result<T, api::Error> {
        let fault = "this user's uploads hold more than their share of the memory, which another needs";
        tokio::select! {
            outcome = step => Ok(outcome),
            () = self.must_end.notified() => Err(ErrorKind::Unavailable.because(fault)),
        }
    }
}

impl Uploads {
    /// For the user whose request is being handled. It counts until it is dropped.
    pub fn begin(&self) -> Arc<Incoming> {
        let upload = Arc::new(Incoming { credential: credential(), ..Incoming::default() });
        let mut all = lock(&self.all);
        all.retain(|upload| upload.strong_count() > 0);
        all.push(Arc::downgrade(&upload));
        upload
    }

    /// For the same, who has just found no room and will try again.
    pub fn make_room(&self, memory: &Memory) {
        self.partials.drop_idle();
        let (own, share) = (credential(), memory.share());
        let (mut held, mut over) = (HashMap::<_, u64>::new(), Vec::new());
        for upload in lock(&self.all).iter().filter_map(Weak::upgrade) {
            let bytes = held.entry(upload.credential).or_default();
            *bytes += upload.bytes.load(Ordering::Relaxed);
            over.extend((*bytes > share).then_some(upload));
        }
        // Or two large uploads would end each other for ever.
        if over.iter().all(|upload| upload.credential != own) {
            over.iter().for_each(|upload| upload.must_end.notify_one());
        }
    }
}
