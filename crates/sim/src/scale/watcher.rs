//! Notes what a real peer's trace would hold, for the gauges, and what only a simulator can see.

use super::report::{Report, Sample};
use super::series::SERIES;
use super::{scripts, setup};
use crate::checks::Checked;
use crate::run::Onlooker;
use crate::setup::Setup;
use crate::world::{Sighting, World};
use gauges::{Boot, Gauges, Links, Note, Run, Seconds, Stats, Timeline};
use protocol::{Reply, Status, Time};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

/// For this long after the first node, counters are noted whenever a worker starts or stops. Then once a beat.
const RAMP_BEATS: u32 = 3;

pub(super) struct Watcher<'a> {
    progress: Progress<'a>,
    report: Report,
    submitted: Time,
    first_node: Option<Time>,
    answered: Option<Time>,
    /// The measured jobs' names, with their ids once they have been shown, and whether they are proved.
    jobs: BTreeMap<String, (String, bool)>,
    cuts: Vec<Range<Seconds>>,
    boots: Vec<Boot>,
    /// Each live machine's place in `boots`.
    lives: BTreeMap<usize, usize>,
    links: Links,
    bytes_across_sites: BTreeMap<&'static str, usize>,
    connections: BTreeSet<[usize; 2]>,
}

impl Onlooker for Watcher<'_> {
    fn see(&mut self, machine: usize, sighting: &Sighting, world: &World) {
        let now = world.now();
        match sighting {
            _ if self.answered.is_some() => {}
            Sighting::Sent { to, message } => self.count([machine, *to], message, world),
            Sighting::Booted => self.begin_life(machine, world),
            Sighting::Stopped => {
                if let Some(boot) = self.lives.remove(&machine).map(|life| &mut self.boots[life]) {
                    (boot.life.end, boot.killed) = (now.as_secs_f64(), true);
                }
                self.connections.retain(|ends| !ends.contains(&machine));
            }
            _ if now < self.submitted => {}
            Sighting::Searched { time, .. } if !time.is_zero() => {
                self.first_node.get_or_insert(now.saturating_sub(world.physics.node_time));
            }
            Sighting::Acted
                if self
                    .first_node
                    .is_none_or(|first| now < first + world.physics.timing.beat * RAMP_BEATS) =>
            {
                self.read_counters(machine, world, |before, after| before.busy != after.busy);
            }
            Sighting::Noted(note) => {
                if let (Some(&life), Some(note)) = (self.lives.get(&machine), traced(note)) {
                    self.boots[life].notes.push((now.as_secs_f64(), note));
                }
            }
            Sighting::Replied(_, Reply::Job(view)) => {
                if let Some((id, is_proved)) = self.jobs.get_mut(&view.options.name) {
                    (*id, *is_proved) = (view.job.to_string(), *is_proved || view.status == Status::Optimal);
                }
                if self.jobs.values().all(|&(_, is_proved)| is_proved) {
                    self.answered = Some(now);
                    world.live().for_each(|machine| self.read_counters(machine, world, |_, _| true));
                }
            }
            _ => {}
        }
    }

    fn audit(&mut self, world: &World) {
        if world.now() < self.submitted || self.answered.is_some() {
            return;
        }
        world.live().for_each(|machine| self.read_counters(machine, world, |_, _| true));
        let stats: Vec<_> = self.lives.values().map(|&life| self.boots[life].last_stats()).collect();
        let noted = self.boots.iter().map(|boot| size_of_val(&boot.stats[..]) + size_of_val(&boot.notes[..]));
        let own_bytes = noted.sum::<usize>() + size_of_val(&self.report.samples[..]);
        let on_links = world.network.links.iter().map(|link| link.bytes).collect();
        let sample = Sample {
            time: world.now() - self.submitted,
            live_workers: stats.iter().map(|stats| stats.threads).sum(),
            busy_workers: stats.iter().map(|stats| stats.busy.min(stats.threads)).sum(),
            ledger_bytes: stats.iter().map(|stats| stats.ledger_bytes as usize).max().unwrap_or(0),
            disk_bytes: world.machines.iter().map(|machine| machine.disk.bytes()).max().unwrap_or(0),
            link_mbit: self.links.read(world.now().as_secs_f64(), on_links),
            resident_bytes: resident_bytes().map(|bytes| bytes.saturating_sub(own_bytes)),
        };
        let report = &mut self.report;
        report.disk_bytes_max = report.disk_bytes_max.max(sample.disk_bytes);
        if report.samples.len().is_multiple_of(10) {
            let Sample { time, live_workers, busy_workers, .. } = sample;
            let (nodes, all) = (world.library.meter.nodes(), report.tree_nodes);
            (self.progress)(&format!(
                "{time:.0?}: {busy_workers} of {live_workers} workers busy, {nodes} of {all} nodes"
            ));
        }
        report.samples.push(sample);
    }
}

