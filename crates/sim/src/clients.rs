//! Planners: they submit, read, cancel and resume, each at whichever peer it likes, and retry for ever.

use crate::dice::Dice;
use crate::world::World;
use protocol::{
    Acknowledged, BlobId, Event, JobId, JobOptions, JobView, Lineage, Obstacle, Reply, Request, RequestId,
    Spec, Status, Ticket, Time,
};
use search::Cost;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// A client gives up on a peer that does not answer for this long.
const PATIENCE_BEATS: u32 = 4;
const MOST_CANCELS_IN_A_ROW: u32 = 8;

/// What the planners mean to do with one subject. Intents and subjects share their numbers.
#[derive(Clone, Debug, Default)]
pub(crate) struct Intent {
    pub options: JobOptions,
    pub submit_at: Time,
    pub cancel_at: Option<Time>,
    /// When to change its priority, and to what. The next is last.
    pub priorities: Vec<(Time, i8)>,
    /// Once it has ended, forget it.
    pub forget: bool,
    /// It is too large to finish. It shows whether throughput recovers, and whether other jobs get past it.
    pub endless: bool,
    /// It is only there to have been held. Once one peer has said that it ended, nobody asks again.
    pub is_backdrop: bool,
    /// Once that intent's job has stopped unproved, resume it. That takes the place of submitting.
    pub resumes: Option<usize>,
}

impl Intent {
    pub fn may_stop(&self) -> bool {
        self.options.time_limit.is_some() || self.options.gap_ppm.is_some() || self.cancel_at.is_some()
    }
}

