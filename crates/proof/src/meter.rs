//! Counts the work of a dynamic program, which cannot be told from the size of its witness.

use crate::Checked;
use crate::rejection::ensure;
use crate::stop::{Stop, go_on};

/// Its memory counts as this much work for each byte, and has a limit of its own.
const WORK_PER_HELD_BYTE: u64 = 16;
const MOST_HELD_BYTES: u64 = 1 << 32;

#[derive(Clone, Copy)]
pub(crate) struct Meter<'s> {
    stop: Stop<'s>,
    limit: u64,
    work: u64,
    most_held: u64,
}

impl<'s> Meter<'s> {
    pub fn new(limit: u64, stop: Stop<'s>) -> Self {
        Self { stop, limit, work: 0, most_held: 0 }
    }

    pub fn spent(&self) -> u64 {
        self.work.max(WORK_PER_HELD_BYTE * self.most_held)
    }

    pub fn spend(&mut self, work: usize) -> Checked {
        self.work = self.work.saturating_add(work as u64);
        ensure!(self.spent() <= self.limit, "it takes more work than it states");
        go_on(self.stop)
    }

    /// The program now has, or is about to have, this many bytes.
    pub fn hold(&mut self, bytes: usize) -> Checked {
        ensure!(bytes as u64 <= MOST_HELD_BYTES, "it takes too much memory");
        self.most_held = self.most_held.max(bytes as u64);
        self.spend(0)
    }
}
