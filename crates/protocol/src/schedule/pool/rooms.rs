//! Which jobs may hold memory, where not all fit (rule 11).
//!
//! A job needs a **room** for its parsed file, its open plan and its presolve. Rooms go by the same shares and the same
//! kind of [queue](super::fair_queue) as threads, but giving one up is dear, so the turns are long. An easy job cannot
//! wait for those, so as much again is kept for **trials**: each job may have its first slice there. The host measures
//! whether that was too much.

use super::fair_queue::{FairQueue, Place};
use super::shares::{is_new, is_tried, shares};
use super::workers::{Slot, State};
use super::{Pool, Rooms};
use crate::base::outbox::Outbox;
use crate::base::tuning::HELD_FRACTION;
use crate::overlay::Overlay;
use crate::truth::{Admission, Job, Jobs};
use crate::{JobId, Mib, Order, Time};
use std::collections::BTreeSet;
use std::time::Duration;

/// What some jobs take together.
#[derive(Clone, Copy, Default)]
struct Space {
    /// Of their files and plans.
    largest: Mib,
    others: Mib,
    has_search: bool,
    /// What is left for presolves. Each keeps its memory while it is paused.
    for_presolves: Mib,
    /// So once memory has run short each counts as a worker, and the searches as one more.
    workers: usize,
}

impl Space {
    fn new(for_presolves: Mib, workers: Option<usize>) -> Self {
        Self { for_presolves, workers: workers.unwrap_or(usize::MAX), ..Self::default() }
    }

    fn total(self) -> Mib {
        self.largest.saturating_add(self.others)
    }

    /// Returns whether it fits.
    fn add(&mut self, job: &Job, out: &Outbox) -> bool {
        let (size, memory) = (job.room(), out.config().memory);
        let (largest, others) = (self.largest.max(size), self.others.saturating_add(self.largest.min(size)));
        let is_search = job.search().is_some() || job.plans.awaits_search();
        let needs = if is_search { 0 } else { job.spec.options.needs.to_work };
        let workers = self.workers.checked_sub(usize::from(!(is_search && self.has_search)));
        let left = self.for_presolves.checked_sub(needs).zip(workers);
        let fits = others <= (memory / HELD_FRACTION).min(memory.saturating_sub(largest));
        let Some((for_presolves, workers)) = left.filter(|_| fits) else { return false };
        *self = Self { largest, others, has_search: self.has_search || is_search, for_presolves, workers };
        true
    }
}

/// Who gets a room first.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Right {
    InItsTurn(Time),
    Queued(Place),
    /// Most jobs end in their trial, and are not worth closing a search for.
    IfOneIsFree(Place),
}

impl Pool {
    /// Chooses the jobs to keep parsed.
    pub fn admit(&mut self, jobs: &mut Jobs, overlay: &Overlay, out: &mut Outbox) {
        // A leaf that only presolves has no thread for a search, and parsing would slow it down.
        let is_full = out.threads() > 0 && self.workers.count(|slot| slot.task.is_planner()) >= out.threads();
        let may_search = !(overlay.is_leaf() && is_full);
        let wanted = Vec::from_iter(jobs.running().filter(|job| self.has_use_for(job, may_search)));
        let mut candidates = wanted.clone();
        candidates.retain(|job| !is_tried(job, out) || !self.rooms.tenants.contains_key(&job.id));
        let taken = self.share_rooms(&wanted, out);
        let on_trial = self.choose_trials(candidates, taken, out);
        let wanted = BTreeSet::from_iter(wanted.into_iter().map(|job| job.id));
        jobs.for_each_running(|job| {
            let admission = match self.rooms.tenants.contains_key(&job.id) || on_trial.contains(&job.id) {
                true => Admission::Admitted,
                false if wanted.contains(&job.id) => Admission::Waiting,
                false => Admission::Unwanted,
            };
            let has_changed = std::mem::replace(&mut job.fit.admission, admission) != admission;
            match admission {
                Admission::Admitted if has_changed => _ = out.timer(Duration::from_micros(1)),
                Admission::Waiting => self.vacate(job, out),
                _ => {}
            }
        });
    }

    /// Whether there is work on it here, or its ledgers pass through here (rule 2).
    fn has_use_for(&self, job: &Job, may_search: bool) -> bool {
        let is_chosen =
            job.fit.admission != Admission::Unwanted || !job.is_ready() || self.next.contains(&job.id);
        // After a boot the disk may hold a search. A large file is not parsed on that chance.
        let awaits_search = job.plans.awaits_search() && !(job.fit.is_large() && job.has_unread_progress());
        job.search().is_some()
            || (job.fit.suits_peers_like_this() && awaits_search && (may_search || self.holds(job.id)))
            || (job.fit.suits_this_peer() && is_chosen && self.queue.len_of(job.id) > 0)
            || (job.fit.suits_this_peer() && self.standby == Some(job.id))
            || self.workers.any(|slot| slot.job == job.id && slot.task.errand().is_none())
    }

