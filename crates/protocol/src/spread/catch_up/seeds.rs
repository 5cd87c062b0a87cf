//! Tells a new fleet from a few wiped peers that have lost touch with an old one.
//!
//! Their disks look alike. The only trace of the others is the list of peers to join by, so a fleet is new once
//! every entry of that list has said that its disk is empty too.

use crate::base::message::Body;
use crate::base::outbox::Outbox;
use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;

pub struct Seeds {
    /// Each entry, with the addresses that it has now.
    entries: BTreeMap<String, Vec<SocketAddr>>,
    empty: BTreeSet<SocketAddr>,
}

impl Seeds {
    pub fn new(join: &[SocketAddr]) -> Self {
        let entries = join.iter().map(|&address| (address.to_string(), vec![address])).collect();
        Self { entries, empty: BTreeSet::new() }
    }

    pub fn on_resolved(&mut self, name: String, addresses: Vec<SocketAddr>) {
        self.entries.insert(name, addresses);
    }

    /// The answer repeats the address that was asked, which need not be the one that its peer goes by.
    pub fn on_empty(&mut self, address: SocketAddr) {
        if self.entries.values().any(|addresses| addresses.contains(&address)) {
            self.empty.insert(address);
        }
    }

    /// An entry that has not said so.
    pub fn in_doubt(&self) -> Option<&str> {
        self.unanswered().next().map(|(name, _)| name.as_str())
    }

    pub fn ask(&mut self, out: &mut Outbox) {
        self.on_empty(out.me().address);
        for &address in self.unanswered().flat_map(|(_, addresses)| addresses) {
            out.send_to_address(address, &Body::IsDiskEmpty(address));
        }
    }

    fn unanswered(&self) -> impl Iterator<Item = (&String, &Vec<SocketAddr>)> {
        self.entries.iter().filter(|(_, addresses)| !addresses.iter().any(|one| self.empty.contains(one)))
    }
}
