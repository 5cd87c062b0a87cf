//! The jobs that a peer knows.

use super::blocks::Blocks;
use super::cache::{Cache, Held};
use super::graves::Graves;
use super::hints::Hints;
use super::lineage::{Inheritances, Sequel};
use super::manifests::Manifests;
use super::{Admission, Fit, Job, SavePoint};
use crate::base::outbox::Outbox;
use crate::base::tuning::MOST_JOBS;
use crate::base::verdict::Mark;
use crate::{Assignment, BlobId, Effect, JobId, JobOptions, Key, Lineage, Mib, Note, Spec, Ticket};
use search::Failure;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;

#[derive(Default)]
pub struct Jobs {
    all: BTreeMap<JobId, Box<Job>>,
    pub(super) graves: Graves,
    running: BTreeSet<JobId>,
    /// Those that are not buried yet.
    forgotten: BTreeSet<JobId>,
    /// Those that wait for a timer, and so are advanced at every tick. Old jobs cost nothing between requests.
    awake: BTreeSet<JobId>,
    /// Those that an event has touched since they were last advanced.
    touched: BTreeSet<JobId>,
    /// Of the jobs that some peer could be too small to fetch, by length.
    large_files: BTreeMap<(u32, JobId), BlobId>,
    pub inheritances: Inheritances,
    pub cache: Cache,
    manifests: Manifests,
    /// A task may overtake its job's summary, so these are not with the job.
    pub blocks: Blocks,
    /// This peer's own, until they are taken.
    failures: Vec<(Assignment, Failure)>,
    has_lost: bool,
}

impl Jobs {
    /// `None` for a [buried](super::graves) job too. Where that matters, ask for its [`mark`](Self::mark), or wake it.
    pub fn get(&self, job: JobId) -> Option<&Job> {
        self.all.get(&job).map(Box::as_ref)
    }

    /// Of any job that this peer knows.
    pub fn mark(&self, job: JobId) -> Option<Mark> {
        let held = self.get(job).map(|job| job.verdict().mark());
        held.or_else(|| self.graves.mark(job))
    }

    pub fn knows(&self, job: JobId) -> bool {
        self.mark(job).is_some()
    }

    /// Each is settled, and the disk has this mark and the file that goes with it.
    pub fn buried(&self) -> impl Iterator<Item = (JobId, Mark)> {
        self.graves.marks()
    }

    /// Any job that this peer knows, for a moment.
    pub fn look_at<T>(&self, job: JobId, look: impl FnOnce(&Job) -> T) -> Option<T> {
        match self.get(job) {
            Some(job) => Some(look(job)),
            None => self.graves.view(job).as_ref().map(look),
        }
    }

    pub fn wake(&mut self, job: JobId) -> Option<&mut Job> {
        self.all.extend(self.graves.dig_up(job).map(|dug_up| (job, Box::new(dug_up))));
        self.all.get_mut(&job).map(Box::as_mut).inspect(|_| _ = self.touched.insert(job))
    }

    /// Nothing that a job does in its turn rests on these, so it is not woken.
    pub fn hints_mut(&mut self, job: JobId) -> Option<&mut Hints> {
        self.all.get_mut(&job).map(|job| &mut job.hints)
    }

    /// Wakes the next that is not forgotten, in the order of their ids. `None` gives the first.
    pub(super) fn wake_after(&mut self, job: Option<JobId>) -> Option<&mut Job> {
        let start = job.map_or(Bound::Unbounded, Bound::Excluded);
        let mut onwards = self.all.range((start, Bound::Unbounded));
        let next = onwards.find(|(_, job)| !job.verdict().mark().is_forgotten()).map(|(&job, _)| job);
        let next = next.into_iter().chain(self.graves.first_proved(start, next)).min()?;
        self.wake(next)
    }

