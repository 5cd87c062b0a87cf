//! Tests of how soon a job ends, in virtual time.

use super::stage::{Stage, job};
use super::steady;
use crate::clients::Intent;
use crate::dice::Dice;
use crate::faults::{Cut, Fault, Harm, Moment, Trigger, Victims};
use crate::run::{Onlooker, Run};
use crate::setup::{Setup, options};
use crate::workload::Subject;
use crate::world::{Damage, Sighting, Weather, World};
use protocol::{Event, JobId, JobOptions, Note, Request, Time, Timing};
use search::synthetic::Synthetic;
use std::collections::BTreeMap;
use std::time::Duration;

const SUBMITTED: Time = Duration::from_secs(5);
/// The first job has the whole fleet, and takes up to this long to come down to its share.
const SETTLING: Duration = Duration::from_secs(20);
const SEEDS: std::ops::Range<u64> = 0..12;

#[derive(Default)]
struct Stopwatch {
    first_node: Option<Time>,
    ended: Option<Time>,
    rescues: usize,
    /// Whether some work was lost before any gateway had seen a claim on it.
    lost_unclaimed: bool,
    /// The most that any ledger has held of each job.
    nodes: BTreeMap<JobId, u64>,
    /// The same, when the shares have had the time to settle.
    nodes_unsettled: BTreeMap<JobId, u64>,
}

impl Onlooker for Stopwatch {
    fn see(&mut self, _machine: usize, sighting: &Sighting, world: &World) {
        match sighting {
            Sighting::Searched { .. } => _ = self.first_node.get_or_insert(world.now()),
            Sighting::Noted(Note::Ended { .. }) => _ = self.ended.get_or_insert(world.now()),
            Sighting::Noted(Note::Rescued { boots, .. }) => {
                self.rescues += 1;
                self.lost_unclaimed |= boots.is_empty();
            }
            _ => {}
        }
    }

    fn audit(&mut self, world: &World) {
        for peer in world.live().filter_map(|machine| world.peer(machine)) {
            for (job, _) in peer.samples(&[]) {
                let held = peer.ledgers(job).map_or(0, |(_, ledgers)| ledgers[0].trie().nodes());
                let most = self.nodes.entry(job).or_default();
                *most = held.max(*most);
            }
        }
        if world.now() <= SUBMITTED + SETTLING {
            self.nodes_unsettled.clone_from(&self.nodes);
        }
    }
}

/// It comes so many milliseconds after its moment.
fn death(moment: Moment, millis: u64) -> Fault {
    Fault {
        trigger: Trigger::On { moment, skip: 0, delay: Duration::from_millis(millis) },
        victims: Victims::Target,
        harm: Harm::Death,
        lasts: Duration::ZERO,
    }
}

/// Returns the seconds to the end, too.
fn play(seed: u64, nodes: u64, node_millis: u64, death: Option<Fault>) -> (f64, Stopwatch) {
    let setup = Setup { faults: Vec::from_iter(death), ..setup(seed, nodes, node_millis) };
    let (stopwatch, _) = watch(setup, seed);
    ((stopwatch.ended.unwrap() - SUBMITTED).as_secs_f64(), stopwatch)
}

/// One job on three sites of three. Presolve takes as long as a node.
fn setup(seed: u64, nodes: u64, node_millis: u64) -> Setup {
    Setup {
        memory: Vec::new(),
        physics: steady(3, Duration::from_millis(node_millis)),
        machines: (0..3).cycle().take(9).map(|site| (site, 1)).collect(),
        subjects: vec![Subject::synthetic(Synthetic::new(nodes, seed), 1, 0)],
        intents: vec![Intent { options: options(0), submit_at: SUBMITTED, ..Intent::default() }],
        clients: 1,
        rest: Duration::from_millis(50),
        faults: Vec::new(),
        calm_at: SUBMITTED * 3,
    }
}

fn watch(setup: Setup, seed: u64) -> (Stopwatch, Vec<JobId>) {
    let mut stopwatch = Stopwatch::default();
    let mut run = Run::new(setup, &mut stopwatch, &mut Dice::new(seed));
    run.clients.loss_percent = 0;
    run.checks.coverage.is_off = true;
    run.play().unwrap();
    let jobs = run.clients.jobs.iter().filter_map(|job| job.id).collect();
    (stopwatch, jobs)
}

