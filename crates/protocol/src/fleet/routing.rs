//! Between large sites, occasional messages go by way of the gateways.
//!
//! A steal or a vote is a hundred bytes, and a new connection to carry it costs thousands on the slow link and a
//! round trip more. The gateways' connections are always open. Each message takes either gateway, so a retry
//! gets round a dead one.

use crate::message::{Body, Envelope};
use crate::outbox::Outbox;
use crate::{PeerId, Site, codec};
use rand::Rng;
use serde_bytes::ByteBuf;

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
        if to == self.me() {
            self.to_self.push_back(body);
        } else if !self.is_abroad(to) || !body.is_occasional() || self.routes.0.is_empty() {
            self.multicast([to], body);
        } else {
            let (me, either) = (self.me(), self.rng.random_range(0..2));
            let message = codec::encode(&Envelope { from: me, body }).into();
            match self.routes.gateway(me.site, either).filter(|_| self.routes.place_of(me).is_none()) {
                Some(gateway) => _ = self.multicast([gateway], Body::Forward { to, message }),
                None => self.forward(to, message),
            }
        }
    }

    /// Returns the message if it has arrived. It takes three hops at most: to a gateway, across, and home.
    pub fn on_forward(&mut self, from: PeerId, to: PeerId, message: ByteBuf) -> Option<Envelope> {
        if to == self.me() {
            let is_sound = |Envelope { from, body }: &Envelope| {
                body.is_occasional() && self.is_abroad(*from) && from.site < self.config.sites
            };
            return codec::decode(&message).filter(is_sound);
        }
        if self.is_abroad(from) != self.is_abroad(to) && to.site < self.config.sites {
            self.forward(to, message);
        }
        None
    }

    fn forward(&mut self, to: PeerId, message: ByteBuf) {
        let place = self.routes.place_of(self.me()).unwrap_or(0);
        let next = self.routes.gateway(to.site, place).filter(|_| self.is_abroad(to)).unwrap_or(to);
        self.multicast([next], Body::Forward { to, message });
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Effect;

    /// Peers 0 and 1 of each site are its gateways.
    fn outbox(peer: PeerId) -> Outbox {
        let mut out = Outbox::for_test(peer.site, peer.address.port());
        out.routes =
            Routes((0..3).map(|site| vec![PeerId::for_test(site, 0), PeerId::for_test(site, 1)]).collect());
        out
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
                let Some(Envelope { from, body: Body::Forward { to, message } }) = codec::decode(&message)
                else {
                    panic!("sent directly")
                };
                let site = if address.ip() == target.address.ip() { target.site } else { origin.site };
                assert!(site == from.site || (address.port() < 2 && from.address.port() < 2));
                out = outbox(PeerId { site, address });
                out.on_forward(from, to, message)
            });
            assert_eq!((arrived.map(|envelope| envelope.from), out.me()), (Some(origin), target));
        }
    }
}
