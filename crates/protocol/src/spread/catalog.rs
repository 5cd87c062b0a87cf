//! How news of jobs spreads.
//!
//! A peer sends its neighbours a summary whenever its copy of a job changes, and they ask for what they lack.
//! Every beat also carries a digest of all summaries, and where two differ, [passes](crate::spread::catch_up) repair that.

use super::download::fed;
use super::trees::Copies;
use crate::base::codec;
use crate::base::job_set::JobSet;
use crate::base::message::{Body, Fingerprint, JobState, Outgrown, Summary};
use crate::base::outbox::Outbox;
use crate::base::tuning::{CHUNK_BYTES, LARGEST_BATCH};
use crate::base::verdict::{EndKind, Mark};
use crate::overlay::Overlay;
use crate::truth::{Job, Jobs};
use crate::{JobId, PeerId, Time};
use std::collections::{BTreeMap, BTreeSet};

/// Keeps the digests, and gathers changes so that a burst of jobs makes a few messages and not thousands.
#[derive(Default)]
pub struct Catalog {
    entries: BTreeMap<JobId, Entry>,
    digests: JobSet<Fingerprint>,
    untold: BTreeSet<JobId>,
    next_batch: Time,
    copies: Copies,
    /// The peers whose feeder this one is.
    fed: Vec<PeerId>,
}

/// A settled job has none, once its file is here and the neighbours have been told.
#[derive(Default)]
struct Entry {
    /// What a parent last said. It need not be told the same.
    from_above: Option<Fingerprint>,
    spec_was_sent: bool,
    /// Set while a job that ended before this peer heard of it is being fetched. That is news to nobody else.
    old_news: Option<Box<JobState>>,
    /// When a neighbour may next be asked for its verdict.
    next_ask: Time,
}

impl Catalog {
    /// Of all summaries.
    pub fn digest(&self) -> Fingerprint {
        self.digests.total()
    }

    pub(super) fn digests(&self) -> &JobSet<Fingerprint> {
        &self.digests
    }

    pub(super) fn on_parents_state(&mut self, job: JobId, state: JobState) {
        self.entries.entry(job).or_default().from_above = Some(fingerprint(job, state));
    }

    pub(super) fn on_old_news(&mut self, job: JobId, state: JobState) {
        self.entries.entry(job).or_default().old_news = Some(Box::new(state));
    }

    /// At a boot. They are no news to anyone who is not comparing.
    pub fn notice_buried(&mut self, jobs: &Jobs) {
        for (id, _) in jobs.buried() {
            self.digests.set(id, jobs.look_at(id, |job| fingerprint(id, state(job))));
        }
    }

    /// After anything that may have changed the job.
    pub fn notice(&mut self, job: &Job, out: &Outbox) {
        if job.has_broken_off(out) {
            self.digests.set(job.id, None);
            self.entries.remove(&job.id);
            return;
        }
        let entry = self.entries.entry(job.id).or_default();
        let mut state = state(job);
        // A peer that does without the plan counts as having it, or its neighbours would repair that for ever.
        state.plan = job.plans.declined().or(state.plan);
        let was_old_news = entry.old_news.is_some();
        entry.old_news.take_if(|theirs| !lacks(job, **theirs));
        let new = Some(fingerprint(job.id, state));
        if self.digests.get(job.id) != new {
            self.digests.set(job.id, new);
            self.untold.extend((state != JobState::default() && !was_old_news).then_some(job.id));
        }
        if is_complete(job) && !self.untold.contains(&job.id) {
            self.entries.remove(&job.id);
        }
    }

