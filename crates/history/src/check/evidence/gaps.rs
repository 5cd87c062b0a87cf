//! The documented limits of the promises, as far as a history can show that one applies.

use super::{QUORUM_WAIT, SPREAD, Story, Timeline, Told};
use crate::fleet::Fleet;
use crate::{PeerIndex, Seconds};
use std::collections::{BTreeSet, HashMap};

/// A history does not name the keepers, so any so many peers of a site may be them.
const KEEPERS_A_SITE: usize = 5;

impl Timeline<'_> {
    /// Whether one of the two gaps of promise 4 lets a new client be told less than another was.
    pub fn gap_between(&self, earlier: &Told, later: &Told) -> bool {
        (earlier.answer.is_without_quorum() && self.may_not_have_heard(earlier, later))
            || self.most_keepers_may_be_lost(earlier.call.invoked, later.returned)
    }

    /// Whether the later answer's peer may have been cut off from what the earlier one's knew.
    pub fn may_not_have_heard(&self, earlier: &Told, later: &Told) -> bool {
        let (knower, asked) = (earlier.call.peer, later.call.peer);
        let heard_by = earlier.returned + if knower == asked { 0.0 } else { SPREAD };
        let linked_since = |from| self.throughout(from, later.returned, |fleet| fleet.links(knower, asked));
        let still_knows = self.throughout(earlier.call.invoked, later.returned, |fleet| fleet.runs(knower));
        let had_time = knower == asked || linked_since(later.call.invoked - SPREAD);
        !(still_knows && heard_by <= later.call.invoked && had_time)
    }

    fn most_keepers_may_be_lost(&self, from: Seconds, to: Seconds) -> bool {
        let machines = &self.last().machines;
        let keepers_among = |peers: BTreeSet<PeerIndex>| {
            let mut by_site = HashMap::new();
            for machine in peers.iter().filter_map(|peer| machines.get(peer)) {
                *by_site.entry(&machine.site).or_insert(0) += 1;
            }
            by_site.into_values().map(|peers: usize| peers.min(KEEPERS_A_SITE)).sum::<usize>()
        };
        self.losses.iter().filter(|loss| (from..=to).contains(&loss.at)).any(|latest| {
            // Disks are lost together if no peer among them had the time to restart and catch up.
            let together = self.losses.iter().filter(|loss| {
                let back = |fleet: &Fleet| fleet.runs(loss.peer);
                let caught_up_from = latest.at - QUORUM_WAIT;
                let caught_up = loss.at < caught_up_from && self.throughout(caught_up_from, latest.at, back);
                loss.at <= latest.at && !caught_up
            });
            let all = keepers_among(machines.keys().copied().collect());
            2 * keepers_among(together.map(|loss| loss.peer).collect()) > all
        })
    }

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
        let finished_it = |told: &Told| told.claims_a_proof() && !is_lost(told.call.peer);
        sites_hit.len() < self.last().sites_needed()
            || self.last().running().any(|(peer, _)| !is_lost(peer) && had_time(peer))
            || story.answers.iter().any(finished_it)
    }
}
