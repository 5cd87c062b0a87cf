//! Which jobs may hold memory, where not all fit (rule 11). Like a thread, it is held in turns.
//!
//! A job needs a **room** for its parsed file and its open plan, and a presolve needs one more for what it has learnt.
//! Giving either up is dear, so these turns are long. An easy job cannot wait for them, so a new job whose
//! [turn](super::turns) has come is let in as a **guest**. The host measures whether that was too much.

use super::Pool;
use super::lines::is_new;
use super::turns::is_fresh;
use super::workers::{Slot, State};
use crate::base::message::Subtree;
use crate::base::outbox::Outbox;
use crate::base::tuning::{HELD_FRACTION, MOST_SLICES, TURN_PER_LOSS};
use crate::truth::{Admission, Job, Jobs};
use crate::{JobId, Mib, Order, Time};
use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::time::Duration;

/// The sizes of some jobs that are held together.
#[derive(Clone, Copy, Default)]
struct Held {
    largest: Mib,
    others: Mib,
}

impl Held {
    /// Returns whether it fits. One job alone always does.
    fn add(&mut self, job: &Job, out: &Outbox) -> bool {
        let (size, memory) = (job.room(), out.config().memory);
        let (largest, others) = (self.largest.max(size), self.others.saturating_add(self.largest.min(size)));
        let fits = others <= (memory / HELD_FRACTION).min(memory.saturating_sub(largest));
        if fits {
            *self = Self { largest, others };
        }
        fits
    }

    fn total(self) -> Mib {
        self.largest.saturating_add(self.others)
    }
}

/// Who gets a room first.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Right {
    InItsTurn(Time),
    Waiting(Time),
    PastItsTurn(Reverse<Time>),
    /// It takes only a room that is free.
    NotDue(Time),
}

/// A presolve that gives way goes back to its last draft. Its turns grow with what it has lost, so it does end.
fn has_made_up_for_losses(job: &Job) -> bool {
    job.search().is_some()
        || job.hints.service.since_last_loss() >= job.hints.service.at_last_loss * TURN_PER_LOSS
}

/// Rooms for files and plans.
impl Pool {
    /// Chooses the jobs to keep parsed, of those that this peer has a use for.
    pub(super) fn admit_jobs(&mut self, wanted: &BTreeSet<JobId>, jobs: &mut Jobs, out: &mut Outbox) {
        let (all, mut held) =
            (Vec::from_iter(wanted.iter().filter_map(|&job| jobs.get(job))), Held::default());
        let all_fit = all.iter().all(|job| held.add(job, out));
        let (tenants, guests) = match all_fit {
            true => (wanted.clone(), Vec::new()),
            false => self.share_rooms(all, jobs, out),
        };
        let former_guests = std::mem::replace(&mut self.guests, guests);
        jobs.for_each_running(|job| {
            let was_tenant = job.fit.admission == Admission::Admitted && !former_guests.contains(&job.id);
            let is_tenant = tenants.contains(&job.id);
            // A turn begins once the file is parsed.
            let is_parsing = job.file.is_held() && job.file.instance().is_none() && !job.file.lacks_memory();
            if is_tenant != was_tenant
                || job.fit.admission == Admission::Unwanted
                || (is_tenant && is_parsing)
            {
                job.hints.service.room_since = out.now();
            }
            let admission = match is_tenant || self.guests.contains(&job.id) {
                true => Admission::Admitted,
                false if wanted.contains(&job.id) => Admission::Waiting,
                false => Admission::Unwanted,
            };
            if std::mem::replace(&mut job.fit.admission, admission) != admission
                && admission == Admission::Admitted
            {
                out.timer(Duration::from_micros(1));
            }
            job.hints.service.first_waited.take_if(|_| all_fit);
            if admission == Admission::Waiting {
                job.hints.service.first_waited.get_or_insert(out.now());
                self.vacate(job, out);
            }
        });
    }

