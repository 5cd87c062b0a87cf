//! What a run leaves for another process, which may be of a later release.

use protocol::{Found, Lone};
use search::{Contents, Cost, Failure, Instance, Solution, Trie, catching};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// All that another process needs to carry on. It must be kept from damage and mix-ups (rule 7).
#[derive(Clone, Serialize, Deserialize)]
pub struct Checkpoint {
    /// In the format of a peer's records, which every later release reads.
    #[serde(with = "serde_bytes")]
    pub(crate) job: Vec<u8>,
    /// The restored archive must write on from there. If those bytes are lost, so is what this says of them.
    pub proof: Contents,
    /// Release 0.2 saved the solver's word for its bound, so no run takes that up by itself (rule 13).
    #[serde(skip)]
    pub unchecked_bound: Cost,
}

impl Checkpoint {
    /// With no progress.
    pub fn of(found: Found) -> Self {
        Self { job: found.with_draft(None), proof: Contents::default(), unchecked_bound: 0 }
    }

    /// Of this release or any before.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        // The tag of an option, where later releases have a length that is never so small.
        match bytes.first()? {
            0 | 1 => postcard::from_bytes::<Release02>(bytes).ok()?.migrate(),
            _ => postcard::from_bytes(bytes).ok(),
        }
    }

    pub fn found(&self) -> Option<Found> {
        Found::in_checkpoint(&self.job)
    }

    /// Whether this build can carry on from another's: the trees cost the same here, and the plan opens. A plan with
    /// evidence opens only if the checker finds that it adds up for this file.
    pub fn check(&self, instance: &Arc<dyn Instance>) -> Result<(), Failure> {
        if !self.found().is_some_and(|found| found.is_priced_as_in(&**instance)) {
            return Err(Failure("it counted costs in another way".into()));
        }
        catching(|| Lone::new(instance.clone(), 1, 0, None, Some(&self.job)))?.map(drop)
    }
}

/// As release 0.2 wrote it.
#[derive(Deserialize)]
struct Release02 {
    best: Option<Solution>,
    lower_bound: Cost,
    draft: Option<Vec<u8>>,
    plan: Option<Vec<u8>>,
    /// Each one's best solution, the trie of its ledger and that of the archive.
    parts: Vec<(Solution, Vec<u8>, Vec<u8>)>,
    proof_bytes: u64,
    proof_start: u64,
}

impl Release02 {
    fn migrate(self) -> Option<Checkpoint> {
        let (mut ledgers, mut covered) = (Vec::new(), Vec::new());
        for (best, finished, archived) in self.parts {
            ledgers.push((best, Trie::from_bytes(&finished)?));
            covered.push(archived);
        }
        let found = self.best.map(Found::tree).unwrap_or_default();
        Some(Checkpoint {
            job: match self.plan {
                Some(plan) => found.with_plan(plan, ledgers),
                None => found.with_draft(self.draft),
            },
            proof: Contents { written: self.proof_bytes, start: self.proof_start, covered },
            unchecked_bound: self.lower_bound,
        })
    }
}
