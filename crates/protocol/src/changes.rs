//! What clients change: they submit, resume, cancel, forget and set priorities. Each takes the same three steps.
//!
//! 1. A quorum of the keepers is canvassed. That says how the job stands, and brings their revocations.
//! 2. The host says whether the client's credential still holds.
//! 3. Only now is this peer's copy changed. What is left of the request is a read, which takes the change to the keepers.
//!
//! A peer without a quorum therefore changes nothing.

use crate::answers::{Listing, Share, Stocktaking, Waiter};
use crate::base::job_set::Bucket;
use crate::base::outbox::Outbox;
use crate::base::priority::PriorityChange;
use crate::base::tuning::{ASSURED_RUNNING_JOBS, MOST_RUNNING_JOBS, MOST_WAITING_REQUESTS};
use crate::base::verdict::{EndKind, Mark};
use crate::context::{Context, Handled, too_many};
use crate::truth::{Jobs, Need};
use crate::{Bytes, Effect, Founding, JobId, JobOptions, Lineage, Reply, RequestId, Spec, Time, Verified};
use search::flaws::{Flaw, is_planted};
use std::time::Duration;

pub struct Change {
    job: JobId,
    kind: Kind,
    stage: Stage,
    /// Whether no disk has the job's file, once that has been asked. Such a job can never end, and is forgotten as it is.
    is_gone: Option<bool>,
    /// For a job that is to be forgotten, and whose every record is lost.
    stand_in: Option<Spec>,
}

pub enum Kind {
    Submit { spec: Spec, file: Bytes, outcome: Option<Box<Verified>>, once: bool },
    Resume { time_limit: Option<Duration>, gap_ppm: Option<u32> },
    Cancel,
    Forget,
    SetPriority { priority: i8, clock: u64 },
}

/// The mark is what the quorum holds of the job that the change depends on.
enum Stage {
    New,
    SeekingFile(Box<Stocktaking>),
    SeekingRecord(Box<Listing>),
    Canvassing { share: Share, founding: Founding, depends_on: Option<JobId> },
    Authorizing(Option<Mark>),
    Authorized(Option<Mark>),
    Unauthorized,
}

impl Change {
    pub fn new(job: JobId, kind: Kind) -> Self {
        Self { job, kind, stage: Stage::New, is_gone: None, stand_in: None }
    }

    pub fn on_authorized(&mut self, is_valid: bool) {
        if let Stage::Authorizing(held) = self.stage {
            self.stage = if is_valid { Stage::Authorized(held) } else { Stage::Unauthorized };
        }
    }

    pub fn advance(&mut self, id: RequestId, deadline: Time, at: &mut Context) -> Handled {
        match self.stage {
            Stage::New if self.may_be_gone(at.jobs) => {
                self.stage = Stage::SeekingFile(Box::default());
                self.advance(id, deadline, at)
            }
            Stage::New if matches!(self.kind, Kind::Forget) && !at.jobs.knows(self.job) => {
                self.stage = Stage::SeekingRecord(Box::default());
                self.advance(id, deadline, at)
            }
            Stage::New => self.begin(id, deadline, at),
            Stage::SeekingRecord(_) if at.jobs.knows(self.job) => {
                self.stage = Stage::New;
                self.advance(id, deadline, at)
            }
            Stage::SeekingRecord(ref mut listing) => {
                let keepers = &at.answers.keepers;
                let listed = listing.advance(&mut at.answers.canvasses, &keepers.arrears, at.jobs, at.out);
                let is_lost = listed.is_ok_and(|it| it.lost.contains(&self.job));
                let Some(&founding) = keepers.epochs().foundings().first().filter(|_| is_lost) else {
                    return Handled::Unheard(self.job);
                };
                self.stand_in = Some(Spec::in_place_of(self.job, founding));
                self.stage = Stage::Canvassing { share: Share::default(), founding, depends_on: None };
                self.advance(id, deadline, at)
            }
            Stage::SeekingFile(ref mut stocktaking) => {
                let early = deadline - at.out.timing.beat;
                let Some(inventory) =
                    stocktaking.advance(early, &mut at.answers.canvasses, at.jobs, at.overlay, at.out)
                else {
                    return Handled::NoQuorum(None);
                };
                (self.stage, self.is_gone) = (Stage::New, Some(inventory.nowhere().contains(&self.job)));
                self.begin(id, deadline, at)
            }
            Stage::Canvassing { ref mut share, founding, depends_on } => {
                let canvass =
                    at.answers.canvasses.ask(share, depends_on.map_or(0, |job| Bucket::of(job).bit()));
                if let Some(canvass) = canvass.filter(|it| it.has_quorum(founding)) {
                    self.stage = Stage::Authorizing(depends_on.and_then(|job| canvass.mark(job)));
                    at.out.emit(Effect::Authorize(id));
                }
                Handled::NoQuorum(Some(founding))
            }
            Stage::Authorizing(_) => Handled::NotYet(Reply::Unavailable("the peer is busy".into())),
            Stage::Authorized(held) => self.apply(id, held, at),
            Stage::Unauthorized => Handled::Replied(Reply::Unavailable("the credential is revoked".into())),
        }
    }