/// The shares of the nodes that three long jobs of priorities 0, 1 and 2 get in their first minute, or in two once they have settled.
fn shares(seed: u64, peers: usize, settled: bool) -> [f64; 3] {
    let end = SUBMITTED + if settled { SETTLING + Duration::from_secs(120) } else { Duration::from_secs(60) };
    let intent = |index: usize| Intent {
        options: JobOptions { priority: index as i8, ..options(index) },
        submit_at: SUBMITTED + Duration::from_secs((index as u64 + seed) % 3),
        cancel_at: Some(end),
        ..Intent::default()
    };
    let setup = Setup {
        subjects: (0..3)
            .map(|index| Subject::synthetic(Synthetic::new(900_000, 3 * seed + index), 1, 0))
            .collect(),
        intents: (0..3).map(intent).collect(),
        machines: (0..3).cycle().take(peers).map(|site| (site, 1)).collect(),
        calm_at: end,
        ..setup(seed, 1, 50)
    };
    let (stopwatch, jobs) = watch(setup, seed);
    let nodes =
        |job| (stopwatch.nodes[job] - if settled { stopwatch.nodes_unsettled[job] } else { 0 }) as f64;
    let all: f64 = jobs.iter().map(nodes).sum();
    std::array::from_fn(|index| nodes(&jobs[index]) / all)
}

#[test]
fn jobs_share_the_fleet_by_their_weights() {
    let assert_fair = |runs: &[[f64; 3]], within: f64| {
        for (job, weight) in [1.0, 2.0, 4.0].into_iter().enumerate() {
            let mean = runs.iter().map(|shares| shares[job]).sum::<f64>() / runs.len() as f64;
            assert!((mean - weight / 7.0).abs() < within, "{runs:.3?}");
        }
    };
    (0..3).for_each(|seed| assert_fair(&[shares(seed, 14, true)], 0.08));
    // Nine peers do not divide into sevenths. The nearest is 1, 3 and 5, which is off by 0.05 before any chance.
    let first_minutes = Vec::from_iter((0..9).map(|seed| shares(seed, 9, false)));
    assert_fair(&first_minutes, 0.04);
    first_minutes.iter().for_each(|&run| assert_fair(&[run], 0.16));
    // That much would let the lightest job starve.
    assert!(first_minutes.iter().all(|shares| shares[0] > 1.0 / 7.0 - 0.08), "{first_minutes:.3?}");
}

#[test]
fn an_idle_fleet_rescues_a_dead_thiefs_work_before_its_lease_is_overdue() {
    let mut total = 0.0;
    for seed in SEEDS {
        let (seconds, stopwatch) = play(seed, 601, 5, Some(death(Moment::Steal, 1)));
        // A first claim is given a beat and a half to arrive, and only the roll call after that rescues.
        let beats = if stopwatch.lost_unclaimed { 3.0 } else { 2.5 };
        assert!(seconds < Timing::default().beat.as_secs_f64() * beats, "seed {seed}: {seconds} s");
        total += seconds;
    }
    assert!(total < 2.0 * SEEDS.count() as f64, "{total} s in all");
}

/// The thief's claim has spread, but the splits that lead to it have not.
#[test]
fn an_idle_fleet_does_not_wait_out_the_lease_of_a_thief_that_died_with_its_victim() {
    let seconds = |steals| {
        let mut fleet = Stage::new(3, 3, Duration::from_millis(5), vec![job(601, 0)]);
        fleet.submit(0, 0..1);
        let theft = |fleet: &Stage| {
            let theft = |(_, thief, what): &(Time, usize, Sighting)| match what {
                Sighting::Noted(Note::Stole { from, .. }) => Some((*thief, *from)),
                _ => None,
            };
            fleet.log.iter().filter_map(theft).nth(steals)
        };
        let has_ended = |fleet: &Stage| {
            fleet.log.iter().any(|(.., what)| matches!(what, Sighting::Noted(Note::Ended { .. })))
        };
        while theft(&fleet).is_none() && !has_ended(&fleet) {
            fleet.wait(0.001);
        }
        let (thief, victim) = theft(&fleet)?;
        let victim = fleet.world.machines.iter().position(|machine| machine.id == victim)?;
        let died = fleet.world.now();
        fleet.world.crash(victim, Damage::None);
        fleet.wait(0.01);
        fleet.world.crash(thief, Damage::None);
        while !has_ended(&fleet) {
            fleet.wait(0.1);
        }
        Some((fleet.world.now() - died).as_secs_f64())
    };
    let all = Vec::from_iter((0..40).filter_map(seconds));
    assert!(all.len() > 20 && all.iter().all(|&seconds| seconds < 9.0), "{all:.1?}");
}

