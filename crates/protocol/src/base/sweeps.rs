//! When a peer may next walk all its running jobs.
//!
//! Events come in proportion to the jobs, so a walk after each would take the square. A **sweep** is therefore followed
//! by a rest in proportion to the jobs and tasks that it walked. Events are dealt with meanwhile, and one sweep serves them all.

use super::outbox::Outbox;
use super::tuning::{HUNGRY_REST_FRACTION, JOBS_PER_REST};
use crate::Time;
use std::time::Duration;

#[derive(Default)]
pub struct Sweeps {
    last: Time,
    rest: Duration,
    /// An event has come since the last one.
    is_owed: bool,
}

impl Sweeps {
    /// Returns whether to sweep now. If not, the next tick does.
    pub fn begin(
        &mut self,
        is_tick: bool,
        is_hungry: bool,
        jobs: impl FnOnce() -> usize,
        out: &Outbox,
    ) -> bool {
        self.is_owed = !is_tick && out.now() < self.rested(is_hungry);
        if !self.is_owed {
            let rest = out.timing.sweep_rest() * (jobs() / JOBS_PER_REST) as u32;
            (self.last, self.rest) = (out.now(), rest.min(out.timing.longest_sweep_rest()));
        }
        !self.is_owed
    }

    /// A tick is a sweep too, so timers that fall within a rest share one.
    pub fn next_tick(&self, is_hungry: bool, out: &Outbox) -> Time {
        if self.is_owed { self.rested(is_hungry) } else { self.rested(is_hungry).max(out.next_tick()) }
    }

    /// The peer `is_hungry` if a thread waits for queued work.
    fn rested(&self, is_hungry: bool) -> Time {
        self.last + if is_hungry { self.rest / HUNGRY_REST_FRACTION } else { self.rest }
    }
}
