//! How long a peer keeps off work after a failure: from that job at first, and from all if the next fails too.

use crate::base::outbox::Outbox;
use crate::base::tuning::MOST_DOUBLINGS;
use crate::{JobId, Time};
use std::time::Duration;

#[derive(Default)]
pub struct Rest {
    /// Failures since this peer last got anything done.
    streak: u32,
    last_jobs: Vec<JobId>,
    from_all_until: Time,
}

impl Rest {
    pub fn is_well(&self) -> bool {
        self.streak == 0
    }

    pub fn succeed(&mut self) {
        *self = Self::default();
    }

    /// One failure, of one of these jobs.
    pub fn fail(&mut self, jobs: Vec<JobId>, out: &Outbox) {
        self.streak = self.streak.saturating_add(1);
        if self.streak > 1 && !jobs.iter().any(|job| self.last_jobs.contains(job)) {
            self.from_all_until = out.now() + self.length(0, out);
        }
        self.last_jobs = jobs;
    }

    /// The rest from a job, after failing this often at the same work.
    pub fn length(&self, times: u8, out: &Outbox) -> Duration {
        out.timing.first_rest() * (1 << self.streak.max(times.into()).saturating_sub(1).min(MOST_DOUBLINGS))
    }

    pub fn is_from_all_jobs(&self, out: &mut Outbox) -> bool {
        !out.is_due(self.from_all_until)
    }
}
