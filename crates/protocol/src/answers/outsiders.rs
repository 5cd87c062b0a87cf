//! Who else must be heard before copies of an epoch's disks take over from it.
//!
//! The fleet may have outgrown that epoch since the backup, and no copy can tell. The only trace of the machines that
//! would know is `--join`, and for a sole keeper its roster. So each of those is asked for its epochs first.

use crate::base::epochs::Epochs;
use crate::base::message::{Body, Change};
use crate::base::outbox::Outbox;
use crate::overlay::Overlay;
use crate::{PeerId, Time};
use std::collections::BTreeSet;
use std::net::SocketAddr;

#[derive(Default)]
pub struct Outsiders {
    asked: BTreeSet<SocketAddr>,
    heard: BTreeSet<SocketAddr>,
    next_question: Time,
}

impl Outsiders {
    /// The answer repeats the address that was asked, which need not be the one that its peer goes by.
    pub fn on_answer(&mut self, address: SocketAddr) {
        self.heard.extend(self.asked.take(&address));
    }

    /// Returns one that has yet to answer.
    pub fn ask(&mut self, epochs: &Epochs, overlay: &Overlay, out: &mut Outbox) -> Option<String> {
        // A larger fleet's roster keeps the addresses that it has moved from, and those would never answer.
        let is_sole = epochs.installed().any(|epoch| epoch.keepers().len() == 1);
        let members = overlay.roster.all().take_while(|_| is_sole).map(|member| member.peer);
        let members = members.map(|PeerId { address, .. }| (address.to_string(), vec![address]));
        let mut silent = Vec::from_iter(overlay.seeds.entries.clone().into_iter().chain(members));
        self.heard.insert(out.me().address);
        silent.retain(|(_, addresses)| {
            addresses.is_empty() || addresses.iter().any(|address| !self.heard.contains(address))
        });
        if !silent.is_empty() && out.is_due(self.next_question) {
            self.next_question = out.timer(out.timing.retry());
            self.asked = silent.iter().flat_map(|(_, addresses)| addresses).copied().collect();
            for &address in self.asked.difference(&self.heard) {
                out.send_to_address(address, &Body::Change(Change::WhoKeeps(address)));
            }
        }
        silent.into_iter().next().map(|(name, _)| name)
    }
}
