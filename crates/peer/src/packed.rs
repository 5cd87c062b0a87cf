//! An answer whose trees are as the fleet stores them. A country's takes 4 MB so, and 700 with its edges listed.
//!
//! Whoever has the file makes the edges of it, and so verifies the tree: a peer's child, or `gridwise result`.

use crate::answer::{Trees, with_trees};
use crate::loader::{JobSettings, Loaded, fall_back_on_start};
use api::{Answer, Error, ErrorKind};
use protocol::JobView;
use rayon::prelude::*;
use steiner::format::start;

pub struct PackedAnswer {
    /// It lacks all that takes the file.
    answer: Answer,
    settings: JobSettings,
    trees: Trees,
}

fn unavailable(why: impl ToString) -> Error {
    ErrorKind::Unavailable.because(why)
}

fn invalid() -> Error {
    unavailable("this peer's copy of the solution is not valid")
}

impl PackedAnswer {
    pub(crate) fn new(answer: Answer, settings: JobSettings, view: &JobView) -> Self {
        Self { answer, settings, trees: Trees::of(view) }
    }

    pub(crate) fn to_bytes(&self) -> Result<Vec<u8>, Error> {
        let json = serde_json::to_string(&(&self.answer, &self.settings)).map_err(unavailable)?;
        postcard::to_stdvec(&(json, &self.trees)).map_err(unavailable)
    }

    pub fn from_bytes(bytes: &[u8]) -> Result<Self, Error> {
        let (json, trees): (&str, _) = postcard::from_bytes(bytes).map_err(unavailable)?;
        let (answer, settings) = serde_json::from_str(json).map_err(unavailable)?;
        Ok(Self { answer, settings, trees })
    }

    /// Then only a peer can tell whether it is behind what a client has seen.
    pub fn is_rounded(&self) -> bool {
        self.answer.rounded.is_some()
    }

    /// The job's file as the job read it, but for its start. Mending that takes longer than all the rest, and it is seldom shown.
    pub fn load(&self, file: &[u8]) -> Result<Loaded, Error> {
        self.parse(start::split(file).1)
    }

    fn parse(&self, text: &[u8]) -> Result<Loaded, Error> {
        let loaded = self.settings.solver().and_then(|settings| Loaded::parse_for_trees(text, settings));
        loaded.map_err(|failure| ErrorKind::BadInput.because(failure))
    }

    /// With its edges. `loaded` is from [`Self::load`], and comes back with the start if that is shown.
    pub fn listed(&self, file: &[u8], loaded: Loaded) -> Result<(Loaded, Answer), Error> {
        let list = |loaded: Loaded| {
            with_trees(self.answer.clone(), &self.trees, &loaded).map(|own| (loaded, own)).ok_or_else(invalid)
        };
        let bare = Some(list(loaded)?).filter(|(_, own)| own.edges.is_some() || own.start.is_none());
        bare.map_or_else(|| list(self.parse(file)?), Ok)
    }

    /// The same, but its list may be empty, with the edges' places in the file beside it. Those take a sixth of the memory.
    pub fn numbered(&self, file: &[u8], loaded: Loaded) -> Result<(Answer, Option<Vec<u32>>), Error> {
        let is_plain = !self.is_rounded() && !fall_back_on_start(&mut self.answer.clone());
        let Some((best, instance)) = self.trees.best.as_ref().filter(|_| is_plain).zip(loaded.file()) else {
            return self.listed(file, loaded).map(|(_, answer)| (answer, None));
        };
        let mut edges = loaded.edge_numbers(best).ok_or_else(invalid)?;
        // A list cannot tell two edges apart that are alike, and the plan is to be the same.
        edges.par_iter_mut().for_each(|edge| {
            let [from, to] = instance.graph().edges()[*edge as usize].ends.map(|end| instance.number_of(end));
            *edge = instance.find_edge(from, to, &instance.stated_cost(*edge)).unwrap_or(*edge);
        });
        let (hash, notes) = (loaded.hash(), instance.notes().to_vec());
        Ok((Answer { instance: hash, notes, edges: Some(Vec::new()), ..self.answer.clone() }, Some(edges)))
    }
}
