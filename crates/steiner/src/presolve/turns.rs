//! Which piece has the next turn.
//!
//! Those with no bound come first. The whole gap is the sum of theirs, so a region's pieces then come on at one pace
//! (journal/a-million-premises.md). But if many small or plain ones have begun a race, the oldest is finished, or the
//! memory of all would add up.

use crate::schedule::Scheduled;
use crate::tuning::{MOST_WAITING_RACES, REGION_FEWEST_EDGES};
use std::collections::BTreeMap;

/// The class of the small or plain pieces that have a race.
const RACING: u8 = 1;

/// A piece's class and age, and its place in the order in which they came.
type Key = ((u8, u64), u64);

#[derive(Default)]
pub(super) struct Turns {
    waiting: BTreeMap<Key, Box<Scheduled>>,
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
        self.waiting.remove(&choose(&self.waiting)?).map(|scheduled| *scheduled)
    }
}

fn choose<T>(waiting: &BTreeMap<Key, T>) -> Option<Key> {
    let racing = || waiting.range(((RACING, 0), 0)..).map(|(&key, _)| key);
    let youngest = waiting.keys().copied().take(1).chain(racing().take(1)).min_by_key(|&((_, age), _)| age);
    racing().nth(MOST_WAITING_RACES).and(racing().next_back()).or(youngest)
}

fn rank(scheduled: &Scheduled) -> (u8, u64) {
    let network = &scheduled.piece.network;
    let is_region =
        network.edge_count() > REGION_FEWEST_EDGES && network.terminals().any(|at| network.is_leaf(at));
    (if !is_region && scheduled.race_work().is_some() { RACING } else { 0 }, scheduled.age)
}

#[test]
fn few_small_pieces_race_at_once_and_one_that_never_ends_starves_no_large_one() {
    for (small_pieces, their_turns) in [(200, 20), (1, u64::MAX)] {
        let mut waiting: BTreeMap<Key, ()> = (0..=small_pieces).map(|piece| (((0, 0), piece), ())).collect();
        let mut turns_of_the_large = 0;
        for _ in 0..5000 {
            let key @ ((_, age), piece) = choose(&waiting).unwrap();
            waiting.remove(&key);
            turns_of_the_large += u32::from(piece == 0);
            if piece == 0 || age + 1 < their_turns {
                waiting.insert(((if piece == 0 { 0 } else { RACING }, age + 1), piece), ());
            }
            assert!(
                waiting.keys().filter(|((class, _), _)| *class == RACING).count() <= MOST_WAITING_RACES + 1
            );
        }
        assert!(turns_of_the_large >= 1000);
    }
}
