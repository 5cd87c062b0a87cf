//! Which job carries on from which, once exports have given some of them new ids.
//!
//! Each copy of a stopped job can be resumed, so a line can fork, and places alone say nothing. Only ids do: a copy names
//! its original, an export names its forebears, and a resumed job's id follows from that of the one that began its branch.

use crate::loader::JobSettings;
use protocol::{JobId, JobOptions};
use std::collections::{HashMap, HashSet};
use std::iter::successors;

pub struct Descent {
    /// How many jobs came before it, each resuming the last. It counts on through an export.
    pub place: usize,
    /// The job itself, and its original if it is a copy.
    names: Vec<JobId>,
    /// Some of the jobs that lead to those, oldest first.
    pub forebears: Vec<JobId>,
}

impl Descent {
    pub fn of(job: JobId, options: &JobOptions, settings: &JobSettings) -> Self {
        let ids = settings.forebears.iter().chain(settings.origin.iter().map(|origin| &origin.job));
        let mut forebears = Vec::from_iter(ids.filter_map(|id| id.parse().ok()));
        let mut names = vec![job];
        match options.predecessors().next() {
            Some(first) => forebears.push(first),
            None => names.extend(settings.origin.as_ref().and_then(|_| forebears.pop())),
        }
        let place = options.predecessors().count().saturating_add(settings.earlier.unwrap_or(0));
        Self { place, names, forebears }
    }

    /// Oldest first.
    fn ids(&self) -> impl Iterator<Item = JobId> {
        self.forebears.iter().chain(self.names.iter().rev()).copied()
    }
}

/// For each job, the nearest of the others that it is known to carry on from. They come in the order of their places.
pub fn nearest_forebears(jobs: &[&Descent]) -> Vec<Option<JobId>> {
    let parents = parents(jobs);
    // A job stands for itself rather than any copy does.
    let names = [1, 0].into_iter().flat_map(|at| jobs.iter().map(move |&job| (job.names.get(at), job)));
    let listed: HashMap<_, _> = names.filter_map(|(name, job)| Some((*name?, job))).collect();
    let nearest = |job: &&Descent| {
        // A forged export may lead in a circle.
        let line = successors(Some(job.names[0]), |id| parents.get(id).copied()).take(parents.len() + 1);
        line.filter_map(|id| listed.get(&id)).find(|other| other.place < job.place).map(|it| it.names[0])
    };
    jobs.iter().map(nearest).collect()
}

/// For each id that these jobs name, the nearest such id before it.
fn parents(jobs: &[&Descent]) -> HashMap<JobId, JobId> {
    let named: HashSet<JobId> = jobs.iter().flat_map(|job| job.ids()).collect();
    let (longest, mut tried) = (jobs.last().map_or(0, |job| job.place), HashSet::new());
    let mut parents = HashMap::new();
    for first in jobs.iter().flat_map(|job| job.ids()) {
        // A job that resumes another begins no branch.
        if !parents.contains_key(&first) && tried.insert(first) {
            let branch = resumptions(first).take(longest).filter(|id| named.contains(id));
            branch.fold(first, |parent, id| (parents.insert(id, parent), id).1);
        }
    }
    // A copy's original first, since another job may name an earlier forebear in its stead.
    let copies = jobs.iter().filter_map(|job| Some((job.names[0], *job.names.get(1)?)));
    for (id, parent) in copies.chain(jobs.iter().flat_map(|job| job.ids().skip(1).zip(job.ids()))) {
        parents.entry(id).or_insert(parent);
    }
    parents
}

/// The ids that come of resuming a job again and again.
fn resumptions(first: JobId) -> impl Iterator<Item = JobId> {
    let next = move |lineage| JobOptions { lineage, ..JobOptions::default() }.next_in_line(first);
    successors(next(None), move |&last| next(Some(last))).map(|lineage| lineage.id())
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::seq::IndexedRandom;
    use rand::{Rng, SeedableRng};

    #[derive(Clone, Default)]
    struct Job {
        id: JobId,
        options: JobOptions,
        settings: JobSettings,
        /// The originals of all the jobs that lead to it, and its own.
        truth: Vec<JobId>,
    }

    impl Job {
        fn descent(&self) -> Descent {
            Descent::of(self.id, &self.options, &self.settings)
        }

        fn resumed(&self) -> Self {
            let lineage = self.options.next_in_line(self.id);
            let (id, options) = (lineage.unwrap().id(), JobOptions { lineage, ..JobOptions::default() });
            Self { id, options, settings: self.settings.clone(), truth: [&self.truth[..], &[id]].concat() }
        }

        fn restored(&self, id: JobId, is_export_old: bool) -> Self {
            let Descent { place, forebears, .. } = self.descent();
            let forebears = match self.options.predecessors().next_back().map(|last| last.to_string()) {
                _ if !is_export_old => forebears.iter().map(JobId::to_string).collect(),
                Some(last) => self.settings.origin.iter().map(|it| it.job.clone()).chain([last]).collect(),
                None => Vec::new(),
            };
            let origin = Some(api::Origin { job: self.truth[place].to_string(), vouched_by: None });
            let settings = JobSettings { origin, forebears, earlier: Some(place), ..JobSettings::default() };
            Self { id, settings, truth: self.truth.clone(), ..Self::default() }
        }
    }

    #[test]
    fn a_job_follows_only_its_forebears_and_the_nearest_unless_old_exports_leave_gaps() {
        for seed in 0..1000 {
            let (mut random, has_old_exports) = (rand_pcg::Pcg64::seed_from_u64(seed), seed % 2 == 0);
            let first = protocol::Digest(random.random());
            let mut jobs = vec![Job { id: first, truth: vec![first], ..Job::default() }];
            for _ in 0..20 {
                let job = jobs[jobs.len().saturating_sub(4)..].choose(&mut random).unwrap();
                let (id, is_old) = (protocol::Digest(random.random()), has_old_exports && random.random());
                let next = if random.random_bool(0.6) { job.resumed() } else { job.restored(id, is_old) };
                jobs.extend(jobs.iter().all(|job| job.id != next.id).then_some(next));
            }
            let share = [0.2, 0.5, 1.0][seed as usize % 3];
            jobs.retain(|_| random.random_bool(share));
            jobs.sort_by_key(|job| job.truth.len());
            let descents = Vec::from_iter(jobs.iter().map(Job::descent));
            for (job, found) in jobs.iter().zip(nearest_forebears(&Vec::from_iter(&descents))) {
                let leads_to_it = |it: &&Job| job.truth[..job.truth.len() - 1].starts_with(&it.truth);
                let found = jobs.iter().find(|other| Some(other.id) == found);
                assert!(found.iter().all(leads_to_it), "seed {seed}: another branch");
                if !has_old_exports || share == 1.0 {
                    let nearest = jobs.iter().rfind(leads_to_it);
                    assert_eq!(found.map(|it| &it.truth), nearest.map(|it| &it.truth), "seed {seed}");
                }
            }
        }
    }
}
