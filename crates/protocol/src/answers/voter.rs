//! How one peer votes on one job: at once, and again when its disk has more of what the poll waits for.

use super::holdings::stored;
use super::keepers::Keepers;
use super::outrun::PastBallots;
use crate::base::message::{Body, Call, Keep, Vote, VotersFile};
use crate::base::outbox::Outbox;
use crate::base::tuning::{LONGEST_TREE_IN_VOTES, MOST_ASKERS};
use crate::base::verdict::{Mark, Verdict};
use crate::truth::Job;
use crate::{Incarnation, PeerId, Time};
use std::collections::BTreeMap;

#[derive(Default)]
pub struct Voter {
    askers: BTreeMap<PeerId, Asker>,
    /// Only a running job is sure to have kept its voter.
    past: PastBallots,
}

/// A peer that waits to hear that its mark is stored here.
#[derive(Clone, Copy)]
struct Asker {
    call: Call,
    mark: Mark,
    read: bool,
    skips_unshown: bool,
    counts_files: bool,
    told: Option<Stage>,
    until: Time,
}

#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum Stage {
    Unstored,
    WithoutFile,
    Done,
}

impl Voter {
    pub fn on_keep(&mut self, from: PeerId, keep: &Keep, job: &Job, keepers: &Keepers, out: &mut Outbox) {
        let Keep { call, mark, read, skips_unshown, counts_files, .. } = *keep;
        let until = out.now() + out.timing.request;
        let mut asker = Asker { call, mark, read, skips_unshown, counts_files, told: None, until };
        if asker.advance(from, job, &mut self.past, keepers, out) && self.askers.len() < MOST_ASKERS {
            self.askers.insert(from, asker);
        }
    }

    pub fn advance(&mut self, job: &mut Job, keepers: &Keepers, out: &mut Outbox) {
        self.askers.retain(|&peer, asker| {
            job.assemble_if_short_of(asker.mark, out);
            asker.advance(peer, job, &mut self.past, keepers, out) && out.now() < asker.until
        });
    }

    pub fn is_awaited(&self) -> bool {
        !self.askers.is_empty()
    }

    pub fn is_asked_for_file(&self) -> bool {
        self.askers.values().any(|asker| asker.counts_files)
    }
}

impl Asker {
    /// Returns whether it still waits.
    fn advance(
        &mut self,
        peer: PeerId,
        job: &Job,
        past: &mut PastBallots,
        keepers: &Keepers,
        out: &mut Outbox,
    ) -> bool {
        if self.counts_files {
            job.look_for_file(out);
        }
        if job.awaits_tree() {
            self.told.get_or_insert(Stage::Unstored);
            return true;
        }
        let stage = match can_vouch_for(self.mark, job, keepers, out) {
            false => Stage::Unstored,
            true if self.counts_files && !job.holds_file(out) && !job.is_too_large() => Stage::WithoutFile,
            true => Stage::Done,
        };
        if self.told < Some(stage) {
            self.told = Some(stage);
            vote(peer, *self, job, past, keepers, out);
        }
        stage != Stage::Done
    }
}

fn can_vouch_for(mark: Mark, job: &Job, keepers: &Keepers, out: &mut Outbox) -> bool {
    signature(job, keepers, out).is_some() && stored(job).is_some_and(|stored| stored.covers(mark))
}

fn signature(job: &Job, keepers: &Keepers, out: &mut Outbox) -> Option<Incarnation> {
    keepers.signature(job.spec.ticket.founding, out).filter(|_| !keepers.arrears.holds_back(job))
}

fn vote(to: PeerId, asker: Asker, job: &Job, past: &mut PastBallots, keepers: &Keepers, out: &mut Outbox) {
    // A bound and a ballot travel in the stored mark. Until there is one, a resumed job may hold a bound that its predecessor showed.
    let stored = stored(job);
    debug_assert!(stored.is_none_or(|stored| job.verdict().mark().covers(stored)), "a disk is never ahead");
    let asked = if stored.is_some() { asker.mark.without_bound() } else { asker.mark };
    let is_news = |own: Mark| !asked.with_ballot_of(own).covers(own);
    let incarnation = signature(job, keepers, out);
    let outrun = stored.and_then(|stored| past.on_vote(asker.mark, stored, job.is_running()));
    let is_skipped = (incarnation.is_some() && stored.is_some())
        && past.has_nothing_shown_beyond(asker.mark, job.verdict().mark(), asker.call.epochs)
        && asker.skips_unshown;
    let news = Some(job.verdict()).filter(|verdict| asker.read && !is_skipped && is_news(verdict.mark()));
    let is_long = job.verdict().best.as_ref().is_some_and(|best| best.bytes.len() > LONGEST_TREE_IN_VOTES);
    let is_brief = (is_long && asker.call.is_brief) || job.has_large_tree();
    let vote = Vote {
        echo: keepers.echo(to, asker.call, out),
        job: job.id,
        incarnation,
        verdict: news.filter(|_| !is_brief).cloned(),
        ahead: news.filter(|_| is_brief).map(Verdict::mark),
        stored,
        outrun,
        file: match job.stored() {
            Some(_) if job.holds_file(out) => VotersFile::Held,
            Some(_) => VotersFile::Remembered,
            None if job.is_too_large() => VotersFile::TooLarge,
            None => VotersFile::Missing,
        },
        acknowledged: job.acknowledged.greatest().filter(|_| asker.counts_files),
        was_stored_twice: job.was_stored_twice(),
        elapsed: job.elapsed(out),
    };
    out.send(to, Body::Vote(Box::new(vote)));
}
