//! Everything that peers say to each other. Any message may be lost, repeated or late.

mod catalog;
mod comparison;
mod keepers;
mod ledgers;
mod membership;
mod patches;
mod tasks;
mod work;

pub use catalog::*;
pub use comparison::*;
pub use keepers::*;
pub use ledgers::*;
pub use membership::*;
pub use patches::*;
pub use tasks::*;
pub use work::*;

use crate::base::snapshot::Snapshot;
use crate::base::verdict::{Mark, Verdict};
use crate::{BlobId, Identity, JobId, Lane, PeerId, Topic};
use search::Solution;
use search::tasks::Name;
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::sync::Arc;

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
    WantSummary(JobId),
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
    /// With the plan that the asker keeps, and the tasks whose outputs it has for that.
    WantKept(JobId, Option<(BlobId, BTreeSet<Name>)>),

    // The register.
    Verdict(JobId, Verdict),
    WantVerdict(JobId),
    /// The same, once it has a tree that a poll has named. Only a poll may bring a search's tree into the register.
    WantTree(JobId, Mark),
    Keep(Box<Keep>),
    Vote(Box<Vote>),
    /// A poll has ended with a new tree of a running job.
    Acknowledged(JobId, Mark),
    Change(Change),

    // Stealing.
    Steal(Steal),
    Gift(Gift),
    NothingToGive,
    CancelSteal,
    /// Asks for fresh claims on these jobs, and their ledgers.
    RollCall(Vec<JobId>),
    Setbacks(SetbackReport),

    // Catching up.
    Comparison(Box<Comparison>),
    Differences(Box<Differences>),
    /// To a seed, with the address that it is sent to. Only a peer whose disk was never filled answers.
    IsDiskEmpty(SocketAddr),
    DiskIsEmpty(SocketAddr),

    /// From a gateway to the keepers.
    SetAside(Proposal),
    /// From a keeper that sees it so too.
    Agreed(Proposal, Identity),
    Tasks(JobId, Tasks),

    Canvass(Question),
    Canvassed(Box<Page>),

    Placed(Box<Placed>),
    Taken(Taken),

    WantPatch(WantPatch),
    Patched(Box<Patched>),
}

impl Body {
    pub fn verdict(&self) -> Option<&Verdict> {
        match self {
            Self::Verdict(_, verdict) => Some(verdict),
            Self::Keep(keep) => keep.verdict.as_ref(),
            Self::Vote(vote) => vote.verdict.as_ref(),
            _ => None,
        }
    }

    /// The one job that the message is about, which the receiver must already know.
    pub fn job(&self) -> Option<JobId> {
        match self {
            Self::Vote(vote) => Some(vote.job),
            Self::WantPatch(WantPatch { job, .. }) => Some(*job),
            Self::Patched(patched) => Some(patched.job),
            Self::Solution(id, _) | Self::WantSolution(id) => Some(id.job),
            Self::Kept(job, _) | Self::WantKept(job, _) => Some(*job),
            Self::Verdict(job, _)
            | Self::WantVerdict(job)
            | Self::WantTree(job, _)
            | Self::Acknowledged(job, _) => Some(*job),
            _ => None,
        }
    }

    /// Whether it is small, and goes to a peer that the sender seldom talks to.
    pub fn is_occasional(&self) -> bool {
        matches!(
            self,
            Self::Steal(_)
                | Self::Gift(_)
                | Self::NothingToGive
                | Self::Placed(_)
                | Self::Taken(_)
                | Self::Tasks(_, Tasks::Offer { .. })
                | Self::Keep(_)
                | Self::Vote(_)
                | Self::SetAside(_)
                | Self::Agreed(..)
                | Self::Canvass(Question { charge: None, .. })
        ) || matches!(self, Self::Canvassed(page) if !page.is_for_handover)
    }

    pub fn topic(&self) -> Option<Topic> {
        match *self {
            Self::Solution(PartId { job, part, .. }, _) => Some(Topic::Solution { job, part }),
            Self::Verdict(job, _) => Some(Topic::Verdict(job)),
            _ => None,
        }
    }

    pub fn lane(&self) -> Lane {
        match self {
            Self::Forward(parcel) => parcel.lane,
            Self::Chunk { .. } | Self::Kept(..) => Lane::Bulk,
            Self::Tasks(_, message) => message.lane(),
            Self::Vote(vote) if vote.verdict.is_some() => Lane::Gossip,
            Self::Keep(keep) if keep.verdict.is_some() => Lane::Gossip,
            Self::Canvassed(page) if page.is_long() => Lane::Bulk,
            Self::Canvass(question) if question.is_long() => Lane::Bulk,
            Self::Gossip(_) | Self::Patched(_) => Lane::Gossip,
            _ => Lane::Urgent,
        }
    }
}
