//! Long presolves on machines of eight cores: which threads and machines they get, and what a fault costs them.

use super::stage::{Stage, job};
use super::steady;
use crate::dice::Dice;
use crate::workload::{Library, Subject};
use crate::world::{Damage, Partition, Sighting, World};
use protocol::{Note, Site};
use std::time::Duration;

/// It takes one thread so many seconds, and makes a draft after every twenty.
fn map(seconds: u32) -> Subject {
    job(1, 20_000).with_parallel_presolve(10 * seconds, 200).without_parts()
}

fn fleet(machines: usize, subjects: Vec<Subject>, seed: u64) -> Stage {
    let mut world =
        World::new(steady(3, Duration::from_millis(100)), Library::new(subjects), Dice::new(seed));
    let ranked = Vec::from_iter((0..machines).map(|one| world.add_machine((one % 3) as Site, 8, vec![0])));
    ranked.iter().for_each(|&machine| world.boot(machine));
    let mut fleet = Stage { world, ranked, log: Vec::new(), ticket: None, needs: Default::default() };
    fleet.wait(15.0);
    fleet
}

impl Stage {
    fn notes(&self) -> impl Iterator<Item = &Note> {
        self.log
            .iter()
            .filter_map(|(.., seen)| if let Sighting::Noted(note) = seen { Some(note) } else { None })
    }

    /// From now until no live peer has a running job.
    fn seconds_to_end(&mut self) -> f64 {
        let start = self.world.now();
        self.wait(1.0);
        while self.world.live().any(|it| !self.world.peer(it).unwrap().census().running.is_empty()) {
            self.wait(0.1);
            assert!(self.world.now() < start + Duration::from_secs(200));
        }
        (self.world.now() - start).as_secs_f64()
    }

    fn planners(&self) -> Vec<usize> {
        self.world
            .live()
            .filter(|&it| self.world.peer(it).unwrap().stats(self.world.time_at(it)).busy > 0)
            .collect()
    }
}

#[test]
fn a_quarter_takes_little_longer_than_its_longest_map_or_its_share_of_all() {
    // Two maps take 30 s on a machine of their own, and all the others 38 s together.
    for (machines, limit) in [(112, 31.0), (9, 37.0), (3, 47.0)] {
        for seed in 0..3 {
            let maps = (0..40).map(|it| map(if it % 20 == seed { 240 } else { 2 + 12 * (it % 2) }));
            let mut fleet = fleet(machines, maps.collect(), seed.into());
            fleet.submit(0, 0..40);
            let seconds = fleet.seconds_to_end();
            println!("{machines} machines: {seconds:.1} s");
            assert!(seconds < limit);
        }
    }
}

#[test]
fn two_long_jobs_part_once_a_machine_is_idle() {
    let mut fleet = fleet(3, vec![map(400), map(40), map(40), map(400)], 1);
    for subjects in [0..1, 1..3, 3..4] {
        fleet.submit(0, subjects);
        fleet.wait(0.5);
    }
    assert_eq!(fleet.world.machines[0].process.as_ref().unwrap().workers(), 2);
    // Together they would take 100 s. They share the machine for five, and until the next draft.
    let seconds = fleet.seconds_to_end();
    assert!(seconds < 57.0, "{seconds} s");
}

#[test]
fn a_long_job_gets_its_machine_from_a_search_that_has_them_all() {
    let mut fleet = fleet(12, vec![job(1 << 30, 0), map(240)], 1);
    fleet.submit(0, 0..1);
    fleet.wait(10.0);
    fleet.submit(0, 1..2);
    fleet.wait(35.0);
    assert!(fleet.notes().any(|note| matches!(note, Note::Ended { .. })));
}

#[test]
fn a_planners_death_or_pause_costs_a_draft_and_a_second_however_long_it_has_run() {
    for after in [2.0, 9.3, 51.1] {
        for dies in [true, false] {
            let mut fleet = fleet(9, vec![map(480)], 1);
            fleet.submit(0, 0..1);
            fleet.wait(after);
            let [planner] = fleet.planners()[..] else { panic!("not one planner") };
            if dies {
                fleet.world.crash(planner, Damage::Wiped)
            } else {
                fleet.world.pause(planner)
            }
            fleet.wait(8.0);
            fleet.world.resume(planner);
            let lost = after + 8.0 + fleet.seconds_to_end() - 60.0;
            println!("after {after} s: {lost:.1} s");
            assert!(lost < 4.0);
        }
    }
}

#[test]
fn a_planner_that_misses_a_roll_call_keeps_what_no_draft_holds() {
    let mut fleet = fleet(9, vec![job(1, 0).with_parallel_presolve(2400, 2400).without_parts()], 1);
    fleet.submit(0, 0..1);
    fleet.wait(20.0);
    let [planner] = fleet.planners()[..] else { panic!("not one planner") };
    fleet.world.pause(planner);
    fleet.wait(1.0);
    fleet.world.resume(planner);
    fleet.wait(3.0);
    assert!(fleet.notes().any(|note| matches!(note, Note::Rescued { .. })));
    assert_eq!(fleet.planners(), [planner]);
    assert!(fleet.seconds_to_end() < 8.0);
}

