//! A **look** asks the disk whether it still has what the peer remembers, without reading it. One is under way at a time.
//!
//! A **survey** looks at every job, a batch at a time, so that a vote never waits behind a long history.

use super::tuning::JOBS_PER_LOOK;
use crate::{BlobId, JobId, Key};
use std::collections::BTreeSet;

/// What the disk should have under a key: that blob, or else a sealed record.
pub type Expected = (Key, Option<BlobId>);

#[derive(Default)]
pub struct Looks {
    /// The jobs that votes wait for.
    wanted: BTreeSet<JobId>,
    /// Those of them that the disk is being asked about.
    under_way: Option<BTreeSet<JobId>>,
    /// What is left of the last survey that has begun.
    unsurveyed: Vec<JobId>,
    surveys_wanted: u64,
    surveys_begun: u64,
    surveys_done: u64,
}

impl Looks {
    pub fn want(&mut self, job: JobId) {
        if self.under_way.as_ref().is_none_or(|jobs| !jobs.contains(&job)) {
            self.wanted.insert(job);
        }
    }

    /// Returns the number of one that has yet to begin.
    pub fn want_survey(&mut self) -> u64 {
        self.surveys_wanted = self.surveys_begun + 1;
        self.surveys_wanted
    }

    pub fn has_surveyed(&self, number: u64) -> bool {
        self.surveys_done >= number
    }

    /// The jobs of the next look, if one is due.
    pub fn begin(&mut self, all: impl FnOnce() -> Vec<JobId>) -> Option<Vec<JobId>> {
        if self.under_way.is_some() || (self.wanted.is_empty() && self.has_surveyed(self.surveys_wanted)) {
            return None;
        }
        if self.has_surveyed(self.surveys_begun) && self.surveys_begun < self.surveys_wanted {
            (self.unsurveyed, self.surveys_begun) = (all(), self.surveys_wanted);
        }
        let mut jobs = self.unsurveyed.split_off(self.unsurveyed.len().saturating_sub(JOBS_PER_LOOK));
        jobs.retain(|job| !self.wanted.contains(job));
        jobs.extend(&*self.under_way.insert(std::mem::take(&mut self.wanted)));
        Some(jobs)
    }

    /// Returns the jobs that were waiting for it.
    pub fn end(&mut self) -> BTreeSet<JobId> {
        if self.unsurveyed.is_empty() {
            self.surveys_done = self.surveys_begun;
        }
        self.under_way.take().unwrap_or_default()
    }
}

#[test]
fn a_survey_begins_after_it_is_asked_for_and_holds_up_no_vote() {
    let job = |number: usize| crate::Digest((number as u128).to_le_bytes());
    let (mut looks, all) = (Looks::default(), || Vec::from_iter((0..=JOBS_PER_LOOK).map(job)));
    let first = looks.want_survey();
    assert_eq!(looks.begin(all).unwrap().len(), JOBS_PER_LOOK);
    let second = looks.want_survey();
    looks.want(job(7));
    assert!(looks.begin(all).is_none() && looks.end().is_empty() && !looks.has_surveyed(first));
    assert_eq!((looks.begin(all), looks.end()), (Some(vec![job(0), job(7)]), [job(7)].into()));
    assert!(looks.has_surveyed(first) && !looks.has_surveyed(second));
    while looks.begin(all).is_some() {
        looks.end();
    }
    assert!(looks.has_surveyed(second));
}
