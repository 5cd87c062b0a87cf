//! The jobs that a peer knows.

use super::cache::Cache;
use super::lineage::Inheritances;
use super::{Admission, Job, SavePoint};
use crate::base::outbox::Outbox;
use crate::base::tuning::MOST_JOBS;
use crate::{Assignment, JobId, Key, Lineage, Mib, Note, Spec};
use search::Failure;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;

#[derive(Default)]
pub struct Jobs {
    all: BTreeMap<JobId, Job>,
    running: BTreeSet<JobId>,
    forgotten: BTreeSet<JobId>,
    /// Those that wait for a timer, and so are advanced at every tick. Old jobs cost nothing between requests.
    awake: BTreeSet<JobId>,
    /// Those that an event has touched since they were last advanced.
    touched: BTreeSet<JobId>,
    inheritances: Inheritances,
    pub cache: Cache,
    /// This peer's own, until they are taken.
    failures: Vec<(Assignment, Failure)>,
    has_lost: bool,
}

impl Jobs {
    pub fn get(&self, job: JobId) -> Option<&Job> {
        self.all.get(&job)
    }

    pub fn wake(&mut self, job: JobId) -> Option<&mut Job> {
        self.all.get_mut(&job).inspect(|_| _ = self.touched.insert(job))
    }

    /// In the order of their ids. `None` gives the first.
    pub(super) fn after(&mut self, job: Option<JobId>) -> Option<&mut Job> {
        let start = job.map_or(Bound::Unbounded, Bound::Excluded);
        self.all.range_mut((start, Bound::Unbounded)).next().map(|(_, job)| job)
    }

    /// True once, after the disk has turned out to lack something that it should have had.
    pub fn take_has_lost(&mut self) -> bool {
        std::mem::take(&mut self.has_lost)
    }

    pub fn all(&self) -> impl Iterator<Item = &Job> {
        self.all.values()
    }

    pub fn running(&self) -> impl Iterator<Item = &Job> {
        self.running.iter().filter_map(|job| self.all.get(job)).filter(|job| job.is_running())
    }

    pub fn for_each_running(&mut self, mut visit: impl FnMut(&mut Job)) {
        for job in &self.running {
            self.all.get_mut(job).filter(|job| job.is_running()).map(&mut visit);
        }
    }

    /// How many a sweep walks.
    pub fn swept(&self) -> usize {
        self.running.len().max(self.awake.len())
    }

    /// Only a submission is refused for that. A peer that refused another's jobs could never catch up.
    pub fn is_full(&self) -> bool {
        self.all.len() - self.forgotten.len() >= MOST_JOBS
    }

    /// The job with this spec, which is added if it is new and valid.
    pub fn learn(&mut self, spec: Spec, out: &mut Outbox) -> Option<&mut Job> {
        let id = spec.id();
        if !self.all.contains_key(&id) && spec.is_valid(out.config().sites) {
            let mut job = Job::new(spec, out);
            // It must have its predecessor's tree before it can vote. Then no quorum can show it worse than one has
            // shown the predecessor.
            let predecessor = job.spec.options.predecessors().next_back();
            if let Some(predecessor) = predecessor.and_then(|id| self.all.get(&id)) {
                job.take_verdict(predecessor, out);
            }
            self.touched.extend(predecessor);
            self.all.insert(id, job);
            self.running.insert(id);
        }
        self.wake(id)
    }

    pub fn restore(&mut self, key: Key, bytes: &[u8], out: &mut Outbox) {
        match Job::from_record(key, bytes, out) {
            Some(job) => {
                self.touched.insert(job.id);
                self.running.extend(job.is_running().then_some(job.id));
                self.all.insert(job.id, job);
            }
            None => {
                out.note(Note::Trouble { job: None, message: format!("ignored the damaged record {key}") })
            }
        }
    }

    /// For a boot whose records were acknowledged by fewer sites than it now takes.
    pub fn unsettle(&mut self) {
        let kept = self.all.values_mut().filter(|job| !job.verdict().mark().is_forgotten());
        kept.for_each(|job| job.acknowledged = Default::default());
    }

