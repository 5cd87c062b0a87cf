//! This peer's workers, and what each of them holds.

mod challenges;
mod errands;
mod memory;
mod presolves;
mod reports;
mod spare;
mod turns;

pub use presolves::on_racing;

use super::queue::{Queue, is_contested};
use crate::base::message::{Gift, Subtree};
use crate::base::outbox::Outbox;
use crate::truth::{Job, Jobs};
use crate::{BlobId, Digest, Effect, JobId, Note, Order, Time, WorkerId};
use search::{Cost, Seat};
use std::collections::BTreeMap;
use std::time::Duration;

#[derive(Default)]
pub struct Pool {
    pub queue: Queue,
    /// Claimed, but neither searched nor given away while there is other work.
    pub reserve: Queue,
    /// Gifts that may still be on their way. Their thieves cannot answer a roll call for them yet, so this peer does.
    given: Vec<(Gift, Time)>,
    slots: BTreeMap<WorkerId, Slot>,
    last_worker: WorkerId,
    errands: errands::Errands,
    contests: challenges::Contests,
    /// For a challenger, in this beat.
    has_made_way: bool,
    throttle: memory::Throttle,
    paused: BTreeMap<JobId, presolves::Paused>,
    /// The job whose presolve this peer is about to race.
    racing: Option<(JobId, Seat)>,
    /// How long the search that ended last had run, until the thief takes note of it.
    pub last_task_time: Option<Duration>,
    pub leaving: bool,
}

struct Slot {
    job: JobId,
    plan: Option<Digest>,
    /// What the worker has left to do.
    subtree: Subtree,
    generation: u32,
    /// The nodes in `subtree` that the worker has itself reported.
    own_nodes: u64,
    state: State,
    is_spare: bool,
    /// No other job may start beside it.
    is_alone: bool,
    since: Time,
    /// Taken over from the workers beside it, so that new ones cannot prolong a turn for the whole peer.
    turn_began: Time,
    heard: Time,
    /// When it was told to share, and a node of what age, if it has not yet.
    asked: Option<(Time, Duration)>,
    aborted: bool,
    /// The last draft and the cheapest whole solution that a presolve has been told of.
    draft: Option<BlobId>,
    cutoff: Cost,
    /// How long a presolve could be kept waiting when it went on. `None` in its first turn.
    patience: Option<Duration>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    Active,
    /// Told to stop. What it leaves is queued when it does.
    Stopping,
    /// Told to stop, and what it leaves is of no interest.
    Dismissed,
}

impl Slot {
    fn is_working(&self) -> bool {
        self.state == State::Active && !self.is_spare
    }

    fn is_presolving(&self) -> bool {
        self.is_working() && self.subtree.part.is_none()
    }

    fn stop(&mut self, worker: WorkerId, order: Order, state: State, out: &mut Outbox) {
        self.state = state;
        self.aborted |= matches!(order, Order::Abort);
        out.emit(Effect::Order(worker, order));
    }
}

impl Pool {
    /// Workers that are searching or presolving.
    pub fn busy(&self) -> usize {
        let is_busy =
            |slot: &&Slot| (!slot.is_spare || slot.is_challenging()) && slot.state != State::Dismissed;
        self.slots.values().filter(is_busy).count()
    }

    pub fn free_threads(&self, out: &Outbox) -> usize {
        let is_taken =
            |slot: &&Slot| slot.state == State::Active && (!slot.is_spare || slot.is_challenging());
        out.threads().saturating_sub(self.slots.values().filter(is_taken).count())
    }

    pub fn workers_on(&self, job: JobId) -> usize {
        self.slots.values().filter(|slot| slot.job == job && slot.is_working()).count()
    }

    pub fn holds(&self, job: JobId) -> bool {
        self.workers_on(job) + self.queue.len_of(job) > 0
    }

    /// Whether any of the jobs has work here that is, or will soon be, as old as a thief wants.
    pub fn might_share(&self, wanted: impl Fn(JobId) -> bool, min_age: Duration, out: &Outbox) -> bool {
        let is_old = |slot: &Slot| out.since(slot.since) + out.timing.steal() >= min_age;
        let mut searching =
            self.slots.values().filter(|slot| slot.is_working() && slot.subtree.part.is_some());
        searching.any(|slot| is_old(slot) && wanted(slot.job)) || self.queue.jobs().any(&wanted)
    }

