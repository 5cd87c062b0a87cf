//! Where the time of a batch of jobs went, from the steps that its peers traced. Time 0 is the batch's start.

mod jobs;
mod shares;
mod spans;
#[cfg(test)]
mod tests;

pub use jobs::Job;
pub use shares::{Shares, Use};
pub use spans::Span;

use crate::{Boot, Seconds, Step, largest, percentile};
use std::collections::BTreeMap;

pub struct Batch<'a> {
    /// In the order of their ends.
    pub jobs: Vec<Job<'a>>,
    /// When the last was answered, or the traces end.
    pub end: Seconds,
    boots: &'a [Boot],
    spans: Vec<Span<'a>>,
}

pub struct Phase {
    pub name: &'static str,
    /// Of each single step.
    pub seconds: Vec<Seconds>,
    /// When each job, and each machine, was done with its last such step.
    pub jobs: Vec<Seconds>,
    pub machines: Vec<Seconds>,
}

impl<'a> Batch<'a> {
    /// Of the jobs whose uploads began at time 0 or later, if there are any.
    pub fn new(boots: &'a [Boot]) -> Option<Self> {
        let mut spans = Vec::from_iter(boots.iter().flat_map(spans::of));
        spans.sort_by(|one, other| one.time.start.total_cmp(&other.time.start));
        let jobs = jobs::all(boots, &spans);
        let traced = largest(boots.iter().map(|boot| boot.life.end))?;
        let end = largest(jobs.iter().map(|job| job.done().unwrap_or(traced)))?;
        Some(Self { jobs, end, boots, spans })
    }

    pub fn phases(&self) -> Vec<Phase> {
        let of_jobs = |name, step: &dyn Fn(&Job) -> Option<(Seconds, Seconds)>| {
            let steps = self.jobs.iter().filter_map(step);
            let (seconds, jobs) = steps.map(|(start, end)| ((end - start).max(0.0), end)).unzip();
            Phase { name, seconds, jobs, machines: Vec::new() }
        };
        vec![
            of_jobs("Upload", &|job| Some((job.began, job.uploaded))),
            of_jobs("Check", &|job| Some((job.uploaded, job.checked))),
            self.phase("Job acknowledged", Step::Accept),
            self.phase("File stored", Step::Store),
            self.phase("Load", Step::Load),
            of_jobs("Wait for a solver", &|job| Some((job.checked, job.first(Step::Presolve)?.time.start))),
            self.phase("Presolve", Step::Presolve),
            self.phase("Tasks", Step::Task),
            self.phase("Search", Step::Search),
            of_jobs("Solved", &|job| Some((job.first(Step::Presolve)?.time.start, job.ended?))),
            of_jobs("Answer acknowledged", &|job| Some((job.ended?, job.answered?))),
        ]
    }

    /// A step that a death or the batch's end cut short is left out.
    fn phase(&self, name: &'static str, step: Step) -> Phase {
        let spans = self.jobs.iter().flat_map(|job| &job.spans);
        let spans = spans.filter(|span| span.step == step && span.is_whole && span.time.start <= self.end);
        let (mut jobs, mut machines, mut seconds) = (BTreeMap::new(), BTreeMap::new(), Vec::new());
        for span in spans {
            seconds.push(span.seconds());
            for last in [jobs.entry(span.job).or_insert(0.0), machines.entry(span.boot.peer).or_insert(0.0)] {
                *last = span.time.end.max(*last);
            }
        }
        Phase {
            name,
            seconds,
            jobs: jobs.into_values().collect(),
            machines: machines.into_values().collect(),
        }
    }

    /// Where the long tail begins.
    pub fn ninety_percent(&self) -> Seconds {
        percentile(self.jobs.iter().map(|job| job.done().unwrap_or(self.end)).collect(), 0.9)
            .unwrap_or(self.end)
    }

    /// What all live threads did from time 0 until then.
    pub fn shares(&self, until: Seconds) -> Shares {
        let mut shares = Shares::default();
        self.boots.iter().for_each(|boot| shares.add(boot, &self.spans, &self.jobs, until));
        shares
    }
}
