//! Tests of how soon a job ends, in virtual time.

use crate::clients::Errand;
use crate::dice::Dice;
use crate::faults::{Fault, Harm, Moment, Trigger, Victims};
use crate::run::{Onlooker, Run};
use crate::setup::{Setup, options};
use crate::workload::Subject;
use crate::world::{Physics, Sighting, World};
use protocol::{Note, Time, Timing};
use search::synthetic::Synthetic;
use std::time::Duration;

const SUBMITTED: Time = Duration::from_secs(5);
const SEEDS: std::ops::Range<u64> = 0..12;

#[derive(Default)]
struct Stopwatch {
    ended: Option<Time>,
    rescues: usize,
}

impl Onlooker for Stopwatch {
    fn see(&mut self, _machine: usize, sighting: &Sighting, world: &World) {
        match sighting {
            Sighting::Noted(Note::Ended { .. }) => _ = self.ended.get_or_insert(world.now()),
            Sighting::Noted(Note::Rescued { .. }) => self.rescues += 1,
            _ => {}
        }
    }
}

/// One job on three sites of three. Presolve takes as long as a node. Returns the seconds and the rescues.
fn play(seed: u64, nodes: u64, node_millis: u64, death: Option<(Moment, u64)>) -> (f64, usize) {
    let death = death.map(|(moment, millis)| Fault {
        trigger: Trigger::On { moment, skip: 0, delay: Duration::from_millis(millis) },
        victims: Victims::Target,
        harm: Harm::Death,
        lasts: Duration::ZERO,
    });
    let setup = Setup {
        physics: Physics {
            sites: 3,
            timing: Timing::default(),
            node_time: Duration::from_millis(node_millis),
            erratic: false,
            disk_time: Duration::from_millis(1),
        },
        machines: (0..9).map(|machine| (machine % 3, 1)).collect(),
        subjects: vec![Subject::synthetic(Synthetic::new(nodes, seed), 1, 0)],
        errands: vec![Errand { options: options(0), submit_at: SUBMITTED, ..Errand::default() }],
        clients: 1,
        rest: Duration::from_millis(20),
        faults: Vec::from_iter(death),
        calm_at: SUBMITTED * 3,
    };
    let mut stopwatch = Stopwatch::default();
    let mut run = Run::new(setup, &mut stopwatch, &mut Dice::new(seed));
    run.clients.loss_percent = 0;
    run.play().unwrap();
    ((stopwatch.ended.unwrap() - SUBMITTED).as_secs_f64(), stopwatch.rescues)
}

#[test]
fn an_idle_fleet_rescues_a_dead_thiefs_work_before_its_lease_is_overdue() {
    for seed in SEEDS {
        let (seconds, _) = play(seed, 601, 5, Some((Moment::Steal, 1)));
        assert!(seconds < Timing::default().beat.as_secs_f64() * 2.5, "seed {seed}: {seconds} s");
    }
}

#[test]
fn a_long_node_is_not_taken_from_a_live_peer() {
    for seed in SEEDS {
        assert_eq!(play(seed, 31, 1700, None).1, 0, "seed {seed}");
    }
}

#[test]
fn presolve_does_not_begin_again_when_its_peer_dies() {
    for seed in SEEDS {
        let (seconds, _) = play(seed, 1, 8000, Some((Moment::Stored, 6000)));
        assert!(seconds < 17.0, "seed {seed}: {seconds} s");
    }
}
