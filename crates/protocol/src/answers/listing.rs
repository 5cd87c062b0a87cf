//! The list of jobs, as a quorum vouches for it.
//!
//! At each keeper a job is absent, then stored, then forgotten. It is at a stage for the fleet if a quorum has come
//! that far, and every quorum has a keeper that has come no further. So no later list goes back on an earlier one, and a
//! job whose upload broke off is on none.

use super::arrears::Arrears;
use super::canvass::Canvass;
use super::canvasses::{Canvasses, Share};
use crate::base::job_set::Bucket;
use crate::base::message::Buckets;
use crate::base::outbox::Outbox;
use crate::base::verdict::Mark;
use crate::truth::Jobs;
use crate::{JobId, Process, Time};
use std::collections::BTreeSet;

#[derive(Default)]
pub struct Listing {
    share: Share,
    /// The buckets that the canvass leaves out.
    closed: Buckets,
    /// When the canvass was first seen to have a quorum, and how many it had heard when it was last looked at.
    looked: Option<(Time, usize)>,
    listed: Listed,
    /// The jobs of the first quorum that are still on their way from one stage to the next.
    open: Option<BTreeSet<JobId>>,
}

#[derive(Default)]
pub struct Listed {
    pub jobs: BTreeSet<JobId>,
    /// No record of these is within reach. The keepers have only their floors.
    pub lost: BTreeSet<JobId>,
}

/// What a list waits for.
pub enum Pending {
    Quorum,
    Job(JobId),
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Stage {
    Absent,
    Stored,
    Forgotten,
}

impl Listing {
    /// The jobs, once each is decided and known here.
    pub fn advance(
        &mut self,
        canvasses: &mut Canvasses,
        arrears: &Arrears,
        jobs: &Jobs,
        out: &mut Outbox,
    ) -> Result<&Listed, Pending> {
        if let Some(canvass) = canvasses.ask(&mut self.share, !self.closed).filter(|it| it.has_all_quorums())
            && self.looked.is_none_or(|(_, heard)| heard != canvass.heard().len())
        {
            self.looked = Some((self.looked.map_or(out.now(), |(first, _)| first), canvass.heard().len()));
            self.open.get_or_insert_with(|| canvass.jobs()).retain(|&id| {
                let is_acknowledged = jobs.get(id).map_or(jobs.knows(id), |job| job.acknowledged.is_any());
                match stage(canvass, id, is_acknowledged) {
                    Some(Stage::Stored) if jobs.knows(id) => !self.listed.jobs.insert(id),
                    Some(Stage::Stored) if arrears.despairs_of(id, canvass.mark(id), out) => {
                        !self.listed.lost.insert(id)
                    }
                    Some(Stage::Absent | Stage::Forgotten) => false,
                    Some(Stage::Stored) | None => true,
                }
            });
        }
        let open = self.open.as_ref().ok_or(Pending::Quorum)?;
        let Some(&first) = open.first() else { return Ok(&self.listed) };
        if self.looked.take_if(|(first, _)| out.is_due(*first + out.timing.poll_gap())).is_some() {
            self.closed = !open.iter().fold(0, |all, &job| all | Bucket::of(job).bit());
            self.share = Share::default();
            canvasses.ask(&mut self.share, !self.closed);
        }
        Err(Pending::Job(first))
    }
}

/// A job that is known to be acknowledged is never absent, even if the keepers' copies have since been damaged.
fn stage(canvass: &Canvass, job: JobId, is_acknowledged: bool) -> Option<Stage> {
    let of = |mark: Option<Mark>| match mark {
        Some(mark) if mark.is_forgotten() => Stage::Forgotten,
        None if !is_acknowledged => Stage::Absent,
        _ => Stage::Stored,
    };
    let stages: Vec<(&Process, Stage)> =
        canvass.marks(job).map(|(keeper, mark)| (keeper, of(mark))).collect();
    let at = |keeper: &Process| stages.iter().find(|(one, _)| *one == keeper).map(|&(_, stage)| stage);
    let holds = |stage: &Stage| {
        stages.iter().all(|(_, theirs)| theirs == stage)
            || canvass.epochs().all().all(|epoch| {
                epoch.is_quorum(|keeper| at(keeper) >= Some(*stage))
                    && epoch.meets_every_quorum(|keeper| at(keeper).is_some_and(|theirs| theirs <= *stage))
            })
    };
    [Stage::Stored, Stage::Forgotten, Stage::Absent].into_iter().find(holds)
}
