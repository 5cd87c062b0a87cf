//! The list of jobs: oldest first, and each with the nearest listed job that it carries on from.

use super::settings::settings;
use crate::answer::resumes;
use crate::loader::JobSettings;
use api::JobEntry;
use protocol::{JobId, JobOptions};
use std::collections::{HashMap, HashSet};

/// How many jobs came before it, each resuming the last. It counts on through an export.
pub fn place_in_line(options: &JobOptions, settings: &JobSettings) -> usize {
    options.predecessors().count().saturating_add(settings.earlier.unwrap_or(0))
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
        let place = place_in_line(&options, &settings);
        let nearest = options.predecessors().rfind(|job| listed.contains(job));
        let resumes = nearest.map(|job| job.to_string()).or_else(|| resumes(&options));
        let JobSettings { owner, submitted, origin, gaps_of, .. } = settings;
        let (job, restores, JobOptions { name, priority, .. }) =
            (job.to_string(), origin.map(|origin| origin.job), options);
        (
            place,
            nearest.is_some(),
            JobEntry { job, name, owner, submitted, restores, priority, resumes, gaps_of },
        )
    };
    let mut entries: Vec<_> = jobs.into_iter().map(entry).collect();
    // The protocol knows a job's age only while it runs, and for an ended one only until a restart.
    entries.sort_by_key(|(place, _, entry)| (entry.submitted, *place));

    // A restored job has a new id. But the jobs of a line keep their name, their owner and their time of submission.
    let mut latest = HashMap::new();
    for (place, is_linked, entry) in entries.iter_mut().filter(|(.., entry)| entry.submitted.is_some()) {
        let (line, is_restored) =
            ((entry.submitted, entry.name.clone(), entry.owner.clone()), entry.restores.is_some());
        if let Some((earlier, job, was_restored)) =
            latest.insert(line, (*place, entry.job.clone(), is_restored))
            && earlier < *place
            && !*is_linked
            && (was_restored || is_restored)
        {
            entry.resumes = Some(job);
        }
    }
    entries.into_iter().map(|(.., entry)| entry).collect()
}