    /// Those that are not forgotten or hollow, with the options that they were submitted with.
    pub fn listed(&self) -> impl Iterator<Item = (JobId, JobOptions)> {
        let above = self.all().filter(|job| !job.verdict().mark().is_forgotten() && !job.is_hollow());
        let proved = self.buried().filter(|(_, mark)| mark.is_proved());
        let below = proved.filter_map(|(job, _)| Some((job, self.graves.record(job)?.spec.options)));
        above.map(|job| (job.id, job.spec.options.clone())).chain(below)
    }

    /// Of all that were submitted with it, forgotten or not.
    pub fn specs_with(&self, ticket: &Ticket) -> Vec<Spec> {
        let above = self.all().filter(|job| job.spec.ticket == *ticket).map(|job| job.spec.clone());
        above.chain(self.graves.specs_with(ticket)).filter(|spec| spec.options.lineage.is_none()).collect()
    }

    pub fn specs_of(&self, file: BlobId) -> impl Iterator<Item = Spec> {
        let above = self.all().filter(move |job| job.spec.file == file).map(|job| job.spec.clone());
        above.chain(self.graves.specs_of(file))
    }

    /// True once, after the disk has turned out to lack something that it should have had.
    pub fn take_has_lost(&mut self) -> bool {
        std::mem::take(&mut self.has_lost)
    }

    /// But for the buried.
    pub fn all(&self) -> impl Iterator<Item = &Job> {
        self.all.values().map(Box::as_ref)
    }

    pub fn running(&self) -> impl Iterator<Item = &Job> {
        self.running.iter().filter_map(|&job| self.get(job)).filter(|job| job.is_running())
    }

    /// Those that wait for a timer.
    pub fn awake(&self) -> impl Iterator<Item = &Job> {
        self.awake.iter().filter_map(|&job| self.get(job))
    }

    pub fn for_each_running(&mut self, mut visit: impl FnMut(&mut Job)) {
        for job in &self.running {
            self.all.get_mut(job).map(Box::as_mut).filter(|job| job.is_running()).map(&mut visit);
        }
    }

    /// How many a sweep walks.
    pub fn swept(&self) -> usize {
        self.running.len().max(self.awake.len())
    }

    /// Only a submission is refused for that. A peer that refused another's jobs could never catch up.
    pub fn is_full(&self) -> bool {
        self.count() >= MOST_JOBS
    }

    /// Of those that are not forgotten.
    pub fn count(&self) -> usize {
        self.all.len() - self.forgotten.len() + self.graves.count_of_proved()
    }

    /// Those of a MiB or more, the largest first.
    pub fn large_files(&self) -> impl Iterator<Item = (JobId, BlobId)> {
        self.large_files.iter().rev().map(|(&(_, job), &file)| (job, file))
    }

    /// The job with this spec, which is added if it is new and valid.
    pub fn learn(&mut self, spec: Spec, out: &mut Outbox) -> Option<&mut Job> {
        let id = spec.id();
        if !self.knows(id) && spec.is_valid(out.config().sites) {
            let mut job = Job::new(spec, out);
            // It must have its predecessor's tree before it can vote. Then no quorum can show it worse than one has
            // shown the predecessor.
            let predecessor = job.spec.options.predecessors().next_back();
            if let Some(predecessor) = predecessor.and_then(|id| self.wake(id)) {
                job.take_verdict(predecessor, out);
            }
            self.all.insert(id, Box::new(job));
            self.running.insert(id);
        }
        self.wake(id)
    }

    pub fn restore(&mut self, key: Key, bytes: &[u8], out: &mut Outbox) {
        match Job::from_record(key, bytes, out).inspect(|job| note_file(&mut self.large_files, job)) {
            Some(job) if job.can_be_buried() => {
                self.cache.weigh(&job, out);
                self.graves.bury(&job, false);
            }
            Some(job) => {
                self.touched.insert(job.id);
                self.running.extend(job.is_running().then_some(job.id));
                self.all.insert(job.id, Box::new(job));
            }
            None => {
                out.note(Note::Trouble { job: None, message: format!("ignored the damaged record {key}") })
            }
        }
    }

