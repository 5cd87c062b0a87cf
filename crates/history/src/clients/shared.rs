//! What the clients of one run share.

use super::http::Http;
use crate::{Event, Job, Moment, PeerIndex, Recorder};
use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError};
use std::thread::JoinHandle;
use std::time::Duration;

#[derive(Clone, Debug)]
pub struct Workload {
    /// How many clients watch the jobs. Every other one sends the best cost that it has seen.
    pub clients: usize,
    pub seed: u64,
    /// The rate of small side jobs with known optima.
    pub load_jobs_per_second: f64,
    /// Ends the name of every side job.
    pub load_suffix: String,
    /// The share of side jobs that are cancelled as soon as they are acknowledged.
    pub cancelled_share: f64,
    /// The share of side jobs whose costs are rounded.
    pub rounded_share: f64,
    /// Whether a job that is cancelled or meets a limit is resumed.
    pub resumes: bool,
    /// The mean wait between one client's calls.
    pub pause: Duration,
    pub call_timeout: Duration,
}

impl Default for Workload {
    fn default() -> Self {
        Self {
            clients: 8,
            seed: 0,
            load_jobs_per_second: 0.5,
            load_suffix: String::new(),
            cancelled_share: 0.25,
            rounded_share: 0.0,
            resumes: false,
            pause: Duration::from_millis(100),
            call_timeout: Duration::from_secs(6),
        }
    }
}

pub struct Shared {
    pub recorder: Recorder,
    pub http: Http,
    pub workload: Workload,
    pub jobs: Mutex<Vec<Arc<Tracked>>>,
    pub threads: Mutex<Vec<JoinHandle<()>>>,
    /// The only peers that clients call. With none, they call any.
    pub confined_to: Mutex<BTreeSet<PeerIndex>>,
    pub clients_made: AtomicUsize,
    /// Locked while a side job is made, so that none appears once the wait for the last has begun.
    pub load_stopped: Mutex<bool>,
    pub stopped: AtomicBool,
}

/// A job, and what the clients tell each other about it.
pub struct Tracked {
    pub job: Job,
    /// Set once the job is acknowledged.
    pub(super) receipt: OnceLock<Receipt>,
    /// A client is waiting for it to stop.
    pub(super) may_be_resumed: AtomicBool,
}

pub struct Receipt {
    /// A job that resumes another has none.
    pub(super) ticket: Option<String>,
    pub(super) id: String,
}

impl Shared {
    pub fn track(&self, job: Job, may_be_resumed: bool) -> Arc<Tracked> {
        self.recorder.record(Event::Job(job.clone()));
        let tracked =
            Arc::new(Tracked { job, receipt: OnceLock::new(), may_be_resumed: may_be_resumed.into() });
        lock(&self.jobs).push(tracked.clone());
        tracked
    }

    pub fn jobs(&self) -> Vec<Arc<Tracked>> {
        lock(&self.jobs).clone()
    }

    pub fn has_ended(&self, tracked: &Tracked) -> bool {
        !tracked.may_be_resumed.load(Ordering::Relaxed)
            && self.recorder.wait_for(&tracked.job.name, Moment::Ended, Duration::ZERO).is_some()
    }

    pub(super) fn may_call(&self, peer: PeerIndex) -> bool {
        let peers = lock(&self.confined_to);
        peers.is_empty() || peers.contains(&peer)
    }

    pub(super) fn is_stopped(&self) -> bool {
        self.stopped.load(Ordering::Relaxed)
    }

    pub fn stop(&self) {
        self.stopped.store(true, Ordering::Relaxed);
        let next = || lock(&self.threads).pop();
        while let Some(thread) = next() {
            thread.join().expect("a client panicked");
        }
    }
}

pub fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
