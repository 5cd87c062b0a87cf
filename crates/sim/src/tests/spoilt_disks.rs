//! Tests that a disk which has lost something does not vouch for it while those that know better are away.

use super::keepers::{Trial, fleet};
use super::old_disks::{black_out, flip_a_bit, mark_as_copy, roll_back, status};
use super::stage::{Stage, job};
use crate::dice::Dice;
use crate::world::Damage;
use protocol::{JobId, Key, Reply, Request, Status};
use std::time::Duration;

fn with_a_proved_job() -> (Trial, JobId) {
    let subjects = vec![job(1 << 20, 0), job(3, 0)];
    let mut trial = Trial::begin(Stage::new(3, 2, Duration::from_millis(200), subjects));
    let proved = trial.fleet.submit(0, 1..2)[0];
    trial.fleet.wait(10.0);
    assert_eq!(status(&mut trial.fleet, 4, proved), Some(Status::Optimal));
    (trial, proved)
}

/// The host reports a job's record that is deleted as a torn one, and any that is rolled back as a copy.
#[test]
fn no_harm_to_any_record_of_a_site_takes_back_what_the_dark_site_holds() {
    let kinds: [fn(JobId, JobId) -> Key; 7] = [
        |cancelled, _| Key::Job(cancelled),
        |_, forgotten| Key::Job(forgotten),
        |cancelled, _| Key::File(cancelled),
        |_, _| Key::Keepers,
        |_, _| Key::Identities,
        |_, _| Key::Roster,
        |_, _| Key::Filled,
    ];
    let mut dice = Dice::new(1);
    for (kind, harm) in
        kinds.iter().flat_map(|kind| ["torn", "emptied", "deleted", "old"].map(|it| (kind, it)))
    {
        let (Trial { mut fleet, job: cancelled, .. }, forgotten) = with_a_proved_job();
        let key = kind(cancelled, forgotten);
        let backups = [0, 1].map(|machine| fleet.world.machines[machine].disk.get(key).cloned());
        (4..6).for_each(|machine| fleet.world.crash(machine, Damage::None));
        for change in [Request::Cancel { job: cancelled }, Request::Forget { job: forgotten }] {
            assert!(matches!(fleet.ask(0, change), Reply::Job(_)));
        }
        (0..4).for_each(|machine| fleet.world.crash(machine, Damage::None));
        for (machine, backup) in backups.into_iter().enumerate() {
            let record = fleet.world.machines[machine].disk.get(key).unwrap();
            let left = match harm {
                "old" => backup,
                "emptied" => Some([].into()),
                "deleted" if !matches!(key, Key::Job(_)) => None,
                _ => Some(record[..dice.below(record.len())].into()),
            };
            fleet.world.machines[machine].disk.set(key, left);
            (harm == "old").then(|| mark_as_copy(&mut fleet, machine));
        }
        for (booting, may_refuse) in [(&[0, 1, 4, 5][..], true), (&[2, 3], false)] {
            booting.iter().for_each(|&machine| fleet.world.boot(machine));
            fleet.wait(12.0);
            for (job, due) in [(cancelled, Status::Cancelled), (forgotten, Status::Forgotten)] {
                for shown in [0, 4].map(|machine| status(&mut fleet, machine, job)) {
                    assert!(shown.map_or(may_refuse, |shown| shown == due), "{key} was {harm}: {shown:?}");
                }
            }
        }
    }
}

#[test]
fn one_torn_record_of_a_proved_job_stops_no_fleet_that_a_blackout_has_left_without_a_site() {
    let (mut trial, proved) = with_a_proved_job();
    black_out(&mut trial, |fleet| flip_a_bit(fleet, 0, Key::Job(proved)), &[4, 5]);
    trial.is_soon_readable_everywhere();
}

#[test]
fn a_backup_from_when_it_was_the_only_keeper_waits_for_its_seeds_or_an_operator() {
    for is_healed in [true, false] {
        let alone = Stage::new(1, 1, Duration::from_millis(200), vec![job(1 << 20, 0)]);
        let Trial { mut fleet, job, .. } = Trial::begin(alone);
        let backup = fleet.world.machines[0].disk.image().collect();
        for _ in 0..2 {
            let machine = fleet.world.add_machine(0, 1, vec![0]);
            fleet.world.boot(machine);
        }
        fleet.wait(10.0);
        assert!(matches!(fleet.ask(0, Request::Cancel { job }), Reply::Job(_)));
        roll_back(&mut fleet, 0, job, backup);
        mark_as_copy(&mut fleet, 0);
        fleet.world.machines[0].join = vec![0, 1];
        fleet.cut_off(&[0]);
        fleet.world.boot(0);
        assert!((0..10).all(|_| status(&mut fleet, 0, job).is_none()), "the cancel was taken back");
        if is_healed {
            fleet.world.network.heal();
        } else {
            assert!(matches!(fleet.ask(0, Request::Recover), Reply::Recovered { was_needed: true, .. }));
        }
        fleet.wait(10.0);
        assert_eq!(
            status(&mut fleet, 0, job),
            Some(if is_healed { Status::Cancelled } else { Status::Running })
        );
    }
}

#[test]
fn a_lost_job_is_still_named_after_the_records_that_have_its_floors_are_torn_too() {
    known::fails("a-blackout-and-a-wipe-need-an-operator", "not at machine", || {
        a_lost_job_stays_named(|trial| black_out(trial, |fleet| fleet.world.crash(2, Damage::Wiped), &[]));
    });
}

#[test]
fn it_is_if_the_machines_beside_the_wiped_one_stay_up() {
    a_lost_job_stays_named(|Trial { fleet, .. }| {
        (0..2).for_each(|machine| fleet.world.kill(machine));
        fleet.world.crash(2, Damage::Wiped);
        (0..3).for_each(|machine| fleet.world.boot(machine));
    });
}

fn a_lost_job_stays_named(wipe_one: fn(&mut Trial)) {
    let mut trial = Trial::begin(fleet(1));
    let torn = trial.fleet.submit(0, 1..2)[0];
    trial.fleet.wait(4.0);
    let tear = |trial: &mut Trial, disks, key| {
        black_out(trial, |fleet| (0..disks).for_each(|machine| flip_a_bit(fleet, machine, key)), &[]);
    };
    let blows: [&dyn Fn(&mut Trial); 3] =
        [&|trial| tear(trial, 3, Key::Job(torn)), &wipe_one, &|trial| tear(trial, 2, Key::Keepers)];
    for blow in blows {
        blow(&mut trial);
        trial.is_soon_readable_everywhere();
        trial.fleet.wait(10.0);
        let reply = trial.fleet.ask(0, Request::List);
        assert!(matches!(&reply, Reply::PartialList { lost, .. } if *lost == [torn]), "{reply:?}");
    }
}
