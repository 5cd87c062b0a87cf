//! A copy counts only while a disk holds it: for answers, for lists and for inventories.

use super::stage::{Stage, job};
use crate::setup::options;
use crate::workload::Subject;
use crate::world::Damage;
use protocol::{
    BlobId, Bytes, Hazard, Inventory, JobId, JobOptions, Key, Needs, Reply, Request, Spec, Status,
};
use search::synthetic::Synthetic;
use std::ops::Range;
use std::time::Duration;

const FILE_BYTES: usize = 1 << 20;
pub const ENDLESS: u64 = 1 << 20;

/// Machines are numbered by site. It has a ticket, and no job yet.
pub fn fleet(per_site: usize, nodes: u64, file_bytes: usize) -> Stage {
    fleet_for(per_site, job(nodes, file_bytes))
}

fn fleet_for(per_site: usize, subject: Subject) -> Stage {
    let mut fleet = Stage::new(3, per_site, Duration::from_millis(200), vec![subject]);
    (0..3 * per_site).for_each(|machine| fleet.world.machines[machine].join.clone_from(&fleet.ranked));
    fleet.submit(0, 0..0);
    fleet.wait(5.0);
    fleet
}

/// One peer in each site, which all hold the job.
pub fn with_job(nodes: u64) -> (Stage, JobId) {
    let mut fleet = fleet(1, nodes, FILE_BYTES);
    let job = submit(&mut fleet).unwrap();
    fleet.wait(30.0);
    (fleet, job)
}

/// It needs more memory than a [shrunk](shrink) peer has.
fn large() -> JobOptions {
    JobOptions { needs: Needs { to_read: 3, to_work: 3 }, ..options(0) }
}

/// Each call repeats the first.
pub fn submit(fleet: &mut Stage) -> Option<JobId> {
    submit_at(fleet, 0)
}

pub fn submit_at(fleet: &mut Stage, machine: usize) -> Option<JobId> {
    let (ticket, file) = (fleet.ticket.clone().unwrap(), fleet.world.library.subjects[0].file.clone());
    match fleet.ask(machine, Request::Submit { ticket, options: large(), file }) {
        Reply::Job(view) => Some(view.job),
        _ => None,
    }
}

pub fn restart(fleet: &mut Stage, machines: Range<usize>, damage: Damage) {
    for machine in machines {
        fleet.world.crash(machine, damage);
        fleet.world.boot(machine);
        fleet.wait(20.0);
    }
}

pub fn shrink(fleet: &mut Stage, machines: Range<usize>) {
    machines.clone().for_each(|machine| fleet.world.machines[machine].memory = 2);
    restart(fleet, machines, Damage::None);
}

/// Or else only for records.
pub fn set_room(fleet: &mut Stage, machines: Range<usize>, takes_files: bool) {
    machines.for_each(|machine| fleet.world.machines[machine].disk.room = (!takes_files).then_some(1 << 16));
}

fn inventory(fleet: &mut Stage, going: Range<usize>) -> Inventory {
    let guests = going.map(|machine| fleet.world.machines[machine].id).collect();
    match fleet.ask(0, Request::Inventory(guests)) {
        Reply::Inventory(inventory) => *inventory,
        other => panic!("{other:?}"),
    }
}

fn hazards(fleet: &mut Stage, going: Range<usize>) -> Vec<Hazard> {
    let peers = Vec::from_iter(going.clone().map(|machine| fleet.world.machines[machine].id));
    inventory(fleet, going).hazards(|one| peers.contains(&one.peer), None)
}

#[test]
fn a_repeated_submission_waits_for_two_sites_to_hold_its_file_and_a_read_does_not() {
    let (mut fleet, job) = with_job(1);
    set_room(&mut fleet, 1..3, false);
    restart(&mut fleet, 1..3, Damage::Wiped);
    assert_eq!((submit(&mut fleet), fleet.status_at(0, job)), (None, Some(Status::Optimal)));
    set_room(&mut fleet, 1..2, true);
    assert_eq!(submit(&mut fleet), Some(job));
}

#[test]
fn nor_does_it_count_files_that_were_deleted_under_their_peers() {
    let (mut fleet, job) = with_job(1);
    (1..3).for_each(|machine| _ = fleet.world.machines[machine].disk.set(Key::File(job), None));
    assert!((0..5).any(|_| submit(&mut fleet).is_some()));
    assert!(fleet.have_stored(&[0, 1, 2], Key::File(job)) >= 2);
}