    fn may_be_gone(&self, jobs: &Jobs) -> bool {
        matches!(self.kind, Kind::Forget)
            && self.is_gone.is_none()
            && jobs.get(self.job).is_some_and(|job| job.is_running() && !job.file.is_held())
    }

    /// A change that this peer's copy has already, or that an end has made moot, needs no canvass. So a lone survivor can be
    /// sent the file of its job again.
    fn begin(&mut self, id: RequestId, deadline: Time, at: &mut Context) -> Handled {
        at.jobs.wake(self.job);
        let (ticket, depends_on, is_moot) = match (&self.kind, at.jobs.get(self.job)) {
            (Kind::Submit { spec, .. }, _) if !spec.is_valid(at.out.config().sites) => return unacceptable(),
            (Kind::Submit { spec, .. }, job) => (&spec.ticket, None, job.is_some()),
            (_, None) => return Handled::Unheard(self.job),
            (Kind::Resume { .. }, Some(job)) => {
                let successor = job.spec.options.next_in_line(job.id).map(Lineage::id);
                (&job.spec.ticket, successor, successor.is_none_or(|next| at.jobs.knows(next)))
            }
            (Kind::Cancel, Some(job)) => (&job.spec.ticket, Some(job.id), !job.is_running()),
            (Kind::SetPriority { .. }, Some(job)) => (&job.spec.ticket, None, !job.is_running()),
            (Kind::Forget, Some(job)) => {
                (&job.spec.ticket, job.is_running().then_some(job.id), job.verdict().mark().is_forgotten())
            }
        };
        if is_moot || is_planted(Flaw::ChangesUnasked) {
            return self.apply(id, None, at);
        }
        at.answers.keepers.want(ticket, at.overlay, at.out);
        self.stage = Stage::Canvassing { share: Share::default(), founding: ticket.founding, depends_on };
        self.advance(id, deadline, at)
    }

    fn apply(&mut self, id: RequestId, held: Option<Mark>, at: &mut Context) -> Handled {
        if let Some(spec) = self.stand_in.take().filter(|_| !at.jobs.knows(self.job)) {
            at.jobs.learn(spec, at.out);
            self.is_gone = Some(true);
        }
        let job = match (&mut self.kind, at.jobs.wake(self.job)) {
            (Kind::Submit { spec, file, outcome, once }, _) => {
                let earlier = outcome
                    .as_ref()
                    .filter(|_| *once)
                    .and_then(|it| earlier_restore(spec, it.0.mark(), at.jobs));
                return submit(id, earlier.unwrap_or_else(|| spec.clone()), file.clone(), outcome.take(), at);
            }
            (&mut Kind::Resume { time_limit, gap_ppm }, _) => {
                return resume(id, self.job, (time_limit, gap_ppm), held.is_some(), at);
            }
            (_, None) => return Handled::Unheard(self.job),
            (_, Some(job)) => job,
        };
        let is_running = job.is_running() && held.is_none_or(|held| held.end.is_none());
        match self.kind {
            Kind::Cancel if is_running => job.end(EndKind::Cancelled, None, at.out),
            // Only one keeper may hold that end, and then the read need not find it.
            Kind::Cancel if job.is_running() => {
                return Handled::NotYet(Reply::Unavailable(
                    "this peer has yet to hear how the job ended".into(),
                ));
            }
            Kind::Forget if is_running && self.is_gone != Some(true) => {
                return Handled::Replied(Reply::Refused("the job is still running: cancel it first".into()));
            }
            Kind::Forget => job.end(EndKind::Forgotten, None, at.out),
            Kind::SetPriority { priority, clock } if is_running => {
                let change = PriorityChange::after(job.priority_change(), priority, clock);
                job.merge_priority(Some(change));
                return Handled::Saving(self.job, change);
            }
            _ => {}
        }
        let deadline = at.out.now() + at.out.timing.request;
        at.read(self.job, Waiter::new(id, None, deadline))
    }
}

fn unacceptable() -> Handled {
    Handled::Replied(Reply::Refused("the job's file, name or ticket is not acceptable".into()))
}

