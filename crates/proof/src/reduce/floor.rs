//! A bound on a piece that is only shown. It changes nothing else, so it is no step, and can be checked on any thread.

use super::piece::Piece;
use super::{floor_of, follow};
use crate::format::Move;
use crate::search::{Problem, Search};
use crate::stop::Stop;
use crate::{Checked, Cost, Fingerprint, Summary};
use std::sync::Arc;

/// What was left of a piece at one time.
pub struct Remainder {
    whole: Fingerprint,
    summary: Summary,
    problem: Problem,
}

/// A bound on the graph that a piece was made with.
pub struct Floor {
    whole: Fingerprint,
    cost: Cost,
}

impl Piece {
    pub fn remainder(&self) -> Remainder {
        Remainder { whole: self.whole, summary: self.summary, problem: self.problem() }
    }

    /// That of another graph is passed over.
    pub fn raise_floor(&mut self, floor: Floor) {
        if floor.whole == self.whole {
            self.summary.floor = self.summary.floor.max(floor.cost);
        }
    }
}

impl Remainder {
    /// What the moves show, up to `target`.
    pub fn floor(self, target: Cost, moves: &[Move], stop: Stop) -> Checked<Floor> {
        let mut search = Search::new(Arc::new(self.problem), target, follow);
        search.play_for_bound(moves, stop)?;
        Ok(Floor { whole: self.whole, cost: floor_of(self.summary, &search) })
    }
}
