//! Which verdicts this peer's disk answers for, as a [`JobSet`]. Two of those are compared by their digests, so the
//! thousands of old jobs that every peer has alike cost nothing.

use super::floors::Floors;
use crate::JobId;
use crate::base::ballot::Ballot;
use crate::base::inventory::Holding;
use crate::base::job_set::{Bucket, JobSet, Value};
use crate::base::message::{Buckets, Fingerprint, Marks};
use crate::base::outbox::Outbox;
use crate::base::verdict::Mark;
use crate::truth::{Job, Jobs, looking};
use search::mix;

impl Value for Mark {
    /// The forgotten jobs, which come to be most, all have the same.
    type Packed = Option<Box<Self>>;

    fn pack(self) -> Self::Packed {
        (self != Self::of_forgotten_job()).then(|| Box::new(self))
    }

    fn unpack(packed: &Self::Packed) -> Self {
        packed.as_deref().copied().unwrap_or_else(Self::of_forgotten_job)
    }

    fn fingerprint(self, job: JobId) -> Fingerprint {
        let Self { cost, unrounded, end, bound, unchecked, ballot } = self;
        let cost = unrounded.iter().flat_map(|digits| digits.0).fold(cost, |all, digit| mix(all) ^ digit);
        let [bound, unchecked] = [bound, unchecked].map(|bound| bound.filter(|&bound| bound > 0));
        let end = end.map_or(0, |kind| kind as u64 + 1)
            ^ bound.map_or(0, mix)
            ^ unchecked.map_or(0, |said| mix(!said));
        mix(mix(mix(mix(job.short()) ^ cost) ^ end) ^ ballot.map_or(0, Ballot::fingerprint)).into()
    }
}

/// How far this peer's record of the job has come, if it answers for one. It counts though its file is gone, since it
/// may have been shown.
pub fn listed(job: &Job) -> Option<Mark> {
    let had_file = |mark: &Mark| mark.needed_the_file() || job.has_lost_file();
    job.recorded().filter(|mark| job.on_disk().is_some() || job.is_too_large() || had_file(mark))
}

/// A keeper vouches for the verdict alone once two sites have stored the file, since a history can take minutes to copy.
/// Whether two sites still hold that is for each poll to count.
pub fn stored(job: &Job) -> Option<Mark> {
    job.stored().or(listed(job).filter(|_| job.is_too_large() || job.was_stored_twice()))
}

/// It may lack what is in other buckets.
pub fn held(marks: Marks, buckets: Buckets, jobs: &Jobs, floors: &Floors, out: &Outbox) -> JobSet<Mark> {
    let all = |mark: fn(&Job) -> Option<Mark>| {
        let all = jobs.all().filter_map(move |job| Some((job.id, mark(job)?))).chain(jobs.buried());
        all.filter(|&(job, mark)| Bucket::of(job).is_in(buckets) && marks.include(mark)).collect()
    };
    match marks {
        // Most ask for no bucket, and then cost nothing for each job.
        _ if buckets == 0 => JobSet::default(),
        Marks::All | Marks::Forgotten => floors.with(marks, all(listed)),
        Marks::WithFiles => all(Job::on_disk),
        Marks::Files(occasion) => {
            files_on_disk(occasion.is_some_and(|it| !out.read_backs.has_served(it, out.now())), jobs, out)
        }
    }
}

/// As in [`Marks::Files`].
pub fn files_on_disk(awaits_read_back: bool, jobs: &Jobs, out: &Outbox) -> JobSet<Mark> {
    let marks = jobs
        .all()
        .filter(|job| !job.has_legacy())
        .map(|job| (job.id, job.verdict().mark()))
        .chain(jobs.buried());
    let held = looking::holdings(jobs, out)
        .filter_map(|(job, holding)| Some((job, Holding { awaits_read_back, ..holding }.to_mark()?)));
    held.chain(marks.filter(|(_, mark)| mark.is_forgotten())).collect()
}

#[test]
fn a_forgotten_jobs_mark_takes_one_word_of_a_set() {
    let forgotten = Mark::of_cost(7).join(Mark::of_forgotten_job());
    assert!(forgotten.pack().is_none() && size_of_val(&forgotten.pack()) == size_of::<usize>());
    for mark in
        [forgotten, Mark { cost: 7, ..forgotten }, Mark::of_cost(search::Cost::MAX), Mark::of_lost_job()]
    {
        assert_eq!(Mark::unpack(&mark.pack()), mark);
    }
}
