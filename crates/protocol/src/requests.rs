//! Clients' requests. Whatever speaks for the fleet waits for a quorum: a job's own for a poll, and the rest for a canvass.

use crate::answers::{Listed, Listing, NoTicket, Pending, Share, Stocktaking, Waiter};
use crate::base::message::Buckets;
use crate::base::outbox::Outbox;
use crate::base::priority::PriorityChange;
use crate::base::record::seal;
use crate::base::tuning::MOST_WAITING_REQUESTS;
use crate::changes::{Change, Kind};
use crate::context::{Context, Handled, too_many};
use crate::truth::{Job, Jobs};
use crate::unheard::Unheard;
use crate::vouched::Vouched;
use crate::{BlobId, Effect, JobId, JobOptions, PeerId, Reply, Request, RequestId, Spec, Ticket, Time};
use search::Cost;
use search::flaws::{Flaw, is_planted};

/// Requests that wait for news from the fleet: of other sites, or of a job.
#[derive(Default)]
pub struct Requests {
    waiting: Vec<(RequestId, Task, Time, Unheard)>,
    /// Jobs that were resumed here, whose search this peer starts once it has opened their plans.
    resumed: Vec<JobId>,
}

/// A request, with how far it has come.
enum Task {
    Ticket,
    Read {
        job: JobId,
        seen: Option<Cost>,
        accepts_two_sites: bool,
    },
    File(JobId),
    /// With a ticket, only its jobs are wanted.
    List(Listing, Option<Ticket>),
    OwnList,
    ReachQuorum(Ticket, Share),
    Fleet,
    Margin,
    Inventory(Box<Stocktaking>),
    Recover,
    AreQuorum(Vec<PeerId>, Share),
    Vouch(Share),
    Change(Box<Change>),
    Saving(JobId, PriorityChange),
}

impl From<Request> for Task {
    fn from(request: Request) -> Self {
        let change = |job, kind| Self::Change(Box::new(Change::new(job, kind)));
        let hashed =
            |spec: Spec, file, outcome, once| change(spec.id(), Kind::Submit { spec, file, outcome, once });
        let submit = |ticket, options, file: crate::Bytes, outcome, once| {
            hashed(Spec { ticket, options, file: BlobId::of(&file) }, file, outcome, once)
        };
        match request {
            Request::Ticket => Self::Ticket,
            Request::Submit { ticket, options, file } => submit(ticket, options, file, None, false),
            Request::SubmitHashed(spec, file) => hashed(*spec, file, None, false),
            Request::Restore { ticket, options, file, outcome, once } => {
                submit(ticket, options, file, Some(outcome), once)
            }
            Request::Status { job, seen } => Self::Read { job, seen, accepts_two_sites: false },
            Request::StatusWithoutQuorum { job } => Self::Read { job, seen: None, accepts_two_sites: true },
            Request::Cancel { job } => change(job, Kind::Cancel),
            Request::SetPriority { job, priority, clock } => {
                change(job, Kind::SetPriority { priority, clock })
            }
            Request::Resume { job, time_limit, gap_ppm } => change(job, Kind::Resume { time_limit, gap_ppm }),
            Request::Forget { job } => change(job, Kind::Forget),
            Request::List if !is_planted(Flaw::ListsOwnCopy) => Self::List(Listing::default(), None),
            Request::JobsOf(ticket) => Self::List(Listing::default(), Some(ticket)),
            Request::List | Request::OwnList => Self::OwnList,
            Request::ReachQuorum(ticket) => Self::ReachQuorum(ticket, Share::default()),
            Request::File { job } => Self::File(job),
            Request::Fleet => Self::Fleet,
            Request::Margin => Self::Margin,
            Request::Inventory(guests) => Self::Inventory(Box::new(Stocktaking::with(guests, None))),
            Request::ReadBack(guests, occasion) => {
                Self::Inventory(Box::new(Stocktaking::with(guests, Some(occasion))))
            }
            Request::Recover => Self::Recover,
            Request::AreQuorum(peers) => Self::AreQuorum(peers, Share::default()),
            Request::Vouch => Self::Vouch(Share::default()),
        }
    }
}