/// No list shows a job until it is acknowledged, so a client that repeats a restore cannot know of its first try.
/// A copy will not do if it has stopped short of the export, nor if its founding may have no keepers left.
fn earlier_restore(spec: &Spec, exported: Mark, jobs: &Jobs) -> Option<Spec> {
    let has_come_as_far = |mark: Mark| match mark.end {
        Some(EndKind::Forgotten) => false,
        Some(EndKind::Infeasible | EndKind::Optimal) => true,
        // One that is being searched must take no stop from an export.
        None => exported.end.is_none() || exported.is_proved() || !mark.needed_the_file(),
        Some(_) => exported.end.is_some() && mark.covers(exported.without_ballot()),
    };
    let is_same = |other: &Spec| {
        (&other.options, other.ticket.founding) == (&spec.options, spec.ticket.founding)
            && jobs.mark(other.id()).is_some_and(has_come_as_far)
    };
    jobs.specs_of(spec.file).find(is_same).filter(|_| !jobs.knows(spec.id()))
}

fn submit(
    id: RequestId,
    spec: Spec,
    file: Bytes,
    outcome: Option<Box<Verified>>,
    at: &mut Context,
) -> Handled {
    let job = spec.id();
    let is_new = !at.jobs.knows(job);
    let handled = admit(id, spec, at);
    if let (Handled::Passed, Some(job)) = (&handled, at.jobs.wake(job)) {
        job.file.receive(file);
        outcome.into_iter().for_each(|outcome| job.restore(&outcome.0, at.out));
        if is_new && job.is_running() {
            at.schedule.start(job, None, at.out);
        }
    }
    handled
}

/// If some keeper holds the successor, it `was_resumed` before, and the limits of that time count.
fn resume(
    id: RequestId,
    job: JobId,
    (time_limit, gap_ppm): (Option<Duration>, Option<u32>),
    was_resumed: bool,
    at: &mut Context,
) -> Handled {
    let not_yet = |why: &str| Handled::NotYet(Reply::Unavailable(why.into()));
    let Some(stopped) = at.jobs.wake(job).filter(|job| !job.is_running()) else {
        return not_yet("this peer has not heard that the job has stopped");
    };
    let lineage = stopped.spec.options.next_in_line(job);
    if lineage.is_none() || stopped.verdict().mark().is_forgotten() {
        return Handled::Replied(Reply::Refused("the job is forgotten, or was resumed too often".into()));
    }
    stopped.tree.need(Need::Now);
    if !stopped.file.is_held() || !stopped.kept.load(at.out) || stopped.awaits_tree() {
        return not_yet("this peer is still fetching the job's file or progress");
    }
    let mut spec = stopped.spec.clone();
    spec.options = JobOptions { time_limit, gap_ppm, lineage, ..spec.options };
    let successor = spec.id();
    let is_new = !at.jobs.knows(successor);
    if is_new && was_resumed {
        return not_yet("this peer has yet to hear of the job that resumes it");
    }
    match admit(id, spec, at) {
        Handled::Passed if is_new => Handled::Resumed(successor),
        handled => handled,
    }
}

fn has_room_to_run(spec: &Spec, jobs: &Jobs, out: &Outbox) -> bool {
    let (running, owner_of) = (|| jobs.running().filter(|job| !job.is_hollow()), out.config().owner_of);
    let owner = owner_of(&spec.options);
    let mut own = running().filter(|job| owner_of(&job.spec.options) == owner);
    running().count() < MOST_RUNNING_JOBS || own.nth(ASSURED_RUNNING_JOBS - 1).is_none()
}

/// The job will answer the request once it is acknowledged.
fn admit(id: RequestId, spec: Spec, Context { jobs, answers, out, .. }: &mut Context) -> Handled {
    let is_new = !jobs.knows(spec.id());
    if is_new && !has_room_to_run(&spec, jobs, out) {
        return Handled::Replied(Reply::Unavailable(format!("{MOST_RUNNING_JOBS} jobs are running already")));
    }
    if is_new && jobs.is_full() {
        return Handled::Replied(Reply::Refused(
            "the fleet holds too many jobs: forget some old ones".into(),
        ));
    }
    let patience = out.timing.request + out.timing.transfer(spec.file.length);
    let Some(job) = jobs.learn(spec, out) else { return unacceptable() };
    if answers.waiters(job.id) >= MOST_WAITING_REQUESTS {
        return Handled::Replied(too_many());
    }
    answers.wait(Waiter::of_submission(id, patience, out), job, out);
    Handled::Passed
}
