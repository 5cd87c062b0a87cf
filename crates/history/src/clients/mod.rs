//! Concurrent clients that use a fleet as planners would, switch peers at random, and record every call.

mod client;
mod housekeeping;
mod http;
mod last_reads;
mod load;

use crate::{Event, Job, Moment, PeerIndex, Recorder};
use client::Client;
use http::Http;
use std::collections::BTreeSet;
use std::path::Path;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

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

/// The clients run on threads, which inherit the caller's network namespace. Dropping this stops them.
pub struct Clients(Arc<Shared>);

struct Shared {
    recorder: Recorder,
    http: Http,
    workload: Workload,
    jobs: Mutex<Vec<Arc<Tracked>>>,
    threads: Mutex<Vec<JoinHandle<()>>>,
    /// The only peers that clients call. With none, they call any.
    confined_to: Mutex<BTreeSet<PeerIndex>>,
    clients_made: AtomicUsize,
    /// Locked while a side job is made, so that none appears once the wait for the last has begun.
    load_stopped: Mutex<bool>,
    stopped: AtomicBool,
}

/// A job, and what the clients tell each other about it.
struct Tracked {
    job: Job,
    /// Set once the job is acknowledged.
    receipt: OnceLock<Receipt>,
    /// A client is waiting for it to stop.
    may_be_resumed: AtomicBool,
}

struct Receipt {
    /// A job that resumes another has none.
    ticket: Option<String>,
    id: String,
}

impl Clients {
    /// `client_file` is the fleet's `client.toml`. The peers are those that the recorder sees started.
    pub fn start(recorder: &Recorder, client_file: &Path, workload: Workload) -> anyhow::Result<Self> {
        let shared = Arc::new(Shared {
            recorder: recorder.clone(),
            http: Http::new(client_file, workload.call_timeout)?,
            workload,
            jobs: Mutex::default(),
            threads: Mutex::default(),
            confined_to: Mutex::default(),
            clients_made: AtomicUsize::new(0),
            load_stopped: Mutex::new(false),
            stopped: AtomicBool::new(false),
        });
        for index in 0..shared.workload.clients {
            shared.spawn(move |client| client.watch(index % 2 == 0));
        }
        if shared.workload.load_jobs_per_second > 0.0 {
            shared.spawn(load::generate);
            shared.spawn(housekeeping::keep_house);
        }
        Ok(Self(shared))
    }

    /// Returns at once. A new client tries `first_peer`, then random peers, until the job is acknowledged.
    pub fn submit(&self, job: Job, first_peer: Option<PeerIndex>) {
        let resumes =
            self.0.workload.resumes && job.parameter("time_limit").or(job.parameter("gap")).is_some();
        let tracked = self.0.track(job, resumes);
        self.0.spawn(move |mut client| {
            client.submit(&tracked, first_peer);
            if resumes {
                client.resume_once_stopped(&tracked);
            }
        });
    }

    /// Returns at once. A new client tries random peers until one says that the job has ended.
    pub fn cancel(&self, name: &str) -> anyhow::Result<()> {
        let tracked = self.0.jobs().into_iter().find(|tracked| tracked.job.name == name);
        let tracked = tracked.ok_or_else(|| anyhow::anyhow!("no job named `{name}` was submitted"))?;
        self.0.spawn(move |mut client| client.cancel(&tracked));
        Ok(())
    }

    /// Whether a new client is shown the job within this time, at each of a few running peers of every site.
    pub fn can_read(&self, name: &str, edges: bool, within: Duration) -> bool {
        let tracked = self.0.jobs().into_iter().find(|tracked| tracked.job.name == name);
        tracked.is_some_and(|tracked| {
            last_reads::read_anywhere(&self.0, &tracked, edges, Instant::now() + within)
        })
    }

    /// From now on clients call only these peers, but for the closing reads.
    pub fn confine(&self, peers: BTreeSet<PeerIndex>) {
        *lock(&self.0.confined_to) = peers;
    }

    /// Call it once the faults are over. It stops the load, waits for every job to end, reads each again at
    /// several running peers, and closes the history. What is not done within `timeout` counts as never done.
    pub fn finish(self, timeout: Duration) {
        let (shared, deadline) = (&self.0, Instant::now() + timeout);
        *lock(&shared.load_stopped) = true;
        while Instant::now() < deadline && !shared.jobs().iter().all(|tracked| shared.has_ended(tracked)) {
            thread::sleep(Duration::from_millis(20));
        }
        shared.stop();
        shared.recorder.record(Event::LastReads);
        last_reads::read_everything(shared, deadline);
        shared.recorder.record(Event::End);
    }
}

impl Drop for Clients {
    fn drop(&mut self) {
        self.0.stop();
    }
}

impl Shared {
    fn client(self: &Arc<Self>) -> Client {
        Client::new(self.clone(), self.clients_made.fetch_add(1, Ordering::Relaxed))
    }

    fn spawn(self: &Arc<Self>, act: impl FnOnce(Client) + Send + 'static) {
        let client = self.client();
        let mut threads = lock(&self.threads);
        threads.retain(|thread| !thread.is_finished());
        threads.push(thread::spawn(move || act(client)));
    }

    fn track(&self, job: Job, may_be_resumed: bool) -> Arc<Tracked> {
        self.recorder.record(Event::Job(job.clone()));
        let tracked =
            Arc::new(Tracked { job, receipt: OnceLock::new(), may_be_resumed: may_be_resumed.into() });
        lock(&self.jobs).push(tracked.clone());
        tracked
    }

    fn jobs(&self) -> Vec<Arc<Tracked>> {
        lock(&self.jobs).clone()
    }

    fn has_ended(&self, tracked: &Tracked) -> bool {
        !tracked.may_be_resumed.load(Ordering::Relaxed)
            && self.recorder.wait_for(&tracked.job.name, Moment::Ended, Duration::ZERO).is_some()
    }

    fn may_call(&self, peer: PeerIndex) -> bool {
        let peers = lock(&self.confined_to);
        peers.is_empty() || peers.contains(&peer)
    }

    fn is_stopped(&self) -> bool {
        self.stopped.load(Ordering::Relaxed)
    }

    fn stop(&self) {
        self.stopped.store(true, Ordering::Relaxed);
        let next = || lock(&self.threads).pop();
        while let Some(thread) = next() {
            thread.join().expect("a client panicked");
        }
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
