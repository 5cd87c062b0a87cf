//! A part as a problem, whose tree all workers search together.

use super::cursor::PartCursor;
use super::led::LedPart;
use super::redo::Redoing;
use super::side_cursor::SideCursor;
use super::{Engine, Improver};
use crate::Technique;
use crate::evidence::{Auditor, Notes};
use crate::graph::{EdgeId, Graph};
use crate::part::Part;
use search::{Context, Cost, Cursor, Place, Problem, Solution};
use std::sync::Arc;

pub struct SharedSearch {
    pub(crate) part: Arc<Part>,
    first_bound: Cost,
    auditor: Option<Auditor>,
    pub(crate) led: Arc<LedPart>,
}

impl SharedSearch {
    /// It uses this engine, if that can serve. No tree costs less than `first_bound`.
    pub(crate) fn new(
        part: Part,
        engine: Option<Engine>,
        first_bound: Cost,
        auditor: Option<Auditor>,
    ) -> Self {
        let part = Arc::new(part);
        Self { led: LedPart::new(part.clone(), engine), part, first_bound, auditor }
    }

    pub fn graph(&self) -> &Graph {
        &self.part.graph
    }

    /// The edges of a solution. Empty if the bytes are not one.
    pub fn edges_of(&self, solution: &[u8]) -> Vec<EdgeId> {
        self.part.edges_of(solution)
    }

    /// A cursor that nobody checks, and that leaves its witnesses in `notes`.
    pub(crate) fn noting_cursor(self: Arc<Self>, notes: Notes) -> Box<dyn Cursor> {
        Box::new(PartCursor::new(self.led.clone(), notes))
    }

    fn audited(self: &Arc<Self>, cursor: impl FnOnce(Notes) -> Box<dyn Cursor>) -> Box<dyn Cursor> {
        match self.auditor.clone() {
            Some(auditor) => Box::new(Redoing::new(auditor.watch(cursor), self.led.clone())),
            None => cursor(Notes::default()),
        }
    }
}

impl Problem for SharedSearch {
    fn cost_of(&self, solution: &[u8]) -> Option<Cost> {
        self.part.tree_of(solution).map(|tree| tree.cost)
    }

    fn first_solution(&self) -> Solution {
        self.part.first.clone()
    }

    fn first_bound(&self) -> Cost {
        self.first_bound
    }

    fn root(&self) -> Option<Place> {
        self.auditor.as_ref().map(|auditor| auditor.fingerprint().root())
    }

    fn cursor(self: Arc<Self>) -> Box<dyn Cursor> {
        self.audited(|notes| self.clone().noting_cursor(notes))
    }

    fn side_cursor(self: Arc<Self>) -> Box<dyn Cursor> {
        self.audited(|notes| Box::new(SideCursor(self.led.leader().searcher(self.part.clone(), notes))))
    }

    fn method(&self) -> u64 {
        self.led.leader() as u64
    }

    fn improve(&self, seed: u64, context: &mut dyn Context) {
        if self.part.settings.uses(Technique::Heuristics) && self.graph().terminals().len() > 1 {
            Improver::new(seed).keep_up(&self.part, 0, u64::MAX, context);
            self.part.follow_ascent(seed, context);
        }
    }
}
