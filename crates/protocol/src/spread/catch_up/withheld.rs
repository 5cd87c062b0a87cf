//! A search is **withheld** while a peer may hold it, and no comparison would show that. Each cause passes by itself.

use crate::base::message::{JobState, Reach};
use crate::base::outbox::Outbox;
use crate::base::verdict::Mark;
use crate::truth::{Job, Jobs};
use crate::{JobId, Lineage};
use std::collections::BTreeSet;

/// Those that a peer knows of itself. One with a bad disk names none, or its neighbours would wait for ever (rule 11).
pub fn own(jobs: &Jobs, out: &Outbox) -> BTreeSet<JobId> {
    let is_withheld = |job: &&Job| {
        job.has_unread_progress() || awaits_file(job) || (job.has_legacy() && awaits_handover(job, jobs))
    };
    let busy = jobs.running().chain(jobs.awake()).filter(|_| out.any_disk_trouble().is_none());
    busy.filter(is_withheld).map(|job| job.id).collect()
}

/// An heir is given it as soon as it is in memory, unless this peer is too small for that.
fn awaits_handover(job: &Job, jobs: &Jobs) -> bool {
    let mut later = std::iter::successors(Some(job.id), |&one| {
        jobs.look_at(one, |job| job.spec.options.next_in_line(one))?.map(Lineage::id)
    });
    let heir = later.find(|&one| !jobs.mark(one).is_some_and(Mark::is_forgotten));
    heir.and_then(|heir| jobs.get(heir)).is_none_or(|heir| {
        job.kept.progress().is_none()
            && (!heir.is_running() || heir.search().is_some() || heir.fit.holds_plans())
    })
}

fn awaits_file(job: &Job) -> bool {
    job.offer().is_none()
        && job.plans.reach().is_some_and(|reach| !reach.plan.is_draft() && reach.nodes > 0)
        && job.fit.can_fetch(job.spec.file)
}

/// Whether a neighbour's search has got so far in a job that has stopped here.
pub fn misses_stop(job: JobId, theirs: Reach, jobs: &Jobs) -> bool {
    !theirs.plan.is_draft() && jobs.mark(job).is_some_and(|mark| mark.end.is_some())
}

/// Whether a neighbour keeps a search that it will hand on once it hears that the job is forgotten.
pub fn misses_forgetting(mine: &Job, theirs: JobState) -> bool {
    mine.verdict().mark().is_forgotten()
        && theirs.kept.is_some()
        && !theirs.ended.is_some_and(Mark::is_forgotten)
}

/// The first job of its line, along which a search moves. `None` if this peer has no use for the search.
pub fn line(job: JobId, jobs: &Jobs) -> Option<JobId> {
    jobs.look_at(job, |mine| {
        let mark = mine.verdict().mark();
        let is_of_use = mark.is_forgotten() || (!mark.is_proved() && mine.file.is_held());
        is_of_use.then(|| mine.spec.options.predecessors().next().unwrap_or(job))
    })?
}
