//! What a client's request works with, and what becomes of it.

use crate::answers::{Answers, Waiter};
use crate::base::outbox::Outbox;
use crate::base::priority::PriorityChange;
use crate::base::tuning::MOST_WAITING_REQUESTS;
use crate::overlay::Overlay;
use crate::schedule::Schedule;
use crate::truth::{Job, Jobs};
use crate::{Founding, JobId, Reply};

/// The parts of the peer that requests touch.
pub struct Context<'a> {
    pub jobs: &'a mut Jobs,
    pub answers: &'a mut Answers,
    pub schedule: &'a mut Schedule,
    pub overlay: &'a mut Overlay,
    pub out: &'a mut Outbox,
}

/// What became of a request.
pub enum Handled {
    Replied(Reply),
    /// The job will reply.
    Passed,
    /// The same, by a successor that it has just made.
    Resumed(JobId),
    /// It waits for this peer's disk.
    Saving(JobId, PriorityChange),
    /// With the reply for when its time is up.
    NotYet(Reply),
    /// It waits to hear of this job.
    Unheard(JobId),
    /// It waits for the keepers of this founding, or of all.
    NoQuorum(Option<Founding>),
}

impl Context<'_> {
    pub fn read(&mut self, job: JobId, waiter: Waiter) -> Handled {
        self.wait_for(job, |job, answers, out| answers.wait(waiter, job, out))
    }

    pub fn wait_for(
        &mut self,
        job: JobId,
        wait: impl FnOnce(&mut Job, &mut Answers, &mut Outbox),
    ) -> Handled {
        let Some(job) = self.jobs.wake(job) else { return Handled::Unheard(job) };
        if self.answers.waiters(job.id) + job.file.requests() >= MOST_WAITING_REQUESTS {
            return Handled::Replied(too_many());
        }
        wait(job, self.answers, self.out);
        Handled::Passed
    }
}

pub fn too_many() -> Reply {
    Reply::Unavailable("too many requests are waiting at this peer".into())
}
