//! One job's register at one peer: it votes for other peers' polls, and polls the keepers for its own clients.

use super::keepers::Keepers;
use super::poll::Poll;
use super::polling::Polling;
use super::refusal::{self, Progress};
use super::voter::Voter;
use crate::base::message::{Body, Keep, Vote};
use crate::base::outbox::Outbox;
use crate::base::verdict::{Mark, Verdict};
use crate::overlay::Overlay;
use crate::truth::{Job, Need, job_view};
use crate::{Acknowledged, Effect, PeerId, Reply, RequestId, Time};
use rand::Rng;
use rand::seq::IteratorRandom;
use search::Cost;
use std::time::Duration;

/// A client that waits to be shown the job.
pub struct Waiter {
    request: RequestId,
    seen: Option<Cost>,
    deadline: Time,
    /// Of a submission: how long it outwaits the last file that crossed, and when it gives up all the same.
    queueing: Option<(Duration, Time)>,
    /// Only a poll that began after the request can answer it.
    in_poll: bool,
    has_seen_a_round: bool,
    accepts_two_sites: bool,
    needs_copies: bool,
}

impl Waiter {
    pub fn new(request: RequestId, seen: Option<Cost>, deadline: Time) -> Self {
        Self {
            request,
            seen,
            deadline,
            queueing: None,
            in_poll: false,
            has_seen_a_round: false,
            accepts_two_sites: false,
            needs_copies: false,
        }
    }

    /// Its client may never have been told of the job, whatever the keepers have stored. So two sites must hold the file now.
    pub fn of_submission(request: RequestId, patience: Duration, out: &Outbox) -> Self {
        let deadline = out.now() + patience;
        let queueing = Some((patience, deadline + out.timing.longest_queue()));
        Self { needs_copies: true, queueing, ..Self::new(request, None, deadline) }
    }

    /// If the keepers do not answer, it takes a proved answer that two sites have stored.
    pub fn without_quorum(self) -> Self {
        Self { accepts_two_sites: true, ..self }
    }
}

#[derive(Default)]
pub struct Register {
    voter: Voter,
    waiters: Vec<Waiter>,
    polling: Option<Polling>,
    last_poll: Time,
    last_result: Option<Mark>,
    /// How many polls this peer had under way at the job's last turn.
    pub polls_at_peer: u32,
    /// When a poll was last seen to have read a quorum.
    quorum_heard: Option<Time>,
    /// A poll has shown that there is a cheaper tree, and when this peer may next ask its parent for one.
    lacks_tree: Option<Mark>,
    next_ask: Time,
    /// When the first submission would give up. One that is repeated waits behind other files no longer.
    queued_until: Option<Time>,
}

impl Register {
    pub fn wait(&mut self, waiter: Waiter, job: &mut Job) {
        self.waiters.push(waiter);
        job.acknowledged.set_awaited(true);
    }

    /// The job's file shares the links with others, of any peer and user. One of those `crossed` then, so the queue moves.
    pub fn wait_behind(&mut self, crossed: Time) {
        for waiter in &mut self.waiters {
            if let Some((patience, latest)) = waiter.queueing {
                let latest = *self.queued_until.get_or_insert(latest);
                waiter.deadline = waiter.deadline.max(latest.min(crossed + patience));
            }
        }
    }

    pub fn is_polling(&self) -> bool {
        self.polling.is_some()
    }

    pub fn waiters(&self) -> usize {
        self.waiters.len()
    }

    pub fn on_keep(&mut self, from: PeerId, keep: &Keep, job: &mut Job, keepers: &Keepers, out: &mut Outbox) {
        job.was_submitted_ago(keep.elapsed, out);
        if let Some(verdict) = &keep.verdict {
            job.merge(verdict, out);
        }
        job.assemble_if_short_of(keep.mark, out);
        if job.fit.is_large() {
            if job.does_without_file() || !keep.mark.is_cheaper_than(job.verdict().mark()) {
                job.tree.fetch(keep.mark, from, out);
            }
        } else if keep.mark.end.is_none() && keep.mark.has_better_tree_than(job.verdict().mark()) {
            self.lacks_tree = Some(keep.mark);
        }
        job.file.verify_on_disk(out);
        self.voter.on_keep(from, keep, job, keepers, out);
        if self.voter.is_awaited() {
            job.acknowledged.set_awaited(true);
        }
    }