#[test]
fn nothing_new_is_shown_while_one_site_holds_the_file() {
    let (mut fleet, job) = with_job(ENDLESS);
    set_room(&mut fleet, 1..3, false);
    restart(&mut fleet, 1..3, Damage::Wiped);
    let reply = fleet.ask(0, Request::Cancel { job });
    assert!(matches!(&reply, Reply::Unavailable(why) if why.contains("two sites")), "{reply:?}");
    set_room(&mut fleet, 2..3, true);
    assert_eq!(fleet.status_at(1, job), Some(Status::Cancelled));
}

#[test]
fn an_end_that_was_shown_waits_for_no_file_even_after_a_blackout() {
    let (mut fleet, job) = with_job(ENDLESS);
    assert!(matches!(fleet.ask(2, Request::Cancel { job }), Reply::Job(_)));
    fleet.wait(5.0);
    set_room(&mut fleet, 1..3, false);
    restart(&mut fleet, 1..3, Damage::Wiped);
    fleet.blackout();
    fleet.wait(15.0);
    (0..3).for_each(|machine| assert_eq!(fleet.status_at(machine, job), Some(Status::Cancelled)));
}

#[test]
fn a_job_is_not_listed_while_its_file_is_in_memory_or_on_one_disk() {
    for (per_site, full) in [(1, 0..3), (1, 1..3), (3, 3..9)] {
        let mut fleet = fleet(per_site, 1, FILE_BYTES);
        (0..3).for_each(|site| shrink(&mut fleet, site * per_site + 1..(site + 1) * per_site));
        set_room(&mut fleet, full.clone(), false);
        assert_eq!(submit(&mut fleet), None);
        assert_eq!(fleet.listed(0), Some(Vec::new()), "{full:?}");
        set_room(&mut fleet, full, true);
        fleet.wait(10.0);
        assert_eq!(fleet.listed(0).map(|jobs| jobs.len()), Some(1));
    }
}

#[test]
fn an_inventory_looks_at_the_disks_and_has_them_mended() {
    let kinds = [(1, Key::File as fn(_) -> _), (ENDLESS, Key::File), (ENDLESS, Key::Ledgers), (1, Key::Job)];
    for ((nodes, key), left) in kinds.into_iter().flat_map(|it| [(it, None), (it, Some(Bytes::default()))]) {
        let (mut fleet, job) = with_job(nodes);
        let key = key(job);
        assert_eq!(hazards(&mut fleet, 0..1), []);
        (1..3).for_each(|machine| _ = fleet.world.machines[machine].disk.set(key, left.clone()));
        let may_wipe = |_| {
            fleet.wait(0.01);
            hazards(&mut fleet, 0..1).is_empty()
        };
        assert!((0..200).any(may_wipe), "{key}");
        let copies = fleet.world.machines[1..].iter().filter_map(|machine| machine.disk.get(key));
        let needed = if matches!(key, Key::Ledgers(_)) { 1 } else { 2 };
        assert!(copies.filter(|bytes| !bytes.is_empty()).count() >= needed, "{key}");
    }
}

#[test]
fn a_hung_disk_is_no_copy_for_what_stays_and_is_one_for_what_goes() {
    let mut fleet = fleet(2, 1, FILE_BYTES);
    [1, 3, 5].into_iter().for_each(|machine| shrink(&mut fleet, machine..machine + 1));
    let job = submit(&mut fleet).unwrap();
    fleet.wait(30.0);
    [2, 4].into_iter().for_each(|machine| fleet.world.machines[machine].disk.is_hung = true);
    fleet.wait(40.0);
    for _ in 0..10 {
        assert!(hazards(&mut fleet, 0..1).contains(&Hazard::LastCopies(vec![job])));
        assert!(hazards(&mut fleet, 2..3).contains(&Hazard::OneSiteLeft(vec![job])));
        assert_eq!(inventory(&mut fleet, 0..0).in_one_site(), [job]);
    }
}

#[test]
fn a_search_that_only_one_site_can_work_on_is_kept_by_another_before_that_may_go() {
    let mut fleet = fleet(2, ENDLESS, 0);
    shrink(&mut fleet, 2..6);
    let job = submit(&mut fleet).unwrap();
    fleet.wait(30.0);
    let nodes = fleet.nodes_at(0, job);
    fleet.wait(20.0);
    assert!(nodes > 100 && hazards(&mut fleet, 0..2).is_empty());
    assert_eq!(fleet.have_stored(&[2, 3, 4, 5], Key::Ledgers(job)), 4);

    for disk in fleet.world.machines[2..].iter_mut().map(|machine| &mut machine.disk) {
        disk.set(Key::Plan(job), None);
        disk.delay = Duration::from_millis(500);
    }
    assert!(hazards(&mut fleet, 0..2).contains(&Hazard::LastSearches(vec![job])));
    fleet.wait(30.0);
    assert_eq!(hazards(&mut fleet, 0..2), []);
    (0..2).for_each(|machine| fleet.world.crash(machine, Damage::Wiped));
    (0..2).for_each(|machine| fleet.world.boot(machine));
    fleet.wait(10.0);
    assert!(fleet.nodes_at(0, job) >= nodes);
}

