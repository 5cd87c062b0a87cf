//! Which peer is asked first. It is the one that took over from the last, until an earlier one of the list is back.

use crate::lock;
use std::sync::Mutex;
use std::time::Duration;
use tokio::time::Instant;

/// The earlier ones are tried this often. That doubles while one comes back only to fail again.
const PAUSES: (Duration, Duration) = (Duration::from_secs(3), Duration::from_secs(60));

#[derive(Default)]
pub struct Favourite(Mutex<State>);

#[derive(Default)]
struct State {
    index: usize,
    pause: Duration,
    next_look: Option<Instant>,
    returned: Option<Instant>,
}

impl Favourite {
    pub fn get(&self) -> usize {
        lock(&self.0).index
    }

    /// A request that began at the `first` was answered by another. One that began before the last move says nothing new.
    pub fn on_answer(&self, first: usize, index: usize, now: Instant) {
        let mut state = lock(&self.0);
        if state.index == first && index != first {
            let is_relapse = state.returned.take().is_some_and(|returned| now < returned + PAUSES.1);
            state.pause = if is_relapse { PAUSES.1.min(2 * state.pause) } else { PAUSES.0 };
            (state.index, state.next_look) = (index, Some(now + state.pause));
        }
    }

    /// How many earlier peers to try now, if that is due.
    pub fn look_back(&self, now: Instant) -> Option<usize> {
        let mut state = lock(&self.0);
        state.next_look.filter(|&due| state.index > 0 && due <= now)?;
        state.next_look = Some(now + state.pause);
        Some(state.index)
    }

    pub fn on_return(&self, index: usize, now: Instant) {
        let mut state = lock(&self.0);
        if index < state.index {
            (state.index, state.returned) = (index, Some(now));
        }
    }
}

#[test]
fn late_answers_do_not_undo_a_return_and_a_peer_that_fails_again_is_tried_more_seldom() {
    let (favourite, now) = (Favourite::default(), Instant::now());
    favourite.on_answer(0, 2, now);
    assert_eq!(
        [now, now + PAUSES.0, now + PAUSES.0].map(|at| favourite.look_back(at)),
        [None, Some(2), None]
    );
    favourite.on_return(0, now);
    favourite.on_answer(2, 2, now);
    assert_eq!(favourite.get(), 0);
    favourite.on_answer(0, 1, now);
    assert_eq!([1, 2].map(|pauses| favourite.look_back(now + pauses * PAUSES.0)), [None, Some(1)]);
}
