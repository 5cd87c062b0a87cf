//! A peer that has missed a machine's revocation keeps only what a quorum holds. The tests do the host's part.

use super::stage::{Stage, job};
use crate::world::Damage;
use protocol::{JobId, Key, Reply, Request, Status, inspect};
use search::flaws::{Flaw, plant};
use std::time::Duration;

const ENDLESS: u64 = 1 << 20;
/// They are in two sites, and the other seven are a quorum.
const MISLED: usize = 5;
const THIEF: usize = 8;

/// Returns a job that runs, one that is proved and one that is cancelled, once the two are cut off.
fn cut_off() -> (Stage, Vec<JobId>) {
    let subjects = [ENDLESS, 1, ENDLESS, ENDLESS].map(|nodes| job(nodes, 0)).into();
    let mut fleet = Stage::new(3, 3, Duration::from_millis(200), subjects);
    let jobs = fleet.submit(0, 0..3);
    fleet.wait(5.0);
    fleet.ask(0, Request::Cancel { job: jobs[2] });
    fleet.ask(THIEF, Request::Status { job: jobs[0], seen: None });
    fleet.wait(5.0);
    fleet.cut_off(&[MISLED, THIEF]);
    (fleet, jobs)
}

impl Stage {
    fn as_thief(&mut self, act: impl FnOnce(&mut Self)) {
        plant(Some(Flaw::ChangesUnasked));
        act(self);
        plant(None);
        self.wait(5.0);
    }

    fn submit_thiefs_job(&mut self) {
        self.as_thief(|fleet| _ = fleet.submit_with(fleet.ticket.clone().unwrap(), THIEF, 3..4));
    }

    fn stored_end(&self, job: JobId) -> Option<Status> {
        inspect::job_record(self.world.machines[MISLED].disk.get(Key::Job(job))?)?.end
    }

    fn keep_only_vouched(&mut self, machine: usize) {
        let Reply::Vouched(vouched) = self.ask(0, Request::Vouch) else { panic!("nobody vouches") };
        let disk = &mut self.world.machines[machine].disk;
        let records = Vec::from_iter(disk.image().filter(|(key, _)| key.is_read_at_boot()));
        for (key, record) in protocol::keep_only(&vouched, &records, |_| true).unwrap() {
            disk.set(key, record);
        }
    }

    fn rejoin(&mut self) {
        [MISLED, THIEF].into_iter().for_each(|machine| self.world.crash(machine, Damage::None));
        self.keep_only_vouched(MISLED);
        self.world.boot(MISLED);
        self.heal_for(20.0);
    }

    #[track_caller]
    fn assert_untouched(&mut self, jobs: &[JobId]) {
        for machine in [0, MISLED] {
            assert_eq!(
                self.listed(machine).expect("a quorum").len(),
                jobs.len(),
                "the thief's job is in the fleet"
            );
            let statuses = Vec::from_iter(jobs.iter().map(|&job| self.status_at(machine, job)));
            assert_eq!(statuses, [Status::Running, Status::Optimal, Status::Cancelled].map(Some));
        }
    }
}

#[test]
fn a_revoked_machine_submits_nothing_through_a_peer_that_is_cut_off_with_it() {
    let (mut fleet, jobs) = cut_off();
    fleet.submit_thiefs_job();
    fleet.as_thief(|fleet| {
        _ = fleet.ask(THIEF, Request::SetPriority { job: jobs[0], priority: -8, clock: 1 })
    });
    fleet.as_thief(|fleet| {
        _ = fleet.ask(THIEF, Request::Resume { job: jobs[2], time_limit: None, gap_ppm: None })
    });
    assert_eq!(fleet.world.peer(MISLED).unwrap().settings().count(), 5);
    fleet.rejoin();
    fleet.assert_untouched(&jobs);
    assert_eq!(fleet.world.peer(0).unwrap().census().running[0].options.priority, 0);
}

#[test]
fn nor_does_it_prove_a_job() {
    let (mut fleet, jobs) = cut_off();
    fleet.world.crash(THIEF, Damage::None);
    let (disk, key) = (&mut fleet.world.machines[THIEF].disk, Key::Job(jobs[0]));
    disk.set(key, inspect::ended(disk.get(key).unwrap(), Status::Optimal));
    fleet.world.boot(THIEF);
    fleet.wait(20.0);
    assert_eq!(fleet.stored_end(jobs[0]), Some(Status::Optimal));
    fleet.rejoin();
    fleet.assert_untouched(&jobs);
}

fn recovered() -> (Stage, Vec<JobId>) {
    let (mut fleet, jobs) = cut_off();
    fleet.wait(20.0);
    assert!(matches!(fleet.ask(THIEF, Request::Recover), Reply::Recovered { was_needed: true, .. }));
    (fleet, jobs)
}

#[test]
fn nor_does_it_delete_one_by_keepers_of_its_own() {
    let (mut fleet, jobs) = recovered();
    fleet.ask(THIEF, Request::Forget { job: jobs[1] });
    fleet.wait(5.0);
    assert_eq!(fleet.stored_end(jobs[1]), Some(Status::Forgotten));
    fleet.rejoin();
    fleet.assert_untouched(&jobs);
}

/// An operator may have recovered, and a planner been told that the job is safe. The thief can act both parts.
#[test]
fn a_job_that_was_acknowledged_after_a_recovery_stays() {
    for machine in [MISLED, THIEF] {
        let (mut fleet, _) = recovered();
        let job = fleet.submit(machine, 3..4)[0];
        fleet.wait(5.0);
        assert_eq!(fleet.status_at(MISLED, job), Some(Status::Running));
        fleet.rejoin();
        assert_eq!(fleet.status_at(0, job), Some(Status::Running));
    }
}

#[test]
fn a_job_that_the_thief_has_submitted_after_a_recovery_does_not() {
    let (mut fleet, jobs) = recovered();
    fleet.submit(THIEF, 3..4);
    fleet.wait(5.0);
    fleet.rejoin();
    known::fails("a-thief-passes-for-an-operator", "the thief's job", || fleet.assert_untouched(&jobs));
}

#[test]
fn half_of_the_keepers_can_vouch_and_then_make_a_quorum_with_the_late_peers() {
    let mut fleet = Stage::new(3, 2, Duration::from_millis(200), vec![job(ENDLESS, 0)]);
    let job = fleet.submit(0, 0..1)[0];
    fleet.wait(5.0);
    fleet.ask(0, Request::Status { job, seen: None });
    (3..6).for_each(|machine| fleet.world.crash(machine, Damage::None));
    fleet.wait(1.0);
    for machine in 4..6 {
        let (disk, key) = (&mut fleet.world.machines[machine].disk, Key::Job(job));
        disk.set(key, inspect::ended(disk.get(key).unwrap(), Status::Optimal));
        fleet.keep_only_vouched(machine);
    }
    (4..6).for_each(|machine| fleet.world.boot(machine));
    fleet.wait(10.0);
    assert_eq!(fleet.status_at(4, job), Some(Status::Running));
}
