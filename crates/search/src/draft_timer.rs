//! When a presolver makes a draft.

use std::time::Duration;

/// Each draft waits for as much work as all before it, within these limits. So a short life saves early.
const BETWEEN_DRAFTS: [Duration; 2] = [Duration::from_secs(1), Duration::from_secs(10)];
/// A pause may be a stop, so it comes with a draft after this part of that wait, or after the least wait.
const PARTS_AT_A_PAUSE: u32 = 8;
/// A draft is stored and sent, which must stay a small part of the work.
const BYTES_PER_SECOND: f64 = 16e6;

/// It counts only the time at work, and begins anew in each process.
#[derive(Clone, Copy, Default)]
pub struct DraftTimer {
    saved: Duration,
    unsaved: Duration,
    last_bytes: usize,
}

impl DraftTimer {
    pub fn add(&mut self, work: Duration) {
        self.unsaved += work;
    }

    /// The work that is left before the next draft.
    pub fn left(&self, is_pausing: bool) -> Duration {
        let [least, most] = BETWEEN_DRAFTS;
        let wait = self.saved.clamp(least, most);
        let wait = if is_pausing { least.min(wait / PARTS_AT_A_PAUSE) } else { wait };
        wait.max(Duration::from_secs_f64(self.last_bytes as f64 / BYTES_PER_SECOND))
            .saturating_sub(self.unsaved)
    }

    pub fn is_due(&self, is_pausing: bool) -> bool {
        self.left(is_pausing).is_zero()
    }

    pub fn on_draft(&mut self, draft: &[u8]) {
        *self = Self { saved: self.saved + self.unsaved, unsaved: Duration::ZERO, last_bytes: draft.len() };
    }
}

#[test]
fn drafts_come_early_and_at_pauses_unless_they_are_large() {
    let times = |is_pausing, bytes: usize| {
        let (mut timer, draft) = (DraftTimer::default(), vec![0; bytes]);
        let is_drafted = |_: &u32| {
            timer.add(Duration::from_secs(1));
            timer.is_due(is_pausing).then(|| timer.on_draft(&draft)).is_some()
        };
        Vec::from_iter((1..=40).filter(is_drafted))
    };
    assert_eq!(times(false, 1000), [1, 2, 4, 8, 16, 26, 36]);
    assert_eq!(times(true, 1000), Vec::from_iter(1..=40));
    assert_eq!(times(true, 200_000_000), [1, 14, 27, 40]);
}
