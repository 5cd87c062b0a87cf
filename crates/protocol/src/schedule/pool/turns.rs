//! Whose turn it is, where jobs outnumber the threads.
//!
//! Nothing tells an easy job from a hard one but trying it, and any one order of trying lets some batch or stream starve
//! a job. So the jobs stand in several [lines](Line) at once, and the lines share the threads' time. A job is
//! **new** until it has had a head start. Where none is, there is one line, and the jobs simply go round.

use super::workers::{Slot, Workers};
use crate::base::outbox::Outbox;
use crate::base::tuning::{MOST_LINE_WEIGHT, MOST_SLICES, NEWEST_SHARES};
use crate::truth::{Job, Jobs};
use crate::{JobId, Time};
use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

/// Each is named after the job at its head.
#[derive(Clone, Copy, PartialEq)]
pub enum Line {
    /// An easy job that follows a batch.
    Newest,
    /// One within a batch.
    Smallest,
    /// So every job begins, however many older ones are going round.
    LeastServed,
    /// So no stream of new jobs stops one that has begun.
    Oldest,
    /// All that are no longer new.
    LongestWaiting,
}

const LINES: [Line; 5] =
    [Line::Newest, Line::Smallest, Line::LeastServed, Line::Oldest, Line::LongestWaiting];

#[derive(Default)]
pub struct Turns {
    /// The threads' time that each line has had, over its share and its jobs' weights.
    used: [Duration; LINES.len()],
    /// Each line's place by that. It tells apart those that have saved up all that they may.
    ranks: [usize; LINES.len()],
    counted: Time,
    /// The line that has had least comes first.
    heads: Vec<(Line, JobId)>,
    /// The threads that heavy jobs keep, in no line. Only the others go by turns.
    kept: BTreeMap<JobId, usize>,
}

pub fn is_new(job: &Job, out: &Outbox) -> bool {
    job.hints.service.total < out.timing.head_start()
}

pub fn waiting_since(job: &Job) -> Time {
    job.hints.service.last.unwrap_or(job.submitted())
}

impl Turns {
    /// Books the time up to now.
    pub fn count(&mut self, workers: &mut Workers, jobs: &mut Jobs, out: &Outbox) {
        for slot in workers.iter_mut().filter(|slot| !slot.task.only_fills_time() && !slot.is_dismissed()) {
            let time = out.since(self.counted.max(slot.since));
            let weight =
                jobs.get(slot.job).map_or(1.0, Job::weight).clamp(MOST_LINE_WEIGHT.recip(), MOST_LINE_WEIGHT);
            let share = if slot.line == Line::Newest { NEWEST_SHARES } else { 1.0 };
            if !self.kept.contains_key(&slot.job) {
                self.used[slot.line as usize] += time.div_f64(weight * share);
            }
            if let Some(hints) = jobs.hints_mut(slot.job).filter(|_| !slot.task.is_spare()) {
                (hints.service.total, hints.service.last) = (hints.service.total + time, Some(out.now()));
            }
            if jobs.get(slot.job).is_none_or(|job| !is_new(job, out)) {
                slot.line = Line::LongestWaiting;
            }
        }
        let mut lines = LINES.map(|line| line as usize);
        lines.sort_by_key(|&line| (self.used[line], self.ranks[line]));
        lines.into_iter().enumerate().for_each(|(rank, line)| self.ranks[line] = rank);
        // A line that was empty saves up no more than a slice.
        let least = self.used.into_iter().max().unwrap_or_default().saturating_sub(out.timing.slice());
        (self.used, self.counted) = (self.used.map(|used| used.max(least)), out.now());
    }

    /// Where the `held` jobs outnumber the threads, each keeps the whole ones that its weight is due. That leaves at
    /// least one.
    pub fn reserve(&mut self, held: &[&Job], out: &Outbox) {
        let total: f64 = held.iter().map(|job| job.weight()).sum();
        let due = held.iter().map(|job| (job.id, (out.threads() as f64 * job.weight() / total) as usize));
        self.kept = due.filter(|&(_, threads)| threads > 0 && held.len() > out.threads()).collect();
    }

    pub fn kept_for(&self, job: JobId) -> usize {
        self.kept.get(&job).copied().unwrap_or(0)
    }

    /// The `waiting` jobs have work here, and no worker.
    pub fn line_up(&mut self, waiting: &[&Job], out: &Outbox) {
        let new = || waiting.iter().filter(|job| is_new(job, out));
        let old = || waiting.iter().filter(|job| !is_new(job, out));
        // New jobs cut every turn short, so a heavy job must then have more turns, and not longer ones.
        let most = if new().next().is_some() { MOST_SLICES } else { 1.0 };
        let lightest = old().map(|job| job.weight()).fold(f64::MAX, f64::min);
        let waited = |job: &Job| out.since(waiting_since(job)).mul_f64((job.weight() / lightest).min(most));
        let head = |line| match line {
            Line::Newest => new().max_by_key(|job| job.submitted()),
            Line::Smallest => new().min_by_key(|job| {
                ((f64::from(job.spec.file.length) / job.weight()) as u64, Reverse(job.submitted()))
            }),
            Line::LeastServed => new().min_by_key(|job| {
                let service = job.hints.service;
                (service.last.map(|_| service.total), Reverse(job.weight() as u64), job.submitted())
            }),
            Line::Oldest => new().min_by_key(|job| job.submitted()),
            Line::LongestWaiting => old().min_by_key(|job| Reverse(waited(job))),
        };
        self.heads = LINES.into_iter().filter_map(|line| Some((line, head(line)?.id))).collect();
        self.heads.sort_by_key(|&(line, _)| self.ranks[line as usize]);
    }

    pub fn heads(&self) -> impl Iterator<Item = JobId> {
        self.heads.iter().map(|&(_, job)| job)
    }

    /// How many heads come before the job.
    pub fn place_of(&self, job: &Job) -> usize {
        self.heads().position(|head| head == job.id).unwrap_or(LINES.len())
    }

    /// The one whose time the job would use.
    pub fn line_of(&self, job: &Job, out: &Outbox) -> Line {
        let otherwise = if is_new(job, out) { Line::Oldest } else { Line::LongestWaiting };
        self.heads.get(self.place_of(job)).map_or(otherwise, |&(line, _)| line)
    }

    /// Whether the worker's line has had so much more than the `waiting` job's that it must give up its thread.
    pub fn is_ahead(&self, slot: &Slot, waiting: &Job, out: &mut Outbox) -> bool {
        // A job and its own challenger have their own turns.
        if slot.job == waiting.id {
            return false;
        }
        let (line, short) = (self.line_of(waiting, out), out.timing.short_slice());
        let lacking = (self.used[line as usize] + short).saturating_sub(self.used[slot.line as usize]);
        if slot.line != line && !lacking.is_zero() {
            out.timer(lacking.max(out.timing.moment()));
        }
        lacking.is_zero() && (waiting.hints.service.last.is_none() || out.is_due(slot.since + short))
    }
}
