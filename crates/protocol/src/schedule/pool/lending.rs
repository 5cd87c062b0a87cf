//! A presolve takes turns with the tasks of a job that is due more of the fleet than its planner's machine.
//!
//! Each of a batch of maps has a machine, whatever its weight, so this is the only way for another user to get half.

use super::Pool;
use super::task::Task;
use super::workers::{Slot, State};
use crate::base::outbox::Outbox;
use crate::base::tuning::LEAST_PART_HERE;
use crate::truth::{Job, Jobs};
use crate::{JobId, Order};

impl Pool {
    /// The jobs whose planners do so, and whose tasks this peer may run.
    pub(super) fn asking_for_help<'a>(&self, jobs: &'a Jobs) -> Vec<&'a Job> {
        let asking = self.exchange.errands.keys().filter_map(|&(job, _)| jobs.get(job));
        let mut asking =
            Vec::from_iter(asking.filter(|job| !self.holds(job.id) && self.may_run_tasks(job, jobs)));
        asking.dedup_by_key(|job| job.id);
        asking
    }

    /// The shares here of those that the [division](super::division) gives some of this peer, beside these others.
    pub(super) fn borrowers(&self, shares: &[(JobId, f64)], jobs: &Jobs, out: &Outbox) -> Vec<(JobId, f64)> {
        let mut asking = self.asking_for_help(jobs);
        asking.retain(|job| job.hints.portion.here > LEAST_PART_HERE * out.threads() as f64);
        if asking.is_empty() {
            return Vec::new();
        }
        let presolve = |&(job, share): &(JobId, f64)| {
            let plans = |slot: &Slot| slot.job == job && slot.task.is_planner() && !slot.is_dismissed();
            let is_here = self.holds(job) || self.workers.any(plans);
            jobs.get(job).filter(|job| job.search().is_none() && is_here).map(|job| (job, share))
        };
        // The weights decide, though a presolve has more against the others here while it is new.
        let (share, kept) = (shares.iter().filter_map(presolve))
            .fold((0.0, 0.0), |sum, (job, share)| (sum.0 + share, sum.1 + job.hints.portion.here));
        // A draw would give all of a machine that only helps to one planner, for good. That evens out only over small ones.
        let only_helps =
            out.threads() > 1 && asking.len() > 1 && !jobs.running().any(|job| self.holds(job.id));
        let per_thread = if kept > 0.0 { share / kept } else { 1.0 / out.threads().max(1) as f64 };
        asking.retain(|_| kept > 0.0 || only_helps);
        asking.into_iter().map(|job| (job.id, per_thread * job.hints.portion.here)).collect()
    }

    /// Whether it is the turn of this job's tasks, rather than of that presolve.
    fn is_owed_by(&self, job: &Job, lender: JobId, jobs: &Jobs, out: &Outbox) -> bool {
        let is_behind = |it: &Job| it.search().is_none() && self.place(it, 0, out) > self.place(job, 0, out);
        self.borrowing.contains(&job.id) && jobs.get(lender).is_some_and(is_behind)
    }

    /// The presolve that should pause for the job's tasks, with its threads.
    fn lender(&self, job: &Job, jobs: &Jobs, out: &Outbox) -> Option<(JobId, usize)> {
        let has_had_its_turn = |slot: &&Slot| slot.is_active() && out.since(slot.since) >= out.timing.slice();
        self.workers.iter().filter(has_had_its_turn).find_map(|slot| match slot.task {
            Task::Presolve { means, .. } if self.is_owed_by(job, slot.job, jobs, out) => {
                Some((slot.job, means.threads))
            }
            _ => None,
        })
    }

    /// Whether a paused presolve waits a moment for the next task, which may be on its way from another site.
    pub(super) fn is_lent(&self, lender: &Job, jobs: &Jobs, out: &mut Outbox) -> bool {
        self.presolves.is_paused(lender.id)
            && self.exchange.errands.iter().any(|(&(job, _), errands)| {
                jobs.get(job).is_some_and(|job| self.is_owed_by(job, lender.id, jobs, out))
                    && !out.is_due(errands.invited + out.timing.steal())
            })
    }

    /// Whether the threads are kept for another job's tasks.
    pub(super) fn is_lent_to_another(&self, id: JobId, jobs: &Jobs, out: &mut Outbox) -> bool {
        !self.borrowing.is_empty()
            && !self.borrowing.contains(&id)
            && self.queue.jobs().filter_map(|it| jobs.get(it)).any(|it| self.is_lent(it, jobs, out))
    }

    pub(super) fn threads_to_lend(&self, job: &Job, jobs: &Jobs, out: &Outbox) -> usize {
        self.lender(job, jobs, out).map_or(0, |(_, threads)| threads)
    }

    /// Whether the job's tasks come before all that is queued, having paused a presolve if that is due.
    pub(super) fn lend(&mut self, job: &Job, jobs: &Jobs, out: &mut Outbox) -> bool {
        let is_first = self.borrowing.contains(&job.id)
            && self.queue.jobs().all(|queued| self.is_owed_by(job, queued, jobs, out));
        if is_first
            && self.free_threads(out) <= self.threads_in_pools(None)
            && let Some((lender, _)) = self.lender(job, jobs, out)
        {
            let plans = |slot: &&mut Slot| slot.job == lender && slot.is_active() && slot.task.is_planner();
            self.workers.iter_mut().filter(plans).for_each(|it| it.stop(Order::Yield, State::Stopping, out));
        }
        is_first
    }
}
