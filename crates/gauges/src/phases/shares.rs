//! What the threads' time went on. Processor time is measured, and the rest goes by the steps that were under way.

use super::jobs::Job;
use super::spans::Span;
use crate::{Boot, Note, Seconds, Stats, Step};
use std::collections::BTreeMap;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Use {
    Solving,
    /// Any other computing, which is mostly unpacking and parsing.
    Reading,
    /// The protocol's thread, which also encrypts and sends.
    Messages,
    /// A thread that is idle while a write is under way.
    Disk,
    /// The machine's next presolve is of a job that exists, and whose file it has yet to get or to parse.
    WaitingForTheFile,
    /// Its presolve is at a serial step, or waits for tasks.
    WaitingInPresolve,
    /// It has tasks or subtrees, but too few.
    WaitingForMore,
    WaitingForWork,
}

/// In thread-seconds.
#[derive(Debug, Default)]
pub struct Shares(pub BTreeMap<Use, Seconds>);

/// A counter's readings, in seconds.
struct Counter(Vec<(Seconds, Seconds)>);

impl Counter {
    fn at(&self, time: Seconds) -> Seconds {
        match self.0.split_at(self.0.partition_point(|&(at, _)| at <= time)) {
            ([.., (from, less)], [(to, more), ..]) => less + (more - less) * (time - from) / (to - from),
            ([.., (_, only)], []) | ([], [(_, only), ..]) => *only,
            ([], []) => 0.0,
        }
    }
}

impl Shares {
    pub(super) fn add(&mut self, boot: &Boot, spans: &[Span], jobs: &[Job], until: Seconds) {
        let is_here = |span: &&Span| std::ptr::eq(span.boot, boot);
        let counter = |read: fn(&Stats) -> u64| {
            Counter(boot.stats.iter().map(|(at, stats)| (*at, read(stats) as f64 / 1e6)).collect())
        };
        let (protocol, disk) = (counter(|stats| stats.protocol_micros), counter(|stats| stats.disk_micros));
        let mut cpu = counter(|stats| stats.cpu_micros);
        cpu.0.extend(boot.notes.iter().filter_map(|(at, note)| match note {
            Note::Began { cpu_micros, .. } | Note::Finished { cpu_micros, .. } => {
                Some((*at, *cpu_micros as f64 / 1e6))
            }
            _ => None,
        }));
        cpu.0.sort_by(|one, other| one.0.total_cmp(&other.0));

        // Each state's starts and ends, so that a sweep can count those that are open.
        let mut changes = Vec::new();
        for span in spans.iter().filter(is_here) {
            let state = match span.step {
                Step::Presolve => Use::WaitingInPresolve,
                Step::Task | Step::Search => Use::WaitingForMore,
                _ => continue,
            };
            changes.extend([(span.time.start, state, 1), (span.time.end, state, -1)]);
        }
        for job in jobs {
            if let Some(first) = job.first(Step::Presolve).filter(is_here) {
                let state = Use::WaitingForTheFile;
                changes
                    .extend([(job.checked.min(first.time.start), state, 1), (first.time.start, state, -1)]);
            }
        }
        let (mut now, end) = (boot.life.start.max(0.0), boot.life.end.min(until));
        changes.push((end, Use::WaitingForWork, 0));
        changes.sort_by(|one, other| one.0.total_cmp(&other.0));

        let (threads, mut open) = (boot.last_stats().threads as f64, BTreeMap::<Use, i32>::new());
        for (at, state, change) in changes {
            let next = at.min(end).max(now);
            let [all, messages, writing] =
                [&cpu, &protocol, &disk].map(|it| (it.at(next) - it.at(now)).max(0.0));
            let states = [Use::WaitingInPresolve, Use::WaitingForMore, Use::WaitingForTheFile];
            let waits =
                states.into_iter().find(|state| open.get(state) > Some(&0)).unwrap_or(Use::WaitingForWork);
            let is_solving = matches!(waits, Use::WaitingInPresolve | Use::WaitingForMore);
            let idle = (threads * (next - now) - all).max(0.0);
            for (on, seconds) in [
                (if is_solving { Use::Solving } else { Use::Reading }, (all - messages).max(0.0)),
                (Use::Messages, messages.min(all)),
                (Use::Disk, writing.min(idle)),
                (waits, (idle - writing).max(0.0)),
            ] {
                *self.0.entry(on).or_default() += seconds;
            }
            *open.entry(state).or_default() += change;
            now = next;
        }
    }
}
