//! One machine's clock. It never runs backwards, but it may jump ahead, race or crawl.

use protocol::Time;
use std::time::Duration;

pub(crate) struct Clock {
    set_at: Time,
    read_then: Time,
    percent: u32,
}

impl Clock {
    pub fn new(now: Time, reading: Time) -> Self {
        Self { set_at: now, read_then: reading, percent: 100 }
    }

    pub fn read(&self, now: Time) -> Time {
        self.read_then + (now - self.set_at) * self.percent / 100
    }

    /// The true time by which the clock shows `reading`.
    pub fn when(&self, reading: Time) -> Time {
        let nanos = (reading.saturating_sub(self.read_then).as_nanos() * 100).div_ceil(self.percent.into());
        self.set_at + Duration::from_nanos(nanos.min(1 << 62) as u64)
    }

    pub fn upset(&mut self, now: Time, jump: Duration, percent: u32) {
        *self = Self { set_at: now, read_then: self.read(now) + jump, percent };
    }
}
