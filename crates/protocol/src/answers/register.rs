//! One job's register at one peer: it votes for other peers' polls, and polls the keepers for its own clients.

use super::asking::Asking;
use super::holdings::stored;
use super::keepers::Keepers;
use super::poll::Poll;
use super::refusal::{self, Progress};
use crate::base::message::{Body, Call, Keep, Vote};
use crate::base::outbox::Outbox;
use crate::base::tuning::{LONGEST_FILE_IN_POLLS, LONGEST_TREE_IN_VOTES, MOST_ASKERS, STAND_INS};
use crate::base::verdict::{Mark, Verdict};
use crate::overlay::Overlay;
use crate::truth::{Job, Need, job_view};
use crate::{Acknowledged, Effect, Incarnation, PeerId, Process, Reply, RequestId, Site, Time};
use rand::Rng;
use rand::seq::IteratorRandom;
use search::Cost;
use std::collections::BTreeMap;
use std::time::Duration;

/// A client that waits to be shown the job.
pub struct Waiter {
    request: RequestId,
    seen: Option<Cost>,
    deadline: Time,
    /// Only a poll that began after the request can answer it.
    in_poll: bool,
    accepts_two_sites: bool,
}

impl Waiter {
    pub fn new(request: RequestId, seen: Option<Cost>, deadline: Time) -> Self {
        Self { request, seen, deadline, in_poll: false, accepts_two_sites: false }
    }

    /// If the keepers do not answer, it takes a proved answer that two sites have stored.
    pub fn without_quorum(self) -> Self {
        Self { accepts_two_sites: true, ..self }
    }
}

/// A peer that waits to hear that its mark is stored here.
#[derive(Clone, Copy)]
struct Asker {
    call: Call,
    mark: Mark,
    read: bool,
    until: Time,
}

#[derive(Default)]
pub struct Register {
    askers: BTreeMap<PeerId, Asker>,
    waiters: Vec<Waiter>,
    polling: Option<Polling>,
    last_poll: Time,
    last_result: Option<Mark>,
    /// How many polls this peer had under way at the job's last turn.
    pub polls_at_peer: u32,
    /// When a poll was last seen to have read a quorum.
    quorum_heard: Option<Time>,
    /// A poll has shown that there is a cheaper tree, and when this peer may next ask its parent for one.
    lacks_tree: bool,
    next_ask: Time,
}

/// A poll, and when to send for it.
struct Polling {
    poll: Poll,
    asking: Asking,
    /// The digest of the epochs and the mark that were last sent.
    sent: Option<(u64, Mark)>,
    least_gap: Duration,
    /// When each peer was last sent the value itself, and not only its mark.
    sent_value: BTreeMap<PeerId, (Mark, Time)>,
    /// The verdict that a voter was last asked to send, and when to ask another.
    fetching: Option<(Mark, Time)>,
    /// When each site last said that it stores the proved answer.
    proof_stored: BTreeMap<Site, Time>,
    /// Whether a better verdict is waiting to be verified here.
    is_behind: bool,
    /// Who has answered, and whether the last answer was a vote that counts.
    answered: BTreeMap<PeerId, bool>,
}

impl Register {
    pub fn wait(&mut self, waiter: Waiter, job: &mut Job) {
        self.waiters.push(waiter);
        job.acknowledged.set_awaited(true);
    }

    pub fn is_polling(&self) -> bool {
        self.polling.is_some()
    }

    pub fn waiters(&self) -> usize {
        self.waiters.len()
    }

