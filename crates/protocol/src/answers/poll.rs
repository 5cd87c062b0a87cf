//! One read of a job's register, with write-back.
//!
//! 1. Read a quorum of each epoch of the job's chain. That finds everything acknowledged before the poll began.
//!    A poll that brings a new tree is not told of newer ones that [cannot have been](super::outrun).
//! 2. Write the result until a quorum of each has stored it. Some may lack the job's file, so the sites that hold that are counted apart.
//! 3. Unless its tree is chosen, take that to the next round of its [ballot](crate::base::ballot), and write again.
//!
//! One round of votes can do both. A vote also tells of any epoch that its voter knows, so a poll either reaches a
//! keeper before a handover does, which then finds the value there, or goes on to the new keepers too.

use crate::base::ballot::Ballot;
use crate::base::epoch::Epoch;
use crate::base::message::{Outrun, Vote, VotersFile};
use crate::base::verdict::{Mark, Verdict};
use crate::{Incarnation, PeerId, Process};
use search::flaws::{Flaw, is_planted};
use std::collections::{BTreeMap, BTreeSet};

type Voter = (PeerId, Incarnation);

#[cfg_attr(test, derive(Clone, PartialEq, Eq, Hash))]
pub struct Poll {
    round: u64,
    /// What will be acknowledged. But for its ballot, it is fixed once the read is over.
    value: Verdict,
    is_reading: bool,
    /// Its tree is chosen, though no keeper may have stored that.
    has_chosen: bool,
    /// A tree of its own has met a rival, or keepers that cannot tell. Only a cheaper one may then end the poll.
    has_lost_a_race: bool,
    chain: Vec<Epoch>,
    /// The chain has changed since the round began, so a voter may be an earlier boot than the keeper at its address.
    has_moved_on: bool,
    /// The most that each voter has said it stores.
    votes: BTreeMap<Voter, Option<Mark>>,
    /// What those that have gone on to a cheaper tree remember.
    outrun: BTreeMap<Voter, Outrun>,
    /// Those of them whose disks hold the file too.
    holders: BTreeMap<PeerId, Incarnation>,
    /// Each voter's first vote that names a verdict which this peer has yet to get. Later ones may always be further ahead.
    early: BTreeMap<PeerId, Vote>,
}

impl Poll {
    /// The `round` is random, so that no vote from before this moment counts.
    pub fn new(value: Verdict, chain: &[&Epoch], round: u64) -> Self {
        let chain = chain.iter().copied().cloned().collect();
        let (has_chosen, has_lost_a_race, has_moved_on, votes, outrun, holders, early) = Default::default();
        Self {
            round,
            value,
            is_reading: !is_planted(Flaw::NoRead),
            chain,
            has_chosen,
            has_lost_a_race,
            has_moved_on,
            votes,
            outrun,
            holders,
            early,
        }
    }

    pub fn round(&self) -> u64 {
        self.round
    }

    pub fn value(&self) -> &Verdict {
        &self.value
    }

    pub fn is_reading(&self) -> bool {
        self.is_reading
    }

    /// Its own tree is new. To go on to a still newer one would cost a round trip more.
    pub fn skips_unshown(&self) -> bool {
        self.is_reading && self.open_ballot().is_some() && !self.has_lost_a_race
    }

    /// Only while it reads.
    pub fn take_newer(&mut self, merged: &Verdict) {
        let before = std::mem::replace(&mut self.value, merged.clone());
        self.value.merge_unread(&before);
    }

    pub fn keepers(&self) -> BTreeSet<PeerId> {
        self.chain.iter().flat_map(Epoch::keepers).map(|keeper| keeper.peer).collect()
    }

