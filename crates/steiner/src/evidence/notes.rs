//! Where bounds leave their witnesses.

use proof::format::{Dual, Literal, Move};
use search::Decision;
use std::sync::{Arc, Mutex, PoisonError};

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

    /// Notes that the node is closed because `root` no longer reaches all that the tree must hold.
    pub fn cut_off(&self, root: proof::Vertex) {
        self.dual(|| Dual { root, scale: 1, ..Dual::default() });
    }

    pub fn assume(&self, decision: Decision) {
        self.push(|| Move::Assume(literal(decision)));
    }

    pub fn retract(&self) {
        self.push(|| Move::Retract);
    }

    pub fn take(&self) -> Vec<Move> {
        let take =
            |list: &Arc<Mutex<_>>| std::mem::take(&mut *list.lock().unwrap_or_else(PoisonError::into_inner));
        self.0.as_ref().map(take).unwrap_or_default()
    }

    fn push(&self, make: impl FnOnce() -> Move) {
        if let Some(list) = &self.0 {
            let next = make();
            list.lock().unwrap_or_else(PoisonError::into_inner).push(next);
        }
    }
}

pub(super) fn literal(decision: Decision) -> Literal {
    Literal { vertex: decision.variable(), inside: decision.included() }
}