#[test]
fn an_inventory_hears_the_leaves_that_it_is_about() {
    let mut fleet = fleet(7, 1, 0);
    submit(&mut fleet).unwrap();
    fleet.wait(10.0);
    let inventory = inventory(&mut fleet, 14..21);
    assert_eq!(inventory.heard().iter().filter(|one| one.peer.site == 2).count(), 7);
}

/// Only the first site holds the file.
fn with_last_copy(nodes: u64) -> (Stage, JobId) {
    let (mut fleet, job) = with_job(nodes);
    set_room(&mut fleet, 1..3, false);
    restart(&mut fleet, 1..3, Damage::Wiped);
    (fleet, job)
}

#[test]
fn a_file_that_its_peer_has_become_too_small_for_is_a_copy_for_what_goes() {
    for nodes in [1, ENDLESS] {
        let (mut fleet, job) = with_last_copy(nodes);
        shrink(&mut fleet, 0..1);
        assert!(hazards(&mut fleet, 0..1).contains(&Hazard::LastCopies(vec![job])));
        assert_eq!(inventory(&mut fleet, 0..0).nowhere(), []);
        fleet.world.machines[0].disk.set(Key::File(job), None);
        assert_eq!(inventory(&mut fleet, 0..0).nowhere(), [job]);
    }
}

#[test]
fn so_is_one_that_cannot_be_read_just_now() {
    let (mut fleet, job) = with_last_copy(1);
    fleet.world.machines[0].disk.unreadable_until = fleet.world.now() + Duration::from_secs(60);
    for _ in 0..5 {
        assert!(hazards(&mut fleet, 0..1).contains(&Hazard::LastCopies(vec![job])));
    }
}

#[test]
fn inventories_that_are_over_hold_up_no_other() {
    let mut fleet = Stage::new(1, 1, Duration::from_millis(200), vec![job(1, 0)]);
    fleet.submit(0, 0..1);
    fleet.wait(10.0);
    (0..2000).for_each(|_| assert_eq!(inventory(&mut fleet, 0..0).job_count(), 1));
}

#[test]
fn an_upload_that_broke_off_leaves_no_record_for_good() {
    let mut fleet = fleet(1, 1, FILE_BYTES);
    set_room(&mut fleet, 0..3, false);
    assert_eq!(submit(&mut fleet), None);
    let file = BlobId::of(&fleet.world.library.subjects[0].file);
    let job = Spec { ticket: fleet.ticket.clone().unwrap(), options: large(), file }.id();
    let record = Some(fleet.world.machines[2].disk.get(Key::Job(job)).unwrap().clone());
    fleet.blackout();
    set_room(&mut fleet, 0..3, true);
    fleet.wait(600.0);
    assert_eq!(fleet.listed(0), Some(Vec::new()));
    assert_eq!(fleet.have_stored(&[0, 1, 2], Key::Job(job)), 0, "it stays");
    // A disk that was away brings it back only for a while, and a retry makes the job after all.
    fleet.world.crash(2, Damage::None);
    fleet.world.machines[2].disk.set(Key::Job(job), record);
    fleet.world.boot(2);
    fleet.wait(400.0);
    assert_eq!(fleet.have_stored(&[0, 1, 2], Key::Job(job)), 0);
    (0..3).for_each(|machine| assert_eq!(fleet.world.peer(machine).unwrap().readiness(), Ok(())));
    assert_eq!(submit(&mut fleet), Some(job));
}

#[test]
fn nor_does_it_at_a_peer_that_is_too_small_for_the_file() {
    let mut fleet = fleet(1, 1, FILE_BYTES);
    shrink(&mut fleet, 2..3);
    set_room(&mut fleet, 0..2, false);
    assert_eq!(submit(&mut fleet), None);
    let file = BlobId::of(&fleet.world.library.subjects[0].file);
    let job = Spec { ticket: fleet.ticket.clone().unwrap(), options: large(), file }.id();
    fleet.blackout();
    set_room(&mut fleet, 0..2, true);
    fleet.wait(600.0);
    assert_eq!(fleet.listed(0), Some(Vec::new()));
    assert_eq!(fleet.have_stored(&[0, 1, 2], Key::Job(job)), 0);
    assert_eq!(submit(&mut fleet), Some(job));
}

