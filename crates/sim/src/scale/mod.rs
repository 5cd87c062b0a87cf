//! Runs too long or too large for real processes: a scenario file, on the synthetic tree or a graph.
//!
//! Workers skip through subtrees by their size. A run of many hours also has its beat stretched, and with it
//! every timer of the protocol, so figures in seconds and Mbit/s come with the beat that they were measured at.

mod gauges;
mod plots;
mod report;
mod series;
mod traffic;

pub use plots::plot;
pub use report::Report;

use crate::clients::Errand;
use crate::dice::Dice;
use crate::faults::{Fault, Harm, Trigger, Victims};
use crate::parallel::in_parallel;
use crate::run::Run;
use crate::setup::{Setup, options};
use crate::workload::Subject;
use crate::world::{Damage, Physics};
use anyhow::{Context, Result, ensure};
use gauges::Gauges;
use protocol::{Time, Timing};
use search::synthetic::Synthetic;
use serde::Deserialize;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

/// A step skips through at most this share of a beat, so that workers still report and share on time.
const STEPS_PER_BEAT: u32 = 4;

/// Every peer boots at the same instant, this long before the job.
const BOOT_BEATS: u32 = 5;
const WAVE_PERCENT: u32 = 8;
const EARLIER_JOBS_PER_BEAT: u32 = 2;

type Progress<'a> = &'a (dyn Fn(&str) + Sync);

/// Every fleet is run on every size of tree.
#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Scenario {
    fleets: Vec<Fleet>,
    #[serde(default)]
    nodes: Vec<u64>,
    /// Relative to the scenario. The real solver searches them, though every node counts as `node_micros`.
    #[serde(default)]
    graphs: Vec<PathBuf>,
    node_micros: u64,
    /// What a worker spends before its first node of a job.
    #[serde(default)]
    cold_micros: u64,
    /// No worker skips through subtrees, so each shares its work as soon as a real one would.
    #[serde(default)]
    every_node: bool,
    #[serde(default)]
    tree: Shape,
    #[serde(default)]
    improvements: u64,
    #[serde(default)]
    solution_bytes: u64,
    #[serde(default)]
    file_bytes: usize,
    /// Spread over the run. Every other one restarts.
    deaths: u32,
    /// Spread over the run. In each, a twelfth of the peers lose power together, and restart together.
    #[serde(default)]
    waves: u32,
    /// Jobs of one node that have ended before the measured one is submitted.
    #[serde(default)]
    earlier_jobs: usize,
}

/// More fields of [`Synthetic`].
#[derive(Clone, Copy, Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct Shape {
    lean: u64,
    lures: u64,
    prunes: u64,
}

/// What one run searches.
#[derive(Clone)]
enum Workload {
    Tree { nodes: u64 },
    Graph(Subject),
}

#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
struct Fleet {
    sites: u8,
    peers_per_site: usize,
    threads: usize,
    /// A run that would take more beats than this has its beat stretched to fit.
    most_beats: u32,
}

impl Scenario {
    pub fn read(path: &Path) -> Result<Self> {
        let read = || Self::parse(&std::fs::read_to_string(path)?);
        let mut scenario =
            read().with_context(|| format!("{} is not a scenario for the simulator", path.display()))?;
        scenario.graphs.iter_mut().for_each(|graph| *graph = path.with_file_name(&*graph));
        Ok(scenario)
    }

    pub fn parse(text: &str) -> Result<Self> {
        let scenario: Self = toml::from_str(text)?;
        let Self { fleets, nodes, node_micros, improvements, solution_bytes, file_bytes, .. } = &scenario;
        for Fleet { sites, peers_per_site, threads, most_beats } in fleets {
            ensure!((1..=8).contains(sites), "a fleet has 1 to 8 sites");
            ensure!((1..=5000).contains(peers_per_site), "a site has 1 to 5,000 peers");
            ensure!((1..=64).contains(threads), "a peer has 1 to 64 threads");
            ensure!(*most_beats >= 30, "a run needs at least 30 beats");
        }
        ensure!((1..=1_000_000).contains(node_micros), "a node takes 1 to 1,000,000 microseconds");
        ensure!(
            nodes.iter().all(|nodes| nodes.saturating_mul(*node_micros) < 1 << 52),
            "a tree is too large"
        );
        ensure!(*improvements <= 100_000, "there are at most 100,000 improvements");
        ensure!(*solution_bytes <= 1 << 20 && *file_bytes <= 64 << 20, "a solution or the file is too large");
        let Shape { lean, lures, prunes } = scenario.tree;
        ensure!(lean <= 16 && lures <= 100_000 && prunes <= 100, "the tree's shape is out of range");
        ensure!(scenario.cold_micros <= 60_000_000, "a cold start takes at most a minute");
        let most = scenario.earlier_jobs.max(scenario.deaths.max(scenario.waves) as usize);
        ensure!(most <= 10_000, "there are at most 10,000 deaths, waves and earlier jobs");
        Ok(scenario)
    }

