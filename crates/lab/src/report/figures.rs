//! A run's report. `docs/lab.md` says how each figure is measured. One that was not is `None`.

use super::jobs::{self, JobSummary};
use super::recovery::{self, Aftermath, Recovery};
use super::samples::Samples;
use super::sites::SiteTraffic;
use super::spread::Among;
use super::timeline::Timeline;
use super::waits::{self, Wait};
use super::{blind_spots, largest, percentile, ratio, spread, usefulness};
use crate::evidence::{Boot, Evidence, Note};
use crate::network::Measured;
use history::{Event, History, Seconds};
use serde::Serialize;
use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::ops::Range;

#[derive(Default, Serialize)]
pub struct Figures {
    pub scenario: String,
    pub seed: u64,
    pub peers: usize,
    pub seconds: Option<Seconds>,
    pub nodes: Option<u64>,
    pub promises_broken: Vec<String>,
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
    pub bound_spread_ms_searching: Option<f64>,
    pub nodes_estimated_at_deaths: Option<u64>,
    pub nodes_per_worker_second: Option<f64>,
    pub steals: Option<usize>,
    pub steal_requests: Option<u64>,
    pub solutions: Option<usize>,
    pub bound_spread_ms_median: Option<f64>,
    pub bound_spread_ms_without_cuts: Option<f64>,
    pub recovery_seconds_max_without_cuts: Option<Seconds>,
    pub deaths: usize,
    pub unattributed_deaths: Option<usize>,
    pub rescue_seconds_max: Option<Seconds>,
    pub restart_seconds_max: Option<Seconds>,
    pub throughput_recovery_seconds_max: Option<Seconds>,
    pub site_mbit_mean: Option<f64>,
    pub site_mbit_peak: Option<f64>,
    pub peer_cpu_mean: Option<f64>,
    pub peer_cpu_peak: Option<f64>,
    pub peer_mib_mean: Option<f64>,
    pub peer_mib_max: Option<f64>,
    pub machine_busy_fraction: Option<f64>,
    pub frames_overflowed: Option<u64>,
    pub frames_late_fraction: Option<f64>,

    pub shaped: bool,
    pub links: Vec<Measured>,
    pub jobs: Vec<JobSummary>,
    pub load_jobs: usize,
    pub faults: Vec<Aftermath>,
    pub slowest_spreads: Vec<String>,
    pub slowest_recoveries: Vec<String>,
    /// How many cases each check judged, and how many more it let pass because of a documented limit.
    pub checked: BTreeMap<&'static str, usize>,
    pub excused: BTreeMap<&'static str, usize>,
    pub troubles: BTreeSet<String>,
    pub failures: Vec<String>,
    pub targets_missed: Vec<String>,
}

impl Figures {
    /// Also returns the timeline, for the plots.
    pub fn new(evidence: &Evidence) -> (Self, Timeline) {
        let Evidence { manifest, history, boots, control } = evidence;
        let mut jobs = jobs::summarise(history, manifest);
        let (distinct_nodes, all_jobs) = (jobs::distinct_nodes(&jobs), jobs.len());
        jobs.retain(|job| !job.load);
        let start = jobs.iter().map(|job| job.submitted).reduce(f64::min).unwrap_or(manifest.began);
        let proved = jobs.iter().map(JobSummary::proved_at).collect::<Option<Vec<_>>>().and_then(largest);
        let timeline = Timeline::new(boots, start..proved.unwrap_or(manifest.ended).max(start));
        let verdict = history::check_with_control(history, control.as_ref());
        let mut figures = Self {
            scenario: manifest.scenario.clone(),
            seed: manifest.seed,
            seconds: proved.map(|end| end - start),
            promises_broken: verdict.broken.iter().map(ToString::to_string).collect(),
            throughput_recovery_seconds_max: verdict.throughput_recovery_seconds_max,
            checked: verdict.checked,
            excused: verdict.excused,
            shaped: !manifest.links.is_empty(),
            links: manifest.links.clone(),
            load_jobs: all_jobs - jobs.len(),
            jobs,
            faults: recovery::aftermaths(history, &timeline),
            failures: manifest.failures.clone(),
            ..Self::default()
        };
        let peers = figures.add_peers(history);
        figures.add_samples(&Samples::covering(&manifest.samples, &timeline.span));
        if !boots.is_empty() {
            let untraced = blind_spots::untraced(&peers, boots);
            figures.troubles.extend(blind_spots::describe(&untraced, boots, timeline.span.end));
            figures.add_notes(boots);
            figures.add_waits(history, boots, &timeline.span);
            figures.add_counters(boots, &timeline, distinct_nodes.filter(|_| untraced.is_empty()));
            figures.add_usefulness(boots, &timeline, untraced.is_empty());
        }
        (figures, timeline)
    }

    /// Returns those that were ever started.
    fn add_peers(&mut self, history: &History) -> BTreeSet<usize> {
        let mut started = BTreeSet::new();
        for record in &history.records {
            match &record.event {
                Event::Started { peer, .. } => drop(started.insert(*peer)),
                Event::Killed { peers } => self.deaths += peers.len(),
                _ => {}
            }
        }
        self.peers = started.len();
        started
    }

