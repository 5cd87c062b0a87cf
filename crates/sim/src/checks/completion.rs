//! Promise 3: no peer believes that a job is over, let alone says so, without a reason.

use super::Promise::NoEarlyEnd;
use super::promise::{Checked, require};
use crate::clients::Job;
use crate::world::World;
use protocol::{Note, Status};

pub(super) fn note(note: &Note, jobs: &[Job], world: &World) -> Checked {
    let Note::Ended { job: name, status: ended } = note else { return Ok(()) };
    let subject = jobs.iter().position(|job| job.id.is_some_and(|id| id.to_string() == *name));
    let subject =
        subject.ok_or_else(|| (NoEarlyEnd, format!("job {name} ended, but no client submitted it")))?;
    status(*ended, subject, &jobs[subject], world)
}

pub(super) fn status(status: Status, subject: usize, job: &Job, world: &World) -> Checked {
    let options = &job.intent.options;
    let has_limit = options.time_limit.is_some() || options.gap_ppm.is_some();
    let is_searched = || world.library.is_searched(subject);
    let has_reason = match status {
        Status::Queued | Status::Running => true,
        Status::Optimal | Status::Infeasible => is_searched(),
        Status::TimeLimit => has_limit,
        Status::Cancelled => job.cancel_sent,
        Status::Forgotten => job.forget_sent,
        Status::Failed => false,
    };
    require(has_reason, NoEarlyEnd, || format!("job {subject} is {status:?} for no reason"))
}
