//! Ledgers and claims as they travel.

use crate::base::holder::WireLease;
use crate::base::trie_bytes::TrieBytes;
use crate::base::tuning::CLAIM_BYTES;
use crate::{Digest, JobId};
use search::outlook::{Forecast, Share};
use search::{Cost, Ledger, Trie};
use serde::{Deserialize, Serialize};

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
    pub presolve_claims: Vec<WireLease>,
    pub parts: Vec<PartGossip>,
    pub forecast: Option<Forecast>,
    pub share: Share,
    /// On the whole job, apart from these ledgers.
    pub bound: Cost,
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
    /// The answer to that, or one site's news for the others.
    Excerpt,
    /// To leaves: the parts' roots, and a sample of the claims.
    Sample(Totals),
}

impl Scope {
    pub fn is_from_below(self) -> bool {
        matches!(self, Self::News | Self::Paths)
    }
}

impl JobGossip {
    /// Roughly, in bytes.
    pub fn size(&self) -> usize {
        let parts = self.parts.iter().map(|part| part.trie.len() + CLAIM_BYTES * part.claims.len());
        parts.sum::<usize>() + CLAIM_BYTES * self.presolve_claims.len()
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub struct PartGossip {
    pub part: u32,
    /// What the sender prunes with. The trie means nothing to a peer with a higher cutoff (rule 2).
    pub cutoff: Cost,
    pub trie: TrieBytes,
    pub claims: Vec<WireLease>,
}

impl PartGossip {
    /// `trie` is some of the ledger's.
    pub fn new(part: u32, ledger: &Ledger, trie: &Trie, claims: Vec<WireLease>) -> Self {
        Self { part, cutoff: ledger.cutoff(), trie: trie.into(), claims }
    }
}

/// How a job stands, as a peer with the whole ledger sees it.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Totals {
    pub lower_bound: Cost,
    pub nodes: u64,
    pub holders: u32,
    /// In hundredths, of those that the job gets. 0 if no other job is running.
    pub threads: u32,
    /// In hundredths too, of the logarithm of its part of any machine that it shares.
    pub pull: i16,
}

impl Totals {
    pub fn pull(self) -> f64 {
        f64::from(self.pull) / 100.0
    }

    pub fn threads(self) -> f64 {
        f64::from(self.threads) / 100.0
    }
}
