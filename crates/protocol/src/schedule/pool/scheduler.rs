//! Which job gets which thread.
//!
//! The first in the [queue](super::fair_queue) takes a free one, or else one that has had its turn from the job that is
//! furthest behind it.

use super::Pool;
use super::fair_queue::Place;
use super::shares::{is_new, is_tried, shares};
use super::suspects::Way;
use super::task::{Searching, Task};
use super::workers::{Slot, State};
use crate::base::message::Subtree;
use crate::base::outbox::Outbox;
use crate::base::task::Work;
use crate::base::tuning::{FAR_LARGER_FILE, PARSED_AHEAD};
use crate::overlay::Overlay;
use crate::schedule::queue::{End, effort};
use crate::truth::{Admission, Held, Job, Jobs};
use crate::{JobId, Order};
use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

/// The jobs that have workers, each with the place of its last. The hindmost comes first.
pub type Served = Vec<(Reverse<Place>, JobId)>;

fn turn(job: &Job, out: &Outbox) -> Duration {
    if is_new(job, out) { out.timing.short_slice() } else { out.timing.slice() }
}

fn is_far_larger(one: &Job, other: &Job) -> bool {
    one.spec.file.length / FAR_LARGER_FILE > other.spec.file.length
}

/// The order of the jobs.
impl Pool {
    /// Books the workers' time up to now.
    pub(super) fn charge(&mut self, jobs: &mut Jobs, out: &Outbox) {
        for slot in self.workers.iter().filter(|slot| !slot.is_dismissed()) {
            let time = out.since(self.charged.max(slot.since));
            // Tasks pay for each thread, so a presolve that takes turns with them pays for its pool.
            let pool = match slot.task {
                Task::Presolve { means, .. } if !self.borrowing.is_empty() => {
                    means.threads.saturating_sub(self.workers_on(slot.job).max(1))
                }
                _ => 0,
            };
            self.turns.charge(slot.job, time * (1 + pool as u32));
            // A peer that runs is here at every beat. A frozen one has done no work.
            let time = time.min(out.timing.silence());
            if let Some(hints) = jobs.hints_mut(slot.job) {
                hints.service.add(time);
                hints.service.planned += time * slot.task.is_planner().into();
            }
        }
        self.charged = out.now();
    }

    fn line_up(&mut self, jobs: &Jobs, out: &Outbox) {
        let has_work = |job: &Job| {
            self.queue.len_of(job.id) > 0
                || self.workers.any(|slot| slot.job == job.id && !slot.is_dismissed())
        };
        let shut_out = Vec::from_iter(jobs.running().filter(|job| job.fit.admission == Admission::Waiting));
        // A search that has just got a room waits a lease for its orphans, and is owed that time.
        let is_reopened = |job: &Job| {
            !shut_out.is_empty()
                && job.search().is_some()
                && out.since(job.hints.watched_since()) < out.timing.lease() * 2
        };
        let able =
            jobs.running().filter(|job| job.is_ready() && (has_work(job) || is_reopened(job))).collect();
        let mut shares = shares(able, &shut_out, out);
        // A search gets the rest of its share from its other holders.
        for (job, share) in &mut shares {
            let search = jobs.get(*job).filter(|job| job.search().is_some());
            *share *= search.map_or(1.0, |job| job.hints.portion.part_here(out));
        }
        // Others wait for the place of a job on trial, so it keeps up with any.
        let largest = shares.iter().map(|&(_, share)| share).fold(0.0, f64::max);
        let is_on_trial =
            |job: &Job| job.is_in_work() && !is_tried(job, out) && !self.rooms.tenants.contains_key(&job.id);
        shares.iter_mut().filter(|it| jobs.get(it.0).is_some_and(is_on_trial)).for_each(|it| it.1 = largest);
        let borrowers = self.borrowers(&shares, jobs, out);
        self.borrowing = borrowers.iter().map(|&(job, _)| job).collect();
        shares.retain(|(job, _)| !self.borrowing.contains(job));
        shares.extend(borrowers);
        self.turns.line_up(shares, out.timing.slice());
    }

    /// Of the job, if it had so many workers.
    pub(super) fn place(&self, job: &Job, workers: usize, out: &Outbox) -> Place {
        self.turns.place(job.id, turn(job, out) * workers as u32)
    }

    /// Those with queued work, by their right to one more thread.
    pub(super) fn waiting<'a>(&self, jobs: &'a Jobs, out: &Outbox) -> Vec<&'a Job> {
        let queued = self.queue.jobs().filter_map(|job| jobs.get(job));
        let mut waiting = Vec::from_iter(queued.filter(|job| job.is_ready()));
        waiting
            .sort_by_cached_key(|job| (self.place(job, self.workers_on(job.id) + 1, out), job.submitted()));
        waiting
    }

    pub(super) fn served(&self, jobs: &Jobs, out: &Outbox) -> Served {
        let mut counts = BTreeMap::<JobId, usize>::new();
        self.workers
            .iter()
            .filter(|slot| slot.is_active())
            .for_each(|it| *counts.entry(it.job).or_default() += 1);
        let place = |(job, workers)| Some((Reverse(self.place(jobs.get(job)?, workers, out)), job));
        let mut served = Vec::from_iter(counts.into_iter().filter_map(place));
        served.sort_unstable();
        served
    }
}

