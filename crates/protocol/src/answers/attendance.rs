//! Finds out which keepers still answer, and who could take their places. All of it is hints.
//!
//! The roster takes seven beats to doubt a peer. Keepers must be replaced sooner, so they are asked directly.

use super::handover::{has_disk, is_displaced};
use crate::base::epoch::Epoch;
use crate::base::epochs::Epochs;
use crate::base::message::{Body, Change, Ping, Pong};
use crate::base::outbox::Outbox;
use crate::base::tuning::KEEPERS_PER_SITE;
use crate::overlay::Overlay;
use crate::{PeerId, Process, Time};
use std::collections::{BTreeMap, BTreeSet};

/// One round of pings.
pub struct Attendance {
    started: Time,
    next_ping: Time,
    /// For each site, at most this many are asked that are no keepers yet.
    candidates: usize,
    asked: BTreeSet<PeerId>,
    /// `None` for a peer that answered, but cannot be a keeper.
    answered: BTreeMap<PeerId, Option<Process>>,
    /// Those that were waited for in vain the last time, and so are not waited for as long again.
    suspects: BTreeSet<PeerId>,
    leader: Option<PeerId>,
}

impl Attendance {
    pub fn new(candidates: usize, suspects: BTreeSet<PeerId>, out: &Outbox) -> Self {
        let (asked, answered) = Default::default();
        Self { started: out.now(), next_ping: out.now(), candidates, asked, answered, suspects, leader: None }
    }

    pub fn started(&self) -> Time {
        self.started
    }

    pub fn leader(&self) -> Option<PeerId> {
        self.leader
    }

    pub fn on_pong(&mut self, from: PeerId, pong: &Pong) {
        let Pong { identity, incarnation, is_able, leader, .. } = *pong;
        self.answered.insert(from, is_able.then_some(Process { peer: from, identity, incarnation }));
        self.leader = self.leader.into_iter().chain(leader).min();
    }

    /// Pings those that have not answered. Returns whether the round is over.
    pub fn advance(&mut self, ping: Ping, epochs: &Epochs, overlay: &Overlay, out: &mut Outbox) -> bool {
        let is_first = self.asked.is_empty();
        if !is_first && self.is_over(epochs, out) {
            return true;
        }
        if out.is_due(self.next_ping) {
            self.next_ping = out.timer(out.timing.retry());
            let keepers = epochs.all().flat_map(Epoch::keepers);
            self.asked.extend(keepers.flat_map(|keeper| overlay.roster.addresses_of(keeper, out)));
            self.asked.extend(candidates(self.candidates, overlay, out).chain([out.me()]));
            let silent = self.asked.iter().copied().filter(|peer| !self.answered.contains_key(peer));
            out.send_to_all(&silent.collect::<Vec<_>>(), Body::Change(Change::Ping(ping)));
        }
        false
    }

    fn is_over(&self, epochs: &Epochs, out: &mut Outbox) -> bool {
        let absent = self.absent(epochs);
        absent.is_empty()
            || (absent.is_subset(&self.suspects) && out.is_due(self.started + out.timing.retry()))
            || out.is_due(self.started + out.timing.attendance())
    }

    /// Those that were asked and have not answered, and the keepers that are not accounted for.
    pub fn absent(&self, epochs: &Epochs) -> BTreeSet<PeerId> {
        let present = self.present();
        let is_missing = |keeper: &&Process| !has_disk(&present, keeper) && !is_displaced(&present, keeper);
        let missing = epochs.all().flat_map(Epoch::keepers).filter(is_missing).map(|keeper| keeper.peer);
        self.asked.iter().copied().chain(missing).filter(|peer| !self.answered.contains_key(peer)).collect()
    }

    /// Those that answered, and could be keepers.
    pub fn present(&self) -> Vec<Process> {
        self.answered.values().flatten().copied().collect()
    }
}

/// In a large site they are leaves. Gateways and relays have enough to do, and one fault should not take both.
pub fn candidates<'a>(
    per_site: usize,
    overlay: &'a Overlay,
    out: &Outbox,
) -> impl Iterator<Item = PeerId> + use<'a> {
    (0..out.config().sites).flat_map(move |site| {
        let (usable, backbone) = (overlay.usable(site), overlay.backbone(site).len());
        // Far enough down the order that a few deaths do not make relays of them.
        let first = if backbone > 0 { usable.len() / 2 } else { 0 };
        usable.iter().cycle().skip(first).take(per_site.min(usable.len())).copied()
    })
}

/// The keepers that there should be. As few change as may.
pub fn choose(mut present: Vec<Process>, current: &Epoch, overlay: &Overlay) -> Vec<Process> {
    present.sort_by_key(|one| {
        let is_backbone = overlay.backbone(one.peer.site).contains(&one.peer);
        (is_backbone, !has_disk(current.keepers(), one), one.peer.rank())
    });
    let mut chosen: Vec<Process> = Vec::new();
    for one in present {
        let beside = chosen.iter().filter(|other| other.peer.site == one.peer.site).count();
        if beside < KEEPERS_PER_SITE && !has_disk(&chosen, &one) {
            chosen.push(one);
        }
    }
    chosen
}
