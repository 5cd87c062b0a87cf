//! Concurrent clients that use a fleet as planners would, switch peers at random, and record every call.

mod client;
mod housekeeping;
mod http;
mod last_reads;
mod load;
mod shared;

pub use shared::Workload;

use crate::{Event, Job, PeerIndex, Recorder};
use client::Client;
use http::Http;
use shared::{Shared, lock};
use std::collections::BTreeSet;
use std::path::Path;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::{Duration, Instant};

/// The clients run on threads, which inherit the caller's network namespace. Dropping this stops them.
pub struct Clients(Arc<Shared>);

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
            Client::spawn(&shared, move |client| client.watch(index % 2 == 0));
        }
        if shared.workload.load_jobs_per_second > 0.0 {
            Client::spawn(&shared, load::generate);
            Client::spawn(&shared, housekeeping::keep_house);
        }
        Ok(Self(shared))
    }

    /// Returns at once. A new client tries `first_peer`, then random peers, until the job is acknowledged.
    pub fn submit(&self, job: Job, first_peer: Option<PeerIndex>) {
        let resumes =
            self.0.workload.resumes && job.parameter("time_limit").or(job.parameter("gap")).is_some();
        let tracked = self.0.track(job, resumes);
        Client::spawn(&self.0, move |mut client| {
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
        Client::spawn(&self.0, move |mut client| client.cancel(&tracked));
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
