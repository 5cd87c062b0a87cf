//! Has the disk [looked at](crate::base::looks) or [read back](crate::base::read_backs), and tells each job what was found.

use super::{Fit, Jobs};
use crate::base::inventory::{FileCopy, Holding};
use crate::base::outbox::Outbox;
use crate::{Effect, Expected, JobId, Key};

pub fn look_at_disk(jobs: &Jobs, out: &mut Outbox) {
    let (all, now) = (|| remembered(jobs).collect(), out.now());
    if let Some(ids) = out.looks.begin(all) {
        out.emit(Effect::Look(expected(ids, jobs, out)));
    }
    if let Some(ids) = out.read_backs.begin(all, now) {
        out.emit(Effect::ReadBack(expected(ids, jobs, out)));
    }
}

fn expected(ids: Vec<JobId>, jobs: &Jobs, out: &Outbox) -> Vec<Expected> {
    let mut expected = Vec::new();
    for id in ids {
        if let Some(job) = jobs.get(id) {
            expected.extend(job.expected());
        } else if let Some((file, is_checked)) = jobs.graves.file(id)
            && (is_checked || !Fit::fetches(out.config().memory, file))
        {
            expected.extend([(Key::Job(id), None), (Key::File(id), Some(file))]);
        }
    }
    expected
}

fn on_amiss(jobs: &mut Jobs, amiss: Vec<Key>, out: &mut Outbox) {
    for key in amiss {
        key.job().and_then(|id| jobs.wake(id)).into_iter().for_each(|job| job.on_amiss(key, out));
    }
}

pub fn on_read_back(jobs: &mut Jobs, amiss: Vec<Key>, out: &mut Outbox) {
    on_amiss(jobs, amiss, out);
    let now = out.now();
    out.read_backs.end(now, &out.timing);
}

pub fn on_looked(jobs: &mut Jobs, amiss: Vec<Key>, out: &mut Outbox) {
    on_amiss(jobs, amiss, out);
    for id in out.looks.end() {
        jobs.wake(id).into_iter().for_each(|job| job.seen = out.now());
    }
}

/// Of each job that is not forgotten or has a legacy, as of the last survey.
pub fn holdings(jobs: &Jobs, out: &Outbox) -> impl Iterator<Item = (JobId, Holding)> {
    let of_grave = |id| {
        let file = match jobs.graves.file(id) {
            Some((_, is_checked)) => FileCopy::of(is_checked, true, &out.writes),
            None => FileCopy::None,
        };
        Holding { file, ..Holding::default() }
    };
    remembered(jobs).map(move |id| (id, jobs.get(id).map_or_else(|| of_grave(id), |it| it.holding(out))))
}

fn remembered(jobs: &Jobs) -> impl Iterator<Item = JobId> {
    let marks = jobs.all().map(|job| (job.id, job.verdict().mark())).chain(jobs.buried());
    let legacies = jobs.all().filter(|job| job.has_legacy()).map(|job| job.id);
    marks.filter(|(_, mark)| !mark.is_forgotten()).map(|(id, _)| id).chain(legacies)
}

/// A piece that another job's file has lent, and that is damaged, shows that that file is.
pub fn on_joined(jobs: &mut Jobs, joined: &Result<crate::Joined, String>, out: &mut Outbox) {
    let Ok(crate::Joined::Damaged(keys)) = joined else { return };
    for &key in keys {
        if let Key::Span(lender, ..) = key {
            jobs.wake(lender).into_iter().for_each(|job| job.on_amiss(Key::File(lender), out));
        }
    }
}
