//! A job's progress on the disk: ledgers, and the plan that they name. Nothing else reads or writes those records.
//!
//! The power may go between any two writes, and the disk must then hold the old progress or the new (rule 11). So a plan
//! that replaces another is first written beside it, the ledgers then change over in one write, and the old plan goes last.
//! Nothing is written until the disk has been read, nor ever over a greater plan.

use crate::base::outbox::Outbox;
use crate::base::record::{seal, unseal};
use crate::base::snapshot::{PlanOffer, Snapshot};
use crate::{BlobId, Bytes, Effect, JobId, Key, Time};
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// Each trie is in one record with the solution that it rests on (rule 2), and names its plan (rule 7).
#[derive(Clone, Serialize, Deserialize)]
pub struct Checkpoint {
    pub job: JobId,
    pub elapsed: Duration,
    pub ledgers: Snapshot,
}

/// Ledgers with their plan, without which they mean nothing.
#[derive(Clone)]
pub struct Progress {
    pub ledgers: Snapshot,
    pub plan: Bytes,
}

/// What the disk has, or is about to.
#[derive(Default)]
pub struct Found {
    pub checkpoint: Option<Checkpoint>,
    /// The one that it names.
    pub plan: Option<Bytes>,
}

#[derive(Default)]
enum State {
    #[default]
    Unread,
    Idle,
    ReadingLedgers,
    /// The ledgers have said how large their plan is.
    AwaitingRoom(Box<Checkpoint>),
    ReadingPlan(Box<Checkpoint>),
    Writing(Box<Writing>),
    Deleted,
}

struct Writing {
    checkpoint: Checkpoint,
    plan: Bytes,
    /// The last is next. A write that fails may have happened, so it is repeated until that is sure.
    steps: Vec<Key>,
    /// `None` while it is under way.
    next_try: Option<Time>,
}

#[derive(Default)]
pub struct Checkpoints {
    state: State,
    /// The plan of the progress that is on the disk, if that is whole.
    stored: Option<PlanOffer>,
    /// The plan that the ledgers named when they were last read, be it there or not.
    named: Option<BlobId>,
    /// The last read or write has failed, and may do so for ever.
    is_failing: bool,
}

impl Checkpoints {
    pub fn deleted() -> Self {
        Self { state: State::Deleted, ..Self::default() }
    }

    pub fn stored(&self) -> Option<PlanOffer> {
        self.stored
    }

    /// Ledgers whose plan is lost count again once it is written.
    pub fn plan_of_ledgers(&self) -> Option<BlobId> {
        self.stored.map(|stored| stored.id).or(self.named)
    }

    pub fn is_unread(&self) -> bool {
        matches!(self.state, State::Unread)
    }

    /// Whether all that was [written](Self::write) is synced, and more may be.
    pub fn is_idle(&self) -> bool {
        matches!(self.state, State::Idle)
    }

    pub fn is_deleted(&self) -> bool {
        matches!(self.state, State::Deleted)
    }

    /// The answer comes from [`Self::on_read`], unless it is what is being written.
    pub fn read(&mut self, job: JobId, out: &mut Outbox) -> Option<Found> {
        match &self.state {
            State::Unread | State::Idle => {
                self.state = State::ReadingLedgers;
                out.read(Key::Ledgers(job));
            }
            State::Writing(writing) => {
                let (checkpoint, plan) = (writing.checkpoint.clone(), writing.plan.clone());
                return Some(Found { checkpoint: Some(checkpoint), plan: Some(plan) });
            }
            State::ReadingLedgers | State::AwaitingRoom(_) | State::ReadingPlan(_) | State::Deleted => {}
        }
        None
    }

    /// The size of the plan that is read next, once it is [let in](Self::let_in).
    pub fn awaits_room(&self) -> Option<u64> {
        let State::AwaitingRoom(checkpoint) = &self.state else { return None };
        Some(checkpoint.ledgers.plan.id.length.into())
    }

    pub fn let_in(&mut self, out: &mut Outbox) {
        self.state = match std::mem::take(&mut self.state) {
            State::AwaitingRoom(checkpoint) => {
                out.read(Key::Plan(checkpoint.job));
                State::ReadingPlan(checkpoint)
            }
            state => state,
        };
    }

    /// The size of the plan that a read or a write holds, if that is likely to end.
    pub fn in_transit(&self) -> u64 {
        match &self.state {
            _ if self.is_failing => 0,
            State::ReadingPlan(checkpoint) => checkpoint.ledgers.plan.id.length.into(),
            State::Writing(writing) => writing.plan.len() as u64,
            _ => 0,
        }
    }

    pub fn on_unreadable(&mut self) {
        self.is_failing = true;
    }

