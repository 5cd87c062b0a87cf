//! How many nodes the fleet expanded, with how much work, and when.

use super::Timeline;
use crate::{Event, PeerIndex, Record, Seconds};
use std::collections::BTreeMap;

/// How much older than its record a sample's count may be.
const SAMPLE_LAG: Seconds = 5.0;

pub struct Work {
    /// Together they cover the life of every process.
    stretches: Vec<Stretch>,
}

#[derive(Clone, Copy, Default)]
pub struct Effort {
    pub work: f64,
    pub nodes: f64,
    /// The time that live workers had.
    pub live: Seconds,
}

/// One peer's time between two samples.
#[derive(Clone, Copy)]
struct Stretch {
    peer: PeerIndex,
    from: Seconds,
    to: Seconds,
    /// `None` after a process's last sample.
    nodes: Option<u64>,
    work: u64,
    workers: usize,
}

#[derive(Clone, Copy)]
struct Sample {
    at: Seconds,
    nodes: u64,
    work: u64,
    workers: usize,
}

impl Work {
    pub fn of_nodes(records: &[Record]) -> Self {
        Self::of(records, false)
    }

    /// Each task counts as a node.
    pub fn of_tasks(records: &[Record]) -> Self {
        Self::of(records, true)
    }

    fn of(records: &[Record], counts_tasks: bool) -> Self {
        let (mut stretches, mut latest) = (vec![], BTreeMap::<PeerIndex, Sample>::new());
        let since = |last: Sample, peer, to| Stretch {
            peer,
            from: last.at,
            to,
            nodes: None,
            work: 0,
            workers: last.workers,
        };
        for &Record { at, ref event } in records {
            match *event {
                Event::Started { peer, .. } => {
                    let last = latest.insert(peer, Sample { at, nodes: 0, work: 0, workers: 1 });
                    stretches.extend(last.map(|last| since(last, peer, at)));
                }
                Event::Killed { ref peers } => {
                    stretches.extend(
                        peers.iter().filter_map(|&peer| Some(since(latest.remove(&peer)?, peer, at))),
                    );
                }
                Event::Work { peer, nodes, work, tasks, workers } => {
                    let nodes = if counts_tasks { tasks } else { nodes };
                    let work = work.filter(|_| !counts_tasks).unwrap_or(nodes);
                    let Some(last) = latest.get_mut(&peer) else { continue };
                    let new_nodes = Some(nodes.saturating_sub(last.nodes));
                    stretches.push(Stretch {
                        nodes: new_nodes,
                        work: work.saturating_sub(last.work),
                        workers,
                        ..since(*last, peer, at)
                    });
                    *last = Sample { at, nodes, work, workers };
                }
                _ => {}
            }
        }
        let end = records.last().map_or(0.0, |record| record.at);
        stretches.extend(latest.into_iter().map(|(peer, last)| since(last, peer, end)));
        Self { stretches }
    }

    pub fn was_sampled(&self) -> bool {
        self.stretches.iter().any(|stretch| stretch.nodes.is_some())
    }

    /// When the last sample with any nodes was taken.
    pub fn end(&self) -> Option<Seconds> {
        self.stretches
            .iter()
            .filter(|stretch| stretch.nodes > Some(0))
            .map(|stretch| stretch.to)
            .reduce(f64::max)
    }

    /// A time before which the fleet cannot have expanded so many nodes since `start`: infinite if it never did.
    pub fn earliest_time_for(&self, nodes: u64, start: Seconds) -> Seconds {
        if !self.stretches.iter().any(|stretch| stretch.nodes.is_some() && stretch.to > start + SAMPLE_LAG) {
            return start;
        }
        let rate = |stretch: &Stretch| Some(stretch.nodes? as f64 / (stretch.to - stretch.from).max(0.5));
        let top_rate = self.stretches.iter().filter_map(rate).fold(0.0, f64::max);
        let mut stretches: Vec<_> = self.stretches.iter().filter(|stretch| stretch.to >= start).collect();
        stretches.sort_by(|one, other| one.from.total_cmp(&other.from));
        let mut total = 0.0;
        let enough = stretches.into_iter().find(|stretch| {
            let unsampled = top_rate * (stretch.to - stretch.from + SAMPLE_LAG);
            total += stretch.nodes.map_or(unsampled, |nodes| nodes as f64);
            total >= nodes as f64
        });
        enough.map_or(Seconds::INFINITY, |stretch| start.max(stretch.from - SAMPLE_LAG))
    }

    /// For each whole second of the history.
    pub fn by_second(&self, timeline: &Timeline) -> Vec<Effort> {
        let end = self.stretches.iter().map(|stretch| stretch.to).fold(0.0, f64::max);
        let mut seconds = vec![Effort::default(); end as usize + 1];
        for &Stretch { peer, from, to, nodes, work, workers } in &self.stretches {
            // A process that runs but has long sent no sample counts as idle.
            let is_known = nodes.is_some() || to - from > SAMPLE_LAG;
            if !is_known || to <= from || !timeline.throughout(from, to - 1e-9, |fleet| fleet.runs(peer)) {
                continue;
            }
            for (second, sum) in seconds.iter_mut().enumerate().take(to as usize + 1).skip(from as usize) {
                let overlap = to.min(second as f64 + 1.0) - from.max(second as f64);
                sum.work += work as f64 * overlap / (to - from);
                sum.nodes += nodes.unwrap_or(0) as f64 * overlap / (to - from);
                sum.live += workers as f64 * overlap;
            }
        }
        seconds
    }
}
