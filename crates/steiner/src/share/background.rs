//! Work that goes on in the pool while its owner does something else.

use super::Backoff;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{self, Receiver};
use std::sync::{Arc, OnceLock};
use std::thread::{self, ThreadId};

/// A task that has been started. Dropping this stops it.
pub(crate) struct Background<T> {
    result: Receiver<std::thread::Result<T>>,
    stop: Arc<AtomicBool>,
    /// The one that has begun it.
    thread: Arc<OnceLock<ThreadId>>,
}

impl<T: Send + 'static> Background<T> {
    /// The caller must be on one of a pool's threads.
    pub fn start(task: impl FnOnce(&AtomicBool) -> T + Send + 'static) -> Self {
        let ((sender, result), stop) = (mpsc::channel(), Arc::new(AtomicBool::new(false)));
        let thread = Arc::new(OnceLock::new());
        let (flag, runner) = (stop.clone(), thread.clone());
        rayon::spawn(move || {
            runner.get_or_init(|| thread::current().id());
            _ = sender.send(catch_unwind(AssertUnwindSafe(|| task(&flag))));
        });
        Self { result, stop, thread }
    }

    /// Its result, once. If the task panicked, so does this.
    pub fn take(&self) -> Option<T> {
        self.result.try_recv().ok().map(|result| result.unwrap_or_else(|panic| resume_unwind(panic)))
    }

    /// The same once it has ended, or `None` after a stop. If no other thread comes to begin it, this one does,
    /// and then sees no stop.
    ///
    /// `None` too if this very thread is in the middle of it. A thread that waits for a scope takes any work of the pool.
    pub fn wait(&self, stop: &dyn Fn() -> bool) -> Option<T> {
        let mut backoff = Backoff::default();
        loop {
            match self.take() {
                None if stop() || self.thread.get() == Some(&thread::current().id()) => return None,
                None if backoff.has_napped() && rayon::yield_local() == Some(rayon::Yield::Executed) => {}
                None => backoff.wait(),
                result => return result,
            }
        }
    }

    /// Whether no task is under way in the `slot`. One that has just ended leaves its `result`.
    pub fn is_over(slot: &mut Option<Self>, result: &mut T) -> bool {
        if let Some(taken) = slot.as_ref().and_then(Self::take) {
            (*slot, *result) = (None, taken);
        }
        slot.is_none()
    }
}

impl<T> Drop for Background<T> {
    fn drop(&mut self) {
        self.stop.store(true, Ordering::Relaxed);
    }
}

#[test]
fn a_thread_that_is_in_the_middle_of_a_task_does_not_wait_for_it() {
    let (pool, (sender, outcome)) =
        (rayon::ThreadPoolBuilder::new().num_threads(1).build().unwrap(), mpsc::channel());
    pool.spawn(move || {
        let (owner, handle) = mpsc::channel::<Background<()>>();
        let task = Background::start(move |_| {
            rayon::spawn(move || _ = sender.send(handle.recv().unwrap().wait(&|| false)));
            rayon::yield_now();
        });
        owner.send(task).unwrap();
    });
    assert_eq!(outcome.recv_timeout(std::time::Duration::from_secs(120)), Ok(None));
}
