//! Reads peers' traces, as `docs/reference/api.md` describes them.

use anyhow::{Context, Result};
use gauges::{Boot, Note, Stats};
use history::{Event, History, Record, Seconds};
use serde::Deserialize;
use std::fs;
use std::path::Path;

/// Peers report their last nodes up to this long after the history closes.
const LAST_COUNTS: Seconds = 1.5;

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
            apply(boot, &faults, next_boot);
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
pub fn parse(peer: usize, trace: &[u8], epoch: f64, until: Seconds) -> Vec<Boot> {
    let mut boots: Vec<Boot> = Vec::new();
    for Line { t, note } in trace.split(|&byte| byte == b'\n').filter_map(parse_line) {
        let at = t as f64 / 1e6 - epoch;
        match (note, boots.last_mut()) {
            _ if at > until => {}
            (Note::Boot { boot: number, threads }, _) => {
                let stats = vec![(at, Stats { threads, work: Some(0), ..Stats::default() })];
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

fn apply(boot: &mut Boot, faults: &[&Record], next_boot: Seconds) {
    for &&Record { at, ref event } in faults.iter().take_while(|record| record.at < next_boot) {
        match event {
            Event::Started { peer, site, .. } if *peer == boot.peer => {
                boot.site.clone_from(site);
                boot.started = if at <= boot.life.start { at } else { boot.started };
            }
            // The start before that death was another life's.
            Event::Killed { peers } if at <= boot.life.start && peers.contains(&boot.peer) => {
                boot.started = boot.life.start;
            }
            _ if at <= boot.life.start => {}
            Event::Paused { peers } if peers.contains(&boot.peer) => boot.pauses.push(at..f64::INFINITY),
            Event::Resumed { peers } if peers.contains(&boot.peer) => {
                boot.pauses.last_mut().into_iter().for_each(|pause| pause.end = at);
            }
            Event::Killed { peers } if peers.contains(&boot.peer) => {
                (boot.life.end, boot.killed) = (at, true);
                return;
            }
            _ => {}
        }
    }
}

/// For the checker, about once a second.
pub fn work(boot: &Boot) -> impl Iterator<Item = Record> {
    let seconds = boot.stats.chunk_by(|one, other| one.0.floor() == other.0.floor());
    seconds.map(|second| second[0]).filter(|&(at, _)| at >= 0.0).map(|(at, stats)| Record {
        at,
        event: Event::Work {
            peer: boot.peer,
            nodes: stats.nodes,
            work: stats.work,
            tasks: stats.tasks,
            workers: stats.threads,
        },
    })
}
