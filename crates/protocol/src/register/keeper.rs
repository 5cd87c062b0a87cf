//! A keeper's side of the register.
//!
//! A keeper that has booted since the job began may have lost what it voted for. It shows its disk to anyone
//! at once, but votes only after merging enough other copies to meet every quorum that it was part of.

use super::Mark;
use crate::outbox::Outbox;
use crate::{PeerId, Ticket, Time};
use rand::Rng;
use search::flaws::{Flaw, is_planted};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// Unverified disks are relied on only after this long without the other keepers.
const PATIENCE_BEATS: u32 = 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum KeeperState {
    /// Not one of the job's keepers. Its copy counts for rule 8 only.
    Bystander,
    /// Booted without the job on its disk, now or earlier, and has not caught up since.
    Empty,
    /// Booted with the job on its disk, which may be old.
    Unverified,
    Voting,
}

#[cfg_attr(test, derive(Clone, PartialEq, Eq, Hash))]
pub struct Keeper {
    pub state: KeeperState,
    /// Names this boot's catching up, so that no answer from before the boot counts.
    pub round: u64,
    since: Option<Time>,
    next_ask: Time,
    merged: BTreeMap<PeerId, KeeperState>,
    /// Peers that wait to hear that their mark is stored.
    pub askers: BTreeMap<PeerId, Asker>,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Asker {
    pub round: u64,
    pub mark: Mark,
    pub read: bool,
    pub until: Time,
}

impl Keeper {
    pub fn new(ticket: &Ticket, had_its_votes: bool, out: &mut Outbox) -> Self {
        let state = match ticket.keepers.iter().find(|(peer, _)| *peer == out.me()) {
            None => KeeperState::Bystander,
            Some(&(_, incarnation)) if incarnation == out.config.incarnation => KeeperState::Voting,
            Some(_) if is_planted(Flaw::VotesAtBoot) => KeeperState::Voting,
            Some(_) if had_its_votes => KeeperState::Unverified,
            Some(_) => KeeperState::Empty,
        };
        let (merged, askers) = Default::default();
        Self { state, round: out.rng.random(), since: None, next_ask: Time::ZERO, merged, askers }
    }

    /// Whether the disk, unless it is an old one, holds everything that this keeper ever voted for.
    pub fn has_its_votes(&self) -> bool {
        self.state != KeeperState::Empty
    }

    pub fn is_catching_up(&self) -> bool {
        matches!(self.state, KeeperState::Empty | KeeperState::Unverified)
    }

    /// Another keeper's copy, as of this round, is now part of this peer's verdict.
    pub fn merged(&mut self, from: PeerId, state: KeeperState) {
        let known = self.merged.entry(from).or_insert(state);
        *known = state.max(*known);
    }

    /// Starts to vote if it may. Otherwise returns the keepers to ask now.
    pub fn catch_up(&mut self, ticket: &Ticket, out: &mut Outbox) -> Vec<PeerId> {
        let (me, since) = (out.me(), *self.since.get_or_insert(out.now));
        let waited = out.is_due(since + out.timing.beat * PATIENCE_BEATS);
        let trusted = if waited { KeeperState::Unverified } else { KeeperState::Voting };
        let counts = |peer| peer != me && self.merged.get(&peer) >= Some(&trusted);
        let heard_all = ticket.keepers().all(|peer| peer == me || self.merged.contains_key(&peer));
        if heard_all || ticket.meets_every_quorum(counts) {
            self.state = KeeperState::Voting;
            return Vec::new();
        }
        if !out.is_due(self.next_ask) {
            return Vec::new();
        }
        self.next_ask = out.timer(if waited { out.timing.beat * 2 } else { out.timing.retry() });
        ticket
            .keepers()
            .filter(|&peer| peer != me && self.merged.get(&peer) != Some(&KeeperState::Voting))
            .collect()
    }
}