#[test]
fn a_peer_that_is_cut_off_before_the_file_comes_keeps_the_jobs_search() {
    let mut fleet = fleet(1, ENDLESS, FILE_BYTES);
    set_room(&mut fleet, 0..3, false);
    assert_eq!(submit(&mut fleet), None);
    let file = BlobId::of(&fleet.world.library.subjects[0].file);
    let job = Spec { ticket: fleet.ticket.clone().unwrap(), options: large(), file }.id();
    let record = fleet.world.machines[2].disk.get(Key::Job(job)).cloned();
    set_room(&mut fleet, 0..3, true);
    fleet.wait(10.0);
    fleet.world.crash(2, Damage::None);
    fleet.world.machines[2].disk.set(Key::Job(job), record);
    fleet.world.machines[2].disk.set(Key::File(job), None);
    fleet.cut_off(&[2]);
    fleet.world.boot(2);
    for seconds in [1.0, 400.0] {
        fleet.wait(seconds);
        assert_eq!(fleet.have_stored(&[2], Key::Ledgers(job)), 1, "after {seconds} s");
    }
}

#[test]
fn the_last_answer_is_shown_while_a_newer_one_waits_for_its_file() {
    let (mut fleet, job) = with_last_copy(ENDLESS);
    assert!(fleet.status_at(0, job).is_some());
    fleet.ask(0, Request::Cancel { job });
    let status = fleet.status_at(0, job);
    known::fails("a-waiting-answer-hides-the-last", "none is shown", || {
        assert!(status.is_some(), "none is shown");
    });
}

#[test]
fn a_watched_job_stays_readable_when_its_file_drops_to_one_site() {
    let tree = Synthetic { improvements: 100_000, ..Synthetic::new(ENDLESS, 2) };
    let mut fleet = fleet_for(1, Subject::synthetic(tree, 1, FILE_BYTES));
    shrink(&mut fleet, 2..3);
    let job = submit(&mut fleet).unwrap();
    fleet.wait(30.0);
    let watch = |fleet: &mut Stage| {
        for _ in 0..50 {
            let reply = fleet.ask(0, Request::Status { job, seen: None });
            assert!(matches!(reply, Reply::Job(_)), "{reply:?}");
            fleet.wait(0.1);
        }
    };
    for _ in 0..5 {
        watch(&mut fleet);
        fleet.world.crash(1, Damage::None);
        watch(&mut fleet);
        fleet.world.boot(1);
        fleet.wait(30.0);
    }
}

#[test]
fn nor_does_a_peer_that_fetches_its_answer_bring_a_newer_one_in() {
    let tree = Synthetic { improvements: 100_000, ..Synthetic::new(ENDLESS, 2) };
    let mut fleet = fleet_for(1, Subject::synthetic(tree, 1, FILE_BYTES));
    shrink(&mut fleet, 2..3);
    let job = submit(&mut fleet).unwrap();
    fleet.wait(10.0);
    let cost = |fleet: &mut Stage, machine| match fleet.ask(machine, Request::Status { job, seen: None }) {
        Reply::Job(view) => view.best.unwrap().cost,
        other => panic!("{other:?}"),
    };
    let shown = cost(&mut fleet, 0);
    fleet.wait(10.0);
    fleet.world.machines[1].memory = 2;
    restart(&mut fleet, 1..3, Damage::Wiped);
    (0..3).for_each(|machine| assert_eq!(cost(&mut fleet, machine), shown));
    fleet.world.machines[1].memory = fleet.world.machines[0].memory;
    restart(&mut fleet, 1..2, Damage::None);
    assert!(cost(&mut fleet, 0) < shown);
}

#[test]
fn a_file_that_fits_only_one_site_excuses_no_peer_of_another() {
    let mut fleet = fleet(2, 1, FILE_BYTES);
    submit(&mut fleet).unwrap();
    fleet.wait(30.0);
    let is_ready = |fleet: &Stage, machine| fleet.world.peer(machine).unwrap().readiness().is_ok();
    for site in [4..6, 2..4] {
        site.clone().for_each(|machine| fleet.world.machines[machine].memory = 2);
        restart(&mut fleet, site.clone(), Damage::Wiped);
        assert_eq!(site.clone().all(|machine| is_ready(&fleet, machine)), site.start == 4);
    }
}
