//! Clients' requests.

use crate::answers::{Answers, Waiter};
use crate::base::outbox::Outbox;
use crate::base::priority::PriorityChange;
use crate::base::tuning::{MOST_RUNNING_JOBS, MOST_WAITING_REQUESTS};
use crate::base::verdict::EndKind;
use crate::overlay::Overlay;
use crate::schedule::Schedule;
use crate::truth::{Job, Jobs};
use crate::{BlobId, Bytes, Effect, JobId, JobOptions, Reply, Request, RequestId, Spec, Time, Verified};
use std::time::Duration;

/// Requests that wait for news from the fleet: of other sites, or of a job.
#[derive(Default)]
pub struct Requests {
    waiting: Vec<(RequestId, Request, Time)>,
    /// Jobs that were resumed here, whose search this peer starts once it has opened their plans.
    resumed: Vec<JobId>,
    /// Changes of priority that have been made, and wait for the disk.
    unsaved: Vec<(RequestId, JobId, PriorityChange, Time)>,
}

/// What became of a request.
enum Handled {
    Replied(Reply),
    /// The job will reply.
    Passed,
    NotYet(Request, Reply),
}

impl Requests {
    pub fn add(&mut self, id: RequestId, request: Request, out: &mut Outbox) {
        if self.waiting.len() + self.unsaved.len() < MOST_WAITING_REQUESTS {
            self.waiting.push((id, request, out.now() + out.timing.request));
        } else {
            out.emit(Effect::Reply(id, overloaded()));
        }
    }

    /// For a job that carries on from another's progress.
    pub fn start_when_ready(&mut self, job: JobId) {
        self.resumed.push(job);
    }

    pub fn advance(
        &mut self,
        jobs: &mut Jobs,
        answers: &mut Answers,
        schedule: &mut Schedule,
        overlay: &mut Overlay,
        out: &mut Outbox,
    ) {
        self.resumed.retain(|&job| !start(job, jobs, schedule, overlay, out));
        self.follow_priorities(jobs, out);
        for (id, request, deadline) in std::mem::take(&mut self.waiting) {
            let handled = match request {
                Request::Ticket => {
                    match answers.ticket(out.is_due(deadline - out.timing.ticket_margin()), overlay, out) {
                        Ok(ticket) => Handled::Replied(Reply::Ticket(ticket)),
                        Err(refusal) => Handled::NotYet(request, refusal),
                    }
                }
                Request::Submit { ticket, options, file } => {
                    let spec = Spec { ticket, options, file: BlobId::of(&file) };
                    submit(id, spec, (file, None), jobs, answers, schedule, out)
                }
                Request::Restore { ticket, options, file, outcome } => {
                    let spec = Spec { ticket, options, file: BlobId::of(&file) };
                    submit(id, spec, (file, Some(*outcome)), jobs, answers, schedule, out)
                }
                Request::Resume { job, time_limit, gap_ppm } => {
                    self.resume(id, job, (time_limit, gap_ppm), jobs, answers, out)
                }
                Request::SetPriority { job: changed, priority, clock }
                    if let Some(job) = jobs.wake(changed).filter(|job| job.is_running()) =>
                {
                    let change = PriorityChange::after(job.priority_change(), priority, clock);
                    job.merge_priority(Some(change));
                    self.unsaved.push((id, changed, change, deadline));
                    Handled::Passed
                }
                Request::List => Handled::Replied(list(jobs, out)),
                Request::Fleet => Handled::Replied(Reply::Fleet(
                    overlay.detector(out).members(),
                    answers.view(overlay, out),
                )),
                Request::Margin => {
                    answers.check_margin(id, overlay, out);
                    Handled::Passed
                }
                Request::Recover => {
                    answers.recover(id, overlay, out);
                    Handled::Passed
                }
                Request::Status { job, .. }
                | Request::StatusWithoutQuorum { job }
                | Request::Cancel { job }
                | Request::SetPriority { job, .. }
                | Request::Forget { job }
                | Request::File { job } => about_job(id, job, request, deadline, jobs, answers, out),
            };
            match handled {
                Handled::Replied(reply) => out.emit(Effect::Reply(id, reply)),
                Handled::Passed => {}
                Handled::NotYet(_, refusal) if out.is_due(deadline) => {
                    out.emit(Effect::Reply(id, refusal));
                }
                Handled::NotYet(request, _) => self.waiting.push((id, request, deadline)),
            }
        }
    }

    /// Once a change is on the disk, what is left of its request is a read.
    fn follow_priorities(&mut self, jobs: &Jobs, out: &mut Outbox) {
        for (id, job, change, deadline) in std::mem::take(&mut self.unsaved) {
            if jobs.get(job).is_some_and(|job| job.has_saved_priority(change)) {
                self.waiting.push((id, Request::Status { job, seen: None }, deadline));
            } else if out.is_due(deadline) {
                out.emit(Effect::Reply(
                    id,
                    Reply::Unavailable("this peer's disk has not stored the change".into()),
                ));
            } else {
                self.unsaved.push((id, job, change, deadline));
            }
        }
    }

