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
    /// A fleet has none until its first job.
    pub keepers: Option<Keepers>,
}

/// The peers that store answers before any client is shown them.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Keepers {
    /// It grows with each change of keepers.
    pub epoch: u64,
    /// How often an operator has had to recover the fleet.
    pub recoveries: u32,
    pub addresses: Vec<String>,
    /// A later epoch has been proposed.
    pub changing: bool,
    /// Whether enough of them look alive.
    pub quorum: bool,
    /// How many more may die at once, whichever they are. Keepers that are still copying jobs do not count. Null without a quorum.
    #[serde(default)]
    pub margin: Option<usize>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Recovery {
    /// False if a quorum answered, so that nothing was changed.
    pub was_needed: bool,
    pub keepers: Option<Keepers>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Site {
    pub name: String,
    pub peers: Vec<Member>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Member {
    /// It stays with the peer's disk, whatever the address.
    pub identity: String,
    pub address: String,
    /// The same host, with the port of its API. Null if that is not known yet, or the machine may be revoked.
    #[serde(default)]
    pub api: Option<String>,
    pub alive: bool,
    pub threads: u16,
    pub busy: u16,
    /// The version that the whole fleet speaks.
    pub protocol: u8,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct MachineList {
    pub peers: Vec<Machine>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Machine {
    /// That of its credential, as `machine revoke` takes it. With the shared one it is the identity.
    pub name: String,
    pub identity: String,
    pub site: String,
    pub address: String,
    pub api: Option<String>,
    /// Its release. Null before 0.3.
    pub version: Option<String>,
    pub protocol: u8,
    pub health: Health,
    /// It is alive, and has yet to copy or check some of the fleet's jobs.
    #[serde(default)]
    pub catching_up: bool,
    /// Since its last sign of life. News of a distant peer takes some seconds.
    pub silent_seconds: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Health {
    Well,
    /// Its disk is full, fails or hangs.
    CannotStore,
    /// It is heard, but does not answer at its address.
    Unreachable,
    /// Or cut off from this peer.
    Dead,
}

impl std::fmt::Display for Health {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.serialize(formatter)
    }
}

impl Site {
    pub fn alive(&self) -> impl Iterator<Item = &Member> {
        self.peers.iter().filter(|peer| peer.alive)
    }
}
