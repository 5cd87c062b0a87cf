//! Between large sites, occasional messages go by way of the gateways.
//!
//! A steal or a vote is a hundred bytes, and a new connection to carry it costs thousands on the slow link and a
//! round trip more. The gateways' connections are always open. Each message takes either gateway, so a retry
//! gets round a dead one. A gift is never retried, so it goes back the way that its request came.
//!
//! While the link to a site is down, all that is for it goes to a gateway of a third site, which delivers it.

use crate::base::message::{Body, Envelope, Parcel};
use crate::base::tuning::{GATEWAYS, MOST_ADDRESSEES};
use crate::base::wire;
use crate::{PeerId, Site};
use rand::Rng;
use rand::seq::IndexedRandom;
use std::collections::BTreeMap;

pub struct Router {
    me: PeerId,
    sites: Site,
    /// Of each site. Empty if this peer's site is small enough to keep connections to everyone.
    pub gateways: Vec<Vec<PeerId>>,
    /// For each site that cannot be reached straight, the gateways of one that can reach it.
    pub detours: BTreeMap<Site, Vec<PeerId>>,
    /// The one that brought the last message from abroad.
    last_gateway: Option<PeerId>,
}

impl Router {
    pub fn new(me: PeerId, sites: Site) -> Self {
        Self { me, sites, gateways: Vec::new(), detours: BTreeMap::new(), last_gateway: None }
    }

    pub fn detour(&self, to: PeerId, rng: &mut impl Rng) -> Option<PeerId> {
        self.detours.get(&to.site)?.choose(rng).copied()
    }

    /// Whether the message goes by the gateways.
    pub fn routes(&self, body: &Body, to: PeerId) -> bool {
        body.is_occasional() && self.is_behind_gateways(to)
    }

    pub fn is_behind_gateways(&self, peer: PeerId) -> bool {
        !self.gateways.is_empty() && peer.site != self.me.site
    }

    /// Where such a message for `to` goes first.
    pub fn first_hop(&self, body: &Body, to: PeerId, rng: &mut impl Rng) -> PeerId {
        let either = rng.random_range(0..GATEWAYS);
        let way_back = self.last_gateway.filter(|_| matches!(body, Body::Gift(_)));
        let place = way_back.and_then(|gateway| self.place_of(gateway)).unwrap_or(either);
        let at_home = self.gateway(self.me.site, place).filter(|_| self.place_of(self.me).is_none());
        at_home.unwrap_or_else(|| self.across(to))
    }

    /// Whom to pass a parcel on to, and its message if that is for this peer.
    /// It takes three hops at most: to a gateway, across, and home. A detour replaces the last two.
    pub fn forward(&mut self, from: PeerId, parcel: &mut Parcel) -> (Vec<PeerId>, Option<Envelope>) {
        let Some(&first) = parcel.to.first().filter(|first| first.site < self.sites) else {
            return (Vec::new(), None);
        };
        parcel.to.retain(|peer| peer.site == first.site);
        parcel.to.truncate(MOST_ADDRESSEES);
        let (me, has_crossed) = (self.me, from.site != self.me.site);
        if first.site != me.site {
            return (if has_crossed { parcel.to.clone() } else { vec![self.across(first)] }, None);
        }
        self.last_gateway = Some(from);
        let is_sound = |Envelope { from, body }: &Envelope| {
            !matches!(body, Body::Forward(_)) && from.site != me.site && from.site < self.sites
        };
        let mine = parcel.to.contains(&me).then(|| wire::decode(&parcel.message).filter(is_sound)).flatten();
        (parcel.to.iter().copied().filter(|&peer| has_crossed && peer != me).collect(), mine)
    }

    /// This gateway's counterpart in the site of `to`.
    fn across(&self, to: PeerId) -> PeerId {
        self.gateway(to.site, self.place_of(self.me).unwrap_or(0)).unwrap_or(to)
    }

    fn gateway(&self, site: Site, index: usize) -> Option<PeerId> {
        let gateways = self.gateways.get(usize::from(site))?;
        gateways.get(index).or(gateways.first()).copied()
    }

    fn place_of(&self, peer: PeerId) -> Option<usize> {
        self.gateways.get(usize::from(peer.site))?.iter().position(|&gateway| gateway == peer)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::base::message::{Body, Envelope, Gift, Parcel};
    use crate::base::outbox::Outbox;
    use crate::{Digest, Effect, Lane, PeerId};

    /// Peers 0 and 1 of each site are its gateways.
    fn outbox(peer: PeerId) -> Outbox {
        let mut out = Outbox::for_test(peer.site, peer.address.port());
        out.router.gateways =
            (0..3).map(|site| vec![PeerId::for_test(site, 0), PeerId::for_test(site, 1)]).collect();
        out
    }

    #[test]
    fn a_message_for_many_crosses_once_and_reaches_them_all() {
        let (origin, gateway) = (PeerId::for_test(0, 0), PeerId::for_test(2, 0));
        let targets = [0, 7, 8].map(|number| PeerId::for_test(2, number));
        let mut out = outbox(origin);
        out.send_to_all(&targets, Body::NothingToGive);
        let [Effect::Send { message, .. }] = &out.take_effects()[..] else { panic!("not one message") };
        let Some(Envelope { body: Body::Forward(parcel), .. }) = wire::decode(message) else {
            panic!("sent directly")
        };
        let mut out = outbox(gateway);
        assert!(out.on_forward(origin, parcel).is_some());
        let onward = out.take_effects().into_iter().map(|effect| match effect {
            Effect::Send { to, .. } => to.port(),
            _ => 0,
        });
        assert_eq!(onward.collect::<Vec<_>>(), [7, 8]);
    }

    #[test]
    fn a_gift_goes_back_by_the_gateway_that_brought_its_request() {
        let (victim, thief) = (PeerId::for_test(0, 9), PeerId::for_test(2, 9));
        let mut out = outbox(victim);
        for port in [0, 1].repeat(10) {
            let message = outbox(thief).encode(&Body::NothingToGive).to_vec().into();
            out.on_forward(PeerId::for_test(0, port), Parcel { to: vec![victim], lane: Lane::Bulk, message });
            out.send(thief, Body::Gift(Gift { job: Digest([0; 16]), plan: None, subtrees: Vec::new() }));
            assert!(matches!(out.take_effects().pop(), Some(Effect::Send { to, .. }) if to.port() == port));
        }
    }

    #[test]
    fn only_gateways_use_the_slow_link_and_three_hops_suffice() {
        for (from, to) in [(0, 0), (0, 1), (0, 9), (9, 0), (9, 1), (9, 9)] {
            let (origin, target) = (PeerId::for_test(0, from), PeerId::for_test(2, to));
            let mut out = outbox(origin);
            out.send(target, Body::NothingToGive);
            let arrived = (0..3).find_map(|_| {
                let Some(Effect::Send { to: address, message, .. }) = out.take_effects().pop() else {
                    panic!("dropped")
                };
                let Some(Envelope { from, body: Body::Forward(parcel) }) = wire::decode(&message) else {
                    panic!("sent directly")
                };
                let site = if address.ip() == target.address.ip() { target.site } else { origin.site };
                assert!(site == from.site || (address.port() < 2 && from.address.port() < 2));
                out = outbox(PeerId { site, address });
                out.on_forward(from, parcel)
            });
            assert_eq!((arrived.map(|envelope| envelope.from), out.me()), (Some(origin), target));
        }
    }
}