/// Starting and stopping workers.
impl Pool {
    /// Puts queued work on threads, and makes more of it if threads are free.
    pub fn schedule(&mut self, on_beat: bool, jobs: &mut Jobs, overlay: &Overlay, out: &mut Outbox) {
        self.line_up(jobs, out);
        self.start_tasks(false, jobs, out);
        while !self.is_leaving
            && let Some(job) = self.next_job(jobs, out)
        {
            self.start(job, jobs, overlay, out);
        }
        self.start_tasks(true, jobs, out);
        let coming = self.shares_due(out) + self.queued_for_this_turn(jobs);
        let mut wanted = self.free_threads(out).saturating_sub(coming);
        while wanted > 0 && self.ask_to_share(|_| true, Duration::ZERO, out) {
            wanted -= 1;
        }
        self.share_among_presolves(on_beat, jobs, overlay, out);
        // So a batch is not parsed by all who pass it on.
        let is_unbegun = |job: &&Job| job.search().is_none() && !self.presolves.is_paused(job.id);
        let unbegun = self.waiting(jobs, out).into_iter().filter(is_unbegun);
        self.next = unbegun.take(self.free_threads(out).max(PARSED_AHEAD)).map(|job| job.id).collect();
    }

    /// The first job that a worker can start on.
    fn next_job(&mut self, jobs: &Jobs, out: &mut Outbox) -> Option<JobId> {
        let mut waiting = self.waiting(jobs, out);
        waiting.retain(|job| self.has_all_it_needs(job, jobs, out) && !self.is_lent(job, jobs, out));
        if waiting.is_empty() {
            return None;
        }
        let served = self.served(jobs, out);
        if served.iter().any(|&(_, served)| waiting.iter().any(|job| job.id != served)) {
            out.timer(out.timing.short_slice());
        }
        for job in waiting {
            match self.part_from_suspects(job, jobs, out) {
                Way::Clear if self.make_room(job, &served, jobs, out) => return Some(job.id),
                Way::Clear | Way::Taken => {}
                // Those behind it wait too, or its turn might never come.
                Way::Clearing => return None,
            }
        }
        None
    }

    fn has_all_it_needs(&self, job: &Job, jobs: &Jobs, out: &Outbox) -> bool {
        // Its own is about to be handed back, and that of a job which has lost its room has yet to free the memory.
        let is_in_the_way = |slot: &Slot| {
            let is_shut_out = || jobs.get(slot.job).is_some_and(|it| it.fit.admission == Admission::Waiting);
            slot.task.is_planner()
                && !slot.is_active()
                && out.since(slot.heard) <= out.timing.wedged()
                && ((slot.job == job.id && !slot.is_aborted()) || is_shut_out())
        };
        // A presolve needs its draft and its tree, and makes one more plan for the disk.
        let must_wait = || {
            job.plans.is_shelved()
                || job.held_verdict().is_being_read()
                || (job.plans.missing().is_some() && !self.presolves.is_paused(job.id))
                || jobs.cache.is_full(Held::UnsavedPlans, out)
                || self.workers.any(is_in_the_way)
        };
        job.file.instance().is_some() && (job.search().is_some() || !must_wait())
    }

    /// Returns whether a worker can start on `job`, having stopped another if need be.
    fn make_room(&mut self, job: &Job, served: &Served, jobs: &Jobs, out: &mut Outbox) -> bool {
        let (own, has_thread) = (self.workers_on(job.id), self.has_thread_for(job, jobs, out));
        let will_have_thread = has_thread || self.workers.any(|slot| !slot.is_active());
        let free = if will_have_thread { self.free_threads(out) } else { 0 };
        // A presolve's pool gives way to a job's first worker only.
        if free > if own > 0 { self.threads_in_pools(None) } else { 0 } {
            return has_thread;
        }
        let place = self.place(job, own + 1, out);
        // For its first slice a job takes every other short turn from a far larger one, whatever that is owed.
        let may_pass = |other: &Job| has_thread && !is_tried(job, out) && is_far_larger(other, job);
        let gives_way =
            |&(Reverse(last), other): &_| jobs.get(other).filter(|it| last > place || may_pass(it));
        for other in Vec::from_iter(served.iter().filter_map(gives_way).filter(|other| other.id != job.id)) {
            let turn = turn(job, out).min(turn(other, out));
            let is_able = |slot: &Slot| {
                slot.job == other.id && slot.is_active() && (free == 0 || !slot.task.is_planner())
            };
            let oldest = self.workers.iter_mut().find(|slot| is_able(slot));
            if let Some(slot) = oldest.filter(|slot| out.is_due(slot.since + turn)) {
                slot.stop(Order::Yield, State::Stopping, out);
                return has_thread;
            }
        }
        false
    }

