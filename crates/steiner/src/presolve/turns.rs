//! Which piece has the next turn.
//!
//! Those with no bound come first. The whole gap is the sum of theirs, so a region's pieces then come on at one pace
//! (journal/a-million-premises.md). But if many plain ones have begun a race, the oldest is finished, or the memory of
//! all would add up.

use crate::schedule::Scheduled;
use crate::tuning::MOST_WAITING_RACES;
use std::collections::BTreeMap;

/// The class of the plain pieces that have a race.
const RACING: u8 = 1;

#[derive(Default)]
pub(super) struct Turns {
    /// By their ranks, and then in the order in which they came.
    waiting: BTreeMap<((u8, u64), u64), Box<Scheduled>>,
    arrivals: u64,
    is_called: bool,
}

impl Turns {
    pub fn extend(&mut self, pieces: Vec<Scheduled>) {
        for scheduled in pieces {
            self.arrivals += 1;
            self.waiting.insert((rank(&scheduled), self.arrivals), scheduled.into());
        }
    }

    /// Whether a task must be started that will take the [next](Self::next). There is at most one. A thread takes its
    /// newest task first, so one after each turn would keep the checks and heuristics of that turn waiting for ever.
    pub fn call(&mut self) -> bool {
        !self.waiting.is_empty() && !std::mem::replace(&mut self.is_called, true)
    }

    pub fn next(&mut self) -> Option<Scheduled> {
        self.is_called = false;
        let racing = || self.waiting.range(((RACING, 0), 0)..((RACING + 1, 0), 0));
        let oldest = racing().nth(MOST_WAITING_RACES).and(racing().next_back());
        let key = *oldest.or(self.waiting.first_key_value())?.0;
        self.waiting.remove(&key).map(|scheduled| *scheduled)
    }
}

fn rank(scheduled: &Scheduled) -> (u8, u64) {
    let Scheduled { piece, age, .. } = scheduled;
    let is_plain = !piece.network.terminals().any(|terminal| piece.network.is_leaf(terminal));
    match age {
        _ if is_plain && scheduled.race_work().is_some() => (RACING, *age),
        0 => (0, 0),
        _ => (RACING + 1, *age),
    }
}
