//! The keys that every report has.

use crate::recovery::{self, Recovery};
use crate::spread::{self, Among};
use crate::waits::{self, Wait};
use crate::{Boot, Links, Note, Seconds, Timeline, largest, percentile, ratio, usefulness};
use serde::Serialize;
use std::collections::HashMap;
use std::ops::Range;

/// What was seen of a run.
pub struct Run<'a> {
    pub peers: usize,
    pub deaths: usize,
    pub boots: &'a [Boot],
    /// From the first submission until the last acknowledged end, or until the run was given up.
    pub timeline: &'a Timeline,
    pub is_proved: bool,
    /// The measured jobs' names, by id.
    pub jobs: HashMap<&'a str, &'a str>,
    /// The times when some link was cut.
    pub cuts: &'a [Range<Seconds>],
    pub links: &'a Links,
    /// When the first search began, if the workers' notes do not say.
    pub first_node: Option<Seconds>,
    /// Those that were expanded, and those that would have been with no repeats.
    pub nodes: Option<u64>,
    pub distinct_nodes: Option<u64>,
    pub one_core_seconds: Option<Seconds>,
}

/// A figure that was not measured is `None`.
#[derive(Debug, Default, Serialize)]
pub struct Gauges {
    pub peers: usize,
    pub seconds: Option<Seconds>,
    pub nodes: Option<u64>,
    pub busy_fraction: Option<f64>,
    pub repeated_fraction: Option<f64>,
    pub cross_site_steal_fraction: Option<f64>,
    pub bound_spread_ms: Option<f64>,
    pub ledger_bytes_max: Option<u64>,
    pub link_mbit_mean: Option<f64>,
    pub link_mbit_peak: Option<f64>,
    pub recovery_seconds_max: Option<Seconds>,
    pub tail_seconds: Option<Seconds>,

    pub efficiency: Option<f64>,
    pub wasted_fraction: Option<f64>,
    pub ramp_seconds: Option<Seconds>,
    pub nodes_per_worker_second: Option<f64>,
    pub steals: Option<usize>,
    pub steal_requests: Option<u64>,
    pub solutions: Option<usize>,
    pub bound_spread_ms_median: Option<f64>,
    pub bound_spread_ms_searching: Option<f64>,
    pub bound_spread_ms_without_cuts: Option<f64>,
    pub recovery_seconds_max_without_cuts: Option<Seconds>,
    pub deaths: usize,
    pub unattributed_deaths: Option<usize>,
    pub rescue_seconds_max: Option<Seconds>,
    pub restart_seconds_max: Option<Seconds>,
    pub slowest_spreads: Vec<String>,
    pub slowest_recoveries: Vec<String>,
}

impl Gauges {
    pub fn measure(run: &Run) -> Self {
        let span = &run.timeline.span;
        let mut gauges = Self {
            peers: run.peers,
            deaths: run.deaths,
            seconds: run.is_proved.then_some(span.end - span.start),
            link_mbit_mean: run.links.mean(),
            link_mbit_peak: run.links.peak(),
            ..Self::default()
        };
        if !run.boots.is_empty() {
            gauges.add_counters(run);
            gauges.add_steals(run);
            gauges.add_waits(run);
        }
        gauges
    }

    fn add_counters(
        &mut self,
        &Run { boots, timeline, ref jobs, first_node, nodes, distinct_nodes, one_core_seconds, .. }: &Run,
    ) {
        let totals = || boots.iter().map(Boot::last_stats);
        let share = |part: u64| ratio(part as f64, nodes? as f64);
        self.nodes = nodes;
        self.repeated_fraction = distinct_nodes.and_then(|distinct| Some(1.0 - share(distinct)?));
        self.wasted_fraction = share(usefulness::wasted_nodes(boots, jobs));
        self.ledger_bytes_max = totals().map(|stats| stats.ledger_bytes_max).max();
        self.steal_requests = Some(totals().map(|stats| stats.steal_requests).sum());
        self.busy_fraction = timeline.busy_fraction();
        self.efficiency = usefulness::efficiency(self.seconds.and(one_core_seconds), timeline);
        let first_node = first_node.or_else(|| usefulness::first_node(boots, jobs));
        self.ramp_seconds = first_node.and_then(|first| Some(timeline.first_busy_after(first)? - first));
        self.tail_seconds = self.seconds.and(timeline.tail_seconds());
        self.nodes_per_worker_second = timeline.throughput(timeline.span.clone());
    }

    fn add_steals(&mut self, run: &Run) {
        let (mut steals, mut across) = (0, 0);
        for (_, note) in run.boots.iter().flat_map(|boot| &boot.notes) {
            if let Note::Stole { job, across_sites } = note
                && run.jobs.contains_key(job.as_str())
            {
                steals += 1;
                across += usize::from(*across_sites);
            }
        }
        (self.steals, self.cross_site_steal_fraction) = (Some(steals), ratio(across as f64, steals as f64));
    }

    fn add_waits(&mut self, &Run { boots, timeline: Timeline { span, .. }, ref jobs, cuts, .. }: &Run) {
        let seconds = |waits: &[Wait]| waits.iter().map(Wait::seconds).collect::<Vec<_>>();
        let uncut =
            |waits: &[Wait]| waits.iter().filter(|wait| !wait.meets(cuts)).cloned().collect::<Vec<_>>();
        let millis = |waits: &[Wait], share| percentile(seconds(waits), share).map(|seconds| seconds * 1e3);

        self.bound_spread_ms_searching = millis(&spread::spreads(boots, jobs, Among::Searching), 0.99);
        let spreads = spread::spreads(boots, jobs, Among::Live);
        self.solutions = Some(spreads.len());
        (self.bound_spread_ms, self.bound_spread_ms_median) = (millis(&spreads, 0.99), millis(&spreads, 0.5));
        self.bound_spread_ms_without_cuts = millis(&uncut(&spreads), 0.99);
        self.slowest_spreads = waits::name_longest(spreads, span.start, cuts);

        let Recovery { rescues, restarts, unattributed_deaths } = recovery::measure(boots, span);
        self.unattributed_deaths = Some(unattributed_deaths);
        (self.rescue_seconds_max, self.restart_seconds_max) =
            (largest(seconds(&rescues)), largest(seconds(&restarts)));
        let recoveries = [rescues, restarts].concat();
        self.recovery_seconds_max = largest(seconds(&recoveries));
        self.recovery_seconds_max_without_cuts = largest(seconds(&uncut(&recoveries)));
        self.slowest_recoveries = waits::name_longest(recoveries, span.start, cuts);
    }
}
