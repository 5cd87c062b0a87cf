//! Who is whose deputy. `deputising` keeps it.

use crate::base::message::Appointment;
use crate::base::outbox::Outbox;
use crate::{JobId, PeerId, Time};
use std::collections::BTreeMap;

#[derive(Default)]
pub struct Deputies {
    /// Of this peer's own presolves.
    pub appointed: BTreeMap<JobId, Deputy>,
    /// This peer is one job's deputy at most.
    pub duty: Option<Duty>,
    /// As of the last sweep.
    pub is_on_duty: bool,
}

pub struct Deputy {
    pub peer: PeerId,
    /// When it was chosen, or last said that it follows.
    pub heard: Time,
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

    pub fn duty(&self) -> Option<JobId> {
        self.duty.as_ref().map(|duty| duty.job)
    }

    pub fn on_following(&mut self, from: PeerId, job: JobId, out: &Outbox) {
        self.appointed
            .get_mut(&job)
            .filter(|it| it.peer == from)
            .into_iter()
            .for_each(|it| it.heard = out.now());
    }

    pub fn on_dismissal(&mut self, from: PeerId, job: JobId) {
        self.duty.take_if(|duty| (duty.job, duty.planner) == (job, from));
    }
}
