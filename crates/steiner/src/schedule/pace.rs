//! How fast a method's work goes by. Some use all the threads and some only one, so equal work is not equal time.
//!
//! This is the solver's only clock, and one thread never reads it.

use crate::share;
use std::time::Instant;

#[derive(Clone, Copy, Default)]
pub(super) struct Pace {
    nanoseconds: f64,
    work: f64,
}

impl Pace {
    /// Times a turn, which returns its work too.
    pub fn measure<T>(&mut self, turn: impl FnOnce() -> (T, u64)) -> T {
        let start = (share::threads() > 1).then(Instant::now);
        let (result, work) = turn();
        if let Some(start) = start {
            self.nanoseconds += start.elapsed().as_nanos() as f64;
            self.work += work as f64;
        }
        result
    }

    /// The time of a unit of work, against one thread's. It is never more, for a busy machine slows all methods.
    pub fn factor(self) -> f64 {
        ((self.nanoseconds + 1.0) / (self.work + 1.0)).min(1.0)
    }
}
