//! A variant, and the tree that it starts from.

use crate::ImportError;
use crate::import::Imported;
use crate::parallel::drop_aside;
use crate::plan::{Atlas, Drawing};
use std::sync::Arc;
use steiner::Instance;
use steiner::format::start;

pub struct Variant<F = String> {
    pub imported: Imported<F>,
    /// The instance that the first of its changes was made to, and all of them in words.
    pub origin: String,
    pub words: String,
    /// Whether it might be another for other [laid edges](super::Change::laid). With none it is then a guess, and must not be used.
    pub rests_on_the_plan: bool,
    /// Whether its vertices are still the original's.
    pub(super) keeps_numbers: bool,
}

/// For a variant whose vertices are still the original's, as those of a [repricing](super::Change::reprice) are.
pub fn start_of(edges: &[api::Edge]) -> Vec<u8> {
    start::write(edges.iter().map(|&(from, to, _)| [from, to]))
}

impl<F: AsRef<[u8]>> Variant<F> {
    /// Fails if it rests on the original's plan, and that has not been found yet.
    pub fn require_plan(&self, original: &api::Answer) -> Result<(), ImportError> {
        match self.rests_on_the_plan && original.edges.is_none() && !original.status.is_proved() {
            true => Err(ImportError(
                "several cables lie where one is forced, and the original has no plan yet that shows which is meant".into(),
            )),
            false => Ok(()),
        }
    }

    /// The old plan as a starting tree, to go in front of the file. `edges` are its answer's.
    pub fn start(&self, plan: &Drawing, edges: &[api::Edge]) -> Result<Vec<u8>, ImportError> {
        if self.imported.obstacle.is_some() {
            return Ok(Vec::new());
        }
        let file = self.imported.file.as_ref();
        if self.keeps_numbers {
            return Ok(start_of(edges));
        }
        let instance = Instance::read(file).map_err(|error| ImportError(error.to_string()))?;
        let atlas = Atlas::new(file, Arc::new(instance));
        let ends = atlas.edges_along(plan)?;
        drop_aside(atlas);
        Ok(start::write(ends.into_iter()))
    }

    /// Puts that in front of it.
    pub fn start_from(&mut self, plan: &Drawing, edges: &[api::Edge]) -> Result<(), ImportError>
    where
        F: Into<Vec<u8>> + TryFrom<Vec<u8>> + Default,
    {
        let mut all = self.start(plan, edges)?;
        all.append(&mut std::mem::take(&mut self.imported.file).into());
        self.imported.file = all.try_into().ok().expect("a start is text");
        Ok(())
    }
}