    /// Returns the tenants and the guests.
    fn share_rooms(&self, mut all: Vec<&Job>, jobs: &Jobs, out: &Outbox) -> (BTreeSet<JobId>, Vec<JobId>) {
        let is_tenant =
            |job: &Job| job.fit.admission == Admission::Admitted && !self.guests.contains(&job.id);
        // Most jobs are over within their head start, and are not worth closing a search for.
        let is_due = |job: &Job| {
            let would_work = job.search().is_some()
                || job.plans.awaits_search()
                || self.next.iter().chain(&self.guests).any(|&other| other == job.id);
            let has_waited = job.fit.admission != Admission::Unwanted
                && out.since(job.hints.service.room_since) >= out.timing.head_start();
            would_work && (has_waited || job.file.lacks_memory() || job.fit.needs_the_whole_peer)
        };
        let rival = all.iter().filter(|job| !is_tenant(job)).map(|job| job.weight()).fold(0.0, f64::max);
        // Long enough for each to have had a thread.
        let (rooms, takers) = (all.iter().filter(|job| is_tenant(job)).count() as u32, all.len() as u32);
        let turn =
            out.timing.room_turn().max(out.timing.slice() * rooms.div_ceil(out.threads().max(1) as u32));
        // A challenger begins again in every turn. So those grow, and a round of them takes half of the time so far,
        // or less by its weight where a heavier job waits.
        let turn = |job: &Job| match job.hints.service.first_waited {
            Some(since) if self.challenges.has_begun(job) => {
                let grown = out.since(since) * rooms / (2 * takers);
                turn.max(grown.mul_f64((job.weight() / rival).min(1.0)))
            }
            _ => turn,
        };
        all.sort_by_cached_key(|job| {
            let since = job.hints.service.room_since;
            let opened = job.search().map_or(since, |_| since.max(job.hints.watched_since()));
            let is_over =
                out.since(opened) >= turn(job).mul_f64((job.weight() / rival).clamp(1.0, MOST_SLICES));
            match is_tenant(job) {
                true if is_over && (has_made_up_for_losses(job) || !self.has_presolver(job.id)) => {
                    Right::PastItsTurn(Reverse(since))
                }
                true => Right::InItsTurn(since),
                false if is_due(job) => Right::Waiting(since),
                false => Right::NotDue(since),
            }
        });
        let (mut held, mut tenants, mut is_barred) = (Held::default(), BTreeSet::new(), false);
        for job in &all {
            if (is_tenant(job) || !is_barred) && held.add(job, out) {
                tenants.insert(job.id);
            } else {
                // Or small jobs would take each room that comes free, before a large one had enough.
                is_barred |= !is_tenant(job) && is_due(job);
            }
        }
        let outside: BTreeSet<JobId> =
            all.iter().map(|job| job.id).filter(|job| !tenants.contains(job)).collect();
        let guests = self.choose_guests(&outside, held, jobs, out);
        (tenants, guests)
    }

    fn choose_guests(&self, outside: &BTreeSet<JobId>, held: Held, jobs: &Jobs, out: &Outbox) -> Vec<JobId> {
        let outside =
            |job| jobs.get(job).filter(|job| outside.contains(&job.id) && !job.fit.needs_the_whole_peer);
        let in_turn: Vec<JobId> = self.in_their_turn().collect();
        let invited = in_turn.iter().chain(&self.guests).copied().chain(self.turns.latest());
        let mut invited: Vec<&Job> = invited.filter_map(outside).filter(|job| is_new(job, out)).collect();
        // Only the latest job sends one away that is in its turn, and not while that is fresh. The others stay if there is room.
        invited.sort_by_key(|job| {
            let is_guest = self.guests.contains(&job.id);
            Reverse((
                is_guest && is_fresh(job, out),
                self.turns.is_latest(job, out),
                in_turn.contains(&job.id),
                is_guest,
            ))
        });
        let (mut beside, mut guests) = (Held::default(), Vec::new());
        for job in invited {
            if !guests.contains(&job.id) && beside.add(job, out) {
                guests.push(job.id);
            }
        }
        if guests.is_empty() {
            // One may stay until the next comes, since it may be nearly done.
            let has_room = |job: &&Job| held.total().saturating_add(job.room()) <= out.config().memory;
            guests.extend(self.guests.iter().copied().filter_map(outside).find(has_room).map(|job| job.id));
        }
        guests
    }

    /// The jobs that have a worker, or are at the head of a line.
    fn in_their_turn(&self) -> impl Iterator<Item = JobId> {
        self.workers.iter().filter(|slot| slot.is_working()).map(|slot| slot.job).chain(self.turns.heads())
    }

    /// Stops the job's workers, and then closes its search. What is left of that is rescued by whoever has it open.
    fn vacate(&mut self, job: &mut Job, out: &mut Outbox) {
        self.end_presolve(job, out);
        for slot in self.workers.iter_mut().filter(|slot| slot.job == job.id && slot.is_active()) {
            match slot.task.is_spare() {
                true => slot.stop(Order::Abort, State::Dismissed, out),
                false => slot.stop(Order::Yield, State::Stopping, out),
            }
        }
        if job.search().is_some() && !self.workers.any(|slot| slot.job == job.id && !slot.is_dismissed()) {
            if self.queue.len_of(job.id) > 0 && job.hints.service.total < out.timing.slice() {
                self.sent_away.insert(job.id);
            }
            job.close(out);
        }
    }

    /// A search that was sent away goes on as soon as it is open again. Its claims yield to any rescuer's.
    pub(super) fn welcome_back(&mut self, jobs: &mut Jobs, out: &Outbox) {
        self.sent_away.retain(|&id| {
            let Some(job) = jobs.get(id).filter(|job| job.is_running()) else { return false };
            let Some(search) = job.search() else { return job.plans.awaits_search() };
            let parts = search.part_count();
            if !job.is_up_to_date() {
                return true;
            }
            if let Some(job) = jobs.wake(id) {
                let roots = (0..parts).map(|part| Subtree { part: Some(part), ..Subtree::default() });
                roots.for_each(|root| self.queue.push(job, root, 0, out));
            }
            false
        });
    }
}

