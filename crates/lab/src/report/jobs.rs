//! What the clients saw of each job, and how many nodes the fleet spent on them.

use crate::evidence::Manifest;
use gauges::Boot;
use history::{Answer, Cost, Event, History, Job, Seconds, Status};
use search::synthetic::Synthetic;
use serde::Serialize;
use std::collections::HashMap;

#[derive(Serialize)]
pub struct JobSummary {
    pub name: String,
    pub id: Option<String>,
    pub status: Option<Status>,
    pub cost: Option<Cost>,
    /// From the first attempt to submit it until a client held its proven answer.
    pub seconds: Option<Seconds>,
    /// The size of the proof's tree, as the fleet reports it.
    pub tree_nodes: Option<u64>,
    /// The size of a synthetic tree that does not prune.
    pub known_nodes: Option<u64>,
    pub one_core_seconds: Option<Seconds>,
    #[serde(skip)]
    pub load: bool,
    #[serde(skip)]
    pub submitted: Seconds,
    /// The acknowledged cost and the lower bound, each time that a client was told them.
    #[serde(skip)]
    pub bounds: Vec<(Seconds, Option<Cost>, Option<Cost>)>,
}

pub fn summarise(history: &History, manifest: &Manifest) -> Vec<JobSummary> {
    let (mut jobs, mut index_of) = (Vec::new(), HashMap::new());
    for record in &history.records {
        match &record.event {
            Event::Job(job) => {
                index_of.insert(&job.name, jobs.len());
                jobs.push(JobSummary::new(job, record.at, manifest));
            }
            Event::Call(call) => {
                if let (Some(&index), Some(Ok(answer))) = (index_of.get(&call.job), call.answer()) {
                    jobs[index].observe(answer, record.at);
                }
            }
            _ => {}
        }
    }
    jobs
}

impl JobSummary {
    fn new(job: &Job, submitted: Seconds, manifest: &Manifest) -> Self {
        let name = job.name.strip_suffix(&manifest.suffix).unwrap_or(&job.name);
        Self {
            name: job.name.clone(),
            id: None,
            status: None,
            cost: None,
            seconds: None,
            tree_nodes: None,
            known_nodes: Synthetic::parse(job.file.as_bytes())
                .ok()
                .filter(|tree| !tree.is_pruned())
                .map(|tree| tree.nodes),
            one_core_seconds: manifest.one_core_seconds.get(name).copied(),
            load: job.load,
            submitted,
            bounds: Vec::new(),
        }
    }

    fn observe(&mut self, answer: Answer, at: Seconds) {
        if self.seconds.is_none() {
            self.seconds = answer.status.is_proved().then_some(at - self.submitted);
            self.bounds.push((at, answer.cost(), answer.lower_bound()));
            (self.status, self.cost, self.tree_nodes) = (Some(answer.status), answer.cost(), answer.nodes);
            self.id = Some(answer.id);
        }
    }

    pub fn proved_at(&self) -> Option<Seconds> {
        Some(self.submitted + self.seconds?)
    }
}

/// The nodes that would have been expanded with no repeats. Side jobs count, since peers' counters include them.
pub fn distinct_nodes(jobs: &[JobSummary]) -> Option<u64> {
    let nodes = |job: &JobSummary| {
        // A job that presolve settles is said to have one node, which no worker expanded.
        let reported = job.tree_nodes.map(|nodes| if nodes == 1 { 0 } else { nodes });
        match job.seconds {
            Some(_) => job.known_nodes.or(reported),
            None => job.load.then_some(reported.unwrap_or(0)),
        }
    };
    jobs.iter().map(nodes).sum()
}

/// What killed peers expanded after their last counts, at the fleet's mean rate.
/// Most of those nodes are repeated, and leaving them out would flatter the fleet.
pub fn uncounted_nodes(boots: &[Boot]) -> u64 {
    let total = |amount: &dyn Fn(&Boot) -> f64| boots.iter().map(amount).sum::<f64>();
    let nodes = total(&|boot| boot.last_stats().nodes as f64);
    let rate = gauges::ratio(nodes, total(&|boot| boot.last_stats().busy_micros as f64 / 1e6));
    (rate.unwrap_or(0.0) * total(&uncounted_seconds)).round() as u64
}

fn uncounted_seconds(boot: &Boot) -> Seconds {
    // A worker that has gone idle has reported all.
    let Some((at, last)) = boot.stats.last().filter(|(_, last)| boot.killed && last.busy > 0) else {
        return 0.0;
    };
    // The last count was made at some time between the first line that shows it and the line before.
    let shown = boot.stats.partition_point(|(_, stats)| stats.nodes < last.nodes).min(boot.stats.len() - 1);
    let busy_seconds = |line: usize| boot.stats[line].1.busy_micros as f64 / 1e6;
    let counted = f64::midpoint(busy_seconds(shown.saturating_sub(1)), busy_seconds(shown));
    let untraced = boot.live_until(*at).map_or(0.0, |until| until - at);
    busy_seconds(boot.stats.len() - 1) - counted + last.busy as f64 * untraced
}