/// How far an intent has come. All clients share it, as colleagues would.
#[derive(Default)]
pub(crate) struct Job {
    pub intent: Intent,
    pub ticket: Option<Ticket>,
    pub id: Option<JobId>,
    pub acknowledged: bool,
    pub cancel_sent: bool,
    cancels_since_submission: u32,
    pub forget_sent: bool,
    pub latest: Option<Status>,
    /// The most nodes that any ledger has held of it. Repeated work does not count.
    pub nodes: u64,
    /// The peers that the clients must yet hear the end from. `None` until the calm phase.
    pub unsettled: Option<BTreeSet<usize>>,
    /// It has been lost with all its disks, so nothing is owed for it.
    pub lost: bool,
    /// Its search has no bound and grew too large, so the clients cancel it unless it has ended.
    pub given_up: bool,
    /// There is nothing to resume after all.
    pub is_moot: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Ask {
    Ticket,
    Submit,
    Status { seen: Option<Cost> },
    StatusWithoutQuorum,
    SetPriority(i8),
    Cancel,
    Forget,
    File,
    List,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Call {
    pub ask: Ask,
    pub job: usize,
    pub machine: usize,
    pub sent_at: Time,
    client: usize,
}

struct Client {
    due: Time,
    waiting_for: Option<RequestId>,
    /// The best cost that it was told for each job. A client with no memory leans on the keepers alone.
    seen: Option<BTreeMap<usize, Cost>>,
}

pub(crate) struct Clients {
    pub jobs: Vec<Job>,
    /// Requests that a live process has yet to answer.
    pub calls: BTreeMap<RequestId, Call>,
    /// So many replies in a hundred never reach their client.
    pub loss_percent: u32,
    /// The search's end counts as the job's, since no second site is alive.
    pub site_is_alone: bool,
    clients: Vec<Client>,
    /// The longest that a client rests between two calls.
    pub rest: Duration,
    next_id: RequestId,
    dice: Dice,
}

pub(crate) fn has_ended(status: Status) -> bool {
    !matches!(status, Status::Queued | Status::Running)
}

impl Clients {
    pub fn new(count: usize, rest: Duration, intents: Vec<Intent>, world: &mut World, dice: Dice) -> Self {
        let client =
            |index| Client { due: Time::ZERO, waiting_for: None, seen: (index % 2 == 1).then(BTreeMap::new) };
        world.set_alarm(Time::ZERO);
        Self {
            jobs: intents.into_iter().map(|intent| Job { intent, ..Job::default() }).collect(),
            calls: BTreeMap::new(),
            loss_percent: 0,
            site_is_alone: false,
            clients: (0..count).map(client).collect(),
            rest,
            next_id: 0,
            dice,
        }
    }

    /// From now on every job must be seen to end, at a few live peers and at the newest.
    pub fn demand_answers(&mut self, world: &World) {
        let live: Vec<usize> = world.live().collect();
        for job in &mut self.jobs {
            let witnesses = (0..4).map(|_| self.dice.pick(&live)).chain(live.last().copied());
            let can_end = !job.intent.endless || job.intent.cancel_at.is_some();
            // A lone site can acknowledge nothing, so all that it owes is the end of the search.
            let is_owed = can_end && (!self.site_is_alone || (job.acknowledged && job.runs_to_its_proof()));
            job.unsettled = Some(witnesses.filter(|_| is_owed).collect());
        }
    }

    pub fn are_satisfied(&self) -> bool {
        self.jobs.iter().all(Job::is_settled)
    }

    pub fn act(&mut self, world: &mut World) {
        for client in 0..self.clients.len() {
            if self.clients[client].due <= world.now() {
                let called = self.choose(client, world).map(|call| self.send(call, world));
                let rest = if called.is_some() {
                    world.physics.timing.beat * PATIENCE_BEATS
                } else {
                    self.dice.up_to(self.rest)
                };
                self.rest(client, called, rest, world);
            }
        }
    }

    fn rest(&mut self, client: usize, waiting_for: Option<RequestId>, rest: Duration, world: &mut World) {
        self.clients[client].waiting_for = waiting_for;
        self.clients[client].due = world.now() + rest;
        world.set_alarm(world.now() + rest);
    }

    fn choose(&mut self, client: usize, world: &World) -> Option<Call> {
        let now = world.now();
        let index = self.dice.one_of((0..self.jobs.len()).filter(|&job| self.jobs[job].is_open(now)))?;
        let is_needed = self.jobs.iter().any(|next| next.intent.resumes == Some(index) && !next.acknowledged);
        let job = &self.jobs[index];
        let machine = match &job.unsettled {
            Some(unsettled) if job.acknowledged => self.dice.one_of(unsettled.iter().copied())?,
            _ => self.dice.one_of(world.live())?,
        };
        let ended = job.latest.is_some_and(has_ended);
        let wants_cancel = !ended && job.intent.cancel_at.is_some_and(|time| time <= now);
        let retry_percent = if job.acknowledged {
            3
        } else if wants_cancel {
            50
        } else {
            90
        };
        // No fleet can answer for a job that it was never sent.
        let is_overdue = !job.acknowledged && job.cancels_since_submission >= MOST_CANCELS_IN_A_ROW;
        let ask = if job.ticket.is_none() {
            Ask::Ticket
        } else if self.dice.percent(retry_percent) || is_overdue {
            Ask::Submit
        } else if wants_cancel || (ended && job.intent.cancel_at.is_some() && self.dice.percent(10)) {
            Ask::Cancel
        } else if ended && job.intent.forget && !is_needed && self.dice.percent(20) {
            Ask::Forget
        } else if self.dice.percent(10) {
            self.dice.pick(&[Ask::File, Ask::List, Ask::List, Ask::List])
        } else if self.dice.percent(if self.site_is_alone { 50 } else { 5 }) {
            Ask::StatusWithoutQuorum
        } else if let Some(&(_, priority)) = job.intent.priorities.last().filter(|&&(time, _)| time <= now) {
            Ask::SetPriority(priority)
        } else {
            Ask::Status {
                seen: self.clients[client].seen.as_ref().and_then(|seen| seen.get(&index).copied()),
            }
        };
        Some(Call { ask, job: index, machine, sent_at: now, client })
    }

    fn send(&mut self, call: Call, world: &mut World) -> RequestId {
        let resumed = self.jobs[call.job].intent.resumes.and_then(|stopped| self.jobs[stopped].id);
        let job = &mut self.jobs[call.job];
        job.cancel_sent |= call.ask == Ask::Cancel;
        job.cancels_since_submission += u32::from(call.ask == Ask::Cancel);
        job.cancels_since_submission *= u32::from(call.ask != Ask::Submit);
        job.forget_sent |= call.ask == Ask::Forget;
        let request = match (call.ask, job.ticket.clone().zip(job.id)) {
            (Ask::Ticket, _) | (_, None) => Request::Ticket,
            (Ask::Submit, _) if let Some(stopped) = resumed => {
                let JobOptions { time_limit, gap_ppm, .. } = job.intent.options;
                Request::Resume { job: stopped, time_limit, gap_ppm }
            }
            (Ask::Submit, Some((ticket, _))) => {
                let file = world.library.subjects[call.job].file.clone();
                Request::Submit { ticket, options: job.intent.options.clone(), file }
            }
            (Ask::Status { seen }, Some((_, job))) => Request::Status { job, seen },
            (Ask::StatusWithoutQuorum, Some((_, job))) => Request::StatusWithoutQuorum { job },
            (Ask::SetPriority(priority), Some((_, id))) => {
                job.intent.priorities.pop();
                Request::SetPriority {
                    job: id,
                    priority,
                    clock: world.time_at(call.machine).as_millis() as u64,
                }
            }
            (Ask::Cancel, Some((_, job))) => Request::Cancel { job },
            (Ask::Forget, Some((_, job))) => Request::Forget { job },
            (Ask::File, Some((_, job))) => Request::File { job },
            (Ask::List, _) => Request::List,
        };
        self.next_id += 1;
        self.calls.insert(self.next_id, call);
        world.tell(call.machine, Event::Request(self.next_id, request));
        self.next_id
    }

    /// The connections to a process that has stopped break.
    pub fn hang_up(&mut self, machine: usize, world: &mut World) {
        let broken: Vec<RequestId> =
            self.calls.iter().filter(|(_, call)| call.machine == machine).map(|(&id, _)| id).collect();
        for id in broken {
            self.end_call(id, world);
        }
    }

    /// Returns the call, unless there was no such call.
    pub fn end_call(&mut self, id: RequestId, world: &mut World) -> Option<Call> {
        let call = self.calls.remove(&id)?;
        if self.clients[call.client].waiting_for == Some(id) {
            let hurries = self.dice.percent(30) || self.jobs[call.job].intent.is_backdrop;
            let rest = if hurries { self.rest / 100 } else { self.rest };
            let rest = self.dice.up_to(rest);
            self.rest(call.client, None, rest, world);
        }
        Some(call)
    }

    pub fn hear(&mut self, call: Call, reply: &Reply, world: &World) {
        if self.dice.percent(self.loss_percent) {
            return;
        }
        let job = &mut self.jobs[call.job];
        match reply {
            Reply::Ticket(ticket) if job.ticket.is_none() => {
                let file = BlobId::of(&world.library.subjects[call.job].file);
                job.id =
                    Some(Spec { ticket: ticket.clone(), options: job.intent.options.clone(), file }.id());
                job.ticket = Some(ticket.clone());
            }
            Reply::Withheld(Obstacle::AwaitingSecondSite, _) if self.site_is_alone => {
                job.unsettled.iter_mut().for_each(|unsettled| _ = unsettled.remove(&call.machine));
            }
            // A peer that has heard no quorum since its boot shows a final answer only so.
            Reply::Job(view) if view.acknowledged == Acknowledged::WithoutQuorum && self.site_is_alone => {
                job.unsettled.iter_mut().for_each(|unsettled| _ = unsettled.remove(&call.machine));
            }
            Reply::Job(view) if view.acknowledged == Acknowledged::ByQuorum => {
                job.acknowledged = true;
                job.latest = Some(view.status);
                job.nodes = job.nodes.max(view.nodes);
                if !self.site_is_alone && world.library.subjects[call.job].is_hopeless(job.nodes) {
                    job.intent.cancel_at = Some(world.now());
                    job.given_up = true;
                }
                if let (Some(seen), Some(best)) = (&mut self.clients[call.client].seen, &view.best) {
                    seen.entry(call.job).and_modify(|cost| *cost = best.cost.min(*cost)).or_insert(best.cost);
                }
                if let Some(unsettled) = job.unsettled.as_mut().filter(|_| has_ended(view.status)) {
                    unsettled.remove(&call.machine);
                }
                if has_ended(view.status) {
                    self.follow_up(call.job, view);
                }
            }
            _ => {}
        }
    }

    /// The first end that is heard of decides whether there is anything to resume.
    fn follow_up(&mut self, ended: usize, view: &JobView) {
        let ticket = self.jobs[ended].ticket.clone();
        let is_next =
            |next: &&mut Job| next.intent.resumes == Some(ended) && next.id.is_none() && !next.is_moot;
        if let Some(next) = self.jobs.iter_mut().find(is_next) {
            next.is_moot = !matches!(view.status, Status::TimeLimit | Status::Cancelled | Status::Failed);
            if !next.is_moot {
                (next.ticket, next.id) = (ticket, view.options.next_in_line(view.job).map(Lineage::id));
            }
        }
        self.drop_moot_resumptions();
    }

    /// A job that is lost, or was never made, cannot be resumed.
    pub fn drop_moot_resumptions(&mut self) {
        for index in 0..self.jobs.len() {
            let Some(stopped) = self.jobs[index].intent.resumes.map(|stopped| &self.jobs[stopped]) else {
                continue;
            };
            let (lost, is_moot, job) = (stopped.lost, stopped.is_moot, &mut self.jobs[index]);
            job.lost |= lost && !job.acknowledged;
            job.is_moot |= is_moot;
        }
    }
}

impl Job {
    fn runs_to_its_proof(&self) -> bool {
        !self.intent.may_stop() && !self.intent.forget
    }

    fn is_open(&self, now: Time) -> bool {
        self.intent.submit_at <= now
            && !self.is_settled()
            && (self.intent.resumes.is_none() || self.id.is_some())
    }

    pub fn is_settled(&self) -> bool {
        let is_past = self.intent.is_backdrop && self.latest.is_some_and(has_ended);
        self.lost || self.is_moot || is_past || self.unsettled.as_ref().is_some_and(BTreeSet::is_empty)
    }
}