    /// `progress` hears a line every few beats, and `watch` sees each report as its run ends.
    pub fn play(
        &self,
        seed: u64,
        threads: usize,
        progress: Progress,
        watch: &(dyn Fn(&Report) + Sync),
    ) -> Result<Vec<Report>> {
        let mut workloads: Vec<_> =
            self.nodes.iter().map(|&nodes| Workload::Tree { nodes: nodes | 1 }).collect();
        for path in &self.graphs {
            workloads.push(Workload::Graph(read_graph(path).with_context(|| path.display().to_string())?));
        }
        let runs = self.fleets.iter().flat_map(|&fleet| workloads.iter().map(move |work| (fleet, work)));
        let mut reports = Vec::new();
        in_parallel(
            runs,
            threads,
            |(fleet, workload)| self.play_one(fleet, workload, seed, progress),
            |report| {
                watch(&report);
                reports.push(report);
            },
        );
        reports.sort_by_key(|report| (report.threads, report.peers, report.tree_nodes));
        Ok(reports)
    }

    fn play_one(&self, fleet: Fleet, workload: &Workload, seed: u64, progress: Progress) -> Report {
        let mut dice = Dice::new(seed);
        let setup = self.setup(fleet, workload, &mut dice);
        let mut gauges = Gauges::new(&setup, seed, progress);
        let mut run = Run::new(setup, &mut gauges, &mut dice);
        run.checks.coverage.is_off = true;
        run.world.library.meter.cold_start.store(self.cold_micros / self.node_micros, Relaxed);
        let checked = run.play();
        let world = run.world;
        gauges.report(checked, &world)
    }

    fn tree(&self, nodes: u64, seed: u64, step: Duration) -> Subject {
        let Self { improvements, solution_bytes, tree: Shape { lean, lures, prunes }, .. } = *self;
        let tree =
            Synthetic { improvements, solution_bytes, lean, lures, prunes, ..Synthetic::new(nodes, seed) };
        if tree.is_pruned() {
            return Subject::solved_alone(tree.to_string().into(), Arc::new(tree))
                .expect("a tree has an optimum");
        }
        // The tree's luck is by the step, so a step must be short of the stretch between two improvements.
        let grain = if self.every_node { 1 } else { step.as_micros() as u64 / self.node_micros };
        Subject::synthetic(tree, grain.min(nodes / (4 * improvements + 1)).max(1), self.file_bytes)
    }

    fn setup(&self, fleet: Fleet, workload: &Workload, dice: &mut Dice) -> Setup {
        let (Workload::Tree { nodes } | Workload::Graph(Subject { nodes, .. })) = *workload;
        let machines: Vec<_> =
            (0..fleet.sites).flat_map(|site| vec![(site, fleet.threads); fleet.peers_per_site]).collect();
        let node_time = Duration::from_micros(self.node_micros);
        let shortest = |nodes| node_time.mul_f64(nodes as f64 / (machines.len() * fleet.threads) as f64);
        let stretch = (shortest(nodes) / fleet.most_beats).as_secs_f64().ceil().max(1.0) as u32;
        let Timing { beat, request, outlook_share } = Timing::default();
        let timing = Timing { beat: beat * stretch, request: request * stretch, outlook_share };

        let subject = match workload {
            Workload::Tree { nodes } => self.tree(*nodes, dice.number(), timing.beat / STEPS_PER_BEAT),
            Workload::Graph(subject) => subject.clone(),
        };
        let shortest = shortest(subject.nodes);
        let submit_at = timing.beat * (BOOT_BEATS + self.earlier_jobs as u32 * 5 / 4 / EARLIER_JOBS_PER_BEAT);
        let mut subjects = vec![subject];
        let mut errands = vec![Errand { options: options(0), submit_at, ..Errand::default() }];
        for index in 1..=self.earlier_jobs {
            let submit_at = timing.beat * BOOT_BEATS / 2 + timing.beat * index as u32 / EARLIER_JOBS_PER_BEAT;
            subjects.push(Subject::synthetic(Synthetic::new(1, index as u64), 1, 0));
            errands.push(Errand {
                options: options(index),
                submit_at,
                is_backdrop: true,
                ..Errand::default()
            });
        }
        Setup {
            physics: Physics {
                mixes_versions: false,
                sites: fleet.sites,
                timing,
                node_time,
                erratic: false,
                disk_time: Duration::from_millis(8),
            },
            faults: self.faults(submit_at, shortest, timing.beat, dice),
            machines,
            subjects,
            errands,
            clients: 2,
            rest: timing.beat,
            calm_at: submit_at + shortest,
        }
    }

    fn faults(&self, start: Time, length: Duration, beat: Duration, dice: &mut Dice) -> Vec<Fault> {
        let mut fault = |index: u32, count: u32, victims, harm| Fault {
            trigger: Trigger::At(start + length / count * index + dice.up_to(length / count)),
            victims,
            harm,
            lasts: dice.up_to(beat * 30),
        };
        let mut faults = Vec::new();
        for index in 0..self.deaths {
            let harm = if index.is_multiple_of(2) { Harm::Death } else { Harm::Crash(Damage::None) };
            faults.push(fault(index, self.deaths, Victims::Target, harm));
        }
        let wave = |index| fault(index, self.waves, Victims::Share(WAVE_PERCENT), Harm::Crash(Damage::None));
        faults.extend((0..self.waves).map(wave));
        faults
    }
}

fn read_graph(path: &Path) -> Result<Subject> {
    let file = std::fs::read(path)?;
    let instance = steiner::Instance::parse(&file, steiner::Settings::default())?;
    Ok(Subject::solved_alone(file, Arc::new(instance))?)
}
