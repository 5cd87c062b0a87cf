//! How news of jobs spreads.
//!
//! A peer sends its neighbours a summary whenever its copy of a job changes, and they ask for what they lack.
//! Every beat also carries a digest of all summaries, and where two differ, [passes](crate::spread::catch_up) repair that.

use super::Downloads;
use super::digests::Digests;
use crate::base::codec;
use crate::base::message::{Body, Fingerprint, JobState, Outgrown, Summary};
use crate::base::outbox::Outbox;
use crate::base::tuning::LARGEST_BATCH;
use crate::base::verdict::Mark;
use crate::overlay::Overlay;
use crate::truth::file::Need;
use crate::truth::{Job, Jobs};
use crate::{JobId, PeerId, Time};
use std::collections::BTreeSet;

/// Keeps the catalog, and gathers changes so that a burst of jobs makes a few messages and not thousands.
#[derive(Default)]
pub struct Herald {
    digests: Digests,
    untold: BTreeSet<JobId>,
    next_batch: Time,
}

#[derive(Default)]
pub struct Announcements {
    state: Option<JobState>,
    /// What a parent last said. It need not be told the same.
    from_above: Option<JobState>,
    spec_was_sent: bool,
    /// Set while a job that ended before this peer heard of it is being fetched. That is news to nobody else.
    old_news: Option<JobState>,
    /// A neighbour with a greater verdict.
    wanted: Option<(PeerId, Mark)>,
    next_ask: Time,
}

impl Herald {
    pub fn notice(&mut self, job: &mut Job, out: &Outbox) {
        // A leaf that does without a file echoes its parent, or they would repair the difference for ever.
        let echo = job.announcements.from_above.filter(|_| job.file.need == Need::None);
        let mut state = echo.unwrap_or_else(|| job.summary(false, out).state());
        // So does a peer that does without the plan.
        state.plan = state.plan.or(job.fit.declined_plan.filter(|_| job.is_running()));
        let old_news = job.announcements.old_news;
        job.announcements.old_news = old_news.filter(|&theirs| job.lacks(theirs));
        let before = job.announcements.state.replace(state);
        if before == Some(state) {
            return;
        }
        self.digests.set(job.id, Fingerprint::of(&codec::encode(&(job.id, state))));
        if state != JobState::default() && old_news.is_none() {
            self.untold.insert(job.id);
        }
    }
}

impl Jobs {
    pub fn catalog(&self) -> Fingerprint {
        self.herald.digests.total()
    }

    pub fn digests(&self) -> &Digests {
        &self.herald.digests
    }

    /// Whether a peer with this state has something of the job that this one has yet to fetch.
    pub fn lacks(&self, job: JobId, theirs: JobState) -> bool {
        self.get(job).is_none_or(|job| job.lacks(theirs))
    }

    /// One job's news goes at once. The larger a batch was, the longer the next one waits.
    pub fn announce(&mut self, overlay: &Overlay, out: &mut Outbox) {
        if self.herald.untold.is_empty() || !out.is_due(self.herald.next_batch) {
            return;
        }
        let untold = std::mem::take(&mut self.herald.untold);
        self.herald.next_batch = out.now()
            + (out.timing.announcement_gap() * untold.len() as u32)
                .min(out.timing.longest_announcement_gap());
        let (mut for_parents, mut for_others) = (Vec::new(), Vec::new());
        for id in untold {
            let Some(job) = self.all.get_mut(&id) else { continue };
            let is_first = !std::mem::replace(&mut job.announcements.spec_was_sent, true);
            for_others.push(job.summary(is_first, out));
            if job.announcements.from_above != job.announcements.state {
                for_parents.push(job.summary(is_first, out));
            }
        }
        let (parents, others): (Vec<_>, Vec<_>) =
            overlay.links().partition(|&peer| overlay.is_parent(peer, out));
        send_summaries(&others, for_others, out);
        send_summaries(&parents, for_parents, out);
    }

    /// A summary that this peer has asked for.
    pub fn on_listing(
        &mut self,
        from: PeerId,
        summary: Summary,
        overlay: &Overlay,
        downloads: &mut Downloads,
        out: &mut Outbox,
    ) {
        let (id, state) = (summary.job, summary.state());
        let is_old_news = summary.ended.is_some() && self.get(id).is_none();
        self.on_summary(from, summary, overlay, downloads, out);
        if is_old_news && let Some(job) = self.wake(id) {
            job.announcements.old_news = Some(state);
        }
    }

