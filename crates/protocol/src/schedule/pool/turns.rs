//! Whose turn it is, where there are too few threads.
//!
//! The jobs stand in [lines](Line). A line **owes** the time that its jobs have had, and pays that off at the rate of its
//! weight. The thread goes to the line that would be clear first. Nothing tells an easy job from a hard one but trying
//! it, so a job that has only just come is **fresh**: it may borrow, and priority counts little against it.

use super::lines::{Line, is_new, waiting_since};
use super::workers::{Slot, Workers};
use crate::base::outbox::Outbox;
use crate::base::tuning::{LEAST_FRESH_WEIGHT, MOST_SLICES, NEWEST_SHARES};
use crate::truth::{Job, Jobs};
use crate::{JobId, Time};
use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

#[derive(Default)]
pub struct Turns {
    accounts: BTreeMap<Line, Account>,
    counted: Time,
    /// The line whose turn is next comes first.
    heads: Vec<(Line, JobId)>,
    /// The last to be submitted of all the jobs that have waited here.
    latest: Option<(Time, JobId)>,
    /// The threads that heavy jobs keep, in no line. Only the others go by turns.
    kept: BTreeMap<JobId, usize>,
    /// The most weight that any job has left for those.
    heaviest: f64,
    /// The weight of each priority's round. Together they weigh as much as their heaviest job, however many they hold.
    rounds: BTreeMap<Line, f64>,
    /// What the new jobs of each priority weigh together.
    backlogs: BTreeMap<i8, f64>,
}

#[derive(Clone, Copy, Default)]
struct Account {
    debt: Duration,
    last_turn: Time,
}

pub fn is_fresh(job: &Job, out: &Outbox) -> bool {
    job.hints.service.total < out.timing.slice() && out.since(job.submitted()) < out.timing.head_start()
}

impl Turns {
    /// Books the time up to now.
    pub fn count(&mut self, workers: &mut Workers, jobs: &mut Jobs, out: &Outbox) {
        let mut kept = self.kept.clone();
        for slot in workers.iter_mut().filter(|slot| !slot.task.only_fills_time() && !slot.is_dismissed()) {
            let time = out.since(self.counted.max(slot.since));
            if let Some(left) = kept.get_mut(&slot.job).filter(|left| **left > 0) {
                *left -= 1;
            } else {
                let account = self.accounts.entry(slot.line).or_default();
                *account = Account { debt: account.debt + time, last_turn: out.now() };
            }
            if let Some(hints) = jobs.hints_mut(slot.job).filter(|_| !slot.task.is_spare()) {
                (hints.service.total, hints.service.last) = (hints.service.total + time, Some(out.now()));
            }
            if let Some(job) = jobs.get(slot.job).filter(|job| !is_new(job, out)) {
                slot.line = Line::round_of(job);
            }
        }
        self.counted = out.now();
    }

    /// Where some of the `held` jobs must take turns, each keeps the whole threads that its weight is due. That leaves at
    /// least one, and what is left of its weight is for those.
    pub fn reserve(&mut self, held: &[&Job], out: &Outbox) {
        let per_thread = held.iter().map(|job| job.weight()).sum::<f64>() / out.threads().max(1) as f64;
        let is_crowded = held.len() > out.threads()
            || held.iter().any(|job| job.weight() < per_thread && !is_new(job, out));
        // A job that runs alone takes turns for the whole peer. One that kept a thread would never let such a turn end.
        let may_keep = is_crowded && !held.iter().any(|job| job.hints.restrictions.alone);
        let due = held.iter().map(|job| (job.id, (job.weight() / per_thread) as usize));
        self.kept = due.filter(|&(_, threads)| threads > 0 && may_keep).collect();

        let left = |job: &Job| job.weight() - self.kept_for(job.id) as f64 * per_thread;
        let old = || held.iter().filter(|job| !is_new(job, out));
        let (most, total) = old().fold((0.0, 0.0), |(most, sum), job| (left(job).max(most), sum + left(job)));
        let mut rounds = BTreeMap::new();
        for job in old().filter(|_| total > 0.0) {
            *rounds.entry(Line::round_of(job)).or_default() += left(job) * most / total;
        }
        (self.heaviest, self.rounds) = (held.iter().map(|job| left(job)).fold(0.0, f64::max), rounds);

        self.backlogs.clear();
        for job in held.iter().filter(|job| is_new(job, out)) {
            *self.backlogs.entry(job.priority()).or_default() += job.weight();
        }
    }

    pub fn kept_for(&self, job: JobId) -> usize {
        self.kept.get(&job).copied().unwrap_or(0)
    }

    pub fn latest(&self) -> Option<JobId> {
        self.latest.map(|(_, job)| job)
    }

    /// It is the likeliest to have a user waiting for it, so it is let through for all of its head start.
    pub fn is_latest(&self, job: &Job, out: &Outbox) -> bool {
        self.latest() == Some(job.id) && is_new(job, out)
    }

