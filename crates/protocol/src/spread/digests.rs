//! A digest of each job's summary, so arranged that two peers can find where they differ without listing the rest.
//!
//! This is range-based set reconciliation (Meyer 2023). Ids are hashes, so equal spans of them hold about equally many
//! jobs, and the spans are split evenly.

use crate::JobId;
use crate::base::message::{Fingerprint, Sketch, Span};
use crate::base::tuning::{MOST_LISTED, SKETCH_PARTS};
use std::collections::{BTreeMap, BTreeSet};

/// Where another peer has something that is not in a sketch.
pub enum Difference<Jobs> {
    Jobs(Jobs),
    /// One bit for each part.
    Parts(u16),
}

#[derive(Default)]
pub struct Digests {
    each: BTreeMap<JobId, Fingerprint>,
    total: Fingerprint,
}

impl Digests {
    pub fn set(&mut self, job: JobId, fingerprint: Fingerprint) {
        let before = self.each.insert(job, fingerprint).unwrap_or_default();
        self.total = self.total.toggle(before).toggle(fingerprint);
    }

    pub fn total(&self) -> Fingerprint {
        self.total
    }

    pub fn sketch(&self, span: Span) -> Sketch {
        if self.within(span).nth(MOST_LISTED).is_none() {
            Sketch::Jobs(self.within(span).map(|(_, fingerprint)| fingerprint).collect())
        } else {
            Sketch::Parts(std::array::from_fn(|index| self.sum(span.part(index))))
        }
    }

    pub fn compare(&self, span: Span, theirs: Sketch) -> Difference<impl Iterator<Item = JobId>> {
        match theirs {
            Sketch::Jobs(theirs) => {
                let theirs = BTreeSet::from_iter(theirs);
                let differing = self.within(span).filter(move |(_, mine)| !theirs.contains(mine));
                Difference::Jobs(differing.map(|(job, _)| job))
            }
            Sketch::Parts(theirs) => {
                let differs = |&index: &usize| {
                    let mine = self.sum(span.part(index));
                    mine != theirs[index] && mine != Fingerprint::default()
                };
                Difference::Parts((0..SKETCH_PARTS).filter(differs).fold(0, |bits, index| bits | 1 << index))
            }
        }
    }

    fn sum(&self, span: Span) -> Fingerprint {
        self.within(span).fold(Fingerprint::default(), |sum, (_, one)| sum.toggle(one))
    }

    /// A span comes from another peer, and may be backwards.
    fn within(&self, span: Span) -> impl Iterator<Item = (JobId, Fingerprint)> {
        let onwards = self.each.range(span.first..).map(|(&job, &fingerprint)| (job, fingerprint));
        onwards.take_while(move |&(job, _)| job <= span.last)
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

    fn digests(numbers: impl Iterator<Item = u32>) -> Digests {
        let mut digests = Digests::default();
        numbers.for_each(|number| digests.set(id(number), Fingerprint::of(&id(number).0)));
        digests
    }

    /// What `mine` lacks, and how many sketches it took to find that.
    fn reconcile(mine: &Digests, theirs: &Digests) -> (BTreeSet<JobId>, usize) {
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
        assert_eq!(reconcile(&all, &Digests::default()), (BTreeSet::new(), 1));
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
