//! What a peer keeps on its disk. The disk may be old, torn or empty (rule 7), so the protocol checks
//! everything that it reads back, and the host's store need not.

use crate::base::disk_format::{self, DISK_FORMAT, OLDEST_DISK_FORMAT, READABLE};
use crate::{Bytes, Digest, JobId};
use search::flaws::{Flaw, is_planted};
use serde::Serialize;
use serde::de::DeserializeOwned;
use std::fmt;
use std::str::FromStr;

#[derive(Debug, thiserror::Error)]
#[error(
    "its records are in format {0}, and this release reads formats {OLDEST_DISK_FORMAT} to {DISK_FORMAT}"
)]
pub struct OtherFormat(u8);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Key {
    /// The addresses of other peers.
    Roster,
    /// Present once this disk has held all of the fleet's jobs.
    Filled,
    /// This peer's identity, and the epochs of the keepers.
    Keepers,
    /// That identity again, and those that the disk had before.
    Identities,
    /// The host makes this, empty, when it finds that the disk is a copy. The peer deletes it once it has taken note.
    Copied,
    /// The same for a disk from before 0.5 that may have been restored from hard links, or only backed up so.
    Linked,
    /// Written only to see that the disk works, and never read.
    Pulse,
    /// The spec and the register. Losing this or the file loses what was acknowledged.
    Job(JobId),
    File(JobId),
    /// This and the ledgers can be computed again. They stay until the job is proved or forgotten (rule 11).
    Plan(JobId),
    Ledgers(JobId),
    /// A new plan, until the ledgers name it and it has replaced the old one.
    NextPlan(JobId),
    /// How long a job with a time limit has run. It may have no checkpoint to say so.
    Age(JobId),
    /// A task's output, by the task's name. It can be computed again.
    Block(JobId, Digest),
    /// All of those. It is never written. A read gives their digests, one after the other, and a deletion deletes them all.
    Blocks(JobId),
    /// A piece of a large job's file, until that is whole.
    Piece(JobId, Digest),
    /// All of those, as with blocks.
    Pieces(JobId),
    /// It is never written. A read goes through the job's file, and gives its [`Manifest`](crate::Manifest).
    Manifest(JobId),
    /// Nor is this. A read gives the bytes of that file from an offset, and up to a length.
    Span(JobId, u32, u32),
    /// Nor this. A read gives how many bytes the disk has free for the job's file, as a little-endian `u64`.
    Room(JobId),
}

impl Key {
    pub fn job(self) -> Option<JobId> {
        match self {
            Self::Roster
            | Self::Filled
            | Self::Keepers
            | Self::Identities
            | Self::Copied
            | Self::Linked
            | Self::Pulse => None,
            Self::Job(job)
            | Self::File(job)
            | Self::Plan(job)
            | Self::Ledgers(job)
            | Self::NextPlan(job)
            | Self::Age(job)
            | Self::Block(job, _)
            | Self::Blocks(job)
            | Self::Piece(job, _)
            | Self::Pieces(job)
            | Self::Manifest(job)
            | Self::Room(job)
            | Self::Span(job, ..) => Some(job),
        }
    }

    pub fn is_of_blocks(self) -> bool {
        matches!(self, Self::Block(..) | Self::Blocks(_))
    }

    pub fn is_of_pieces(self) -> bool {
        matches!(self, Self::Piece(..) | Self::Pieces(_) | Self::Span(..) | Self::Room(_))
    }

    /// The key that lists and deletes it with its like, and its name in that list.
    pub fn in_folder(self) -> Option<(Self, Digest)> {
        match self {
            Self::Block(job, digest) => Some((Self::Blocks(job), digest)),
            Self::Piece(job, digest) => Some((Self::Pieces(job), digest)),
            _ => None,
        }
    }

    pub fn is_folder(self) -> bool {
        matches!(self, Self::Blocks(_) | Self::Pieces(_))
    }

    /// The host reads these for [`Peer::boot`](crate::Peer::boot). The others are large, and read on demand.
    pub fn is_read_at_boot(self) -> bool {
        matches!(
            self,
            Self::Roster
                | Self::Filled
                | Self::Keepers
                | Self::Identities
                | Self::Copied
                | Self::Linked
                | Self::Job(_)
        )
    }
}

/// Safe as a path below the data directory.
impl fmt::Display for Key {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Roster => write!(f, "roster"),
            Self::Filled => write!(f, "filled"),
            Self::Keepers => write!(f, "keepers"),
            Self::Identities => write!(f, "identities"),
            Self::Copied => write!(f, "copied"),
            Self::Linked => write!(f, "linked"),
            Self::Pulse => write!(f, "pulse"),
            Self::Job(job) => write!(f, "{job}.job"),
            Self::File(job) => write!(f, "{job}.file"),
            Self::Plan(job) => write!(f, "{job}.plan"),
            Self::Ledgers(job) => write!(f, "{job}.ledgers"),
            Self::Age(job) => write!(f, "{job}.age"),
            Self::NextPlan(job) => write!(f, "{job}.next-plan"),
            Self::Blocks(job) => write!(f, "{job}.blocks"),
            Self::Block(job, digest) => write!(f, "{}/{digest}", Self::Blocks(*job)),
            Self::Pieces(job) => write!(f, "{job}.pieces"),
            Self::Piece(job, digest) => write!(f, "{}/{digest}", Self::Pieces(*job)),
            Self::Manifest(job) | Self::Span(job, ..) | Self::Room(job) => Self::File(*job).fmt(f),
        }
    }
}

impl FromStr for Key {
    type Err = ();

    fn from_str(name: &str) -> Result<Self, ()> {
        let own = [
            Self::Roster,
            Self::Filled,
            Self::Keepers,
            Self::Identities,
            Self::Copied,
            Self::Linked,
            Self::Pulse,
        ];
        let of_a_job = [Self::Job, Self::File, Self::Plan, Self::Ledgers, Self::Age, Self::NextPlan];
        let job = name.split_once('.').and_then(|(job, _)| job.parse().ok());
        let mut keys = job.into_iter().flat_map(|job| of_a_job.map(|key| key(job))).chain(own);
        keys.find(|key| key.to_string() == name).ok_or(())
    }
}

/// Adds the format and a checksum. Files and plans need neither, since they are named by their digests.
pub(crate) fn seal(value: &impl Serialize) -> Bytes {
    let mut bytes = disk_format::encode(value);
    bytes.extend(Digest::of(&bytes).0);
    bytes.into()
}

pub(crate) fn unseal<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    disk_format::decode(open(bytes)?)
}

/// Tells a distant release's record from a damaged one. A host must not boot from it, or the peer would drop its jobs.
pub fn check_format(record: &[u8]) -> Result<(), OtherFormat> {
    match open(record) {
        Some(&[format, ..]) if !READABLE.contains(&format) => Err(OtherFormat(format)),
        _ => Ok(()),
    }
}

pub fn is_intact(record: &[u8]) -> bool {
    open(record).is_some()
}

/// What comes before the checksum, if the record is intact.
fn open(bytes: &[u8]) -> Option<&[u8]> {
    let (body, checksum) = bytes.split_last_chunk()?;
    (Digest::of(body).0 == *checksum || is_planted(Flaw::NoChecksum)).then_some(body)
}
