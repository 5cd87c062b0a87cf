//! The list of jobs: oldest first, and each with the nearest listed job that it carries on from.

use super::settings::settings;
use crate::answer::resumes;
use crate::loader::{Branch, JobSettings};
use api::JobEntry;
use protocol::{JobId, JobOptions, Lineage};
use std::collections::{HashMap, HashSet};

/// They must fit in a job's settings.
const MOST_BRANCHES: usize = 4;

/// How many jobs came before it, each resuming the last. It counts on through an export.
pub fn place_in_line(options: &JobOptions, settings: &JobSettings) -> usize {
    options.predecessors().count().saturating_add(settings.earlier.unwrap_or(0))
}

/// The last of those that lead to this job.
pub fn branches(options: &JobOptions, settings: &JobSettings) -> Vec<Branch> {
    let own =
        options.predecessors().next().map(|first| (settings.earlier.unwrap_or(0), first.short() as u32));
    let mut all = Vec::from_iter(settings.branches.iter().copied().chain(own));
    all.split_off(all.len().saturating_sub(MOST_BRANCHES))
}

/// The job that carries on from this one, if only the list links the two. No id leads to a job that was restored.
pub fn restored_successor(job: JobId, jobs: Vec<(JobId, JobOptions)>) -> Option<JobId> {
    if jobs.iter().any(|(_, options)| options.predecessors().any(|earlier| earlier == job)) {
        return None;
    }
    let job = Some(job.to_string());
    entries(jobs).into_iter().find(|entry| entry.resumes == job)?.job.parse().ok()
}

pub fn entries(jobs: Vec<(JobId, JobOptions)>) -> Vec<JobEntry> {
    let listed: HashSet<JobId> = jobs.iter().map(|&(job, _)| job).collect();
    let entry = |(job, options): (JobId, JobOptions)| {
        let settings = settings(&options).unwrap_or_default();
        let descent = Descent::of(job, &options, &settings);
        let nearest = options.predecessors().rfind(|job| listed.contains(job));
        let resumes = nearest.map(|job| job.to_string()).or_else(|| resumes(&options));
        let JobSettings { owner, submitted, origin, gaps_of, .. } = settings;
        let (job, restores, JobOptions { name, priority, .. }) =
            (job.to_string(), origin.map(|origin| origin.job), options);
        (
            descent,
            nearest.is_some(),
            JobEntry { job, name, owner, submitted, restores, priority, resumes, gaps_of },
        )
    };
    let mut entries: Vec<_> = jobs.into_iter().map(entry).collect();
    // The protocol knows a job's age only while it runs, and for an ended one only until a restart.
    entries.sort_by_key(|(descent, _, entry)| (entry.submitted, descent.place));

    // A restored job has a new id. The jobs of a line keep their name, owner and time, but so may others of their batch.
    let mut namesakes = HashMap::<_, Vec<(&Descent, &String)>>::new();
    for (descent, is_linked, entry) in entries.iter_mut().filter(|(.., entry)| entry.submitted.is_some()) {
        let earlier = namesakes.entry((entry.submitted, &entry.name, &entry.owner)).or_default();
        if !*is_linked
            && descent.place > 0
            && let Some(&(forebear, job)) = earlier.iter().rfind(|(other, _)| descent.follows(other))
        {
            // Ids follow only from a line's first, and what earlier releases restored has no digest.
            let is_between = |other: &Descent| descent.may_follow(other) && other.follows(forebear);
            let nearest = earlier.iter().rfind(|(other, _)| is_between(other)).map_or(job, |it| it.1);
            entry.resumes = Some(nearest.clone());
        }
        earlier.push((descent, &entry.job));
    }
    entries.into_iter().map(|(.., entry)| entry).collect()
}

/// What tells a job's line from its namesakes'.
struct Descent {
    place: usize,
    /// The job that was submitted or restored, and that one's export, each with its place in the line.
    own: (JobId, usize),
    exported: Option<(JobId, usize)>,
    problem: Option<u64>,
    branches: Vec<Branch>,
}

impl Descent {
    fn of(job: JobId, options: &JobOptions, settings: &JobSettings) -> Self {
        let earlier = settings.earlier.unwrap_or(0);
        Self {
            place: place_in_line(options, settings),
            own: (options.predecessors().next().unwrap_or(job), earlier),
            exported: settings.origin.as_ref().and_then(|origin| Some((origin.job.parse().ok()?, earlier))),
            problem: settings.problem,
            branches: branches(options, settings),
        }
    }

    /// Whether the other is earlier, and not known to be on another branch.
    fn may_follow(&self, other: &Self) -> bool {
        let branch = |one: &Self| one.branches.iter().copied().rfind(|&(from, _)| from < other.place);
        other.place < self.place && branch(self).zip(branch(other)).is_none_or(|(own, theirs)| own == theirs)
    }

    fn follows(&self, other: &Self) -> bool {
        let ids = |one: &Self| one.exported.into_iter().chain([one.own]);
        let submitted_as = |one: &Self| ids(one).next().filter(|&(_, place)| place == 0);
        let has_same_problem = self.problem.is_some() && self.problem == other.problem;
        self.may_follow(other)
            && match submitted_as(self).zip(submitted_as(other)) {
                Some((own, theirs)) => own == theirs,
                None => has_same_problem || ids(other).any(|from| ids(self).any(|to| leads(from, to))),
            }
    }
}

/// Whether resuming the one again and again makes the other.
fn leads((first, from): (JobId, usize), (job, to): (JobId, usize)) -> bool {
    let resume =
        |options: JobOptions, _| Some(JobOptions { lineage: Some(options.next_in_line(first)?), ..options });
    (from..to)
        .try_fold(JobOptions::default(), resume)
        .is_some_and(|last| last.lineage.map_or(first, Lineage::id) == job)
}

#[test]
fn each_job_of_a_line_that_was_restored_with_no_digest_resumes_the_last() {
    let id = |seed: usize| protocol::BlobId::of(&seed.to_le_bytes()).digest;
    let (mut exported, mut jobs) = (JobOptions::default(), Vec::new());
    for place in 0..4 {
        let job = exported.lineage.map_or(id(9), Lineage::id).to_string();
        let origin = Some(api::Origin { job, vouched_by: None });
        let settings = JobSettings { origin, earlier: Some(place), submitted: Some(1), ..Default::default() };
        let settings = serde_json::to_string(&settings).unwrap();
        jobs.push((id(place), JobOptions { settings, ..JobOptions::default() }));
        exported.lineage = exported.next_in_line(id(9));
    }
    let resumed = Vec::from_iter(entries(jobs).into_iter().filter_map(|entry| entry.resumes));
    assert_eq!(resumed, [0, 1, 2].map(|place| id(place).to_string()));
}

#[test]
fn an_export_without_branches_follows_no_job_of_another_branch() {
    let id = |seed: usize| protocol::BlobId::of(&seed.to_le_bytes()).digest;
    let restored = |place| {
        let origin = Some(api::Origin { job: id(place + 10).to_string(), vouched_by: None });
        let (earlier, submitted, problem) = (Some(place), Some(1), Some(1));
        let settings = JobSettings { origin, earlier, submitted, problem, ..Default::default() }.encode();
        (id(place), JobOptions { settings, ..JobOptions::default() })
    };
    let (trunk, options) = restored(1);
    let resumed = (id(2), JobOptions { lineage: options.next_in_line(trunk), ..options });
    let listed = entries(vec![restored(1), resumed, restored(3)]);
    known::fails("an-old-export-follows-another-branch", "another branch", || {
        assert!(listed[2].resumes == Some(trunk.to_string()), "another branch")
    });
}
