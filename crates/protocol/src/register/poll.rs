//! One read of the register, with write-back.
//!
//! 1. Read a quorum. That finds everything acknowledged before the poll began.
//! 2. Write the result until a quorum has stored it.
//! 3. Confirm that none of that quorum has booted since. Then there was a moment when all of it held the value,
//!    so a keeper that loses its disk later finds the value when it catches up. No clock is needed for this.

use super::{KeeperState, Mark, Verdict};
use crate::message::Vote;
use crate::outbox::Outbox;
use crate::{Incarnation, PeerId, Ticket, Time};
use rand::Rng;
use search::flaws::{Flaw, is_planted};
use std::collections::{BTreeMap, BTreeSet};

#[cfg_attr(test, derive(Clone, PartialEq, Eq, Hash))]
pub struct Poll {
    pub started: Time,
    /// What will be acknowledged. It is fixed once the read is over.
    pub value: Verdict,
    pub next_send: Time,
    /// When the value itself, and not only its mark, was last sent.
    pub sent_value: Option<(Mark, Time)>,
    first_round: u64,
    /// Grows with each attempt to confirm.
    round: u64,
    phase: Phase,
    /// The latest word from each peer.
    copies: BTreeMap<PeerId, Replica>,
}

#[cfg_attr(test, derive(Clone, PartialEq, Eq, Hash))]
enum Phase {
    Reading,
    Writing,
    /// The keepers that held the value when this round began, and whether each has confirmed.
    Confirming(BTreeMap<PeerId, (Incarnation, bool)>),
}

#[cfg_attr(test, derive(Clone, PartialEq, Eq, Hash))]
struct Replica {
    incarnation: Incarnation,
    voting: bool,
    stored: Option<Mark>,
    heard: Time,
}

impl Poll {
    pub fn new(value: Verdict, out: &mut Outbox) -> Self {
        let round = out.rng.random::<u64>() >> 1;
        let (started, copies) = (out.now, BTreeMap::new());
        let phase = if is_planted(Flaw::NoRead) { Phase::Writing } else { Phase::Reading };
        Self {
            started,
            value,
            next_send: started,
            sent_value: None,
            first_round: round,
            round,
            phase,
            copies,
        }
    }

    pub fn is_reading(&self) -> bool {
        matches!(self.phase, Phase::Reading)
    }

    pub fn round(&self) -> u64 {
        self.round
    }

    /// `merged` is this peer's verdict, which must already cover the vote's.
    pub fn on_vote(&mut self, from: PeerId, vote: &Vote, merged: &Verdict, out: &Outbox) {
        if !(self.first_round..=self.round).contains(&vote.round) {
            return;
        }
        let Vote { incarnation, stored, .. } = *vote;
        let voting = vote.state == KeeperState::Voting;
        let overtaken = self.copies.get(&from).is_some_and(|known| {
            let stored_more = known.stored.is_some_and(|known| stored.is_none_or(|now| !now.covers(known)));
            known.incarnation == incarnation && (stored_more || (known.voting && !voting))
        });
        if !overtaken {
            self.copies.insert(from, Replica { incarnation, voting, stored, heard: out.now });
        }
        match &mut self.phase {
            Phase::Reading
                if vote.verdict.as_ref().is_some_and(|theirs| !self.value.mark().covers(theirs.mark())) =>
            {
                self.value = merged.clone();
                self.next_send = out.now;
            }
            Phase::Confirming(holders) if vote.round == self.round => {
                if let Some((held_in, confirmed)) = holders.get_mut(&from) {
                    *confirmed |= *held_in == incarnation;
                }
            }
            _ => {}
        }
    }

    /// Moves on as far as the votes allow. Returns whether the value may now be shown.
    /// `written` is a mark that an earlier poll wrote to a quorum.
    pub fn advance(&mut self, ticket: &Ticket, written: Option<Mark>, out: &mut Outbox) -> bool {
        if self.is_reading() {
            if !ticket.is_quorum(|peer| self.copies.get(&peer).is_some_and(|copy| copy.voting)) {
                return false;
            }
            if written.is_some_and(|written| written.covers(self.value.mark()))
                || is_planted(Flaw::NoWriteBack) && self.value.best.is_some()
            {
                return true;
            }
            self.phase = Phase::Writing;
        }
        let holders: BTreeMap<PeerId, (Incarnation, bool)> = self
            .holders()
            .filter(|(_, copy)| copy.voting)
            .map(|(peer, copy)| (peer, (copy.incarnation, false)))
            .collect();
        if is_planted(Flaw::NoConfirmation) {
            return ticket.is_quorum(|peer| holders.contains_key(&peer));
        }
        let start_confirming = match &self.phase {
            Phase::Confirming(earlier) => {
                if ticket.is_quorum(|peer| earlier.get(&peer).is_some_and(|&(_, confirmed)| confirmed)) {
                    return true;
                }
                let is_new =
                    |(peer, (incarnation, _))| earlier.get(peer).map(|held| held.0) != Some(incarnation);
                self.next_send <= out.now && holders.iter().map(|(peer, &held)| (peer, held)).any(is_new)
            }
            _ => true,
        };
        if start_confirming && ticket.is_quorum(|peer| holders.contains_key(&peer)) {
            self.phase = Phase::Confirming(holders);
            self.round += 1;
            self.next_send = out.now;
        }
        false
    }

    pub fn is_stored_at(&self, peer: PeerId) -> bool {
        self.holders().any(|(holder, _)| holder == peer)
    }

    /// How many sites have lately said that they store the value, keepers or not.
    pub fn sites_storing(&self, out: &Outbox) -> usize {
        let recent = self.holders().filter(|(_, copy)| out.since(copy.heard) <= out.timing.silence());
        recent.map(|(peer, _)| peer.site).collect::<BTreeSet<_>>().len()
    }

    fn holders(&self) -> impl Iterator<Item = (PeerId, &Replica)> {
        let mark = self.value.mark();
        let copies = self.copies.iter().map(|(&peer, copy)| (peer, copy));
        copies.filter(move |(_, copy)| copy.stored.is_some_and(|stored| stored.covers(mark)))
    }
}
