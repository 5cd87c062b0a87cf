//! The memory that the trees of ended jobs take (rule 11).
//!
//! Each is in its job's record too. So they have a share of the memory, and beyond it the oldest are replaced by
//! [stubs](crate::base::verdict::Verdict::abridge), which have only their costs. That is enough for every mark. Whatever shows, sends or
//! stores a verdict waits until the record has been read back.

use super::Job;
use super::graves::Graves;
use super::shelf::{Sizes, share};
use super::tree::{Need, Stored};
use crate::base::outbox::Outbox;
use crate::base::tuning::{MOST_FILES_CHECKED, MOST_JOBS};
use crate::{JobId, Key};
use std::collections::{BTreeMap, BTreeSet, VecDeque};

#[derive(Default)]
pub struct Trees {
    held: Sizes,
    /// Those, oldest first.
    order: VecDeque<JobId>,
    reading: BTreeSet<JobId>,
}

impl Trees {
    /// Of trees that are in use, or that the disk has yet to get.
    pub fn is_full(&self, out: &Outbox) -> bool {
        self.held.is_over_share(out)
    }

    pub fn bytes(&self) -> u64 {
        self.held.total()
    }

    /// After each of the job's turns. Returns whether it waits for its tree.
    pub(super) fn tend(&mut self, job: &mut Job, out: &mut Outbox) -> bool {
        let (need, is_abridged) = (job.tree.need.take(), job.verdict().is_abridged());
        job.tree.was_needed = need.is_some();
        if job.tree.copy != Stored::Reading {
            self.reading.remove(&job.id);
        }
        if is_abridged && job.tree.copy == Stored::AtRest && need.is_some() {
            if self.reading.len() < MOST_FILES_CHECKED && (need == Some(Need::Now) || !self.is_full(out)) {
                job.tree.copy = Stored::Reading;
                self.reading.insert(job.id);
                out.read(Key::Job(job.id));
            } else {
                out.timer(out.timing.moment());
            }
        }
        self.weigh(job, out);
        (is_abridged && need.is_some()) || job.tree.copy != Stored::AtRest
    }

    pub(super) fn weigh(&mut self, job: &Job, out: &Outbox) {
        // All the trees that are smaller than this fit in another share.
        let bytes = Some(job.verdict().bytes()).filter(|&bytes| bytes > share(out) / MOST_JOBS as u64);
        let bytes = bytes.filter(|_| !job.is_running()).unwrap_or(0);
        self.order.extend((bytes > 0 && !self.held.contains(job.id)).then_some(job.id));
        self.held.set(job.id, bytes);
        // Forgotten jobs leave theirs behind.
        if self.order.len() > 2 * self.held.count() {
            self.order.retain(|&job| self.held.contains(job));
        }
    }

    pub(super) fn shrink(
        &mut self,
        to_nothing: bool,
        jobs: &mut BTreeMap<JobId, Box<Job>>,
        graves: &mut Graves,
        out: &Outbox,
    ) {
        for _ in 0..self.order.len() {
            let is_full = to_nothing || self.is_full(out);
            let Some(id) = self.order.pop_front_if(|_| is_full) else { return };
            match jobs.get_mut(&id) {
                Some(job) if job.tree.was_needed || !job.has_stored_record() => {
                    self.order.push_back(id);
                    continue;
                }
                Some(job) => job.abridge(),
                None => graves.abridge(id),
            }
            self.held.set(id, 0);
        }
    }
}
