//! How many threads a presolve may count on, here and elsewhere. A root can outlast the jobs that it began beside.

use super::Pool;
use super::division::threads_elsewhere;
use super::task::{Errand, Task};
use super::workers::Slot;
use crate::base::outbox::Outbox;
use crate::base::task::Means;
use crate::base::tuning::{HELPERS_PER_OWN_THREAD, PRESOLVE_THREADS_PER_FIT};
use crate::overlay::Overlay;
use crate::truth::{Job, Jobs};
use crate::{JobId, Order};
use std::collections::BTreeMap;

impl Pool {
    /// The threads of this peer that a job's weight is due, beside the jobs that are held here. A presolve and its tasks both go by it.
    pub(super) fn dues(&self, jobs: &Jobs) -> impl Fn(&Job, &Outbox) -> f64 + use<> {
        let held = jobs.running().filter(|job| job.is_ready() && self.holds(job.id));
        let held = BTreeMap::from_iter(held.map(|job| (job.id, job.weight())));
        let all: f64 = held.values().sum();
        move |job, out| {
            let all = if held.contains_key(&job.id) { all } else { all + job.weight() };
            out.threads() as f64 * job.weight() / all
        }
    }

    /// The presolves divide by weight the threads that no search has, and each has at least what its weight is due.
    pub(super) fn means(
        &self,
        jobs: &Jobs,
        overlay: &Overlay,
        out: &Outbox,
    ) -> impl Fn(&Job, &Outbox) -> Means + use<> {
        let held = || jobs.running().filter(|job| job.is_ready() && self.holds(job.id));
        let due = self.dues(jobs);
        let unplanned: f64 = held().filter(|job| job.search().is_none()).map(Job::weight).sum();
        let searches = held().filter(|job| job.search().is_some());
        let taken: usize = searches.map(|job| self.workers_on(job.id) + self.queue.len_of(job.id)).sum();
        let helpers = threads_elsewhere(overlay, out) / jobs.running().count().max(1);
        move |job, out| {
            let left = out.threads().saturating_sub(taken) as f64 * job.weight() / unplanned;
            within_memory(job, due(job, out).max(left.round()) as usize, helpers, out)
        }
    }

    /// A presolve gains threads at once. Any other change has its pieces wait for each other, so that comes with the beat.
    pub(super) fn share_among_presolves(
        &mut self,
        on_beat: bool,
        jobs: &Jobs,
        overlay: &Overlay,
        out: &mut Outbox,
    ) {
        let is_planner = |slot: &Slot| slot.is_active() && slot.task.is_planner();
        if !self.workers.any(is_planner) {
            return;
        }
        let means_of = self.means(jobs, overlay, out);
        for slot in self.workers.iter_mut().filter(|slot| is_planner(slot)) {
            let (Some(job), Task::Presolve { means, .. }) = (jobs.get(slot.job), &mut slot.task) else {
                continue;
            };
            let mut new = means_of(job, out);
            // Their count is only a guess.
            if !on_beat || new.helpers.checked_ilog2() == means.helpers.checked_ilog2() {
                new.helpers = means.helpers;
            }
            if new.threads > means.threads || (on_beat && new != *means) {
                *means = new;
                slot.order(Order::Means(new), out);
            }
        }
        let is_claimed = |slot: &Slot| slot.is_active() && slot.task.errand().is_none();
        while on_beat
            && self.workers.count(is_claimed) + self.threads_in_pools(None) > out.threads()
            && self.take_from_searches(jobs, out)
        {}
    }

    /// Those of other peers, as the job's presolve here is told.
    pub(super) fn helpers_of(&self, job: JobId) -> usize {
        let helpers = |slot: &Slot| match slot.task {
            Task::Presolve { means, .. } if slot.job == job && !slot.is_aborted() => Some(means.helpers),
            _ => None,
        };
        self.workers.iter().find_map(helpers).unwrap_or(0)
    }

    /// What presolves and tasks use beyond their workers' own threads, `except` for that job's presolve.
    pub fn threads_in_pools(&self, except: Option<JobId>) -> usize {
        let more = |slot: &Slot| match slot.task {
            Task::Presolve { means, .. } if slot.is_active() && Some(slot.job) != except => means.threads - 1,
            Task::Errand(Errand { threads, .. }) if slot.is_active() => threads.saturating_sub(1),
            _ => 0,
        };
        self.workers.iter().map(more).sum()
    }
}

/// The whole fleet waits for the steps between a large job's batches, and its graph may fill the memory. So with that many
/// helpers none of its long tasks runs beside it.
pub fn has_machine_to_itself(job: &Job, helpers: usize, out: &Outbox) -> bool {
    job.fit.is_large() && helpers >= HELPERS_PER_OWN_THREAD * out.config().threads
}

/// Threads that begin together each take a share of the job's needs before they can be stopped. And a presolve that is
/// shared begins by making its graph twice.
pub fn within_memory(job: &Job, threads: usize, helpers: usize, out: &Outbox) -> Means {
    let (most_threads, helpers) = match (out.config().memory / job.spec.options.needs.to_work.max(1)) as usize
    {
        0 | 1 => (1, 0),
        times => (PRESOLVE_THREADS_PER_FIT.saturating_mul(times).min(out.threads().max(1)), helpers),
    };
    let gap_ppm = job.spec.options.gap_ppm.unwrap_or(0);
    Means { threads: threads.clamp(1, most_threads), most_threads, helpers, gap_ppm }
}
