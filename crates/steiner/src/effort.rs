//! Budgets counted in work, not in time, so that the solver's choices do not depend on the machine's load.

/// How much work passes between two looks at the interruption flag.
const POLL_EVERY: u64 = 1 << 19;

/// A unit of work is about one entry of an array touched: a nanosecond or two.
pub struct Effort<'a> {
    spent: u64,
    limit: u64,
    next_poll: u64,
    stopped: bool,
    interrupted: &'a dyn Fn() -> bool,
}

impl<'a> Effort<'a> {
    pub fn new(limit: u64, interrupted: &'a dyn Fn() -> bool) -> Self {
        Self { spent: 0, limit, next_poll: 0, stopped: false, interrupted }
    }

    /// Counts work, and says whether to go on.
    #[inline]
    pub fn spend(&mut self, work: u64) -> bool {
        self.spent += work;
        if self.spent >= self.next_poll {
            self.next_poll = self.spent + POLL_EVERY;
            self.stopped |= (self.interrupted)();
        }
        self.remains()
    }

    pub fn remains(&self) -> bool {
        !self.stopped && self.spent < self.limit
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

    /// Runs a task on at most `share` of what is left.
    pub fn within<T>(&mut self, share: u64, task: impl FnOnce(&mut Self) -> T) -> T {
        let limit = self.limit;
        self.limit = limit.min(self.spent.saturating_add(share));
        let result = task(self);
        self.limit = limit;
        result
    }
}
