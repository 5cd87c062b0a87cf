//! Runs work on threads of its own, while the caller's thread answers to the engine.

use search::{Context, Cost, Failure, Solution, WORKER_STACK_BYTES};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::mpsc::{RecvTimeoutError, Sender, channel};
use std::time::Duration;

const POLL: Duration = Duration::from_millis(3);

pub enum News {
    Solution(Solution),
    Bound(Cost),
}

/// Long loops ask it, and then end with whatever they have.
#[derive(Default)]
pub struct Stop(AtomicBool);

impl Stop {
    pub fn is_set(&self) -> bool {
        self.0.load(Relaxed)
    }

    pub fn set(&self) {
        self.0.store(true, Relaxed);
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
                    Ok(News::Solution(solution)) => context.offer(solution),
                    Ok(News::Bound(bound)) => context.raise_bound(bound),
                    Err(RecvTimeoutError::Timeout) => {}
                    Err(RecvTimeoutError::Disconnected) => break,
                }
            }
        });
        outcome.expect("a scope passes on its work's panic")
    }
}
