//! Tests of how far a keeper's disk is believed after a restart.

use super::keepers::{Trial, fleet};
use super::recoveries::asks_for_a_recovery_which_loses_nothing;
use super::stage::{Stage, job};
use crate::world::Damage;
use protocol::{Bytes, JobId, Key, Reply, Request, Status};
use std::time::Duration;

pub fn status(fleet: &mut Stage, machine: usize, job: JobId) -> Option<Status> {
    match fleet.ask(machine, Request::Status { job, seen: None }) {
        Reply::Job(view) => Some(view.status),
        _ => None,
    }
}

pub fn flip_a_bit(fleet: &mut Stage, machine: usize, key: Key) {
    let disk = &mut fleet.world.machines[machine].disk;
    let mut record = disk.get(key).unwrap().to_vec();
    record[5] ^= 1;
    disk.set(key, Some(record.into()));
}

pub fn black_out(trial: &mut Trial, meanwhile: impl FnOnce(&mut Stage), dark: &[usize]) {
    assert!(trial.is_readable_at(0));
    let fleet = &mut trial.fleet;
    let all = 0..fleet.world.machines.len();
    all.clone().for_each(|machine| fleet.world.crash(machine, Damage::None));
    meanwhile(fleet);
    all.filter(|machine| !dark.contains(machine)).for_each(|machine| fleet.world.boot(machine));
}

#[test]
fn copies_take_over_though_one_has_moved_and_whenever_they_boot() {
    for phase in 0..10 {
        let mut trial = Trial::begin(Stage::new(2, 1, Duration::from_millis(200), vec![job(1 << 20, 0)]));
        let copy = |fleet: &mut Stage| {
            (0..2)
                .for_each(|machine| _ = fleet.world.machines[machine].disk.set(Key::Copied, Some([].into())));
            fleet.world.relocate(&[0], false);
        };
        black_out(&mut trial, copy, &[0]);
        trial.fleet.wait(3.0 + f64::from(phase) / 10.0);
        trial.fleet.world.boot(0);
        trial.is_soon_readable_everywhere();
    }
}

/// The first two sites acknowledge a cancel. The first then loses it by `harm`, and meets only the third.
fn a_cancel_is_not_taken_back(size: usize, harm: impl Fn(&mut Stage, usize, JobId, Vec<(Key, Bytes)>)) {
    let Trial { mut fleet, job, .. } = Trial::begin(fleet(size));
    let [a, b, c] = [0, 1, 2].map(|site| Vec::from_iter(site * size..(site + 1) * size));
    fleet.cut_off(&c);
    let backups = Vec::from_iter(a.iter().map(|&one| fleet.world.machines[one].disk.image().collect()));
    assert!(matches!(fleet.ask(0, Request::Cancel { job }), Reply::Job(_)));
    fleet.world.network.heal();
    fleet.cut_off(&b);
    for (machine, backup) in a.into_iter().zip(backups) {
        fleet.world.crash(machine, Damage::None);
        harm(&mut fleet, machine, job, backup);
        fleet.world.boot(machine);
    }
    for _ in 0..10 {
        assert_eq!([0, c[0]].map(|machine| status(&mut fleet, machine, job)), [None; 2]);
    }
    fleet.world.network.heal();
    fleet.wait(10.0);
    assert_eq!(status(&mut fleet, 0, job), Some(Status::Cancelled));
}

pub fn roll_back(fleet: &mut Stage, machine: usize, _: JobId, backup: Vec<(Key, Bytes)>) {
    fleet.world.crash(machine, Damage::Wiped);
    backup.into_iter().for_each(|(key, bytes)| _ = fleet.world.machines[machine].disk.set(key, Some(bytes)));
}

pub fn mark_as_copy(fleet: &mut Stage, machine: usize) {
    fleet.world.machines[machine].disk.set(Key::Copied, Some(Bytes::default()));
}

#[test]
fn one_snapshot_takes_no_answer_back() {
    a_cancel_is_not_taken_back(1, roll_back);
}

#[test]
fn a_site_that_was_restored_from_copies_takes_no_answer_back() {
    a_cancel_is_not_taken_back(3, |fleet, machine, job, backup| {
        roll_back(fleet, machine, job, backup);
        mark_as_copy(fleet, machine);
    });
}

#[test]
fn records_that_cannot_be_read_take_no_answer_back() {
    a_cancel_is_not_taken_back(3, |fleet, machine, job, _| {
        fleet.world.machines[machine].disk.set(Key::Job(job), Some(Bytes::default()));
    });
}

