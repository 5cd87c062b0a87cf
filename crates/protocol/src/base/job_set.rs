//! A value for each job, so arranged that two peers can find where they differ without listing the rest.
//!
//! This is range-based set reconciliation (Meyer 2023). Ids are hashes, so equal parts of their range hold about equally
//! many jobs. One peer sends a fingerprint of each part, and the other lists those that differ, or has them split further.
//! Neighbours compare their summaries in this way, and a handover the verdicts on the keepers' disks.

use crate::JobId;
use crate::base::message::{Buckets, Fingerprint, Sketch, Span};
use crate::base::tuning::{MOST_LISTED, SKETCH_PARTS};
use std::collections::{BTreeMap, BTreeSet};

pub trait Value: Copy {
    /// How a set keeps it. There is one for every job that the fleet has ever had.
    type Packed: Clone + Eq + std::hash::Hash;

    fn pack(self) -> Self::Packed;
    fn unpack(packed: &Self::Packed) -> Self;
    fn fingerprint(self, job: JobId) -> Fingerprint;
}

/// For a value that is too large to keep twice. It must have been made from the job's id too.
impl Value for Fingerprint {
    type Packed = Self;

    fn pack(self) -> Self {
        self
    }

    fn unpack(packed: &Self) -> Self {
        *packed
    }

    fn fingerprint(self, _: JobId) -> Fingerprint {
        self
    }
}

/// Some of the ids.
pub trait Part: Copy {
    fn spans(self) -> impl Iterator<Item = Span>;
}

impl Part for Span {
    fn spans(self) -> impl Iterator<Item = Span> {
        [self].into_iter()
    }
}

/// The jobs whose ids begin with a byte that leaves this remainder. A handover is in a hurry, and splits only once, into these.
#[derive(Clone, Copy)]
pub struct Bucket(u8);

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

/// Where another peer has something that is not in a sketch.
pub enum Difference<Jobs> {
    Jobs(Jobs),
    /// One bit for each part.
    Parts(u16),
}

#[derive(Clone, PartialEq, Eq, Hash)]
pub struct JobSet<V: Value> {
    each: BTreeMap<JobId, V::Packed>,
    total: Fingerprint,
}

impl<V: Value> Default for JobSet<V> {
    fn default() -> Self {
        Self { each: BTreeMap::new(), total: Fingerprint::default() }
    }
}

impl<V: Value> FromIterator<(JobId, V)> for JobSet<V> {
    fn from_iter<Values: IntoIterator<Item = (JobId, V)>>(values: Values) -> Self {
        let each = values.into_iter().map(|(job, value)| (job, value.pack())).collect();
        let mut set = Self { each, ..Self::default() };
        set.total = set.sum(Span::ALL);
        set
    }
}

impl<V: Value> JobSet<V> {
    pub fn get(&self, job: JobId) -> Option<V> {
        self.each.get(&job).map(V::unpack)
    }

    pub fn set(&mut self, job: JobId, value: Option<V>) {
        let before = match value {
            Some(value) => self.each.insert(job, value.pack()),
            None => self.each.remove(&job),
        };
        self.total = before
            .iter()
            .map(V::unpack)
            .chain(value)
            .fold(self.total, |sum, one| sum.toggle(one.fingerprint(job)));
    }

    pub fn total(&self) -> Fingerprint {
        self.total
    }

    /// A span comes from another peer, and may be backwards.
    pub fn within(&self, part: impl Part) -> impl Iterator<Item = (JobId, V)> {
        part.spans().flat_map(|span| {
            let onwards = self.each.range(span.first..).map(|(&job, value)| (job, V::unpack(value)));
            onwards.take_while(move |&(job, _)| job <= span.last)
        })
    }

    fn sum(&self, part: impl Part) -> Fingerprint {
        self.within(part).fold(Fingerprint::default(), |sum, (job, value)| sum.toggle(value.fingerprint(job)))
    }

    /// The parts in which another peer's sum is not this one's.
    fn differing<P: Part>(&self, theirs: impl Iterator<Item = (P, Fingerprint)>) -> impl Iterator<Item = P> {
        theirs.filter(|&(part, sum)| self.sum(part) != sum).map(|(part, _)| part)
    }

