//! The memory that plans take while no work needs them (rule 11): those of stopped jobs, and of jobs that wait for their turn.
//!
//! Every peer stores every plan, and may meet them all at once, at a boot or as it catches up. So they have a share of
//! the memory. Beyond it the longest unused are left on the disk, they are read a few at a time, and no more are fetched
//! or made until the disk has caught up.

use super::Job;
use crate::base::outbox::Outbox;
use crate::base::tuning::HELD_FRACTION;
use crate::{JobId, Time};
use std::collections::{BTreeMap, VecDeque};

#[derive(Default)]
pub struct Shelf {
    held: Sizes,
    /// Those of them that the disk has yet to get.
    unsaved: Sizes,
    in_transit: Sizes,
    /// The jobs whose plans are to be read.
    queue: VecDeque<JobId>,
    /// The job that has the whole peer now. Nothing lingers beside it.
    cleared_for: Option<JobId>,
}

/// So many bytes for each of some jobs.
#[derive(Default)]
pub(super) struct Sizes {
    each: BTreeMap<JobId, u64>,
    total: u64,
}

impl Sizes {
    pub fn set(&mut self, job: JobId, bytes: u64) {
        let before = if bytes > 0 { self.each.insert(job, bytes) } else { self.each.remove(&job) };
        self.total = self.total + bytes - before.unwrap_or(0);
    }

    pub fn total(&self) -> u64 {
        self.total
    }

    pub fn contains(&self, job: JobId) -> bool {
        self.each.contains_key(&job)
    }

    pub fn count(&self) -> usize {
        self.each.len()
    }

    pub fn jobs(&self) -> impl Iterator<Item = JobId> {
        self.each.keys().copied()
    }

    /// One alone may be of any size.
    pub fn is_over_share(&self, out: &Outbox) -> bool {
        self.each.len() > 1 && self.total > share(out)
    }
}

pub(super) fn share(out: &Outbox) -> u64 {
    u64::from(out.config().memory / HELD_FRACTION) << 20
}

impl Shelf {
    /// After each of the job's turns.
    pub(super) fn weigh(&mut self, job: &mut Job, out: &mut Outbox) {
        if job.disk.progress.awaits_room().is_some() && !self.queue.contains(&job.id) {
            self.queue.push_back(job.id);
        }
        if self.queue.front() == Some(&job.id) {
            self.let_in(job, out);
        }
        let (held, is_saved) = match job.is_running() {
            _ if job.is_in_work() => (0, true),
            true => (
                job.plans.idle_bytes(),
                job.plans.plan_of_progress() != job.plans.held().map(|it| it.id) || is_stored(job),
            ),
            false => (job.kept.bytes(), job.kept.is_saved()),
        };
        self.held.set(job.id, held);
        self.unsaved.set(job.id, if is_saved { 0 } else { held });
        self.in_transit.set(job.id, job.disk.progress.in_transit());
        match job.is_in_work() && job.fit.needs_the_whole_peer {
            true => self.cleared_for = Some(job.id),
            false => _ = self.cleared_for.take_if(|other| *other == job.id),
        }
    }

    /// For the first in the queue.
    fn let_in(&mut self, job: &mut Job, out: &mut Outbox) {
        let (size, taken) = (job.disk.progress.awaits_room(), self.in_transit.total());
        if size.is_none_or(|size| taken == 0 || taken + size <= share(out)) {
            job.disk.progress.let_in(out);
            self.queue.pop_front();
        }
    }

    pub fn bytes(&self) -> u64 {
        self.held.total() + self.in_transit.total()
    }

    /// Of plans that cannot be let go.
    pub fn is_full(&self, out: &Outbox) -> bool {
        self.held.is_over_share(out)
    }

    /// Whether it is full of plans that wait for the disk.
    pub fn is_behind(&self, out: &Outbox) -> bool {
        self.unsaved.is_over_share(out)
    }

    /// Lets go of what is over the share, and has the next plans read.
    pub(super) fn advance(&mut self, jobs: &mut BTreeMap<JobId, Box<Job>>, out: &mut Outbox) {
        self.shrink(self.cleared_for.is_some(), jobs, out);
        while let Some(&first) = self.queue.front() {
            match jobs.get_mut(&first) {
                Some(job) => self.weigh(job, out),
                None => _ = self.queue.pop_front(),
            }
            if self.queue.front() == Some(&first) {
                break;
            }
        }
    }

    pub(super) fn shrink(
        &mut self,
        to_nothing: bool,
        jobs: &mut BTreeMap<JobId, Box<Job>>,
        out: &mut Outbox,
    ) {
        while to_nothing || self.is_full(out) {
            let held = self.held.jobs().filter_map(|job| jobs.get(&job));
            let oldest = held.filter_map(|job| Some((lingers_until(job)?, job.id))).min();
            let Some(job) = oldest.and_then(|(_, job)| jobs.get_mut(&job)) else {
                return self.hurry(jobs, out);
            };
            if job.is_running() {
                job.plans.shelve()
            } else {
                job.kept.let_go()
            }
            self.weigh(job, out);
        }
    }

    fn hurry(&self, jobs: &mut BTreeMap<JobId, Box<Job>>, out: &mut Outbox) {
        for id in self.held.jobs() {
            let running = jobs.get_mut(&id).filter(|job| job.is_running());
            if running.is_some_and(|job| !std::mem::replace(&mut job.disk.is_urgent, true)) {
                out.timer(out.timing.moment());
            }
        }
    }
}

/// Whether a running job's greatest plan is on the disk, and stays there.
fn is_stored(job: &Job) -> bool {
    let stored = job.disk.progress.stored().filter(|_| job.disk.progress.is_idle());
    stored.zip(job.plans.held()).is_some_and(|(stored, held)| stored.id == held.id)
}

/// `None` if its plan cannot be let go.
fn lingers_until(job: &Job) -> Option<Time> {
    match job.is_running() {
        true => (is_stored(job) && !job.is_in_work()).then(|| job.plans.served_until()),
        false => job.kept.lingers_until(),
    }
}
