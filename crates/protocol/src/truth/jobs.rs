//! The jobs that a peer knows.

use super::file::Need;
use super::{Admission, Job, Origin};
use crate::base::outbox::Outbox;
use crate::base::tuning::MOST_JOBS;
use crate::overlay::Overlay;
use crate::spread::Downloads;
use crate::spread::catalog::Herald;
use crate::{Assignment, JobId, Key, Mib, Note, Spec};
use search::Failure;
use std::collections::{BTreeMap, BTreeSet};

#[derive(Default)]
pub struct Jobs {
    pub(crate) all: BTreeMap<JobId, Job>,
    running: BTreeSet<JobId>,
    forgotten: BTreeSet<JobId>,
    /// Those that wait for a timer, and so are advanced at every tick. Old jobs cost nothing between requests.
    awake: BTreeSet<JobId>,
    /// Those that an event has touched since they were last advanced.
    touched: BTreeSet<JobId>,
    pub(crate) herald: Herald,
    /// This peer's own, until they are taken.
    failures: Vec<(Assignment, Failure)>,
}

impl Jobs {
    pub fn get(&self, job: JobId) -> Option<&Job> {
        self.all.get(&job)
    }

    pub fn wake(&mut self, job: JobId) -> Option<&mut Job> {
        self.all.get_mut(&job).inspect(|_| _ = self.touched.insert(job))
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

    /// Only a submission is refused for that. A peer that refused another's jobs could never catch up.
    pub fn is_full(&self) -> bool {
        self.all.len() - self.forgotten.len() >= MOST_JOBS
    }

    /// The job with this spec, which is added if it is new and valid.
    pub fn learn(&mut self, spec: Spec, out: &mut Outbox) -> Option<&mut Job> {
        let id = spec.id();
        if !self.all.contains_key(&id) && spec.is_valid(out.config().sites) {
            let mut job = Job::new(spec, Origin::Told, out);
            self.follow_predecessor(&mut job, out);
            self.touched.extend(job.predecessor());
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

    /// Frees the files that were parsed only to verify a solution. Returns what they took to read.
    pub fn drop_idle_instances(&mut self) -> Mib {
        let mut freed: Mib = 0;
        for job in self.all.values_mut().filter(|job| job.file.instance.is_some()) {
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

    pub fn wake_for_timers(&mut self) {
        self.touched.append(&mut self.awake);
    }

    /// `answer` takes its turn at each job, and says whether it has more to wait for.
    pub fn advance(
        &mut self,
        overlay: &Overlay,
        downloads: &mut Downloads,
        out: &mut Outbox,
        mut answer: impl FnMut(&mut Job, &mut Outbox) -> bool,
    ) {
        while let Some(id) = self.touched.pop_first() {
            let successor = self.hand_over(id, overlay.is_leaf(), out);
            self.touched.extend(successor);
            let Some(job) = self.all.get_mut(&id) else { continue };
            if job.advance(overlay, downloads, out) | answer(job, out) {
                self.awake.insert(id);
            }
            self.herald.notice(job, out);
            self.failures.append(&mut job.failures);
            self.forgotten.extend(job.verdict.mark().is_forgotten().then_some(id));
            if !job.is_running() {
                self.touched.extend(job.predecessor());
            }
            // A peer with an empty disk hears of every old job at once, and each event would walk them all.
            if job.is_running() && matches!(job.file.need, Need::Awaited | Need::Search) {
                self.running.insert(id);
            } else {
                self.running.remove(&id);
            }
        }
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
        jobs.advance(&Overlay::default(), &mut Downloads::default(), &mut out, |_, _| false);
        assert!(!jobs.is_full());
    }
}