    /// For each that is not empty.
    pub fn bucket_sums(&self) -> BTreeMap<u8, u64> {
        Bucket::all().map(|bucket| (bucket.0, self.sum(bucket).into())).filter(|&(_, sum)| sum != 0).collect()
    }

    pub fn differing_buckets(&self, asked: Buckets, theirs: &BTreeMap<u8, u64>) -> Buckets {
        let with_sum = |bucket: Bucket| (bucket, theirs.get(&bucket.0).copied().unwrap_or(0).into());
        self.differing(Bucket::all().filter(|bucket| bucket.is_in(asked)).map(with_sum))
            .map(Bucket::bit)
            .sum()
    }

    pub fn sketch(&self, span: Span) -> Sketch {
        if self.within(span).nth(MOST_LISTED).is_none() {
            Sketch::Jobs(self.within(span).map(|(job, value)| value.fingerprint(job)).collect())
        } else {
            Sketch::Parts(std::array::from_fn(|index| self.sum(span.part(index))))
        }
    }

    pub fn compare(&self, span: Span, theirs: Sketch) -> Difference<impl Iterator<Item = JobId>> {
        match theirs {
            Sketch::Jobs(theirs) => {
                let theirs = BTreeSet::from_iter(theirs);
                let differing =
                    self.within(span).filter(move |&(job, mine)| !theirs.contains(&mine.fingerprint(job)));
                Difference::Jobs(differing.map(|(job, _)| job))
            }
            Sketch::Parts(sums) => {
                let differing: Vec<Span> = self.differing(span.parts(u16::MAX).zip(sums)).collect();
                let has_more = |&index: &usize| {
                    differing.contains(&span.part(index)) && self.within(span.part(index)).next().is_some()
                };
                Difference::Parts((0..SKETCH_PARTS).filter(has_more).fold(0, |bits, index| bits | 1 << index))
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Digest;
    use crate::base::message::{Fingerprint, Sketch, Span};

    fn id(number: u32) -> JobId {
        Digest::of(&number.to_le_bytes())
    }

    fn digests(numbers: impl Iterator<Item = u32>) -> JobSet<Fingerprint> {
        let mut digests = JobSet::default();
        numbers.for_each(|number| digests.set(id(number), Some(Fingerprint::of(&id(number).0))));
        digests
    }

    /// What `mine` lacks, and how many sketches it took to find that.
    fn reconcile(mine: &JobSet<Fingerprint>, theirs: &JobSet<Fingerprint>) -> (BTreeSet<JobId>, usize) {
        let (mut spans, mut found, mut sketches) = (vec![Span::ALL], BTreeSet::new(), 0);
        while let Some(span) = spans.pop() {
            sketches += 1;
            match theirs.compare(span, mine.sketch(span)) {
                Difference::Jobs(jobs) => found.extend(jobs),
                Difference::Parts(bits) => spans.extend(span.parts(bits)),
            }
        }
        (found, sketches)
    }

    #[test]
    fn exactly_what_is_missing_is_found_and_each_costs_a_few_sketches() {
        const JOBS: u32 = 100_000;
        let all = digests(0..JOBS);
        for missing in [0, 1, 10, 1000, JOBS] {
            let (found, sketches) = reconcile(&digests(missing..JOBS), &all);
            assert_eq!(found, (0..missing).map(id).collect());
            assert!(sketches <= 1 + 3 * missing as usize, "{sketches} for {missing}");
        }
        assert_eq!(reconcile(&all, &JobSet::default()), (BTreeSet::new(), 1));
    }

    #[test]
    fn a_narrow_or_backward_span_does_no_harm() {
        let (all, Span { first, last }) = (digests(0..100), Span::ALL);
        for (first, last) in [(first, first), (last, last), (last, first)] {
            let difference = all.compare(Span { first, last }, Sketch::Parts(Default::default()));
            assert!(matches!(difference, Difference::Parts(0)));
        }
    }
}
