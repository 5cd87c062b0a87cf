//! Whether a forgotten job was the last of its line. A peer that is catching up may not have heard of the next yet, so
//! the keepers are asked before the line's progress is deleted (rule 15).

use super::canvasses::{Canvasses, Share};
use crate::base::job_set::Bucket;
use crate::base::message::Body;
use crate::base::outbox::Outbox;
use crate::truth::Jobs;
use crate::{JobId, Time};
use rand::seq::IteratorRandom;
use std::collections::BTreeMap;

#[derive(Default)]
pub struct LineEnds {
    share: Share,
    /// The jobs that wait for this canvass, each with the id that would go on with its line.
    asked: BTreeMap<JobId, JobId>,
    next_canvass: Time,
}

impl LineEnds {
    pub fn advance(&mut self, canvasses: &mut Canvasses, jobs: &mut Jobs, out: &mut Outbox) {
        if self.asked.is_empty() {
            if jobs.inheritances.sought.is_empty() || !out.is_due(self.next_canvass) {
                return;
            }
            self.asked = std::mem::take(&mut jobs.inheritances.sought);
            self.next_canvass = out.now() + out.timing.beat;
        }
        let buckets = self.asked.values().fold(0, |all, &next| all | Bucket::of(next).bit());
        let canvass = canvasses.ask(&mut self.share, buckets);
        let Some(canvass) = canvass.filter(|it| it.meets_all_quorums() || it.has_heard_all()) else { return };
        let me = out.me();
        for (job, next) in std::mem::take(&mut self.asked) {
            jobs.inheritances.sought.remove(&job);
            let listers = canvass.marks(next).filter_map(|(keeper, mark)| mark.map(|_| keeper.peer));
            if let Some(lister) = listers.filter(|&peer| peer != me).choose(&mut out.rng) {
                // A forgotten job's tree waits in memory alone, and a pass may have a long history to go through first.
                out.send(lister, Body::WantSummary(next));
            } else if canvass.mark(next).is_none() && jobs.wake(job).is_some() {
                jobs.inheritances.absent.insert(job, next);
            }
        }
        self.share = Share::default();
    }
}
