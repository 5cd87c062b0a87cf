//! Runs a job's register: answers other peers as a keeper, and polls the keepers for this peer's clients.

use super::file::OnDisk;
use super::{Downloads, Job};
use crate::fleet::Overlay;
use crate::message::{Body, Keep, Vote};
use crate::outbox::Outbox;
use crate::register::{Asker, EndKind, Mark, Poll, Verdict};
use crate::{Acknowledged, Effect, JobView, PeerId, Reply, RequestId, Status, Time};
use search::Cost;

const MOST_ASKERS: usize = 1024;

/// A client that waits to be shown the job.
pub struct Waiter {
    pub request: RequestId,
    pub seen: Option<Cost>,
    pub deadline: Time,
    /// Only a poll that began after the request can answer it.
    in_poll: bool,
    /// Showing the job to its submitter acknowledges it, so one site's word is never enough (rule 8).
    submits: bool,
}

impl Waiter {
    pub fn new(request: RequestId, seen: Option<Cost>, deadline: Time) -> Self {
        Self { request, seen, deadline, in_poll: false, submits: false }
    }

    pub fn submitter(request: RequestId, deadline: Time) -> Self {
        Self { submits: true, ..Self::new(request, None, deadline) }
    }
}

#[derive(Default)]
pub struct Reading {
    waiters: Vec<Waiter>,
    poll: Option<Poll>,
    next_poll: Time,
    /// The verdict should reach the keepers though no client is waiting.
    pub write_through: bool,
    /// The greatest verdict known to be acknowledged.
    acknowledged: Option<(Mark, Acknowledged)>,
    /// Since when polls of the ended job have found no quorum.
    stuck_since: Option<Time>,
}

impl Reading {
    pub fn record(&mut self, mark: Mark, how: Acknowledged) {
        let greater =
            |(known, known_how): (Mark, _)| mark.covers(known) && (mark != known || how > known_how);
        if self.acknowledged.is_none_or(greater) {
            self.acknowledged = Some((mark, how));
        }
    }

    fn has_acknowledged(&self, mark: Mark) -> bool {
        self.acknowledged.is_some_and(|(known, _)| known.covers(mark))
    }

    fn written_to_quorum(&self) -> Option<Mark> {
        self.acknowledged.filter(|&(_, how)| how == Acknowledged::ByQuorum).map(|(mark, _)| mark)
    }
}

impl Job {
    pub fn wait(&mut self, waiter: Waiter) {
        self.reading.waiters.push(waiter);
    }

    pub fn waiters(&self) -> usize {
        self.reading.waiters.len() + self.file.requests.len()
    }

    /// Whether a client, or a peer that polls for one, is waiting for this copy of the job.
    pub(super) fn is_asked_for(&self) -> bool {
        self.waiters() > 0 || !self.keeper.askers.is_empty()
    }

    /// Set once the verdict is final and acknowledged. Then it can be shown without asking anyone.
    pub fn settled(&self) -> Option<Acknowledged> {
        let mark = self.verdict.mark();
        self.reading.acknowledged.filter(|&(known, _)| mark.is_final() && known == mark).map(|(_, how)| how)
    }

    pub fn on_keep(&mut self, from: PeerId, keep: &Keep, downloads: &mut Downloads, out: &mut Outbox) {
        self.on_file_offer(from, keep.has_file, downloads, out);
        if let Some(verdict) = &keep.verdict {
            self.merge(verdict, out);
        }
        self.assemble_if_short_of(keep.mark, out);
        if self.file.on_disk == OnDisk::Perhaps {
            self.file.need_bytes(out);
        }
        let asker = Asker {
            round: keep.round,
            mark: keep.mark,
            read: keep.read,
            until: out.now + out.timing.request,
        };
        self.vote(from, asker, out);
        if !self.can_vouch_for(asker.mark) && self.keeper.askers.len() < MOST_ASKERS {
            self.keeper.askers.insert(from, asker);
        }
    }

    pub fn on_vote(&mut self, from: PeerId, vote: &Vote, out: &mut Outbox) {
        if vote.verdict.as_ref().is_some_and(|verdict| !self.merge(verdict, out)) {
            return;
        }
        if vote.round == self.keeper.round && self.spec.ticket.keepers().any(|keeper| keeper == from) {
            self.keeper.merged(from, vote.state);
        }
        if let Some(poll) = &mut self.reading.poll {
            if vote.gave_up && poll.value.end.is_some() {
                self.reading.stuck_since = Some(Time::ZERO);
            }
            poll.on_vote(from, vote, &self.verdict, out);
        }
    }

