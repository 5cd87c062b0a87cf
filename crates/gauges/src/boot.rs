//! What one peer counted and noted, from its start until its end.

use crate::Seconds;
use serde::Deserialize;
use std::fmt;
use std::ops::Range;

/// One life of one peer.
#[derive(Debug, Default)]
pub struct Boot {
    pub peer: usize,
    pub site: String,
    /// What other peers' notes call this life.
    pub number: u32,
    /// When the process was started, which is a little before its trace begins.
    pub started: Seconds,
    /// From the first line of its trace until its death, or its last line.
    pub life: Range<Seconds>,
    pub killed: bool,
    pub pauses: Vec<Range<Seconds>>,
    /// The first is all zeros, at the boot or just before the recording began.
    pub stats: Vec<(Seconds, Stats)>,
    pub notes: Vec<(Seconds, Note)>,
}

#[derive(Clone, Copy, Debug, Default, Deserialize)]
#[serde(default)]
pub struct Stats {
    pub threads: usize,
    pub busy: usize,
    pub busy_micros: u64,
    pub nodes: u64,
    /// The simulator does not count it.
    pub work: Option<u64>,
    pub tasks: u64,
    pub ledger_bytes: u64,
    pub ledger_bytes_max: u64,
    pub steal_requests: u64,
    pub bytes_sent_across_sites: u64,
    /// Nor these: the processor time of the process, that of its protocol's thread, and the time with a write under way.
    pub cpu_micros: u64,
    pub protocol_micros: u64,
    pub disk_micros: u64,
}

impl Stats {
    fn since(self, earlier: &Self) -> Self {
        Self {
            busy_micros: self.busy_micros.saturating_sub(earlier.busy_micros),
            nodes: self.nodes.saturating_sub(earlier.nodes),
            work: self.work.map(|work| work.saturating_sub(earlier.work.unwrap_or(0))),
            tasks: self.tasks.saturating_sub(earlier.tasks),
            steal_requests: self.steal_requests.saturating_sub(earlier.steal_requests),
            bytes_sent_across_sites: self
                .bytes_sent_across_sites
                .saturating_sub(earlier.bytes_sent_across_sites),
            ..self
        }
    }
}

#[derive(Debug, Deserialize)]
#[serde(tag = "note", rename_all = "snake_case")]
pub enum Note {
    Boot { boot: u32, threads: usize },
    Stats(Stats),
    Searched { worker: usize, job: String, part: u32, nodes: u64, cpu_micros: u64 },
    Solution { job: String, part: u32, cost: u64, found: bool },
    Needless { job: String, part: u32, held: u64, ages: Vec<(u32, u32)> },
    Stole { job: String, across_sites: bool },
    Rescued { subtrees: usize, boots: Vec<u32> },
    Ended { job: String },
    Trouble { message: String },
    Submitted { job: String, name: String, bytes: u64, upload_micros: u64, check_micros: u64 },
    Began { lap: u64, step: Step, job: String, cpu_micros: u64 },
    Finished { lap: u64, cpu_micros: u64 },
    Answered { job: String },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Step {
    Accept,
    Store,
    Load,
    Presolve,
    Task,
    Search,
}

impl fmt::Display for Boot {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "peer {} in {}", self.peer, self.site)
    }
}

impl Boot {
    /// Drops what came before the recording.
    pub fn count_from_time_0(&mut self) {
        self.stats.drain(..self.stats.partition_point(|&(at, _)| at < 0.0).saturating_sub(1));
        let (_, first) = self.stats[0];
        self.stats.iter_mut().for_each(|(_, stats)| *stats = stats.since(&first));
        self.notes.retain(|&(at, _)| at >= 0.0);
    }

    /// If the peer is live at this time, when it next dies or is paused.
    pub fn live_until(&self, at: Seconds) -> Option<Seconds> {
        let live = self.life.contains(&at) && !self.pauses.iter().any(|pause| pause.contains(&at));
        let pauses = self.pauses.iter().map(|pause| pause.start).filter(|&start| start > at);
        live.then(|| pauses.fold(self.life.end, f64::min))
    }

    /// Each two successive counters, unless the peer was paused between them.
    pub fn stretches(&self) -> impl Iterator<Item = (Range<Seconds>, &Stats, &Stats)> {
        let stretches = self.stats.windows(2).map(|pair| (pair[0].0..pair[1].0, &pair[0].1, &pair[1].1));
        stretches.filter(|(time, ..)| {
            time.start < time.end
                && !self.pauses.iter().any(|pause| pause.start < time.end && time.start < pause.end)
        })
    }

    /// For how long before its death, or before `end`, the trace says nothing and no pause explains that.
    pub fn silence(&self, end: Seconds) -> Seconds {
        let last_line = self.stats.last().map_or(self.life.start, |&(at, _)| at);
        let end = if self.killed { self.life.end.min(end) } else { end };
        let pauses = self.pauses.iter().filter(|pause| pause.end > last_line);
        pauses.fold(end, |end, pause| end.min(pause.start)) - last_line
    }

    /// The counter is traced twice a second, so a trace that was copied at once lacks its last nodes. The workers'
    /// own lines have them. Those that a death has cost are estimated elsewhere, from the counter.
    pub fn nodes(&self) -> u64 {
        let searched =
            |(_, note): &(_, Note)| if let Note::Searched { nodes, .. } = note { *nodes } else { 0 };
        let reported = if self.killed { 0 } else { self.notes.iter().map(searched).sum() };
        self.last_stats().nodes.max(reported)
    }

    pub fn last_stats(&self) -> Stats {
        self.stats.last().map(|&(_, stats)| stats).unwrap_or_default()
    }
}
