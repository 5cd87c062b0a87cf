//! Presolves again below the root: an open subtree goes to a fresh solver, as a graph of its own.
//!
//! The decisions or a better tree may have let reductions loose, opened a separator or narrowed the graph for a
//! dynamic program. If the solver is faster than the leader was, it gets a higher node, and so on until it loses.
//! It breaks ties as it likes, but only a finished one counts, and that has found the node's optimum (rule 3).

use super::Part;
use super::ascent_cursor::decide;
use super::position::{Position, Sample};
use crate::graph::{Graph, TOO_DEAR};
use crate::reduce::Solver;
use crate::{bitmap, heuristic};
use search::{Context, Cost};

/// It must be this many times faster than the leader, since it cannot share its work.
const MARGIN: u64 = 2;

pub(super) struct Restart {
    sample: Sample,
    graph: Graph,
    solver: Solver,
    was_interrupted: bool,
}

impl Restart {
    /// `None` if the node holds no tree that is worth a look, which any bound sees at once.
    pub fn new(part: &Part, sample: Sample, cutoff: Cost) -> Option<Self> {
        let graph = decide(part.graph(), &sample.code);
        heuristic::quick_tree(&graph).filter(|tree| tree.cost < TOO_DEAR)?;
        let solver = Solver::new(&graph, cutoff, part.settings, sample.code.len() as u64);
        Some(Self { sample, graph, solver, was_interrupted: false })
    }

    pub fn depth(&self) -> usize {
        self.sample.code.len()
    }

    pub fn has_lost(&self) -> bool {
        self.was_interrupted || self.solver.work() >= self.sample.work / MARGIN
    }

    /// Works for about `budget`. Returns the work, and whether nothing in the node beats the cutoff now.
    pub fn run(&mut self, part: &Part, budget: u64, context: &mut dyn Context) -> (u64, bool) {
        let before = self.solver.work();
        self.solver
            .run(budget.min((self.sample.work / MARGIN).saturating_sub(before)), &|| context.interrupted());
        self.was_interrupted = context.interrupted();
        if self.solver.is_finished() || self.has_lost() {
            tracing::trace!(
                restart = self.depth(),
                is_finished = self.solver.is_finished(),
                work = self.solver.work(),
                allowance = self.sample.work / MARGIN
            );
            part.offer(&bitmap::reached(&self.graph, &self.solver.best_edges()), context);
        }
        (self.solver.work() - before, self.solver.is_finished())
    }

    /// After a win. Each level up is taken to double the leader's work, and the wider the win, the higher it goes.
    pub fn higher(&self, part: &Part, position: &Position, cutoff: Cost) -> Option<Self> {
        let levels =
            (self.sample.work / self.solver.work().max(1)).checked_ilog2().filter(|&levels| levels > 0)?;
        let depth = self.depth().saturating_sub(levels as usize).max(position.top());
        let work = self.sample.work.saturating_mul(1 << levels.min(32)).min(MARGIN * position.work());
        let sample = Sample { code: position.code()[..depth].to_vec(), work };
        (depth < self.depth()).then(|| Self::new(part, sample, cutoff))?
    }
}
