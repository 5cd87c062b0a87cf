//! Sends for a [`Poll`], and keeps what it needs a clock for.

use super::asking::Asking;
use super::keepers::Keepers;
use super::poll::Poll;
use super::refusal::Progress;
use crate::base::message::{Body, Keep, Vote, VotersFile};
use crate::base::outbox::Outbox;
use crate::base::tuning::{LONGEST_FILE_IN_POLLS, STAND_INS};
use crate::base::verdict::Mark;
use crate::overlay::Overlay;
use crate::truth::Job;
use crate::{Digest, PeerId, Process, Site, Time};
use rand::seq::IteratorRandom;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

pub struct Polling {
    pub poll: Poll,
    pub asking: Asking,
    /// What was last sent: the round, the digest of the epochs, the mark, whether files count, and whether small keepers may vote.
    sent: Option<(u64, u64, Mark, bool, bool)>,
    /// Whether somebody waits for two sites to hold the file.
    pub counts_files: bool,
    /// When each voter last said that it does.
    file_held: BTreeMap<PeerId, Time>,
    /// Those whose voters remember that they have it.
    sites_with_file: BTreeSet<Site>,
    first_stored: Option<Time>,
    has_small_voters: bool,
    /// It leaves out a better tree, which could hold up every read if the file is in one site.
    pub is_wary: bool,
    /// Whether a quorum stores the value.
    pub is_stored: bool,
    pub least_gap: Duration,
    /// When each peer was last sent the value itself, and not only its mark.
    sent_value: BTreeMap<PeerId, (Mark, Time)>,
    /// The verdict that a voter was last asked to send, and when to ask another.
    fetching: Option<(Mark, Time)>,
    /// When each site last said that it stores a proved answer with each tree.
    proof_stored: BTreeMap<(Site, Option<Digest>), Time>,
    /// Whether a better verdict is waiting to be verified here.
    pub is_behind: bool,
    /// Who has answered, and whether the last answer was a vote that counts.
    answered: BTreeMap<PeerId, bool>,
}

impl Polling {
    pub fn new(poll: Poll, is_wary: bool, out: &Outbox) -> Self {
        Self {
            poll,
            asking: Asking::new(out),
            sent: None,
            counts_files: false,
            file_held: BTreeMap::new(),
            sites_with_file: BTreeSet::new(),
            first_stored: None,
            has_small_voters: false,
            is_wary,
            is_stored: false,
            least_gap: Duration::ZERO,
            sent_value: BTreeMap::new(),
            fetching: None,
            proof_stored: BTreeMap::new(),
            is_behind: false,
            answered: BTreeMap::new(),
        }
    }

    pub fn on_vote(&mut self, from: PeerId, vote: &Vote, job: &mut Job, out: &Outbox) {
        self.poll.on_vote(from, vote, job.verdict());
        self.answered.insert(from, vote.incarnation.is_some());
        self.has_small_voters |= vote.file == VotersFile::TooLarge;
        if vote.file == VotersFile::Held {
            self.file_held.insert(from, out.now());
        }
        self.sites_with_file.extend((vote.file >= VotersFile::Remembered).then_some(from.site));
        if self.has_heard_of_copies(out) {
            job.on_stored_twice();
        }
        let is_safe = |mark| vote.file == VotersFile::Held || job.acknowledged.covers(mark);
        if let Some(mark) = vote.stored.filter(|&mark| mark.is_proved() && is_safe(mark)) {
            self.proof_stored.insert((from.site, mark.ballot.map(|it| it.tree)), out.now());
        }
    }

    /// That shows that two sites have had the file, and only makes it likely that they hold it.
    pub fn has_heard_of_copies(&self, out: &Outbox) -> bool {
        self.sites_with_file.len() >= out.config().sites_to_store()
    }

    /// The first quorum may be of sites that lack the file.
    pub fn awaits_word_of_copies(&mut self, out: &mut Outbox) -> bool {
        self.is_wary
            && self.is_stored
            && !out.is_due(*self.first_stored.get_or_insert(out.now()) + out.timing.retry())
    }

    /// A poll can wait for long, and a holder may be wiped meanwhile.
    pub fn doubt_old_copies(&mut self, out: &mut Outbox) {
        for (&peer, &heard) in &self.file_held {
            if out.since(heard) > out.timing.silence() && self.poll.doubt_holder(peer) && self.counts_files {
                self.asking.renew(out);
            }
        }
    }

    pub fn awaits_copies(&self, job: &Job, keepers: &Keepers) -> bool {
        let has_quorums = |counts: fn(bool) -> bool| {
            let has_answered =
                |keeper: &Process| self.answered.get(&keeper.peer).copied().is_some_and(counts);
            keepers.epochs().has_quorums(job.spec.ticket.founding, has_answered)
        };
        has_quorums(|_| true) && !has_quorums(|votes| votes)
    }

