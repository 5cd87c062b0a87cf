//! What is on the disk and on no list: the files of a job whose record is lost, and an upload that no second site has taken.
//!
//! Either may be the last copy of something that was acknowledged. So it goes only if a quorum knows of no such job,
//! and still does not some minutes later (rule 15).

use super::canvasses::{Canvasses, Share};
use crate::base::job_set::Bucket;
use crate::base::outbox::Outbox;
use crate::truth::Jobs;
use crate::{JobId, Time};
use std::collections::BTreeMap;

#[derive(Default)]
pub struct Leftovers {
    /// Those that have no record, each with when a quorum first disowned it.
    pub orphans: BTreeMap<JobId, Option<Time>>,
    share: Share,
    asked: Vec<JobId>,
    next_canvass: Time,
}

impl Leftovers {
    /// Returns those that may be deleted now.
    pub fn advance(&mut self, canvasses: &mut Canvasses, jobs: &mut Jobs, out: &mut Outbox) -> Vec<JobId> {
        if self.asked.is_empty() && out.now() >= self.next_canvass {
            self.next_canvass = out.now() + out.timing.leftovers();
            self.orphans.retain(|&job, _| !jobs.knows(job));
            let stranded = jobs.all().filter(|job| job.is_stranded(out)).map(|job| job.id);
            self.asked = stranded.chain(self.orphans.keys().copied()).collect();
        }
        if self.asked.is_empty() {
            return Vec::new();
        }
        let buckets = self.asked.iter().fold(0, |all, &job| all | Bucket::of(job).bit());
        let canvass = canvasses.ask(&mut self.share, buckets);
        let Some(canvass) = canvass.filter(|it| it.has_all_quorums()) else { return Vec::new() };
        let mut due = std::mem::take(&mut self.asked);
        due.retain(|&id| {
            let disowned = match jobs.wake(id) {
                Some(job) => job.is_stranded(out).then_some(&mut job.disowned),
                None => self.orphans.get_mut(&id),
            };
            disowned.is_some_and(|since| {
                *since = since.or(Some(out.now())).filter(|_| canvass.mark(id).is_none());
                since.is_some_and(|since| out.since(since) > out.timing.broken_upload_kept())
            })
        });
        due.iter().for_each(|job| _ = self.orphans.remove(job));
        self.share = Share::default();
        due
    }
}
