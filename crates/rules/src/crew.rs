//! Runs work on threads of its own, while the caller's thread answers to the engine.

use crate::tuning::POLL;
use search::{Context, Cost, Failure, Solution, WORKER_STACK_BYTES};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::mpsc::{Receiver, RecvTimeoutError, Sender, channel};
use std::sync::{Arc, Condvar, Mutex};
use std::time::Duration;

pub enum News {
    Solution(Solution),
    Bound(Cost),
}

impl News {
    pub fn tell(self, context: &mut dyn Context) {
        match self {
            Self::Solution(solution) => context.offer(solution),
            Self::Bound(bound) => context.raise_bound(bound),
        }
    }
}

/// Long loops ask it, and then end with whatever they have. While it is held they wait there, and so pause with nothing lost.
#[derive(Default)]
pub struct Stop {
    is_set: AtomicBool,
    is_held: AtomicBool,
    changes: (Mutex<()>, Condvar),
}

impl Stop {
    pub fn is_set(&self) -> bool {
        if self.is_held() {
            let (lock, change) = &self.changes;
            drop(lock.lock().map(|guard| change.wait_while(guard, |()| self.is_held())));
        }
        self.is_set.load(Relaxed)
    }

    pub fn is_held(&self) -> bool {
        self.is_held.load(Relaxed)
    }

    pub fn set(&self) {
        self.is_set.store(true, Relaxed);
        self.hold(false);
    }

    fn hold(&self, is_held: bool) {
        let _changing = self.changes.0.lock();
        self.is_held.store(is_held, Relaxed);
        self.changes.1.notify_all();
    }
}

/// Work that outlasts a slice of presolve. Dropping this stops it.
pub struct Background<T> {
    stop: Arc<Stop>,
    outcome: Receiver<Result<T, Failure>>,
}

impl<T> Background<T> {
    pub fn pause(&self, is_paused: bool) {
        self.stop.hold(is_paused);
    }

    /// It then soon ends with what it has.
    pub fn stop(&self) {
        self.stop.set();
    }

    /// Its outcome, if it ends within the `moment`.
    pub fn wait_for(&self, moment: Duration) -> Result<Option<T>, Failure> {
        self.outcome.recv_timeout(moment).ok().transpose()
    }
}

impl<T> Drop for Background<T> {
    fn drop(&mut self) {
        self.stop.set();
    }
}

pub struct Crew(rayon::ThreadPool);

impl Crew {
    pub fn new(threads: usize) -> Result<Self, Failure> {
        let pool = rayon::ThreadPoolBuilder::new().num_threads(threads.max(1)).stack_size(WORKER_STACK_BYTES);
        pool.build().map(Self).map_err(Failure::of_thread)
    }

    pub fn threads(&self) -> usize {
        self.0.current_num_threads()
    }

    pub fn run<T: Send>(&self, work: impl FnOnce() -> T + Send) -> T {
        self.0.install(work)
    }

    /// It does not wait for it.
    pub fn start(&self, work: impl FnOnce() + Send + 'static) {
        self.0.spawn(work);
    }

    /// Its threads end with the work.
    pub fn in_background<T: Send + 'static>(
        self,
        work: impl FnOnce(&Stop) -> T + Send + 'static,
    ) -> Background<T> {
        let (stop, (sender, outcome)) = (Arc::<Stop>::default(), channel());
        let own = stop.clone();
        self.0.spawn(move || _ = sender.send(search::catching(|| work(&own))));
        Background { stop, outcome }
    }

    /// Runs `own` on this thread, and then waits for the crew's work.
    pub fn beside<T>(&self, work: impl FnOnce() + Send, own: impl FnOnce() -> T) -> T {
        self.0.in_place_scope(|scope| {
            scope.spawn(|_| work());
            own()
        })
    }

    /// Passes on the work's news, and stops it once `is_enough`.
    pub fn attend<T: Send>(
        &self,
        context: &mut dyn Context,
        is_enough: impl Fn(&dyn Context) -> bool,
        work: impl FnOnce(&Stop, &Sender<News>) -> T + Send,
    ) -> T {
        let (stop, (sender, news), mut outcome) = (Stop::default(), channel(), None);
        self.0.in_place_scope(|scope| {
            let (stop, outcome) = (&stop, &mut outcome);
            scope.spawn(move |_| *outcome = Some(work(stop, &sender)));
            loop {
                if is_enough(context) {
                    stop.set();
                }
                match news.recv_timeout(POLL) {
                    Ok(news) => news.tell(context),
                    Err(RecvTimeoutError::Timeout) => {}
                    Err(RecvTimeoutError::Disconnected) => break,
                }
            }
        });
        outcome.expect("a scope passes on its work's panic")
    }
}
