//! Traces when each step of a job begins and ends here, and what the process has used by then. `lab time` reads it.

use crate::trace::{Mark, Step, Trace};
use protocol::{JobId, Key, Stats, WriteId};
use rustix::time::{ClockId, clock_gettime};
use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

static LAPS: AtomicU64 = AtomicU64::new(0);

/// It does nothing if the peer has no trace.
#[derive(Clone, Default)]
pub struct Stopwatch(pub Option<Arc<Trace>>);

/// The step ends when this is dropped.
pub struct Lap(Arc<Trace>, u64);

impl Stopwatch {
    pub fn begin(&self, step: Step, job: JobId) -> Option<Lap> {
        let (trace, lap) = (self.0.clone()?, LAPS.fetch_add(1, Ordering::Relaxed));
        trace.record(Mark::Began { lap, step, job: job.to_string(), cpu_micros: process_micros() });
        Some(Lap(trace, lap))
    }

    pub fn mark(&self, mark: impl FnOnce() -> Mark) {
        if let Some(trace) = &self.0 {
            trace.record(mark());
        }
    }
}

impl Drop for Lap {
    fn drop(&mut self) {
        self.0.record(Mark::Finished { lap: self.1, cpu_micros: process_micros() });
    }
}

/// Lives on the protocol's thread, and times that and its writes.
#[derive(Default)]
pub struct Sampler {
    writes: HashMap<WriteId, Option<Lap>>,
    /// Of the files that are being made of their pieces.
    pub joins: HashMap<JobId, Option<Lap>>,
    /// Since when one write or another has been under way, and for how long that was so before.
    writing_since: Option<Instant>,
    writing: Duration,
}

impl Sampler {
    pub fn on_write(&mut self, stopwatch: &Stopwatch, id: WriteId, key: Key) {
        self.writing_since.get_or_insert_with(Instant::now);
        self.writes
            .insert(id, if let Key::File(job) = key { stopwatch.begin(Step::Store, job) } else { None });
    }

    pub fn on_written(&mut self, id: WriteId) {
        self.writes.remove(&id);
        self.writing += elapsed(self.writing_since.take_if(|_| self.writes.is_empty()));
    }

    pub fn sample(&self, stats: Stats) -> Mark {
        Mark::Stats {
            stats,
            cpu_micros: process_micros(),
            protocol_micros: cpu_time(ClockId::ThreadCPUTime).as_micros() as u64,
            disk_micros: (self.writing + elapsed(self.writing_since)).as_micros() as u64,
        }
    }
}

pub fn cpu_time(clock: ClockId) -> Duration {
    clock_gettime(clock).try_into().unwrap_or_default()
}

fn process_micros() -> u64 {
    cpu_time(ClockId::ProcessCPUTime).as_micros() as u64
}

fn elapsed(since: Option<Instant>) -> Duration {
    since.map_or(Duration::ZERO, |since| since.elapsed())
}
