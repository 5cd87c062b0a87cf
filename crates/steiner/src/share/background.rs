//! Work that goes on in the pool while its owner does something else.

use super::Backoff;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{self, Receiver};

/// A task that has been started. Dropping this stops it.
pub(crate) struct Background<T> {
    result: Receiver<std::thread::Result<T>>,
    stop: Arc<AtomicBool>,
}

impl<T: Send + 'static> Background<T> {
    /// The caller must be on one of a pool's threads.
    pub fn start(task: impl FnOnce(&AtomicBool) -> T + Send + 'static) -> Self {
        let ((sender, result), stop) = (mpsc::channel(), Arc::new(AtomicBool::new(false)));
        let flag = stop.clone();
        rayon::spawn(move || _ = sender.send(catch_unwind(AssertUnwindSafe(|| task(&flag)))));
        Self { result, stop }
    }

    /// Its result, once. If the task panicked, so does this.
    pub fn take(&self) -> Option<T> {
        self.result.try_recv().ok().map(|result| result.unwrap_or_else(|panic| resume_unwind(panic)))
    }

    /// The same once it has ended, or `None` after a stop. If no other thread comes to begin it, this one does,
    /// and then sees no stop.
    pub fn wait(&self, stop: &dyn Fn() -> bool) -> Option<T> {
        let mut backoff = Backoff::default();
        loop {
            match self.take() {
                None if stop() => return None,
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
