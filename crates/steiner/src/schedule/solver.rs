//! The whole solver on one thread, for a graph that some method has made.

use super::{Conditions, Scheduled, Sharing};
use crate::Settings;
use crate::evidence::{Inner, argument};
use crate::graph::{EdgeId, Graph};
use crate::nested::NestedSolver;
use crate::reduce::{History, Network, Piece};
use crate::tuning::NESTED_SMALL_PIECE;
use proof::format::Argument;
use rayon::prelude::*;
use search::Cost;
use std::collections::VecDeque;
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, OnceLock};

struct Solver {
    settings: Settings,
    cutoff: Cost,
    history: Arc<History>,
    open: VecDeque<Scheduled>,
    solved: Vec<Scheduled>,
    /// The sum of the pieces' bounds. It holds if any tree beats the cutoff.
    bound: Cost,
    work: u64,
    evidence: Option<Inner>,
}

/// The one [`crate::nested::NewSolver`].
pub(crate) fn new_solver(
    graph: &Graph,
    cutoff: Cost,
    settings: Settings,
    seed: u64,
) -> Box<dyn NestedSolver> {
    let history = Arc::new(History::new(graph.edges().len()));
    let (evidence, trail) = Inner::open(graph, settings.assurance).unzip();
    let mut network = Network::new(graph, history.clone(), trail.unwrap_or_default());
    network.recognise();
    let piece = Piece::new(network, seed);
    Box::new(Solver {
        settings,
        evidence,
        cutoff,
        history,
        bound: piece.lower_bound(),
        open: [Scheduled::new(piece)].into(),
        solved: Vec::new(),
        work: 0,
    })
}

impl NestedSolver for Solver {
    fn start_from(&mut self, inside: &[bool]) {
        self.open.iter_mut().for_each(|open| open.piece.network.remember_first_tree(inside));
    }

    fn is_finished(&self) -> bool {
        self.open.is_empty() || self.bound >= self.cutoff
    }

    fn work(&self) -> u64 {
        self.work
    }

    fn run(&mut self, budget: u64, interrupted: &dyn Fn() -> bool) {
        // Without a thread there is only less progress, and the budget is gone.
        if crate::share::alone(|stop| self.run_in_pool(budget, stop), interrupted).is_err() {
            self.work = self.work.saturating_add(budget);
        }
    }

    fn run_in_pool(&mut self, budget: u64, stop: &AtomicBool) {
        let conditions = Conditions {
            nested: new_solver,
            settings: self.settings,
            sharing: Sharing::Refused,
            stop,
            first_tree: &OnceLock::new(),
        };
        let _span = tracing::trace_span!("nested").entered();
        let until = self.work.saturating_add(budget);
        while self.work < until && !self.is_finished() && !conditions.stopped() {
            self.step(conditions);
        }
    }

    fn best_edges(&mut self) -> Vec<EdgeId> {
        for open in self.open.iter_mut().filter(|open| open.piece.best.is_none()) {
            open.piece.snapshot();
        }
        let trees = self.open.iter().chain(&self.solved).filter_map(|one| one.piece.best.as_deref());
        self.history.expand(trees.flat_map(|best| best.origins.iter().copied()))
    }

    fn into_argument(self: Box<Self>, bound: Cost) -> Argument {
        drop((self.open, self.solved));
        self.evidence.map_or(Argument { bound, ..argument::nothing() }, |evidence| evidence.conclude(bound))
    }
}

impl Solver {
    /// Of an open piece's bound, only what it has paid for has evidence.
    fn bound_of(&self, piece: &Piece) -> Cost {
        if self.evidence.is_some() { piece.network.fixed_cost } else { piece.lower_bound() }
    }

    /// The next piece takes one turn. With threads to spare, all small pieces take theirs meanwhile.
    fn step(&mut self, conditions: Conditions) {
        let mut next = Vec::from_iter(self.open.pop_front());
        if crate::share::threads() > 1 {
            let (small, rest): (VecDeque<_>, _) = self.open.drain(..).partition(is_small);
            next.extend(small);
            self.open = rest;
        }
        let room = self.cutoff - self.bound;
        for one in &mut next {
            let own = self.bound_of(&one.piece);
            (one.piece.ceiling, self.bound) = (room + own, self.bound - own);
        }
        let advance = |one: Scheduled| one.advance(conditions);
        let (works, results): (Vec<_>, Vec<_>) = if next.len() > 1 {
            let span = tracing::Span::current();
            next.into_par_iter().with_max_len(1).map(|one| span.in_scope(|| advance(one))).unzip()
        } else {
            next.into_iter().map(advance).unzip()
        };
        self.work += works.iter().sum::<u64>();
        for result in results.into_iter().flatten() {
            self.bound += self.bound_of(&result.piece);
            if result.piece.is_solved() {
                self.solved.push(result)
            } else if result.is_heavy() {
                self.open.push_front(result)
            } else {
                self.open.push_back(result)
            }
        }
    }
}

/// Its turn is short, so that many together neither overrun a budget nor add up to much memory.
fn is_small(one: &Scheduled) -> bool {
    one.open_edges() <= NESTED_SMALL_PIECE.0 && one.race_work().unwrap_or(0) <= NESTED_SMALL_PIECE.1
}