impl<'a> Watcher<'a> {
    pub fn new(setup: &Setup, seed: u64, progress: Progress<'a>) -> Self {
        let measured = || setup.intents.iter().zip(&setup.subjects).filter(|(intent, _)| !intent.is_backdrop);
        let cuts = setup.faults.iter().filter(|fault| scripts::is_cut(fault.harm)).filter_map(setup::time_of);
        let beat_seconds = setup.physics.timing.beat.as_secs_f64();
        Self {
            progress,
            report: Report {
                simulated: true,
                seed,
                threads: setup.machines[0].1,
                tree_nodes: measured().map(|(_, subject)| subject.nodes).sum(),
                beat_seconds,
                ..Report::default()
            },
            submitted: setup.intents[0].submit_at,
            first_node: None,
            answered: None,
            jobs: measured().map(|(intent, _)| (intent.options.name.clone(), Default::default())).collect(),
            cuts: cuts.map(|time| time.start.as_secs_f64()..time.end.as_secs_f64()).collect(),
            boots: Vec::new(),
            lives: BTreeMap::new(),
            links: Links::new(beat_seconds),
            bytes_across_sites: BTreeMap::new(),
            connections: BTreeSet::new(),
        }
    }

    fn begin_life(&mut self, peer: usize, world: &World) {
        let (machine, now) = (&world.machines[peer], world.now().as_secs_f64());
        self.lives.insert(peer, self.boots.len());
        self.boots.push(Boot {
            peer,
            site: scenario::site_name(machine.id.site.into()),
            number: machine.boot,
            started: now,
            life: now..Seconds::INFINITY,
            stats: vec![(now, Stats { threads: machine.threads, ..Stats::default() })],
            ..Boot::default()
        });
    }

    fn read_counters(&mut self, machine: usize, world: &World, is_news: impl Fn(&Stats, &Stats) -> bool) {
        let (Some(&life), Some(peer)) = (self.lives.get(&machine), world.peer(machine)) else { return };
        let (boot, now) = (&mut self.boots[life], world.now().as_secs_f64());
        if world.is_paused(machine) {
            let since = boot.stats.last().map_or(now, |&(at, _)| at);
            return boot.pauses.push(since..now + self.report.beat_seconds);
        }
        let read = peer.stats(world.time_at(machine));
        let stats = Stats {
            work: None,
            threads: read.threads,
            busy: read.busy,
            busy_micros: read.busy_micros,
            nodes: read.nodes,
            tasks: read.tasks,
            ledger_bytes: read.ledger_bytes as u64,
            ledger_bytes_max: read.ledger_bytes_max as u64,
            steal_requests: read.steal_requests,
            bytes_sent_across_sites: read.bytes_sent_across_sites,
            ..Stats::default()
        };
        if is_news(&boot.last_stats(), &stats) {
            boot.stats.push((now, stats));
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

    fn gauges(&self, world: &World) -> Gauges {
        let end = self.answered.unwrap_or(world.now()).max(self.submitted);
        let has_known_size = world.library.subjects.iter().all(|subject| subject.has_known_size());
        Gauges::measure(&Run {
            peers: world.machines.len(),
            deaths: self.boots.iter().filter(|boot| boot.killed).count(),
            boots: &self.boots,
            timeline: &Timeline::new(&self.boots, self.submitted.as_secs_f64()..end.as_secs_f64()),
            is_proved: self.answered.is_some(),
            jobs: self.jobs.iter().map(|(name, (id, _))| (id.as_str(), name.as_str())).collect(),
            cuts: &self.cuts,
            links: &self.links,
            first_node: self.first_node.map(|at| at.as_secs_f64()),
            nodes: Some(world.library.meter.nodes()),
            distinct_nodes: self.answered.and(has_known_size.then_some(self.report.tree_nodes)),
            one_core_seconds: Some(world.physics.node_time.as_secs_f64() * self.report.tree_nodes as f64),
        })
    }

    pub fn report(self, checked: Checked, world: &World) -> Report {
        let (gauges, samples, beat) = (self.gauges(world), &self.report.samples, self.report.beat_seconds);
        let worst_beat = gauges::largest(samples.iter().filter_map(|sample| sample.link_mbit));
        let per_beat = |(purpose, bytes)| (purpose, bytes as f64 * 8e-6 / samples.len().max(1) as f64);
        let mut report = Report {
            promises_broken: Vec::from_iter(
                checked.err().map(|(promise, how)| format!("{promise:?}: {how}")),
            ),
            link_mbit_per_beat: gauges.link_mbit_mean.map(|mbit| mbit * beat),
            links_carry: self.bytes_across_sites.into_iter().map(per_beat).collect(),
            link_mbit_worst_beat: worst_beat.map(|mbit| mbit * beat),
            link_mbit_before_job: self.links.mbit_before_first_reading(),
            gauges,
            ..self.report
        };
        let fifths = SERIES
            .map(|series| (series.name, series.means(&report, 5).iter().map(|point| point.1).collect()));
        report.by_fifth = fifths.into();
        report
    }
}

fn traced(note: &protocol::Note) -> Option<Note> {
    Some(match note.clone() {
        protocol::Note::Solution { job, part, cost, found } => Note::Solution { job, part, cost, found },
        protocol::Note::Needless { job, part, held, ages } => Note::Needless { job, part, held, ages },
        protocol::Note::Stole { job, across_sites, .. } => Note::Stole { job, across_sites },
        protocol::Note::Rescued { subtrees, boots, .. } => Note::Rescued { subtrees, boots },
        protocol::Note::Ended { job, .. } => Note::Ended { job },
        _ => return None,
    })
}

fn resident_bytes() -> Option<usize> {
    let status = std::fs::read_to_string("/proc/self/status").ok()?;
    let kib = status.lines().find_map(|line| line.strip_prefix("VmRSS:"))?.trim().strip_suffix("kB")?;
    kib.trim().parse().ok().map(|kib: usize| kib << 10)
}

pub type Progress<'a> = &'a (dyn Fn(&str) + Sync);
