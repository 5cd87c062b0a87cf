//! Presolve's threads, and the ways to share work among them.

mod background;
mod backoff;
mod growing;
mod later;
mod pools;

pub(crate) use background::Background;
pub(crate) use backoff::Backoff;
pub(crate) use growing::growing_pool;
pub(crate) use later::Later;
pub(crate) use pools::{Fleet, fleet, pool};

use pools::builder;
use rayon::ThreadPoolBuildError;
use rayon::prelude::*;
use std::cell::Cell;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::sync::{Mutex, MutexGuard, PoisonError};

use crate::tuning::{ITEMS_PER_TASK, POOL_POLL_INTERVAL};

/// Runs `task` in a pool of one thread, so that its parallel loops take no more. Its flag is set on an interruption.
pub(crate) fn alone(
    task: impl FnOnce(&AtomicBool) + Send,
    interrupted: &dyn Fn() -> bool,
) -> Result<(), ThreadPoolBuildError> {
    aside(1, task, interrupted)
}

/// The same in a pool of any size. But a task that is itself aside gets one thread, or pools would multiply.
pub(crate) fn aside(
    threads: usize,
    task: impl FnOnce(&AtomicBool) + Send,
    interrupted: &dyn Fn() -> bool,
) -> Result<(), ThreadPoolBuildError> {
    thread_local!(static IS_ASIDE: Cell<bool> = const { Cell::new(false) });
    let builder = builder(if IS_ASIDE.get() { 1 } else { threads }).start_handler(|_| IS_ASIDE.set(true));
    let (stop, (running, ended)) = (&AtomicBool::new(interrupted()), mpsc::channel::<()>());
    builder.build()?.in_place_scope(|scope| {
        scope.spawn(move |_| {
            let _running = running;
            task(stop);
        });
        while ended.recv_timeout(POOL_POLL_INTERVAL) == Err(RecvTimeoutError::Timeout) {
            stop.fetch_or(interrupted(), Ordering::Relaxed);
        }
    });
    Ok(())
}

/// For workers whose state is too costly to make for each task. Each takes the next task whenever it is free.
/// The results come in the order of the tasks.
pub(crate) fn share_out<Worker: Send, Task, Result: Send>(
    workers: &mut [Worker],
    tasks: impl Iterator<Item = Task> + Send,
    work: impl Fn(&mut Worker, Task) -> Result + Sync,
) -> Vec<Result> {
    if let [only] = workers {
        return tasks.map(|task| work(only, task)).collect();
    }
    let tasks = Mutex::new(tasks.enumerate());
    let next = || lock(&tasks).next();
    let work = &work;
    let mut results: Vec<_> = (workers.par_iter_mut().with_max_len(1))
        .flat_map_iter(|worker| std::iter::from_fn(next).map(move |(turn, task)| (turn, work(worker, task))))
        .collect();
    results.sort_unstable_by_key(|&(turn, _)| turn);
    results.into_iter().map(|(_, result)| result).collect()
}

/// Only presolve has a pool: in the search, every thread has nodes of its own. It may grow between two calls.
pub(crate) fn threads() -> usize {
    rayon::current_thread_index().map_or(1, |_| growing::started().unwrap_or_else(rayon::current_num_threads))
}

/// Drops millions of small blocks on another thread, if there is one.
pub(crate) fn discard(value: impl Send + 'static) {
    if threads() > 1 {
        rayon::spawn(|| drop(value));
    }
}

/// How many workers are worth waking for a network with this many vertices.
pub(crate) fn workers_for(vertices: usize) -> usize {
    threads().min(1 + vertices / ITEMS_PER_TASK)
}

/// A panic reaches the caller through the pool, so poisoning need not report it again.
pub(crate) fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
