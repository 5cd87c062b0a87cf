//! Reads peers' traces, as `docs/api.md` describes them.

use anyhow::{Context, Result};
use history::{Event, History, Record, Seconds};
use serde::Deserialize;
use std::ops::Range;
use std::path::Path;
use std::{fmt, fs};

/// Peers report their last nodes up to this long after the history closes.
const LAST_COUNTS: Seconds = 1.5;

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
    pub ledger_bytes: u64,
    pub ledger_bytes_max: u64,
    pub steal_requests: u64,
    pub bytes_sent_across_sites: u64,
}

impl Stats {
    fn since(self, earlier: &Self) -> Self {
        Self {
            busy_micros: self.busy_micros.saturating_sub(earlier.busy_micros),
            nodes: self.nodes.saturating_sub(earlier.nodes),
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
}

#[derive(Deserialize)]
struct Line {
    t: u64,
    #[serde(flatten)]
    note: Note,
}

/// Reads every `PEER.jsonl` in the folder, if there is such a folder. What the peers did before or after the
/// recording is left out, so one fleet can serve many.
pub fn read_all(folder: &Path, epoch: f64, history: &History) -> Result<Vec<Boot>> {
    let faults: Vec<_> =
        history.records.iter().filter(|record| !matches!(record.event, Event::Call(_))).collect();
    let closed = history.records.iter().find(|record| record.event == Event::End);
    let until = closed.map_or(f64::INFINITY, |end| end.at + LAST_COUNTS);
    let mut boots = Vec::new();
    for entry in fs::read_dir(folder).into_iter().flatten() {
        let path = entry?.path();
        let peer = path.file_stem().and_then(|stem| stem.to_str()?.parse().ok());
        let peer = peer.with_context(|| format!("{} is not named after a peer's number", path.display()))?;
        let mut lives = parse(peer, &fs::read(&path)?, epoch, until);
        let mut next_boot = f64::INFINITY;
        for boot in lives.iter_mut().rev() {
            boot.apply(&faults, next_boot);
            boot.count_from_time_0();
            next_boot = boot.life.start;
        }
        boots.extend(lives.into_iter().filter(|boot| boot.life.end >= 0.0));
    }
    Ok(boots)
}

/// A power cut may leave a line unfinished, and the next life's first line then follows on from it.
fn parse_line(line: &[u8]) -> Option<Line> {
    let mut starts = (0..line.len()).filter(|&start| line[start] == b'{');
    starts.find_map(|start| serde_json::from_slice(&line[start..]).ok())
}

/// Skips lines that are torn, or of no use here.
fn parse(peer: usize, trace: &[u8], epoch: f64, until: Seconds) -> Vec<Boot> {
    let mut boots: Vec<Boot> = Vec::new();
    for Line { t, note } in trace.split(|&byte| byte == b'\n').filter_map(parse_line) {
        let at = t as f64 / 1e6 - epoch;
        match (note, boots.last_mut()) {
            _ if at > until => {}
            (Note::Boot { boot: number, threads }, _) => {
                let stats = vec![(at, Stats { threads, ..Stats::default() })];
                boots.push(Boot { peer, number, started: at, life: at..at, stats, ..Boot::default() });
            }
            (Note::Stats(stats), Some(boot)) => {
                boot.life.end = at;
                boot.stats.push((at, stats));
            }
            (note, Some(boot)) => boot.notes.push((at, note)),
            (_, None) => {}
        }
    }
    boots
}

impl fmt::Display for Boot {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "peer {} in {}", self.peer, self.site)
    }
}

impl Boot {
    fn apply(&mut self, faults: &[&Record], next_boot: Seconds) {
        for &&Record { at, ref event } in faults.iter().take_while(|record| record.at < next_boot) {
            match event {
                Event::Started { peer, site, .. } if *peer == self.peer => {
                    self.site.clone_from(site);
                    self.started = if at <= self.life.start { at } else { self.started };
                }
                // The start before that death was another life's.
                Event::Killed { peers } if at <= self.life.start && peers.contains(&self.peer) => {
                    self.started = self.life.start;
                }
                _ if at <= self.life.start => {}
                Event::Paused { peers } if peers.contains(&self.peer) => self.pauses.push(at..f64::INFINITY),
                Event::Resumed { peers } if peers.contains(&self.peer) => {
                    self.pauses.last_mut().into_iter().for_each(|pause| pause.end = at);
                }
                Event::Killed { peers } if peers.contains(&self.peer) => {
                    (self.life.end, self.killed) = (at, true);
                    return;
                }
                _ => {}
            }
        }
    }

    fn count_from_time_0(&mut self) {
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

    pub fn last_stats(&self) -> Stats {
        self.stats.last().map(|&(_, stats)| stats).unwrap_or_default()
    }

    /// For the checker, as the workers reported them.
    pub(super) fn searches(&self) -> impl Iterator<Item = Record> {
        self.notes.iter().filter_map(|&(at, ref note)| {
            let &Note::Searched { worker, ref job, part, nodes, cpu_micros } = note else { return None };
            let (id, cpu) = (job.clone(), cpu_micros as f64 / 1e6);
            Some(Record { at, event: Event::Searched { peer: self.peer, worker, id, part, nodes, cpu } })
        })
    }

    /// For the checker, about once a second.
    pub(super) fn work(&self) -> impl Iterator<Item = Record> {
        let seconds = self.stats.chunk_by(|one, other| one.0.floor() == other.0.floor());
        seconds.map(|second| second[0]).filter(|&(at, _)| at >= 0.0).map(|(at, stats)| Record {
            at,
            event: Event::Work { peer: self.peer, nodes: stats.nodes, workers: stats.threads },
        })
    }
}
