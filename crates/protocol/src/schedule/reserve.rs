//! The work of a whole site that has gone silent is claimed at once, and searched last.
//!
//! The site is as likely cut off as lost, and then it is searching those very subtrees. If the cut heals before this
//! side runs short of work, nothing has been done twice.

use super::Pool;
use crate::Time;
use crate::base::outbox::Outbox;
use crate::overlay::Overlay;
use crate::truth::Jobs;

impl Pool {
    /// Once a beat. Other jobs may keep this peer busy, so it also looks for jobs that hardly anyone else holds.
    pub fn release_reserve_of_poor_jobs(&mut self, jobs: &mut Jobs, overlay: &Overlay, out: &Outbox) {
        jobs.for_each_running(|job| {
            if self.reserve.len_of(job.id) > 0 && job.holders(out) <= overlay.gateways().count() {
                self.reserve.move_to(&mut self.queue, job, out);
            }
        });
    }

    /// `idle_since` is when this peer began to look for work, if it has found none.
    pub fn release_reserve_if_idle(&mut self, idle_since: Option<Time>, jobs: &mut Jobs, out: &mut Outbox) {
        if self.reserve.len() > 0
            && (self.is_leaving()
                || idle_since.is_some_and(|since| out.is_due(since + out.timing.reserve_wait())))
        {
            jobs.for_each_running(|job| self.reserve.move_to(&mut self.queue, job, out));
        }
    }
}
