//! Looks for the rest of the fleet: after a boot, a partition, or the death of every neighbour.
//!
//! One answer is enough, and each probe costs a handshake. So a peer begins with two, and asks more only as it
//! stays alone. Otherwise hundreds that boot together would flood their seeds and the slow links.
//!
//! Seeds that come back wiped found a fleet unless somebody calls them. So that begins as soon as one has left or gone
//! quiet, and not only once it counts as dead.

use super::Overlay;
use super::member::Member;
use super::role::Role;
use crate::PeerId;
use crate::base::outbox::Outbox;
use crate::base::tuning::{FIRST_PROBES, FLAT_SITE, MOST_SEEDS_AT_ONCE, SEED_PROBE_EVERY, SWEEP};
use rand::seq::IndexedRandom;
use std::net::SocketAddr;

impl Overlay {
    /// `beats` have passed since the boot.
    pub(super) fn addresses_to_try(&self, beats: u64, out: &mut Outbox) -> Vec<SocketAddr> {
        let mut addresses = if self.place() == 0 { self.some_silent(beats, out) } else { Vec::new() };
        addresses
            .extend(self.strays(out).choose_multiple(&mut out.rng, FIRST_PROBES).map(|peer| peer.address));
        let leavers = self.probes.leavers().into_iter().map(|peer| peer.address);
        addresses.extend(leavers.filter(|address| out.config().join.contains(address)));
        // A seed that stays dead must not be dialled by 900 peers at every beat.
        if self.place() == 0 || beats.is_power_of_two() || beats.is_multiple_of(SEED_PROBE_EVERY) {
            // Also one that is remembered, since it may be the only one of many silent addresses that is still in use.
            let detector = self.detector(out);
            let is_quiet =
                |member: &Member| !out.is_abroad(member.peer) && member.age(out) > out.timing.silence();
            let is_seen_to = |member: &Member| match self.place() {
                0 => beats == 0 || (detector.is_alive(member) && !is_quiet(member)),
                _ => detector.is_alive(member),
            };
            let is_missing =
                |seed: &&_| !self.roster.all().any(|one| one.peer.address == **seed && is_seen_to(one));
            let seeds: Vec<_> = out.config().join.iter().filter(is_missing).copied().collect();
            let count = (FIRST_PROBES << beats.min(8)).min(MOST_SEEDS_AT_ONCE);
            addresses.extend(seeds.choose_multiple(&mut out.rng, count));
        }
        addresses
    }

    /// The gateways and relays that would have attached to this first gateway by now, unless they knew of a better one.
    fn strays(&self, out: &Outbox) -> Vec<PeerId> {
        let is_due = self.gateway_since().is_some_and(|since| out.since(since) >= out.timing.beat);
        // The call of one that is cut off says that it is unfit, which would keep them away.
        if self.place() > 0 || !is_due || self.is_cut_off(out) {
            return Vec::new();
        }
        let home = self.usable(out.me().site);
        let children = (1..home.len()).take_while(|&place| Role::at(place, home.len()) != Role::Leaf);
        children.map(|place| home[place]).filter(|&peer| !self.is_linked(peer)).collect()
    }

    fn some_silent(&self, beats: u64, out: &mut Outbox) -> Vec<SocketAddr> {
        let at_home_only = beats == 0 && self.roster.site(out.me().site).len() > FLAT_SITE;
        let silent = self.roster.all().filter(|member| !member.is_fresh(out)).map(|member| member.peer);
        let silent: Vec<PeerId> = silent.filter(|&peer| !(at_home_only && out.is_abroad(peer))).collect();
        let in_office =
            self.gateway_since().map_or(0.0, |since| out.since(since).div_duration_f32(out.timing.beat));
        let sweep = (silent.len() / SWEEP).min(SWEEP).min((in_office * in_office) as usize);
        silent.choose_multiple(&mut out.rng, FIRST_PROBES + sweep).map(|peer| peer.address).collect()
    }
}