    /// The parts' solutions are flooded anyway, so a keeper can usually build the value that it is asked to store.
    fn assemble_if_short_of(&mut self, mark: Mark, out: &mut Outbox) {
        if mark.cost < self.verdict.mark().cost {
            self.assemble_best(out);
        }
    }

    pub fn is_caught_up(&self) -> bool {
        self.can_vouch_for(self.verdict.mark())
    }

    fn can_vouch_for(&self, mark: Mark) -> bool {
        !self.keeper.is_catching_up() && self.stored().is_some_and(|stored| stored.covers(mark))
    }

    fn vote(&self, to: PeerId, Asker { round, mark, read, .. }: Asker, out: &mut Outbox) {
        let verdict = (read && !mark.covers(self.verdict.mark())).then(|| self.verdict.clone());
        let gave_up = self.reading.acknowledged.is_some_and(|(_, how)| how == Acknowledged::WithoutQuorum);
        let (incarnation, state) = (out.config.incarnation, self.keeper.state);
        out.send(
            to,
            Body::Vote(Vote {
                job: self.id,
                round,
                incarnation,
                state,
                verdict,
                stored: self.stored(),
                gave_up,
            }),
        );
    }

    fn ask(&self, to: &[PeerId], round: u64, value: &Verdict, read: bool, write: bool, out: &mut Outbox) {
        if to.is_empty() {
            return;
        }
        let (spec, has_file, verdict) =
            (self.spec.clone(), self.file.is_held(), write.then(|| value.clone()));
        out.send_to_all(
            to,
            Body::Keep(Box::new(Keep { spec, has_file, round, mark: value.mark(), read, verdict })),
        );
    }

    /// Returns whether there is more to wait for.
    pub(super) fn advance_register(&mut self, overlay: &Overlay, out: &mut Outbox) -> bool {
        let catching_up = self.advance_keeper(out);
        if let Some(how) = self.settled() {
            self.reading.poll = None;
            self.reading.waiters.iter_mut().for_each(|waiter| waiter.in_poll = true);
            self.show(&self.verdict.clone(), how, out);
            return catching_up;
        }
        self.expire_waiters(overlay, out);
        let mark = self.verdict.mark();
        let duty = self.reading.write_through || (mark.end.is_some() && overlay.place() == 0);
        self.reading.write_through &= !self.reading.has_acknowledged(mark);
        if self.reading.waiters.is_empty() && (!duty || self.reading.has_acknowledged(mark)) {
            self.reading.poll = None;
            return catching_up;
        }
        self.advance_poll(overlay, out);
        true
    }

    fn advance_keeper(&mut self, out: &mut Outbox) -> bool {
        // Nobody needs the vote of a keeper whose job is known to be settled, unless they ask.
        let is_settled = self.reading.acknowledged.is_some_and(|(known, _)| known.is_final());
        let catching_up = self.keeper.is_catching_up() && (!is_settled || !self.keeper.askers.is_empty());
        if catching_up {
            let keepers = self.keeper.catch_up(&self.spec.ticket, out);
            self.ask(&keepers, self.keeper.round, &self.verdict, true, false, out);
        }
        for (peer, asker) in std::mem::take(&mut self.keeper.askers) {
            self.assemble_if_short_of(asker.mark, out);
            if self.can_vouch_for(asker.mark) {
                self.vote(peer, asker, out);
            } else if out.now < asker.until {
                self.keeper.askers.insert(peer, asker);
            }
        }
        catching_up || !self.keeper.askers.is_empty()
    }

    fn advance_poll(&mut self, overlay: &Overlay, out: &mut Outbox) {
        // The end of the job is what everyone waits for, so it does not queue behind an older poll.
        let end = self.verdict.mark().end;
        if self.reading.poll.take_if(|poll| poll.value.mark().end != end).is_none()
            && self.reading.poll.is_none()
            && end.is_none()
            && !out.is_due(self.reading.next_poll)
        {
            return;
        }
        let mut poll = self.reading.poll.take().unwrap_or_else(|| self.start_poll(out));
        let written = self.reading.written_to_quorum();
        let how = if poll.advance(&self.spec.ticket, written, out) {
            self.reading.stuck_since = None;
            Some(Acknowledged::ByQuorum)
        } else {
            self.may_do_without_quorum(&poll, out).then_some(Acknowledged::WithoutQuorum)
        };
        if let Some(how) = how {
            self.reading.record(poll.value.mark(), how);
            self.show(&poll.value, how, out);
            out.timer(std::time::Duration::from_micros(1));
            return;
        }
        if out.is_due(poll.next_send) {
            self.send_poll(&mut poll, overlay, out);
        }
        self.reading.poll = Some(poll);
    }

