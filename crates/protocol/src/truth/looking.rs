//! Has the disk [looked at](crate::base::looks), and tells each job what was found.

use super::{Fit, Jobs};
use crate::base::inventory::{FileCopy, Holding};
use crate::base::outbox::Outbox;
use crate::{Effect, JobId, Key};

pub fn look_at_disk(jobs: &Jobs, out: &mut Outbox) {
    let Some(ids) = out.looks.begin(|| remembered(jobs).collect()) else { return };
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
    out.emit(Effect::Look(expected));
}

pub fn on_looked(jobs: &mut Jobs, amiss: Vec<Key>, out: &mut Outbox) {
    for key in amiss {
        key.job().and_then(|id| jobs.wake(id)).into_iter().for_each(|job| job.on_amiss(key, out));
    }
    for id in out.looks.end() {
        jobs.wake(id).into_iter().for_each(|job| job.seen = out.now());
    }
}

/// Of each job that is not forgotten, as of the last survey.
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
    marks.filter(|(_, mark)| !mark.is_forgotten()).map(|(id, _)| id)
}
