//! The whole solver on one thread, for a graph that some method has made. It can be stopped and continued.

use super::history::History;
use super::network::Network;
use super::piece::Piece;
use super::{Run, schedule};
use crate::evidence::argument::{self, Inner};
use crate::graph::{EdgeId, Graph};
use crate::race::Sharing;
use crate::{Assurance, Settings};
use proof::format::Argument;
use search::Cost;
use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, OnceLock};

pub(crate) struct Solver {
    settings: Settings,
    cutoff: Cost,
    history: Arc<History>,
    open: VecDeque<Piece>,
    solved: Vec<Piece>,
    /// The sum of the pieces' bounds. It holds if any tree beats the cutoff.
    bound: Cost,
    work: u64,
    evidence: Option<Inner>,
}

impl Solver {
    /// The terminals must be connected. Only a tree below `cutoff` is wanted. It leaves no evidence.
    pub fn new(graph: &Graph, cutoff: Cost, settings: Settings, seed: u64) -> Self {
        Self::proving(graph, cutoff, settings.with_assurance(Assurance::Plain), seed)
    }

    /// The same, with as much evidence as the settings ask for.
    pub fn proving(graph: &Graph, cutoff: Cost, settings: Settings, seed: u64) -> Self {
        let history = Arc::new(History::new(graph.edges().len()));
        let (evidence, trail) = Inner::open(graph, settings.assurance).unzip();
        let piece = Piece::new(Network::new(graph, history.clone(), trail.unwrap_or_default()), seed);
        Self {
            settings,
            evidence,
            cutoff,
            history,
            bound: piece.lower_bound(),
            open: [piece].into(),
            solved: Vec::new(),
            work: 0,
        }
    }

    /// Tells it of a good tree of its graph, by the vertices.
    pub fn start_from(&mut self, inside: &[bool]) {
        self.open.iter_mut().for_each(|piece| piece.network.remember_first_tree(inside));
    }

    /// Whether [`Solver::best_edges`] are optimal, or else nothing beats the cutoff.
    pub fn is_finished(&self) -> bool {
        self.open.is_empty() || self.bound >= self.cutoff
    }

    pub fn work(&self) -> u64 {
        self.work
    }

    /// Works for about `budget`, on a thread of its own while this one listens for interruptions.
    /// After one of those it must not be run again.
    pub fn run(&mut self, budget: u64, interrupted: &dyn Fn() -> bool) {
        // Without a thread there is only less progress, and the budget is gone.
        if crate::share::alone(|stop| self.run_in_pool(budget, stop), interrupted).is_err() {
            self.work = self.work.saturating_add(budget);
        }
    }

    /// The same, for a caller that is on one of presolve's threads.
    pub fn run_in_pool(&mut self, budget: u64, stop: &AtomicBool) {
        let (first_tree, work) = (&OnceLock::new(), &AtomicU64::new(0));
        let run = Run {
            settings: self.settings,
            sharing: Sharing::Refused,
            patience: f64::INFINITY,
            stop,
            work,
            first_tree,
        };
        let until = self.work.saturating_add(budget);
        while self.work < until && !self.is_finished() && !run.stopped() {
            self.step(run);
        }
    }

    /// The edges of the best tree that it knows, perhaps with repeats and with some to spare.
    pub fn best_edges(&mut self) -> Vec<EdgeId> {
        for piece in self.open.iter_mut().filter(|piece| piece.best.is_none()) {
            piece.snapshot();
        }
        let trees = self.open.iter().chain(&self.solved).filter_map(|piece| piece.best.as_deref());
        self.history.expand(trees.flat_map(|best| best.origins.iter().copied()))
    }

    /// Once it is finished, the evidence that no tree is below `bound`: its cutoff, or the cost of its optimum.
    pub fn into_argument(self, bound: Cost) -> Argument {
        drop((self.open, self.solved));
        self.evidence.map_or(Argument { bound, ..argument::nothing() }, |evidence| evidence.conclude(bound))
    }

    /// Of an open piece's bound, only what it has paid for has evidence.
    fn bound_of(&self, piece: &Piece) -> Cost {
        if self.evidence.is_some() { piece.network.fixed_cost } else { piece.lower_bound() }
    }

    fn step(&mut self, run: Run) {
        let Some(mut piece) = self.open.pop_front() else { return };
        self.bound -= self.bound_of(&piece);
        piece.ceiling = self.cutoff - self.bound;
        let (work, pieces) = schedule::advance(piece, run);
        self.work += work;
        for piece in pieces {
            self.bound += self.bound_of(&piece);
            if piece.is_solved() {
                self.solved.push(piece)
            } else if piece.is_heavy() {
                self.open.push_front(piece)
            } else {
                self.open.push_back(piece)
            }
        }
    }
}
