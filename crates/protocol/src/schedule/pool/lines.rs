//! The lines in which jobs wait for their [turns](super::turns).
//!
//! Any one order of trying jobs lets some batch or stream starve one of them. So a job stands in several lines at once
//! while it is **new**, which is until it has had a head start. After that it goes round with the others of its priority.

use crate::Time;
use crate::base::outbox::Outbox;
use crate::base::tuning::{LEAST_SERVED_SHARES, NEWEST_SHARES, ROUND_SHARES};
use crate::truth::Job;
use std::cmp::{Ordering, Reverse};
use std::collections::BTreeMap;

/// Those for new jobs are named after the job at their head.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Line {
    /// An easy job that follows a batch.
    Newest,
    /// One within a batch.
    Smallest,
    /// So every job begins, however many older ones are going round.
    LeastServed,
    /// Of one priority. So no stream of new jobs stops one that has begun, and no light batch hides a heavy job.
    Oldest(i8),
    /// The jobs of one priority that are no longer new.
    Round(i8),
}

pub fn is_new(job: &Job, out: &Outbox) -> bool {
    job.hints.service.total < out.timing.head_start()
}

pub fn waiting_since(job: &Job) -> Time {
    job.hints.service.last.unwrap_or(job.submitted())
}

impl Line {
    pub fn round_of(job: &Job) -> Self {
        Self::Round(job.priority())
    }

    /// The one in which the job's turn is sure to come.
    pub fn last_of(job: &Job, out: &Outbox) -> Self {
        if is_new(job, out) { Self::Oldest(job.priority()) } else { Self::round_of(job) }
    }

    pub fn is_round(self) -> bool {
        matches!(self, Self::Round(_))
    }

    pub fn shares(self) -> f64 {
        match self {
            Self::Newest => NEWEST_SHARES,
            Self::LeastServed => LEAST_SERVED_SHARES,
            Self::Smallest | Self::Oldest(_) => 1.0,
            Self::Round(_) => ROUND_SHARES,
        }
    }

    /// The lesser job stands further ahead.
    pub fn order(self, a: &Job, b: &Job, out: &Outbox) -> Ordering {
        let size = |job: &Job| (f64::from(job.spec.file.length) / job.weight()) as u64;
        let served = |job: &Job| {
            let served = job.hints.service.last.map(|_| job.hints.service.total);
            // Making its plan does not end a job's first turn, or a stream would be begun and never finished.
            let goes_on = job.search().is_some() && served.is_some_and(|it| it < out.timing.short_slice());
            (!goes_on, served, Reverse(job.priority()), job.submitted())
        };
        match self {
            Self::Newest => (b.submitted(), b.id).cmp(&(a.submitted(), a.id)),
            Self::Smallest => size(a).cmp(&size(b)).then(Self::Newest.order(a, b, out)),
            Self::LeastServed => served(a).cmp(&served(b)),
            Self::Oldest(_) => a.submitted().cmp(&b.submitted()),
            Self::Round(_) => waiting_since(a).cmp(&waiting_since(b)),
        }
    }

    /// The first of the `waiting` jobs in each line that has any.
    pub fn heads<'a>(waiting: &[&'a Job], out: &Outbox) -> Vec<(Self, &'a Job)> {
        let mut heads = BTreeMap::new();
        for &job in waiting {
            let guesses = [Self::Newest, Self::Smallest, Self::LeastServed];
            for line in guesses.into_iter().filter(|_| is_new(job, out)).chain([Self::last_of(job, out)]) {
                let head = heads.entry(line).or_insert(job);
                *head = std::cmp::min_by(*head, job, |a, b| line.order(a, b, out));
            }
        }
        heads.into_iter().collect()
    }
}
