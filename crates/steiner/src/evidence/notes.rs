//! Where bounds leave their witnesses.

use super::problem_of;
use super::size::numbers;
use crate::graph::{Graph, Vertex};
use crate::share::lock;
use crate::tuning::NUMBERS_BEFORE_CONDENSING;
use proof::format::{Argument, Dual, Layer, Literal, Move, Offers};
use search::{Cost, Decision};
use std::sync::{Arc, Mutex, MutexGuard};

/// A shared list of moves. The default takes no notes, and never runs the closure that would make one.
#[derive(Clone, Default)]
pub struct Notes(Option<Arc<Mutex<Vec<Move>>>>);

impl Notes {
    pub fn new(wanted: bool) -> Self {
        Self(wanted.then(Arc::default))
    }

    pub fn are_wanted(&self) -> bool {
        self.0.is_some()
    }

    /// Notes a dual that closes the current node, or from which anything is deduced there.
    pub fn dual(&self, make: impl FnOnce() -> Dual) {
        self.push(|| Move::Bound(Arc::new(make())));
    }

    /// The same for the bound by parents.
    pub fn offers(&self, make: impl FnOnce() -> Offers) {
        self.push(|| Move::Parents(make()));
    }

    /// Notes that the node is closed because `root` no longer reaches all that the tree must hold.
    pub fn cut_off(&self, root: Vertex) {
        self.dual(|| Dual { root, scale: 1, ..Dual::default() });
    }

    /// Notes an argument about the graph that the current node's assumptions leave.
    pub fn solve(&self, make: impl FnOnce() -> Argument) {
        self.push(|| Move::Solve(Arc::new(make())));
    }

    /// Of the last dual that has this root.
    pub fn layers_from(&self, root: Vertex) -> Option<Vec<Layer>> {
        self.list()?.iter().rev().find_map(|next| match next {
            Move::Bound(dual) if dual.root == root => Some(dual.layers.clone()),
            _ => None,
        })
    }

    /// The moves so far, in a list of their own.
    pub fn copy(&self) -> Self {
        Self(self.list().map(|list| Arc::new(Mutex::new(list.clone()))))
    }

    /// Holds again just what it did when that copy was made.
    pub fn go_back_to(&self, copy: &Self) {
        if let Some((mut list, copy)) = self.list().zip(copy.list()) {
            list.clone_from(&copy);
        }
    }

    /// How many moves there are, and how many numbers those from `first` on hold.
    pub fn size_from(&self, first: usize) -> (usize, usize) {
        self.list().map_or((0, 0), |list| (list.len(), list.iter().skip(first).map(numbers).sum()))
    }

    /// If they have grown long, has them checked now, and keeps only what they show about trees below `cutoff`.
    /// That is no use to a certificate. Moves that are rejected stay, to be rejected again if they are relied on.
    pub fn condense(&self, graph: &Graph, cutoff: Cost, stop: &dyn Fn() -> bool) {
        let is_long = |list: &MutexGuard<Vec<Move>>| {
            list.iter().map(numbers).sum::<usize>() > NUMBERS_BEFORE_CONDENSING
        };
        if let Some(mut list) = self.list().filter(is_long) {
            let mut search = proof::start_search(problem_of(graph).into(), cutoff);
            if list.iter().all(|next| !stop() && search.make_unless(next, stop).is_ok()) {
                *list = vec![search.into_move()];
            }
        }
    }

    pub fn assume(&self, decision: Decision) {
        self.push(|| Move::Assume(literal(decision)));
    }

    pub fn retract(&self) {
        self.push(|| Move::Retract);
    }

    /// Notes that `decision` fails, for the reasons that `show` notes.
    pub fn refute(&self, decision: Decision, show: impl FnOnce()) {
        if self.are_wanted() {
            self.assume(decision);
            show();
            self.retract();
        }
    }

    pub fn take(&self) -> Vec<Move> {
        self.list().map(|mut list| std::mem::take(&mut *list)).unwrap_or_default()
    }

    /// Notes any other move.
    pub fn push(&self, make: impl FnOnce() -> Move) {
        if let Some(list) = &self.0 {
            let next = make();
            lock(list).push(next);
        }
    }

    fn list(&self) -> Option<MutexGuard<'_, Vec<Move>>> {
        self.0.as_deref().map(lock)
    }
}

pub(super) fn literal(decision: Decision) -> Literal {
    Literal { vertex: decision.variable(), inside: decision.included() }
}
