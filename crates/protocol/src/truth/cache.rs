//! What stays in memory while no work needs it (rule 11).
//!
//! Files, plans and trees linger after their use, since they are often wanted again. But every peer stores all of them, and
//! may meet a fleet's whole history at once, at a boot or as it catches up. So each kind has a share of the memory. Beyond
//! it the longest unused are left on the disk, and while that is not enough no more are fetched. One share for all would
//! let the kind that waits for another keep it out.
//!
//! The outputs of reusable tasks outlast their job, for its variants. They have a small share, and are on no disk.

use super::graves::Graves;
use super::job::Job;
use super::tree::{Need, Stored};
use crate::base::outbox::Outbox;
use crate::base::tuning::{
    HELD_FRACTION, MOST_FILES_CHECKED, MOST_JOBS, MOST_KEPT_OUTPUTS, MOST_REUSABLE_BYTES, REUSABLE_FRACTION,
};
use crate::base::verdict::EndKind;
use crate::{JobId, Key, Time};
use search::flaws::{Flaw, is_planted};
use search::tasks::{Name, Output};
use std::collections::{BTreeMap, BTreeSet, VecDeque};

#[derive(Clone, Copy, PartialEq)]
pub enum Held {
    /// Packed or parsed.
    Files,
    /// Of stopped jobs, and of those that wait for their turn.
    Plans,
    /// Of ended jobs.
    Trees,
    /// Those of the plans that the disk has yet to get.
    UnsavedPlans,
    /// On their way to or from the disk.
    PlansInTransit,
}

#[derive(Default)]
pub struct Cache {
    shares: [Share; 5],
    /// Each with the first job that had it.
    outputs: BTreeMap<Name, (JobId, Output)>,
    outputs_share: Share,
    /// The jobs whose plans are to be read.
    queue: VecDeque<JobId>,
    /// Those whose trees are being read.
    reading: BTreeSet<JobId>,
    /// The job that has the whole peer now. No plan lingers beside it.
    cleared_for: Option<JobId>,
    /// A file that the disk would not take was let go, and the disk is still in trouble.
    sheds_files: bool,
}

/// Bytes, and when they were last of use if they can be let go.
type Weight = (u64, Option<Time>);

#[derive(Default)]
struct Share {
    each: BTreeMap<JobId, Weight>,
    idle: BTreeSet<(Time, JobId)>,
    bytes: u64,
}

impl Share {
    fn of(&self, job: JobId) -> u64 {
        self.each.get(&job).map_or(0, |&(bytes, _)| bytes)
    }

    fn set(&mut self, job: JobId, (bytes, used): Weight) {
        let before = if bytes > 0 { self.each.insert(job, (bytes, used)) } else { self.each.remove(&job) };
        let (bytes_before, used_before) = before.unwrap_or_default();
        self.bytes = self.bytes + bytes - bytes_before;
        used_before.into_iter().for_each(|used| _ = self.idle.remove(&(used, job)));
        self.idle.extend(used.filter(|_| bytes > 0).map(|used| (used, job)));
    }
}

fn share(out: &Outbox) -> u64 {
    u64::from(out.config().memory / HELD_FRACTION) << 20
}

impl Cache {
    pub fn bytes(&self, kinds: &[Held]) -> u64 {
        kinds.iter().map(|&kind| self.shares[kind as usize].bytes).sum()
    }

    /// Of what cannot be let go. One alone may be of any size.
    pub fn is_full(&self, kind: Held, out: &Outbox) -> bool {
        self.shares[kind as usize].each.len() > 1 && self.bytes(&[kind]) > share(out)
    }

    /// Whether one more copy of a file would only push another out.
    pub fn sheds_files(&self) -> bool {
        self.sheds_files
    }

    pub(super) fn weigh(&mut self, job: &Job, out: &Outbox) {
        for kind in [Held::Files, Held::Plans, Held::Trees, Held::UnsavedPlans, Held::PlansInTransit] {
            self.shares[kind as usize].set(job.id, weight(kind, job, out));
        }
    }

