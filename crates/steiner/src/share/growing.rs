//! A pool that gains threads while it works.
//!
//! It is built for all that it may ever have, but only some are started. One that starts later steals like the others, so
//! it joins a parallel loop that is under way.

use super::pools::{FLEET, Fleet, builder};
use rayon::{ThreadBuilder, ThreadPool, ThreadPoolBuildError};
use search::WORKER_STACK_BYTES;
use std::cell::OnceCell;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

thread_local!(static STARTED: OnceCell<Arc<AtomicUsize>> = const { OnceCell::new() });

/// How many threads this thread's pool has now, if it is one that grows.
pub(super) fn started() -> Option<usize> {
    STARTED.with(|own| own.get().map(|started| started.load(Relaxed)))
}

/// A pool's threads that have yet to start.
pub(crate) struct Reserve {
    waiting: Vec<ThreadBuilder>,
    started: Arc<AtomicUsize>,
}

pub(crate) fn growing_pool(
    threads: usize,
    most: usize,
    fleet: Fleet,
) -> Result<(ThreadPool, Reserve), ThreadPoolBuildError> {
    let (threads, mut waiting) = (threads.max(1), Vec::new());
    let started = Arc::new(AtomicUsize::new(threads));
    let count = started.clone();
    let pool = builder(most.max(threads))
        .start_handler(move |_| {
            FLEET.with(|own| _ = own.set(fleet.clone()));
            STARTED.with(|own| _ = own.set(count.clone()));
        })
        .spawn_handler(|thread| {
            if thread.index() < threads {
                return start(thread);
            }
            waiting.push(thread);
            Ok(())
        })
        .build()?;
    Ok((pool, Reserve { waiting, started }))
}

impl Reserve {
    /// A thread that the machine refuses is done without.
    pub fn grow_to(&mut self, threads: usize) {
        while self.started.load(Relaxed) < threads
            && let Some(thread) = self.waiting.pop()
        {
            self.started.fetch_add(start(thread).is_ok().into(), Relaxed);
        }
    }
}

fn start(thread: ThreadBuilder) -> io::Result<()> {
    std::thread::Builder::new().stack_size(WORKER_STACK_BYTES).spawn(|| thread.run()).map(drop)
}

#[cfg(test)]
mod tests {
    use super::*;
    use rayon::prelude::*;
    use std::sync::{Barrier, mpsc};

    #[test]
    fn threads_that_come_later_join_a_loop_that_is_under_way() {
        let (pool, mut reserve) =
            growing_pool(1, 8, Fleet { board: Arc::default(), helpers: 0, runner: search::tasks::no_tasks })
                .unwrap();
        let ((counts, counted), all_three) = (mpsc::channel(), Barrier::new(3));
        let task = |_| {
            counts.send(crate::share::threads()).unwrap();
            all_three.wait();
        };
        pool.in_place_scope(|scope| {
            scope.spawn(|_| (0..3).par_bridge().for_each(task));
            let before = counted.recv();
            reserve.grow_to(3);
            assert_eq!(before, Ok(1));
        });
        assert_eq!(pool.install(crate::share::threads), 3);
    }
}
