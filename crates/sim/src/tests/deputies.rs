//! A large job, whose file takes ten seconds to parse, and whose tasks take four.

use super::stage::{Stage, job};
use crate::workload::Subject;
use crate::world::{Damage, Sighting};
use protocol::{JobId, Key, Needs, Note, Request, Status};
use search::synthetic::Synthetic;
use std::collections::BTreeSet;
use std::time::Duration;

pub const LARGE: Needs = Needs { to_read: 1000, to_work: 0 };

fn country(needs: Needs, peers_per_site: usize, subject: Subject) -> (Stage, JobId) {
    let mut fleet = Stage::new(3, peers_per_site, Duration::from_secs(4), vec![subject]);
    (fleet.needs, fleet.world.parse_time) = (needs, Duration::from_secs(10));
    let job = fleet.submit(fleet.ranked[peers_per_site - 1], 0..1)[0];
    (fleet, job)
}

impl Stage {
    pub fn presolving(&self) -> Vec<usize> {
        let presolves = |machine: usize| self.world.machines[machine].process.as_ref().unwrap().presolves();
        self.world.live().filter(|&machine| presolves(machine)).collect()
    }

    /// The one of those that has been at it for longest.
    fn planner_among(&self, known: &mut Vec<usize>) -> Option<usize> {
        let now = self.presolving();
        known.retain(|machine| now.contains(machine));
        known.extend(Vec::from_iter(now.into_iter().filter(|machine| !known.contains(machine))));
        known.first().copied()
    }

    pub fn has_proved(&self) -> bool {
        let is_proof =
            |seen: &Sighting| matches!(seen, Sighting::Noted(Note::Ended { status: Status::Optimal, .. }));
        self.log.iter().any(|(.., seen)| is_proof(seen))
    }

    fn tasks_run(&self) -> usize {
        self.log.iter().filter(|(.., seen)| matches!(seen, Sighting::RanTask(_))).count()
    }
}

/// The seconds to the proof and the planners that were wiped, one in each `period`. Each comes back at once.
fn wiping_planners(needs: Needs, period: u32) -> (u32, u32) {
    let (mut fleet, _) = country(needs, 6, job(1, 0).with_tiles(100, 4));
    let (mut known, mut deaths) = (vec![fleet.ranked[5]], 0);
    for second in 1..600 {
        fleet.wait(1.0);
        if fleet.has_proved() {
            println!(
                "{needs:?}, a death in {period} s: {second} s, {deaths} deaths, {} tasks",
                fleet.tasks_run()
            );
            return (second, deaths);
        }
        fleet.log.retain(|(.., seen)| matches!(seen, Sighting::RanTask(_)));
        if let Some(planner) = (second > 19).then(|| fleet.planner_among(&mut known)).flatten()
            && second % period == 0
        {
            fleet.world.crash(planner, Damage::Wiped);
            fleet.world.boot(planner);
            deaths += 1;
        }
    }
    panic!("it does not end");
}

#[test]
fn a_planners_death_costs_a_large_job_less_than_parsing_its_file() {
    let [(calm, _), (warm, deaths), (cold, _)] = [(LARGE, 1000), (LARGE, 30), (Needs::default(), 30)]
        .map(|(needs, period)| wiping_planners(needs, period));
    assert!(deaths >= 4 && warm < calm + 6 * deaths && warm < cold, "{calm}, {warm} and {cold} s");
}

#[test]
fn a_deputy_that_dies_is_replaced_and_a_small_fleet_has_none() {
    for (peers_per_site, presolves) in [(6, 2), (2, 1)] {
        let (mut fleet, _) = country(LARGE, peers_per_site, job(1, 0).with_tiles(1000, 1));
        let planner = fleet.ranked[peers_per_site - 1];
        for _ in 0..2 {
            fleet.wait(25.0);
            let all = fleet.presolving();
            assert!(all.len() == presolves && all.contains(&planner), "{all:?}");
            all.into_iter().filter(|&it| it != planner).for_each(|it| fleet.world.crash(it, Damage::Wiped));
        }
    }
}

#[test]
fn a_planner_that_stands_still_leaves_one_planner_and_one_deputy() {
    for seconds in [0.7, 2.0, 9.0] {
        let (mut fleet, _) = country(LARGE, 6, job(1, 0).with_tiles(1000, 1));
        fleet.wait(30.0);
        let (planner, before) = (fleet.ranked[5], fleet.presolving());
        fleet.world.pause(planner);
        fleet.wait(seconds);
        fleet.world.resume(planner);
        fleet.wait(30.0);
        let after = fleet.presolving();
        assert!(after.len() == 2 && (seconds > 1.0 || after == before), "{before:?}, then {after:?}");
    }
}