    pub(super) fn remove(&mut self, job: JobId) {
        self.shares.iter_mut().for_each(|share| share.set(job, (0, None)));
        self.reading.remove(&job);
        self.cleared_for.take_if(|other| *other == job);
        self.drop_outputs(job);
    }

    /// The output that a job other than this one has left.
    pub fn reuse(&mut self, task: Name, job: JobId, out: &Outbox) -> Option<&Output> {
        let (first, output) = self.outputs.get(&task).filter(|(first, _)| *first != job)?;
        self.outputs_share.set(*first, (self.outputs_share.of(*first), Some(out.now())));
        Some(output)
    }

    fn keep_outputs(&mut self, job: &mut Job, out: &Outbox) {
        for (task, output) in std::mem::take(&mut job.hints.reusable) {
            let bytes = self.outputs_share.of(job.id) + crate::base::snapshot::weight(&output) as u64;
            if bytes <= MOST_KEPT_OUTPUTS as u64 && !self.outputs.contains_key(&task) {
                self.outputs.insert(task, (job.id, output));
                self.outputs_share.set(job.id, (bytes, Some(out.now())));
            }
        }
        // They may be why it failed.
        let must_go = matches!(job.verdict().mark().end, Some(EndKind::Forgotten | EndKind::Failed));
        if must_go && self.outputs_share.of(job.id) > 0 && !is_planted(Flaw::OutputsOutliveForget) {
            self.drop_outputs(job.id);
        }
    }

    fn drop_outputs(&mut self, job: JobId) {
        self.outputs.retain(|_, (first, _)| *first != job);
        self.outputs_share.set(job, (0, None));
    }

    /// After each of the job's turns. Returns whether it waits for its tree.
    pub(super) fn tend(&mut self, job: &mut Job, out: &mut Outbox) -> bool {
        self.keep_outputs(job, out);
        if job.disk.progress.awaits_room().is_some() && !self.queue.contains(&job.id) {
            self.queue.push_back(job.id);
        }
        match job.is_in_work() && job.fit.needs_the_whole_peer {
            true => self.cleared_for = Some(job.id),
            false => _ = self.cleared_for.take_if(|other| *other == job.id),
        }
        job.tree.was_needed = job.tree.need.is_some();
        let need = job.tree.need.take().filter(|_| job.is_abridged());
        if job.tree.copy != Stored::Reading {
            self.reading.remove(&job.id);
        }
        if job.tree.copy == Stored::AtRest
            && let Some(need) = need
        {
            if self.reading.len() < MOST_FILES_CHECKED
                && (need == Need::Now || !self.is_full(Held::Trees, out))
            {
                job.tree.copy = Stored::Reading;
                self.reading.insert(job.id);
                out.read(Key::Job(job.id));
            } else {
                out.timer(out.timing.moment());
            }
        }
        self.weigh(job, out);
        need.is_some() || job.tree.copy != Stored::AtRest
    }

    /// As many as fit in a share.
    pub(super) fn read_plans(&mut self, jobs: &mut BTreeMap<JobId, Box<Job>>, out: &mut Outbox) {
        while let Some(first) = self.queue.front() {
            if let Some(job) = jobs.get_mut(first) {
                let taken = self.bytes(&[Held::PlansInTransit]);
                if job.disk.progress.awaits_room().is_some_and(|size| taken > 0 && taken + size > share(out))
                {
                    return;
                }
                job.disk.progress.let_in(out);
                self.weigh(job, out);
            }
            self.queue.pop_front();
        }
    }