    /// Of the line, while it serves that job. The heaviest job has one for each of the line's shares.
    fn weight(&self, line: Line, job: &Job, out: &Outbox) -> f64 {
        let weight = match self.backlogs.get(&job.priority()) {
            // It serves them all alike, so it has the weight of all. Or they would pile up beside one heavier job.
            Some(backlog) if line == Line::LeastServed => job.weight().max(backlog / line.shares()),
            _ => self.rounds.get(&line).copied().unwrap_or(job.weight()),
        };
        let least = match is_fresh(job, out) || self.is_latest(job, out) {
            true => LEAST_FRESH_WEIGHT,
            false => MOST_SLICES.recip(),
        };
        (weight / self.heaviest).max(least).min(1.0) * line.shares()
    }

    /// The least goes first. Of lines that owe nothing, that is the one that has waited longest for its weight.
    fn standing(&self, line: Line, job: &Job, out: &Outbox) -> (i64, Reverse<Duration>) {
        let Account { debt, last_turn } = self.accounts.get(&line).copied().unwrap_or_default();
        // The latest job finds some left, whatever those before it have borrowed.
        let loans = if self.is_latest(job, out) { NEWEST_SHARES } else { 1.0 };
        let loan = if is_fresh(job, out) { out.timing.loan().mul_f64(loans) } else { Duration::ZERO };
        let (weight, waited) = (self.weight(line, job, out), out.since(last_turn.max(waiting_since(job))));
        let micros_to_pay = (debt.as_micros() as f64 - loan.as_micros() as f64) / weight;
        (micros_to_pay as i64, Reverse(waited.mul_f64(weight)))
    }

    /// The `waiting` jobs have work here, and no worker but those that they keep.
    pub fn line_up(&mut self, waiting: &[&Job], workers: &Workers, jobs: &Jobs, out: &Outbox) {
        self.latest = waiting.iter().map(|job| (job.submitted(), job.id)).max().max(self.latest);
        let mut heads = Line::heads(waiting, out);
        let working = workers.iter().filter(|slot| slot.is_active() && !slot.task.only_fills_time());
        let served = working.filter_map(|slot| Some((slot.line, jobs.get(slot.job)?)));
        let mut weights = BTreeMap::new();
        for (line, job) in heads.iter().copied().chain(served) {
            let weight = weights.entry(line).or_insert(0.0);
            *weight = self.weight(line, job, out).max(*weight);
        }
        self.pay_off(&weights, out);
        heads.sort_by_cached_key(|&(line, job)| self.standing(line, job, out));
        self.heads = heads.into_iter().map(|(line, job)| (line, job.id)).collect();
    }

    /// All lines pay until one that is `in_use` is clear. That one may be unable to take more, so no debt stays large.
    fn pay_off(&mut self, in_use: &BTreeMap<Line, f64>, out: &Outbox) {
        let weight = |line: &Line| in_use.get(line).copied().unwrap_or(line.shares());
        let time_to = |rest, line: &Line| {
            let debt = self.accounts.get(line).map_or(Duration::ZERO, |account| account.debt);
            debt.saturating_sub(rest).div_f64(weight(line))
        };
        let until_clear = in_use.keys().map(|line| time_to(Duration::ZERO, line)).min();
        let until_small = self.accounts.keys().map(|line| time_to(out.timing.most_debt(), line));
        let time = until_small.chain(until_clear).max().unwrap_or_default();
        for (line, account) in &mut self.accounts {
            account.debt = account.debt.saturating_sub(time.mul_f64(weight(line)));
        }
    }

    pub fn heads(&self) -> impl Iterator<Item = JobId> {
        self.heads.iter().map(|&(_, job)| job)
    }

    /// How many heads come before the job.
    pub fn place_of(&self, job: &Job) -> usize {
        self.heads().position(|head| head == job.id).unwrap_or(self.heads.len())
    }

    /// The one whose time the job would use.
    pub fn line_of(&self, job: &Job, out: &Outbox) -> Line {
        self.heads.get(self.place_of(job)).map_or(Line::last_of(job, out), |&(line, _)| line)
    }

    /// Whether the worker must give up its thread to the `waiting` job.
    pub fn is_over(&self, slot: &Slot, waiting: &Job, jobs: &Jobs, out: &mut Outbox) -> bool {
        let Some(served) = jobs.get(slot.job) else { return true };
        // A job and its own challenger simply go round.
        let line = if slot.job == waiting.id { slot.line } else { self.line_of(waiting, out) };
        let is_hurried = !(line.is_round() && slot.line.is_round());
        if !out.is_due(slot.since + if is_hurried { out.timing.short_slice() } else { out.timing.slice() }) {
            return false;
        }
        let is_over = if line != slot.line {
            self.standing(line, waiting, out) < self.standing(slot.line, served, out)
        } else if line == Line::last_of(served, out) || slot.task.is_spare() {
            // All who head no line wait in this one, behind a head that may be unable to begin.
            out.is_due(slot.since + out.timing.slice())
        } else {
            line.order(waiting, served, out).is_lt()
        };
        if !is_over {
            out.timer(out.timing.short_slice());
        }
        is_over
    }
}
