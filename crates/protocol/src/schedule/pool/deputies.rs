//! Who is whose deputy. `deputising` keeps it.

use crate::base::message::{Appointment, Following};
use crate::base::outbox::Outbox;
use crate::base::verdict::Verdict;
use crate::{JobId, PeerId, Time};
use std::collections::BTreeMap;

#[derive(Default)]
pub struct Deputies {
    /// Of this peer's own presolves.
    pub appointed: BTreeMap<JobId, Deputy>,
    /// Their trees that no deputy has verified yet.
    pub unseconded: BTreeMap<JobId, Unseconded>,
    /// This peer is one job's deputy at most.
    pub duty: Option<Duty>,
    /// As of the last sweep.
    pub is_on_duty: bool,
}

#[derive(Default)]
pub struct Unseconded {
    pub sent: Option<(Verdict, Time)>,
    pub next: Option<Verdict>,
}

#[derive(Clone)]
pub struct Deputy {
    pub peer: PeerId,
    /// When it was chosen, or last said that it follows.
    pub heard: Time,
    pub word: Following,
    pub next_call: Time,
    /// As the presolve was last seen to have them. It may be paused.
    pub generation: u32,
    pub helpers: usize,
    /// As the gateway that would rescue the presolve, it is sent every output anyway.
    pub is_rescuer: bool,
}

pub struct Duty {
    pub job: JobId,
    pub planner: PeerId,
    pub appointment: Appointment,
    pub heard: Time,
}

impl Deputies {
    pub fn needing_outputs(&self, job: JobId) -> Option<PeerId> {
        self.appointed.get(&job).filter(|deputy| !deputy.is_rescuer).map(|deputy| deputy.peer)
    }

    /// The job's deputy, if it can verify a tree, with its last word.
    pub fn verifier(&self, job: JobId) -> Option<(PeerId, Following)> {
        self.appointed.get(&job).filter(|it| it.word.verified.is_some()).map(|it| (it.peer, it.word.clone()))
    }

    pub fn duty(&self) -> Option<JobId> {
        self.duty.as_ref().map(|duty| duty.job)
    }

    pub fn on_following(&mut self, from: PeerId, job: JobId, word: Following, out: &Outbox) {
        if let Some(deputy) = self.appointed.get_mut(&job).filter(|it| it.peer == from) {
            (deputy.heard, deputy.word) = (out.now(), word);
        }
    }

    pub fn on_dismissal(&mut self, from: PeerId, job: JobId) {
        self.duty.take_if(|duty| (duty.job, duty.planner) == (job, from));
    }
}
