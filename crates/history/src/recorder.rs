//! The one clock and the one log that the clients and the fault injector share.

use crate::fleet::Fleet;
use crate::{Answer, Event, History, PeerIndex, Record, Seconds, Status};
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
    /// By job, each answer that brought a new status or cost.
    sightings: HashMap<String, Vec<Sighting>>,
}

/// A point in a job's life, as some client sees it, at which to aim a fault.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Moment {
    JobAcknowledged,
    SolutionAcknowledged,
    Status(Status),
    Ended,
}

#[derive(Clone, Debug)]
pub struct Sighting {
    pub at: Seconds,
    /// The peer that gave the answer.
    pub peer: PeerIndex,
    pub answer: Answer,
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
        let answer = if let Event::Call(call) = &event { call.answer().and_then(Result::ok) } else { None };
        let mut log = self.log();
        let record = Record { at: self.now(), event };
        log.fleet.apply(&record);
        if let (Event::Call(call), Some(answer)) = (&record.event, answer) {
            let known = log.sightings.entry(call.job.clone()).or_default();
            let gist = |answer: &Answer| (answer.status, answer.cost());
            if known.iter().all(|earlier| gist(&earlier.answer) != gist(&answer)) {
                known.push(Sighting { at: record.at, peer: call.peer, answer });
                self.0.sighted.notify_all();
            }
        }
        log.append(record);
    }

    /// Returns the first sighting of the moment as soon as there is one, or `None` after the timeout.
    pub fn wait_for(&self, job: &str, moment: Moment, timeout: Duration) -> Option<Sighting> {
        let find = |log: &Log| log.sightings.get(job)?.iter().find(|seen| moment.is(&seen.answer)).cloned();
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
    fn is(self, answer: &Answer) -> bool {
        match self {
            Self::JobAcknowledged => true,
            Self::SolutionAcknowledged => answer.cost().is_some(),
            Self::Status(status) => answer.status == status,
            Self::Ended => answer.status.has_ended(),
        }
    }
}