    pub fn on_keep(&mut self, from: PeerId, keep: &Keep, job: &mut Job, keepers: &Keepers, out: &mut Outbox) {
        if let Some(verdict) = &keep.verdict {
            job.merge(verdict, out);
        }
        job.assemble_if_short_of(keep.mark, out);
        self.lacks_tree |= keep.mark.end.is_none() && keep.mark.is_cheaper_than(job.verdict().mark());
        job.file.verify_on_disk(out);
        let Keep { call, mark, read, .. } = *keep;
        let asker = Asker { call, mark, read, until: out.now() + out.timing.request };
        if !job.awaits_tree() {
            vote(from, asker, job, keepers, out);
        }
        if (job.awaits_tree() || !can_vouch_for(mark, job, keepers, out)) && self.askers.len() < MOST_ASKERS {
            self.askers.insert(from, asker);
            job.acknowledged.set_awaited(true);
        }
    }

    /// The job's verdict must already cover the vote's.
    pub fn on_vote(&mut self, from: PeerId, vote: &Vote, job: &Job, out: &Outbox) {
        let Some(polling) = &mut self.polling else { return };
        polling.poll.on_vote(from, vote, job.verdict());
        polling.answered.insert(from, vote.incarnation.is_some());
        if vote.stored.is_some_and(Mark::is_proved) && !vote.lacks_file {
            polling.proof_stored.insert(from.site, out.now());
        }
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
        self.answer_askers(job, keepers, out);
        let mark = job.verdict().mark();
        let is_duty = job.acknowledged.is_still_owed(mark)
            || (mark.end.is_some() && overlay.place() == 0 && !job.acknowledged.covers(mark));
        let is_duty = is_duty && !job.is_hollow();
        // With no client waiting, a peer does not call for ever on keepers that are gone.
        let calls = is_duty && keepers.look_reachable(job.spec.ticket.founding, overlay, out);
        if job.awaits_tree() {
            self.wait_for_tree(job, out);
        } else if may_skip_poll {
            self.polling = None;
            self.show(|_| true, job.verdict(), Acknowledged::ByQuorum, job, out);
        } else if !self.waiters.is_empty() || calls {
            self.advance_poll(job, keepers, overlay, out);
            self.refuse_late_waiters(job, keepers, overlay, out);
        } else {
            self.polling = None;
        }
        job.acknowledged.set_awaited(!self.waiters.is_empty() || !self.askers.is_empty());
        if !self.askers.is_empty() {
            job.tree.need(Need::Now);
        } else if calls || !self.waiters.is_empty() {
            job.tree.need(Need::InTime);
        }
        job.acknowledged.is_awaited() || is_duty
    }

