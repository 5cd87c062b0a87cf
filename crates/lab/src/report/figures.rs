//! A run's report. `crates/lab/README.md` says how each figure is measured. One that was not is `None`.

use super::aftermath::{self, Aftermath};
use super::blind_spots;
use super::jobs::{self, JobSummary};
use super::samples::Samples;
use super::sites::SiteTraffic;
use crate::evidence::Evidence;
use crate::network::Measured;
use gauges::{Boot, Gauges, Note, Run, Timeline, largest, ratio};
use history::{Event, History, Seconds};
use scenario::ExpectedFailure;
use serde::Serialize;
use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::ops::Range;

#[derive(Default, Serialize)]
pub struct Figures {
    pub scenario: String,
    pub seed: u64,
    #[serde(flatten)]
    pub gauges: Gauges,
    pub promises_broken: Vec<String>,

    pub nodes_estimated_at_deaths: Option<u64>,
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
    /// How many cases each check judged, and how many more it let pass because of a documented limit.
    pub checked: BTreeMap<&'static str, usize>,
    pub excused: BTreeMap<&'static str, usize>,
    pub troubles: BTreeSet<String>,
    pub failures: Vec<String>,
    /// The failures and broken promises that the scenario puts down to an open bug. They are in neither list.
    pub expected_failures: Vec<String>,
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
        let (peers, deaths) = peers_and_deaths(history);
        let untraced = blind_spots::untraced(&peers, boots);
        let samples = Samples::covering(&manifest.samples, &timeline.span);
        let uncounted = jobs::uncounted_nodes(boots);
        let one_core_seconds: Option<Seconds> = jobs.iter().map(|job| job.one_core_seconds).sum();
        let gauges = Gauges::measure(&Run {
            peers: peers.len(),
            deaths,
            boots,
            timeline: &timeline,
            is_proved: proved.is_some(),
            jobs: jobs.iter().filter_map(|job| Some((job.id.as_deref()?, job.name.as_str()))).collect(),
            cuts: &cuts(history),
            links: &samples.links(),
            first_node: None,
            nodes: Some(boots.iter().map(Boot::nodes).sum::<u64>() + uncounted),
            distinct_nodes: distinct_nodes.filter(|_| untraced.is_empty()),
            one_core_seconds: one_core_seconds.filter(|_| untraced.is_empty()),
        });
        let verdict = history::check_with_control(history, control.as_ref());
        let mut figures = Self {
            scenario: manifest.scenario.clone(),
            seed: manifest.seed,
            gauges,
            promises_broken: verdict.broken.iter().map(ToString::to_string).collect(),
            throughput_recovery_seconds_max: verdict.throughput_recovery_seconds_max,
            checked: verdict.checked,
            excused: verdict.excused,
            shaped: !manifest.links.is_empty(),
            links: manifest.links.clone(),
            load_jobs: all_jobs - jobs.len(),
            jobs,
            faults: aftermath::aftermaths(history, &timeline),
            failures: manifest.failures.clone(),
            ..Self::default()
        };
        if let Some(bug) = &manifest.expected_failure {
            figures.expect(bug);
        }
        figures.add_samples(&samples);
        if !boots.is_empty() {
            figures.nodes_estimated_at_deaths = Some(uncounted);
            figures.troubles.extend(blind_spots::describe(&untraced, boots, timeline.span.end));
            figures.add_traces(boots, &timeline.span);
        }
        (figures, timeline)
    }

    pub(super) fn expect(&mut self, bug: &ExpectedFailure) {
        for complaints in [&mut self.failures, &mut self.promises_broken] {
            let expected = complaints.extract_if(.., |complaint| bug.explains(complaint));
            self.expected_failures.extend(expected.map(|complaint| format!("{complaint} ({})", bug.page)));
        }
        if self.expected_failures.is_empty() && !bug.sometimes {
            self.failures
                .push(format!("the bug of {} did not show: if it is fixed, take the mark off", bug.page));
        }
    }

    fn add_traces(&mut self, boots: &[Boot], span: &Range<Seconds>) {
        let traffic = SiteTraffic::new(boots, span);
        (self.site_mbit_mean, self.site_mbit_peak) = (traffic.mbit_mean(span), traffic.mbit_peak());
        for (_, note) in boots.iter().flat_map(|boot| &boot.notes) {
            if let Note::Trouble { message } = note {
                self.troubles.insert(message.clone());
            }
        }
    }

    fn add_samples(&mut self, samples: &Samples) {
        (self.peer_cpu_mean, self.peer_cpu_peak) = (samples.peer_cpu(), samples.peer_cpu_peak());
        (self.peer_mib_mean, self.peer_mib_max) = (samples.peer_mib_mean(), samples.peer_mib_max());
        self.machine_busy_fraction = samples.machine_busy_fraction();
        self.frames_overflowed = samples.on_links(|traffic| traffic.overflowed);
        let late = samples.on_links(|traffic| traffic.late).zip(samples.on_links(|traffic| traffic.frames));
        self.frames_late_fraction = late.and_then(|(late, frames)| ratio(late as f64, frames as f64));
    }
}

/// The peers that were ever started, and how many kills there were.
fn peers_and_deaths(history: &History) -> (BTreeSet<usize>, usize) {
    let (mut started, mut deaths) = (BTreeSet::new(), 0);
    for record in &history.records {
        match &record.event {
            Event::Started { peer, .. } => drop(started.insert(*peer)),
            Event::Killed { peers } => deaths += peers.len(),
            _ => {}
        }
    }
    (started, deaths)
}

/// The times when some link was cut.
fn cuts(history: &History) -> Vec<Range<Seconds>> {
    let (mut times, mut down) = (Vec::new(), HashSet::new());
    for record in &history.records {
        let was_whole = down.is_empty();
        match &record.event {
            Event::Cut { links } => down.extend(links),
            Event::Healed { links } => down.retain(|link| !links.contains(link)),
            _ => {}
        }
        match (was_whole, down.is_empty()) {
            (true, false) => times.push(record.at..f64::INFINITY),
            (false, true) => times.last_mut().into_iter().for_each(|cut| cut.end = record.at),
            _ => {}
        }
    }
    times
}
