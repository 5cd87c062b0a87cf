//! Tasks that bring further tasks, the most urgent first.
//!
//! No thread but the caller's waits for a task. So those that have none are free to help within another's.

use super::Effort;
use crate::share::{Backoff, lock};
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed};

/// Tells a task its share of the threads, which changes as others come and go.
pub(crate) type Share<'a> = &'a dyn Fn() -> usize;

struct Agenda<Task, Work> {
    /// Each after its urgency.
    waiting: Mutex<Vec<(f64, Task)>>,
    /// Those that wait or run.
    open: AtomicUsize,
    threads: usize,
    work: Work,
    spent: AtomicU64,
    stop: AtomicBool,
}

impl Effort<'_> {
    /// The `work` on a task returns those that follow from it.
    pub(crate) fn work_off<Task: Send>(
        &mut self,
        tasks: Vec<(f64, Task)>,
        work: impl Fn(Task, Share, &mut Effort) -> Vec<(f64, Task)> + Sync,
    ) {
        let (count, threads, (spent, stop)) = (tasks.len(), self.threads(), Default::default());
        let agenda = &Agenda { waiting: tasks.into(), open: count.into(), threads, work, spent, stop };
        let relay = || self.interrupted() && !agenda.stop.swap(true, Relaxed) || agenda.stop.load(Relaxed);
        if threads == 1 {
            while agenda.take_one(&relay).is_some() {}
        } else {
            rayon::in_place_scope(|scope| {
                agenda.call(count.saturating_sub(1), scope);
                let mut backoff = Backoff::default();
                while agenda.open.load(Relaxed) > 0 {
                    if let Some(count) = agenda.take_one(&relay) {
                        agenda.call(count.saturating_sub(1), scope);
                        backoff = Backoff::default();
                    } else {
                        backoff.wait();
                        relay();
                    }
                }
            });
        }
        self.spend(agenda.spent.load(Relaxed));
    }
}

/// Counts a task as done, also in a panic.
struct Ending<'a>(&'a AtomicUsize);

impl Drop for Ending<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Relaxed);
    }
}

impl<Task: Send, Work> Agenda<Task, Work>
where
    Work: Fn(Task, Share, &mut Effort) -> Vec<(f64, Task)> + Sync,
{
    /// Returns how many tasks have followed from it, unless none was waiting.
    fn take_one(&self, interrupted: &dyn Fn() -> bool) -> Option<usize> {
        let task = {
            let mut waiting = lock(&self.waiting);
            let first = (0..waiting.len()).max_by(|&a, &b| waiting[a].0.total_cmp(&waiting[b].0))?;
            waiting.swap_remove(first).1
        };
        let (_ending, share) = (Ending(&self.open), || self.threads.div_ceil(self.open.load(Relaxed)));
        let effort = &mut Effort::new(u64::MAX, interrupted).on_threads(self.threads);
        let next = (self.work)(task, &share, effort);
        let count = next.len();
        self.spent.fetch_add(effort.spent(), Relaxed);
        self.open.fetch_add(count, Relaxed);
        lock(&self.waiting).extend(next);
        Some(count)
    }

    /// Offers so many tasks to other threads.
    fn call<'a>(&'a self, count: usize, scope: &rayon::Scope<'a>) {
        for _ in 0..count {
            scope.spawn(|scope| {
                while let Some(count) = self.take_one(&|| self.stop.load(Relaxed)) {
                    self.call(count.saturating_sub(1), scope);
                }
            });
        }
    }
}

#[test]
fn every_task_that_follows_is_done_once_and_counted() {
    for threads in [1, 3] {
        crate::share::pool(threads).unwrap().install(|| {
            let (effort, done) = (&mut Effort::new(u64::MAX, &|| false), Mutex::new(vec![]));
            effort.work_off(vec![(0.0, 1u32)], |task, share, effort| {
                assert!((1..=threads).contains(&share()));
                effort.spend(1);
                lock(&done).push(task);
                (2 * task..2 * task + 2)
                    .filter(|&next| next < 500)
                    .map(|next| (-f64::from(next), next))
                    .collect()
            });
            let mut done = done.into_inner().unwrap();
            assert!(threads > 1 || done.is_sorted());
            done.sort_unstable();
            assert_eq!((done, effort.spent()), (Vec::from_iter(1..500), 499));
        });
    }
}