    /// A leaf is sent no solutions of jobs that it does not work on. Its parents are, so they need not cross a slow link again.
    fn ask_parent(&mut self, job: &Job, overlay: &Overlay, out: &mut Outbox) {
        if self.lacks_tree && overlay.is_leaf() && out.is_due(self.next_ask) {
            (self.lacks_tree, self.next_ask) = (false, out.now() + out.timing.poll_gap());
            let parents = overlay.links().filter(|&peer| overlay.is_parent(peer, out));
            if let Some(parent) = Vec::from_iter(parents).into_iter().choose(&mut out.rng) {
                out.send(parent, Body::WantVerdict(job.id));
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

    fn answer_askers(&mut self, job: &mut Job, keepers: &Keepers, out: &mut Outbox) {
        self.askers.retain(|&peer, &mut asker| {
            job.assemble_if_short_of(asker.mark, out);
            let can_vouch = !job.awaits_tree() && can_vouch_for(asker.mark, job, keepers, out);
            if can_vouch {
                vote(peer, asker, job, keepers, out);
            }
            !can_vouch && out.now() < asker.until
        });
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
        let mut polling = self.polling.take().unwrap_or_else(|| self.start_poll(job, keepers, out));
        polling.is_behind = is_behind;
        polling.least_gap = (out.timing.retry_per_poll() * self.polls_at_peer)
            .clamp(out.timing.retry(), out.timing.silence());
        polling.poll.awaited().for_each(|(_, mark)| job.assemble_if_short_of(mark, out));
        polling.poll.catch_up(job.verdict());
        let chain = keepers.epochs().chain(job.spec.ticket.founding);
        if polling.poll.advance(&chain)
            && !is_behind
            && chain.iter().any(|epoch| epoch.spans_enough_sites(out.config()))
        {
            let mark = polling.poll.value().mark();
            debug_assert!(self.last_result.is_none_or(|last| mark.covers(last)), "no read goes back");
            debug_assert!(polling.poll.sites_that_store() >= out.config().sites_to_store(), "rule 8");
            self.last_result = Some(mark);
            keepers.confirm();
            job.acknowledged.raise_by_poll(mark);
            self.show(|waiter| waiter.in_poll, polling.poll.value(), Acknowledged::ByQuorum, job, out);
            out.timer(Duration::from_micros(1));
            return;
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

    fn start_poll(&mut self, job: &mut Job, keepers: &Keepers, out: &mut Outbox) -> Polling {
        job.prepare_to_show(out);
        self.waiters.iter_mut().for_each(|waiter| waiter.in_poll = true);
        self.last_poll = out.now();
        let chain = keepers.epochs().chain(job.spec.ticket.founding);
        let poll = Poll::new(job.verdict().clone(), &chain, out.rng.random());
        let (sent, least_gap, sent_value, fetching, proof_stored, is_behind, answered) = Default::default();
        let asking = Asking::new(out);
        Polling { poll, asking, sent, least_gap, sent_value, fetching, proof_stored, is_behind, answered }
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

impl Polling {
    fn awaits_copies(&self, job: &Job, keepers: &Keepers) -> bool {
        let has_quorums = |counts: fn(bool) -> bool| {
            let has_answered =
                |keeper: &Process| self.answered.get(&keeper.peer).copied().is_some_and(counts);
            keepers.epochs().has_quorums(job.spec.ticket.founding, has_answered)
        };
        has_quorums(|_| true) && !has_quorums(|votes| votes)
    }

    fn progress(&self, out: &Outbox) -> Progress {
        let sites =
            self.proof_stored.values().filter(|&&heard| out.since(heard) <= out.timing.silence()).count();
        let mark = self.poll.value().mark();
        match mark.is_proved() {
            // Only a quorum knows whether a cheaper tree of a rounded job has been shown.
            true if sites >= out.config().sites_to_store() && !mark.is_unbeatable() => Progress::Unproved,
            true if sites >= out.config().sites_to_store() => Progress::ProvedAtTwoSites,
            true if out.config().sites > 1 => Progress::ProvedAtOneSite,
            _ => Progress::Unproved,
        }
    }

    fn send(&mut self, job: &Job, keepers: &mut Keepers, overlay: &Overlay, out: &mut Outbox) {
        let (poll, age) = (&self.poll, out.since(self.asking.began()));
        let (round, mark, is_slow) = (poll.round(), poll.value().mark(), age >= out.timing.retry());
        let is_new = self.sent.is_none() && !job.has_crossed();
        let file = job.file.bytes().filter(|bytes| is_new && bytes.len() <= LONGEST_FILE_IN_POLLS);
        if self.sent.replace((keepers.digest(), mark)) != Some((keepers.digest(), mark)) {
            self.asking.renew(out);
        }
        if !self.asking.is_due(out) {
            return;
        }
        let mut peers = poll.keepers();
        // Word of a proved answer must be fresh, and may come from any boot.
        peers.retain(|&peer| mark.is_proved() || !poll.is_done_with(peer));
        // The largest peers of a site come first, and may have a file that is too large for its keepers.
        if (mark.is_proved() || poll.has_small_voters()) && is_slow {
            let stand_ins =
                (0..out.config().sites).flat_map(|site| overlay.usable(site).iter().take(STAND_INS));
            peers.extend(stand_ins.chain([&out.me()]));
        }
        // Keepers can usually build a running job's value from the parts' solutions, which are flooded anyway, and have
        // an end from the peer that made it. The rest get it once they have answered, so a full link is not sent more.
        let tree = mark.without_bound();
        let is_news = match mark.end {
            Some(_) => job.acknowledged.is_owed(),
            None => (job.search().is_none() || mark.unrounded.is_some()) && !job.acknowledged.covers(tree),
        };
        // One that is slow is more likely waiting for its disk than for another copy.
        let is_due = |&(sent, at): &(Mark, Time)| sent != tree || out.since(at) >= out.timing.silence();
        let (lacking, others): (Vec<_>, Vec<_>) = peers.into_iter().partition(|peer| {
            let last = self.sent_value.get(peer);
            let has_answered = is_slow && self.answered.contains_key(peer);
            let is_first = is_news && last.is_none_or(|&(sent, _)| sent != tree);
            !poll.is_stored_at(*peer) && (is_first || (has_answered && last.is_none_or(is_due)))
        });
        let others = self.asking.choose(round, others, self.least_gap, &mut keepers.pace, out);
        self.sent_value.extend(lacking.iter().map(|&peer| (peer, (tree, out.now()))));
        for (to, verdict) in [(lacking, Some(poll.value().clone())), (others, None)] {
            let file = file.map(|bytes| bytes.to_vec().into());
            out.send_to_all(&to, Body::Keep(Box::new(Keep { verdict, file, ..self.keep(job, keepers) })));
        }
    }

    /// Has one voter at a time send the verdict that it has named.
    fn fetch(&mut self, job: &Job, keepers: &Keepers, out: &mut Outbox) {
        self.fetching.take_if(|(mark, next)| job.verdict().mark().covers(*mark) || out.is_due(*next));
        if self.fetching.is_none()
            && let Some((holder, mark)) = self.poll.awaited().choose(&mut out.rng)
        {
            self.fetching = Some((mark, self.asking.next_turn(self.least_gap, out)));
            let mut keep = self.keep(job, keepers);
            keep.call.is_brief = false;
            out.send(holder, Body::Keep(Box::new(keep)));
        }
    }

    fn keep(&self, job: &Job, keepers: &Keepers) -> Keep {
        Keep {
            call: keepers.call(self.poll.round()),
            spec: job.spec.clone(),
            has_file: job.file.is_held(),
            file: None,
            was_stored_twice: job.was_stored_twice(),
            mark: self.poll.value().mark(),
            read: self.poll.is_reading(),
            verdict: None,
        }
    }
}

fn can_vouch_for(mark: Mark, job: &Job, keepers: &Keepers, out: &mut Outbox) -> bool {
    signature(job, keepers, out).is_some() && stored(job).is_some_and(|stored| stored.covers(mark))
}

fn signature(job: &Job, keepers: &Keepers, out: &mut Outbox) -> Option<Incarnation> {
    keepers.signature(job.spec.ticket.founding, out).filter(|_| !keepers.arrears.holds_back(job))
}

fn vote(to: PeerId, asker: Asker, job: &Job, keepers: &Keepers, out: &mut Outbox) {
    // A bound travels in the stored mark. Until there is one, a resumed job may hold a bound that its predecessor showed.
    let stored = stored(job);
    debug_assert!(stored.is_none_or(|stored| job.verdict().mark().covers(stored)), "a disk is never ahead");
    let asked = if stored.is_some() { asker.mark.without_bound() } else { asker.mark };
    let news = Some(job.verdict()).filter(|verdict| asker.read && !asked.covers(verdict.mark()));
    let is_long = job.verdict().best.as_ref().is_some_and(|best| best.bytes.len() > LONGEST_TREE_IN_VOTES);
    let is_brief = is_long && asker.call.is_brief;
    let vote = Vote {
        echo: keepers.echo(to, asker.call, out),
        job: job.id,
        incarnation: signature(job, keepers, out),
        verdict: news.filter(|_| !is_brief).cloned(),
        ahead: news.filter(|_| is_brief).map(Verdict::mark),
        stored,
        lacks_file: stored != job.stored() && job.is_too_large(),
        was_stored_twice: job.was_stored_twice(),
    };
    out.send(to, Body::Vote(Box::new(vote)));
}
