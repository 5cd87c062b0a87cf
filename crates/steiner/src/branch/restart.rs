//! Solves an open ancestor afresh, by presolve or by a bound that has just won a trial.
//!
//! The decisions or a better tree may have let reductions loose, opened a separator or narrowed the graph for a
//! dynamic program. And a bound that has lost leaves a long path behind, each of whose siblings would cost its
//! successor a cold start. So a restart that ends in time goes one level up, then two, then four, until one does not.
//! Presolve breaks ties as it likes, but only a finished one counts, and that has found the node's optimum (rule 3).

use super::ascent_cursor::decide;
use super::position::Position;
use super::trial::Winner;
use super::{DepthFirst, Part, Searcher};
use crate::aside::Aside;
use crate::evidence::Notes;
use crate::graph::{Graph, TOO_DEAR};
use crate::reduce::Solver;
use crate::tuning::{MOST_NOTED_WORK, RESTART_GROWTH, RESTART_MOST_NUMBERS, RESTART_STRETCH};
use crate::{Assurance, bitmap, heuristic};
use search::Context;
use std::sync::Arc;

pub(super) struct Restart {
    means: Means,
    /// Why the node is closed, once it is.
    notes: Notes,
    /// Their moves and numbers, when last counted.
    noted: (usize, usize),
    depth: usize,
    /// How much higher the next one will be.
    levels: usize,
    work: u64,
    allowance: u64,
}

enum Means {
    /// The solver is gone once it has won.
    Presolve(Box<(Graph, Option<Solver>)>),
    Search(Box<dyn Searcher>, DepthFirst),
}

impl Restart {
    /// `None` if the node holds no tree that is worth a look, which any bound sees at once.
    pub fn by_presolve(part: &Part, position: &Position, depth: usize, allowance: u64) -> Option<Self> {
        let graph = decide(part.graph(), &position.code()[..depth]);
        heuristic::quick_tree(&graph).filter(|tree| tree.cost < TOO_DEAR)?;
        let solver = Solver::proving(&graph, position.cutoff(), part.settings, depth as u64);
        let notes = Notes::new(part.settings.assurance != Assurance::Plain);
        Some(Self::new(Means::Presolve(Box::new((graph, Some(solver)))), notes, depth, allowance))
    }

    /// Of the current node, by the winner of a trial. Its searcher is warm, but takes no notes.
    pub fn by_winner(part: &Arc<Part>, (engine, warm): Winner, position: &Position) -> Self {
        let notes = Notes::new(part.settings.assurance != Assurance::Plain);
        let searcher = if notes.are_wanted() { engine.searcher(part.clone(), notes.clone()) } else { warm };
        Self::by_search(searcher, notes, position, position.code().len(), position.work() / 2)
    }

    /// The searcher must leave its witnesses in `notes`.
    pub fn by_search(
        mut searcher: Box<dyn Searcher>,
        notes: Notes,
        position: &Position,
        depth: usize,
        allowance: u64,
    ) -> Self {
        searcher.jump(&position.code()[..depth]);
        Self::new(Means::Search(searcher, DepthFirst::default()), notes, depth, allowance)
    }

    fn new(means: Means, notes: Notes, depth: usize, allowance: u64) -> Self {
        let allowance = if notes.are_wanted() { allowance.min(MOST_NOTED_WORK) } else { allowance };
        Self { means, notes, noted: (0, 0), depth, levels: 1, work: 0, allowance }
    }

    pub fn notes(&self) -> &Notes {
        &self.notes
    }

    pub fn depth(&self) -> usize {
        self.depth
    }

    pub fn has_lost(&self) -> bool {
        self.work >= self.allowance
    }

    /// Works for about `budget`. Returns the work, and whether nothing in the node beats the cutoff now.
    pub fn run(&mut self, part: &Part, budget: u64, context: &mut dyn Context) -> (u64, bool) {
        let budget = budget.min(self.allowance.saturating_sub(self.work));
        let (work, is_finished) = match &mut self.means {
            Means::Presolve(both) => {
                let (graph, slot) = &mut **both;
                let Some(solver) = slot else { return (0, true) };
                solver.run(budget, &|| context.interrupted());
                if solver.is_finished() || solver.work() >= self.allowance {
                    part.offer(&bitmap::reached(graph, &solver.best_edges()), context);
                }
                let work = solver.work() - self.work;
                if let Some(solver) = slot.take_if(|solver| solver.is_finished()) {
                    self.notes.solve(|| solver.into_argument(context.cutoff().min(TOO_DEAR)));
                }
                (work, slot.is_none())
            }
            Means::Search(searcher, search) => {
                let (before, context) = (searcher.work(), &mut Aside(context, drop));
                let is_finished = loop {
                    let until = (before + budget).min(searcher.work() + RESTART_STRETCH);
                    let is_finished = search.run(&mut **searcher, &self.notes, context, until);
                    let (moves, more) = self.notes.size_from(self.noted.0);
                    self.noted = (moves, self.noted.1 + more);
                    self.allowance = if self.noted.1 > RESTART_MOST_NUMBERS { 0 } else { self.allowance };
                    if is_finished || until == before + budget || self.allowance == 0 || context.interrupted()
                    {
                        break is_finished;
                    }
                };
                (searcher.work() - before, is_finished)
            }
        };
        self.work += work;
        // Neither can go on after an interruption.
        self.allowance = if context.interrupted() { 0 } else { self.allowance };
        if is_finished || self.has_lost() {
            tracing::trace!(restart = self.depth, is_finished, work = self.work, allowance = self.allowance);
        }
        (work, is_finished)
    }

    /// After a win. It cannot share its work, so it gets no more than the leader has had.
    pub fn higher(self, part: &Part, position: &Position) -> Option<Self> {
        let depth = self.depth.saturating_sub(self.levels).max(position.top());
        let allowance = self.allowance.max((RESTART_GROWTH * self.work).min(position.work()));
        let next = match self.means {
            _ if depth == self.depth || self.work > self.allowance => None,
            Means::Presolve(_) => Self::by_presolve(part, position, depth, allowance),
            Means::Search(searcher, _) => {
                Some(Self::by_search(searcher, self.notes, position, depth, allowance))
            }
        };
        next.map(|next| Self { levels: 2 * self.levels, ..next })
    }
}
