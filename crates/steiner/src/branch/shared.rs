//! A part as a problem, whose tree all workers search together.

use super::cursor::PartCursor;
use super::redo::Redoing;
use super::side_cursor::SideCursor;
use super::{Engine, Improver};
use crate::Technique;
use crate::evidence::{Auditor, Notes};
use crate::graph::{EdgeId, Graph};
use crate::part::Part;
use crate::share::lock;
use search::{Context, Cost, Cursor, Place, Problem, Solution};
use std::sync::{Arc, Mutex};

pub struct SharedSearch {
    pub(crate) part: Arc<Part>,
    first_bound: Cost,
    auditor: Option<Auditor>,
    /// The bound that a new cursor begins with: the last to win on this machine.
    leader: Mutex<Engine>,
}

impl SharedSearch {
    /// It uses this engine, if that can serve. No tree costs less than `first_bound`.
    pub(crate) fn new(
        part: Part,
        engine: Option<Engine>,
        first_bound: Cost,
        auditor: Option<Auditor>,
    ) -> Self {
        let engine =
            engine.filter(|engine| engine.can_search(&part)).unwrap_or_else(|| Engine::fallback(&part));
        Self { part: Arc::new(part), first_bound, auditor, leader: engine.into() }
    }

    pub fn graph(&self) -> &Graph {
        &self.part.graph
    }

    /// The edges of a solution. Empty if the bytes are not one.
    pub fn edges_of(&self, solution: &[u8]) -> Vec<EdgeId> {
        self.part.edges_of(solution)
    }

    pub(super) fn leader(&self) -> Engine {
        *lock(&self.leader)
    }

    pub(super) fn set_leader(&self, engine: Engine) {
        *lock(&self.leader) = engine;
    }

    /// A cursor that nobody checks, and that leaves its witnesses in `notes`.
    pub(crate) fn noting_cursor(self: Arc<Self>, notes: Notes) -> Box<dyn Cursor> {
        Box::new(PartCursor::new(self, notes))
    }

    fn audited(self: &Arc<Self>, cursor: impl FnOnce(Notes) -> Box<dyn Cursor>) -> Box<dyn Cursor> {
        match self.auditor.clone() {
            Some(auditor) => Box::new(Redoing::new(auditor.watch(cursor), self.clone())),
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
        self.audited(|notes| Box::new(SideCursor(self.leader().searcher(self.part.clone(), notes))))
    }

    fn method(&self) -> u64 {
        self.leader() as u64
    }

    fn improve(&self, seed: u64, context: &mut dyn Context) {
        if self.part.settings.uses(Technique::Heuristics) && self.graph().terminals().len() > 1 {
            Improver::new(seed).keep_up(&self.part, 0, u64::MAX, context);
            self.part.follow_ascent(seed, context);
        }
    }
}
