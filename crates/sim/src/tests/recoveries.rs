//! Tests of what `recover` keeps.

use super::keepers::{Trial, fleet};
use super::old_disks::{black_out, roll_back, status};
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

pub fn asks_for_a_recovery_which_loses_nothing(trial: &mut Trial) {
    trial.fleet.wait(15.0);
    let reply = trial.fleet.ask(0, Request::Status { job: trial.job, seen: None });
    assert!(format!("{reply:?}").contains("gridwise recover"), "{reply:?}");
    assert!(matches!(trial.fleet.ask(0, Request::Recover), Reply::Recovered { was_needed: true, .. }));
    trial.is_soon_readable_everywhere();
}

/// One of the other two may be a snapshot, and the third holder have moved.
#[test]
fn three_machines_that_lose_their_power_and_a_disk_ask_for_a_recovery_which_loses_nothing() {
    let mut trial = Trial::begin(fleet(1));
    black_out(&mut trial, |fleet| fleet.world.crash(2, Damage::Wiped), &[]);
    asks_for_a_recovery_which_loses_nothing(&mut trial);
}

/// Nine machines, of which these stay away until they are no keepers, as in an upgrade that takes one at a time.
fn nine_without(away: &[usize]) -> Trial {
    let mut trial = Trial::begin(fleet(3));
    for &machine in away {
        trial.fleet.world.crash(machine, Damage::None);
        trial.fleet.wait(20.0);
    }
    assert_eq!(trial.fleet.world.keepers().len(), 9 - away.len());
    trial
}

/// All nine come back, and the first of them empty.
fn a_blackout_and_a_wipe_without(away: &[usize]) -> Trial {
    let mut trial = nine_without(away);
    black_out(&mut trial, |fleet| fleet.world.crash(0, Damage::Wiped), &[]);
    trial
}

#[test]
fn a_blackout_that_wipes_a_sites_only_keeper_needs_no_operator_if_the_other_sites_have_two() {
    for away in [&[1, 2][..], &[1, 2, 8], &[1, 2, 5, 8]] {
        a_blackout_and_a_wipe_without(away).is_soon_readable_everywhere();
    }
}

/// It leaves the first and the last site one keeper each, machines 0 and 6.
const FOUR: [usize; 4] = [1, 2, 7, 8];

#[test]
fn nor_if_one_of_them_has_only_one() {
    let mut trial = a_blackout_and_a_wipe_without(&FOUR);
    known::fails("a-blackout-and-a-wipe-need-an-operator", "not at machine", || {
        trial.is_soon_readable_everywhere()
    });
    asks_for_a_recovery_which_loses_nothing(&mut trial);
}

/// To the nine that meet, this is the scene above.
#[test]
fn two_sole_keepers_may_have_acknowledged_what_a_whole_site_has_missed() {
    let Trial { mut fleet, job, .. } = nine_without(&FOUR);
    fleet.cut_off(&[3, 4, 5]);
    let snapshot = fleet.world.machines[6].disk.image().collect();
    assert_eq!(fleet.status_after(0, Request::Cancel { job }), Some(Status::Cancelled));
    (0..9).for_each(|machine| fleet.world.crash(machine, Damage::None));
    roll_back(&mut fleet, 6, job, snapshot);
    let stranger = fleet.world.add_machine(0, 1, vec![3]);
    fleet.world.relocate(&[0, stranger], true);
    fleet.world.network.heal();
    fleet.cut_off(&[0]);
    (0..=stranger).for_each(|machine| fleet.world.boot(machine));
    assert!((0..10).all(|_| status(&mut fleet, 3, job).is_none()), "the cancel was taken back");
    fleet.heal_for(30.0);
    assert_eq!(status(&mut fleet, 3, job), Some(Status::Cancelled));
}
