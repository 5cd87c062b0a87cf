//! Keeps this peer's work within its memory (rule 11).
//!
//! It parses only the jobs that it has something to do for, as far as they fit. What a worker will grow to cannot be
//! foreseen, so the host measures it. When memory runs short all workers stop, and half as many start again.
//! A job that is too much for one thread alone has outgrown this peer.

use super::challenges::Contest;
use super::{Pool, Slot, State};
use crate::base::outbox::Outbox;
use crate::base::tuning::HELD_FRACTION;
use crate::truth::{Admission, Job, Jobs};
use crate::{Digest, JobId, Mib, Note, Order, Time};
use std::time::Duration;

/// A job, and its plan if it has one.
type Stage = (JobId, Option<Digest>);

/// How many workers may run, since memory last ran short.
#[derive(Default)]
pub(super) struct Throttle {
    /// With the jobs and plans that were running then. It is lifted once any of them is over.
    limit: Option<(usize, Vec<Stage>)>,
    /// None may start before this, nor before the stopped ones have ended.
    pause: Option<Time>,
}

impl Throttle {
    pub fn most_workers(&self, out: &Outbox) -> usize {
        self.limit.as_ref().map_or(out.most_workers(), |&(workers, _)| workers)
    }
}

impl Pool {
    pub fn on_short_of_memory(&mut self, requests: Mib, jobs: &mut Jobs, out: &mut Outbox) {
        if self.throttle.pause.is_some() {
            return;
        }
        let paused: Vec<Stage> =
            std::mem::take(&mut self.paused).into_keys().map(|job| (job, None)).collect();
        let is_crowded =
            requests.saturating_add(jobs.drop_idle_instances()) > out.config().memory / HELD_FRACTION;
        let had_challengers = std::mem::take(&mut self.contests).values().any(Contest::holds_memory);
        let had_errands = self.errands.give_up(jobs) || had_challengers;
        let Some(first) = self.slots.values().next() else { return };
        let is_heuristic = first.is_spare && first.plan.is_some();
        let is_alone =
            self.slots.len() == 1 && paused.is_empty() && out.threads() == 1 && !is_heuristic && !had_errands;
        let message = if is_crowded {
            "short of memory because of requests, so the workers start again".into()
        } else if let Some(job) = jobs.wake(first.job).filter(|_| is_alone) {
            job.fit.outgrew_this_peer();
            format!("the job outgrew this peer's {} MiB, and is left to others", out.config().memory)
        } else {
            let workers = (self.slots.len() / 2).clamp(1, out.config().threads.max(1));
            self.throttle.limit = Some((
                workers,
                self.slots.values().map(|slot| (slot.job, slot.plan)).chain(paused).collect(),
            ));
            format!("short of memory, so only {workers} of the threads work for now")
        };
        out.note(Note::trouble(first.job, message));
        for (&worker, slot) in &mut self.slots {
            let is_wanted = !slot.is_spare && slot.state != State::Dismissed;
            slot.stop(worker, Order::Abort, if is_wanted { State::Stopping } else { State::Dismissed }, out);
        }
        self.throttle.pause = Some(out.timer(out.timing.memory_pause()));
    }

    /// Sets the threads that the rest of the protocol may count on.
    pub fn throttle(&mut self, jobs: &Jobs, out: &mut Outbox) {
        let wedged_after = out.timing.wedged();
        let have_stopped =
            |out: &Outbox| self.slots.values().all(|slot| out.since(slot.heard) > wedged_after);
        self.throttle.pause.take_if(|until| out.is_due(*until) && have_stopped(out));
        let goes_on = |&(job, plan): &_| {
            jobs.get(job)
                .is_some_and(|job| job.is_running() && job.plan() == plan && job.fit.suits_this_peer())
        };
        self.throttle.limit.take_if(|(_, running)| !running.iter().all(goes_on));
        out.set_threads(match &self.throttle {
            Throttle { pause: Some(_), .. } => 0,
            Throttle { limit: Some((workers, _)), .. } => *workers,
            _ => out.config().threads,
        });
    }

    /// Chooses the jobs to keep parsed: those with work here, and those whose ledgers pass through here (rule 2).
    pub fn admit_jobs(&self, jobs: &mut Jobs, out: &mut Outbox) {
        // The largest job, and the sum of the others.
        let add = |(largest, rest): (Mib, Mib), job: &Job| {
            let size = job.spec.options.needs.to_read;
            (largest.max(size), rest.saturating_add(largest.min(size)))
        };
        let mut held =
            jobs.running().filter(|job| job.fit.admission == Admission::Admitted).fold((0, 0), add);
        let mut any_new = false;
        jobs.for_each_running(|job| {
            let with_it = add(held, job);
            if !self.has_use_for(job) {
                job.fit.admission = Admission::Unwanted;
            } else if job.fit.admission != Admission::Admitted {
                let fits = with_it.1 <= out.config().memory / HELD_FRACTION;
                (job.fit.admission, held) =
                    if fits { (Admission::Admitted, with_it) } else { (Admission::Waiting, held) };
                any_new |= fits;
            }
        });
        if any_new {
            out.timer(Duration::from_micros(1));
        }
    }

    fn has_use_for(&self, job: &Job) -> bool {
        let presolves = self.racing.is_some_and(|(id, _)| id == job.id) || self.paused.contains_key(&job.id);
        job.search().is_some()
            || (job.fit.suits_peers_like_this() && job.plans.awaits_search())
            || (job.fit.suits_this_peer() && (presolves || self.queue.len_of(job.id) > 0))
            || self.slots.values().any(|slot| slot.job == job.id)
    }

    /// A presolve keeps its memory while it is paused. Once memory has run short, it counts as a worker.
    pub(super) fn has_memory_for(&self, job: &Job, jobs: &Jobs, out: &Outbox) -> bool {
        let running = self.slots.values().filter(|slot| slot.plan.is_none()).map(|slot| slot.job);
        let others: Vec<&Job> = running
            .chain(self.paused.keys().copied())
            .filter(|&id| id != job.id)
            .filter_map(|id| jobs.get(id))
            .collect();
        let needs = others.iter().chain([&job]).map(|job| job.spec.options.needs.to_work);
        self.paused.contains_key(&job.id)
            || (self.throttle.limit.as_ref().is_none_or(|&(workers, _)| others.len() < workers)
                && (job.search().is_some() || needs.fold(0, Mib::saturating_add) <= out.config().memory))
    }

    /// Whether presolves that it holds leave no room for this one. Two such peers would steal it from each other without end.
    pub fn is_too_full_for(&self, job: &Job, jobs: &Jobs, out: &Outbox) -> bool {
        self.slots.values().any(Slot::is_presolving)
            && job.search().is_none()
            && !self.has_memory_for(job, jobs, out)
    }

    /// Racers give way to work that has no room beside them.
    pub(super) fn make_memory_for(&mut self, job: &Job, jobs: &Jobs, out: &Outbox) -> bool {
        if !self.has_memory_for(job, jobs, out) {
            self.paused.retain(|&id, _| self.queue.len_of(id) > 0 && jobs.get(id).is_some_and(Job::is_ready));
        }
        self.has_memory_for(job, jobs, out)
    }
}
