//! Work of the planner that passes over the whole map, and so must not hold up its other steps.

use crate::tuning::{LEAST_WAIT, LISTEN_EVERY, WAIT_PER_WORK};
use rayon::ThreadPool;
use search::{Context, Failure, catching};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError};
use std::time::{Duration, Instant};

/// Work that is repeated, and must leave the planner most of its time.
#[derive(Default)]
pub struct Chore(Option<(Instant, Duration)>);

impl Chore {
    pub fn is_due(&self, is_urgent: bool) -> bool {
        let times = WAIT_PER_WORK[usize::from(is_urgent)];
        self.0.is_none_or(|(ended, took)| ended.elapsed() >= (took.max(LEAST_WAIT)) * times)
    }

    pub fn run<T>(&mut self, work: impl FnOnce() -> T) -> T {
        let (began, result) = (Instant::now(), work());
        self.0 = Some((Instant::now(), began.elapsed()));
        result
    }
}

/// A chore that runs on the pool, while the planner goes on.
pub struct Background<T> {
    chore: Chore,
    result: Option<Receiver<(Chore, Result<T, Failure>)>>,
}

impl<T: Send + 'static> Background<T> {
    pub fn new() -> Self {
        Self { chore: Chore::default(), result: None }
    }

    /// It holds nothing up, so urgent work waits only for the last to end.
    pub fn is_due(&self, is_urgent: bool) -> bool {
        self.result.is_none() && (is_urgent || self.chore.is_due(false))
    }

    pub fn begin(&mut self, pool: &ThreadPool, work: impl FnOnce() -> T + Send + 'static) {
        let (done, result) = mpsc::channel();
        self.result = Some(result);
        pool.spawn(move || {
            let mut chore = Chore::default();
            let result = chore.run(|| catching(work));
            _ = done.send((chore, result));
        });
    }

    /// Its result, if that has come or if it `waits`.
    pub fn take(&mut self, waits: bool) -> Result<Option<T>, Failure> {
        let receive = |result: &Receiver<_>| if waits { result.recv().ok() } else { result.try_recv().ok() };
        let Some((chore, result)) = self.result.as_ref().and_then(receive) else { return Ok(None) };
        *self = Self { chore, result: None };
        result.map(Some)
    }
}

/// Runs long work on the pool, while this thread listens to the context.
pub fn beside<T: Send>(
    pool: &ThreadPool,
    context: &dyn Context,
    work: impl FnOnce() -> T + Send,
) -> Option<T> {
    meanwhile(pool, work, || _ = context.interrupted())
}

/// The same, while this thread does something else `now_and_then`.
pub fn meanwhile<T: Send>(
    pool: &ThreadPool,
    work: impl FnOnce() -> T + Send,
    mut now_and_then: impl FnMut(),
) -> Option<T> {
    let (done, result) = mpsc::channel();
    pool.in_place_scope(|scope| {
        scope.spawn(move |_| _ = done.send(work()));
        loop {
            match result.recv_timeout(LISTEN_EVERY) {
                Err(RecvTimeoutError::Timeout) => now_and_then(),
                ended => return ended.ok(),
            }
        }
    })
}