    pub fn progress(&self, out: &Outbox) -> Progress {
        let mark = self.poll.value().mark();
        let lately = self.proof_stored.iter().filter(|&(_, &heard)| out.since(heard) <= out.timing.silence());
        let sites = lately.filter(|((_, tree), _)| *tree == mark.ballot.map(|it| it.tree)).count();
        match mark.is_proved() {
            // Only a quorum knows whether a cheaper tree of a rounded job has been shown.
            true if sites >= out.config().sites_to_store() && !mark.is_unbeatable() => Progress::Unproved,
            true if sites >= out.config().sites_to_store() => Progress::ProvedAtTwoSites,
            true if out.config().sites > 1 => Progress::ProvedAtOneSite,
            _ => Progress::Unproved,
        }
    }

    pub fn send(&mut self, job: &Job, keepers: &mut Keepers, overlay: &Overlay, out: &mut Outbox) {
        let (poll, age) = (&self.poll, out.since(self.asking.began()));
        let (round, mark, is_slow) = (poll.round(), poll.value().mark(), age >= out.timing.retry());
        let is_new = self.sent.is_none() && !job.has_crossed();
        let file = job.file.bytes().filter(|bytes| is_new && bytes.len() <= LONGEST_FILE_IN_POLLS);
        let gist = (
            round,
            keepers.digest(),
            mark,
            self.counts_files,
            self.has_small_voters && job.was_stored_twice(),
        );
        if self.sent.replace(gist) != Some(gist) {
            self.asking.renew(out);
        }
        if !self.asking.is_due(out) {
            return;
        }
        let mut peers = poll.keepers();
        // Word of a proved answer must be fresh, and may come from any boot.
        let lacks_copies = self.counts_files && !poll.has_copies();
        peers.retain(|&peer| mark.is_proved() || lacks_copies || !poll.is_done_with(peer));
        // The largest peers of a site come first, and may have a file that is too large for its keepers.
        if (mark.is_proved() || self.has_small_voters || self.is_stored) && is_slow {
            let stand_ins =
                (0..out.config().sites).flat_map(|site| overlay.usable(site).iter().take(STAND_INS));
            peers.extend(stand_ins.chain([&out.me()]));
        }
        // Keepers can usually build a running job's value from the parts' solutions, which are flooded anyway, and have
        // an end from the peer that made it. The rest get it once they have answered, so a full link is not sent more.
        let tree = mark.bare();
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
            let is_wanted = is_first || (has_answered && last.is_none_or(is_due));
            is_wanted && !poll.is_stored_at(*peer) && !job.has_large_tree()
        });
        let others = self.asking.choose(round, others, self.least_gap, &mut keepers.pace, out);
        self.sent_value.extend(lacking.iter().map(|&peer| (peer, (tree, out.now()))));
        for (to, verdict) in [(lacking, Some(poll.value().clone())), (others, None)] {
            let file = file.map(|bytes| bytes.to_vec().into());
            out.send_to_all(
                &to,
                Body::Keep(Box::new(Keep { verdict, file, ..self.keep(job, keepers, out) })),
            );
        }
    }

    /// Has one voter at a time send the verdict that it has named.
    pub fn fetch(&mut self, job: &mut Job, keepers: &Keepers, out: &mut Outbox) {
        self.fetching.take_if(|(mark, next)| job.verdict().mark().covers(*mark) || out.is_due(*next));
        if self.fetching.is_none()
            && let Some((holder, mark)) = self.poll.awaited().choose(&mut out.rng)
        {
            self.fetching = Some((mark, self.asking.next_turn(self.least_gap, out)));
            if job.fit.is_large() {
                self.poll.awaited().for_each(|(holder, mark)| job.tree.fetch(mark, holder, out));
                out.timer(Duration::from_micros(1));
                return;
            }
            let mut keep = self.keep(job, keepers, out);
            keep.call.is_brief = false;
            out.send(holder, Body::Keep(Box::new(keep)));
        }
    }

    fn keep(&self, job: &Job, keepers: &Keepers, out: &Outbox) -> Keep {
        Keep {
            call: keepers.call(self.poll.round()),
            spec: job.spec.clone(),
            has_file: job.file.is_held(),
            file: None,
            was_stored_twice: job.was_stored_twice(),
            mark: self.poll.value().mark(),
            counts_files: self.counts_files,
            read: self.poll.is_reading(),
            skips_unshown: self.poll.skips_unshown(),
            verdict: None,
            elapsed: job.elapsed(out),
        }
    }
}
