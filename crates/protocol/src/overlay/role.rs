//! Who attaches to whom. It follows from each site's order alone, by memory and rank (rule 10).
//!
//! In each site the first two peers are gateways, the next few are relays, and the rest are leaves.
//! A peer attaches to two peers of the level above, and a gateway to its counterpart in each other site.

use crate::PeerId;
use crate::base::message::Attachment;
use crate::base::tuning::{FLAT_SITE, GATEWAYS};
use search::mix;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Role {
    /// A peer that knows of no other is its own.
    #[default]
    Gateway,
    Relay,
    Leaf,
}

impl Role {
    pub fn at(place: usize, site_size: usize) -> Self {
        if place < GATEWAYS {
            Self::Gateway
        } else if place < GATEWAYS + relay_count(site_size) {
            Self::Relay
        } else {
            Self::Leaf
        }
    }
}

fn relay_count(site_size: usize) -> usize {
    if site_size <= FLAT_SITE { site_size } else { site_size.isqrt() }
}

/// The links that `me` should ask for. `sites` are in order of rank, and `me` has this `place` in its own.
pub fn wanted_links(me: PeerId, place: usize, sites: &[Vec<PeerId>]) -> Vec<(PeerId, Attachment)> {
    let home = &sites[usize::from(me.site)];
    let role = Role::at(place, home.len());
    let parents = if role == Role::Leaf {
        let mut relays = home[GATEWAYS..GATEWAYS + relay_count(home.len())].to_vec();
        relays.sort_by_key(|relay| mix(relay.rank() ^ me.rank()));
        relays
    } else {
        home[..place.min(GATEWAYS)].to_vec()
    };
    let mut links: Vec<_> = parents.into_iter().zip([Attachment::Primary, Attachment::Backup]).collect();
    if role == Role::Gateway {
        let attachment = if place == 0 { Attachment::Primary } else { Attachment::Backup };
        let counterparts = sites.iter().filter_map(|site| site.get(place).or(site.first()));
        links.extend(counterparts.filter(|peer| peer.site != me.site).map(|&peer| (peer, attachment)));
    }
    links
}