    /// After the last record. A forgotten job may hold progress that its successor has yet to store, and a proved one its tree.
    pub fn dig_up_predecessors(&mut self) {
        let successors = Vec::from_iter(self.all().map(|job| job.spec.options.predecessors()));
        successors.into_iter().flatten().for_each(|job| _ = self.wake(job));
    }

    /// For a boot whose records were acknowledged by fewer sites than it now takes.
    pub fn unsettle(&mut self) {
        let proved = Vec::from_iter(self.buried().filter(|(_, mark)| mark.is_proved()));
        proved.into_iter().for_each(|(job, _)| _ = self.wake(job));
        let kept = self.all.values_mut().filter(|job| !job.verdict().mark().is_forgotten());
        kept.for_each(|job| job.acknowledged = Default::default());
    }

    /// Frees the files, plans and trees that no work needs. Returns about what they took, with those that it cannot free.
    pub fn free_what_is_idle(&mut self, out: &mut Outbox) -> Mib {
        let mut freed: Mib = 0;
        for job in self.all.values_mut().filter(|job| job.file.instance().is_some()) {
            if !job.is_running() || job.fit.admission != Admission::Admitted {
                job.file.drop_instance();
                freed = freed.saturating_add(job.spec.options.needs.to_read);
                self.cache.weigh(job, out);
            }
        }
        let held = self.cache.bytes(&[Held::Files, Held::Plans, Held::PlansInTransit, Held::Trees]) >> 20;
        self.cache.shrink(true, &mut self.all, &mut self.graves, out);
        freed.saturating_add(Mib::try_from(held).unwrap_or(Mib::MAX))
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
                job.save_soon(point);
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
            job.tree.is_crowded = self.cache.is_full(Held::Trees, out);
            if job.fit.is_large() {
                self.manifests.lend(job);
            }
            // A forgotten job may be waiting for its successor's disk.
            let is_waiting = turn(job, out)
                || job.bequest.is_some()
                || (job.verdict().mark().is_forgotten() && !job.kept.is_released());
            let is_waiting = self.cache.tend(job, out) || is_waiting;
            if is_waiting {
                self.awake.insert(id);
            }
            if job.fit.is_large() {
                self.manifests.note(job);
            }
            note_file(&mut self.large_files, job);
            self.has_lost |= std::mem::take(&mut job.has_lost);
            self.failures.extend(job.take_failures());
            self.forgotten.extend(job.verdict().mark().is_forgotten().then_some(id));
            if !job.is_running() {
                let mut earlier = job.spec.options.predecessors().rev();
                self.touched
                    .extend(earlier.find(|&one| !self.graves.mark(one).is_some_and(Mark::is_forgotten)));
            }
            // A peer with an empty disk hears of every old job at once, and each event would walk them all.
            if job.is_running() && !job.hints.is_history {
                self.running.insert(id);
            } else {
                self.running.remove(&id);
            }
            if !is_waiting && job.can_be_buried() {
                job.tree.was_needed = false;
                self.cache.weigh(job, out);
                self.bury(id);
            }
        }
        self.cache.shrink(false, &mut self.all, &mut self.graves, out);
        self.cache.read_plans(&mut self.all, out);
    }

    /// Of an upload that broke off. It leaves no tombstone, so a retry makes the job anew.
    pub fn drop_abandoned(&mut self, id: JobId, out: &mut Outbox) {
        self.all.remove(&id);
        self.running.remove(&id);
        self.cache.remove(id);
        // The record comes last, or a boot could take it for lost.
        let keys = [Key::Pieces, Key::Blocks, Key::Age, Key::Ledgers, Key::Plan, Key::NextPlan, Key::Job];
        keys.into_iter().for_each(|key| out.emit(Effect::Delete(key(id))));
        out.emit(Effect::DiscardProof(id));
    }

    fn bury(&mut self, id: JobId) {
        let job = &self.all[&id];
        // Its successor may yet need its file.
        let is_needed = job.verdict().mark().is_proved()
            && job.spec.options.next_in_line(id).is_some_and(|next| self.all.contains_key(&next.id()));
        if job.has_deleted_progress() && !is_needed {
            self.graves.bury(job, true);
            self.forgotten.remove(&id);
            self.all.remove(&id);
        }
    }

    /// Returns the job's heir if that got anything.
    fn hand_on(&mut self, id: JobId, is_leaf: bool, out: &mut Outbox) -> Option<JobId> {
        let successor = self.all.get(&id)?.spec.options.next_in_line(id).map(Lineage::id);
        let (mut next, mut may_come_back) = (successor, false);
        while let Some(forgotten) = next.filter(|&next| self.mark(next).is_some_and(Mark::is_forgotten)) {
            may_come_back |= self.all.get(&forgotten).is_some_and(|job| !job.has_ended_for_good());
            next = self.look_at(forgotten, |job| job.spec.options.next_in_line(forgotten))?.map(Lineage::id);
        }
        let is_direct = next == successor;
        let mut heir = next.and_then(|next| self.all.remove(&next));
        let job = self.all.get_mut(&id)?;
        job.disk.heir_without_file = heir.as_ref().filter(|it| !it.file.is_surely_on_disk()).map(|it| it.id);
        let got_any =
            heir.as_mut().is_some_and(|heir| self.inheritances.hand_on(job, heir, is_direct, is_leaf, out));
        if !job.is_running() && !may_come_back {
            let sequel = match (heir.as_deref(), next) {
                (Some(heir), _) => Sequel::Heir(heir),
                (None, Some(next)) if self.graves.mark(next).is_some() => Sequel::Proved,
                (None, next) => Sequel::Unknown(next),
            };
            self.inheritances.release_if_useless(job, sequel, is_direct, out);
        }
        self.all.extend(heir.map(|heir| (heir.id, heir)));
        next.filter(|_| got_any)
    }

    pub fn wake_for_timers(&mut self) {
        self.touched.append(&mut self.awake);
    }
}