#[test]
fn a_peer_that_wakes_brings_no_dead_peers_claims_back() {
    for paused in 1..9 {
        let mut fleet = Stage::new(3, 3, Duration::from_millis(50), vec![job(1 << 30, 0)]);
        fleet.submit(0, 0..1);
        fleet.wait(10.0);
        fleet.world.pause(paused);
        fleet.wait(2.0);
        fleet.world.crash(0, Damage::None);
        fleet.wait(16.0);
        fleet.world.resume(paused);
        for _ in 0..12 {
            fleet.wait(0.5);
            let running = fleet.world.live().flat_map(|it| fleet.world.peer(it).unwrap().census().running);
            assert!(running.into_iter().all(|job| job.peers <= 8));
        }
    }
}

#[test]
fn one_standby_ends_the_job_of_a_planner_that_has_become_slow() {
    for machines in [3, 9, 60] {
        let mut fleet = fleet(machines, vec![map(240)], machines as u64);
        fleet.submit(0, 0..1);
        fleet.wait(15.0);
        let workers = fleet.world.machines.iter().map(|machine| machine.process.as_ref().unwrap().workers());
        assert_eq!(workers.sum::<usize>(), 2);
        let [planner] = fleet.planners()[..] else { panic!("not one planner") };
        fleet.world.machines[planner].slowdown = 100;
        assert!(fleet.seconds_to_end() < 17.0);
    }
}

#[test]
fn tasks_take_no_threads_from_another_jobs_presolve() {
    let mut fleet = fleet(3, vec![map(4000), map(4000), map(4000), job(1, 0).with_tiles(4000, 1)], 1);
    fleet.submit(0, 0..3);
    fleet.wait(2.0);
    fleet.submit(0, 3..4);
    fleet.wait(5.0);
    let workers = fleet.world.machines.iter().map(|machine| machine.process.as_ref().unwrap().workers());
    // The first map has one worker and four threads.
    assert_eq!(Vec::from_iter(workers), [5, 1, 1]);
}

#[test]
fn a_few_tasks_find_the_few_idle_machines() {
    let maps = (0..18).map(|_| map(4000));
    let mut fleet = fleet(60, maps.chain([job(1, 0).with_tiles(10, 50)]).collect(), 1);
    fleet.submit(0, 0..18);
    fleet.wait(5.0);
    fleet.submit(0, 18..19);
    fleet.wait(1.0);
    let ran = fleet
        .log
        .iter()
        .filter(|(_, machine, seen)| machine % 3 == 0 && matches!(seen, Sighting::RanTask(_)));
    assert_eq!(std::collections::BTreeSet::from_iter(ran.map(|&(_, machine, _)| machine)).len(), 2);
}

#[test]
fn an_idle_peer_that_returns_from_a_cut_ousts_no_planner() {
    for (seed, seconds) in [(0, 3.0), (1, 4.0), (2, 12.0), (3, 20.0)] {
        let mut fleet =
            fleet(6, vec![job(1, 0).with_parallel_presolve(24_000, 24_000).without_parts()], seed);
        fleet.submit(0, 0..1);
        fleet.wait(10.0);
        let [planner] = fleet.planners()[..] else { panic!("not one planner") };
        for _cut in 0..4 {
            let sides = (0..6).map(|machine| Some(u8::from(machine == (planner + 3) % 6))).collect();
            let cut = Partition { sides, one_way: false, flapping: None, revolving: None };
            fleet.world.network.partition(cut, Duration::MAX);
            fleet.wait(seconds);
            fleet.world.network.heal();
            fleet.wait(3.0);
        }
        fleet.wait(10.0);
        assert!(fleet.notes().any(|note| matches!(note, Note::Rescued { .. })));
        let yields = |seen: &Sighting| matches!(seen, Sighting::Noted(Note::Yielded { .. }));
        assert!(!fleet.log.iter().any(|(_, at, seen)| *at == planner && yields(seen)), "cuts of {seconds} s");
        assert_eq!(fleet.planners(), [planner]);
    }
}

#[test]
fn a_planner_that_wakes_from_a_long_pause_ousts_no_rescuer() {
    let mut fleet = fleet(9, vec![job(1, 0).with_parallel_presolve(24_000, 24_000).without_parts()], 1);
    fleet.submit(0, 0..1);
    fleet.wait(5.0);
    let [planner] = fleet.planners()[..] else { panic!("not one planner") };
    fleet.world.pause(planner);
    fleet.wait(60.0);
    fleet.world.resume(planner);
    fleet.wait(10.0);
    assert!(matches!(fleet.planners()[..], [one] if one != planner));
}
