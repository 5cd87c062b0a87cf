//! Sharing an [`Effort`] among threads.
//!
//! Only the caller can see an interruption, so it passes that on, also while it waits. And while it waits it takes
//! no other thread's work, as a plain join would, since that may last seconds.

use super::Effort;
use crate::share::{Backoff, lock};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};

impl Effort<'_> {
    /// Runs `own` here and `help` so many times on other threads, or afterwards if none is free. Only an
    /// interruption ends them early.
    pub(crate) fn with_helpers<T>(
        &mut self,
        helpers: usize,
        own: impl FnOnce(&mut Effort) -> T,
        help: impl Fn(&mut Effort) + Sync,
    ) -> T {
        if helpers == 0 || self.threads() == 1 {
            return self.to_the_end(|effort| {
                let result = own(effort);
                (0..helpers).for_each(|_| help(effort));
                result
            });
        }
        let (stop, work, threads) = (&AtomicBool::new(false), &AtomicU64::new(0), self.threads());
        let relay = || self.interrupted() && !stop.swap(true, Relaxed) || stop.load(Relaxed);
        let (running, help) = (Arc::new(()), &help);
        let result = rayon::in_place_scope(|scope| {
            for running in std::iter::repeat_n(&running, helpers).cloned() {
                scope.spawn(move |_| {
                    let (_running, stopped) = (running, || stop.load(Relaxed));
                    let effort = &mut Effort::new(u64::MAX, &stopped).on_threads(threads);
                    help(effort);
                    work.fetch_add(effort.spent(), Relaxed);
                });
            }
            let effort = &mut Effort::new(u64::MAX, &relay).on_threads(threads);
            let (result, mut backoff) = (own(effort), Backoff::default());
            work.fetch_add(effort.spent(), Relaxed);
            while Arc::strong_count(&running) > 1 {
                if rayon::yield_local() != Some(rayon::Yield::Executed) {
                    backoff.wait();
                }
                if backoff.has_spun() {
                    relay();
                }
            }
            result
        });
        self.spend(work.load(Relaxed));
        result
    }

    pub(crate) fn beside<A, B: Send>(
        &mut self,
        own: impl FnOnce(&mut Effort) -> A,
        other: impl FnOnce(&mut Effort) -> B + Send,
    ) -> (A, B) {
        let (task, result) = (Mutex::new(Some(other)), Mutex::new(None));
        let own =
            self.with_helpers(1, own, |effort| *lock(&result) = lock(&task).take().map(|task| task(effort)));
        (own, lock(&result).take().expect("a helper has run it"))
    }

    /// Each thread takes the next task whenever it is free. If tasks are few, each gets its share of the threads.
    /// The results come in the order of the tasks.
    pub(crate) fn share<Task: Send, T: Send>(
        &mut self,
        tasks: impl IntoIterator<Item = Task>,
        work: impl Fn(Task, &mut Effort) -> T + Sync,
    ) -> Vec<T> {
        let tasks: Vec<_> = tasks.into_iter().collect();
        let mut results: Vec<_> = tasks.iter().map(|_| None).collect();
        let workers = self.threads().min(tasks.len()).max(1);
        let (threads, queue) = (self.threads() / workers, Mutex::new(tasks.into_iter().zip(&mut results)));
        let take_part = |effort: &mut Effort| {
            for (task, result) in std::iter::from_fn(|| lock(&queue).next()) {
                *result = Some(effort.on_at_most(threads, |effort| work(task, effort)));
            }
        };
        self.with_helpers(workers - 1, take_part, take_part);
        results.into_iter().flatten().collect()
    }

    /// The length of the stretches into which to cut so many items, for one each.
    pub(crate) fn stretch(&self, items: usize) -> usize {
        items.div_ceil(self.threads()).max(1)
    }
}
