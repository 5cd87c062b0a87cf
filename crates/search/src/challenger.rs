//! Presolve goes on beside the search, with a share of its effort. No plan is final.
//!
//! A **challenger** starts from the plan that is searched, and needs nothing else, so any peer can be one. It wins
//! with a plan that would be finished long before the search is. The search's ledgers are then dropped (rule 3).

use crate::outlook::Forecast;
use crate::{Context, Failure};
use std::time::Duration;

/// The most that a challenger gets: of the search's effort so far, and of all that the search is expected to take.
const SHARE_SO_FAR: f64 = 0.5;
const SHARE_OF_ALL: f64 = 0.125;
/// A turn disturbs a worker, so it must be this long, and a quarter as long as all before it.
const SHORTEST_TURN: Duration = Duration::from_millis(250);
/// The search is expected to take at most this many times its effort so far.
const BELIEVED: f64 = 256.0;
/// A new plan must look this many times shorter than the rest of the search, since both are guesses.
const MARGIN: f64 = 4.0;

pub trait Challenger: Send {
    /// Works for a fraction of a second, on one thread. The context's costs and solutions are the whole instance's.
    /// After an interruption it must not be run again.
    fn run(&mut self, rival: Rival, context: &mut dyn Context) -> Result<Challenge, Failure>;
}

pub enum Challenge {
    Paused,
    /// Nothing is worth trying until the search has grown, or has found a better solution.
    Idle,
    Won(Vec<u8>),
}

/// The search that is challenged.
#[derive(Clone, Copy, Debug, Default)]
pub struct Rival {
    /// Of all its threads.
    pub effort: Duration,
    pub nodes: u64,
    pub share_done: f64,
}

impl Rival {
    /// With no forecast, it is taken to be half way.
    pub fn new(effort: Duration, nodes: u64, forecast: Option<Forecast>) -> Self {
        Self { effort, nodes, share_done: forecast.map_or(0.5, |forecast| forecast.share_done(nodes)) }
    }

    /// How many times its effort so far the whole search takes.
    pub fn growth(self) -> f64 {
        self.share_done.max(BELIEVED.recip()).recip()
    }

    /// All that a challenger will get. A method that needs more is not worth beginning.
    pub fn horizon(self) -> Duration {
        self.effort.mul_f64(SHARE_OF_ALL * self.growth())
    }

    /// By a plan whose search takes this share of the work of all of this one's.
    pub fn is_beaten_by(self, share: f64) -> bool {
        share == 0.0 || MARGIN * share < 1.0 - self.share_done
    }

    fn allowance(self) -> Duration {
        self.horizon().min(self.effort.mul_f64(SHARE_SO_FAR))
    }
}

/// When a challenger has its turns. Those that have had less come first.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Turns {
    used: Duration,
    was_cut_short: bool,
}

impl Turns {
    pub fn is_due(self, rival: Rival) -> bool {
        let least = if self.was_cut_short { Duration::ZERO } else { self.used / 4 };
        rival.allowance() >= self.used + least.max(SHORTEST_TURN)
    }

    /// For a turn that has lasted so long.
    pub fn is_over(self, time: Duration, rival: Rival) -> bool {
        self.used + time >= rival.allowance()
    }

    /// One that had nothing to do saves nothing up.
    pub fn end(&mut self, time: Duration, was_idle: bool, rival: Rival) {
        self.used = (self.used + time).max(if was_idle { rival.allowance() } else { Duration::ZERO });
        self.was_cut_short = self.used < rival.allowance();
    }
}