impl Requests {
    pub fn add(&mut self, id: RequestId, request: Request, out: &mut Outbox) {
        if self.waiting.len() < MOST_WAITING_REQUESTS {
            self.waiting.push((id, request.into(), out.now() + out.timing.request, Unheard::default()));
        } else {
            out.emit(Effect::Reply(id, too_many()));
        }
    }

    pub fn on_authorized(&mut self, id: RequestId, is_valid: bool) {
        if let Some((_, Task::Change(change), ..)) = self.waiting.iter_mut().find(|(other, ..)| *other == id)
        {
            change.on_authorized(is_valid);
        }
    }

    /// For a job that carries on from another's progress.
    pub fn start_when_ready(&mut self, job: JobId) {
        self.resumed.push(job);
    }

    pub fn advance(&mut self, mut at: Context) {
        self.resumed.retain(|&job| !start(job, &mut at));
        self.waiting.retain_mut(|(id, task, deadline, unheard)| {
            let reply = match task.advance(*id, *deadline, &mut at) {
                Handled::Replied(reply) => reply,
                Handled::Passed => return false,
                Handled::Resumed(job) => {
                    self.resumed.push(job);
                    return false;
                }
                Handled::Saving(job, change) => {
                    (*task, *deadline) = (Task::Saving(job, change), at.out.timer(at.out.timing.request));
                    return true;
                }
                Handled::Unheard(job) => {
                    let refusal = unheard.advance(job, &mut at);
                    if !at.out.is_due(*deadline + at.answers.grace(at.out)) {
                        return true;
                    }
                    refusal
                }
                _ if !at.out.is_due(*deadline + at.answers.grace(at.out)) => return true,
                Handled::NotYet(refusal) => refusal,
                Handled::NoQuorum(founding) => at.answers.no_quorum(founding, at.overlay, at.out),
            };
            at.out.emit(Effect::Reply(*id, reply));
            false
        });
    }
}