    /// The job's verdict must already cover the vote's.
    pub fn on_vote(&mut self, from: PeerId, vote: &Vote, job: &mut Job, out: &Outbox) {
        job.was_submitted_ago(vote.elapsed, out);
        self.polling.iter_mut().for_each(|polling| polling.on_vote(from, vote, job, out));
    }

    /// Returns whether there is more to wait for.
    pub fn advance(
        &mut self,
        job: &mut Job,
        may_skip_poll: bool,
        keepers: &mut Keepers,
        overlay: &Overlay,
        out: &mut Outbox,
    ) -> bool {
        self.ask_parent(job, overlay, out);
        self.voter.advance(job, keepers, out);
        let mark = job.verdict().mark();
        let is_duty = job.acknowledged.is_still_owed(mark)
            || (mark.end.is_some() && overlay.place() == 0 && !job.acknowledged.covers(mark));
        let is_duty = is_duty && !job.is_hollow() && !job.has_broken_off(out);
        // With no client waiting, a peer does not call for ever on keepers that are gone.
        let calls = is_duty && keepers.look_reachable(job.spec.ticket.founding, overlay, out);
        // A tree from before 0.7 is chosen at its first read, or a disk that returns later could replace it.
        let founding = job.spec.ticket.founding;
        if may_skip_poll
            && (mark.is_chosen() || !keepers.look_reachable(founding, overlay, out))
            && !job.awaits_tree()
        {
            let is_served = |waiter: &Waiter| !waiter.needs_copies || mark.is_forgotten();
            self.show(is_served, job.verdict(), Acknowledged::ByQuorum, job, out);
        }
        if job.awaits_tree() {
            self.wait_for_tree(job, out);
        } else if !self.waiters.is_empty() || calls {
            self.advance_poll(job, keepers, overlay, out);
            self.refuse_late_waiters(job, keepers, overlay, out);
        } else {
            self.polling = None;
        }
        job.acknowledged.set_awaited(!self.waiters.is_empty() || self.voter.is_awaited());
        job.acknowledged.awaits_copies = self.voter.is_asked_for_file();
        if self.voter.is_awaited() {
            job.tree.need(Need::Now);
        } else if calls || !self.waiters.is_empty() {
            job.tree.need(Need::InTime);
        }
        job.acknowledged.is_awaited() || is_duty
    }

    /// A leaf is sent no solutions of jobs that it does not work on. Its parents are, so they need not cross a slow link again.
    fn ask_parent(&mut self, job: &Job, overlay: &Overlay, out: &mut Outbox) {
        if let Some(mark) = self.lacks_tree
            && overlay.is_leaf()
            && out.is_due(self.next_ask)
        {
            (self.lacks_tree, self.next_ask) = (None, out.now() + out.timing.poll_gap());
            let parents = overlay.links().filter(|&peer| overlay.is_parent(peer, out));
            if let Some(parent) = Vec::from_iter(parents).into_iter().choose(&mut out.rng) {
                out.send(parent, Body::WantTree(job.id, mark));
            }
        }
    }

    /// Until it has been read, this peer neither votes nor polls.
    fn wait_for_tree(&mut self, job: &Job, out: &mut Outbox) {
        self.polling = None;
        let why = match job.tree.is_lost() {
            true => {
                "the job's record is damaged on this peer's disk, and no other peer has sent its tree yet"
            }
            false => "this peer has yet to read the job's tree from its disk",
        };
        for late in Vec::from_iter(self.waiters.extract_if(.., |waiter| out.is_due(waiter.deadline))) {
            out.emit(Effect::Reply(late.request, Reply::Unavailable(why.into())));
        }
    }

