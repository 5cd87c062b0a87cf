//! Copies of keepers' disks from before other machines took over from them.

use super::keepers::{Trial, fleet};
use super::old_disks::{black_out, mark_as_copy, roll_back, status};
use super::stage::{Stage, job};
use crate::world::Damage;
use protocol::{Reply, Request, Status};
use std::time::Duration;

#[test]
fn copies_of_all_the_keepers_wait_for_the_other_machines_that_they_have_known() {
    let stage = Stage::new(1, 8, Duration::from_millis(200), vec![job(1 << 20, 0)]);
    let Trial { mut fleet, job, .. } = Trial::begin(stage);
    let first = Vec::from_iter(fleet.world.keepers());
    let other = (0..8).find(|machine| !first.contains(machine)).unwrap();
    let backups = Vec::from_iter(first.iter().map(|&one| fleet.world.machines[one].disk.image().collect()));
    for &machine in &first {
        fleet.world.crash(machine, Damage::None);
        fleet.wait(20.0);
    }
    assert!(matches!(fleet.ask(other, Request::Cancel { job }), Reply::Job(_)));
    fleet.cut_off(&first);
    for (&machine, backup) in first.iter().zip(backups) {
        roll_back(&mut fleet, machine, job, backup);
        mark_as_copy(&mut fleet, machine);
        fleet.world.machines[machine].join.clone_from(&first);
        fleet.world.boot(machine);
    }
    assert!((0..10).all(|_| status(&mut fleet, first[0], job).is_none()), "the cancel was taken back");
    fleet.world.network.heal();
    fleet.wait(15.0);
    assert_eq!(status(&mut fleet, first[0], job), Some(Status::Cancelled));
}

#[test]
fn a_fleet_that_is_moved_again_and_again_waits_for_none_of_its_old_addresses() {
    for size in [1, 7] {
        let mut trial = Trial::begin(fleet(size));
        let all = trial.fleet.ranked.clone();
        for _ in 0..9 {
            let copy = |fleet: &mut Stage| {
                all.iter().for_each(|&machine| mark_as_copy(fleet, machine));
                fleet.world.relocate(&all, false);
            };
            black_out(&mut trial, copy, &[]);
            trial.is_soon_readable_everywhere();
            trial.fleet.wait(5.0);
        }
    }
}
