//! Which piece has the next turn: the one that has had the least work for each edge.
//!
//! The whole gap is the sum of theirs, so they should all come on at one pace (journal/a-million-premises.md).

use crate::schedule::Scheduled;
use std::collections::BTreeMap;

#[derive(Default)]
pub(super) struct Turns {
    /// By their ages, and then in the order in which they came.
    waiting: BTreeMap<(u64, u64), Box<Scheduled>>,
    arrivals: u64,
    is_called: bool,
}

impl Turns {
    pub fn extend(&mut self, pieces: Vec<Scheduled>) {
        for scheduled in pieces {
            self.arrivals += 1;
            self.waiting.insert((scheduled.age, self.arrivals), scheduled.into());
        }
    }

    /// Whether a task must be started that will take the [next](Self::next). There is at most one. A thread takes its
    /// newest task first, so one after each turn would keep the checks and heuristics of that turn waiting for ever.
    pub fn call(&mut self) -> bool {
        !self.waiting.is_empty() && !std::mem::replace(&mut self.is_called, true)
    }

    pub fn next(&mut self) -> Option<Scheduled> {
        self.is_called = false;
        self.waiting.pop_first().map(|(_, scheduled)| *scheduled)
    }
}