    fn advance_poll(&mut self, job: &mut Job, keepers: &mut Keepers, overlay: &Overlay, out: &mut Outbox) {
        // The end of the job is what everyone waits for, so it does not queue behind an older poll.
        let end = job.verdict().mark().end;
        self.polling.take_if(|polling| polling.poll.value().mark().end != end);
        // A keeper's word may be all that is left of a verdict that was shown. So the poll waits until the file
        // is here to verify it, and then begins again.
        let is_behind = job.file.unverified().is_some_and(|heard| !job.verdict().mark().covers(heard.mark()));
        self.polling.take_if(|polling| polling.is_behind && !is_behind);
        let gap = if self.waiters.is_empty() { out.timing.unasked_poll_gap() } else { out.timing.poll_gap() };
        if self.polling.is_none() && end.is_none() && !out.is_due(self.last_poll + gap) {
            return;
        }
        let mut polling = self.polling.take().unwrap_or_else(|| self.start_poll(job, false, keepers, out));
        polling.is_behind = is_behind;
        polling.least_gap = (out.timing.retry_per_poll() * self.polls_at_peer)
            .clamp(out.timing.retry(), out.timing.silence());
        polling.poll.awaited().for_each(|(_, mark)| job.assemble_if_short_of(mark, out));
        polling.poll.catch_up(job.verdict());
        let chain = keepers.epochs().chain(job.spec.ticket.founding);
        let (ballot, was_writing) = (polling.poll.value().ballot, !polling.poll.is_reading());
        let round = polling.poll.round();
        polling.is_stored = polling.poll.advance(&chain)
            && !is_behind
            && chain.iter().any(|epoch| epoch.spans_enough_sites(out.config()));
        // A quorum has stored one round of a ballot. Slow disks take as long again for the next.
        if was_writing && !polling.poll.is_reading() && polling.poll.value().ballot != ballot {
            for waiter in self.waiters.iter_mut().filter(|waiter| !waiter.has_seen_a_round) {
                waiter.deadline = waiter.deadline.max(out.now() + out.timing.request);
                waiter.has_seen_a_round = true;
            }
        }
        job.keep_up_with(polling.poll.value(), out);
        // It begins again, perhaps after seconds without keepers. So it is as good as a new one.
        if polling.poll.round() != round {
            self.begin_read(job, polling.is_wary, out);
            polling.poll.take_newer(job.verdict());
        }
        polling.doubt_old_copies(out);
        let (mark, has_copies) = (polling.poll.value().mark(), polling.poll.has_copies());
        let mark = if polling.is_stored { mark.chosen() } else { mark };
        // That a job with no tree was acknowledged is in no record, which spares a write.
        let is_new =
            job.acknowledged.lacks_answer_of(mark) && (mark.needed_the_file() || !job.was_stored_twice());
        polling.counts_files |= is_new || self.waiters.iter().any(|it| it.in_poll && it.needs_copies);
        if polling.is_wary && polling.has_heard_of_copies(out) {
            self.polling = Some(self.start_poll(job, true, keepers, out));
            return self.advance_poll(job, keepers, overlay, out);
        }
        let awaits_copies = is_new || polling.awaits_word_of_copies(out);
        if polling.is_stored && (has_copies || !awaits_copies) {
            debug_assert!(self.last_result.is_none_or(|last| mark.covers(last)), "no read goes back");
            debug_assert!(polling.poll.sites_that_store() >= out.config().sites_to_store(), "rule 8");
            self.last_result = Some(mark);
            keepers.confirm();
            job.acknowledged.raise_by_poll(mark);
            job.take_ballot_of(mark);
            // They may have to show it again without this peer. The catalog tells of an end.
            if is_new && mark.needed_the_file() && mark.end.is_none() {
                out.send_to_all(&Vec::from_iter(polling.poll.keepers()), Body::Acknowledged(job.id, mark));
            }
            let is_served = |waiter: &Waiter| waiter.in_poll && (has_copies || !waiter.needs_copies);
            self.show(is_served, polling.poll.value(), Acknowledged::ByQuorum, job, out);
            // A submission that waits for its copies holds up no later read.
            if self.waiters.is_empty() || self.waiters.iter().any(|waiter| !waiter.in_poll) {
                out.timer(Duration::from_micros(1));
                return;
            }
        }
        if !polling.poll.is_reading() {
            self.quorum_heard = Some(out.now());
        }
        // A proved answer is no worse than any that was shown, whatever the keepers hold.
        if matches!(polling.progress(out), Progress::ProvedAtTwoSites)
            && out.is_due(polling.asking.began() + out.timing.quorum_wait())
        {
            let value = polling.poll.value();
            self.show(|waiter| waiter.accepts_two_sites, value, Acknowledged::WithoutQuorum, job, out);
        }
        polling.send(job, keepers, overlay, out);
        polling.fetch(job, keepers, out);
        self.polling = Some(polling);
    }

