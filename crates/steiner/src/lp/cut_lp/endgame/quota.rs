//! The work that all threads of a pass may do before they pause.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

pub(super) struct Quota {
    spent: AtomicU64,
    most: u64,
}

impl Quota {
    pub fn of(most: u64) -> Self {
        Self { spent: 0.into(), most }
    }

    pub fn spend(&self, work: u64) {
        self.spent.fetch_add(work, Relaxed);
    }

    pub fn left(&self) -> u64 {
        self.most.saturating_sub(self.spent.load(Relaxed))
    }

    pub fn is_used_up(&self) -> bool {
        self.spent.load(Relaxed) >= self.most
    }
}
