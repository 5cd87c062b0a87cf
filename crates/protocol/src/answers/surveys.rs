//! How a handover finds which verdicts a disk holds. It compares two [`JobSet`]s, so the thousands of old jobs that
//! every peer has alike cost nothing. A handover is in a hurry, so it splits them only once, into buckets.

use super::keepers::Keepers;
use crate::base::epochs::Epochs;
use crate::base::job_set::{JobSet, Part, Value};
use crate::base::message::{Body, Buckets, Change, Fingerprint, Page, Span, Survey};
use crate::base::outbox::Outbox;
use crate::base::tuning::{MOST_WAITING_SURVEYS, PAGE_MARKS};
use crate::base::verdict::Mark;
use crate::truth::Jobs;
use crate::{JobId, PeerId, Process};
use search::mix;
use std::collections::BTreeMap;

/// The jobs whose ids begin with a byte that leaves this remainder.
#[derive(Clone, Copy)]
pub struct Bucket(pub u8);

impl Bucket {
    pub fn of(job: JobId) -> Self {
        Self(job.0[0] % Buckets::BITS as u8)
    }

    pub fn all() -> impl Iterator<Item = Self> {
        (0..Buckets::BITS as u8).map(Self)
    }

    pub fn bit(self) -> Buckets {
        1 << self.0
    }

    pub fn is_in(self, buckets: Buckets) -> bool {
        buckets & self.bit() != 0
    }
}

impl Part for Bucket {
    fn spans(self) -> impl Iterator<Item = Span> {
        (self.0..=u8::MAX).step_by(Buckets::BITS as usize).map(|byte| {
            let Span { mut first, mut last } = Span::ALL;
            (first.0[0], last.0[0]) = (byte, byte);
            Span { first, last }
        })
    }
}

impl Value for Mark {
    fn fingerprint(self, job: JobId) -> Fingerprint {
        let Self { cost, unrounded, end, bound } = self;
        let cost = unrounded.iter().flat_map(|digits| digits.0).fold(cost, |all, digit| mix(all) ^ digit);
        let end = end.map_or(0, |kind| kind as u64 + 1) ^ bound.0.filter(|&bound| bound > 0).map_or(0, mix);
        mix(mix(mix(job.short()) ^ cost) ^ end).into()
    }
}

pub fn on_disk(jobs: &Jobs) -> JobSet<Mark> {
    jobs.all().filter_map(|job| Some((job.id, job.on_disk()?))).collect()
}

/// As a survey carries them.
pub fn digests(marks: &JobSet<Mark>) -> BTreeMap<u8, u64> {
    Bucket::all().map(|bucket| (bucket.0, marks.sum(bucket).into())).filter(|&(_, sum)| sum != 0).collect()
}

/// Those of the `asked` buckets in which another peer's digests are not those of the marks.
pub fn differing(marks: &JobSet<Mark>, asked: Buckets, theirs: &BTreeMap<u8, u64>) -> Buckets {
    let with_sum = |bucket: Bucket| (bucket, theirs.get(&bucket.0).copied().unwrap_or(0).into());
    marks.differing(Bucket::all().filter(|bucket| bucket.is_in(asked)).map(with_sum)).map(Bucket::bit).sum()
}

/// The answer of the process `me`, which has these verdicts and `epochs` on its disk.
pub fn page(held: &JobSet<Mark>, survey: &Survey, me: Process, epochs: &Epochs) -> Page {
    let (other, mut listed, mut marks) = (differing(held, survey.buckets, &survey.digests), 0, Vec::new());
    for bucket in Bucket::all().filter(|bucket| survey.lists && bucket.is_in(other)) {
        if marks.len() < PAGE_MARKS {
            listed |= bucket.bit();
            marks.extend(held.within(bucket));
        }
    }
    let (same, epochs) = (survey.buckets & !other, (*epochs != survey.epochs).then(|| epochs.clone()));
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
        let held = on_disk(jobs);
        for (asker, survey) in std::mem::take(&mut self.0) {
            let page = page(&held, &survey, out.process(), keepers.epochs());
            out.send(asker, Body::Change(Change::Page(page)));
        }
    }
}
