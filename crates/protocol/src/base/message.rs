//! Everything that peers say to each other. Any message may be lost, repeated or late.

use crate::answers::{Change, Epochs};
use crate::base::verdict::{Mark, Verdict};
use crate::overlay::{Attachment, RosterEntry};
use crate::schedule::{SetbackReport, Subtree, WireLease};
use crate::spread::catch_up::{Comparison, Differences};
use crate::spread::{Catalog, Outlook};
use crate::truth::{KeptOffer, Outgrown, PlanOffer, Snapshot};
use crate::{BlobId, Digest, Incarnation, JobId, Lane, PeerId, Spec};
use search::{Cost, Solution};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

#[derive(Debug, Serialize, Deserialize)]
pub struct Envelope<B = Body> {
    pub from: PeerId,
    pub body: B,
}

/// An [`Envelope`] on its way through the gateways, to some peers of one site.
#[derive(Debug, Serialize, Deserialize)]
pub struct Parcel {
    pub to: Vec<PeerId>,
    pub lane: Lane,
    pub message: ByteBuf,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Body {
    // Who is alive, and which jobs exist.
    Beat(Beat),
    Forward(Parcel),
    Summaries(Vec<Summary>),
    WantChunk {
        job: JobId,
        blob: BlobId,
        index: u32,
    },
    Chunk {
        job: JobId,
        blob: BlobId,
        index: u32,
        bytes: ByteBuf,
    },

    // The ledger.
    Solution(PartId, Arc<Solution>),
    WantSolution(PartId),
    Gossip(Vec<JobGossip>),
    /// A stopped job's ledgers.
    Kept(JobId, Snapshot),
    WantKept(JobId),

    // The register.
    Verdict(JobId, Verdict),
    WantVerdict(JobId),
    Keep(Box<Keep>),
    Vote(Vote),
    Change(Change),

    // Stealing.
    Steal(Steal),
    Gift(Gift),
    NothingToGive,
    NoLongerHungry,
    /// Asks for fresh claims on these jobs, and their ledgers.
    RollCall(Vec<JobId>),
    Setbacks(SetbackReport),

    // Catching up.
    Comparison(Box<Comparison>),
    Differences(Box<Differences>),
    /// To a seed, with the address that it is sent to. Only a peer whose disk was never filled answers.
    IsDiskEmpty(SocketAddr),
    DiskIsEmpty(SocketAddr),
}

impl Body {
    /// The one job that the message is about, which the receiver must already know.
    pub fn job(&self) -> Option<JobId> {
        match self {
            Self::WantChunk { job, .. } | Self::Chunk { job, .. } | Self::Vote(Vote { job, .. }) => {
                Some(*job)
            }
            Self::Solution(id, _) | Self::WantSolution(id) => Some(id.job),
            Self::Kept(job, _) | Self::WantKept(job) => Some(*job),
            Self::Verdict(job, _) | Self::WantVerdict(job) => Some(*job),
            _ => None,
        }
    }

    /// Whether it is small, and goes to a peer that the sender seldom talks to.
    pub fn is_occasional(&self) -> bool {
        matches!(self, Self::Steal(_) | Self::Gift(_) | Self::NothingToGive | Self::Keep(_) | Self::Vote(_))
    }

    pub fn lane(&self) -> Lane {
        match self {
            Self::Forward(parcel) => parcel.lane,
            Self::Chunk { .. } | Self::Kept(..) | Self::Vote(Vote { verdict: Some(_), .. }) => Lane::Bulk,
            Self::Keep(keep) if keep.verdict.is_some() => Lane::Bulk,
            Self::Change(Change::Page(page)) if page.is_long() => Lane::Bulk,
            Self::Gossip(_) => Lane::Gossip,
            _ => Lane::Urgent,
        }
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Beat {
    pub attachment: Attachment,
    /// The sender has only just chosen this link, though the receiver may remember it from before.
    pub is_greeting: bool,
    /// A leaf has no use for whole ledgers.
    pub is_leaf: bool,
    pub members: Vec<RosterEntry>,
    pub digests: Digests,
}

/// Of what neighbours should hold alike. Every beat carries them, so that lost news is repaired for ever.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Digests {
    pub catalog: Catalog,
    #[serde(with = "postcard::fixint::le")]
    pub epochs: u64,
}

/// What the sender has of a job, so that the receiver can ask for what it lacks.
#[derive(Debug, Serialize, Deserialize)]
pub struct Summary {
    pub job: JobId,
    /// Left out once the receiver should have it.
    pub spec: Option<Spec>,
    pub elapsed: Duration,
    pub has_file: bool,
    pub plan: Option<PlanOffer>,
    /// Its progress, if it has stopped unproved.
    pub kept: Option<KeptOffer>,
    pub outgrown: Outgrown,
    /// The sender's verdict, once the job has ended.
    pub ended: Option<Mark>,
    /// Whether that verdict is final and acknowledged.
    pub settled: bool,
}

/// Ledgers of different plans never merge (rule 3), so every fact names its plan.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct PartId {
    pub job: JobId,
    pub plan: Digest,
    pub part: u32,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct JobGossip {
    pub job: JobId,
    pub plan: Option<Digest>,
    pub scope: Scope,
    /// A task has ended, and it may have been the last.
    pub hurry: bool,
    pub presolve_bound: Cost,
    pub presolve_claims: Vec<WireLease>,
    pub parts: Vec<PartGossip>,
}

/// How much of its ledgers and claims the sender has put in.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Scope {
    /// Upwards: what the parents have yet to be told.
    News,
    /// Downwards or abroad: all of them.
    Whole,
    /// From a leaf: its few paths, and its claims.
    Paths,
    /// The answer to that.
    Excerpt,
    /// To leaves: the parts' roots, and a sample of the claims.
    Sample(Outlook),
}

#[derive(Debug, Serialize, Deserialize)]
pub struct PartGossip {
    pub part: u32,
    /// The cost of the sender's solution. The trie means nothing without one as good (rule 2).
    pub cutoff: Cost,
    pub trie: ByteBuf,
    pub claims: Vec<WireLease>,
}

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

#[derive(Debug, Serialize, Deserialize)]
pub struct Steal {
    /// The jobs that the thief can work on, each with its plan if it has one.
    pub ready: Vec<(JobId, Option<Digest>)>,
    /// Only a node that has been open for this long is wanted. Its age is the best guess at its size.
    pub min_age: Duration,
    /// A lifeline is remembered for a few beats, even by a peer with nothing to give.
    pub lifeline: bool,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Gift {
    pub job: JobId,
    pub plan: Option<Digest>,
    /// Each with the generation of its claim.
    pub subtrees: Vec<(Subtree, u32)>,
}
