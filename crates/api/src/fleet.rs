//! One peer's view of the fleet, some seconds old.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Fleet {
    /// The advertised address of the peer whose view this is.
    pub peer: String,
    pub site: String,
    /// Every configured site, even one with no peers.
    pub sites: Vec<Site>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Site {
    pub name: String,
    pub peers: Vec<Member>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Member {
    pub address: String,
    pub alive: bool,
    pub threads: u16,
    pub busy: u16,
}

impl Site {
    pub fn alive(&self) -> impl Iterator<Item = &Member> {
        self.peers.iter().filter(|peer| peer.alive)
    }
}