fn note_file(large_files: &mut BTreeMap<(u32, JobId), BlobId>, job: &Job) {
    let file = job.spec.file;
    if job.verdict().mark().is_forgotten() {
        large_files.remove(&(file.length, job.id));
    } else if !Fit::fetches(0, file) && job.has_crossed() {
        large_files.insert((file.length, job.id), file);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::base::record::seal;
    use crate::base::verdict::{EndKind, Verdict};
    use crate::truth::{JobRecord, Upload};

    #[test]
    fn forgetting_a_job_frees_its_place() {
        let (mut jobs, mut out) = (Jobs::default(), Outbox::for_test(0, 0));
        let spec = Spec::blank;
        (0..MOST_JOBS as u128).for_each(|nonce| _ = jobs.learn(spec(nonce), &mut out).unwrap());
        assert!(jobs.is_full());
        jobs.wake(spec(0).id()).unwrap().end(EndKind::Forgotten, None, &mut out);
        jobs.advance(false, &mut out, |_, _| false);
        assert!(!jobs.is_full());
    }

    #[test]
    fn nothing_waits_for_the_end_of_a_job_whose_file_turns_out_to_be_lost() {
        let (mut jobs, mut out) = (Jobs::default(), Outbox::for_test(0, 0));
        let spec = Spec::blank(0);
        let (id, version) = (spec.id(), (Verdict::default().mark(), false, None, Upload::Stored, false));
        jobs.restore(
            Key::Job(id),
            &seal(&JobRecord::of(&spec, &Default::default(), None, version)),
            &mut out,
        );
        let job = jobs.wake(id).unwrap();
        job.advance(false, &mut out);
        job.end(EndKind::Cancelled, None, &mut out);
        let [(_, point)] = jobs.save_now(false, &mut out)[..] else { panic!("its end is not stored yet") };
        let job = jobs.wake(id).unwrap();
        job.on_read(Key::File(id), Ok(None), &mut out);
        assert!(job.has_saved(point));
    }
}
