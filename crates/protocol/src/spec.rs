//! The part of a job that never changes.

use crate::{Digest, Incarnation, JobId, PeerId};
use serde::{Deserialize, Serialize};
use std::time::Duration;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct JobOptions {
    pub name: String,
    /// For the [`Loader`](crate::Loader). The protocol does not read it.
    pub settings: String,
    /// Each step up doubles the job's share of the fleet.
    pub priority: i8,
    pub time_limit: Option<Duration>,
    /// Stop once the bounds are within this many millionths of the best cost.
    pub gap_ppm: Option<u32>,
}

/// Makes a submission unique, and names the job's keepers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ticket {
    pub nonce: u128,
    /// Each with its incarnation at the time. Any later one may have lost its disk.
    pub keepers: Vec<(PeerId, Incarnation)>,
}

/// Names a file or a plan.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct BlobId {
    pub digest: Digest,
    pub length: u32,
}

impl BlobId {
    pub fn of(bytes: &[u8]) -> Self {
        Self { digest: Digest::of(bytes), length: u32::try_from(bytes.len()).unwrap_or(u32::MAX) }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Spec {
    pub ticket: Ticket,
    pub options: JobOptions,
    pub file: BlobId,
}

impl Spec {
    pub fn id(&self) -> JobId {
        Digest::of(&crate::codec::encode(self))
    }
}
