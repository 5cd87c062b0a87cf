//! What peers, jobs and files are called.

use search::mix;
use serde::{Deserialize, Serialize};
use std::fmt;
use std::net::SocketAddr;
use std::str::FromStr;

/// An index into the fleet's configured sites.
pub type Site = u8;

/// Random, and fresh at every boot (rule 7).
pub type Incarnation = u64;

/// A peer's name. It is random and kept on the peer's disk, so it outlives a boot and an address, but not the disk.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Identity(#[serde(with = "postcard::fixint::le")] pub u64);

impl fmt::Debug for Identity {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

/// One boot of one peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Process {
    pub peer: PeerId,
    pub identity: Identity,
    pub incarnation: Incarnation,
}

/// Names the first keepers of a fleet. Only they and their successors may answer for its jobs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Founding(pub u64);

/// Where a peer is for now. Links and other hints go by it, and nothing that must be right.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PeerId {
    pub site: Site,
    pub address: SocketAddr,
}

impl PeerId {
    /// The hash that roles are derived from (rule 10). Smaller ranks come first.
    pub fn rank(self) -> u64 {
        let (high, low) = match self.address.ip() {
            std::net::IpAddr::V4(ip) => (0, ip.to_bits().into()),
            std::net::IpAddr::V6(ip) => ((ip.to_bits() >> 64) as u64, ip.to_bits() as u64),
        };
        mix(mix(mix(high) ^ low) ^ u64::from(self.address.port()))
    }
}

impl fmt::Debug for PeerId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}/{}", self.site, self.address)
    }
}

/// The first 128 bits of a BLAKE3 hash.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Digest(pub [u8; 16]);

/// The digest of a job's [`Spec`](crate::Spec).
pub type JobId = Digest;

impl Digest {
    pub fn of(bytes: &[u8]) -> Self {
        Self::of_hashed(blake3::Hasher::new().update(bytes))
    }

    pub fn of_hashed(hasher: &blake3::Hasher) -> Self {
        let mut digest = [0; 16];
        hasher.finalize_xof().fill(&mut digest);
        Self(digest)
    }

    pub fn short(self) -> u64 {
        u128::from_le_bytes(self.0) as u64
    }
}

impl fmt::Display for Digest {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:032x}", u128::from_be_bytes(self.0))
    }
}

impl fmt::Debug for Digest {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.to_string()[..8])
    }
}

#[derive(Debug, thiserror::Error)]
#[error("an id is 32 hexadecimal digits")]
pub struct BadDigest;

impl FromStr for Digest {
    type Err = BadDigest;

    fn from_str(text: &str) -> Result<Self, BadDigest> {
        let number = u128::from_str_radix(text, 16).ok().filter(|_| text.len() == 32);
        Ok(Self(number.ok_or(BadDigest)?.to_be_bytes()))
    }
}