    fn resume(
        &mut self,
        id: RequestId,
        job: JobId,
        (time_limit, gap_ppm): (Option<Duration>, Option<u32>),
        jobs: &mut Jobs,
        answers: &mut Answers,
        out: &mut Outbox,
    ) -> Handled {
        let again = Request::Resume { job, time_limit, gap_ppm };
        let Some(stopped) = jobs.wake(job).filter(|job| !job.is_running()) else {
            return Handled::NotYet(
                again,
                Reply::Unavailable("this peer has not heard that the job has stopped".into()),
            );
        };
        let lineage = stopped.spec.options.next_in_line(job);
        if lineage.is_none() || stopped.verdict().mark().is_forgotten() {
            return Handled::Replied(Reply::Refused("the job is forgotten, or was resumed too often".into()));
        }
        if !stopped.file.is_held() || !stopped.kept.load(out) {
            return Handled::NotYet(
                again,
                Reply::Unavailable("this peer is still fetching the job's file or progress".into()),
            );
        }
        let mut spec = stopped.spec.clone();
        spec.options = JobOptions { time_limit, gap_ppm, lineage, ..spec.options };
        match admit(id, spec, jobs, answers, out) {
            Ok((successor, is_new)) => self.resumed.extend(is_new.then_some(successor.id)),
            Err(reply) => return Handled::Replied(reply),
        }
        Handled::Passed
    }
}

/// Queues the parts that nobody has claimed, which spares the wait for their rescue. A leaf cannot, since it does not
/// know what is finished. Returns false while it is too early to say.
fn start(job: JobId, jobs: &mut Jobs, schedule: &mut Schedule, overlay: &Overlay, out: &mut Outbox) -> bool {
    let Some(job) = jobs.wake(job).filter(|job| job.is_running() && !overlay.is_leaf()) else { return true };
    if !job.is_up_to_date() {
        return false;
    }
    for part in job.parts() {
        if job.hints.claims(part).is_some_and(|claims| claims.live(out).next().is_none()) {
            schedule.start(job, part, out);
        }
    }
    job.hints.hurry();
    true
}

fn overloaded() -> Reply {
    Reply::Unavailable("too many requests are waiting at this peer".into())
}

fn submit(
    id: RequestId,
    spec: Spec,
    (file, outcome): (Bytes, Option<Verified>),
    jobs: &mut Jobs,
    answers: &mut Answers,
    schedule: &mut Schedule,
    out: &mut Outbox,
) -> Handled {
    let (job, is_new) = match admit(id, spec, jobs, answers, out) {
        Ok(admitted) => admitted,
        Err(reply) => return Handled::Replied(reply),
    };
    job.file.receive(file);
    if let Some(Verified(verdict)) = outcome {
        job.restore(&verdict, out);
    }
    if is_new && job.is_running() {
        schedule.start(job, None, out);
        job.hints.hurry();
    }
    Handled::Passed
}

/// The job, which will answer the request once it is acknowledged, and whether it is new here.
fn admit<'a>(
    id: RequestId,
    spec: Spec,
    jobs: &'a mut Jobs,
    answers: &mut Answers,
    out: &mut Outbox,
) -> Result<(&'a mut Job, bool), Reply> {
    let is_new = jobs.get(spec.id()).is_none();
    if is_new && jobs.running().count() >= MOST_RUNNING_JOBS {
        return Err(Reply::Unavailable(format!("{MOST_RUNNING_JOBS} jobs are running already")));
    }
    if is_new && jobs.is_full() {
        return Err(Reply::Refused("the fleet holds too many jobs: forget some old ones".into()));
    }
    // It shares the slow links with the other files that clients are waiting for here.
    let others = jobs.running().filter(|job| answers.waiters(job.id) > 0 && !job.acknowledged.is_any());
    let ahead: u32 = others.map(|job| job.spec.file.length >> 20).sum();
    let transfer = out.timing.transfer_per_mib() * (spec.file.length >> 20)
        + out.timing.batch_transfer_per_mib() * ahead;
    let deadline = out.now() + out.timing.request + transfer;
    let Some(job) = jobs.learn(spec, out) else {
        return Err(Reply::Refused("the job's file, name or ticket is not acceptable".into()));
    };
    if answers.waiters(job.id) >= MOST_WAITING_REQUESTS {
        return Err(overloaded());
    }
    answers.wait(Waiter::new(id, None, deadline), job, out);
    Ok((job, is_new))
}

fn list(jobs: &Jobs, out: &Outbox) -> Reply {
    let mut listed: Vec<_> = jobs.all().filter(|job| !job.verdict().mark().is_forgotten()).collect();
    listed.sort_by_key(|job| std::cmp::Reverse(out.since(job.submitted())));
    Reply::List(listed.into_iter().map(|job| (job.id, job.options())).collect())
}

fn about_job(
    id: RequestId,
    job: JobId,
    request: Request,
    deadline: Time,
    jobs: &mut Jobs,
    answers: &mut Answers,
    out: &mut Outbox,
) -> Handled {
    // A peer cannot tell a job that does not exist from one that it has not heard of.
    let Some(job) = jobs.wake(job) else {
        return Handled::NotYet(request, Reply::Unavailable("this peer knows of no such job".into()));
    };
    if answers.waiters(job.id) + job.file.requests() >= MOST_WAITING_REQUESTS {
        return Handled::Replied(overloaded());
    }
    let mut waiter = Waiter::new(id, None, deadline);
    match request {
        Request::Status { seen, .. } => waiter = Waiter::new(id, seen, deadline),
        Request::StatusWithoutQuorum { .. } => waiter = waiter.without_quorum(),
        Request::Cancel { .. } if job.is_running() => job.end(EndKind::Cancelled, None, out),
        Request::Forget { .. } if job.is_running() => {
            return Handled::Replied(Reply::Refused("the job is still running: cancel it first".into()));
        }
        Request::Forget { .. } => job.end(EndKind::Forgotten, None, out),
        Request::File { .. } => {
            job.file.request(id, deadline, out);
            return Handled::Passed;
        }
        _ => {}
    }
    answers.wait(waiter, job, out);
    Handled::Passed
}
