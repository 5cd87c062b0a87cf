//! Peers that race one presolve should differ. Their trees reach each other, so not all of them need look for trees.

use super::entrant::Entrant;
use search::Seat;

/// A method that a seat dislikes waits as if its forecast were this many times longer.
const DISLIKE: f64 = 16.0;

#[derive(Clone, Copy)]
pub(super) enum Taste {
    Even,
    Bounds,
    Programs,
    Trees,
}

impl Taste {
    pub fn of(seat: Seat) -> Self {
        use Taste::*;
        const IN_TURN: [Taste; 5] = [Bounds, Bounds, Programs, Trees, Even];
        if seat == Seat::FIRST { Even } else { IN_TURN[seat.0 as usize % IN_TURN.len()] }
    }

    pub fn handicap(self, entrant: Entrant) -> f64 {
        match (self, matches!(entrant, Entrant::Search(_))) {
            (Self::Bounds | Self::Trees, false) | (Self::Programs, true) => DISLIKE,
            _ => 1.0,
        }
    }

    /// The work of proving that the search for trees keeps up with.
    pub fn weigh(self, proving: u64) -> u64 {
        match self {
            Self::Even => proving,
            Self::Bounds | Self::Programs => 0,
            Self::Trees => proving.saturating_mul(DISLIKE as u64),
        }
    }
}
