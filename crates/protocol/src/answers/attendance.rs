//! Finds out which keepers still answer, and who could take their places. All of it is hints.
//!
//! The roster takes seven beats to doubt a peer. Keepers must be replaced sooner, so they are probed.

use crate::base::epoch::Epoch;
use crate::base::epochs::Epochs;
use crate::base::outbox::Outbox;
use crate::overlay::{Answer, Overlay};
use crate::{PeerId, Process, Time};
use std::collections::BTreeSet;

/// One round of probes. Nothing is decided before it is over, or a fault that took many would be seen only in part.
pub struct Attendance {
    started: Time,
    asked: BTreeSet<PeerId>,
}

impl Attendance {
    /// It asks the keepers, and so many `candidates` of each site.
    pub fn new(candidates_per_site: usize, epochs: &Epochs, overlay: &mut Overlay, out: &mut Outbox) -> Self {
        let mut asked = BTreeSet::from_iter(candidates(candidates_per_site, overlay, out));
        let detector = overlay.detector(out);
        asked.extend(epochs.all().flat_map(Epoch::keepers).flat_map(|keeper| detector.addresses_of(keeper)));
        asked.insert(out.me());
        overlay.probes.ask(asked.iter().copied(), out);
        Self { started: out.now(), asked }
    }

    pub fn ask_too(&mut self, peers: impl Iterator<Item = PeerId>, overlay: &mut Overlay, out: &mut Outbox) {
        overlay.probes.ask(peers.filter(|&peer| self.asked.insert(peer)), out);
    }

    pub fn started(&self) -> Time {
        self.started
    }

    /// Those that were waited for in vain the last time get only one more chance.
    pub fn is_over(&self, overlay: &Overlay, out: &mut Outbox) -> bool {
        let last_asked = self.asked.iter().filter_map(|&peer| self.awaited_since(peer, overlay));
        last_asked.max().is_none_or(|since| {
            out.is_due((since + out.timing.probe()).max(self.started + out.timing.retry()))
        })
    }

    pub fn awaited_since(&self, peer: PeerId, overlay: &Overlay) -> Option<Time> {
        let probes = &overlay.probes;
        probes.unanswered_since(peer).filter(|_| probes.answer_since(peer, self.started).is_none())
    }

    /// Those that answered, and could be keepers.
    pub fn present(&self, overlay: &Overlay) -> Vec<Process> {
        self.answers(overlay).filter(|answer| answer.can_store).map(|answer| answer.process).collect()
    }

    /// Those, and the ones that lack only the room for some job.
    pub fn can_sync(&self, overlay: &Overlay) -> Vec<Process> {
        self.answers(overlay).filter(|answer| answer.can_sync).map(|answer| answer.process).collect()
    }

    pub fn answers(&self, overlay: &Overlay) -> impl Iterator<Item = Answer> {
        self.asked.iter().filter_map(|&peer| overlay.probes.answer_since(peer, self.started))
    }
}

/// In a large site they are leaves. Gateways and relays have enough to do, and one fault should not take both.
pub fn candidates(per_site: usize, overlay: &Overlay, out: &Outbox) -> Vec<PeerId> {
    let detector = overlay.detector(out);
    let of_site = |site| {
        let (mut usable, above) = (overlay.whole_site(site, out), overlay.upper_half(site, out));
        // Far enough down the order that a few deaths do not make relays of them.
        usable.sort_by_key(|peer| (!detector.is_well(*peer), above.contains(peer)));
        usable.into_iter().take(per_site)
    };
    (0..out.config().sites).flat_map(of_site).collect()
}
