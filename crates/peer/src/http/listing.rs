//! The list of jobs: oldest first, and each with the nearest listed job that it carries on from.

use super::descent::{Descent, nearest_forebears};
use super::settings::settings;
use crate::answer::resumes;
use crate::loader::JobSettings;
use api::JobEntry;
use protocol::{JobId, JobOptions};
use std::collections::{HashMap, HashSet};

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

    // A restored job has a new id, but the jobs of a line keep their name, owner and time.
    let mut namesakes = HashMap::<_, Vec<_>>::new();
    for (descent, is_linked, entry) in entries.iter_mut().filter(|(.., entry)| entry.submitted.is_some()) {
        let is_open = !*is_linked && descent.place > 0;
        let resumes = is_open.then_some(&mut entry.resumes);
        namesakes.entry((entry.submitted, &entry.name, &entry.owner)).or_default().push((&*descent, resumes));
    }
    for line in namesakes.into_values().filter(|line| line[1..].iter().any(|(_, open)| open.is_some())) {
        let (descents, links): (Vec<_>, Vec<_>) = line.into_iter().unzip();
        for (resumes, nearest) in links.into_iter().zip(nearest_forebears(&descents)) {
            resumes.zip(nearest).into_iter().for_each(|(resumes, job)| *resumes = Some(job.to_string()));
        }
    }
    entries.into_iter().map(|(.., entry)| entry).collect()
}

#[test]
fn each_job_of_a_line_that_was_restored_with_no_digest_resumes_the_last() {
    let id = |seed: usize| protocol::BlobId::of(&seed.to_le_bytes()).digest;
    let (mut exported, mut jobs) = (JobOptions::default(), Vec::new());
    for place in 0..4 {
        let job = exported.lineage.map_or(id(9), protocol::Lineage::id).to_string();
        let origin = Some(api::Origin { job, vouched_by: None });
        let settings = JobSettings { origin, earlier: Some(place), submitted: Some(1), ..Default::default() };
        let settings = serde_json::to_string(&settings).unwrap();
        jobs.push((id(place), JobOptions { settings, ..JobOptions::default() }));
        exported.lineage = exported.next_in_line(id(9));
    }
    let resumed = Vec::from_iter(entries(jobs).into_iter().filter_map(|entry| entry.resumes));
    assert_eq!(resumed, [0, 1, 2].map(|place| id(place).to_string()));
}