#[test]
fn nor_do_two_snapshots_if_the_holder_is_only_a_little_late() {
    let Trial { mut fleet, job, .. } = Trial::begin(fleet(3));
    let backups = [0, 1, 3, 4].map(|one| (one, fleet.world.machines[one].disk.image().collect()));
    fleet.cut_off(&[2, 6, 7, 8]);
    assert!(matches!(fleet.ask(0, Request::Cancel { job }), Reply::Job(_)));
    (0..9).for_each(|machine| fleet.world.crash(machine, Damage::None));
    backups.into_iter().for_each(|(machine, backup)| roll_back(&mut fleet, machine, job, backup));
    fleet.world.network.heal();
    (0..9).filter(|&machine| machine != 5).for_each(|machine| fleet.world.boot(machine));
    assert_eq!(status(&mut fleet, 0, job), None);
    fleet.world.boot(5);
    fleet.wait(10.0);
    assert_eq!(status(&mut fleet, 0, job), Some(Status::Cancelled));
}

#[test]
fn a_blackout_that_leaves_a_site_dark_needs_no_operator() {
    for size in [2, 3, 7] {
        let mut trial = Trial::begin(fleet(size));
        black_out(&mut trial, |_| {}, &Vec::from_iter(2 * size..3 * size));
        trial.is_soon_readable_everywhere();
    }
}

#[test]
fn a_fleet_whose_disks_were_all_copied_to_new_machines_needs_no_operator() {
    for size in [1, 3, 20] {
        let mut trial = Trial::begin(fleet(size));
        let all = trial.fleet.ranked.clone();
        let copy = |fleet: &mut Stage| {
            all.iter().for_each(|&machine| mark_as_copy(fleet, machine));
            fleet.world.relocate(&all, false);
        };
        black_out(&mut trial, copy, &[]);
        trial.is_soon_readable_everywhere();
        assert_eq!(trial.fleet.have_stored(&all, Key::Copied), 0);
    }
}

#[test]
fn a_damaged_record_on_each_disk_stops_no_job() {
    let subjects = (0..4).map(|_| job(1 << 20, 0)).collect();
    let mut trial = Trial::begin(Stage::new(3, 1, Duration::from_millis(200), subjects));
    let others = trial.fleet.submit(0, 1..4);
    trial.fleet.wait(4.0);
    let jobs = others.iter().map(|&job| Key::Job(job)).collect();
    for keys in [jobs, vec![Key::Keepers, Key::Keepers, Key::Identities]] {
        let damage = |fleet: &mut Stage| (0..3).for_each(|machine| flip_a_bit(fleet, machine, keys[machine]));
        black_out(&mut trial, damage, &[]);
        trial.is_soon_readable_everywhere();
        assert!(others.iter().all(|&job| status(&mut trial.fleet, 0, job) == Some(Status::Running)));
        trial.fleet.wait(4.0);
    }
}

#[test]
fn a_job_whose_record_most_disks_have_lost_stops_no_other() {
    for disks in [2, 3] {
        let subjects = (0..2).map(|_| job(1 << 20, 0)).collect();
        let mut trial = Trial::begin(Stage::new(3, 1, Duration::from_millis(200), subjects));
        let lost = trial.fleet.submit(0, 1..2)[0];
        trial.fleet.wait(4.0);
        trial.fleet.cut_off(&[2]);
        assert!(matches!(trial.fleet.ask(0, Request::Cancel { job: lost }), Reply::Job(_)));
        let damage = |fleet: &mut Stage| {
            (0..disks).for_each(|machine| flip_a_bit(fleet, machine, Key::Job(lost)));
            fleet.wait(1.0);
            fleet.world.network.heal();
        };
        black_out(&mut trial, damage, &[]);
        trial.is_soon_readable_everywhere();
        assert!((0..6).all(|turn| status(&mut trial.fleet, turn % 3, lost).is_none()));
        assert!(matches!(trial.fleet.ask(0, Request::Recover), Reply::Recovered { was_needed: true, .. }));
        assert_eq!(status(&mut trial.fleet, 0, lost), (disks == 2).then_some(Status::Running));
        assert!(matches!(trial.fleet.ask(0, Request::List), Reply::List(jobs) if jobs.len() == 4 - disks));
    }
}

#[test]
fn a_job_that_most_disks_had_lost_before_its_first_tree_is_shown_once_it_is_proved() {
    let mut fleet = Stage::new(3, 1, Duration::from_millis(200), vec![job(201, 0)]);
    let lost = fleet.submit(0, 0..1)[0];
    while fleet.have_stored(&[0, 1, 2], Key::File(lost)) < 3 {
        fleet.step();
    }
    (0..3).for_each(|machine| fleet.world.crash(machine, Damage::None));
    (0..2).for_each(|machine| flip_a_bit(&mut fleet, machine, Key::Job(lost)));
    (0..3).for_each(|machine| fleet.world.boot(machine));
    fleet.wait(60.0);
    for _ in 0..2 {
        assert!((0..3).all(|machine| status(&mut fleet, machine, lost) == Some(Status::Optimal)));
        assert!(matches!(fleet.ask(0, Request::Recover), Reply::Recovered { was_needed: false, .. }));
        fleet.blackout();
        fleet.wait(20.0);
    }
}

