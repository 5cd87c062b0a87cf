//! The memory that files take while no work needs them (rule 11).
//!
//! A file lingers after it was fetched, served or verified, since it is often wanted again. A peer that refills its
//! disk, and the one that serves it, go through a fleet's whole history in that time. So the files have a share of the
//! memory. Beyond it the longest unused are let go, and no old job's download begins.

use super::shelf::Sizes;
use super::{Admission, Job};
use crate::JobId;
use crate::base::outbox::Outbox;
use std::collections::BTreeMap;

#[derive(Default)]
pub struct Cache {
    sizes: Sizes,
}

impl Cache {
    /// After each of the job's turns.
    pub fn weigh(&mut self, job: &Job) {
        let is_parsed = job.file.instance().is_some();
        let is_in_work =
            job.fit.admission == Admission::Admitted || (is_parsed && job.hints.ended_at.is_none());
        let packed = job.file.bytes().map_or(0, |bytes| bytes.len() as u64);
        let size = packed.max(if is_parsed { u64::from(job.spec.options.needs.to_read) << 20 } else { 0 });
        self.sizes.set(job.id, if job.is_running() && is_in_work { 0 } else { size });
    }

    pub fn bytes(&self) -> u64 {
        self.sizes.total()
    }

    pub fn is_full(&self, out: &Outbox) -> bool {
        self.sizes.is_over_share(out)
    }

    pub fn shrink(&mut self, to_nothing: bool, jobs: &mut BTreeMap<JobId, Box<Job>>, out: &Outbox) {
        while to_nothing || self.is_full(out) {
            let held = self.sizes.jobs().filter_map(|job| jobs.get(&job));
            let idle = held.filter(|job| job.hints.ended_at.is_none());
            let oldest = idle.filter_map(|job| Some((job.file.lingers_until()?, job.id))).min();
            let Some(job) = oldest.and_then(|(_, job)| jobs.get_mut(&job)) else { return };
            job.file.let_go();
            self.weigh(job);
        }
    }
}
