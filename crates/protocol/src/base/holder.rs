//! Who holds a subtree, as messages say it.

use crate::{Incarnation, Site};
use search::Code;
use serde::{Deserialize, Serialize};

/// Names one boot of one peer, briefly. A boot restores no claims (rule 7).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Holder {
    pub site: Site,
    tag: [u8; 4],
}

impl Holder {
    pub fn new(site: Site, incarnation: Incarnation) -> Self {
        Self { site, tag: (search::mix(incarnation) as u32).to_le_bytes() }
    }

    pub fn boot(self) -> u32 {
        u32::from_le_bytes(self.tag)
    }
}

/// Leases are sent in order, each code as the end of the one before it, which makes the list a trie.
#[derive(Debug, Serialize, Deserialize)]
pub struct WireLease {
    pub(super) shared: u16,
    pub(super) rest: Code,
    pub(super) holder: Holder,
    pub(super) generation: u32,
    pub(super) steps_left: u8,
}
