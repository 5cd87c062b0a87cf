//! Tests that a handover ends whatever there is to copy, and that no answer goes back for that.

use super::keepers::Trial;
use super::stage::{Stage, job};
use crate::setup::options;
use crate::world::Damage;
use protocol::{Event, Hazard, JobId, JobOptions, Key, Needs, NotReady, Reply, Request, Status};
use std::time::Duration;

/// Three peers with a small running job and two large ones, of which the second has ended. Six small peers have joined them.
fn with_small_peers() -> (Trial, Vec<JobId>) {
    let subjects = vec![job(1 << 20, 0), job(1 << 20, 1 << 20), job(1, 1 << 20), job(1, 1 << 20)];
    let mut trial = Trial::begin(Stage::new(3, 1, Duration::from_millis(200), subjects));
    let large = [1, 2].map(|subject| submit_large(&mut trial.fleet, subject)).to_vec();
    trial.fleet.wait(5.0);
    for site in [0, 1, 2].repeat(2) {
        let machine = trial.fleet.world.add_machine(site, 1, vec![0]);
        trial.fleet.world.machines[machine].memory = 2;
        trial.fleet.world.boot(machine);
    }
    trial.fleet.wait(10.0);
    (trial, large)
}

/// It needs more memory than a small peer has, and must be acknowledged.
fn submit_large(fleet: &mut Stage, subject: usize) -> JobId {
    let (ticket, file) = (fleet.ticket.clone().unwrap(), fleet.world.library.subjects[subject].file.clone());
    let options = JobOptions { needs: Needs { to_read: 3, to_work: 3 }, ..options(subject) };
    match fleet.ask(0, Request::Submit { ticket, options, file }) {
        Reply::Job(view) => view.job,
        other => panic!("{other:?}"),
    }
}

fn status(fleet: &mut Stage, machine: usize, job: JobId) -> Option<Status> {
    match fleet.ask(machine, Request::Status { job, seen: None }) {
        Reply::Job(view) => Some(view.status),
        _ => None,
    }
}

#[test]
fn keepers_that_are_too_small_for_a_file_take_over_and_vote() {
    let (mut trial, large) = with_small_peers();
    assert_eq!(trial.fleet.world.keepers().len(), 9);
    (0..9).for_each(|machine| assert_eq!(trial.fleet.world.peer(machine).unwrap().readiness(), Ok(())));
    submit_large(&mut trial.fleet, 3);
    trial.lose(&[0]);
    assert_eq!(status(&mut trial.fleet, 1, large[0]), Some(Status::Running));
    assert_eq!(status(&mut trial.fleet, 8, large[1]), Some(Status::Optimal));
    // One site with the file is too few to show anything new of it, and that holds up no other job.
    let cost = |fleet: &mut Stage| match fleet.ask(2, Request::Status { job: large[0], seen: None }) {
        Reply::Job(view) if view.status == Status::Running => view.best.unwrap().cost,
        other => panic!("{other:?}"),
    };
    let acknowledged = cost(&mut trial.fleet);
    trial.lose(&[1]);
    assert_eq!(cost(&mut trial.fleet), acknowledged);
    assert!(!matches!(trial.fleet.ask(2, Request::Cancel { job: large[0] }), Reply::Job(_)));
    assert_eq!(status(&mut trial.fleet, 2, large[0]), None);
    trial.is_soon_readable_everywhere();
}

#[test]
fn small_peers_count_as_no_copies_of_a_large_file_even_after_a_restart() {
    let (Trial { mut fleet, .. }, mut large) = with_small_peers();
    large.sort();
    fleet.blackout();
    fleet.wait(20.0);
    assert_eq!(fleet.world.peer(8).unwrap().keepers().unwrap().margin, Some(2));
    let Reply::Inventory(inventory) = fleet.ask(8, Request::Inventory(Vec::new())) else {
        panic!("no inventory")
    };
    let hazards = |count: usize| {
        inventory.hazards(|one| fleet.world.machines[..count].iter().any(|it| it.id == one.peer), None)
    };
    assert_eq!(hazards(1), []);
    assert_eq!(hazards(2), [Hazard::OneSiteLeft(large.clone())]);
    let of_files = hazards(3).into_iter().filter(|it| !matches!(it, Hazard::LastSearches(_)));
    assert_eq!(Vec::from_iter(of_files), [Hazard::LastCopies(large)]);
}

/// A running job, and a cancelled one that site c has missed. Site a is wiped, and neither it nor c can copy the
/// cancelled job. Site b is then cut off.
fn with_a_job_left_behind() -> (Trial, JobId) {
    let subjects = vec![job(1 << 20, 0), job(1 << 20, 0)];
    let mut trial = Trial::begin(Stage::new(3, 3, Duration::from_millis(200), subjects));
    let fleet = &mut trial.fleet;
    let cancelled = fleet.submit(0, 1..2)[0];
    fleet.wait(2.0);
    let stall = |fleet: &mut Stage, machine: usize| {
        let until = fleet.world.now() + Duration::from_secs(50);
        fleet.world.machines[machine].disk.stalled = Some((Key::Job(cancelled), until));
    };
    (6..9).for_each(|machine| stall(fleet, machine));
    assert!(matches!(fleet.ask(0, Request::Cancel { job: cancelled }), Reply::Job(_)));
    for machine in 0..3 {
        fleet.world.crash(machine, Damage::Wiped);
        stall(fleet, machine);
        fleet.world.boot(machine);
    }
    fleet.wait(6.0);
    fleet.cut_off(&[3, 4, 5]);
    (trial, cancelled)
}

