//! A job is set aside by the clock and by machines, and not by counts of tries or boots.

use super::stage::{Stage, job};
use crate::world::{Damage, Sickness, Sighting, Symptom};
use protocol::{JobId, Note, Status};
use std::time::Duration;

const NODE: Duration = Duration::from_millis(100);

fn sicken_two(fleet: &mut Stage, symptom: Symptom) {
    for machine in 0..2 {
        fleet.world.machines[machine].sickness = Some(Sickness { symptom, percent: 100, job: None });
    }
}

fn has_failed(fleet: &Stage) -> bool {
    let fails = |it: &Sighting| matches!(it, Sighting::Noted(Note::Ended { status: Status::Failed, .. }));
    fleet.log.iter().any(|(.., sighting)| fails(sighting))
}

fn troubles(fleet: &Stage, machine: usize, words: &str) -> usize {
    let says = |it: &Sighting| matches!(it, Sighting::Noted(Note::Trouble { message, .. }) if message.contains(words));
    fleet.log.iter().filter(|(_, at, sighting)| *at == machine && says(sighting)).count()
}

/// Machine 2 searches, and the other two have long failed to load the job.
fn one_well_peer(symptom: Symptom, seconds: f64) -> Stage {
    let mut fleet = Stage::new(3, 1, NODE, vec![job(1 << 20, 0)]);
    fleet.submit(2, 0..1);
    fleet.wait(5.0);
    sicken_two(&mut fleet, symptom);
    for machine in 0..2 {
        fleet.world.crash(machine, Damage::None);
        fleet.world.boot(machine);
    }
    fleet.wait(seconds);
    fleet
}

#[test]
fn the_one_well_peer_may_be_away_for_two_minutes_however_often_the_others_have_failed() {
    for symptom in [Symptom::NoMemoryToLoad, Symptom::Panics] {
        for seconds in [30.0, 150.0, 310.0] {
            let mut fleet = one_well_peer(symptom, seconds);
            for _absence in 0..2 {
                fleet.world.crash(2, Damage::None);
                fleet.wait(110.0);
                fleet.world.boot(2);
                fleet.wait(20.0);
            }
            assert!(!has_failed(&fleet), "{symptom:?} for {seconds} s");
        }
    }
}

#[test]
fn but_not_for_longer() {
    let mut fleet = one_well_peer(Symptom::Panics, 150.0);
    fleet.world.crash(2, Damage::None);
    fleet.wait(135.0);
    assert!(has_failed(&fleet));
}

#[test]
fn a_sick_peer_rests_from_tasks_and_from_loading_alike() {
    let mut fleet = Stage::new(3, 1, NODE, vec![job(1, 0).with_tiles(20, 100)]);
    sicken_two(&mut fleet, Symptom::Panics);
    fleet.submit(0, 0..1);
    fleet.wait(30.0);
    let [tasks, loads] = ["searching it", "loading it"].map(|words| troubles(&fleet, 0, words));
    // Rests of 1, 2, 4, 8 and 16 s leave time for no more.
    assert!(tasks <= 5 && (1..=5).contains(&loads), "{tasks} tasks and {loads} loads");
}

/// Machine 0 has a little less to spare than machine 1, and machine 2 is far too small.
fn only_machine_one_has_room() -> (Stage, JobId) {
    let mut subject = job(101, 0);
    subject.worker_memory = 95;
    let mut fleet = Stage::new(3, 1, NODE, vec![subject]);
    for (machine, memory) in [100, 100, 20].into_iter().enumerate() {
        fleet.world.crash(machine, Damage::None);
        fleet.world.machines[machine].memory = memory;
        fleet.world.boot(machine);
    }
    fleet.world.machines[0].ballast = 10;
    fleet.wait(10.0);
    fleet.world.crash(1, Damage::None);
    let needs = protocol::Needs { to_read: 10, to_work: 50 };
    let job = fleet.add_with(0, protocol::JobOptions { needs, ..crate::setup::options(0) });
    (fleet, job)
}

#[test]
fn two_boots_of_one_machine_do_not_speak_for_all_of_its_size() {
    for memory in [100, 101] {
        let (mut fleet, job) = only_machine_one_has_room();
        fleet.wait(20.0);
        assert_eq!(troubles(&fleet, 0, "outgrew"), 1);
        fleet.world.crash(0, Damage::None);
        fleet.world.machines[0].memory = memory;
        fleet.world.boot(0);
        fleet.wait(90.0);
        fleet.world.boot(1);
        fleet.wait(40.0);
        assert_eq!(fleet.answer_for(job).status, Status::Optimal);
    }
}