impl Task {
    fn advance(&mut self, id: RequestId, deadline: Time, at: &mut Context) -> Handled {
        // Only keepers can vouch that there is no job, so a new fleet chooses them for these as for its first ticket.
        if matches!(self, Self::List(..) | Self::AreQuorum(..) | Self::Inventory(_))
            && !at.answers.has_keepers()
            && let unfounded @ (Handled::NotYet(_) | Handled::NoQuorum(_)) = ticket(at)
        {
            return unfounded;
        }
        match self {
            Self::Ticket => ticket(at),
            &mut Self::Read { job, seen, accepts_two_sites } => {
                let waiter = Waiter::new(id, seen, deadline);
                at.read(job, if accepts_two_sites { waiter.without_quorum() } else { waiter })
            }
            &mut Self::File(job) => at.wait_for(job, |job, _, out| job.file.request(id, deadline, out)),
            Self::List(listing, ticket) => {
                match listing.advance(&mut at.answers.canvasses, &at.answers.keepers.arrears, at.jobs, at.out)
                {
                    Ok(_) if ticket.is_some() => Handled::Replied(Reply::Specs(
                        ticket.iter().flat_map(|ticket| at.jobs.specs_with(ticket)).collect(),
                    )),
                    Ok(Listed { jobs, lost }) => {
                        let jobs = oldest_first(jobs.iter().copied(), at.jobs, at.out);
                        Handled::Replied(match lost.is_empty() {
                            true => Reply::List(jobs),
                            false => Reply::PartialList { jobs, lost: lost.iter().copied().collect() },
                        })
                    }
                    Err(Pending::Quorum) => Handled::NoQuorum(None),
                    Err(Pending::Job(job)) => Handled::NotYet(Reply::Unavailable(format!(
                        "job {job} is still on its way to this peer, or to the keepers. {}",
                        at.answers.advice_on_missing_job(at.out)
                    ))),
                }
            }
            Self::OwnList => Handled::Replied(Reply::List(oldest_first(
                at.jobs.listed().map(|(job, _)| job),
                at.jobs,
                at.out,
            ))),
            Self::ReachQuorum(ticket, share) => {
                if share.is_new() {
                    at.answers.keepers.want(ticket, at.overlay, at.out);
                }
                match at.answers.canvasses.ask(share, 0).is_some_and(|it| it.has_quorum(ticket.founding)) {
                    true => Handled::Replied(Reply::Quorum),
                    false => Handled::NoQuorum(Some(ticket.founding)),
                }
            }
            Self::Fleet => {
                let members = at.overlay.detector(at.out).members();
                Handled::Replied(Reply::Fleet(members, at.answers.view(at.jobs, at.overlay, at.out)))
            }
            Self::Margin => {
                let reply = at.answers.check_margin(deadline - at.out.timing.request, at.overlay, at.out);
                reply.map_or(Handled::NoQuorum(None), Handled::Replied)
            }
            Self::Inventory(stocktaking) => {
                match stocktaking.advance(deadline, &mut at.answers.canvasses, at.jobs, at.overlay, at.out) {
                    Some(inventory) => Handled::Replied(Reply::Inventory(Box::new(inventory))),
                    None => Handled::NoQuorum(None),
                }
            }
            Self::Recover => {
                at.answers.recover(id, at.overlay, at.out);
                Handled::Passed
            }
            Self::AreQuorum(peers, share) => {
                let canvass = at.answers.canvasses.ask(share, 0);
                match canvass.is_some_and(|canvass| canvass.has_disks_of_quorums_at(peers)) {
                    true => Handled::Replied(Reply::Quorum),
                    false => Handled::NoQuorum(None),
                }
            }
            Self::Vouch(share) => {
                let canvass = at.answers.canvasses.ask(share, Buckets::MAX);
                let Some(canvass) = canvass.filter(|it| it.meets_all_quorums()) else {
                    return Handled::NoQuorum(None);
                };
                let marks = canvass.jobs().into_iter().filter_map(|job| Some((job, canvass.mark(job)?)));
                let vouched = Vouched { epochs: canvass.epochs().clone(), marks: marks.collect() };
                Handled::Replied(Reply::Vouched(seal(&vouched)))
            }
            Self::Change(change) => change.advance(id, deadline, at),
            // Once a change is on the disk, what is left of its request is a read.
            &mut Self::Saving(job, change) => {
                match at.jobs.look_at(job, |job| job.has_saved_priority(change)) {
                    Some(true) => at.read(job, Waiter::new(id, None, deadline)),
                    _ => Handled::NotYet(Reply::Unavailable(
                        "this peer's disk has not stored the change".into(),
                    )),
                }
            }
        }
    }
}

fn ticket(Context { answers, overlay, out, .. }: &mut Context) -> Handled {
    match answers.ticket(overlay, out) {
        Ok(ticket) => Handled::Replied(Reply::Ticket(ticket)),
        Err(NoTicket::Unfounded(why)) => Handled::NotYet(Reply::Unavailable(why)),
        Err(NoTicket::NoQuorum(founding)) => Handled::NoQuorum(Some(founding)),
    }
}

/// Queues the parts that nobody has claimed, which spares the wait for their rescue. A leaf cannot, since it does not
/// know what is finished. Returns false while it is too early to say.
fn start(job: JobId, Context { jobs, schedule, overlay, out, .. }: &mut Context) -> bool {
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

fn oldest_first(ids: impl Iterator<Item = JobId>, jobs: &Jobs, out: &Outbox) -> Vec<(JobId, JobOptions)> {
    let mut listed = Vec::from_iter(ids);
    listed.sort_by_cached_key(|&id| std::cmp::Reverse(jobs.look_at(id, |job| out.since(job.submitted()))));
    let with_options = |id| Some((id, jobs.look_at(id, Job::options)?));
    listed.into_iter().filter_map(with_options).collect()
}