/// Rooms for presolves. One keeps its memory while it is paused, and once memory has run short it counts as a worker.
impl Pool {
    fn presolvers(&self) -> impl Iterator<Item = JobId> {
        let running = self.workers.iter().filter(|slot| slot.task.holds_a_presolver());
        running.map(|slot| slot.job).chain(self.presolves.paused())
    }

    fn has_presolver(&self, job: JobId) -> bool {
        let is_its_own = |slot: &Slot| slot.job == job && slot.task.holds_a_presolver() && !slot.is_aborted();
        self.presolves.is_paused(job) || self.workers.any(is_its_own)
    }

    pub(super) fn has_memory_for(&self, job: &Job, jobs: &Jobs, out: &Outbox) -> bool {
        self.has_room_beside_presolvers(job, false, jobs, out)
    }

    fn has_room_beside_presolvers(&self, job: &Job, as_guest: bool, jobs: &Jobs, out: &Outbox) -> bool {
        let others = || self.presolvers().filter(|&other| other != job.id);
        let needs = || {
            let all = others().filter_map(|other| jobs.get(other)).chain((!as_guest).then_some(job));
            all.map(|job| job.spec.options.needs.to_work).fold(0, Mib::saturating_add)
        };
        self.presolves.is_paused(job.id)
            || (self
                .throttle
                .limit()
                .is_none_or(|workers| others().count() < workers + usize::from(as_guest))
                && (job.search().is_some() || needs() <= out.config().memory))
    }

    /// Returns whether the job may start. If not, and it `is_first` to be kept waiting, a presolve may give way.
    pub(super) fn make_memory_for(
        &mut self,
        id: JobId,
        is_first: bool,
        jobs: &mut Jobs,
        out: &mut Outbox,
    ) -> bool {
        let Some(job) = jobs.get(id) else { return false };
        let is_invited = is_new(job, out) && self.turns.heads().any(|head| head == id);
        let is_guest = match job.search() {
            // A long presolve often leaves a short search.
            Some(_) => is_invited || out.since(job.hints.watched_since()) < out.timing.head_start(),
            // What it takes before it can be stopped must fit in the host's margin.
            None => is_invited && job.spec.options.needs.to_work <= out.config().memory / HELD_FRACTION,
        };
        if !is_first && !is_guest {
            let is_under_way = job.search().is_some() || self.presolves.is_paused(id);
            return is_under_way && self.has_memory_for(job, jobs, out);
        }
        if self.has_memory_for(job, jobs, out) {
            return true;
        }
        // Racers give way to any work.
        self.presolves.retain(|id| self.queue.len_of(id) > 0 && jobs.get(id).is_some_and(Job::is_ready));
        if self.has_room_beside_presolvers(job, is_guest, jobs, out) {
            return true;
        } else if self.workers.any(|slot| slot.task.holds_a_presolver() && slot.is_aborted()) {
            return false;
        }
        let others = self.presolvers().filter(|&other| other != id).filter_map(|other| jobs.get(other));
        let is_over = |other: &Job| {
            let turn =
                out.timing.room_turn().mul_f64((other.weight() / job.weight()).clamp(1.0, MOST_SLICES));
            out.since(other.hints.service.room_since) >= turn
        };
        let leaver = if is_guest {
            // There is one too many, so the one that has come furthest is never the one to go.
            let mut others: Vec<&Job> = others.collect();
            others.sort_by_key(|other| other.hints.service.since_last_loss());
            others.pop();
            // One that was sent away does not do the same to a later one, or both would lose their work.
            let was_sent_away = job.search().is_none() && !job.hints.service.at_last_loss.is_zero();
            others.retain(|other| !was_sent_away || other.submitted() < job.submitted() || is_over(other));
            others.into_iter().find(|other| {
                let is_in_its_turn = is_new(other, out) && self.in_their_turn().any(|it| it == other.id);
                !is_in_its_turn || (self.turns.is_latest(job, out) && !is_fresh(other, out))
            })
        } else {
            let able = others.filter(|other| is_over(other) && has_made_up_for_losses(other));
            able.min_by_key(|other| other.hints.service.room_since)
        };
        if let Some(leaver) = leaver.map(|job| job.id).and_then(|job| jobs.wake(job)) {
            self.end_presolve(leaver, out);
            if !is_guest {
                leaver.hints.service.gave_way = out.now();
            }
            out.timer(Duration::from_micros(1));
        }
        false
    }

    fn end_presolve(&mut self, job: &mut Job, out: &mut Outbox) {
        if !self.has_presolver(job.id) {
            return;
        }
        self.presolves.retain(|other| other != job.id);
        for slot in self.workers.iter_mut().filter(|slot| slot.job == job.id && slot.task.holds_a_presolver())
        {
            let is_wanted = !slot.task.is_spare() && !slot.is_dismissed();
            slot.stop(Order::Abort, if is_wanted { State::Stopping } else { State::Dismissed }, out);
        }
        job.hints.service.at_last_loss = job.hints.service.total;
    }
}
