//! The time as a peer sees it, and when it must next be woken.
//!
//! No timer is stored or cancelled. Whoever waits for a moment asks whether it is due at every tick, and the earliest
//! that was not is the next tick.

use crate::Time;

pub struct Clock {
    now: Time,
    next_tick: Time,
    /// When it last went on after a pause.
    pub woke: Time,
}

impl Clock {
    pub fn new(now: Time) -> Self {
        Self { now, next_tick: now, woke: Time::ZERO }
    }

    pub fn now(&self) -> Time {
        self.now
    }

    /// It never goes back, whatever the host's does.
    pub fn set(&mut self, now: Time) {
        self.now = self.now.max(now);
    }

    pub fn is_due(&mut self, moment: Time) -> bool {
        if moment > self.now {
            self.next_tick = self.next_tick.min(moment);
        }
        moment <= self.now
    }

    pub fn next_tick(&self) -> Time {
        self.next_tick
    }

    pub fn begin_tick(&mut self) {
        self.next_tick = Time::MAX;
    }
}
