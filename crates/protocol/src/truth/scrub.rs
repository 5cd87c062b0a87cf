//! Reads back what the disk holds, so that a damaged copy is replaced while there is still a good one.
//!
//! After a boot it checks every file at once, and the peer is not ready until it has. From then on it goes round slowly.

use super::Jobs;
use crate::base::outbox::Outbox;
use crate::base::tuning::{HELD_FRACTION, MOST_FILES_CHECKED};
use crate::{JobId, Time};

#[derive(Default)]
pub struct Scrub {
    /// Where the present round has got to.
    last: Option<JobId>,
    /// Those of the first round that are being read, with their sizes.
    checking: Vec<(JobId, u64)>,
    /// When to go on. `None` during the first round.
    rests_until: Option<Time>,
}

impl Scrub {
    /// Whether every file has been looked at since the boot.
    pub fn is_done(&self) -> bool {
        self.rests_until.is_some()
    }

    pub fn advance(&mut self, jobs: &mut Jobs, out: &mut Outbox) {
        match self.rests_until {
            None => self.check_all(jobs, out),
            Some(until) if out.now() >= until => self.check_one(jobs, out),
            Some(_) => {}
        }
    }

    fn check_all(&mut self, jobs: &mut Jobs, out: &mut Outbox) {
        self.checking.retain(|&(job, _)| jobs.get(job).is_some_and(|job| job.file.is_being_read()));
        let room = u64::from(out.config().memory / HELD_FRACTION) << 20;
        while let Some(job) = jobs.after(self.last) {
            let size = u64::from(job.spec.file.length);
            let taken: u64 = self.checking.iter().map(|&(_, size)| size).sum();
            if self.checking.len() >= MOST_FILES_CHECKED || (taken > 0 && taken + size > room) {
                return;
            }
            self.last = Some(job.id);
            if job.check_file(out) {
                self.checking.push((job.id, size));
            }
        }
        if self.checking.is_empty() {
            (self.last, self.rests_until) = (None, Some(out.now() + out.timing.scrub_rest()));
        }
    }

    fn check_one(&mut self, jobs: &mut Jobs, out: &mut Outbox) {
        let next = std::iter::from_fn(|| {
            let job = jobs.after(self.last)?;
            self.last = Some(job.id);
            Some((job.id, job.verdict().mark().is_forgotten()))
        })
        .find(|&(_, is_forgotten)| !is_forgotten);
        let rest = match next.and_then(|(job, _)| jobs.wake(job)) {
            Some(job) => out.timing.scrub_per_mib() * (1 + (job.check_disk(out) >> 20) as u32),
            None => {
                self.last = None;
                out.timing.scrub_rest()
            }
        };
        self.rests_until = Some(out.now() + rest);
    }
}
