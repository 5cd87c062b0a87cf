//! When a run is saved.

use std::time::{Duration, Instant};

/// Between saves lies at most a tenth of the time so far, within these limits.
const SHORTEST_PAUSE: Duration = Duration::from_secs(2);
const LONGEST_PAUSE: Duration = Duration::from_secs(30);
/// At the root, for the outputs of tasks.
const LONGEST_PAUSE_AT_ROOT: Duration = Duration::from_secs(3);
/// A better tree or bound waits so long to be saved and shown. A shorter solve writes nothing.
const PAUSE_FOR_NEWS: Duration = Duration::from_millis(900);
/// A save that is not due waits so many times as long as the last one took.
const PAUSE_PER_WRITE: u32 = 4;

/// From when on a save is made for each reason.
pub struct Pace {
    pub anyway: Instant,
    pub for_draft: Instant,
    pub for_news: Instant,
}

impl Pace {
    pub fn new(started: Instant) -> Self {
        let first = started + PAUSE_FOR_NEWS;
        Self { anyway: started + SHORTEST_PAUSE, for_draft: first, for_news: first }
    }

    /// Just after a save that `began` then.
    pub fn after(began: Instant, started: Instant, is_at_root: bool) -> Self {
        let (now, longest) = (Instant::now(), if is_at_root { LONGEST_PAUSE_AT_ROOT } else { LONGEST_PAUSE });
        let for_draft = now + (now - began) * PAUSE_PER_WRITE;
        let anyway = now + ((now - started) / 10).clamp(SHORTEST_PAUSE, longest);
        Self { anyway, for_draft, for_news: for_draft.max(began + PAUSE_FOR_NEWS) }
    }
}
