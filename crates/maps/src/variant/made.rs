//! A variant, and the tree that it starts from.

use crate::ImportError;
use crate::import::Imported;
use crate::parallel::drop_aside;
use crate::plan::{Atlas, Passed};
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

fn by_ends(edges: &[api::Edge]) -> Vec<u8> {
    start::write(edges.iter().map(|&(from, to, _)| [from, to]))
}

/// Of a file that was just written: whether it has no longest route, and no edge that was tied.
fn are_ends_enough(file: &[u8]) -> bool {
    let lacks = |line: &&str| memchr::memmem::find(file, line.as_bytes()).is_none();
    match pieces::File::open(file) {
        Ok(file) => file.manifest.facts.limit.is_none(),
        Err(_) => ["\nSECTION Routes\n", "\n#map {\"tied\""].iter().all(lacks),
    }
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

    /// The original's tree as a start, to go in front of the file.
    pub fn start(&self, original: &Atlas, answer: &Passed) -> Result<Vec<u8>, ImportError> {
        let file = self.imported.file.as_ref();
        let Some(edges) = answer.edges.as_ref().filter(|_| self.imported.obstacle.is_none()) else {
            return Ok(Vec::new());
        };
        if self.keeps_numbers && are_ends_enough(file) && !original.has_ties() {
            return Ok(by_ends(edges));
        }
        let instance = Instance::read(file).map_err(|error| ImportError(error.to_string()))?;
        let atlas = Atlas::new(file, Arc::new(instance));
        let start = atlas.start_from(original, answer, self.keeps_numbers);
        drop_aside(atlas);
        start
    }

    /// The same for a [repricing](super::Change::reprice) of `original`, which is not read whole.
    pub fn start_of_repricing(&self, original: &[u8], answer: &Passed) -> Vec<u8> {
        let file = self.imported.file.as_ref();
        match (!are_ends_enough(file)).then(|| answer.repriced(original, file)).flatten() {
            Some(edges) => start::write_with_costs(edges.into_iter()),
            None => answer.edges.as_deref().map(by_ends).unwrap_or_default(),
        }
    }

    /// Puts its [start](Self::start) in front of it.
    pub fn start_from(&mut self, original: &Atlas, answer: &Passed) -> Result<(), ImportError>
    where
        F: Into<Vec<u8>> + TryFrom<Vec<u8>> + Default,
    {
        let mut all = self.start(original, answer)?;
        all.append(&mut std::mem::take(&mut self.imported.file).into());
        self.imported.file = all.try_into().ok().expect("a start is text");
        Ok(())
    }
}
