//! Measures a run from outside the peers, for the report's keys.

use super::Progress;
use super::report::{Report, Sample};
use super::series::SERIES;
use super::traffic::Traffic;
use crate::checks::Checked;
use crate::run::Onlooker;
use crate::setup::Setup;
use crate::world::{Sighting, World};
use protocol::{Note, Reply, Status, Time};
use search::Cost;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

#[derive(Default)]
pub(super) struct Gauges<'a> {
    progress: Option<Progress<'a>>,
    report: Report,
    submitted: Time,
    answered: Option<Time>,
    searching: Duration,
    first_node: Option<Time>,
    /// Each machine's busy workers, and their sum. They are kept only until the ramp is measured.
    busy: (Vec<usize>, usize),
    /// When each part first had a solution of each cost.
    found: BTreeMap<(u32, Cost), Time>,
    wasted: u64,
    steals: usize,
    steals_across_sites: usize,
    /// The cost that each machine prunes with.
    held: Vec<Cost>,
    /// Solutions on their way: when each was found, and how many more peers must hear of it.
    spreading: BTreeMap<Cost, (Time, usize)>,
    spreads: Vec<Duration>,
    traffic: Traffic,
    bytes_across_sites: BTreeMap<&'static str, usize>,
    connections: BTreeSet<[usize; 2]>,
    /// By boot, since a rescue may also be of a restarted machine's later claims.
    died: BTreeMap<u32, Time>,
    restarted: BTreeMap<usize, Time>,
    recovery: Option<Duration>,
}

impl Onlooker for Gauges<'_> {
    fn see(&mut self, machine: usize, sighting: &Sighting, world: &World) {
        let now = world.now();
        match sighting {
            _ if self.answered.is_some() => {}
            Sighting::Sent { to, message } => self.count([machine, *to], message, world),
            _ if now < self.submitted => {}
            Sighting::Searched { time, .. } if !time.is_zero() => {
                self.searching += *time;
                self.first_node.get_or_insert(now - world.physics.node_time);
                self.recovery = self.recovery.max(self.restarted.remove(&machine).map(|boot| now - boot));
            }
            Sighting::Stopped => {
                self.report.deaths += 1;
                self.died.insert(world.machines[machine].boot, now);
                self.connections.retain(|ends| !ends.contains(&machine));
            }
            Sighting::Booted => _ = self.restarted.insert(machine, now),
            Sighting::Noted(Note::Rescued { boots, .. }) => {
                let deaths = boots.iter().filter_map(|boot| self.died.get(boot));
                self.recovery = self.recovery.max(deaths.map(|death| now - *death).max());
            }
            Sighting::Noted(Note::Stole { across_sites, .. }) => {
                self.steals += 1;
                self.steals_across_sites += usize::from(*across_sites);
            }
            &Sighting::Noted(Note::Solution { part, cost, found, .. }) => {
                self.found.entry((part, cost)).or_insert(now);
                self.hear(machine, cost, found, world)
            }
            Sighting::Noted(Note::Needless { part, held, ages, .. }) => {
                let beaten = self.found.range((*part, 0)..(*part, *held)).map(|(_, &found)| found).min();
                let late = ages
                    .iter()
                    .filter(|(age, _)| u128::from(*age) < (now - beaten.unwrap_or(now)).as_millis());
                self.wasted += late.map(|&(_, nodes)| u64::from(nodes)).sum::<u64>();
            }
            Sighting::Acted if self.report.ramp_seconds.is_none() => self.count_busy(machine, world),
            Sighting::Replied(_, Reply::Job(view)) if view.status == Status::Optimal => {
                self.answered = Some(now)
            }
            _ => {}
        }
    }

    fn audit(&mut self, world: &World) {
        if world.now() < self.submitted || self.answered.is_some() {
            return;
        }
        let stats: Vec<_> = world
            .live()
            .filter_map(|machine| Some(world.peer(machine)?.stats(world.time_at(machine))))
            .collect();
        let sampled = size_of_val(&self.report.samples[..]);
        let sample = Sample {
            time: world.now() - self.submitted,
            live_workers: stats.iter().map(|stats| stats.threads).sum(),
            busy_workers: stats.iter().map(|stats| stats.busy.min(stats.threads)).sum(),
            ledger_bytes: stats.iter().map(|stats| stats.ledger_bytes).max().unwrap_or(0),
            disk_bytes: world.machines.iter().map(|machine| machine.disk.bytes()).max().unwrap_or(0),
            link_mbit: self.traffic.read(world),
            resident_bytes: resident_bytes().map(|bytes| bytes.saturating_sub(sampled)),
        };
        let report = &mut self.report;
        report.ledger_bytes_max =
            stats.iter().map(|stats| stats.ledger_bytes_max).fold(report.ledger_bytes_max, usize::max);
        report.disk_bytes_max = report.disk_bytes_max.max(sample.disk_bytes);
        if let Some(progress) = self.progress.filter(|_| report.samples.len().is_multiple_of(10)) {
            let Sample { time, live_workers, busy_workers, .. } = sample;
            let (nodes, all) = (world.library.meter.nodes(), report.tree_nodes);
            progress(&format!(
                "{time:.0?}: {busy_workers} of {live_workers} workers busy, {nodes} of {all} nodes"
            ));
        }
        report.samples.push(sample);
    }
}