    pub fn on_summary(
        &mut self,
        from: PeerId,
        summary: Summary,
        overlay: &Overlay,
        downloads: &mut Downloads,
        out: &mut Outbox,
    ) {
        let state = summary.state();
        let Summary { job, spec, elapsed, has_file, plan, kept, outgrown, ended, settled } = summary;
        if let Some(spec) = spec {
            self.learn(spec, out);
        }
        let Some(job) = self.wake(job) else { return };
        if overlay.is_parent(from, out) {
            job.announcements.from_above = Some(state);
        }
        job.was_submitted_ago(elapsed, out);
        job.fit.merge(outgrown);
        job.on_file_offer(from, has_file, downloads, out);
        if let Some(offer) = plan {
            job.on_plan_offer(from, offer, downloads, out);
        }
        if let Some(offer) = kept {
            job.kept.on_offer(job.id, from, offer, downloads, out);
        }
        if let Some(mark) = ended {
            if !job.verdict.mark().covers(mark) {
                job.announcements.wanted = Some((from, mark));
            }
            if settled && mark.is_final() {
                job.acknowledge(mark);
            }
        }
    }
}

fn send_summaries(to: &[PeerId], mut summaries: Vec<Summary>, out: &mut Outbox) {
    while !summaries.is_empty() {
        let batch = summaries.split_off(summaries.len().saturating_sub(LARGEST_BATCH));
        out.multicast(to.iter().copied(), Body::Summaries(batch));
    }
}

impl Job {
    /// Whether another peer says that the job is over, so that there is no point in rescuing its work.
    pub fn is_said_to_have_ended(&self) -> bool {
        self.announcements.wanted.is_some()
    }

    fn lacks(&self, JobState { has_file, plan, kept, ended, .. }: JobState) -> bool {
        let (mine, my_plan) = (self.verdict.mark(), self.search.as_ref().map(|search| search.offer.id));
        let is_wanted = !mine.is_forgotten() && self.file.need != Need::None;
        // If every copy of the file is lost, nobody can verify the verdict any more.
        let can_verify = |theirs: Mark| has_file || self.file.is_held() || !theirs.is_cheaper_than(mine);
        is_wanted
            && ((has_file && !self.file.is_held() && self.fit.can_fetch(self.spec.file))
                || (plan.is_some() && plan != my_plan && self.awaits_plan())
                || kept.is_some_and(|theirs| self.kept.could_gain_from(theirs))
                || ended.is_some_and(|theirs| !mine.covers(theirs) && can_verify(theirs)))
    }

    /// The summary for a peer that asks. An old job whose verdict is on its way would look as if it were running.
    pub fn listing(&self, out: &Outbox) -> Option<Summary> {
        let Announcements { old_news, wanted, next_ask, .. } = self.announcements;
        let is_on_its_way = wanted.is_some() || out.since(next_ask) < out.timing.silence();
        (!(old_news.is_some() && self.is_running() && is_on_its_way)).then(|| self.summary(true, out))
    }

    pub(crate) fn is_settled_above(&self) -> bool {
        self.announcements.from_above.is_some_and(|state| state.settled)
    }

    pub fn on_file_offer(&self, from: PeerId, has_file: bool, downloads: &mut Downloads, out: &Outbox) {
        if has_file
            && self.fit.can_fetch(self.spec.file)
            && !self.file.is_held()
            && !self.verdict.mark().is_forgotten()
        {
            downloads.offer(self.id, self.spec.file, from, out);
        }
    }

    fn summary(&self, with_spec: bool, out: &Outbox) -> Summary {
        Summary {
            job: self.id,
            spec: with_spec.then(|| self.spec.clone()),
            elapsed: self.elapsed(out),
            has_file: self.file.is_held(),
            plan: self.search.as_ref().map(|search| search.offer),
            kept: self.kept.offer(),
            outgrown: if self.is_running() { self.fit.outgrown() } else { Outgrown::default() },
            ended: Some(self.verdict.mark()).filter(|mark| mark.end.is_some()),
            settled: self.is_settled(),
        }
    }

    /// Asks for a neighbour's greater verdict, once it could be verified. Returns whether that is still to do.
    pub(crate) fn fetch_verdict(&mut self, out: &mut Outbox) -> bool {
        let mine = self.verdict.mark();
        self.announcements.wanted.take_if(|(_, theirs)| mine.covers(*theirs));
        let Some((from, theirs)) = self.announcements.wanted else { return false };
        if theirs.is_cheaper_than(mine) && self.file.instance.is_none() && !self.file.lacks_memory() {
            self.file.need_instance(out);
            out.timer(out.timing.moment());
            return self.file.is_held();
        }
        if out.is_due(self.announcements.next_ask) {
            self.announcements.wanted = None;
            self.announcements.next_ask = out.now() + out.timing.moment();
            out.send(from, Body::WantVerdict(self.id));
        }
        true
    }
}
