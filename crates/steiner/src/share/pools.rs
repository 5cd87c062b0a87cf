//! A pool of threads, and the fleet that its threads can reach.

use rayon::{ThreadPool, ThreadPoolBuildError, ThreadPoolBuilder};
use search::WORKER_STACK_BYTES;
use search::tasks::{Board, Runner};
use std::cell::OnceCell;
use std::sync::Arc;

pub(crate) fn pool(threads: usize) -> Result<ThreadPool, ThreadPoolBuildError> {
    builder(threads).build()
}

/// The way from a pool's threads to other machines.
#[derive(Clone)]
pub(crate) struct Fleet {
    pub board: Arc<Board>,
    /// About how many of their threads would take tasks.
    pub helpers: usize,
    /// For every kind of task.
    pub runner: Runner,
}

thread_local!(pub(super) static FLEET: OnceCell<Fleet> = const { OnceCell::new() });

/// That of this thread's pool. Pools within it have none.
pub(crate) fn fleet() -> Option<Fleet> {
    FLEET.with(|own| own.get().cloned())
}

pub(super) fn builder(threads: usize) -> ThreadPoolBuilder {
    ThreadPoolBuilder::new().num_threads(threads.max(1)).stack_size(WORKER_STACK_BYTES)
}