    fn start_poll(
        &mut self,
        job: &mut Job,
        has_heard_of_copies: bool,
        keepers: &Keepers,
        out: &mut Outbox,
    ) -> Polling {
        let mark = job.verdict().mark();
        let is_wary = !has_heard_of_copies
            && job.best_cost().is_some_and(|cost| cost < mark.cost)
            && !job.acknowledged.lacks_answer_of(mark)
            && out.config().sites_to_store() > 1;
        self.begin_read(job, is_wary, out);
        self.last_poll = out.now();
        let chain = keepers.epochs().chain(job.spec.ticket.founding);
        let poll = Poll::new(job.verdict().clone(), &chain, out.rng.random());
        Polling::new(poll, is_wary, out)
    }

    /// It will answer all who wait now.
    fn begin_read(&mut self, job: &mut Job, is_wary: bool, out: &mut Outbox) {
        if !is_wary {
            job.assemble_best(out);
        }
        job.prepare_bound();
        self.waiters.iter_mut().for_each(|waiter| waiter.in_poll = true);
    }

    fn show(
        &mut self,
        to: impl Fn(&Waiter) -> bool,
        shown: &Verdict,
        how: Acknowledged,
        job: &Job,
        out: &mut Outbox,
    ) {
        let mut view = None;
        for Waiter { request, seen, .. } in self.waiters.extract_if(.., |waiter| to(waiter)) {
            let reply = if seen.is_some_and(|seen| !shown.mark().covers(Mark::of_cost(seen))) {
                Reply::Unavailable("this peer has yet to learn of the solution that you have seen".into())
            } else {
                Reply::Job(view.get_or_insert_with(|| Box::new(job_view(job, shown, how, out))).clone())
            };
            out.emit(Effect::Reply(request, reply));
        }
    }

    fn refuse_late_waiters(&mut self, job: &Job, keepers: &Keepers, overlay: &Overlay, out: &mut Outbox) {
        // A quorum that has answered is only waiting for its disks. A new request would wait for them all over again.
        let has_quorum = self.quorum_heard.is_some_and(|heard| out.since(heard) < out.timing.silence());
        let grace = if has_quorum { out.timing.slow_quorum() } else { keepers.pace.grace(out) };
        if job.is_settled() {
            let now = out.now();
            let is_late = |waiter: &Waiter| waiter.accepts_two_sites && now >= waiter.deadline + grace;
            self.show(is_late, job.verdict(), Acknowledged::WithoutQuorum, job, out);
        }
        let late = Vec::from_iter(self.waiters.extract_if(.., |waiter| out.is_due(waiter.deadline + grace)));
        for Waiter { request, .. } in late {
            let progress = match &self.polling {
                Some(polling)
                    if polling.is_stored && (job.is_settled() || !job.verdict().mark().is_proved()) =>
                {
                    Progress::FileAtOneSite
                }
                _ if job.is_settled() => Progress::ProvedAtTwoSites,
                _ if has_quorum && job.is_hollow() => Progress::WithoutFile,
                Some(polling) => match polling.progress(out) {
                    Progress::Unproved if polling.awaits_copies(job, keepers) => Progress::Uncopied,
                    progress => progress,
                },
                None => Progress::Unproved,
            };
            let reply = refusal::of_read(progress, job.spec.ticket.founding, keepers, overlay, out);
            out.emit(Effect::Reply(request, reply));
        }
    }
}

#[test]
fn a_repeated_submission_does_not_queue_afresh() {
    let (mut register, seconds) = (Register::default(), Duration::from_secs);
    for now in [0, 290] {
        let queueing = Some((seconds(5), seconds(now + 305)));
        register.waiters.push(Waiter { queueing, ..Waiter::new(now, None, seconds(now + 5)) });
        register.wait_behind(seconds(now));
    }
    register.wait_behind(seconds(400));
    assert!(register.waiters.iter().all(|waiter| waiter.deadline == seconds(305)));
}