impl<'a> Gauges<'a> {
    pub fn new(setup: &Setup, seed: u64, progress: Progress<'a>) -> Self {
        let report = Report {
            simulated: true,
            seed,
            peers: setup.machines.len(),
            threads: setup.machines[0].1,
            tree_nodes: setup.subjects[0].nodes,
            beat_seconds: setup.physics.timing.beat.as_secs_f64(),
            ..Report::default()
        };
        Self {
            submitted: setup.errands[0].submit_at,
            progress: Some(progress),
            busy: (vec![0; report.peers], 0),
            held: vec![Cost::MAX; report.peers],
            report,
            ..Self::default()
        }
    }

    fn count(&mut self, mut ends: [usize; 2], message: &[u8], world: &World) {
        if world.machines[ends[0]].id.site == world.machines[ends[1]].id.site {
            return;
        }
        ends.sort();
        self.report.connections_across_sites += usize::from(self.connections.insert(ends));
        if world.now() >= self.submitted {
            *self.bytes_across_sites.entry(protocol::inspect::purpose(message)).or_default() += message.len();
        }
    }

    fn count_busy(&mut self, machine: usize, world: &World) {
        let (each, all) = &mut self.busy;
        let (Some(peer), Some(last)) = (world.peer(machine), each.get_mut(machine)) else { return };
        let busy = peer.stats(world.time_at(machine)).busy;
        *all = *all + busy - std::mem::replace(last, busy);
        let is_up = *all * 10 >= self.report.peers * self.report.threads * 9;
        self.report.ramp_seconds =
            self.first_node.filter(|_| is_up).map(|first| (world.now() - first).as_secs_f64());
    }

    fn hear(&mut self, machine: usize, cost: Cost, found: bool, world: &World) {
        if found && self.held.iter().all(|&held| held > cost) {
            self.spreading.insert(cost, (world.now(), (world.live().count() * 99).div_ceil(100)));
        }
        let Some(held) = self.held.get_mut(machine).filter(|held| cost < **held) else { return };
        for (found_at, missing) in self.spreading.range_mut(cost..*held).map(|(_, spread)| spread) {
            self.spreads.extend((*missing == 1).then(|| world.now() - *found_at));
            *missing = missing.saturating_sub(1);
        }
        *held = cost;
    }

    pub fn report(mut self, checked: Checked, world: &World) -> Report {
        let seconds = self.answered.map(|answered| (answered - self.submitted).as_secs_f64());
        let (nodes, samples, beat) =
            (world.library.meter.nodes(), &self.report.samples, self.report.beat_seconds);
        let live_workers =
            ratio(samples.iter().map(|sample| sample.live_workers as f64).sum(), samples.len() as f64);
        let last_busy = samples.iter().rfind(|sample| sample.busy_workers * 10 >= sample.live_workers * 9);
        let link_mbit_mean = self.traffic.mean();
        let worst_beat = samples.iter().filter_map(|sample| sample.link_mbit).reduce(f64::max);
        let per_beat = |(purpose, bytes)| (purpose, bytes as f64 * 8e-6 / samples.len().max(1) as f64);
        // A solution that never reached 99% of the peers counts as taking until the end.
        let stragglers = self.spreading.values().filter(|(_, missing)| *missing > 0);
        self.spreads.extend(stragglers.map(|(found_at, _)| self.answered.unwrap_or(world.now()) - *found_at));
        self.spreads.sort();
        Report {
            seconds,
            nodes,
            promises_broken: Vec::from_iter(
                checked.err().map(|(promise, how)| format!("{promise:?}: {how}")),
            ),
            busy_fraction: seconds
                .zip(live_workers)
                .and_then(|(time, live)| ratio(self.searching.as_secs_f64(), time * live)),
            repeated_fraction: seconds
                .filter(|_| world.library.subjects[0].has_known_size())
                .and(ratio(nodes.saturating_sub(self.report.tree_nodes) as f64, nodes as f64)),
            efficiency: seconds.zip(live_workers).and_then(|(time, live)| {
                ratio(world.physics.node_time.as_secs_f64() * self.report.tree_nodes as f64, time * live)
            }),
            wasted_fraction: ratio(self.wasted as f64, nodes as f64),
            cross_site_steal_fraction: ratio(self.steals_across_sites as f64, self.steals as f64),
            bound_spread_ms: self
                .spreads
                .get(self.spreads.len() * 99 / 100)
                .map(|spread| spread.as_secs_f64() * 1e3),
            link_mbit_mean,
            link_mbit_peak: self.traffic.peak(),
            link_mbit_per_beat: link_mbit_mean.map(|mbit| mbit * beat),
            by_fifth: SERIES
                .map(|series| {
                    (series.name, series.means(&self.report, 5).iter().map(|point| point.1).collect())
                })
                .into(),
            links_carry: self.bytes_across_sites.into_iter().map(per_beat).collect(),
            link_mbit_worst_beat: worst_beat.map(|mbit| mbit * beat),
            link_mbit_before_job: self.traffic.mbit_before_first_reading(),
            recovery_seconds_max: self.recovery.map(|wait| wait.as_secs_f64()),
            tail_seconds: seconds.zip(last_busy).map(|(end, sample)| end - sample.time.as_secs_f64()),
            ..self.report
        }
    }
}

fn ratio(part: f64, whole: f64) -> Option<f64> {
    (whole > 0.0).then(|| part / whole)
}

fn resident_bytes() -> Option<usize> {
    let status = std::fs::read_to_string("/proc/self/status").ok()?;
    let kib = status.lines().find_map(|line| line.strip_prefix("VmRSS:"))?.trim().strip_suffix("kB")?;
    kib.trim().parse().ok().map(|kib: usize| kib << 10)
}
