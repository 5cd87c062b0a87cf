//! Polls of the keepers, and changes of who they are.

use crate::base::epochs::Epochs;
use crate::base::tuning::PAGE_MARKS;
use crate::base::verdict::{Mark, Verdict};
use crate::{Identity, Incarnation, JobId, PeerId, Spec};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// Reads a copy of a job's register, and writes to it if `verdict` is set.
#[derive(Debug, Serialize, Deserialize)]
pub struct Keep {
    pub spec: Spec,
    pub has_file: bool,
    pub round: u64,
    /// The digest of the sender's epochs.
    pub epochs: u64,
    /// The sender wants to hear when this is stored.
    pub mark: Mark,
    /// Whether it also wants any verdict that the mark does not cover.
    pub read: bool,
    pub verdict: Option<Verdict>,
}

#[derive(Debug, Serialize, Deserialize)]
#[cfg_attr(test, derive(Clone, PartialEq, Eq, Hash))]
pub struct Vote {
    pub job: JobId,
    pub round: u64,
    /// Left out if the vote must not count towards a quorum.
    pub incarnation: Option<Incarnation>,
    /// Set if the voter's differ from the asker's.
    pub epochs: Option<Epochs>,
    /// Set if the voter was read, and knows more than the asker.
    pub verdict: Option<Verdict>,
    /// What the voter has synced to its disk, along with the job's file.
    pub stored: Option<Mark>,
}

/// What peers say to each other about who the keepers are.
#[derive(Debug, Serialize, Deserialize)]
pub enum Change {
    Epochs(Epochs),
    Ping(Ping),
    Pong(Pong),
    Survey(Survey),
    Page(Page),
}

/// A probe of the failure detector. It goes mostly to keepers, and so carries news of them.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Ping {
    /// The digest of the sender's epochs.
    pub epochs: u64,
    /// Enough keepers answered the sender's last round for it to make a change.
    pub has_quorum: bool,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Pong {
    pub identity: Identity,
    pub incarnation: Incarnation,
    /// Its disk completes writes.
    pub is_able: bool,
    /// The first peer that has lately pinged it with a quorum. The others leave changes to that one.
    pub leader: Option<PeerId>,
    /// Set if the digests differ.
    pub epochs: Option<Epochs>,
}

/// A set of buckets, one bit each.
pub type Buckets = u64;

/// Asks a peer to sync these epochs to its disk, and only then to say what else is there.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Survey {
    pub round: u64,
    pub epochs: Epochs,
    pub buckets: Buckets,
    /// Whether to list those that differ, or only to say which do not.
    pub lists: bool,
    /// The asker's own, for each bucket that is not empty.
    pub digests: BTreeMap<u8, u64>,
    /// Verdicts of running jobs that the peer lacks, each with a holder. The catalog brings it all others.
    pub fetch: Vec<(JobId, Mark, PeerId)>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Page {
    pub round: u64,
    pub identity: Identity,
    pub incarnation: Incarnation,
    /// Set if the peer knows more of them than the asker did.
    pub epochs: Option<Epochs>,
    /// The buckets that are just as the asker's.
    pub same: Buckets,
    /// Those that are not, and which `marks` lists in full.
    pub listed: Buckets,
    pub marks: Vec<(JobId, Mark)>,
}

impl Page {
    /// Whether it would hold up more urgent messages.
    pub fn is_long(&self) -> bool {
        self.marks.len() > PAGE_MARKS / 8
    }
}
