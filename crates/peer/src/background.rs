//! Work that is too slow for a thread that serves sockets: parsing, unpacking and listing edges.

use search::Failure;
use search::local::WORKER_STACK_BYTES;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::{Semaphore, oneshot};

const AT_ONCE: usize = 4;

/// Each piece of work gets a thread of its own, so an idle peer keeps none.
#[derive(Clone)]
pub struct Background(Arc<Semaphore>);

impl Background {
    pub fn new() -> Self {
        Self(Arc::new(Semaphore::new(AT_ONCE)))
    }

    /// Fails only if the work panics.
    pub async fn run<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, Failure> {
        let turn = self.0.clone().acquire_owned().await;
        let (sender, outcome) = oneshot::channel();
        let hand_over = thread().await;
        let _ = hand_over.send(Box::new(move || {
            let _ = sender.send(catching(work));
            drop(turn);
        }));
        outcome.await.map_err(|_| Failure("a thread vanished".into()))?
    }
}

/// A machine that is out of threads has to wait. That must not fail a job for the whole fleet.
async fn thread() -> oneshot::Sender<Box<dyn FnOnce() + Send>> {
    loop {
        let (sender, work) = oneshot::channel::<Box<dyn FnOnce() + Send>>();
        let builder = std::thread::Builder::new().name("background".into()).stack_size(WORKER_STACK_BYTES);
        match builder.spawn(move || work.blocking_recv().map(|work| work())) {
            Ok(_) => return sender,
            Err(error) => tracing::warn!(%error, "cannot start a thread"),
        }
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
}

/// Turns a panic into a failure.
pub fn catching<T>(work: impl FnOnce() -> T) -> Result<T, Failure> {
    catch_unwind(AssertUnwindSafe(work)).map_err(|panic| {
        let text = panic.downcast_ref::<String>().map(String::as_str);
        let text = text.or(panic.downcast_ref::<&str>().copied()).unwrap_or("no message");
        Failure(format!("the solver panicked: {text}"))
    })
}
