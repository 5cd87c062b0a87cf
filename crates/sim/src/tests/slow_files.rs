//! Tests of a job that finds a tree before its file is on the disk.

use super::old_disks::{flip_a_bit, status};
use super::stage::{Stage, job};
use crate::world::{Damage, Sighting};
use protocol::{JobId, Key, Reply, Request, Status};
use std::time::Duration;

impl Stage {
    fn stall(&mut self, key: Key, millis: u64) {
        self.world.machines[0].disk.stalled = Some((key, self.world.now() + Duration::from_millis(millis)));
    }

    fn crash_before_the_next_record(&mut self, job: JobId) {
        let record = self.world.machines[0].disk.get(Key::Job(job)).unwrap().clone();
        self.world.crash(0, Damage::None);
        self.world.machines[0].disk.set(Key::Job(job), Some(record));
    }

    fn until_synced(&mut self, wanted: Key) {
        let from = self.log.len();
        while !self.log[from..]
            .iter()
            .any(|(.., seen)| matches!(seen, Sighting::Synced(key) if *key == wanted))
        {
            self.step();
        }
    }
}

fn alone_with_a_slow_file() -> (Stage, JobId) {
    let mut fleet = Stage::new(1, 1, Duration::from_millis(10), vec![job(3, 0)]);
    let Reply::Ticket(ticket) = fleet.ask(0, Request::Ticket) else { panic!("no ticket") };
    fleet.stall(Key::File(fleet.spec(&ticket, 0).id()), 1300);
    let job = fleet.submit_with(ticket, 0, 0..1)[0];
    (fleet, job)
}

#[test]
fn a_write_that_is_under_way_takes_no_job_off_the_list() {
    let is_listed =
        |fleet: &mut Stage| matches!(fleet.ask(0, Request::List), Reply::List(jobs) if jobs.len() == 1);
    let (mut fleet, job) = alone_with_a_slow_file();
    fleet.until_synced(Key::Job(job));
    fleet.stall(Key::Job(job), 1400);
    fleet.until_synced(Key::File(job));
    assert!(is_listed(&mut fleet));
    fleet.until_synced(Key::Job(job));
    fleet.crash_before_the_next_record(job);
    flip_a_bit(&mut fleet, 0, Key::File(job));
    fleet.world.boot(0);
    fleet.wait(10.0);
    assert!(is_listed(&mut fleet));
}

#[test]
fn a_fleet_of_one_site_waits_for_no_second_after_a_restart() {
    let (mut fleet, job) = alone_with_a_slow_file();
    // So the first record that the disk takes has the tree.
    fleet.world.machines[0].disk.full_until = fleet.world.now() + Duration::from_millis(100);
    fleet.until_synced(Key::File(job));
    fleet.crash_before_the_next_record(job);
    fleet.world.boot(0);
    fleet.wait(10.0);
    assert_eq!(status(&mut fleet, 0, job), Some(Status::Optimal));
}
