//! The workers that run now. This starts and stops them, and decides nothing.

use super::task::{Searching, Task};
use crate::base::outbox::Outbox;
use crate::base::task::Work;
use crate::truth::Job;
use crate::{Digest, Effect, JobId, Order, Time, WorkerId};
use std::collections::BTreeMap;

#[derive(Default)]
pub struct Workers {
    slots: BTreeMap<WorkerId, Slot>,
    last: WorkerId,
}

/// One worker, as its peer sees it.
pub struct Slot {
    id: WorkerId,
    pub job: JobId,
    pub plan: Option<Digest>,
    pub task: Task,
    state: State,
    is_aborted: bool,
    /// No other job may start beside it.
    pub is_alone: bool,
    pub since: Time,
    /// Taken over from the workers beside it, so that new ones cannot prolong a turn for the whole peer.
    pub turn_began: Time,
    pub heard: Time,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum State {
    Active,
    /// Told to stop. What it leaves is queued when it does.
    Stopping,
    /// Told to stop, and what it leaves is of no interest.
    Dismissed,
    /// A [standby](super::standby). It runs, but counts as little as one that is dismissed.
    Standby,
}

impl Slot {
    pub fn state(&self) -> State {
        self.state
    }

    pub fn set_state(&mut self, state: State) {
        self.state = state;
    }

    pub fn is_active(&self) -> bool {
        self.state == State::Active
    }

    pub fn is_dismissed(&self) -> bool {
        matches!(self.state, State::Dismissed | State::Standby)
    }

    pub fn is_aborted(&self) -> bool {
        self.is_aborted
    }

    /// Whether the job is still at the plan that the worker began in.
    pub fn is_current(&self, job: &Job) -> bool {
        job.plan() == self.plan
    }

    pub fn searching(&self) -> Option<&Searching> {
        match &self.task {
            Task::Search(searching) if self.is_active() => Some(searching),
            _ => None,
        }
    }

    /// Of the subtree that it is searching.
    pub fn depth(&self) -> Option<usize> {
        self.searching().map(|searching| searching.code.len())
    }

    pub fn order(&self, order: Order, out: &mut Outbox) {
        out.emit(Effect::Order(self.id, order));
    }

    pub fn stop(&mut self, order: Order, state: State, out: &mut Outbox) {
        self.state = state;
        self.is_aborted |= matches!(order, Order::Abort);
        self.order(order, out);
    }

    /// What it leaves is queued, unless it was dismissed already.
    pub fn abort(&mut self, out: &mut Outbox) {
        self.stop(Order::Abort, if self.is_dismissed() { State::Dismissed } else { State::Stopping }, out);
    }
}

impl Workers {
    pub fn len(&self) -> usize {
        self.slots.len()
    }

    pub fn iter(&self) -> impl Iterator<Item = &Slot> + Clone {
        self.slots.values()
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut Slot> {
        self.slots.values_mut()
    }

    pub fn count(&self, which: impl Fn(&Slot) -> bool) -> usize {
        self.iter().filter(|slot| which(slot)).count()
    }

    pub fn any(&self, which: impl Fn(&Slot) -> bool) -> bool {
        self.iter().any(which)
    }

    pub fn stands_by_for(&self, job: JobId) -> bool {
        self.any(|slot| slot.job == job && slot.state == State::Standby)
    }

    pub fn free_threads(&self, out: &Outbox) -> usize {
        out.threads().saturating_sub(self.count(Slot::is_active))
    }

    pub fn on(&self, job: JobId) -> usize {
        self.count(|slot| slot.job == job && slot.is_active())
    }

    /// While a report of its worker is dealt with. Unless that was the last, it is [put back](Self::put_back).
    pub fn take(&mut self, worker: WorkerId) -> Option<Slot> {
        self.slots.remove(&worker)
    }

    pub fn put_back(&mut self, slot: Slot) {
        self.slots.insert(slot.id, slot);
    }

    pub fn start(&mut self, job: &mut Job, task: Task, work: Work, out: &mut Outbox) {
        let best = match task.part() {
            Some(part) => job.search().and_then(|search| Some(search.ledger(part)?.best().clone())),
            None => job.held_verdict().verified_best().cloned(),
        };
        // A job that comes with nodes has had its head start elsewhere.
        if job.hints.service.total.is_zero() && job.nodes() > 0 {
            job.hints.service.total = out.timing.head_start();
        }
        self.last += 1;
        let turns = self.iter().filter(|slot| slot.is_active()).map(|slot| slot.turn_began);
        let turn_began = turns.min().unwrap_or(out.now());
        self.put_back(Slot {
            id: self.last,
            job: job.id,
            plan: job.plan(),
            task,
            state: State::Active,
            is_aborted: false,
            is_alone: job.hints.restrictions.alone,
            since: out.now(),
            turn_began,
            heard: out.now(),
        });
        debug_assert!(self.len() <= out.config().most_workers(), "the host has a thread for each worker");
        let (nodes, report_every) = (job.nodes(), out.timing.beat);
        let needs_the_whole_peer = job.fit.needs_the_whole_peer;
        out.emit(Effect::Start(
            self.last,
            crate::Task { job: job.id, work, best, nodes, report_every, needs_the_whole_peer },
        ));
    }
}
