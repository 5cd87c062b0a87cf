//! Which sets of keepers are enough.
//!
//! Every site has the same weight, shared equally by its keepers, and a quorum has more than half of all
//! weight. So any two quorums meet, each spans two sites, and none needs any one site of three.

use crate::fleet::Overlay;
use crate::outbox::Outbox;
use crate::{Incarnation, PeerId, Ticket};
use std::collections::BTreeSet;

const KEEPERS_PER_SITE: usize = 5;

/// Divisible by any number of keepers that a site can have.
const SITE_WEIGHT: usize = 60;

/// The first peers of each site that look alive.
pub fn choose_keepers(overlay: &Overlay, out: &Outbox) -> Vec<(PeerId, Incarnation)> {
    let of_site = |site| {
        let usable =
            overlay.roster.site(site).filter(move |member| overlay.usable(site).contains(&member.peer));
        usable.take(KEEPERS_PER_SITE).map(|member| (member.peer, member.incarnation))
    };
    (0..out.config.sites).flat_map(of_site).collect()
}

impl Ticket {
    pub(crate) fn keepers(&self) -> impl Iterator<Item = PeerId> {
        self.keepers.iter().map(|&(peer, _)| peer)
    }

    pub(crate) fn sites(&self) -> usize {
        self.keepers().map(|peer| peer.site).collect::<BTreeSet<_>>().len()
    }

    /// Whether its quorums satisfy rule 8 in this fleet.
    pub(crate) fn is_valid(&self, out: &Outbox) -> bool {
        let distinct = self.keepers().collect::<BTreeSet<_>>().len() == self.keepers.len();
        let placed = |peer: PeerId| peer.site < out.config.sites && self.beside(peer) <= KEEPERS_PER_SITE;
        distinct && self.keepers().all(placed) && self.sites() >= out.sites_to_store()
    }

    pub(crate) fn is_quorum(&self, among: impl Fn(PeerId) -> bool) -> bool {
        2 * self.weight(among) > self.sites() * SITE_WEIGHT
    }

    /// Whether these keepers share one with every quorum.
    pub(crate) fn meets_every_quorum(&self, among: impl Fn(PeerId) -> bool) -> bool {
        !self.is_quorum(|peer| !among(peer))
    }

    fn weight(&self, among: impl Fn(PeerId) -> bool) -> usize {
        self.keepers().filter(|&peer| among(peer)).map(|peer| SITE_WEIGHT / self.beside(peer)).sum()
    }

    /// How many keepers this one's site has.
    fn beside(&self, keeper: PeerId) -> usize {
        self.keepers().filter(|peer| peer.site == keeper.site).count()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Every set of keepers, as the bits of a number, and whether it is a quorum.
    fn quorums(per_site: [u16; 3]) -> (Ticket, Vec<u32>) {
        let site = |(site, count)| (0..count).map(move |number| (PeerId::for_test(site, number), 0));
        let ticket = Ticket { nonce: 0, keepers: (0..).zip(per_site).flat_map(site).collect() };
        let sets =
            (0..1 << ticket.keepers.len()).filter(|&set| ticket.is_quorum(|peer| has(&ticket, set, peer)));
        let sets = sets.collect();
        (ticket, sets)
    }

    fn has(ticket: &Ticket, set: u32, peer: PeerId) -> bool {
        ticket.keepers().position(|keeper| keeper == peer).is_some_and(|index| set >> index & 1 == 1)
    }

    #[test]
    fn quorums_meet_and_span_two_sites_however_uneven_the_sites_are() {
        for per_site in [[3, 3, 3], [5, 1, 1], [4, 2, 0], [1, 1, 1], [2, 3, 4]] {
            let (ticket, sets) = quorums(per_site);
            for &set in &sets {
                assert!(sets.iter().all(|other| other & set != 0), "{per_site:?}");
                let sites: BTreeSet<_> =
                    ticket.keepers().filter(|&peer| has(&ticket, set, peer)).map(|peer| peer.site).collect();
                assert!(sites.len() >= 2, "{per_site:?}");
            }
        }
    }

    #[test]
    fn any_site_or_any_four_of_nine_may_die() {
        let (ticket, _) = quorums([5, 1, 1]);
        assert!((0..3).all(|lost| ticket.is_quorum(|peer| peer.site != lost)));
        let (_, sets) = quorums([3, 3, 3]);
        assert_eq!(sets.iter().filter(|set| set.count_ones() == 5).count(), 126);
    }
}
