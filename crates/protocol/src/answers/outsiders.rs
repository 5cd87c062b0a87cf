//! Who else must be heard before copies of an epoch's disks take over from it.
//!
//! The fleet may have outgrown that epoch since the backup, and no copy can tell. The only trace of the machines that
//! would know is `--join` and the roster. So each of those is asked for its epochs first.

use crate::base::message::{Body, Change};
use crate::base::outbox::Outbox;
use crate::base::tuning::{MOST_MEMBERS, OUTSIDERS_AT_ONCE};
use crate::overlay::Overlay;
use crate::{Identity, Time};
use rand::seq::IteratorRandom;
use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;

#[derive(Default)]
pub struct Outsiders {
    /// The roster forgets the silent, and no timeout stands in for their word (rule 9).
    members: BTreeMap<SocketAddr, Identity>,
    pub heard: Heard,
    next_question: Time,
}

/// The answers that count.
#[derive(Default)]
#[cfg_attr(test, derive(Clone, PartialEq, Eq, Hash))]
pub struct Heard {
    /// The copies that were known when the questions were put.
    copies: BTreeSet<Identity>,
    asked: BTreeSet<SocketAddr>,
    addresses: BTreeSet<SocketAddr>,
    /// Every identity that the disks of those have had. Nobody answers at an address that one has moved from.
    disks: BTreeSet<Identity>,
}

impl Heard {
    /// An answer says nothing of a disk that was restored after it. Returns whether there are any copies.
    pub fn hold_against(&mut self, copies: BTreeSet<Identity>) -> bool {
        let are_any = !copies.is_empty();
        if !copies.is_subset(&self.copies) {
            *self = Self { copies, ..Self::default() };
        }
        are_any
    }

    pub fn ask(&mut self, address: SocketAddr) {
        self.asked.insert(address);
    }

    /// The answer repeats the address that was asked, which need not be the one that its peer goes by.
    pub fn on_answer(&mut self, address: SocketAddr, disk: Vec<Identity>) {
        if self.asked.remove(&address) {
            self.addresses.insert(address);
            self.disks.extend(disk);
        }
    }

    pub fn contains(&self, address: &SocketAddr) -> bool {
        self.addresses.contains(address)
    }
}

impl Outsiders {
    /// Returns one that has yet to answer. Only a peer that `may_seal` sends to the whole roster.
    pub fn ask(
        &mut self,
        own_disk: Vec<Identity>,
        may_seal: bool,
        overlay: &Overlay,
        out: &mut Outbox,
    ) -> Option<String> {
        self.heard.addresses.insert(out.me().address);
        self.heard.disks.extend(own_disk);
        let known = overlay.roster.all().take_while(|_| may_seal);
        let known = known.filter(|member| {
            let is_removed = out.config().removed.contains(&member.process().identity)
                && member.age(out) > out.since(overlay.roster.booted);
            !is_removed && !out.config().retired.contains(&member.peer.site)
        });
        if self.members.len() < MOST_MEMBERS {
            self.members.extend(known.map(|member| (member.peer.address, member.process().identity)));
        }
        self.members.retain(|address, identity| {
            !self.heard.contains(address) && !self.heard.disks.contains(identity)
        });
        let is_silent = |addresses: &[SocketAddr]| {
            addresses.is_empty() || addresses.iter().any(|address| !self.heard.contains(address))
        };
        let seeds = || overlay.seeds.entries.iter().filter(|(_, addresses)| is_silent(addresses));
        let first = seeds()
            .map(|(name, _)| name.clone())
            .chain(self.members.keys().map(SocketAddr::to_string))
            .next()?;
        if out.is_due(self.next_question) {
            self.next_question = out.timer(out.timing.retry());
            let seeds = seeds().flat_map(|(_, addresses)| addresses).filter(|it| !self.heard.contains(it));
            let members = self.members.keys().choose_multiple(&mut out.rng, OUTSIDERS_AT_ONCE);
            for &address in BTreeSet::from_iter(seeds.chain(members)) {
                self.heard.ask(address);
                out.send_to_address(address, &Body::Change(Change::WhoKeeps(address)));
            }
        }
        Some(first)
    }
}
