//! Tells a new fleet from a few wiped peers that have lost touch with an old one.
//!
//! Their disks look alike. The only trace of the others is the list of peers to join by, so a fleet is new once
//! every entry of that list has said that its disk is empty too.

use crate::Time;
use crate::base::message::Body;
use crate::base::outbox::Outbox;
use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;

#[derive(Default)]
pub struct Seeds {
    /// Each entry, with the addresses that it has now.
    pub entries: BTreeMap<String, Vec<SocketAddr>>,
    empty: BTreeSet<SocketAddr>,
    /// When each was last known to live, though nothing of it reached the protocol.
    unheeded: BTreeMap<SocketAddr, Time>,
    /// The same of any peer, whether it is an entry or not.
    last_unheeded: Option<Time>,
    /// This peer, or one that it has met, was once ready. So it knows the fleet, whatever has become of the seeds.
    pub are_moot: bool,
    next_question: Time,
}

impl Seeds {
    pub fn new(join: &[SocketAddr]) -> Self {
        let entries = join.iter().map(|&address| (address.to_string(), vec![address])).collect();
        Self { entries, ..Self::default() }
    }

    pub fn on_resolved(&mut self, name: String, addresses: Vec<SocketAddr>) {
        self.entries.insert(name, addresses);
    }

    /// The answer repeats the address that was asked, which need not be the one that its peer goes by.
    pub fn on_empty(&mut self, address: SocketAddr) {
        self.empty.extend(self.has(address).then_some(address));
    }

    pub fn on_unheeded(&mut self, address: SocketAddr, out: &Outbox) {
        self.unheeded.extend(self.has(address).then_some((address, out.now())));
        self.last_unheeded = Some(out.now());
    }

    pub fn is_anybody_unheeded(&self, out: &Outbox) -> bool {
        self.last_unheeded.is_some_and(|time| out.since(time) < out.timing.silence())
    }

    /// Such an entry is silent, but not dead.
    pub(super) fn is_unheeded(&self, name: &str, out: &Outbox) -> bool {
        let mut times = self.entries[name].iter().filter_map(|address| self.unheeded.get(address));
        times.any(|&time| out.since(time) < out.timing.grace())
    }

    fn has(&self, address: SocketAddr) -> bool {
        self.entries.values().any(|addresses| addresses.contains(&address))
    }

    /// An entry that has not said so.
    pub fn in_doubt(&self) -> Option<&str> {
        self.unanswered().next().map(|(name, _)| name.as_str())
    }

    pub fn ask(&mut self, out: &mut Outbox) {
        if out.now() < self.next_question {
            return;
        }
        self.next_question = out.now() + out.timing.retry();
        self.on_empty(out.me().address);
        for &address in self.unanswered().flat_map(|(_, addresses)| addresses) {
            out.send_to_address(address, &Body::IsDiskEmpty(address));
        }
    }

    pub(super) fn unanswered(&self) -> impl Iterator<Item = (&String, &Vec<SocketAddr>)> {
        self.entries.iter().filter(|(_, addresses)| !addresses.iter().any(|one| self.empty.contains(one)))
    }
}
