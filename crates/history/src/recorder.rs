//! The one clock and the one log that the clients and the fault injector share.

use crate::fleet::Fleet;
use crate::{Call, Event, History, PeerIndex, Reason, Record, Seconds, Status};
use std::collections::HashMap;
use std::fs::File;
use std::io::{self, Write};
use std::path::Path;
use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

/// Clones share one history.
#[derive(Clone)]
pub struct Recorder(Arc<Shared>);

struct Shared {
    began: Instant,
    log: Mutex<Log>,
    sighted: Condvar,
}

struct Log {
    history: History,
    file: File,
    write_error: Option<io::Error>,
    fleet: Fleet,
    /// By job, each moment that has come, with the first peer to tell of it.
    sightings: HashMap<String, Vec<(Moment, PeerIndex)>>,
}

/// A point in a job's life, as some client sees it, at which to aim a fault.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Moment {
    JobAcknowledged,
    SolutionAcknowledged,
    Status(Status),
    Ended,
    Refused(Reason),
}

impl Recorder {
    /// Each record is written at once, so a run that dies leaves its history behind.
    pub fn create(path: &Path, sites: &[String]) -> io::Result<Self> {
        let log = Mutex::new(Log {
            history: History::default(),
            file: File::create(path)?,
            write_error: None,
            fleet: Fleet::default(),
            sightings: HashMap::new(),
        });
        let recorder = Self(Arc::new(Shared { began: Instant::now(), log, sighted: Condvar::new() }));
        recorder.record(Event::Fleet { sites: sites.to_vec() });
        Ok(recorder)
    }

    pub fn now(&self) -> Seconds {
        self.0.began.elapsed().as_micros() as f64 / 1e6
    }

    pub fn record(&self, event: Event) {
        let moments = if let Event::Call(call) = &event { Moment::all_in(call) } else { Vec::new() };
        let mut log = self.log();
        let record = Record { at: self.now(), event };
        log.fleet.apply(&record);
        if let Event::Call(call) = &record.event {
            let known = log.sightings.entry(call.job.clone()).or_default();
            for moment in moments {
                if known.iter().all(|&(earlier, _)| earlier != moment) {
                    known.push((moment, call.peer));
                    self.0.sighted.notify_all();
                }
            }
        }
        log.append(record);
    }

    /// Returns the first peer to tell of the moment as soon as there is one, or `None` after the timeout.
    pub fn wait_for(&self, job: &str, moment: Moment, timeout: Duration) -> Option<PeerIndex> {
        let find = |log: &Log| Some(log.sightings.get(job)?.iter().find(|seen| seen.0 == moment)?.1);
        let waited = self.0.sighted.wait_timeout_while(self.log(), timeout, |log| find(log).is_none());
        find(&waited.unwrap_or_else(PoisonError::into_inner).0)
    }

    /// Everything so far. It fails if the file is missing a record.
    pub fn history(&self) -> anyhow::Result<History> {
        let log = self.log();
        match &log.write_error {
            Some(error) => anyhow::bail!("writing the history: {error}"),
            None => Ok(log.history.clone()),
        }
    }

    /// Looks at the fleet as the records so far leave it.
    pub(crate) fn with_fleet<T>(&self, look: impl FnOnce(&Fleet) -> T) -> T {
        look(&self.log().fleet)
    }

    fn log(&self) -> MutexGuard<'_, Log> {
        self.0.log.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Log {
    fn append(&mut self, record: Record) {
        let line = serde_json::to_string(&record).map_err(io::Error::other);
        if let Err(error) = line.and_then(|line| self.file.write_all((line + "\n").as_bytes())) {
            self.write_error = Some(error);
        }
        self.history.records.push(record);
    }
}

impl Moment {
    fn all_in(call: &Call) -> Vec<Self> {
        let Some(Ok(answer)) = call.answer() else {
            return call.reply.reason().map(Self::Refused).into_iter().collect();
        };
        let mut moments = vec![Self::JobAcknowledged, Self::Status(answer.status)];
        moments.extend(answer.cost().map(|_| Self::SolutionAcknowledged));
        moments.extend(answer.status.has_ended().then_some(Self::Ended));
        moments
    }
}