    /// Returns what the tenants' files and plans take.
    fn share_rooms(&mut self, wanted: &[&Job], out: &Outbox) -> Mib {
        let Rooms { queue, tenants, charged } = &mut self.rooms;
        let time = out.since(std::mem::replace(charged, out.now()));
        tenants.keys().for_each(|&job| queue.charge(job, time));
        let empty = Space::new(out.config().memory, self.throttle.limit());
        let (mut space, mut admitted) = (empty, wanted.to_vec());
        if wanted.iter().all(|job| space.add(job, out)) {
            *queue = FairQueue::default();
        } else {
            queue.line_up(shares(wanted.to_vec(), &[], out), out.timing.room_turn());
            admitted.sort_by_cached_key(|job| (self.right(job, out), job.submitted()));
            let mut is_barred = false;
            space = empty;
            admitted.retain(|job| {
                let is_tenant = self.rooms.tenants.contains_key(&job.id);
                let fits = (is_tenant || !is_barred) && space.add(job, out);
                // Or small jobs would take each room that comes free, before a large one had enough.
                is_barred |= !fits && !is_tenant;
                fits
            });
        }
        let with_turn = |job: &Job| {
            // A turn begins once the file is parsed.
            let is_parsing = job.file.is_held() && job.file.instance().is_none() && !job.file.lacks_memory();
            (job.id, self.rooms.tenants.get(&job.id).copied().filter(|_| !is_parsing).unwrap_or(out.now()))
        };
        self.rooms.tenants = admitted.into_iter().map(with_turn).collect();
        space.total()
    }

    fn right(&self, job: &Job, out: &Outbox) -> Right {
        let place = self.rooms.queue.place(job.id, out.timing.room_turn());
        let Some(&since) = self.rooms.tenants.get(&job.id) else {
            let is_refused = job.fit.admission == Admission::Waiting || job.file.lacks_memory();
            return if is_new(job, out) && !is_refused {
                Right::IfOneIsFree(place)
            } else {
                Right::Queued(place)
            };
        };
        // Long enough for each tenant to have had a thread.
        let round = out.timing.slice() * self.rooms.tenants.len().div_ceil(out.threads().max(1)) as u32;
        let opened = job.search().map_or(since, |_| since.max(job.hints.watched_since()));
        let is_over = out.since(opened) >= out.timing.room_turn().max(round)
            && (job.hints.service.can_afford_a_loss() || !self.has_presolver(job.id));
        if is_over { Right::Queued(place) } else { Right::InItsTurn(since) }
    }

    /// A job that has had its slice stays until another needs the space, since it may be nearly done.
    fn choose_trials(&self, mut trials: Vec<&Job>, taken: Mib, out: &Outbox) -> BTreeSet<JobId> {
        let memory = out.config().memory;
        trials.retain(|job| {
            !self.rooms.tenants.contains_key(&job.id)
                && !job.fit.needs_the_whole_peer
                && job.is_ready_but_for_room()
                && (self.queue.len_of(job.id) > 0 || self.workers.any(|slot| slot.job == job.id))
                && (!is_tried(job, out) || job.is_in_work())
        });
        trials.sort_by_cached_key(|job| {
            // A presolve can come back for the rest of its trial. A search that is closed has no work here.
            let assured = out.timing.slice() / if job.search().is_some() { 1 } else { 2 };
            let is_safe = job.is_in_work() && job.hints.service.total < assured;
            (is_tried(job, out), !is_safe, self.rooms.queue.place(job.id, out.timing.room_turn()))
        });
        // What a presolve takes before it can be stopped must fit in the host's margin.
        let mut space = Space::new(memory / HELD_FRACTION, self.throttle.limit().map(|_| 1));
        let spare = memory.saturating_sub(taken).min(memory / HELD_FRACTION);
        trials.retain(|job| {
            (!is_tried(job, out) || space.total().saturating_add(job.room()) <= spare) && space.add(job, out)
        });
        trials.into_iter().map(|job| job.id).collect()
    }

    fn has_presolver(&self, job: JobId) -> bool {
        let is_its_own = |slot: &Slot| slot.job == job && slot.task.is_planner() && !slot.is_aborted();
        self.presolves.is_paused(job) || self.workers.any(is_its_own)
    }

    /// A presolve goes back to its last draft. A search stops and is closed, and whoever has it open rescues what is left.
    fn vacate(&mut self, job: &mut Job, out: &mut Outbox) {
        if self.has_presolver(job.id) {
            self.presolves.retain(|other| other != job.id);
            job.hints.service.on_loss();
        }
        for slot in self.workers.iter_mut().filter(|slot| slot.job == job.id) {
            if slot.task.is_planner() && !slot.is_aborted() {
                slot.abort(out);
            } else if slot.is_active() {
                slot.stop(Order::Yield, State::Stopping, out);
            }
        }
        if job.search().is_some() && !self.workers.any(|slot| slot.job == job.id && !slot.is_dismissed()) {
            job.close(out);
        }
    }
}