    fn add_counters(&mut self, boots: &[Boot], timeline: &Timeline, distinct_nodes: Option<u64>) {
        let totals = || boots.iter().map(Boot::last_stats);
        let uncounted = jobs::uncounted_nodes(boots);
        let nodes = totals().map(|stats| stats.nodes).sum::<u64>() + uncounted;
        (self.nodes, self.nodes_estimated_at_deaths) = (Some(nodes), Some(uncounted));
        self.repeated_fraction =
            distinct_nodes.and_then(|distinct| ratio(nodes as f64 - distinct as f64, nodes as f64));
        self.ledger_bytes_max = totals().map(|stats| stats.ledger_bytes_max).max();
        self.steal_requests = Some(totals().map(|stats| stats.steal_requests).sum());
        let traffic = SiteTraffic::new(boots, &timeline.span);
        (self.site_mbit_mean, self.site_mbit_peak) = (traffic.mbit_mean(&timeline.span), traffic.mbit_peak());
        self.busy_fraction = timeline.busy_fraction();
        self.tail_seconds = timeline.tail_seconds().filter(|_| self.seconds.is_some());
        self.nodes_per_worker_second = timeline.throughput(timeline.span.clone());
    }

    fn add_usefulness(&mut self, boots: &[Boot], timeline: &Timeline, are_all_traced: bool) {
        self.efficiency = usefulness::efficiency(&self.jobs, timeline).filter(|_| are_all_traced);
        let wasted = usefulness::wasted_nodes(boots, &self.names());
        self.wasted_fraction = self.nodes.and_then(|nodes| ratio(wasted as f64, nodes as f64));
        self.ramp_seconds = usefulness::ramp_seconds(boots, &self.names(), timeline);
    }

    fn add_notes(&mut self, boots: &[Boot]) {
        let ids: HashSet<_> = self.jobs.iter().filter_map(|job| job.id.as_deref()).collect();
        let (mut steals, mut across) = (0, 0);
        for (_, note) in boots.iter().flat_map(|boot| &boot.notes) {
            match note {
                Note::Stole { job, across_sites } if ids.contains(job.as_str()) => {
                    steals += 1;
                    across += usize::from(*across_sites);
                }
                Note::Trouble { message } => drop(self.troubles.insert(message.clone())),
                _ => {}
            }
        }
        (self.steals, self.cross_site_steal_fraction) = (Some(steals), ratio(across as f64, steals as f64));
    }

    fn add_waits(&mut self, history: &History, boots: &[Boot], span: &Range<Seconds>) {
        let cuts = waits::cuts(history);
        let seconds = |waits: &[Wait]| waits.iter().map(Wait::seconds).collect::<Vec<_>>();
        let uncut =
            |waits: &[Wait]| waits.iter().filter(|wait| !wait.meets(&cuts)).cloned().collect::<Vec<_>>();
        let millis = |waits: &[Wait], share| percentile(seconds(waits), share).map(|seconds| seconds * 1e3);

        self.bound_spread_ms_searching =
            millis(&spread::spreads(boots, &self.names(), Among::Searching), 0.99);
        let spreads = spread::spreads(boots, &self.names(), Among::Live);
        self.solutions = Some(spreads.len());
        (self.bound_spread_ms, self.bound_spread_ms_median) = (millis(&spreads, 0.99), millis(&spreads, 0.5));
        self.bound_spread_ms_without_cuts = millis(&uncut(&spreads), 0.99);
        self.slowest_spreads = waits::name_longest(spreads, span.start, &cuts);

        let Recovery { rescues, restarts, unattributed_deaths } = recovery::measure(boots, span);
        self.unattributed_deaths = Some(unattributed_deaths);
        (self.rescue_seconds_max, self.restart_seconds_max) =
            (largest(seconds(&rescues)), largest(seconds(&restarts)));
        let recoveries = [rescues, restarts].concat();
        self.recovery_seconds_max = largest(seconds(&recoveries));
        self.recovery_seconds_max_without_cuts = largest(seconds(&uncut(&recoveries)));
        self.slowest_recoveries = waits::name_longest(recoveries, span.start, &cuts);
    }

    /// The jobs' names, by id.
    fn names(&self) -> HashMap<&str, &str> {
        self.jobs.iter().filter_map(|job| Some((job.id.as_deref()?, job.name.as_str()))).collect()
    }

    fn add_samples(&mut self, samples: &Samples) {
        (self.link_mbit_mean, self.link_mbit_peak) = (samples.link_mbit_mean(), samples.link_mbit_peak());
        (self.peer_cpu_mean, self.peer_cpu_peak) = (samples.peer_cpu(), samples.peer_cpu_peak());
        (self.peer_mib_mean, self.peer_mib_max) = (samples.peer_mib_mean(), samples.peer_mib_max());
        self.machine_busy_fraction = samples.machine_busy_fraction();
        self.frames_overflowed = samples.on_links(|traffic| traffic.overflowed);
        let late = samples.on_links(|traffic| traffic.late).zip(samples.on_links(|traffic| traffic.frames));
        self.frames_late_fraction = late.and_then(|(late, frames)| ratio(late as f64, frames as f64));
    }
}