    /// Frees the files that were parsed only to verify a solution. Returns what they took to read.
    pub fn drop_idle_instances(&mut self) -> Mib {
        let mut freed: Mib = 0;
        for job in self.all.values_mut().filter(|job| job.file.instance().is_some()) {
            if !job.is_running() || job.fit.admission != Admission::Admitted {
                job.file.drop_instance();
                freed = freed.saturating_add(job.spec.options.needs.to_read);
            }
        }
        freed
    }

    pub fn take_failures(&mut self) -> Vec<(Assignment, Failure)> {
        std::mem::take(&mut self.failures)
    }

    /// Has all that is in memory now written without delay, and returns the jobs for which that is still to happen.
    pub fn save_now(&mut self, is_leaf: bool, out: &mut Outbox) -> Vec<(JobId, SavePoint)> {
        let mut unsaved = Vec::new();
        for job in self.all.values_mut() {
            let point = job.save_point(is_leaf);
            if !job.has_saved(point) {
                job.save_soon();
                out.timer(out.timing.moment());
                self.touched.insert(job.id);
                unsaved.push((job.id, point));
            }
        }
        unsaved
    }

    /// Gives each job that has been touched its `turn`, which says whether the job has more to wait for.
    pub fn advance(
        &mut self,
        is_leaf: bool,
        out: &mut Outbox,
        mut turn: impl FnMut(&mut Job, &mut Outbox) -> bool,
    ) {
        while let Some(id) = self.touched.pop_first() {
            let successor = self.hand_on(id, is_leaf, out);
            self.touched.extend(successor);
            let Some(job) = self.all.get_mut(&id) else { continue };
            // A forgotten job may be waiting for its successor's disk.
            if turn(job, out) || (job.verdict().mark().is_forgotten() && !job.kept.is_released()) {
                self.awake.insert(id);
            }
            self.cache.weigh(job);
            self.has_lost |= std::mem::take(&mut job.has_lost);
            self.failures.extend(job.take_failures());
            self.forgotten.extend(job.verdict().mark().is_forgotten().then_some(id));
            if !job.is_running() {
                self.touched.extend(job.spec.options.predecessors().next_back());
            }
            // A peer with an empty disk hears of every old job at once, and each event would walk them all.
            if job.is_running() && !job.hints.is_history {
                self.running.insert(id);
            } else {
                self.running.remove(&id);
            }
        }
        self.cache.shrink(&mut self.all, out);
    }

    /// Returns the job's successor if that got anything.
    fn hand_on(&mut self, id: JobId, is_leaf: bool, out: &mut Outbox) -> Option<JobId> {
        let next = self.all.get(&id)?.spec.options.next_in_line(id).map(Lineage::id);
        let mut successor = next.and_then(|next| self.all.remove(&next));
        let job = self.all.get_mut(&id)?;
        let got_any =
            successor.as_mut().is_some_and(|next| self.inheritances.hand_on(job, next, is_leaf, out));
        if !job.is_running() {
            self.inheritances.release_if_useless(job, successor.as_ref(), out);
        }
        self.all.extend(successor.map(|successor| (successor.id, successor)));
        next.filter(|_| got_any)
    }

    pub fn wake_for_timers(&mut self) {
        self.touched.append(&mut self.awake);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::base::tuning::MOST_JOBS;
    use crate::base::verdict::EndKind;
    use crate::{BlobId, Ticket};

    #[test]
    fn forgetting_a_job_frees_its_place() {
        let (mut jobs, mut out) = (Jobs::default(), Outbox::for_test(0, 0));
        let spec = |nonce| Spec {
            ticket: Ticket { nonce, founding: crate::Founding(0), founders: Vec::new() },
            options: Default::default(),
            file: BlobId::of(&[]),
        };
        (0..MOST_JOBS as u128).for_each(|nonce| _ = jobs.learn(spec(nonce), &mut out).unwrap());
        assert!(jobs.is_full());
        jobs.wake(spec(0).id()).unwrap().end(EndKind::Forgotten, None, &mut out);
        jobs.advance(false, &mut out, |_, _| false);
        assert!(!jobs.is_full());
    }
}
