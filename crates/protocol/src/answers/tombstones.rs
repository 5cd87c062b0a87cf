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
pub enum Tombstones {
    #[default]
    Unknown,
    Asking(Share),
    /// Those that this peer then lacked.
    Missed(BTreeSet<JobId>),
}

impl Tombstones {
    /// It asks only while that `is_worth` it.
    pub fn advance(&mut self, is_worth: impl Fn() -> bool, canvasses: &mut Canvasses, jobs: &Jobs) {
        match self {
            Self::Unknown if is_worth() => {
                *self = Self::Asking(canvasses.join_at_leisure(Buckets::MAX, Marks::Forgotten))
            }
            Self::Asking(share)
                if let Some(canvass) =
                    canvasses.get(share).filter(|it| it.has_all_quorums() || it.has_heard_all()) =>
            {
                let mut missed = canvass.jobs();
                missed.retain(|&job| {
                    !jobs.mark(job).is_some_and(Mark::is_forgotten)
                        && canvass.mark(job).is_some_and(Mark::is_forgotten)
                });
                *self = Self::Missed(missed);
            }
            Self::Asking(_) if !is_worth() => *self = Self::Unknown,
            _ => {}
        }
    }

    pub fn may_skip_poll(&self, job: &Job) -> bool {
        job.is_settled()
            && (matches!(self, Self::Missed(missed) if !missed.contains(&job.id))
                || job.acknowledged.was_polled()
                || job.verdict().mark().is_forgotten()
                || is_planted(Flaw::SettledAtBoot))
    }
}
