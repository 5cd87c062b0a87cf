//! Tests that what was saved stays saved, when disks fail or the power goes at the worst moment (rule 11).

use super::stage::{Stage, job};
use crate::setup::options;
use crate::world::{Damage, Sighting};
use protocol::{JobId, JobOptions, Key, NotReady, Reply, Request, Status, Time};
use std::time::Duration;

const NODE: Duration = Duration::from_millis(100);

/// Three peers, 20 s into a search that takes them a minute.
fn searching() -> (Stage, JobId, u64) {
    let mut fleet = Stage::new(3, 1, NODE, vec![job(1801, 100)]);
    let job = fleet.submit(0, 0..1)[0];
    fleet.wait(14.0);
    let saved = fleet.nodes_at(0, job);
    fleet.wait(6.0);
    (fleet, job, saved)
}

impl Stage {
    pub fn nodes_at(&self, machine: usize, job: JobId) -> u64 {
        let ledgers = self.world.peer(machine).unwrap().ledgers(job);
        ledgers.map_or(0, |(_, ledgers)| ledgers[0].trie().nodes())
    }

    pub fn status_at(&mut self, machine: usize, job: JobId) -> Option<Status> {
        match self.ask(machine, Request::Status { job, seen: None }) {
            Reply::Job(view) => Some(view.status),
            _ => None,
        }
    }

    fn fill_disks_until(&mut self, until: Time) {
        self.world.machines.iter_mut().for_each(|machine| machine.disk.full_until = until);
    }

    fn fail_reads_for(&mut self, seconds: u64) {
        let until = self.world.now() + Duration::from_secs(seconds);
        self.world.machines.iter_mut().for_each(|machine| machine.disk.unreadable_until = until);
    }
}

#[test]
fn a_blackout_after_any_write_of_a_new_draft_costs_a_few_seconds() {
    for writes in 1..=7 {
        // Forty rounds of a second each.
        let mut fleet = Stage::new(1, 1, NODE, vec![job(1, 0).with_tiles(10, 40)]);
        let job = fleet.submit(0, 0..1)[0];
        fleet.wait(20.0);
        fleet.log.clear();
        let is_progress = |(.., seen): &&(_, _, Sighting)| {
            matches!(seen, Sighting::Synced(Key::Plan(_) | Key::NextPlan(_) | Key::Ledgers(_)))
        };
        while fleet.log.iter().filter(is_progress).count() < writes {
            fleet.step();
        }
        fleet.blackout();
        fleet.wait(36.0);
        assert_eq!(fleet.status_at(0, job), Some(Status::Optimal), "after {writes} writes");
    }
}

#[test]
fn a_plan_that_is_slow_to_read_is_waited_for() {
    let (mut fleet, job, saved) = searching();
    let until = fleet.world.now() + Duration::from_secs(20);
    fleet.world.machines.iter_mut().for_each(|machine| machine.disk.stalled = Some((Key::Plan(job), until)));
    fleet.blackout();
    fleet.wait(20.5);
    assert!(fleet.nodes_at(0, job) >= saved);
}

#[test]
fn progress_that_cannot_be_read_is_not_written_over() {
    let (mut fleet, job, saved) = searching();
    fleet.fail_reads_for(20);
    fleet.blackout();
    fleet.wait(19.0);
    assert!(matches!(fleet.world.peer(0).unwrap().readiness(), Err(NotReady::Disk(_))));
    fleet.wait(3.0);
    assert!(fleet.nodes_at(0, job) >= saved);
}

#[test]
fn progress_outlives_its_jobs_record() {
    let (mut fleet, job, saved) = searching();
    fleet.world.machines[0].disk.set(Key::Job(job), None);
    for machine in &mut fleet.world.machines[1..] {
        machine.disk.set(Key::Ledgers(job), None);
    }
    fleet.blackout();
    fleet.wait(12.0);
    assert!(fleet.nodes_at(1, job) >= saved);
}

