//! Which verdicts a disk holds, and how a handover asks. Only buckets whose digests differ are listed, so the
//! thousands of old jobs that every peer has alike cost nothing.

use super::keepers::Keepers;
use crate::base::epochs::Epochs;
use crate::base::message::{Body, Buckets, Change, Page, Survey};
use crate::base::outbox::Outbox;
use crate::base::tuning::{MOST_WAITING_SURVEYS, PAGE_MARKS};
use crate::base::verdict::Mark;
use crate::truth::Jobs;
use crate::{JobId, PeerId, Process};
use search::mix;
use std::collections::BTreeMap;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Inventory(BTreeMap<JobId, Mark>);

fn index(job: JobId) -> u8 {
    job.0[0] % Buckets::BITS as u8
}

pub fn bucket(job: JobId) -> Buckets {
    1 << index(job)
}

impl FromIterator<(JobId, Mark)> for Inventory {
    fn from_iter<Marks: IntoIterator<Item = (JobId, Mark)>>(marks: Marks) -> Self {
        Self(marks.into_iter().collect())
    }
}

impl Inventory {
    pub fn of_disk(jobs: &Jobs) -> Self {
        jobs.all().filter_map(|job| Some((job.id, job.on_disk()?))).collect()
    }

    pub fn marks(&self) -> impl Iterator<Item = (JobId, Mark)> {
        self.0.iter().map(|(&job, &mark)| (job, mark))
    }

    pub fn get(&self, job: JobId) -> Option<Mark> {
        self.0.get(&job).copied()
    }

    pub fn set(&mut self, job: JobId, mark: Option<Mark>) {
        self.0.remove(&job);
        self.0.extend(mark.map(|mark| (job, mark)));
    }

    /// Returns whether that brought a cheaper solution.
    pub fn raise(&mut self, job: JobId, mark: Mark) -> bool {
        let held = self.0.entry(job).or_insert(mark);
        let is_cheaper = mark.is_cheaper_than(*held);
        *held = held.join(mark);
        is_cheaper || *held == mark
    }

    pub fn digests(&self) -> BTreeMap<u8, u64> {
        let mut digests = BTreeMap::new();
        for (job, Mark { cost, unrounded, end, bound }) in self.marks() {
            let cost = unrounded.iter().flat_map(|digits| digits.0).fold(cost, |all, digit| mix(all) ^ digit);
            let end =
                end.map_or(0, |kind| kind as u64 + 1) ^ bound.0.filter(|&bound| bound > 0).map_or(0, mix);
            *digests.entry(index(job)).or_default() ^= mix(mix(mix(job.short()) ^ cost) ^ end);
        }
        digests
    }

    /// The answer of the process `me`, which has these `epochs` on its disk.
    pub fn page(&self, survey: &Survey, me: Process, epochs: &Epochs) -> Page {
        let (digests, mut same, mut listed, mut marks) = (self.digests(), 0, 0, Vec::new());
        for asked in (0..Buckets::BITS as u8).filter(|asked| survey.buckets >> asked & 1 == 1) {
            if digests.get(&asked) == survey.digests.get(&asked) {
                same |= 1 << asked;
            } else if survey.lists && marks.len() < PAGE_MARKS {
                listed |= 1 << asked;
                marks.extend(self.marks().filter(|&(job, _)| index(job) == asked));
            }
        }
        let epochs = (*epochs != survey.epochs).then(|| epochs.clone());
        Page {
            round: survey.round,
            identity: me.identity,
            incarnation: me.incarnation,
            epochs,
            same,
            listed,
            marks,
        }
    }
}

/// The surveys that wait for this peer's disk.
#[derive(Default)]
pub struct Surveys(BTreeMap<PeerId, Survey>);

impl Surveys {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn add(
        &mut self,
        from: PeerId,
        survey: Survey,
        keepers: &mut Keepers,
        jobs: &mut Jobs,
        out: &mut Outbox,
    ) {
        if !survey.epochs.is_valid(out) || self.0.len() >= MOST_WAITING_SURVEYS {
            return;
        }
        keepers.learn(&survey.epochs, out);
        for &(id, mark, holder) in &survey.fetch {
            let Some(job) = jobs.wake(id) else { continue };
            job.assemble_if_short_of(mark, out);
            if job.file.is_held() && !job.verdict().mark().covers(mark) {
                out.send(holder, Body::WantVerdict(id));
            }
        }
        self.0.insert(from, survey);
    }

    /// A keeper that forgot a proposal in a crash could let a rival one through, so the epochs are synced first.
    pub fn answer(&mut self, keepers: &Keepers, jobs: &Jobs, out: &mut Outbox) {
        if self.is_empty() || !keepers.is_synced() {
            return;
        }
        let inventory = Inventory::of_disk(jobs);
        for (asker, survey) in std::mem::take(&mut self.0) {
            let page = inventory.page(&survey, out.process(), keepers.epochs());
            out.send(asker, Body::Change(Change::Page(page)));
        }
    }
}