#[test]
fn peers_of_many_threads_steal_before_they_run_dry() {
    let seconds = |seed| {
        let mut setup = Setup { machines: vec![(0, 32); 6], ..setup(seed, 48_001, 20) };
        setup.physics.sites = 1;
        let (stopwatch, _) = watch(setup, seed);
        (stopwatch.ended.unwrap() - stopwatch.first_node.unwrap()).as_secs_f64()
    };
    let mean = SEEDS.map(seconds).sum::<f64>() / SEEDS.count() as f64;
    assert!(mean < 7.5, "{mean} s for 5 s of work");
}

#[test]
fn a_long_node_is_not_taken_from_a_live_peer() {
    for seed in SEEDS {
        assert_eq!(play(seed, 31, 1700, None).1.rescues, 0, "seed {seed}");
    }
}

#[test]
fn presolve_does_not_begin_again_when_its_peer_dies() {
    for seed in SEEDS {
        let mut setup = Setup { faults: vec![death(Moment::Stored, 6000)], ..setup(seed, 1, 100) };
        setup.subjects[0].slow_presolve(79, 10);
        let seconds = (watch(setup, seed).0.ended.unwrap() - SUBMITTED).as_secs_f64();
        assert!(seconds < 9.1, "seed {seed}: {seconds} s");
    }
}

#[test]
fn a_cut_that_heals_before_work_runs_short_wastes_little() {
    let seconds = |seed| {
        let cut = Fault {
            trigger: Trigger::At(SUBMITTED + Duration::from_secs(10)),
            victims: Victims::TargetsSite,
            harm: Harm::Partition { cut: Cut::AroundVictims, one_way: false, flapping: None },
            lasts: Duration::from_secs(25),
        };
        let setup = Setup { faults: vec![cut], calm_at: SUBMITTED * 12, ..setup(seed, 10_801, 50) };
        (watch(setup, seed).0.ended.unwrap() - SUBMITTED).as_secs_f64()
    };
    // In two runs of five a side does run short, and that costs up to 9 s. It takes many runs to know the mean.
    let mut runs = Vec::from_iter((0..60).map(seconds));
    runs.sort_by(f64::total_cmp);
    let mean = runs.iter().sum::<f64>() / runs.len() as f64;
    assert!(mean < 63.5 && runs[20] < 62.5, "{mean} s for 60 s of work: {runs:.1?}");
}

#[test]
fn peers_that_cannot_start_a_job_do_not_pass_it_to_and_fro_at_the_speed_of_the_network() {
    // The last is the largest, so it must wait for the workers that linger.
    let subjects = (0..6).map(|_| job(3, 0)).chain([job(3, 20_000)]);
    let mut fleet = Stage::new(1, 2, Duration::from_secs(100), subjects.collect());
    // Every thread is left with a worker that is slow to stop.
    for (subject, machine) in (0..6).zip([0, 1].repeat(3)) {
        let job = fleet.submit(machine, subject..subject + 1)[0];
        fleet.wait(1.0);
        fleet.world.machines[machine].slowdown = 1_000_000;
        fleet.world.tell(machine, Event::Request(0, Request::Cancel { job }));
        while fleet.world.peer(machine).unwrap().census().running.iter().any(|one| one.job == job) {
            fleet.step();
        }
        fleet.world.machines[machine].slowdown = 1;
    }
    let delay = Duration::from_millis(10);
    fleet.world.network.weather = Weather { duplicate_percent: 30, delay, ..Weather::default() };
    fleet.submit(0, 6..7);
    let end = fleet.world.now() + Duration::from_secs(2);
    while fleet.world.now() < end && fleet.log.len() < 100_000 {
        fleet.step();
    }
    let steals =
        fleet.log.iter().filter(|(.., it)| matches!(it, Sighting::Noted(Note::Stole { .. }))).count();
    assert!((1..200).contains(&steals), "{steals} steals");
}