    /// One job's news goes at once. The larger a batch was, the longer the next one waits.
    pub fn announce(&mut self, jobs: &Jobs, overlay: &Overlay, out: &mut Outbox) {
        self.offer_to_the_newly_fed(jobs, overlay, out);
        if self.untold.is_empty() || !out.is_due(self.next_batch) {
            return;
        }
        let untold = std::mem::take(&mut self.untold);
        let gap = out.timing.announcement_gap() * untold.len() as u32;
        self.next_batch = out.now() + gap.min(out.timing.longest_announcement_gap());
        let (mut for_parents, mut for_others, mut for_fed) = (Vec::new(), Vec::new(), Vec::new());
        let mut tell = |job: &Job| {
            let entry = self.entries.entry(job.id).or_default();
            let is_first = !std::mem::replace(&mut entry.spec_was_sent, true);
            for_others.push(summary(job, is_first, out));
            let blobs = job
                .offer()
                .map(|offer| offer.id)
                .into_iter()
                .chain(job.file.is_held().then_some(job.spec.file));
            if blobs.map(|blob| blob.length as usize).max() > Some(CHUNK_BYTES) {
                for_fed.push(summary(job, true, out));
            }
            if entry.from_above != self.digests.get(job.id) {
                for_parents.push(summary(job, is_first, out));
            }
            if is_complete(job) {
                self.entries.remove(&job.id);
            }
        };
        untold.into_iter().for_each(|id| _ = jobs.look_at(id, &mut tell));
        let (parents, others): (Vec<_>, Vec<_>) =
            overlay.links().partition(|&peer| overlay.is_parent(peer, out));
        send_summaries(&others, for_others, out);
        send_summaries(&parents, for_parents, out);
        let unlinked: Vec<_> = self.fed.iter().copied().filter(|&peer| !overlay.is_linked(peer)).collect();
        send_summaries(&unlinked, for_fed, out);
    }

    /// They have missed its offers, and would wait for them before they asked anyone else.
    fn offer_to_the_newly_fed(&mut self, jobs: &Jobs, overlay: &Overlay, out: &mut Outbox) {
        let before = std::mem::replace(&mut self.fed, fed(overlay, out));
        let new = Vec::from_iter(self.fed.iter().copied().filter(|peer| !before.contains(peer)));
        if !new.is_empty() {
            let is_fed = |job: &&Job| job.file.is_held() && job.spec.file.length as usize > CHUNK_BYTES;
            let offers = jobs.running().filter(is_fed).map(|job| summary(job, true, out)).collect();
            send_summaries(&new, offers, out);
        }
    }

    /// The summary for a peer that asks. An old job whose verdict is on its way would look as if it were running.
    pub(super) fn listing(&self, job: &Job, out: &Outbox) -> Option<Summary> {
        let is_on_its_way = |Entry { old_news, next_ask, .. }: &Entry| {
            old_news.is_some()
                && (job.hints.ended_at.is_some() || out.since(*next_ask) < out.timing.silence())
        };
        (!(job.is_running() && self.entries.get(&job.id).is_none_or(is_on_its_way)))
            .then(|| summary(job, true, out))
    }

    pub fn send_summary(&self, to: PeerId, job: JobId, jobs: &Jobs, out: &mut Outbox) {
        let summary = jobs.look_at(job, |job| self.listing(job, out)).flatten();
        send_summaries(&[to], Vec::from_iter(summary), out);
    }

    /// Asks for a neighbour's greater verdict, once it could be verified. Returns whether that is still to do.
    pub(super) fn fetch_verdict(&mut self, job: &mut Job, overlay: &Overlay, out: &mut Outbox) -> bool {
        self.copies.notice(job);
        let mine = job.verdict().mark();
        job.hints.ended_at.take_if(|(_, theirs)| mine.covers(*theirs));
        let Some((from, theirs)) = job.hints.ended_at else { return false };
        let is_trusted = takes_ends_on_trust(overlay) || job.fit.is_large();
        let is_ready =
            job.file.instance().is_some() || job.does_without_file() || (is_trusted && job.file.is_held());
        if theirs.has_better_tree_than(mine) && !is_ready {
            if !is_trusted {
                job.file.need_instance(out);
            }
            out.timer(out.timing.moment());
            return job.file.is_held();
        }
        let entry = self.entries.entry(job.id).or_default();
        if !out.is_due(entry.next_ask) {
        } else if theirs.has_better_tree_than(mine) && !self.copies.admit(job, out) {
            out.timer(out.timing.moment());
        } else {
            job.hints.ended_at = None;
            entry.next_ask = out.now() + out.timing.moment();
            match job.fit.is_large() {
                true => {
                    job.take_from_mark(theirs);
                    job.tree.fetch(theirs, from, out);
                }
                false => out.send(from, Body::WantVerdict(job.id)),
            }
        }
        true
    }
}

/// Unless a job is large, gateways verify every verdict, and so do keepers that are polled. The rest parse no file for a job that has ended.
pub fn takes_ends_on_trust(overlay: &Overlay) -> bool {
    overlay.gateway_since().is_none()
}

