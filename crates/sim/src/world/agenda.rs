//! Virtual time: a queue of what happens next.

use protocol::Time;
use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::time::Duration;

pub(crate) struct Agenda<T> {
    now: Time,
    /// Nanoseconds, a serial number that keeps ties in order, and an index into `slots`.
    due: BinaryHeap<Reverse<(u64, u64, usize)>>,
    slots: Vec<Option<T>>,
    free: Vec<usize>,
    serial: u64,
}

impl<T> Agenda<T> {
    pub fn new() -> Self {
        Self { now: Time::ZERO, due: BinaryHeap::new(), slots: Vec::new(), free: Vec::new(), serial: 0 }
    }

    pub fn now(&self) -> Time {
        self.now
    }

    pub fn after(&mut self, delay: Duration, item: T) {
        self.at(self.now + delay, item);
    }

    pub fn at(&mut self, time: Time, item: T) {
        let slot = self.free.pop().unwrap_or_else(|| {
            self.slots.push(None);
            self.slots.len() - 1
        });
        self.slots[slot] = Some(item);
        self.serial += 1;
        self.due.push(Reverse((time.max(self.now).as_nanos() as u64, self.serial, slot)));
    }

    /// The next item, if it is due by `time`.
    pub fn take_due(&mut self, time: Time) -> Option<T> {
        let Reverse((nanos, ..)) = self.due.peek()?;
        if Time::from_nanos(*nanos) <= time { self.advance() } else { None }
    }

    /// Moves the time on to the next item.
    pub fn advance(&mut self) -> Option<T> {
        let Reverse((nanos, _, slot)) = self.due.pop()?;
        self.now = Time::from_nanos(nanos);
        self.free.push(slot);
        self.slots[slot].take()
    }
}
