//! When a planner writes a bookmark.
//!
//! With helpers, the fleet keeps each task's output and each solver outlives the planner, so bookmarks are few. With none,
//! a stop takes all solvers along. Bookmarks then hold those too, and come as other solvers' drafts do.

use crate::chore::Chore;
use crate::tuning::MARKED_BYTES_PER_SECOND;
use search::{Context, DraftTimer};
use std::time::{Duration, Instant};

pub struct Marking {
    every: Duration,
    /// With helpers.
    next: Instant,
    timer: DraftTimer,
    writing: Chore,
}

impl Marking {
    pub fn new(every: Duration) -> Self {
        Self { every, next: Instant::now() + every, timer: DraftTimer::default(), writing: Chore::default() }
    }

    pub fn add(&mut self, work: Duration) {
        self.timer.add(work);
    }

    pub fn is_due(&self, has_news: bool, context: &dyn Context) -> bool {
        let is_pausing = context.wants_pause();
        has_news && Instant::now() >= self.next
            || context.helpers() == 0 && self.timer.is_due(is_pausing) && self.writing.is_due(is_pausing)
    }

    pub fn write(&mut self, write: impl FnOnce() -> Vec<u8>) -> Vec<u8> {
        let bookmark = self.writing.run(write);
        self.timer.on_draft(&bookmark);
        let to_send = Duration::from_secs_f64(bookmark.len() as f64 / MARKED_BYTES_PER_SECOND);
        self.next = Instant::now() + if self.every.is_zero() { self.every } else { self.every.max(to_send) };
        bookmark
    }
}
