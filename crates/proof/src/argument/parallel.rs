//! Shares a dynamic program's tasks, and its meter, among the threads of the caller's pool.

use crate::Checked;
use crate::meter::Meter;
use rayon::prelude::*;
use std::sync::{Mutex, MutexGuard, PoisonError};

/// Fewer tasks than this do not repay waking a thread.
const TASKS_PER_THREAD: usize = 32;
/// A thread goes to the meter once it has done this much work.
const MOST_UNSETTLED: usize = 1 << 16;

/// The checker starts no pool, so outside one it has one thread.
pub(super) fn threads() -> usize {
    rayon::current_thread_index().map_or(1, |_| rayon::current_num_threads())
}

/// Each worker takes the next task whenever it is free. Unless one fails, all tasks are done.
pub(super) fn share<Worker: Send, Task>(
    workers: &mut [Worker],
    mut tasks: impl ExactSizeIterator<Item = Task> + Send,
    work: impl Fn(&mut Worker, Task) -> Checked + Sync,
) -> Checked {
    let count = workers.len().min(1 + tasks.len() / TASKS_PER_THREAD);
    if let [only] = &mut workers[..count] {
        return tasks.try_for_each(|task| work(only, task));
    }
    let tasks = Mutex::new(tasks);
    let next = || lock(&tasks).next();
    (workers[..count].par_iter_mut().with_max_len(1))
        .try_for_each(|worker| std::iter::from_fn(next).try_for_each(|task| work(worker, task)))
}

/// A panic reaches the caller through the pool, so poisoning need not report it again.
pub(super) fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

/// A meter, and the bytes that all threads hold. One may release what another has yet to report.
pub(super) struct Account<'m>(Mutex<(Meter<'m>, isize)>);

/// What one thread has yet to report.
pub(super) struct Tally<'a, 'm> {
    account: &'a Account<'m>,
    work: usize,
    bytes: isize,
}

impl<'m> Account<'m> {
    pub fn new(meter: Meter<'m>) -> Self {
        Self(Mutex::new((meter, 0)))
    }

    pub fn meter(&self) -> Meter<'m> {
        lock(&self.0).0
    }

    pub fn tally(&self) -> Tally<'_, 'm> {
        Tally { account: self, work: 0, bytes: 0 }
    }
}

impl Tally<'_, '_> {
    pub fn hold(&mut self, bytes: usize) {
        self.bytes += bytes as isize;
    }

    pub fn release(&mut self, bytes: usize) {
        self.bytes -= bytes as isize;
    }

    pub fn spend(&mut self, work: usize) -> Checked {
        self.work += work;
        if self.work < MOST_UNSETTLED { Ok(()) } else { self.settle() }
    }

    pub fn settle(&mut self) -> Checked {
        let (meter, bytes) = &mut *lock(&self.account.0);
        *bytes += std::mem::take(&mut self.bytes);
        meter.spend(std::mem::take(&mut self.work))?;
        meter.hold(usize::try_from(*bytes).unwrap_or(0))
    }
}
