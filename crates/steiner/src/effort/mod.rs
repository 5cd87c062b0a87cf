//! Budgets counted in work, not in time, so that the solver's choices do not depend on the machine's load.

mod helpers;
mod lockstep;
#[cfg(test)]
mod tests;

pub(crate) use lockstep::lockstep;

use crate::tuning::WORK_PER_POLL;

/// A unit of work is about one entry of an array touched: a nanosecond or two.
pub struct Effort<'a> {
    spent: u64,
    limit: u64,
    next_poll: u64,
    stopped: bool,
    threads: usize,
    interrupted: &'a dyn Fn() -> bool,
}

impl<'a> Effort<'a> {
    pub fn new(limit: u64, interrupted: &'a dyn Fn() -> bool) -> Self {
        Self { spent: 0, limit, next_poll: 0, stopped: false, threads: crate::share::threads(), interrupted }
    }

    pub(crate) fn on_threads(self, threads: usize) -> Self {
        Self { threads, ..self }
    }

    /// How many threads its work may be shared among. The work of all counts.
    pub(crate) fn threads(&self) -> usize {
        self.threads
    }

    /// Runs a task that is too small for more threads than these.
    pub(crate) fn on_at_most<T>(&mut self, threads: usize, task: impl FnOnce(&mut Self) -> T) -> T {
        let all = self.threads;
        self.threads = threads.clamp(1, all);
        let result = task(self);
        self.threads = all;
        result
    }

    /// Counts work, and says whether to go on.
    #[inline]
    pub fn spend(&mut self, work: u64) -> bool {
        self.spent += work;
        if self.spent >= self.next_poll {
            self.next_poll = self.spent + WORK_PER_POLL;
            self.stopped |= (self.interrupted)();
        }
        self.remains()
    }

    pub fn remains(&self) -> bool {
        !self.stopped && self.spent < self.limit
    }

    /// Whether [`Effort::spend`] has seen an interruption.
    pub(crate) fn has_stopped(&self) -> bool {
        self.stopped
    }

    pub fn interrupted(&self) -> bool {
        (self.interrupted)()
    }

    pub fn left(&self) -> u64 {
        self.limit.saturating_sub(self.spent)
    }

    pub fn spent(&self) -> u64 {
        self.spent
    }

    /// Runs a task that would lose its work if it were cut short. Only an interruption does that.
    pub fn to_the_end<T>(&mut self, task: impl FnOnce(&mut Self) -> T) -> T {
        self.within(u64::MAX, task)
    }

    /// Runs a task with so much `work` left, whatever is left of this.
    pub(crate) fn within<T>(&mut self, work: u64, task: impl FnOnce(&mut Self) -> T) -> T {
        let limit = std::mem::replace(&mut self.limit, self.spent.saturating_add(work));
        let result = task(self);
        self.limit = limit;
        result
    }
}
