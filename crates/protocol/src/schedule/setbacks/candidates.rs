//! The peers that might do some work, and the rule for when none is left.

use crate::base::activity::Activity;
use crate::base::message::Setback;
use crate::base::outbox::Outbox;
use crate::base::tuning::{ENOUGH_PEERS, TRIES, TRIES_WHILE_SOME_ARE_AWAY};
use crate::overlay::Overlay;
use crate::truth::Job;
use crate::{PeerId, Site};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

pub struct Candidates {
    live: Vec<PeerId>,
    /// The live ones and the silent.
    known: usize,
    /// Whether nothing suggests that a peer is away.
    are_all_here: bool,
    /// Whether all who are have had their time to come back.
    has_waited: bool,
    /// The fewest sites that must agree.
    sites: usize,
    /// Until there is a tree to verify or a plan to open, only the peers that are handed the presolve load the file.
    load_in_turn: bool,
}

impl Candidates {
    /// A member that is only remembered from a disk seems long silent, so an absence counts only as far as it was `watched`.
    pub fn new(job: &Job, watched: Duration, overlay: &Overlay, out: &Outbox) -> Self {
        let mut members = overlay.detector(out).members();
        let live: Vec<PeerId> =
            members.iter().filter(|member| member.alive).map(|member| member.peer).collect();
        // The roster may have been lost with a disk, but the sites and the seeds are configured.
        let are_all_here = live.len() == members.len()
            && sites_of(live.iter()).len() == out.config().sites_in_use().count()
            && out.config().join.iter().all(|&seed| live.iter().any(|peer| peer.address == seed));
        // Those that are too small will never try. Of a member that is only remembered, the size is not known.
        let too_small =
            members.extract_if(.., |member| member.memory > 0 && !has_memory(member.peer, job, overlay));
        let sites = match too_small.count() {
            0 => out.config().sites_to_store(),
            _ => out.config().sites_to_store().min(sites_of(members.iter().map(|member| &member.peer)).len()),
        };
        let live = members.iter().filter(|member| member.alive).map(|member| member.peer).collect();
        let load_in_turn =
            job.verdict().best.is_none() && job.held_verdict().heard_bound() == 0 && !job.plans.is_awaited();
        let absences = members.iter().filter(|member| !member.alive).map(|member| member.silent_for);
        let has_waited = absences.fold(watched, Duration::min) >= out.timing.absence();
        Self { live, known: members.len(), are_all_here, has_waited, sites, load_in_turn }
    }

    /// Whether no peer is left that might be expected to do the work.
    pub fn is_exhausted(&self, activity: &Activity, failed: &BTreeMap<PeerId, &Setback>) -> bool {
        let were_well = || failed.iter().filter(|(_, setback)| setback.was_well).map(|(peer, _)| peer);
        let is_fair_sample = (activity.is_handed_on() || (*activity == Activity::Load && self.load_in_turn))
            && were_well().count() >= ENOUGH_PEERS
            && sites_of(were_well()).is_superset(&sites_of(self.live.iter()));
        let all_failed = |tries| {
            self.live.iter().all(|peer| failed.get(peer).is_some_and(|setback| setback.times >= tries))
        };
        let is_unanimous = if self.are_all_here {
            all_failed(TRIES)
        } else {
            // A search that kills peers here and there still advances, so it can wait for those that are away.
            (*activity != Activity::Search || self.live.len() == self.known)
                && 2 * self.live.len() > self.known
                && self.has_waited
                && all_failed(TRIES_WHILE_SOME_ARE_AWAY)
        };
        sites_of(failed.keys()).len() >= self.sites && (is_fair_sample || is_unanimous)
    }
}

pub fn has_memory(peer: PeerId, job: &Job, overlay: &Overlay) -> bool {
    overlay.roster.get(peer).is_some_and(|member| job.fit.suits(member.capacity()))
}

pub fn sites_of<'a>(peers: impl Iterator<Item = &'a PeerId>) -> BTreeSet<Site> {
    peers.map(|peer| peer.site).collect()
}
