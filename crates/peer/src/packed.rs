//! An answer whose trees are as the fleet stores them. A country's takes 4 MB so, and 700 with its edges listed.
//!
//! Whoever has the file makes the edges of it, and so verifies the tree: a peer's child, or `gridwise result`.

use crate::answer::{Trees, with_trees};
use crate::loader::{JobSettings, Loaded};
use api::{Answer, Error, ErrorKind};
use maps::plan::{InPieces, Passed};
use protocol::JobView;
use steiner::format::{Scale, plans, start};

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

    fn parse(&self, text: &[u8]) -> Result<Loaded, Error> {
        let loaded = self.settings.solver().and_then(|settings| Loaded::parse_for_trees(text, settings));
        loaded.map_err(|failure| ErrorKind::BadInput.because(failure))
    }

    /// With its edges, and the job's file as the job read it. That lacks the start unless it is shown, since mending it takes
    /// longer than all the rest.
    pub fn loaded(&self, file: &[u8]) -> Result<(Loaded, Answer), Error> {
        let list = |loaded: Loaded| {
            with_trees(self.answer.clone(), &self.trees, &loaded).map(|own| (loaded, own)).ok_or_else(invalid)
        };
        let bare = list(self.parse(start::split(file).1)?)?;
        let bare = Some(bare).filter(|(_, own)| own.edges.is_some() || own.start.is_none());
        bare.map_or_else(|| list(self.parse(file)?), Ok)
    }

    /// With its edges.
    pub fn listed(&self, file: &[u8]) -> Result<Answer, Error> {
        let Some((answer, edges)) = self.piecewise(file) else { return Ok(self.loaded(file)?.1) };
        Ok(Answer { edges: Some(edges.listed()), ..answer.into_answer() })
    }

    /// For its plan. Its list may be empty.
    pub fn passed(&self, file: &[u8]) -> Result<Passed<'static>, Error> {
        match self.piecewise(file) {
            Some((answer, _)) => Ok(answer),
            None => self.loaded(file).and_then(|(loaded, answer)| pass(file, &loaded, answer)),
        }
    }

    /// Without the file's graph, if that is in pieces. The checker must find the edges to be a plan, at the answer's cost.
    fn piecewise(&self, file: &[u8]) -> Option<(Passed<'static>, InPieces)> {
        let (best, file) = (self.trees.shown_as_it_is(&self.answer)?, start::split(file).1);
        let pieces = pieces::File::open(file).ok()?;
        let facts = &pieces.manifest.facts;
        let read = if facts.limit.is_some() { plans::of_edges } else { plans::of_vertices };
        let edges = InPieces(read(&pieces, &best.bytes)?, Scale { places: facts.decimals });
        let (instance, notes) = (Some(pieces.short_hash()), maps::notes(file));
        Some((Passed::piecewise(file, &Answer { instance, notes, ..self.answer.clone() }, &edges)?, edges))
    }
}

/// `loaded` is the job's reading of `file`.
pub(crate) fn pass(file: &[u8], loaded: &Loaded, answer: Answer) -> Result<Passed<'static>, Error> {
    let Some(instance) = loaded.file() else { return Ok(Passed::without_a_tree(answer)) };
    Passed::of_job(file, instance, answer).map_err(|why| ErrorKind::Refused.because(why))
}
