//! Tests of what `recover` keeps.

use super::keepers::{Trial, fleet};
use super::old_disks::black_out;
use crate::world::Damage;
use protocol::{Reply, Request, Status};

#[test]
fn both_parts_keep_what_they_have_acknowledged_beside_each_other() {
    let Trial { mut fleet, job, .. } = Trial::begin(fleet(3));
    fleet.cut_off(&[0, 3]);
    fleet.wait(20.0);
    assert!(matches!(fleet.ask(0, Request::Recover), Reply::Recovered { was_needed: true, .. }));
    assert_eq!(fleet.status_after(1, Request::Cancel { job }), Some(Status::Cancelled));
    let new = fleet.submit(1, 1..2)[0];
    fleet.wait(5.0);
    assert_eq!(fleet.status_at(1, new), Some(Status::Running));
    let meanwhile = fleet.status_at(0, job);

    fleet.heal_for(15.0);
    for machine in 0..9 {
        let statuses = [job, new].map(|job| fleet.status_at(machine, job));
        assert_eq!(statuses, [Status::Cancelled, Status::Running].map(Some));
    }
    known::fails("recover-beside-a-living-part", "taken back", || {
        assert_ne!(meanwhile, Some(Status::Running), "the cancel was taken back until they met");
    });
}

/// One of the other two may be a snapshot, and the third holder have moved.
#[test]
fn three_machines_that_lose_their_power_and_a_disk_ask_for_a_recovery_which_loses_nothing() {
    let mut trial = Trial::begin(fleet(1));
    black_out(&mut trial, |fleet| fleet.world.crash(2, Damage::Wiped), &[]);
    trial.fleet.wait(15.0);
    let reply = trial.fleet.ask(0, Request::Status { job: trial.job, seen: None });
    assert!(format!("{reply:?}").contains("gridwise recover"), "{reply:?}");
    assert!(matches!(trial.fleet.ask(0, Request::Recover), Reply::Recovered { was_needed: true, .. }));
    trial.is_soon_readable_everywhere();
}
