//! Reads back what the disk holds, so that a damaged copy is replaced while there is still a good one.
//!
//! After a boot it checks the progress of every stopped job and every file at once, and the peer is not ready until it has. From then on it goes round slowly.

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
    /// The jobs whose progress has yet to be looked at since the boot, and those for which that is under way.
    unseen: Vec<JobId>,
    looking: Vec<JobId>,
    /// The forgotten jobs whose deletions this boot has yet to repeat, and when to go on with them.
    unswept: Vec<JobId>,
    next_sweep: Time,
    /// When to go on. `None` during the first round.
    rests_until: Option<Time>,
}

impl Scrub {
    pub fn new(jobs: &Jobs) -> Self {
        let stopped = jobs.all().filter(|job| !job.is_running() && !job.verdict().mark().is_proved());
        let unswept = jobs.buried().filter(|(_, mark)| mark.is_forgotten()).map(|(job, _)| job).collect();
        Self { unseen: stopped.map(|job| job.id).collect(), unswept, ..Self::default() }
    }

    /// Whether every file has been looked at since the boot.
    pub fn is_done(&self) -> bool {
        self.rests_until.is_some() && self.looking.is_empty()
    }

    /// Whether progress waits for its turn to be read since the boot. A neighbour would take it that there is none.
    pub fn hides_progress(&self, jobs: &Jobs) -> bool {
        !self.unseen.is_empty()
            || jobs.running().any(|job| job.plans.awaits_disk && job.disk.progress.awaits_room().is_some())
    }

    pub fn advance(&mut self, jobs: &mut Jobs, out: &mut Outbox) {
        self.look_at_progress(jobs, out);
        self.sweep(jobs, out);
        match self.rests_until {
            None => self.check_all(jobs, out),
            Some(until) if out.now() >= until => self.check_one(jobs, out),
            Some(_) => {}
        }
    }

    /// Neighbours cannot tell that they lack it until then, so this does not wait for the files.
    fn look_at_progress(&mut self, jobs: &mut Jobs, out: &mut Outbox) {
        self.looking.retain(|&job| jobs.get(job).is_some_and(|job| job.kept.is_looking()));
        while self.looking.len() < MOST_FILES_CHECKED
            && let Some(job) = self.unseen.pop()
        {
            let Some(job) = jobs.wake(job) else { continue };
            job.kept.check();
            self.looking.extend(job.kept.is_looking().then_some(job.id));
        }
        // A look that turns out to be needless brings no answer from the disk.
        if !self.looking.is_empty() {
            out.timer(out.timing.moment());
        }
    }

    /// Deletions get no answer, so they go by the clock.
    fn sweep(&mut self, jobs: &mut Jobs, out: &mut Outbox) {
        if !self.unswept.is_empty() && out.is_due(self.next_sweep) {
            self.next_sweep = out.timer(out.timing.moment());
            let due = self.unswept.split_off(self.unswept.len().saturating_sub(MOST_FILES_CHECKED));
            due.into_iter().for_each(|job| _ = jobs.wake(job));
        }
    }

    fn check_all(&mut self, jobs: &mut Jobs, out: &mut Outbox) {
        self.checking.retain(|&(job, _)| jobs.get(job).is_some_and(|job| job.file.is_being_read()));
        let room = u64::from(out.config().memory / HELD_FRACTION) << 20;
        while self.checking.len() < MOST_FILES_CHECKED
            && let Some(job) = jobs.wake_after(self.last)
        {
            let size = u64::from(job.spec.file.length);
            let taken: u64 = self.checking.iter().map(|&(_, size)| size).sum();
            if taken > 0 && taken + size > room {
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
        let rest = match jobs.wake_after(self.last).inspect(|job| self.last = Some(job.id)) {
            Some(job) => out.timing.scrub_per_mib() * (1 + (job.check_disk(out) >> 20) as u32),
            None => {
                self.last = None;
                out.timing.scrub_rest()
            }
        };
        self.rests_until = Some(out.now() + rest);
    }
}