#[test]
fn a_planner_that_was_only_late_takes_its_job_back_from_a_deputy_that_has_run_many_tasks() {
    let subject = Subject::synthetic(Synthetic { tiles: 9000, widest: 1, ..Synthetic::new(1, 2) }, 1, 0);
    let mut fleet =
        Stage { needs: LARGE, ..Stage::of_shape(&[&[8; 4][..]; 3], Duration::from_secs(1), vec![subject]) };
    fleet.world.parse_time = Duration::from_secs(10);
    let planner = fleet.ranked[3];
    fleet.submit(planner, 0..1);
    fleet.wait(40.0);
    fleet.world.pause(planner);
    fleet.wait(2.0);
    fleet.world.resume(planner);
    fleet.wait(10.0);
    let yields = fleet.log.iter().filter(|(.., seen)| matches!(seen, Sighting::Noted(Note::Yielded { .. })));
    let losers = BTreeSet::from_iter(yields.map(|&(_, machine, _)| machine));
    assert!(losers.contains(&fleet.ranked[0]) && !losers.contains(&planner), "{losers:?}");
}

#[test]
fn of_those_who_have_no_work_on_a_large_file_only_gateways_parse_it() {
    let subject = job(1, 0).with_parallel_presolve(8, 9).without_parts();
    let (mut fleet, job) = country(LARGE, 6, subject);
    fleet.wait(90.0);
    assert_eq!([3, 9, 15].map(|place| fleet.status_at(fleet.ranked[place], job)), [Some(Status::Optimal); 3]);
    let parsers =
        BTreeSet::from_iter((0..18).filter(|&it| fleet.world.machines[fleet.ranked[it]].parses > 0));
    assert!(parsers.is_subset(&[0, 1, 5, 6, 7, 12, 13].into()), "{parsers:?}");
}

/// Three times what a checkpoint holds has been made.
fn with_large_outputs() -> (Stage, JobId) {
    let tree = Synthetic { tiles: 60, output_bytes: 2 << 20, ..Synthetic::new(1, 2) };
    let mut fleet = Stage::new(1, 2, Duration::from_secs(2), vec![Subject::synthetic(tree, 1, 0)]);
    let job = fleet.submit(0, 0..1)[0];
    fleet.wait(50.0);
    assert!((44..60).contains(&fleet.tasks_run()) && blocks(&fleet) > 0, "{}", fleet.tasks_run());
    (fleet, job)
}

fn blocks(fleet: &Stage) -> usize {
    let keys = fleet.world.machines.iter().flat_map(|machine| machine.disk.image());
    keys.filter(|(key, _)| matches!(key, Key::Block(..))).count()
}

#[test]
fn outputs_beyond_a_checkpoint_outlast_a_blackout_and_the_planners_disk() {
    let (mut fleet, _) = with_large_outputs();
    [(0, Damage::Wiped), (1, Damage::None)]
        .into_iter()
        .for_each(|(it, damage)| fleet.world.crash(it, damage));
    fleet.wait(1.0);
    (0..2).for_each(|machine| fleet.world.boot(machine));
    fleet.wait(120.0);
    assert!(fleet.has_proved() && fleet.tasks_run() < 70, "{} tasks", fleet.tasks_run());
    assert_eq!(blocks(&fleet), 0);
}

#[test]
fn damaged_blocks_are_computed_again_and_a_forgotten_job_leaves_none() {
    for forgets in [false, true] {
        let (mut fleet, job) = with_large_outputs();
        if forgets {
            fleet.ask(0, Request::Cancel { job });
            fleet.ask(0, Request::Forget { job });
        }
        fleet.world.crash(0, Damage::None);
        fleet.world.crash(1, Damage::None);
        for machine in &mut fleet.world.machines {
            let stored =
                Vec::from_iter(machine.disk.image().filter(|(key, _)| matches!(key, Key::Block(..))));
            for pair in stored.windows(2) {
                machine.disk.set(pair[0].0, Some(pair[1].1.clone()));
            }
        }
        (0..2).for_each(|machine| fleet.world.boot(machine));
        fleet.wait(120.0);
        assert_eq!((fleet.has_proved(), blocks(&fleet)), (!forgets, 0));
    }
}
