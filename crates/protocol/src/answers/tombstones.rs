//! Whether a settled job may be shown without a poll. It may have been forgotten while this peer was down, so once in
//! each boot the keepers are canvassed for the jobs that were.

use super::canvasses::{Canvasses, Share};
use crate::JobId;
use crate::base::message::{Buckets, Marks};
use crate::base::verdict::Mark;
use crate::truth::{Job, Jobs};
use search::flaws::{Flaw, is_planted};
use std::collections::BTreeSet;

#[derive(Default)]
pub struct Tombstones {
    share: Share,
    /// Those that this peer lacked when the keepers answered.
    missed: Option<BTreeSet<JobId>>,
}

impl Tombstones {
    /// It asks only while that `is_worth` it.
    pub fn advance(&mut self, is_worth: impl Fn() -> bool, canvasses: &mut Canvasses, jobs: &Jobs) {
        if self.missed.is_some() || !is_worth() {
            self.share = Share::default();
        } else if let Some(canvass) =
            canvasses.ask_for(&mut self.share, Buckets::MAX, Marks::Forgotten, false)
            && (canvass.has_all_quorums() || canvass.has_heard_all())
        {
            let is_forgotten = |mark: Option<Mark>| mark.is_some_and(Mark::is_forgotten);
            let mut missed = canvass.jobs();
            missed.retain(|&job| is_forgotten(canvass.mark(job)) && !is_forgotten(jobs.mark(job)));
            *self = Self { share: Share::default(), missed: Some(missed) };
        }
    }

    pub fn may_skip_poll(&self, job: &Job) -> bool {
        job.is_settled()
            && (self.missed.as_ref().is_some_and(|missed| !missed.contains(&job.id))
                || job.acknowledged.was_polled()
                || job.verdict().mark().is_forgotten()
                || is_planted(Flaw::SettledAtBoot))
    }
}