/// Whether a peer in that state has something of the job that this one has yet to fetch.
pub fn lacks(job: &Job, JobState { has_file, plan, kept, ended, .. }: JobState) -> bool {
    let (mine, my_plan) = (job.verdict().mark(), job.plans.held().map(|offer| offer.id));

    // If every copy of the file was lost before two sites had it, nobody can verify the verdict any more. The job then never ends here,
    // and so never takes up what others have kept of it.
    let needs_file =
        |theirs: Mark| theirs.has_better_tree_than(mine) || theirs.end == Some(EndKind::Infeasible);
    let can_verify =
        |theirs: Mark| has_file || job.file.is_held() || job.was_stored_twice() || !needs_file(theirs);
    !mine.is_forgotten()
        && ((has_file && !job.file.is_held() && job.fit.can_fetch(job.spec.file))
            || (plan.is_some_and(|plan| Some(plan.id) != my_plan) && job.plans.missing().is_some())
            || kept.is_some_and(|it| !job.is_running() && job.kept.could_gain_from(it) && !job.declines(it))
            || ended.is_some_and(|theirs| !mine.covers(theirs) && can_verify(theirs)))
}

fn is_complete(job: &Job) -> bool {
    job.is_settled() && (job.file.is_held() || job.verdict().mark().is_forgotten())
}

fn fingerprint(job: JobId, state: JobState) -> Fingerprint {
    Fingerprint::of(&codec::encode(&(
        job,
        state.plan.map(|offer| offer.id),
        JobState { plan: None, ..state },
    )))
}

fn state(job: &Job) -> JobState {
    let mark = job.verdict().mark();
    JobState {
        has_file: job.file.is_held(),
        plan: job.offer(),
        kept: job.kept.offer(),
        outgrown: if job.is_running() { job.fit.outgrown() } else { Outgrown::default() },
        ended: mark.end.map(|_| mark),
        settled: job.has_acknowledged_end(),
        priority: job.priority_change(),
        has_crossed: job.has_crossed(),
    }
}

pub fn summary(job: &Job, with_spec: bool, out: &Outbox) -> Summary {
    Summary {
        job: job.id,
        spec: with_spec.then(|| job.spec.clone()),
        elapsed: job.elapsed(out),
        state: state(job),
        is_stored: job.stored().is_some(),
        was_stored_twice: job.was_stored_twice(),
        acknowledged: job.acknowledged.greatest().filter(|_| !job.has_acknowledged_end()),
    }
}

fn send_summaries(to: &[PeerId], mut summaries: Vec<Summary>, out: &mut Outbox) {
    while !summaries.is_empty() {
        let batch = summaries.split_off(summaries.len().saturating_sub(LARGEST_BATCH));
        out.multicast(to.iter().copied(), Body::Summaries(batch));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::base::message::KeptOffer;
    use crate::base::snapshot::PlanOffer;
    use crate::{BlobId, Spec};

    #[test]
    fn a_stopped_jobs_progress_is_not_owed_if_its_end_can_never_be_verified() {
        let (mut jobs, mut out, blob) = (Jobs::default(), Outbox::for_test(0, 0), BlobId::of(&[]));
        let job = jobs.learn(Spec::blank(0), &mut out).unwrap();
        let kept = Some(KeptOffer {
            plan: PlanOffer { work: 0, id: blob, serial: Default::default() },
            fingerprint: 1,
        });
        let ended = Some(Mark { end: Some(EndKind::Cancelled), ..Mark::of_cost(7) });
        let without_file = JobState { kept, ended, ..JobState::default() };
        assert!(!lacks(job, without_file));
        assert!(lacks(job, JobState { has_file: true, ..without_file }));
        job.end(EndKind::Cancelled, None, &mut out);
        assert!(lacks(job, without_file));
    }

    #[test]
    fn nor_is_the_word_that_it_is_infeasible() {
        let (mut jobs, mut out) = (Jobs::default(), Outbox::for_test(0, 0));
        let job = jobs.learn(Spec::blank(0), &mut out).unwrap();
        let ended = |end| JobState {
            ended: Some(Mark { end: Some(end), ..Mark::of_cost(search::Cost::MAX) }),
            ..JobState::default()
        };
        assert!(!lacks(job, ended(EndKind::Infeasible)) && lacks(job, ended(EndKind::Cancelled)));
    }
}
