//! The keepers' word on who is missing. No weight moves by one peer's view, or by one peer's clock (rule 14).
//!
//! Every keeper probes all the others, and says in its answers whom it misses and for how long. Whoever proposes a
//! change goes by what a quorum says. So a bad route drops nobody, and a new gateway need not begin to count again.

use super::disks::Disks;
use super::keepers::Keepers;
use crate::base::epoch::Epoch;
use crate::base::epochs::Epochs;
use crate::base::message::{Age, Pong, Word};
use crate::base::outbox::Outbox;
use crate::overlay::Overlay;
use crate::{PeerId, Process, Time};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// This peer's own part.
#[derive(Default)]
pub struct Watch {
    /// Until then it heard no quorum, so it may have been the one that was away.
    cut_off_until: Time,
    /// Those that it has missed while it did hear a quorum, and since when. No later trouble of its own excuses them.
    /// Or peers that stand still now and then would begin the grace again each time, and never come to its end.
    absent: BTreeMap<PeerId, Time>,
}

impl Watch {
    /// Once a beat.
    pub fn beat(&mut self, epochs: &Epochs, overlay: &mut Overlay, out: &mut Outbox) {
        let is_long = |since: Option<Time>| since.is_some_and(|at| out.since(at) >= out.timing.silence());
        let is_silent = |keeper: &Process| is_long(overlay.probes.unanswered_since(keeper.peer));
        let is_cut_off = epochs.installed().all(|epoch| epoch.meets_every_quorum(is_silent));
        if is_cut_off {
            self.cut_off_until = out.now();
        }
        let keepers = watched(epochs);
        if !keepers.contains(&out.me()) {
            return self.absent.clear();
        }
        self.absent.retain(|peer, _| keepers.contains(peer));
        for &peer in keepers.iter().filter(|_| !is_cut_off) {
            if is_long(overlay.probes.missed_since(peer)) {
                self.absent.extend(self.missed_since(peer, overlay).map(|at| (peer, at)));
            }
        }
        // A first gateway probes them anyway.
        if overlay.place() != 0 {
            overlay.probes.ask(keepers, out);
        }
    }

    pub fn on_pong(&mut self, from: PeerId, pong: &Pong) {
        if pong.is_able && !pong.is_unasked {
            self.absent.remove(&from);
        }
    }

    fn missed_since(&self, peer: PeerId, overlay: &Overlay) -> Option<Time> {
        let since_the_cut = overlay.probes.missed_since(peer).map(|at| at.max(self.cut_off_until));
        since_the_cut.into_iter().chain(self.absent.get(&peer).copied()).min()
    }

    /// Also probes the `newcomers`, so as to know better the next time.
    pub fn word(
        &self,
        newcomers: &[PeerId],
        keepers: &Keepers,
        overlay: &mut Overlay,
        out: &mut Outbox,
    ) -> Word {
        let (probes, lately) = (&overlay.probes, out.now() - out.timing.silence());
        let miss = |peer| Some((peer, out.since(self.missed_since(peer, overlay)?)));
        let missed = watched(keepers.epochs())
            .into_iter()
            .filter_map(miss)
            .filter(|&(_, age)| age >= out.timing.retry());
        let missed = missed.map(|(peer, age)| (peer, Age::new(age, out))).collect();
        let (heard, mut unheard): (Vec<_>, Vec<_>) =
            newcomers.iter().partition(|&&peer| probes.answer_since(peer, lately).is_some());
        unheard.retain(|&peer| probes.unanswered_since(peer).is_none());
        overlay.probes.ask(unheard, out);
        let unable_for = Age::new(out.writes.trouble_since().map_or(Duration::ZERO, |at| out.since(at)), out);
        let (lacks_only_room, is_stranded) = (out.writes.lacks_only_room(), keepers.arrears.is_stranded(out));
        Word { unable_for, lacks_only_room, is_stranded, is_behind: out.is_behind, missed, heard }
    }
}

fn watched(epochs: &Epochs) -> BTreeSet<PeerId> {
    epochs.all().flat_map(Epoch::weighty_keepers).map(|keeper| keeper.peer).collect()
}

/// What the peers have said in one round of probes.
#[derive(Default)]
pub struct Words {
    said: BTreeMap<Process, Word>,
    disks: Disks,
}

impl Words {
    pub fn on_pong(&mut self, from: PeerId, pong: &Pong) {
        let process = Process { peer: from, identity: pong.identity, incarnation: pong.incarnation };
        let mut word = pong.word.clone();
        // A later answer may be to a ping that asked about nobody.
        if let Some(earlier) = self.said.remove(&process) {
            word.heard = Vec::from_iter(BTreeSet::from_iter(word.heard.drain(..).chain(earlier.heard)));
        }
        self.said.insert(process, word);
        self.disks.on_pong(from, pong);
    }

    pub fn has_disk_of(&self, one: &Process, keeper: &Process) -> bool {
        self.disks.has_disk_of(one, keeper)
    }

    /// For how long a quorum has had no answer from this address that says it can store.
    pub fn missed_for(&self, peer: PeerId, epoch: &Epoch, out: &Outbox) -> Duration {
        let age = |word: &Word| {
            word.missed.iter().find(|(one, _)| *one == peer).map_or(Duration::ZERO, |it| it.1.get(out))
        };
        let ages = self.said.values().map(age);
        ages.filter(|&least| self.quorum_says(epoch, |word| age(word) >= least)).max().unwrap_or_default()
    }

    pub fn quorum_hears(&self, peer: PeerId, epoch: &Epoch) -> bool {
        self.quorum_says(epoch, |word| word.heard.contains(&peer))
    }

    /// Whether some job may have no quorum, since too many keepers cannot reach its floor.
    pub fn are_stranded(&self, epoch: &Epoch) -> bool {
        self.said.values().any(|word| word.is_stranded) && !self.quorum_says(epoch, |word| !word.is_stranded)
    }

    /// This is a hint, so a keeper's later boot may speak for it, and so may whoever has its address.
    fn quorum_says(&self, epoch: &Epoch, says: impl Fn(&Word) -> bool) -> bool {
        epoch.is_quorum(|keeper| {
            let speaks_for = |one: &Process| one.peer == keeper.peer || self.has_disk_of(one, keeper);
            self.said.iter().any(|(one, word)| speaks_for(one) && says(word))
        })
    }
}
