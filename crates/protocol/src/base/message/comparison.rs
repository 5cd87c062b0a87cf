//! What two peers ask and answer to find where their catalogs differ.

use super::Summary;
use crate::base::snapshot::PlanOffer;
use crate::base::tuning::SKETCH_PARTS;
use crate::{Digest, Incarnation, JobId};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

#[derive(Debug, Serialize, Deserialize)]
pub struct Comparison {
    pub round: u32,
    pub span: Span,
    pub sketch: Sketch,
    pub wants_reach: bool,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Differences {
    pub round: u32,
    pub source: Source,
    pub is_refilling: bool,
    /// The parts of the span to look into, one bit each.
    pub parts: u16,
    pub summaries: Vec<Summary>,
    /// The first job that did not fit.
    pub more: Option<JobId>,
    pub reach: Vec<(JobId, Reach)>,
    /// The jobs of which it may hold a search that it cannot offer yet.
    pub withheld: BTreeSet<JobId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Source {
    pub incarnation: Incarnation,
    pub completeness: Completeness,
}

/// What it proves to hold all that a peer holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Completeness {
    /// Nothing: its disk has never held all of the fleet's jobs.
    Empty,
    /// It did once, or has copied a peer that did. But it may have missed some since, or be a leaf.
    Filled,
    /// It has caught up since its boot.
    CaughtUp,
}

/// How far one peer's copy of a search has got.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Reach {
    pub plan: PlanOffer,
    pub nodes: u64,
    /// In a search with a gap, those that earlier jobs finished exactly. Gossip makes them worth only the gap.
    pub exact_nodes: u64,
}

impl Reach {
    pub fn min(self, other: Self) -> Self {
        match self.plan.id == other.plan.id {
            true => Self {
                nodes: self.nodes.min(other.nodes),
                exact_nodes: self.exact_nodes.min(other.exact_nodes),
                ..self
            },
            false => std::cmp::min_by_key(self, other, |reach| reach.plan),
        }
    }
}

/// The digest of one job's summary or verdict, or the exclusive or of several.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Fingerprint([u8; 8]);

impl From<u64> for Fingerprint {
    fn from(number: u64) -> Self {
        Self(number.to_le_bytes())
    }
}

impl From<Fingerprint> for u64 {
    fn from(fingerprint: Fingerprint) -> Self {
        Self::from_le_bytes(fingerprint.0)
    }
}

impl Fingerprint {
    pub fn of(bytes: &[u8]) -> Self {
        let digest = Digest::of(bytes);
        Self(std::array::from_fn(|index| digest.0[index]))
    }

    pub fn toggle(self, other: Self) -> Self {
        Self(std::array::from_fn(|index| self.0[index] ^ other.0[index]))
    }
}

/// The ids from `first` to `last`, both included.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Span {
    pub first: JobId,
    pub last: JobId,
}

impl Span {
    pub const ALL: Self = Self { first: Digest([0; 16]), last: Digest([u8::MAX; 16]) };

    /// What is left of the span from this job on.
    pub fn from(self, job: JobId) -> Self {
        Self { first: self.first.max(job), ..self }
    }

    /// The parts whose bits are set.
    pub fn parts(self, bits: u16) -> impl DoubleEndedIterator<Item = Self> {
        (0..SKETCH_PARTS).filter(move |index| bits >> index & 1 == 1).map(move |index| self.part(index))
    }

    pub fn part(self, index: usize) -> Self {
        let [first, last] = [self.first, self.last].map(|id| u128::from_be_bytes(id.0));
        let width = last.saturating_sub(first) / SKETCH_PARTS as u128;
        let start = first + width * index as u128;
        let end = if index == SKETCH_PARTS - 1 { last } else { (start + width).saturating_sub(1) };
        Self { first: Digest(start.to_be_bytes()), last: Digest(end.to_be_bytes()) }
    }
}

/// What one peer has in a span.
#[derive(Debug, Serialize, Deserialize)]
pub enum Sketch {
    Jobs(Vec<Fingerprint>),
    Parts([Fingerprint; SKETCH_PARTS]),
}
