//! The limit of promise 2: a job is gone if every disk that it has reached is lost.

use super::{SPREAD, Story, Timeline};
use crate::PeerIndex;
use std::collections::BTreeSet;

impl Timeline<'_> {
    /// Whether an acknowledged job has to be there at the end: too few sites lost a disk to take every copy,
    /// or some peer that had the time to copy it was never lost.
    pub fn must_survive(&self, story: &Story) -> bool {
        let Some(receipt) = story.answers.first() else { return false };
        let (submitted, copied) = (story.first_submitted(), receipt.returned + SPREAD);
        let is_lost = |peer: PeerIndex| {
            let mut losses = self.losses.iter().filter(|loss| loss.peer == peer);
            !self.last().runs(peer) || losses.any(|loss| loss.at > submitted && loss.keeps_until < copied)
        };
        let could_store = |peer| self.during(submitted, copied).any(|(fleet, _)| fleet.runs(peer));
        let lost = self.last().machines.iter().filter(|&(&peer, _)| could_store(peer) && is_lost(peer));
        let sites_hit: BTreeSet<_> = lost.map(|(_, machine)| &machine.site).collect();
        let had_time = |peer| {
            self.throughout(receipt.returned, copied, |fleet| {
                fleet.links(receipt.call.peer, peer) && !fleet.machines[&peer].disk_full
            })
        };
        let proofs = story.answers.iter().filter(|told| told.answer.status.is_proved()).map(|told| told.call);
        let mut finishers = proofs.chain(story.finished_alone.iter().map(|&(call, _)| call));
        sites_hit.len() < self.last().sites_needed()
            || self.last().running().any(|(peer, _)| !is_lost(peer) && had_time(peer))
            || finishers.any(|call| !is_lost(call.peer))
    }
}
