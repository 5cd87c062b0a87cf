//! What stops a command that searches on this machine: its time limit, a signal, or a lack of memory. It ends within a second.

use anyhow::{Context, Result};
use api::{ErrorKind, Status};
use rustix::time::{ClockId, clock_gettime};
use search::{Failure, NO_THREAD, WORKER_STACK_BYTES};
use signal_hook::consts::{SIGINT, SIGTERM, SIGXFSZ};
use std::cell::OnceCell;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{RecvTimeoutError, channel};
use std::time::{Duration, Instant};

/// After a stop, how long the file, a first tree and the workers' last reports may take together.
const PATIENCE: Duration = Duration::from_millis(600);
/// What that leaves of the second, to list the tree and free the memory. A run that needs more stops ahead of its limit.
const ENDING: Duration = Duration::from_millis(300);
/// The kernel frees every page before it reports the end.
const FREEING_A_GIB: Duration = Duration::from_millis(300);
/// A worker's last tree is verified, and then listed and printed.
const LISTINGS_AT_THE_END: u32 = 3;

const NO_MEMORY: &str = "stopped early, since the memory was about to run out";

pub struct Stop {
    pub started: Instant,
    limit: Option<Duration>,
    interrupted: Arc<AtomicBool>,
    noticed: OnceCell<Instant>,
    listing: OnceCell<Duration>,
    watches_memory: bool,
    shortage: OnceCell<()>,
}

impl Stop {
    pub fn after(limit: Option<Duration>) -> Self {
        let (interrupted, noticed, listing, shortage) = Default::default();
        Self {
            started: Instant::now(),
            limit,
            interrupted,
            noticed,
            listing,
            watches_memory: false,
            shortage,
        }
    }

    /// Or when memory runs short. A second signal does no more than the first, since `timeout` and shells often send two.
    pub fn or_at_a_signal(self) -> std::io::Result<Self> {
        signal_hook::flag::register(SIGTERM, self.interrupted.clone())?;
        signal_hook::flag::register(SIGINT, self.interrupted.clone())?;
        // Once caught, a limit on file sizes is an error of one save, like a full disk.
        signal_hook::flag::register(SIGXFSZ, Arc::default())?;
        // The answer needs these threads, and later there may be no room for their stacks.
        rayon::current_num_threads();
        peer::shortage::watch();
        Ok(Self { watches_memory: true, ..self })
    }

    /// As a signal does.
    pub fn interrupt(&self) {
        self.interrupted.store(true, Ordering::Relaxed);
    }

    pub fn time_left(&self) -> Option<Duration> {
        self.limit.map(|limit| limit.saturating_sub(self.started.elapsed()))
    }

    /// Times the listing of a tree, once, if a limit is yet to come.
    pub fn rehearse<T>(&self, list: impl FnOnce() -> T) {
        // A pause of the process is no part of it.
        let clock = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default();
        if self.limit.is_some() && self.listing.get().is_none() && !self.is_due() {
            let before = clock();
            list();
            _ = self.listing.set(clock().saturating_sub(before));
        }
    }

    /// How far ahead of its limit a process with so much memory must stop.
    fn lead(&self, resident: u64) -> Duration {
        let listing = self.listing.get().copied().unwrap_or_default();
        let freeing = FREEING_A_GIB.mul_f64(resident as f64 / f64::from(1 << 30));
        (LISTINGS_AT_THE_END * listing + freeing).saturating_sub(ENDING)
    }

    /// It stays so.
    pub fn is_due(&self) -> bool {
        let is_time = |left| left <= self.lead(peer::resident());
        if self.status() == Status::Cancelled || self.time_left().is_some_and(is_time) {
            self.noticed.get_or_init(Instant::now);
        }
        self.was_due()
    }

    pub fn was_due(&self) -> bool {
        self.noticed.get().is_some()
    }

    /// It begins to run out once a stop is due.
    pub fn patience(&self) -> Duration {
        let overdue = self.is_due().then(|| self.noticed.get().map(Instant::elapsed));
        PATIENCE.saturating_sub(overdue.flatten().unwrap_or_default())
    }

    /// Of a run that ends unproved.
    pub fn status(&self) -> Status {
        let is_cut_short = self.interrupted.load(Ordering::Relaxed) || self.shortage().is_some();
        if is_cut_short { Status::Cancelled } else { Status::TimeLimit }
    }

    /// In words, if that is why it stops. The first to ask has it said.
    pub fn shortage(&self) -> Option<String> {
        if self.watches_memory && self.noticed.get().is_none() && peer::shortage::is_short() {
            self.shortage.get_or_init(|| eprintln!("{NO_MEMORY}"));
        }
        self.shortage.get().map(|()| NO_MEMORY.into())
    }

    /// The allocator does not see it when a thread is refused its stack, so it is asked for as much.
    pub fn look_into(&self, failure: &Failure, threads: usize) {
        if lacks_threads(failure) {
            peer::shortage::on_refused_thread();
            let stacks = WORKER_STACK_BYTES.saturating_mul(threads + 2);
            _ = std::hint::black_box(&mut Vec::<u8>::new()).try_reserve_exact(stacks);
        }
    }

    /// Whether it came only of the lack of memory.
    pub fn explains(&self, failure: &Failure) -> bool {
        lacks_threads(failure) && self.shortage().is_some()
    }

    /// `None` if patience runs out first. One pass over the largest files takes seconds, and looks for no stop.
    pub fn wait_for<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> Result<Option<T>> {
        let (sender, result) = channel();
        std::thread::Builder::new()
            .stack_size(WORKER_STACK_BYTES)
            .spawn(move || drop(sender.send(work())))
            .map_err(|error| ErrorKind::Unavailable.because(Failure::of_thread(error)))?;
        loop {
            match result.recv_timeout(PATIENCE / 20) {
                Err(RecvTimeoutError::Timeout) if self.patience().is_zero() => return Ok(None),
                Err(RecvTimeoutError::Timeout) => {}
                result => return result.context("a thread panicked")?.map(Some),
            }
        }
    }
}

pub fn lacks_threads(failure: &Failure) -> bool {
    failure.0.contains(NO_THREAD)
}

#[test]
fn only_a_run_that_is_slow_to_end_stops_ahead_of_its_limit() {
    let stop = Stop::after(Some(Duration::from_secs(3600)));
    assert_eq!([500 << 20, 11 << 30].map(|bytes| stop.lead(bytes)), [0, 3].map(Duration::from_secs));
    assert!(!stop.is_due());
    stop.listing.set(Duration::from_secs(1800)).unwrap();
    assert!(stop.is_due() && stop.status() == Status::TimeLimit);
}
