//! Who goes on with presolve beside a job's search, and when.
//!
//! One peer is drawn for each job, so each side of a partition has its own. It claims nothing, and a successor begins
//! from the plan. In its turns it takes a thread from the search, whose subtree is passed on.

use super::errands::{Duty, drawn};
use super::{Pool, Slot, State};
use crate::base::message::Subtree;
use crate::base::outbox::Outbox;
use crate::base::task::Work;
use crate::overlay::Overlay;
use crate::truth::{Job, Jobs};
use crate::{Digest, Effect, JobId, Order};
use rand::Rng;
use search::{Challenger, Rival, Turns};
use std::collections::BTreeMap;
use std::time::Duration;

pub(super) type Contests = BTreeMap<(JobId, Digest), Contest>;

#[derive(Default)]
pub(super) struct Contest {
    /// `None` while a worker has it, and for good once it has failed or been aborted.
    challenger: Option<Box<dyn Challenger>>,
    turns: Turns,
    rival: Rival,
}

impl Contest {
    pub fn holds_memory(&self) -> bool {
        self.challenger.is_some() && self.turns != Turns::default()
    }

    fn is_due(&self) -> bool {
        self.challenger.is_some() && self.turns.is_due(self.rival)
    }
}

impl Slot {
    pub(super) fn is_challenging(&self) -> bool {
        self.plan.is_some() && self.subtree.part.is_none()
    }
}

impl Pool {
    /// Once a beat: adds up the searches' effort, tells challengers of it, and ends their turns.
    pub fn review_challenges(&mut self, jobs: &mut Jobs, overlay: &Overlay, out: &mut Outbox) {
        self.has_made_way = false;
        let mut known = std::mem::take(&mut self.contests);
        jobs.for_each_running(|job| {
            let is_mine =
                !self.errands.is_crowded() && drawn(job, Duty::Challenge, overlay, out) == Some(out.me());
            let Some((plan, search)) = job.plan().zip(job.search()).filter(|_| is_mine) else { return };
            let new = || {
                let challenger = job.file.instance()?.challenger(search.plan_bytes(), out.rng.random());
                Some(Contest { challenger, ..Contest::default() })
            };
            let Some(mut contest) = known.remove(&(job.id, plan)).or_else(new) else { return };
            // The job's other holders are taken to be like this one.
            let own = self.slots.values().filter(|slot| slot.job == job.id && slot.is_challenging()).count();
            let threads = (job.holders(out) * out.threads()).saturating_sub(own);
            let effort = contest.rival.effort + out.timing.beat * threads as u32;
            contest.rival = Rival::new(effort, job.nodes(), job.hints.forecast());
            self.contests.insert((job.id, plan), contest);
        });
        for (&worker, slot) in &mut self.slots {
            let is_in_turn = slot.is_challenging() && slot.state == State::Active;
            let Some(job) = jobs.wake(slot.job).filter(|_| is_in_turn) else { continue };
            match slot.plan.and_then(|plan| self.contests.get(&(slot.job, plan))) {
                Some(contest) if !contest.turns.is_over(out.since(slot.since), contest.rival) => {
                    out.emit(Effect::Order(worker, Order::Rival(contest.rival)));
                    job.assemble_best(out);
                }
                _ => slot.stop(worker, Order::Yield, State::Dismissed, out),
            }
        }
    }

    /// One at a time. It waits for a free thread, or takes one that has had a turn.
    pub fn challenge(&mut self, jobs: &mut Jobs, out: &mut Outbox) {
        if self.leaving || out.threads() == 0 || self.slots.values().any(Slot::is_challenging) {
            return;
        }
        let may_start = |&(job, plan): &(JobId, Digest)| {
            jobs.get(job).is_some_and(|job| job.plan() == Some(plan) && self.may_start_spare(job))
        };
        let due = self.contests.iter().filter(|(key, contest)| contest.is_due() && may_start(key));
        let Some((&(job, _), _)) = due.min_by_key(|(_, contest)| contest.turns) else { return };
        let Some(waiting) = jobs.get(job).filter(|_| self.slots.len() < self.throttle.most_workers(out))
        else {
            return;
        };
        if self.slots.values().filter(|slot| slot.state == State::Active).count() >= out.threads() {
            let turn = |slot: &Slot| slot.turn_before(waiting, jobs, out.timing).max(out.timing.slice());
            let able = self.slots.iter_mut().filter(|(_, slot)| {
                slot.is_working() && slot.plan.is_some() && out.since(slot.since) >= turn(slot)
            });
            let Some((&worker, slot)) = able.max_by_key(|(_, slot)| slot.subtree.code.len()) else { return };
            slot.stop(worker, Order::Yield, State::Stopping, out);
        }
        if let Some(job) = jobs.wake(job) {
            job.assemble_best(out);
            self.start(job, Subtree::default(), 0, true, out);
        }
    }

    /// The job that a challenger has taken this peer's last worker from. It is named once a beat at most, or
    /// two challengers could pass one subtree to and fro.
    pub fn take_displaced(&mut self) -> Option<JobId> {
        let challenger =
            self.slots.values().find(|slot| slot.is_challenging() && slot.state == State::Active);
        let job = challenger
            .map(|slot| slot.job)
            .filter(|&job| self.workers_on(job) == 0 && self.queue.len_of(job) > 0)?;
        (!std::mem::replace(&mut self.has_made_way, true)).then_some(job)
    }

    pub(super) fn take_challenger(&mut self, job: &Job) -> Option<Work> {
        let (instance, contest) =
            (job.file.instance()?.clone(), self.contests.get_mut(&(job.id, job.plan()?))?);
        Some(Work::Challenge { instance, challenger: Some(contest.challenger.take()?), rival: contest.rival })
    }

    pub(super) fn end_turn(
        &mut self,
        slot: &Slot,
        challenger: Box<dyn Challenger>,
        was_idle: bool,
        time: Duration,
    ) {
        if let Some(contest) = slot.plan.and_then(|plan| self.contests.get_mut(&(slot.job, plan))) {
            contest.turns.end(time, was_idle, contest.rival);
            contest.challenger = Some(challenger);
        }
    }
}
