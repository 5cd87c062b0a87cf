//! All that another process needs to carry on with a [`Run`]. Where it is kept is the caller's business.

use super::pool::Pool;
use super::presolving::Saved;
use super::{Early, Run, Searching, lock};
use crate::{Context, Cost, Failure, Ledger, Solution, Trie};
use serde::{Deserialize, Serialize};
use std::sync::{Arc, Mutex};

/// It holds only for the instance, the settings and the solver that made it. Solutions are checked again,
/// but the plan and the finished codes are believed, so it must be kept from damage and mix-ups (rule 7).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Checkpoint {
    best: Option<Solution>,
    lower_bound: Cost,
    presolved: Saved,
    /// Ledgers never travel without their plan (rule 3). Until presolve is done there are neither.
    #[serde(with = "serde_bytes")]
    plan: Option<Vec<u8>>,
    parts: Vec<SavedPart>,
    proof_bytes: u64,
    /// Where the plan's fragments begin among those.
    proof_start: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct SavedPart {
    best: Solution,
    /// Two tries: the ledger's, and the archive's.
    finished: Vec<u8>,
    covered: Vec<u8>,
}

impl Checkpoint {
    /// It relies on so many of the bytes that the archive wrote. The restored archive must write on from there.
    pub fn proof_bytes(&self) -> u64 {
        self.proof_bytes
    }

    /// For when those bytes are lost. What they proved will be searched again.
    pub fn forget_proof(&mut self) {
        (self.proof_bytes, self.proof_start) = (0, 0);
        self.parts.iter_mut().for_each(|part| part.covered = Trie::default().to_bytes());
    }
}

impl Run<'_> {
    /// May be called at any moment, and holds up no search.
    pub fn checkpoint(&self) -> Checkpoint {
        let lower_bound = self.progress().lower_bound;
        let Early { best, .. } = lock(&self.early).clone();
        let presolved = lock(&self.presolved).clone();
        let best = best.map(Arc::unwrap_or_clone);
        let mut checkpoint = Checkpoint {
            best,
            lower_bound,
            presolved: presolved.into_saved(),
            plan: None,
            parts: Vec::new(),
            proof_bytes: 0,
            proof_start: 0,
        };
        // It is held, so that the archive stays this plan's.
        let searching = lock(&self.searching);
        let Some(Searching { plan, bytes, pool }) = searching.as_deref() else { return checkpoint };
        checkpoint.proof_start = self.archive.map_or(0, |archive| archive.start());
        // The archive first, so that the solutions are as good as those of its fragments' authors (rule 2).
        let (proof_bytes, covered) = self.archive.map(|archive| archive.contents()).unwrap_or_default();
        let ledgers = pool.ledgers();
        let found = crate::assemble(self.instance, &**plan, &ledgers).ok();
        checkpoint.best = checkpoint.best.into_iter().chain(found).min_by_key(|solution| solution.cost);
        if bytes.is_none() {
            return checkpoint;
        }
        let part = |(index, ledger): (usize, &Ledger)| SavedPart {
            best: Solution::clone(ledger.best()),
            finished: ledger.to_store().to_bytes(),
            covered: covered.get(index).unwrap_or(Trie::blank()).to_bytes(),
        };
        let parts = ledgers.iter().enumerate().map(part).collect();
        Checkpoint { plan: bytes.clone(), parts, proof_bytes, ..checkpoint }
    }

    /// Makes a new run start where the checkpoint was taken.
    pub fn restore(self, checkpoint: Checkpoint) -> Result<Self, Failure> {
        let misfit = || Failure("the saved search does not fit its plan".into());
        if let Some(best) = checkpoint.best {
            (&self).offer(best);
        }
        (&self).raise_bound(checkpoint.lower_bound);
        *lock(&self.presolved) = checkpoint.presolved.into();
        let Some(bytes) = checkpoint.plan else { return Ok(self) };
        let plan = self.instance.open(&bytes)?;
        if plan.parts().len() != checkpoint.parts.len() {
            return Err(misfit());
        }
        let (mut ledgers, mut covered) = (Vec::new(), Vec::new());
        for (mut ledger, part) in self.new_ledgers(&*plan).into_iter().zip(checkpoint.parts) {
            let cutoff = part.best.cost;
            ledger.offer(&Arc::new(part.best));
            ledger
                .restore(&Trie::from_bytes(&part.finished).ok_or_else(misfit)?, cutoff)
                .map_err(|_| misfit())?;
            ledgers.push(ledger);
            covered.push(Trie::from_bytes(&part.covered).ok_or_else(misfit)?);
        }
        if let Some(archive) = self.archive {
            archive.restore(checkpoint.proof_start, checkpoint.proof_bytes, covered);
        }
        let pool = Pool::new(ledgers, self.archive);
        Ok(Self {
            searching: Mutex::new(Some(Arc::new(Searching { plan, bytes: Some(bytes), pool }))),
            ..self
        })
    }
}