    /// Shares that were asked for a moment ago, and so should come soon.
    pub fn shares_due(&self, out: &mut Outbox) -> usize {
        let asked = self.slots.values().filter(|slot| slot.is_working()).filter_map(|slot| slot.asked);
        asked.filter(|&(asked, _)| !out.is_due(asked + out.timing.moment())).count()
    }

    /// Asks the worker with the largest subtree for a node. Returns whether there was one to ask.
    pub fn ask_to_share(
        &mut self,
        wanted: impl Fn(JobId) -> bool,
        min_age: Duration,
        out: &mut Outbox,
    ) -> bool {
        let searching =
            self.slots.iter_mut().filter(|(_, slot)| slot.is_working() && slot.subtree.part.is_some());
        let able =
            searching.filter(|(_, slot)| slot.asked.is_none_or(|(_, age)| age > min_age) && wanted(slot.job));
        let old_enough = able.filter(|(_, slot)| out.is_due(slot.since + min_age));
        let Some((&worker, slot)) = old_enough.min_by_key(|(_, slot)| slot.subtree.code.len()) else {
            return false;
        };
        slot.asked = Some((out.now(), min_age));
        out.emit(Effect::Order(worker, Order::Share(min_age)));
        true
    }

    pub fn leave(&mut self, out: &mut Outbox) {
        self.leaving = true;
        for (&worker, slot) in self.slots.iter_mut().filter(|(_, slot)| slot.state != State::Dismissed) {
            slot.stop(worker, Order::Abort, State::Stopping, out);
        }
    }

    /// Each subtree is with the generation of this peer's own claim.
    pub fn note_gift(&mut self, job: &Job, subtrees: &[(Subtree, u32)], out: &Outbox) {
        let gift = Gift { job: job.id, plan: job.plan(), subtrees: subtrees.to_vec() };
        self.given.extend((!subtrees.is_empty()).then(|| (gift, out.now())));
    }

    pub fn renew_claims(&mut self, jobs: &mut Jobs, out: &mut Outbox) {
        self.given.retain(|&(_, sent)| out.since(sent) < out.timing.gift_on_its_way());
        for (gift, _) in &self.given {
            let Some(job) = jobs.wake(gift.job).filter(|job| job.plan() == gift.plan) else { continue };
            gift.subtrees.iter().for_each(|(subtree, generation)| job.hints.claim(subtree, *generation, out));
        }
        for (&worker, slot) in self.slots.iter_mut().filter(|(_, slot)| !slot.is_spare) {
            let Some(job) = jobs.wake(slot.job).filter(|job| job.plan() == slot.plan) else { continue };
            if slot.state != State::Dismissed && out.since(slot.heard) > out.timing.wedged() {
                slot.stop(worker, Order::Yield, State::Dismissed, out);
                self.queue.push(job, slot.subtree.clone(), slot.generation, out);
            } else if slot.state != State::Dismissed {
                job.hints.claim(&slot.subtree, slot.generation, out);
            }
        }
        jobs.for_each_running(|job| self.queue.renew(job, out));
        jobs.for_each_running(|job| self.reserve.renew(job, out));
    }

    /// Stops workers whose work is finished, superseded or in other hands.
    pub fn review(&mut self, jobs: &mut Jobs, out: &mut Outbox) {
        let is_current = |job, plan| jobs.get(job).is_some_and(|job| job.is_running() && job.plan() == plan);
        self.queue.retain_jobs(is_current);
        self.reserve.retain_jobs(is_current);
        for (&worker, slot) in &mut self.slots {
            let Some(job) = jobs.get(slot.job).filter(|_| slot.state != State::Dismissed || !slot.aborted)
            else {
                continue;
            };
            if !is_current(slot.job, slot.plan) {
                slot.stop(worker, Order::Abort, State::Dismissed, out);
            } else if slot.is_working() && job.hints.is_disturbed() && is_overtaken(slot, job, out) {
                // A presolve that was taken for dead may go on as a racer.
                let order = if job.plans.draft().is_some() { Order::Yield } else { Order::Abort };
                slot.stop(worker, order, State::Stopping, out);
                out.note(Note::Yielded { job: job.id.to_string() });
            }
        }
        self.review_presolves(jobs, out);
        jobs.for_each_running(|job| job.hints.set_disturbed(false));
    }
}

/// Whether another peer is working in the slot's subtree, or has.
fn is_overtaken(slot: &Slot, job: &Job, out: &Outbox) -> bool {
    let known = job.trie(slot.subtree.part).and_then(|trie| trie.wanted(&slot.subtree.code));
    is_contested(job, &slot.subtree, out) || known.is_some_and(|known| known.nodes() > slot.own_nodes)
}