    fn start_poll(&mut self, out: &mut Outbox) -> Poll {
        self.assemble_best(out);
        self.reading.waiters.iter_mut().for_each(|waiter| waiter.in_poll = true);
        // However many clients watch, the keepers see a few polls a beat.
        self.reading.next_poll = out.now + out.timing.beat / 10;
        Poll::new(self.verdict.clone(), out)
    }

    fn send_poll(&self, poll: &mut Poll, overlay: &Overlay, out: &mut Outbox) {
        let age = out.since(poll.started);
        poll.next_send = out.timer((age / 4).clamp(out.timing.retry(), out.timing.beat));
        let mut peers: Vec<PeerId> = self.spec.ticket.keepers().collect();
        if poll.value.end.is_some() && age >= out.timing.retry() {
            let stand_ins = (0..out.config.sites).flat_map(|site| overlay.usable(site).iter().take(3));
            peers.extend(stand_ins.chain([&out.me()]));
            peers.sort();
            peers.dedup();
        }
        let is_news =
            !self.reading.written_to_quorum().is_some_and(|written| written.covers(poll.value.mark()));
        let keepers_can_build_it = self.search.is_some() && age < out.timing.retry();
        // A keeper that is slow is more likely waiting for its disk than for another copy.
        let must_send = (poll.value.end.is_some() || (is_news && !keepers_can_build_it))
            && poll.sent_value.is_none_or(|(mark, sent)| {
                mark != poll.value.mark() || out.since(sent) >= out.timing.silence()
            });
        if must_send {
            poll.sent_value = Some((poll.value.mark(), out.now));
        }
        let (lacking, others): (Vec<_>, Vec<_>) =
            peers.into_iter().partition(|&peer| must_send && !poll.is_stored_at(peer));
        self.ask(&lacking, poll.round(), &poll.value, poll.is_reading(), true, out);
        self.ask(&others, poll.round(), &poll.value, poll.is_reading(), false, out);
    }

    /// Dead keepers must not bury an answer: after a long wait, two sites are enough (rule 9).
    fn may_do_without_quorum(&mut self, poll: &Poll, out: &mut Outbox) -> bool {
        if poll.value.end.is_none() {
            return false;
        }
        let stuck_since = *self.reading.stuck_since.get_or_insert(out.now);
        let waited = out.is_due((stuck_since + out.timing.quorum).max(poll.started + out.timing.beat));
        waited && poll.sites_storing(out) >= out.sites_to_store()
    }

    fn show(&mut self, shown: &Verdict, how: Acknowledged, out: &mut Outbox) {
        let answered: Vec<Waiter> = self.reading.waiters.extract_if(.., |waiter| waiter.in_poll).collect();
        if answered.is_empty() {
            return;
        }
        let view = Box::new(self.view(shown, Some(how), out));
        for Waiter { request, seen, .. } in answered {
            let reply = if seen.is_some_and(|seen| !shown.mark().covers(Mark { cost: seen, end: None })) {
                Reply::Unavailable("this peer has yet to learn of the solution that you have seen".into())
            } else {
                Reply::Job(view.clone())
            };
            out.effects.push(Effect::Reply(request, reply));
        }
    }

    fn expire_waiters(&mut self, overlay: &Overlay, out: &mut Outbox) {
        let expired: Vec<Waiter> =
            self.reading.waiters.extract_if(.., |waiter| out.is_due(waiter.deadline)).collect();
        for Waiter { request, submits, .. } in expired {
            // While another site is heard, the poll may only be slow, and others may have shown the job as ended.
            let is_alone = !submits && overlay.is_site_alone(out);
            let reply = match self.awaiting_second_site(out).filter(|_| is_alone) {
                Some(view) => Reply::Job(Box::new(view)),
                None => Reply::Unavailable(match &out.stats.disk_error {
                    Some(error) => {
                        format!("too few of the job's keepers have stored it; this peer's disk says: {error}")
                    }
                    None => "too few of the job's keepers can be reached, or have room on their disks".into(),
                }),
            };
            out.effects.push(Effect::Reply(request, reply));
        }
    }

    /// An earlier best-so-far may be stale by now, so only the optimum is ever shown, and only if acknowledged.
    fn awaiting_second_site(&self, out: &Outbox) -> Option<JobView> {
        let mark = self.verdict.mark();
        matches!(mark.end, Some(EndKind::Optimal | EndKind::Infeasible)).then(|| {
            let view = self.view(&self.verdict, None, out);
            let best = view.best.filter(|_| self.reading.has_acknowledged(Mark { end: None, ..mark }));
            JobView { status: Status::AwaitingSecondSite, best, ..view }
        })
    }
}
