//! Every byte on a disk belongs to a job that is listed, or is swept.

use super::deputies::LARGE;
use super::stage::{Stage, job};
use crate::world::Damage;
use protocol::{JobId, Key, Reply, Request, Status};
use std::time::Duration;

const FILE: usize = 4 << 20;

impl Stage {
    fn keys_of(&self, job: JobId) -> Vec<Key> {
        let keys = self.world.machines.iter().flat_map(|machine| machine.disk.image().map(|(key, _)| key));
        keys.filter(|key| key.job() == Some(job)).collect()
    }
}

/// Only the first site has room for the file.
fn with_refused_upload(nodes: u64) -> (Stage, JobId) {
    let subjects = vec![job(nodes, 0).with_ballast(FILE)];
    let mut fleet = Stage { needs: LARGE, ..Stage::new(3, 2, Duration::from_secs(1), subjects) };
    (2..6).for_each(|machine| fleet.world.machines[machine].disk.capacity = Some(FILE));
    let job = fleet.submit(0, 0..1)[0];
    fleet.wait(60.0);
    assert_eq!(fleet.have_stored(&[0, 1, 2, 3, 4, 5], Key::File(job)), 2);
    (fleet, job)
}

#[test]
fn an_upload_that_no_second_site_takes_is_swept_and_can_be_repeated() {
    for nodes in [1, 1 << 30] {
        let (mut fleet, job) = with_refused_upload(nodes);
        fleet.wait(900.0);
        assert_eq!(fleet.keys_of(job), []);
        fleet.world.machines.iter_mut().for_each(|machine| machine.disk.capacity = None);
        fleet.submit_with(fleet.ticket.clone().unwrap(), 0, 0..1);
        fleet.wait(20.0);
        assert!(fleet.status_at(4, job).is_some());
    }
}

#[test]
fn but_not_without_a_quorums_word() {
    let (mut fleet, job) = with_refused_upload(1);
    fleet.cut_off(&[0, 1]);
    fleet.wait(900.0);
    assert_eq!(fleet.have_stored(&[0, 1], Key::File(job)), 2);
}

fn with_lost_job() -> (Stage, JobId) {
    let mut fleet = Stage::new(3, 1, Duration::from_millis(1), vec![job(1, 0)]);
    let job = fleet.submit(0, 0..1)[0];
    fleet.wait(10.0);
    for machine in 0..3 {
        fleet.world.crash(machine, Damage::None);
        fleet.world.machines[machine].disk.set(Key::Job(job), Some(b"torn"[..].into()));
    }
    (0..3).for_each(|machine| fleet.world.boot(machine));
    fleet.wait(900.0);
    assert!(matches!(fleet.ask(0, Request::List), Reply::PartialList { .. }));
    assert_eq!(fleet.have_stored(&[0, 1, 2], Key::File(job)), 3);
    (fleet, job)
}

#[test]
fn a_lost_job_can_be_forgotten_and_an_unknown_one_cannot() {
    let (mut fleet, job) = with_lost_job();
    let unknown = fleet.ask(0, Request::Forget { job: protocol::Digest([7; 16]) });
    assert!(matches!(unknown, Reply::Unavailable(_)), "{unknown:?}");
    let reply = fleet.ask(0, Request::Forget { job });
    assert!(matches!(&reply, Reply::Job(view) if view.status == Status::Forgotten), "{reply:?}");
    fleet.wait(10.0);
    assert_eq!(fleet.keys_of(job), [Key::Job(job); 3]);
    assert!(matches!(fleet.ask(1, Request::List), Reply::List(jobs) if jobs.is_empty()));
}

#[test]
fn the_files_of_a_job_that_a_recovery_gives_up_are_swept() {
    let (mut fleet, job) = with_lost_job();
    assert!(matches!(fleet.ask(0, Request::Recover), Reply::Recovered { .. }));
    fleet.wait(500.0);
    assert_eq!(fleet.keys_of(job), []);
}

#[test]
fn a_successor_whose_file_was_only_in_memory_outlives_its_predecessor_and_a_blackout() {
    let mut fleet = Stage::new(3, 1, Duration::from_millis(200), vec![job(1 << 30, 10_000)]);
    let job = fleet.submit(0, 0..1)[0];
    fleet.wait(10.0);
    fleet.ask(0, Request::Cancel { job });
    fleet.wait(10.0);
    let successor = crate::setup::options(0).next_in_line(job).unwrap().id();
    fleet.world.machines.iter_mut().for_each(|machine| machine.disk.room = Some(5000));
    let resumed = fleet.ask(0, Request::Resume { job, time_limit: None, gap_ppm: None });
    assert!(!matches!(resumed, Reply::Job(_)), "{resumed:?}");
    assert!(matches!(fleet.ask(0, Request::Forget { job }), Reply::Job(_)));
    fleet.wait(5.0);
    (0..3).for_each(|machine| fleet.world.crash(machine, Damage::None));
    fleet.world.machines.iter_mut().for_each(|machine| machine.disk.room = None);
    (0..3).for_each(|machine| fleet.world.boot(machine));
    fleet.wait(20.0);
    assert_eq!(fleet.have_stored(&[0, 1, 2], Key::File(successor)), 3);
    assert_eq!(
        (fleet.status_at(1, successor), fleet.keys_of(job)),
        (Some(Status::Running), vec![Key::Job(job); 3])
    );
}

#[test]
fn a_keeper_with_no_room_for_an_acknowledged_file_is_replaced() {
    let subjects = vec![job(1, 0).with_ballast(FILE)];
    let mut fleet = Stage { needs: LARGE, ..Stage::new(3, 2, Duration::from_secs(1), subjects) };
    [2, 4].into_iter().for_each(|machine| fleet.world.machines[machine].disk.capacity = Some(FILE));
    fleet.submit(0, 0..1);
    fleet.wait(90.0);
    assert!(fleet.world.keepers().iter().all(|machine| ![2, 4].contains(machine)));
}

#[test]
fn a_refused_file_that_is_not_large_is_swept_too() {
    let mut fleet = Stage::new(3, 1, Duration::from_secs(1), vec![job(1, 100_000)]);
    (1..3).for_each(|machine| fleet.world.machines[machine].disk.room = Some(50_000));
    let job = fleet.submit(0, 0..1)[0];
    fleet.wait(900.0);
    known::fails("a-refused-small-file-is-never-swept", "it stays", || {
        assert_eq!(fleet.keys_of(job), [], "it stays")
    });
}