    /// Lets go of what is over its share, or of `all` that it can.
    pub(super) fn shrink(
        &mut self,
        all: bool,
        jobs: &mut BTreeMap<JobId, Box<Job>>,
        graves: &mut Graves,
        out: &mut Outbox,
    ) {
        self.sheds_files &= out.writes.trouble().is_some();
        let room = if all { 0 } else { (share(out) / REUSABLE_FRACTION).min(MOST_REUSABLE_BYTES) };
        while self.outputs_share.bytes > room
            && let Some(&(_, job)) = self.outputs_share.idle.first()
        {
            self.drop_outputs(job);
        }
        let is_over = |cache: &Self, kind, out: &Outbox| {
            all || cache.is_full(kind, out) || (kind == Held::Plans && cache.cleared_for.is_some())
        };
        for kind in [Held::Files, Held::Plans, Held::Trees] {
            while is_over(self, kind, out)
                && let Some(&(_, id)) = self.shares[kind as usize].idle.first()
            {
                match (kind, jobs.get_mut(&id)) {
                    // It has found a use since its last turn.
                    (_, Some(job)) if weight(kind, job, out).1.is_none() => {}
                    (Held::Files, Some(job)) => {
                        self.sheds_files |= job.file.unsaved().is_some();
                        job.file.let_go();
                    }
                    (Held::Plans, Some(job)) if job.is_running() => job.plans.shelve(),
                    (Held::Plans, Some(job)) => job.kept.let_go(),
                    (Held::Trees, Some(job)) => job.abridge(),
                    (Held::Trees, None) => graves.abridge(id),
                    _ => {}
                }
                let left = jobs.get(&id).map_or(0, |job| weight(kind, job, out).0);
                self.shares[kind as usize].set(id, (left, None));
            }
        }
        if is_over(self, Held::Plans, out) {
            for id in self.shares[Held::Plans as usize].each.keys() {
                let running = jobs.get_mut(id).filter(|job| job.is_running());
                if running.is_some_and(|job| !std::mem::replace(&mut job.disk.is_urgent, true)) {
                    out.timer(out.timing.moment());
                }
            }
        }
    }
}

fn weight(kind: Held, job: &Job, out: &Outbox) -> Weight {
    // Whether a running job's greatest plan is on the disk, and stays there.
    let is_stored = || {
        let stored = job.disk.progress.stored().filter(|_| job.disk.progress.is_idle());
        stored.zip(job.plans.held()).is_some_and(|(stored, held)| stored.id == held.id)
    };
    match kind {
        Held::Files | Held::Plans if job.is_in_work() => (0, None),
        Held::Files if job.is_running() && job.file.verifies(out) && job.hints.ended_at.is_none() => {
            (0, None)
        }
        Held::Files => {
            let packed = job.file.bytes().map_or(0, |bytes| bytes.len() as u64);
            let parsed = job.file.instance().map_or(0, |_| u64::from(job.spec.options.needs.to_read) << 20);
            // A write that hangs would keep the bytes, and they would no longer be counted.
            let is_refused = || out.writes.has_refused(Key::File(job.id)) && !out.writes.is_stuck();
            let is_spare = !job.is_running() && job.was_stored_twice() && is_refused();
            (packed.max(parsed), job.file.lingers_until(is_spare).filter(|_| job.hints.ended_at.is_none()))
        }
        Held::Plans if job.is_running() => {
            (job.plans.idle_bytes(), is_stored().then(|| job.plans.served_until()))
        }
        Held::Plans => (job.kept.bytes(), job.kept.lingers_until()),
        Held::Trees => {
            // All the trees that are smaller than this fit in another share.
            let counts = |&bytes: &u64| !job.is_running() && bytes > share(out) / MOST_JOBS as u64;
            let is_idle = !job.tree.was_needed && job.has_stored_record();
            (Some(job.verdict().bytes()).filter(counts).unwrap_or(0), is_idle.then(|| out.now()))
        }
        Held::UnsavedPlans => {
            let is_saved = match job.is_running() {
                true => job.plans.plan_of_progress() != job.plans.held().map(|it| it.id) || is_stored(),
                false => job.kept.is_saved(),
            };
            (if is_saved { 0 } else { weight(Held::Plans, job, out).0 }, None)
        }
        Held::PlansInTransit => (job.disk.progress.in_transit(), None),
    }
}