    /// `merged` is this peer's verdict, which must already cover any that the vote has brought.
    pub fn on_vote(&mut self, from: PeerId, vote: &Vote, merged: &Verdict) {
        let Some(incarnation) = vote.incarnation.filter(|_| vote.echo.round == self.round) else { return };
        let ahead = vote.ahead.filter(|_| self.is_reading);
        if ahead.is_some_and(|ahead| !merged.mark().covers(ahead)) {
            self.early.entry(from).or_insert_with(|| vote.clone());
            return;
        }
        if vote.file == VotersFile::Held {
            self.holders.insert(from, incarnation);
        } else if self.holders.get(&from) != Some(&incarnation) {
            self.holders.remove(&from);
        }
        let known = self.votes.entry((from, incarnation)).or_default();
        *known = vote.stored.filter(|new| known.is_none_or(|old| new.covers(old))).or(*known);
        if let Some((price, ballot)) = vote.outrun.filter(|&(price, _)| price == self.value.mark().price()) {
            let known = self.outrun.get(&(from, incarnation)).filter(|it| it.0 == price).and_then(|it| it.1);
            let ballot = ballot.map(|ballot| known.map_or(ballot, |known| known.join(ballot)));
            self.outrun.insert((from, incarnation), (price, ballot));
        }
        let theirs = vote.verdict.as_ref().map(Verdict::mark).or(ahead);
        debug_assert!(theirs.is_none_or(|theirs| merged.mark().covers(theirs)));
        if self.is_reading && theirs.is_some_and(|theirs| !self.value.mark().covers(theirs)) {
            self.take_newer(merged);
        }
        if let Some(stored) = vote.stored.filter(|_| self.is_reading) {
            self.value.raise_bound(stored.bound);
            self.value.take_ballot_of(stored);
        }
    }

    /// Counts the votes that were ahead of this peer's verdict, as if they came only now.
    pub fn catch_up(&mut self, merged: &Verdict) {
        for (from, vote) in std::mem::take(&mut self.early) {
            self.on_vote(from, &vote, merged);
        }
    }

    /// The verdicts that the read still waits for, each with a holder.
    pub fn awaited(&self) -> impl Iterator<Item = (PeerId, Mark)> {
        self.early.iter().filter(|_| self.is_reading).filter_map(|(&peer, vote)| Some((peer, vote.ahead?)))
    }

    /// Returns whether a quorum now stores the value, and its tree is chosen. `chain` must take in what every vote so far has told of epochs.
    pub fn advance(&mut self, chain: &[&Epoch]) -> bool {
        if !self.chain.iter().eq(chain.iter().copied()) {
            let recoveries = chain.iter().map(|epoch| epoch.recoveries()).max();
            let is_open = self.is_reading || self.open_ballot().is_some();
            if is_open || recoveries != self.chain.iter().map(Epoch::recoveries).max() {
                // A new keeper may have voted before the handover reached it, and a recovery gives up on those that were read.
                self.read_again(chain);
            } else {
                // A second read would find a later value, and wait for every disk to store that too.
                (self.chain, self.has_moved_on) = (chain.iter().copied().cloned().collect(), true);
            }
        }
        self.is_reading &= !self.has_quorums(|_| true);
        let is_stored = !self.is_reading && self.has_quorums(|voter| self.is_covered_by(self.votes[voter]));
        is_stored && self.open_ballot().is_none_or(|own| self.count(own, chain))
    }

    fn read_again(&mut self, chain: &[&Epoch]) {
        *self = Self::new(std::mem::take(&mut self.value), chain, self.round.wrapping_add(1));
    }

    fn open_ballot(&self) -> Option<Ballot> {
        self.value.ballot.filter(|own| !own.is_chosen() && !self.has_chosen && !is_planted(Flaw::NoWriteBack))
    }

    /// What the voter has said of the trees of the value's price. That is `Some(None)` if it cannot tell.
    fn ballot_at(&self, voter: &Voter) -> Option<Option<Ballot>> {
        let price = self.value.mark().price();
        let stored = self.votes[voter].filter(|stored| stored.price() == price).map(|stored| stored.ballot);
        self.outrun.get(voter).filter(|it| it.0 == price).map(|it| it.1).or(stored)
    }

    fn has_ballot(&self, voter: &Voter, own: Ballot) -> bool {
        self.ballot_at(voter).flatten().is_some_and(|theirs| theirs.covers(own))
    }

    /// Returns whether the tree is chosen.
    fn count(&mut self, own: Ballot, chain: &[&Epoch]) -> bool {
        let all = || self.votes.keys().filter_map(|voter| self.ballot_at(voter));
        let count = all().flatten().fold(own, Ballot::join);
        let is_counted = self.has_quorums(|voter| self.has_ballot(voter, own));
        if count.tree != own.tree || (!is_counted && all().any(|ballot| ballot.is_none())) {
            self.read_again(chain);
            self.has_lost_a_race = true;
        } else if is_counted && own.next(count).is_chosen() {
            self.has_chosen = true;
        } else if is_counted {
            self.value.ballot = Some(own.next(count));
        }
        self.has_chosen
    }

    fn is_covered_by(&self, stored: Option<Mark>) -> bool {
        stored.is_some_and(|stored| stored.covers(self.value.mark()))
            || (is_planted(Flaw::NoWriteBack) && self.value.best.is_some())
    }

