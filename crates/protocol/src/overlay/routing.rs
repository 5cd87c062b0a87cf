//! Between large sites, occasional messages go by way of the gateways.
//!
//! A steal or a vote is a hundred bytes, and a new connection to carry it costs thousands on the slow link and a
//! round trip more. The gateways' connections are always open. Each message takes either gateway, so a retry
//! gets round a dead one. A gift is never retried, so it goes back the way that its request came.

use super::role::GATEWAYS;
use crate::base::codec;
use crate::base::message::{Body, Envelope, Parcel};
use crate::base::outbox::Outbox;
use crate::{PeerId, Site};
use rand::Rng;

/// More than a site has keepers and their stand-ins.
const MOST_ADDRESSEES: usize = 16;

/// Each site's gateways. Empty if this peer's site is small enough to keep connections to everyone.
#[derive(Default)]
pub struct Routes(pub Vec<Vec<PeerId>>);

impl Routes {
    fn gateway(&self, site: Site, index: usize) -> Option<PeerId> {
        let gateways = self.0.get(usize::from(site))?;
        gateways.get(index).or(gateways.first()).copied()
    }

    fn place_of(&self, peer: PeerId) -> Option<usize> {
        self.0.get(usize::from(peer.site))?.iter().position(|&gateway| gateway == peer)
    }
}

impl Outbox {
    pub fn send(&mut self, to: PeerId, body: Body) {
        self.send_to_all(&[to], body);
    }

    /// What goes by the gateways crosses once for each site, however many it is for.
    pub fn send_to_all(&mut self, to: &[PeerId], body: Body) {
        let me = self.me();
        if to.iter().any(|&peer| peer != me) {
            let (lane, message) = (body.lane(), self.encode(&body));
            let is_routed = body.is_occasional() && !self.routes.0.is_empty();
            let (routed, direct): (Vec<PeerId>, Vec<PeerId>) =
                to.iter().filter(|&&peer| peer != me).partition(|&&peer| is_routed && self.is_abroad(peer));
            let way = self.last_bearer.filter(|_| matches!(body, Body::Gift(_)));
            for site in 0..self.config.sites {
                let to: Vec<PeerId> = routed.iter().copied().filter(|peer| peer.site == site).collect();
                if !to.is_empty() {
                    self.send_by_gateway(site, way, Parcel { to, lane, message: message.to_vec().into() });
                }
            }
            direct.into_iter().for_each(|peer| self.post(peer, lane, &message));
        }
        if to.contains(&me) {
            self.to_self.push_back(body);
        }
    }

    /// Returns the message if it is for this peer. It takes three hops at most: to a gateway, across, and home.
    pub fn on_forward(&mut self, from: PeerId, mut parcel: Parcel) -> Option<Envelope> {
        let (me, site) = (self.me(), parcel.to.first()?.site);
        parcel.to.retain(|peer| peer.site == site && site < self.config.sites);
        parcel.to.truncate(MOST_ADDRESSEES);
        if site != me.site {
            if !self.is_abroad(from) {
                self.send_across(site, parcel);
            }
            return None;
        }
        let is_sound = |Envelope { from, body }: &Envelope| {
            body.is_occasional() && self.is_abroad(*from) && from.site < self.config.sites
        };
        let mine = parcel.to.contains(&me).then(|| codec::decode(&parcel.message).filter(is_sound)).flatten();
        self.last_bearer = Some(from);
        if self.is_abroad(from) {
            self.multicast(parcel.to.clone().into_iter().filter(|&peer| peer != me), Body::Forward(parcel));
        }
        mine
    }

    fn send_by_gateway(&mut self, site: Site, way: Option<PeerId>, parcel: Parcel) {
        let (me, either) = (self.me(), self.rng.random_range(0..GATEWAYS));
        let place = way.and_then(|gateway| self.routes.place_of(gateway)).unwrap_or(either);
        match self.routes.gateway(me.site, place).filter(|_| self.routes.place_of(me).is_none()) {
            Some(gateway) => self.multicast([gateway], Body::Forward(parcel)),
            None => self.send_across(site, parcel),
        }
    }

    fn send_across(&mut self, site: Site, parcel: Parcel) {
        let place = self.routes.place_of(self.me()).unwrap_or(0);
        let next = self.routes.gateway(site, place).or(parcel.to.first().copied());
        self.multicast(next, Body::Forward(parcel));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::base::message::Gift;
    use crate::{Digest, Effect, Lane};

    /// Peers 0 and 1 of each site are its gateways.
    fn outbox(peer: PeerId) -> Outbox {
        let mut out = Outbox::for_test(peer.site, peer.address.port());
        out.routes =
            Routes((0..3).map(|site| vec![PeerId::for_test(site, 0), PeerId::for_test(site, 1)]).collect());
        out
    }

    #[test]
    fn a_message_for_many_crosses_once_and_reaches_them_all() {
        let (origin, gateway) = (PeerId::for_test(0, 0), PeerId::for_test(2, 0));
        let targets = [0, 7, 8].map(|number| PeerId::for_test(2, number));
        let mut out = outbox(origin);
        out.send_to_all(&targets, Body::NothingToGive);
        let [Effect::Send { message, .. }] = &out.effects[..] else { panic!("not one message") };
        let Some(Envelope { body: Body::Forward(parcel), .. }) = codec::decode(message) else {
            panic!("sent directly")
        };
        let mut out = outbox(gateway);
        assert!(out.on_forward(origin, parcel).is_some());
        let onward = out.effects.iter().map(|effect| match effect {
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
            assert!(matches!(out.effects.pop(), Some(Effect::Send { to, .. }) if to.port() == port));
        }
    }

    #[test]
    fn only_gateways_use_the_slow_link_and_three_hops_suffice() {
        for (from, to) in [(0, 0), (0, 1), (0, 9), (9, 0), (9, 1), (9, 9)] {
            let (origin, target) = (PeerId::for_test(0, from), PeerId::for_test(2, to));
            let mut out = outbox(origin);
            out.send(target, Body::NothingToGive);
            let arrived = (0..3).find_map(|_| {
                let Some(Effect::Send { to: address, message, .. }) = out.effects.pop() else {
                    panic!("dropped")
                };
                let Some(Envelope { from, body: Body::Forward(parcel) }) = codec::decode(&message) else {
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
