//! A run inside another solver. Its proof becomes part of that one's, so it is kept in memory and saved with the checkpoint.

use crate::{Checkpoint, Options, Run};
use search::{Archive, Contents, Cost, Failure, Instance, Tape};
use serde::{Deserialize, Serialize};
use std::io::Write;
use std::ops::Deref;
use std::sync::Arc;

pub struct Nested {
    run: Run,
    proof: Option<(Archive, Tape)>,
}

/// All that a nested run has done.
#[derive(Clone, Serialize, Deserialize)]
pub struct SavedNested {
    checkpoint: Checkpoint,
    /// Those that the checkpoint speaks of.
    #[serde(with = "serde_bytes")]
    fragments: Vec<u8>,
}

impl SavedNested {
    /// With no fragments, so a certificate's nodes are searched again at the end.
    pub fn without_proof(checkpoint: Checkpoint) -> Self {
        Self { checkpoint: Checkpoint { proof: Contents::default(), ..checkpoint }, fragments: Vec::new() }
    }

    /// About how many it is encoded in.
    pub fn bytes(&self) -> usize {
        self.checkpoint.job.len() + self.proof_bytes()
    }

    pub fn proof_bytes(&self) -> usize {
        self.fragments.len()
    }

    pub fn lower_bound(&self) -> Cost {
        self.checkpoint.found().map_or(0, |found| found.lower_bound())
    }

    pub fn drop_proof(&mut self) {
        (self.checkpoint.proof, self.fragments) = Default::default();
    }
}

impl Nested {
    /// It is at work at once. What was `saved` must be of this instance.
    pub fn new(
        instance: Arc<dyn Instance>,
        options: &Options,
        is_certifying: bool,
        saved: Option<SavedNested>,
    ) -> Result<Self, Failure> {
        let mut proof = is_certifying.then(Archive::in_memory);
        if let Some(((_, tape), saved)) = proof.as_mut().zip(saved.as_ref()) {
            tape.write_all(&saved.fragments).expect("memory takes any write");
        }
        let (archive, checkpoint) =
            (proof.as_ref().map(|own| own.0.clone()), saved.map(|own| own.checkpoint));
        Ok(Self { run: Run::new(instance, options, None, archive, checkpoint)?, proof })
    }

    /// May be called at any moment.
    pub fn save(&self) -> SavedNested {
        let mut checkpoint = self.run.checkpoint();
        let Contents { written, start, .. } = &mut checkpoint.proof;
        let mut fragments = self.proof.as_ref().map(|own| own.1.since(*start)).unwrap_or_default();
        *written -= std::mem::take(start);
        fragments.truncate(*written as usize);
        SavedNested { checkpoint, fragments }
    }

    /// If one is wanted and the run has proved its answer. See [`Run::preamble`].
    pub fn certificate(&self, is_wanted: &dyn Fn() -> bool) -> Result<Option<Vec<u8>>, Failure> {
        let Some((archive, tape)) = &self.proof else { return Ok(None) };
        Ok(self.run.preamble(is_wanted)?.map(|preamble| [preamble, tape.since(archive.start())].concat()))
    }
}

impl Deref for Nested {
    type Target = Run;

    fn deref(&self) -> &Run {
        &self.run
    }
}