    /// A worker that is slow to yield runs on beside its successor, but only a few may. A step takes time by the size of
    /// its file, so those of far larger files do not count, and no job waits much longer than it would itself take.
    fn has_thread_for(&self, job: &Job, jobs: &Jobs, out: &Outbox) -> bool {
        let counted = self
            .workers
            .count(|slot| slot.is_active() || !jobs.get(slot.job).is_some_and(|it| is_far_larger(it, job)));
        counted < self.throttle.most_workers(out)
            && self.workers.len() < self.throttle.limit().unwrap_or(out.config().most_workers())
    }

    fn start(&mut self, id: JobId, jobs: &mut Jobs, overlay: &Overlay, out: &mut Outbox) {
        let unplanned = jobs.get(id).filter(|job| job.search().is_none());
        let means = unplanned.map(|job| self.means(jobs, overlay, out)(job, out));
        let Some(job) = jobs.wake(id) else { return };
        let popped = self.queue.pop(job, End::Deepest, out);
        let Some((subtree, generation)) = popped.filter(|(it, _)| !self.is_searching(job, it)) else {
            return;
        };
        let started = match (job.search(), subtree) {
            (Some(search), Subtree { part: Some(part), code }) => search.ledger(part).map(|ledger| {
                let (problem, tolerance) = (ledger.problem().clone(), ledger.tolerance());
                let plan = (search.offer().id.digest, search.plan_bytes().clone());
                let work = Work::Search { problem, code: code.clone(), plan, part, tolerance };
                (Task::Search(Searching { part, code, generation, own_nodes: 0, asked: None }), work)
            }),
            (Some(_), _) | (None, Subtree { part: Some(_), .. }) => None,
            (None, _) => means.and_then(|means| self.presolves.resume(job, generation, means, out)),
        };
        started.into_iter().for_each(|(task, work)| self.workers.start(job, task, work, out));
    }

    /// A subtree can reach a peer twice, and claims do not tell a peer's own workers apart.
    fn is_searching(&self, job: &Job, subtree: &Subtree) -> bool {
        let working = self.workers.iter().filter(|slot| slot.is_active() && slot.job == job.id);
        let mut held = working.filter_map(|slot| slot.task.claim());
        held.any(|(held, _)| held.part == subtree.part && subtree.code.starts_with(&held.code))
    }

    /// Stops a worker of the hindmost search that has several. Returns whether there was one.
    pub(super) fn take_from_searches(&mut self, jobs: &Jobs, out: &mut Outbox) -> bool {
        let searches = |slot: &Slot, job| slot.job == job && slot.searching().is_some();
        let mut served = self.served(jobs, out).into_iter().map(|(_, job)| job);
        let richest = served.find(|&job| self.workers.count(|slot| searches(slot, job)) > 1);
        let slot = richest.and_then(|job| self.workers.iter_mut().find(|slot| searches(slot, job)));
        slot.map(|slot| slot.stop(Order::Yield, State::Stopping, out)).is_some()
    }

    /// Once a beat. A search that is due one more thread splits its work, and a job's parts take turns.
    pub fn even_out(&mut self, jobs: &Jobs, out: &mut Outbox) {
        let served = self.served(jobs, out);
        for job in served.iter().filter_map(|&(_, job)| jobs.get(job)) {
            self.make_way_for_part(job, out);
            let is_short = self.place(job, self.workers_on(job.id) + 1, out) < served[0].0.0;
            if is_short && self.queue.len_of(job.id) == 0 {
                self.ask_to_share(|other| other == job.id, Duration::ZERO, out);
            }
        }
    }

    /// A worker makes way for a part that nobody here is searching. That costs its cursor, so each turn is twice as long.
    fn make_way_for_part(&mut self, job: &Job, out: &mut Outbox) {
        let is_searched = |part| self.workers.any(|slot| slot.job == job.id && slot.task.part() == part);
        let waiting = self.queue.efforts(job).into_iter().filter(|&(part, _)| !is_searched(part));
        let Some(least) = waiting.map(|(_, effort)| effort).min() else { return };
        let turn = out.timing.slice().max(out.since(job.hints.watched_since()) / 2);
        let is_ahead = |slot: &&mut Slot| {
            slot.job == job.id && slot.searching().is_some() && effort(job, slot.task.part()) > least
        };
        if let Some(slot) =
            self.workers.iter_mut().filter(is_ahead).find(|slot| out.since(slot.since) >= turn)
        {
            slot.stop(Order::Yield, State::Stopping, out);
        }
    }
}
