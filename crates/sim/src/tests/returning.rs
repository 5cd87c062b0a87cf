//! A stopped job's progress counts even while a machine has yet to read it, or to offer it.

use super::copies::{ENDLESS, fleet, submit, with_job};
use super::stage::Stage;
use crate::world::Damage;
use protocol::{JobId, Key, NotReady, Reply, Request};
use std::time::Duration;

fn resume(fleet: &mut Stage, job: JobId, time_limit: Option<Duration>, pause: f64) -> JobId {
    let reply = fleet.ask(1, Request::Resume { job, time_limit, gap_ppm: None });
    let Reply::Job(view) = reply else { panic!("{reply:?}") };
    fleet.wait(pause);
    view.job
}

fn stall(fleet: &mut Stage, machine: usize, job: JobId, seconds: u64) {
    let until = fleet.world.now() + Duration::from_secs(seconds);
    fleet.world.machines[machine].disk.stalled = Some((Key::Ledgers(job), until));
}

/// Restarts the first machine, and returns once the others are ready beside it.
fn come_back(fleet: &mut Stage, job: JobId, seconds_to_read: u64) {
    fleet.world.crash(0, Damage::None);
    fleet.world.network.heal();
    stall(fleet, 0, job, seconds_to_read);
    fleet.world.boot(0);
    let are_ready = |_| {
        fleet.wait(0.01);
        let mut others = (1..3).map(|machine| fleet.world.peer(machine).unwrap());
        others.all(|it| it.neighbours().contains(&fleet.world.machines[0].id) && it.readiness().is_ok())
    };
    assert!((0..3000).any(are_ready));
}

fn its_work_outlives_it(is_forgotten: bool, seconds_to_read: u64) {
    let (mut fleet, job) = with_job(ENDLESS);
    let nodes = fleet.nodes_at(1, job);
    fleet.cut_off(&[0]);
    fleet.ask(1, Request::Cancel { job });
    let last = if is_forgotten { resume(&mut fleet, job, Some(Duration::ZERO), 5.0) } else { job };
    is_forgotten.then(|| fleet.ask(1, Request::Forget { job }));
    fleet.wait(100.0);
    come_back(&mut fleet, job, seconds_to_read);
    fleet.world.crash(0, Damage::Wiped);
    fleet.world.boot(0);
    fleet.wait(20.0);
    let next = resume(&mut fleet, last, None, 5.0);
    let kept = fleet.nodes_at(1, next);
    assert!(kept > nodes + 300, "its work is lost: {nodes} nodes became {kept}");
}

#[test]
fn the_others_are_not_ready_until_they_have_its_search_of_a_stopped_job() {
    (0..8).for_each(|seconds| its_work_outlives_it(false, seconds));
}

#[test]
fn nor_until_the_successor_has_that_of_a_forgotten_one() {
    (0..8).for_each(|seconds| its_work_outlives_it(true, seconds));
}

#[test]
fn however_long_it_takes_to_read() {
    [false, true].into_iter().for_each(|is_forgotten| its_work_outlives_it(is_forgotten, 20));
}

/// The first machine has just restarted, and is slow to read. The others have keepers enough without it.
fn six_with_a_slow_reader(seconds_to_read: u64) -> Stage {
    let mut fleet = fleet(2, ENDLESS, 1 << 10);
    let job = submit(&mut fleet).unwrap();
    fleet.wait(30.0);
    fleet.cut_off(&[0]);
    fleet.wait(100.0);
    fleet.world.crash(0, Damage::None);
    fleet.world.network.heal();
    stall(&mut fleet, 0, job, seconds_to_read);
    fleet.world.boot(0);
    fleet
}

fn complaints_of_the_others(fleet: &Stage) -> Vec<NotReady> {
    (1..6).filter_map(|machine| fleet.world.peer(machine).unwrap().readiness().err()).collect()
}

#[test]
fn nor_until_they_have_that_of_a_job_that_still_runs() {
    let mut fleet = six_with_a_slow_reader(40);
    fleet.wait(5.0);
    for _ in 0..34 {
        fleet.wait(1.0);
        assert_ne!(complaints_of_the_others(&fleet), [], "they are ready before it has read its disk");
    }
    fleet.wait(20.0);
    assert_eq!(complaints_of_the_others(&fleet), []);
}

#[test]
fn a_read_that_hangs_is_the_trouble_of_its_own_machine_until_it_ends() {
    let mut fleet = six_with_a_slow_reader(200);
    fleet.wait(80.0);
    assert_eq!(complaints_of_the_others(&fleet), []);
    assert!(matches!(fleet.world.peer(0).unwrap().readiness(), Err(NotReady::Disk(_))));
    fleet.wait(140.0);
    assert_eq!(fleet.world.peer(0).unwrap().readiness(), Ok(()));
}

#[test]
fn two_keepers_of_three_are_not_ready_while_the_third_reads_its_disk() {
    let (mut fleet, job) = with_job(ENDLESS);
    fleet.cut_off(&[0]);
    fleet.wait(100.0);
    let began = fleet.world.now();
    come_back(&mut fleet, job, 20);
    assert!(
        fleet.world.now() - began >= Duration::from_secs(20),
        "they are ready before it has read its disk"
    );
}

#[test]
fn a_successor_that_stops_before_its_plan_is_read_shows_the_nodes_so_far() {
    let (mut fleet, job) = with_job(ENDLESS);
    let Reply::Job(before) = fleet.ask(1, Request::Cancel { job }) else { panic!() };
    fleet.wait(120.0);
    stall(&mut fleet, 2, job, 3);
    let job = resume(&mut fleet, job, None, 0.0);
    let Reply::Job(after) = fleet.ask(2, Request::Cancel { job }) else { panic!() };
    assert!(before.nodes > 0 && after.nodes >= before.nodes, "{} became {}", before.nodes, after.nodes);
}
