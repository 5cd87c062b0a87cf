//! What a timed run used: processors, memory and links.

use crate::fleet::Fleet;
use crate::usage;
use serde::{Deserialize, Serialize};
use std::collections::HashMap;
use std::time::{Duration, Instant};
use std::{fmt, fs};

/// A process that dies takes at most this much of its work out of the count.
const PERIOD: Duration = Duration::from_millis(50);

#[derive(Serialize)]
pub struct Expense {
    seconds: f64,
    /// Processor time, of all the peers.
    work_seconds: f64,
    /// Workers that had a task, on average.
    busy_threads: Option<f64>,
    /// Of the time of the live peers' threads.
    pub busy_share: Option<f64>,
    /// By the peers' own count of their messages.
    bytes_sent: Option<u64>,
    /// Whole frames, counted at the shaped links.
    bytes_between_sites: Option<u64>,
    /// Of the largest process.
    pub peak_mib: f64,
}

pub struct Meter {
    began: Instant,
    next_sample: Instant,
    /// Each process's processor time at the beginning, and at its last sample.
    worked: HashMap<u32, [f64; 2]>,
    peak_mib: f64,
    counted_before: Counters,
    crossed_before: u64,
}

impl Default for Meter {
    fn default() -> Self {
        let began = Instant::now();
        let (worked, counted_before) = Default::default();
        Self { began, next_sample: began, worked, peak_mib: 0.0, counted_before, crossed_before: 0 }
    }
}

impl Meter {
    /// It leaves out what the fleet has used so far.
    pub fn of(fleet: &Fleet) -> Self {
        let pids = fleet.machines.iter().filter_map(|machine| machine.pid());
        let worked = pids.filter_map(|pid| Some((pid, [usage::of(pid)?.cpu_seconds; 2]))).collect();
        Self {
            worked,
            counted_before: Counters::of(fleet),
            crossed_before: crossed(fleet),
            ..Self::default()
        }
    }

    pub fn sample(&mut self, pids: impl IntoIterator<Item = u32>) {
        if Instant::now() < self.next_sample {
            return;
        }
        self.next_sample = Instant::now() + PERIOD;
        for pid in pids {
            if let Some(usage) = usage::of(pid) {
                self.worked.entry(pid).or_default()[1] = usage.cpu_seconds;
            }
            self.peak_mib = self.peak_mib.max(usage::peak_mib(pid).unwrap_or(0.0));
        }
    }

    pub fn expense(&self) -> Expense {
        Expense {
            seconds: self.began.elapsed().as_secs_f64(),
            work_seconds: self.worked.values().map(|[first, last]| last - first).sum(),
            busy_threads: None,
            busy_share: None,
            bytes_sent: None,
            bytes_between_sites: None,
            peak_mib: self.peak_mib,
        }
    }

    pub fn expense_of(&self, fleet: &Fleet) -> Expense {
        let (expense, counted, before) = (self.expense(), Counters::of(fleet), self.counted_before);
        Expense {
            busy_threads: Some((counted.busy_micros - before.busy_micros) as f64 / 1e6 / expense.seconds),
            busy_share: gauges::ratio(
                (counted.used_micros - before.used_micros) as f64,
                (counted.live_micros - before.live_micros) as f64,
            ),
            bytes_sent: Some(counted.bytes_sent - before.bytes_sent),
            bytes_between_sites: fleet.network.is_shaped().then(|| crossed(fleet) - self.crossed_before),
            ..expense
        }
    }
}

fn crossed(fleet: &Fleet) -> u64 {
    fleet.network.links().iter().map(|link| link.traffic().bytes).sum()
}

/// One of a trace's `stats` lines.
#[derive(Default, Deserialize)]
struct Line {
    t: u64,
    threads: u64,
    busy_micros: u64,
    bytes_sent: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
struct Counters {
    busy_micros: u64,
    /// The same, without the workers that linger beyond a peer's threads.
    used_micros: u64,
    live_micros: u64,
    bytes_sent: u64,
}

impl Counters {
    fn of(fleet: &Fleet) -> Self {
        let files = fleet.traces.iter().flat_map(fs::read_dir).flatten().flatten();
        let traces = files.filter_map(|file| fs::read(file.path()).ok());
        traces.fold(Self::default(), |sum, trace| sum.with(&String::from_utf8_lossy(&trace)))
    }

    /// Counters start again with each boot, whose first line has no counters.
    fn with(mut self, trace: &str) -> Self {
        let mut last = Line::default();
        for line in trace.lines() {
            if let Ok(now) = serde_json::from_str::<Line>(line) {
                let busy = now.busy_micros.saturating_sub(last.busy_micros);
                let live = now.t.saturating_sub(last.t) * last.threads;
                self.busy_micros += busy;
                self.used_micros += busy.min(live);
                self.live_micros += live;
                self.bytes_sent += now.bytes_sent.saturating_sub(last.bytes_sent);
                last = now;
            } else if let Ok(gauges::Note::Boot { .. }) = serde_json::from_str(line) {
                last = Line::default();
            }
        }
        self
    }
}

impl fmt::Display for Expense {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let megabytes =
            |bytes: Option<u64>| bytes.map_or("-".into(), |bytes| format!("{:.1}", bytes as f64 / 1e6));
        let Self { seconds, work_seconds, peak_mib, .. } = self;
        write!(
            out,
            "{seconds:.1} s, {work_seconds:.1} core-s of work, {:.1} busy threads ({:.0}% of the live ones), \
             {} MB sent, {} MB between sites, {peak_mib:.0} MiB at the largest peer",
            self.busy_threads.unwrap_or(0.0),
            100.0 * self.busy_share.unwrap_or(0.0),
            megabytes(self.bytes_sent),
            megabytes(self.bytes_between_sites)
        )
    }
}

#[cfg(test)]
mod tests {
    use super::Counters;

    #[test]
    fn the_counters_of_each_life_add_up() {
        let trace = r#"{"t":1,"note":"boot","boot":1,"threads":1}
{"t":2,"note":"stats","threads":1,"busy_micros":5,"bytes_sent":10}
{"t":3,"note":"stats","threads":1,"busy_micros":7,"bytes_sent":30}
{"t":4,"note":"boot","boot":2,"threads":1}
{"t":5,"note":"stats","threads":2,"busy_micros":9,"bytes_sent":4}
{"t":7,"note":"stats","threads":2,"busy_micros":9,"bytes_sent":4}
{"t":8,"note":"sta"#;
        assert_eq!(
            Counters::default().with(trace),
            Counters { busy_micros: 16, used_micros: 1, live_micros: 5, bytes_sent: 34 }
        );
    }
}