#[test]
fn a_file_that_could_not_be_read_once_is_read_again() {
    let (mut fleet, job, _) = searching();
    fleet.wait(60.0);
    fleet.fail_reads_for(5);
    (0..3).for_each(|machine| _ = fleet.ask(machine, Request::File { job }));
    fleet.wait(2.0);
    assert!(matches!(fleet.ask(0, Request::File { job }), Reply::File(..)));
}

#[test]
fn a_search_that_ends_while_no_disk_takes_writes_keeps_its_progress() {
    let (mut fleet, job, saved) = searching();
    fleet.fill_disks_until(Time::MAX);
    fleet.wait(70.0);
    assert!(fleet.world.peer(0).unwrap().ledgers(job).is_none(), "it has ended");
    fleet.fill_disks_until(Time::ZERO);
    fleet.blackout();
    fleet.wait(0.5);
    assert!(fleet.nodes_at(0, job) >= saved);
}

#[test]
fn a_forget_that_no_disk_stores_deletes_nothing() {
    let (mut fleet, job, _) = searching();
    fleet.wait(60.0);
    fleet.fill_disks_until(Time::MAX);
    assert!(!matches!(fleet.ask(0, Request::Forget { job }), Reply::Job(_)));
    assert_eq!(fleet.have_stored(&fleet.ranked, Key::File(job)), 3);
}

#[test]
fn a_forgotten_jobs_progress_stays_until_its_successor_has_stored_it() {
    let (mut fleet, job, saved) = searching();
    fleet.ask(0, Request::Cancel { job });
    fleet.wait(3.0);
    let Reply::Job(resumed) = fleet.ask(0, Request::Resume { job, time_limit: None, gap_ppm: None }) else {
        panic!()
    };
    let never = Some((Key::Plan(resumed.job), fleet.world.now() + Duration::from_secs(1000)));
    fleet.world.machines.iter_mut().for_each(|machine| machine.disk.stalled = never);
    fleet.ask(0, Request::Forget { job });
    fleet.wait(20.0);
    fleet.world.machines.iter_mut().for_each(|machine| machine.disk.stalled = None);
    fleet.blackout();
    fleet.wait(0.5);
    assert!(fleet.nodes_at(0, resumed.job) >= saved);
    fleet.wait(20.0);
    assert_eq!(fleet.have_stored(&fleet.ranked, Key::Ledgers(job)), 0);
}

#[test]
fn a_blackout_does_not_start_a_time_limit_again() {
    let mut subject = job(1, 0);
    subject.slow_presolve(10_000, 10_000);
    let mut fleet = Stage::new(3, 1, NODE, vec![subject]);
    let Reply::Ticket(ticket) = fleet.ask(0, Request::Ticket) else { panic!("no ticket") };
    let options = JobOptions { time_limit: Some(Duration::from_secs(100)), ..options(0) };
    let file = fleet.world.library.subjects[0].file.clone();
    let Reply::Job(view) = fleet.ask(0, Request::Submit { ticket, options, file }) else { panic!("no job") };
    fleet.wait(80.0);
    assert_eq!(fleet.have_stored(&fleet.ranked, Key::Ledgers(view.job)), 0);
    fleet.blackout();
    fleet.wait(30.0);
    assert_eq!(fleet.status_at(0, view.job), Some(Status::TimeLimit));
    assert_eq!(fleet.have_stored(&fleet.ranked, Key::Age(view.job)), 0);
}

#[test]
fn a_job_outlives_all_peers_but_any_one() {
    known::fails("one-survivor-may-lack-a-new-job", "the survivor lacks it", || {
        let mut fleet = Stage::new(3, 1, NODE, vec![job(1801, 100)]);
        fleet.cut_off(&[2]);
        let job = fleet.submit(0, 0..1)[0];
        fleet.wait(3.0);
        assert_eq!(fleet.status_at(0, job), Some(Status::Running));
        (0..2).for_each(|machine| fleet.world.crash(machine, Damage::Wiped));
        fleet.world.network.heal();
        fleet.wait(10.0);
        assert!(fleet.have_stored(&[2], Key::File(job)) == 1, "the survivor lacks it");
    });
}