#[test]
fn a_job_that_is_not_yet_copied_holds_up_no_other() {
    let (mut trial, _) = with_a_job_left_behind();
    assert!(trial.is_readable_at(0) && trial.is_readable_at(8));
    assert!(matches!(
        trial.fleet.world.peer(8).unwrap().readiness(),
        Err(NotReady::Keepers(_) | NotReady::Saving(_))
    ));
}

/// All that heard of the cancellation and did not store it forget it in a blackout.
fn lose_unsynced(trial: &mut Trial, job: JobId) {
    let machines = [0, 1, 2, 6, 7, 8];
    for machine in machines {
        let record = trial.fleet.world.machines[machine].disk.get(Key::Job(job)).cloned();
        trial.fleet.world.crash(machine, Damage::None);
        let disk = &mut trial.fleet.world.machines[machine].disk;
        disk.stalled = None;
        disk.set(Key::Job(job), record);
    }
    machines.into_iter().for_each(|machine| trial.fleet.world.boot(machine));
    trial.fleet.wait(15.0);
    assert!(trial.is_readable_at(0));
}

#[test]
fn a_job_of_which_only_the_mark_was_handed_over_is_refused_until_a_holder_returns() {
    let (mut trial, cancelled) = with_a_job_left_behind();
    lose_unsynced(&mut trial, cancelled);
    let reply = trial.fleet.ask(6, Request::Status { job: cancelled, seen: None });
    assert!(matches!(&reply, Reply::Withheld(_, why) if why.contains("caught up")), "{reply:?}");
    trial.fleet.world.network.heal();
    trial.fleet.wait(5.0);
    assert_eq!(status(&mut trial.fleet, 6, cancelled), Some(Status::Cancelled));
}

/// A large file is crossing from site a when `meanwhile` happens. Then that site is wiped.
fn a_broken_upload_is_on_no_list(per_site: usize, meanwhile: impl Fn(&mut Stage)) {
    let subjects = vec![job(1 << 20, 0), job(1 << 20, 4 << 20)];
    let Trial { mut fleet, job, .. } =
        Trial::begin(Stage::new(3, per_site, Duration::from_millis(200), subjects));
    fleet.world.network.shape.mbit = 2.try_into().unwrap();
    let broken = fleet.submit(0, 1..2)[0];
    fleet.wait(1.0);
    meanwhile(&mut fleet);
    fleet.wait(6.0);
    assert_eq!(fleet.have_stored(&Vec::from_iter(0..3 * per_site), Key::File(broken)), per_site);
    (0..per_site).for_each(|machine| fleet.world.crash(machine, Damage::Wiped));
    (0..per_site).for_each(|machine| fleet.world.boot(machine));
    fleet.wait(36.0);
    assert_eq!(fleet.listed(per_site), Some(vec![job]));
    assert!(matches!(fleet.ask(per_site, Request::Recover), Reply::Recovered { was_needed: false, .. }));
}

#[test]
fn an_upload_that_breaks_off_after_a_change_of_keepers_is_on_no_list() {
    for per_site in [1, 3] {
        for damage in [Damage::None, Damage::Wiped] {
            a_broken_upload_is_on_no_list(per_site, |fleet| {
                (per_site..2 * per_site).for_each(|machine| fleet.world.crash(machine, damage));
                (per_site..2 * per_site).for_each(|machine| fleet.world.boot(machine));
            });
        }
        a_broken_upload_is_on_no_list(per_site, Stage::blackout);
    }
}

#[test]
fn keepers_that_are_too_small_for_a_file_list_no_upload_that_broke_off() {
    let (mut trial, _) = with_small_peers();
    let fleet = &mut trial.fleet;
    let before = fleet.listed(1).unwrap().len();
    fleet.world.network.shape.mbit = 1.try_into().unwrap();
    let (ticket, file) = (fleet.ticket.clone().unwrap(), fleet.world.library.subjects[3].file.clone());
    let options = JobOptions { needs: Needs { to_read: 3, to_work: 3 }, ..options(3) };
    fleet.world.tell(0, Event::Request(0, Request::Submit { ticket, options, file }));
    fleet.wait(2.0);
    fleet.world.crash(0, Damage::Wiped);
    fleet.wait(30.0);
    assert_eq!(fleet.listed(1).map(|jobs| jobs.len()), Some(before));
}

#[test]
fn a_job_of_which_only_the_floor_is_left_is_named_apart_until_a_holder_returns() {
    let (mut trial, cancelled) = with_a_job_left_behind();
    let machines = [0, 1, 2, 6, 7, 8];
    for machine in machines {
        trial.fleet.world.crash(machine, Damage::None);
        let disk = &mut trial.fleet.world.machines[machine].disk;
        disk.stalled = None;
        disk.set(Key::Job(cancelled), None);
    }
    // A poll that is still on its way would bring the job back.
    trial.fleet.wait(0.1);
    machines.into_iter().for_each(|machine| trial.fleet.world.boot(machine));
    trial.fleet.wait(20.0);
    let reply = trial.fleet.ask(6, Request::List);
    assert!(
        matches!(&reply, Reply::PartialList { jobs, lost } if jobs.len() == 1 && *lost == [cancelled]),
        "{reply:?}"
    );
    trial.fleet.heal_for(10.0);
    assert_eq!(trial.fleet.listed(6).map(|jobs| jobs.len()), Some(2));
}

#[test]
fn an_operator_can_give_up_on_a_verdict_that_was_lost_before_it_was_copied() {
    let (mut trial, cancelled) = with_a_job_left_behind();
    trial.lose(&[3, 4, 5]);
    lose_unsynced(&mut trial, cancelled);
    for is_needed in [true, false] {
        let reply = trial.fleet.ask(6, Request::Recover);
        assert!(matches!(reply, Reply::Recovered { was_needed, .. } if was_needed == is_needed), "{reply:?}");
        assert_eq!(status(&mut trial.fleet, 6, cancelled), Some(Status::Running));
    }
}
