//! The leaves of a place's search, each with an LP of its own.

use crate::effort::{Effort, Share};
use crate::graph::Vertex;
use crate::lp::cut_lp::CutLp;
use crate::tuning::{
    CASES_FEWEST_ROUNDS, CASES_MOST_ROUNDS, CASES_NEGLIGIBLE, CASES_ROUND_LEAVES, CASES_SETTLED_SHARE,
    PLACE_ITERATIONS,
};
use rustc_hash::FxHashSet;

/// A leaf of a place's search.
pub(super) struct Tip {
    pub relaxation: CutLp,
    /// By how much the best tree exceeds its bound.
    pub gap: f64,
    /// A guess at what would be left of that if its LP were solved.
    pub guess: f64,
    /// The vertices that have gained too little here.
    pub tried: FxHashSet<Vertex>,
    pub depth: u32,
    pub state: State,
    /// Whether a better tree has been sought among its values.
    pub was_rival: bool,
    /// Whether all its trials in this visit have gained too little.
    pub is_stuck: bool,
    /// The edges that its trial has moved, unless that was all. Its first round keeps to those.
    pub near: Option<Vec<bool>>,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum State {
    /// It needs at least so many rounds.
    Loose([u32; 2]),
    /// More rounds would not close it.
    Settled,
    /// They might, but it has had its share for this visit.
    Lagging,
}

#[derive(Clone, Copy)]
pub(super) struct Goal {
    /// A leaf is split only if its gap is more than this, and is left alone once it is less than that.
    pub much: f64,
    pub little: f64,
    /// No leaf is split once the visit's splits have taken this work.
    pub budget: u64,
}

impl Tip {
    pub fn new(relaxation: CutLp, depth: u32) -> Self {
        let ledger = relaxation.ledger();
        let ([gap, guess], state) = (ledger.gaps(), State::Loose(CASES_FEWEST_ROUNDS[1]));
        Self {
            gap,
            guess,
            relaxation,
            tried: FxHashSet::default(),
            depth,
            state,
            was_rival: false,
            is_stuck: false,
            near: None,
        }
    }

    /// It goes by the LP's own gap, once that is known.
    pub fn urgency(&self) -> f64 {
        if self.state == State::Settled { self.guess } else { self.gap }
    }

    /// Whether its LP would have next to no gap, if it were solved. Only long runs can tell.
    pub fn only_lags(&self) -> bool {
        self.relaxation.has_long_chains() && self.guess <= self.gap / 10.0
    }

    pub fn tighten(&mut self, goal: Goal, share: Share, effort: &mut Effort) {
        let State::Loose(fewest) = self.state else { return };
        let (mut own, mut least, [mut gap, mut guess]) =
            (self.relaxation.clone(), self.gap, [self.gap, self.guess]);
        self.state = State::Lagging;
        for round in 1..=own.pick(CASES_MOST_ROUNDS) {
            if self.gap <= goal.little || effort.interrupted() {
                break;
            }
            let before = guess;
            own.pace(own.pick([least, least.max(-guess)]));
            own.wants_zero_half = own.allows_zero_half && guess > gap / 10.0;
            effort.on_at_most(share(), |effort| {
                own.round_in_place(self.near.take().as_deref(), PLACE_ITERATIONS, effort)
            });
            [gap, guess] = own.ledger().gaps();
            least = least.min(gap);
            // New cuts first lower a bound.
            if gap <= least.max(1.5 * least) {
                (self.gap, self.relaxation) = (gap, own.clone());
            }
            self.guess = guess.min(least);
            if round >= own.pick(fewest)
                && guess > own.pick(CASES_SETTLED_SHARE) * least
                && guess > own.pick(CASES_ROUND_LEAVES) * before
            {
                self.state = State::Settled;
                break;
            } else if self.gap < own.pick(CASES_NEGLIGIBLE) * goal.much {
                break;
            }
        }
        self.relaxation.values = own.values;
    }
}
