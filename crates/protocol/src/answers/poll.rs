//! One read of a job's register, with write-back.
//!
//! 1. Read a quorum of each epoch of the job's chain. That finds everything acknowledged before the poll began.
//! 2. Write the result until a quorum of each has stored it. Some may lack the job's file, so the sites that hold that are counted apart.
//!
//! One round of votes can do both. A vote also tells of any epoch that its voter knows, so a poll either reaches a
//! keeper before a handover does, which then finds the value there, or goes on to the new keepers too.

use crate::base::epoch::Epoch;
use crate::base::message::{Vote, VotersFile};
use crate::base::verdict::{Mark, Verdict};
use crate::{Incarnation, PeerId, Process};
use search::flaws::{Flaw, is_planted};
use std::collections::{BTreeMap, BTreeSet};

#[cfg_attr(test, derive(Clone, PartialEq, Eq, Hash))]
pub struct Poll {
    round: u64,
    /// What will be acknowledged. It is fixed once the read is over.
    value: Verdict,
    is_reading: bool,
    chain: Vec<Epoch>,
    /// The chain has changed since the round began, so a voter may be an earlier boot than the keeper at its address.
    has_moved_on: bool,
    /// The most that each voter has said it stores.
    votes: BTreeMap<(PeerId, Incarnation), Option<Mark>>,
    /// Those of them whose disks hold the file too.
    holders: BTreeMap<PeerId, Incarnation>,
    /// Each voter's first vote that names a verdict which this peer has yet to get. Later ones may always be further ahead.
    early: BTreeMap<PeerId, Vote>,
}

impl Poll {
    /// The `round` is random, so that no vote from before this moment counts.
    pub fn new(value: Verdict, chain: &[&Epoch], round: u64) -> Self {
        let chain = chain.iter().copied().cloned().collect();
        let (has_moved_on, votes, holders, early) = Default::default();
        Self {
            round,
            value,
            is_reading: !is_planted(Flaw::NoRead),
            chain,
            has_moved_on,
            votes,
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
        let theirs = vote.verdict.as_ref().map(Verdict::mark).or(ahead);
        debug_assert!(theirs.is_none_or(|theirs| merged.mark().covers(theirs)));
        if self.is_reading && theirs.is_some_and(|theirs| !self.value.mark().covers(theirs)) {
            debug_assert!(merged.mark().covers(self.value.mark().without_bound()), "a value only grows");
            self.value = merged.clone();
        }
        if self.is_reading {
            self.value.raise_bound(vote.stored.and_then(|stored| stored.bound));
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

    /// Returns whether a quorum now stores the value. `chain` must take in what every vote so far has told of epochs.
    pub fn advance(&mut self, chain: &[&Epoch]) -> bool {
        if !self.chain.iter().eq(chain.iter().copied()) {
            let recoveries = chain.iter().map(|epoch| epoch.recoveries()).max();
            if self.is_reading || recoveries != self.chain.iter().map(Epoch::recoveries).max() {
                // A new keeper may have voted before the handover reached it, and a recovery gives up on those that were read.
                *self = Self::new(std::mem::take(&mut self.value), chain, self.round.wrapping_add(1));
            } else {
                // A second read would find a later value, and wait for every disk to store that too.
                (self.chain, self.has_moved_on) = (chain.iter().copied().cloned().collect(), true);
            }
        }
        self.is_reading &= !self.has_quorums(|_| true);
        !self.is_reading && self.has_quorums(|stored| self.is_covered_by(stored))
    }

    fn is_covered_by(&self, stored: Option<Mark>) -> bool {
        stored.is_some_and(|stored| stored.covers(self.value.mark()))
            || (is_planted(Flaw::NoWriteBack) && self.value.best.is_some())
    }

    /// Whether disks of two sites hold the value with the job's file. Nothing new is shown before (rule 8).
    pub fn has_copies(&self) -> bool {
        let has_value = |voter: &(PeerId, Incarnation)| self.is_covered_by(self.votes[voter]);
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
            Some(stored) => stored.is_some_and(|stored| stored.covers(self.value.mark())),
            None => has_voted && !self.has_moved_on,
        })
    }

    /// Whether it need not be sent the value. A bound travels in the mark. One boot does not speak for another's disk.
    pub fn is_stored_at(&self, peer: PeerId) -> bool {
        let mut boots = self.votes.range((peer, 0)..=(peer, Incarnation::MAX)).peekable();
        let tree = self.value.mark().without_bound();
        boots.peek().is_some() && boots.all(|(_, stored)| stored.is_some_and(|stored| stored.covers(tree)))
    }

    fn has_quorums(&self, counts: impl Fn(Option<Mark>) -> bool) -> bool {
        let has_voted = |keeper: &Process| {
            let boots = match is_planted(Flaw::VotesAtBoot) {
                true => (keeper.peer, 0)..=(keeper.peer, Incarnation::MAX),
                false => (keeper.peer, keeper.incarnation)..=(keeper.peer, keeper.incarnation),
            };
            self.votes.range(boots).any(|(_, &stored)| counts(stored))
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