    /// A plan for which the peer has no room is left unread, and taken to be there.
    pub fn on_read(
        &mut self,
        key: Key,
        bytes: Option<Bytes>,
        has_room_for: impl Fn(BlobId) -> bool,
        out: &mut Outbox,
    ) -> Option<Found> {
        self.is_failing = false;
        match (std::mem::replace(&mut self.state, State::Idle), key) {
            (State::ReadingLedgers, Key::Ledgers(job)) => {
                let saved = bytes.and_then(|it| unseal::<Checkpoint>(&it)).filter(|saved| saved.job == job);
                self.named = saved.as_ref().map(|saved| saved.ledgers.plan.id);
                match saved {
                    Some(checkpoint) if has_room_for(checkpoint.ledgers.plan.id) => {
                        self.state = State::AwaitingRoom(Box::new(checkpoint));
                        None
                    }
                    checkpoint => {
                        self.stored = checkpoint.as_ref().map(|saved| saved.ledgers.plan);
                        Some(Found { checkpoint, plan: None })
                    }
                }
            }
            (State::ReadingPlan(checkpoint), _) => self.on_plan_read(key, *checkpoint, bytes, out),
            (state, _) => {
                self.state = state;
                None
            }
        }
    }

    fn on_plan_read(
        &mut self,
        key: Key,
        checkpoint: Checkpoint,
        bytes: Option<Bytes>,
        out: &mut Outbox,
    ) -> Option<Found> {
        let (job, offer) = (checkpoint.job, checkpoint.ledgers.plan);
        let plan = bytes.filter(|bytes| BlobId::of(bytes) == offer.id);
        match (&plan, key == Key::Plan(job)) {
            (None, true) => {
                self.state = State::ReadingPlan(Box::new(checkpoint));
                out.read(Key::NextPlan(job));
                return None;
            }
            // The last boot did not finish.
            (Some(plan), false) => self.begin(checkpoint.clone(), plan.clone(), vec![Key::Plan(job)]),
            _ => {}
        }
        self.stored = plan.is_some().then_some(offer);
        Some(Found { checkpoint: Some(checkpoint), plan })
    }

    /// Ledgers of the stored plan must hold all that was read of it.
    pub fn write(&mut self, job: JobId, elapsed: Duration, Progress { ledgers, plan }: Progress) {
        debug_assert!(self.is_idle(), "the disk is read first, and written one checkpoint at a time");
        let steps = match self.stored {
            None => vec![Key::Ledgers(job), Key::Plan(job)],
            Some(stored) if stored.id == ledgers.plan.id => vec![Key::Ledgers(job)],
            Some(stored) if stored < ledgers.plan => {
                vec![Key::Plan(job), Key::Ledgers(job), Key::NextPlan(job)]
            }
            Some(_) => return,
        };
        self.begin(Checkpoint { job, elapsed, ledgers }, plan, steps);
    }

    fn begin(&mut self, checkpoint: Checkpoint, plan: Bytes, steps: Vec<Key>) {
        self.state =
            State::Writing(Box::new(Writing { checkpoint, plan, steps, next_try: Some(Time::ZERO) }));
    }

    /// Returns the size of the ledgers, if it has begun to write them.
    pub fn advance(&mut self, out: &mut Outbox) -> Option<usize> {
        let State::Writing(writing) = &mut self.state else { return None };
        let &key = writing.steps.last()?;
        writing.next_try.take_if(|at| out.is_due(*at))?;
        let is_ledgers = matches!(key, Key::Ledgers(_));
        let bytes = if is_ledgers { seal(&writing.checkpoint) } else { writing.plan.clone() };
        let size = is_ledgers.then_some(bytes.len());
        out.write(key, bytes);
        size
    }

    pub fn on_written(&mut self, synced: bool, out: &mut Outbox) {
        let State::Writing(writing) = &mut self.state else { return };
        self.is_failing = !synced;
        writing.next_try = Some(if synced { Time::ZERO } else { out.now() + out.timing.back_off() });
        let Some(done) = writing.steps.pop_if(|_| synced).filter(|_| writing.steps.is_empty()) else {
            return;
        };
        if let Key::Plan(job) = done {
            out.emit(Effect::Delete(Key::NextPlan(job)));
        }
        (self.stored, self.state) = (Some(writing.checkpoint.ledgers.plan), State::Idle);
    }

    /// Deletions are not synced, so each boot repeats them.
    pub fn delete(&mut self, job: JobId, out: &mut Outbox) {
        if !self.is_deleted() {
            *self = Self::deleted();
            for key in [Key::Ledgers(job), Key::Plan(job), Key::NextPlan(job), Key::Blocks(job)] {
                out.emit(Effect::Delete(key));
            }
        }
    }
}