#[test]
fn a_job_whose_record_every_disk_has_lost_leaves_the_others_on_the_list() {
    let subjects = (0..2).map(|_| job(1 << 20, 0)).collect();
    let mut trial = Trial::begin(Stage::new(3, 1, Duration::from_millis(200), subjects));
    let torn = trial.fleet.submit(0, 1..2)[0];
    trial.fleet.wait(4.0);
    black_out(&mut trial, |fleet| (0..3).for_each(|machine| flip_a_bit(fleet, machine, Key::Job(torn))), &[]);
    // The loss is remembered, even by keepers that never had the job.
    for wiped in 0..3 {
        trial.is_soon_readable_everywhere();
        trial.fleet.wait(10.0);
        for machine in 0..3 {
            let reply = trial.fleet.ask(machine, Request::List);
            let Reply::PartialList { jobs, lost } = reply else { panic!("{reply:?}") };
            assert_eq!((jobs.len(), lost), (1, vec![torn]));
        }
        trial.fleet.world.crash(wiped, Damage::Wiped);
        trial.fleet.world.machines[wiped].join = vec![(wiped + 1) % 3];
        trial.fleet.world.boot(wiped);
    }
}

/// Machines 0 and 1 acknowledge a cancel. Then a new machine 3 joins, and 0 and 1 meet with `harm`.
fn a_holder_that_is_cut_off_is_waited_for(harm: impl Fn(&mut Stage, [Vec<(Key, Bytes)>; 2], JobId)) {
    let Trial { mut fleet, job, .. } = Trial::begin(fleet(1));
    fleet.cut_off(&[2]);
    let backups = [0, 1].map(|machine| fleet.world.machines[machine].disk.image().collect());
    assert!(matches!(fleet.ask(0, Request::Cancel { job }), Reply::Job(_)));
    fleet.world.add_machine(0, 1, vec![2]);
    fleet.world.network.heal();
    fleet.cut_off(&[0]);
    harm(&mut fleet, backups, job);
    [0, 1, 3].into_iter().for_each(|machine| fleet.world.boot(machine));
    assert!((0..10).all(|_| status(&mut fleet, 2, job).is_none()), "the cancel was taken back");
}

#[test]
fn a_clone_does_not_stand_for_a_holder_that_is_only_cut_off() {
    a_holder_that_is_cut_off_is_waited_for(|fleet, [backup, _], job| {
        roll_back(fleet, 3, job, backup);
        mark_as_copy(fleet, 3);
        fleet.world.crash(1, Damage::Wiped);
    });
}

#[test]
fn an_empty_machine_at_the_address_of_a_holder_that_has_moved_does_not_stand_for_it() {
    for is_copy in [false, true] {
        a_holder_that_is_cut_off_is_waited_for(|fleet, [_, backup], job| {
            fleet.world.crash(0, Damage::None);
            fleet.world.relocate(&[0, 3], true);
            roll_back(fleet, 1, job, backup);
            is_copy.then(|| mark_as_copy(fleet, 1));
        });
    }
}

#[test]
fn nor_does_its_backup_at_that_address() {
    a_holder_that_is_cut_off_is_waited_for(|fleet, backups, job| {
        fleet.world.crash(0, Damage::None);
        fleet.world.relocate(&[0, 3], true);
        for (machine, backup) in [3, 1].into_iter().zip(backups) {
            roll_back(fleet, machine, job, backup);
            mark_as_copy(fleet, machine);
        }
    });
}

#[test]
fn two_sites_that_are_restored_at_once_ask_for_a_recovery_which_loses_nothing() {
    let mut trial = Trial::begin(fleet(1));
    black_out(&mut trial, |fleet| (0..2).for_each(|machine| mark_as_copy(fleet, machine)), &[]);
    asks_for_a_recovery_which_loses_nothing(&mut trial);
}

#[test]
fn two_snapshots_take_no_answer_back() {
    known::fails("two-snapshots-take-an-answer-back", "Running", || a_cancel_is_not_taken_back(2, roll_back));
}

#[test]
fn an_identity_stays_given_up_if_the_power_goes_before_the_next_is_in_use() {
    let Trial { mut fleet, job, .. } = Trial::begin(fleet(1));
    let identity = |fleet: &Stage| fleet.world.peer(0).unwrap().identity();
    let (before, keepers) = (identity(&fleet), fleet.world.machines[0].disk.get(Key::Keepers).cloned());
    fleet.world.crash(0, Damage::None);
    flip_a_bit(&mut fleet, 0, Key::Job(job));
    fleet.world.boot(0);
    fleet.wait(3.0);
    fleet.world.crash(0, Damage::None);
    fleet.world.machines[0].disk.set(Key::Keepers, keepers);
    fleet.world.boot(0);
    assert_ne!(identity(&fleet), before);
}