    /// Whether disks of two sites hold the value with the job's file. Nothing new is shown before (rule 8).
    pub fn has_copies(&self) -> bool {
        let has_value = |voter: &Voter| self.is_covered_by(self.votes[voter]);
        let holders = self.holders.iter().map(|(&peer, &boot)| (peer, boot)).filter(has_value);
        let sites =
            |peers: &mut dyn Iterator<Item = PeerId>| BTreeSet::from_iter(peers.map(|peer| peer.site)).len();
        sites(&mut holders.map(|(peer, _)| peer)) >= sites(&mut self.keepers().into_iter()).min(2)
            || is_planted(Flaw::CountsVotesWithoutFiles)
    }

    /// Its word is too old. Returns whether it had said that it holds the file.
    pub fn doubt_holder(&mut self, peer: PeerId) -> bool {
        self.holders.remove(&peer).is_some()
    }

    pub fn sites_that_store(&self) -> usize {
        BTreeSet::from_iter(self.votes.iter().filter_map(|((peer, _), stored)| stored.map(|_| peer.site)))
            .len()
    }

    /// Whether the keeper at this address has no more to say: it stores the value, or a later boot has answered.
    pub fn is_done_with(&self, peer: PeerId) -> bool {
        let has_voted = self.votes.keys().any(|&(voter, _)| voter == peer);
        let mut keepers = self.chain.iter().flat_map(Epoch::keepers).filter(|keeper| keeper.peer == peer);
        keepers.all(|keeper| match self.votes.get(&(peer, keeper.incarnation)) {
            Some(stored) => {
                stored.is_some_and(|stored| stored.covers(self.value.mark()))
                    && self.open_ballot().is_none_or(|own| self.has_ballot(&(peer, keeper.incarnation), own))
            }
            None => has_voted && !self.has_moved_on,
        })
    }

    /// Whether it need not be sent the value. A bound and a ballot travel in the mark. One boot does not speak for another's disk.
    pub fn is_stored_at(&self, peer: PeerId) -> bool {
        let mut boots = self.votes.range((peer, 0)..=(peer, Incarnation::MAX)).peekable();
        let has_it = |stored: Mark| !stored.needs_verdict_of(self.value.mark());
        boots.peek().is_some() && boots.all(|(_, stored)| stored.is_some_and(has_it))
    }

    fn has_quorums(&self, counts: impl Fn(&Voter) -> bool) -> bool {
        let has_voted = |keeper: &Process| {
            let boots = match is_planted(Flaw::VotesAtBoot) {
                true => (keeper.peer, 0)..=(keeper.peer, Incarnation::MAX),
                false => (keeper.peer, keeper.incarnation)..=(keeper.peer, keeper.incarnation),
            };
            self.votes.range(boots).any(|(voter, _)| counts(voter))
        };
        let heeded = if is_planted(Flaw::IgnoresPendingEpochs) { 1 } else { usize::MAX };
        !self.chain.is_empty() && self.chain.iter().take(heeded).all(|epoch| epoch.is_quorum(has_voted))
    }
}

#[test]
fn a_read_that_is_over_outlasts_any_change_of_keepers_but_a_recovery() {
    let old = Epoch::first(Epoch::keepers_for_test([1, 1, 1]));
    let new = old.next(old.foundings().clone(), Epoch::keepers_for_test([2, 2, 2]));
    let mut poll = Poll { is_reading: false, ..Poll::new(Verdict::default(), &[&old], 0) };
    assert!(!poll.advance(&[&old, &new]) && !poll.is_reading() && poll.keepers().len() == 6);
    assert!(!poll.advance(&[&new.clone().recovered()]) && poll.is_reading());
}

#[test]
fn a_keeper_that_restarts_after_its_vote_is_asked_again_once_it_is_taken_back() {
    let old = Epoch::first(Epoch::keepers_for_test([1, 1, 1]));
    let mut keepers = Epoch::keepers_for_test([1, 1, 1]);
    let Process { peer, incarnation, .. } = keepers[0];
    keepers[0].incarnation += 100;
    let new = old.next(old.foundings().clone(), keepers);
    for chain in [&[&old, &new][..], &[&new]] {
        let mut poll = Poll { is_reading: false, ..Poll::new(Verdict::default(), &[&old], 0) };
        poll.votes.insert((peer, incarnation), Some(Verdict::default().mark()));
        assert!(poll.is_done_with(peer));
        assert!(!poll.advance(chain) && !poll.is_done_with(peer));
        poll.votes.insert((peer, incarnation + 100), None);
        assert!(!poll.is_stored_at(peer));
    }
}
