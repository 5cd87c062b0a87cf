//! What no look at the live disks shows before a wipe: rot, and the searches of machines that are down.

use super::copies::{ENDLESS, fleet, restart, shrink, submit, submit_at, with_job};
use super::old_disks::flip_a_bit;
use super::stage::Stage;
use crate::world::Damage;
use protocol::{Hazard, JobId, Key, Reply, Request, Status};
use search::Trie;
use std::time::Duration;

/// Of wiping the first site.
fn hazards(fleet: &mut Stage, occasion: u64, silence: Option<Duration>) -> Vec<Hazard> {
    match fleet.ask(1, Request::ReadBack(Vec::new(), occasion)) {
        Reply::Inventory(inventory) => inventory.hazards(|one| one.peer.site == 0, silence),
        other => panic!("{other:?}"),
    }
}

fn resume(fleet: &mut Stage, job: JobId, time_limit: Option<Duration>, gap_ppm: Option<u32>) -> JobId {
    let reply = fleet.ask(1, Request::Resume { job, time_limit, gap_ppm });
    let Reply::Job(view) = reply else { panic!("{reply:?}") };
    fleet.wait(5.0);
    view.job
}

#[test]
fn what_has_rotted_without_a_trace_is_no_copy_until_it_is_mended() {
    for (nodes, key, needed) in [
        (1, Key::File as fn(_) -> _, 2),
        (1, Key::Job, 2),
        (ENDLESS, Key::File, 2),
        (ENDLESS, Key::Ledgers, 1),
    ] {
        let (mut fleet, job) = with_job(nodes);
        fleet.ask(0, Request::Cancel { job });
        fleet.wait(30.0);
        assert_eq!(hazards(&mut fleet, 0, None), []);
        let (key, copy) =
            (key(job), |fleet: &Stage, at: usize| fleet.world.machines[at].disk.get(key(job)).cloned());
        let sound = copy(&fleet, 0).unwrap();
        (1..3).for_each(|machine| flip_a_bit(&mut fleet, machine, key));
        let may_wipe = |occasion| {
            fleet.wait(0.01);
            hazards(&mut fleet, occasion, None).is_empty()
        };
        assert!((1..200).any(may_wipe), "{key}");
        let mended =
            (1..3).filter_map(|at| copy(&fleet, at)).filter(|it| *it == sound || protocol::is_intact(it));
        assert!(mended.count() >= needed, "the last sound {key} may be wiped");
    }
}

#[test]
fn a_slow_read_back_holds_up_the_wipe_and_not_for_good() {
    let (mut fleet, _) = with_job(1);
    fleet.world.machines[2].disk.delay = Duration::from_secs(1);
    assert_eq!(hazards(&mut fleet, 0, None), [Hazard::ReadingBack]);
    fleet.wait(3.0);
    assert_eq!(hazards(&mut fleet, 0, None), []);
}

#[test]
fn a_machine_that_is_down_may_hold_the_last_search() {
    for (is_cancelled, is_lost) in [(false, true), (true, true), (false, false), (true, false)] {
        let mut fleet = fleet(1, ENDLESS, 0);
        shrink(&mut fleet, 1..3);
        let job = submit(&mut fleet).unwrap();
        fleet.wait(30.0);
        if is_cancelled {
            fleet.ask(1, Request::Cancel { job });
            fleet.wait(5.0);
        }
        (0..3).for_each(|machine| fleet.world.crash(machine, Damage::None));
        for machine in (1..3).filter(|_| is_lost) {
            for key in [Key::Plan(job), Key::Ledgers(job)] {
                fleet.world.machines[machine].disk.set(key, None);
            }
        }
        // It lets the others vote again, and cannot give them the search.
        fleet.world.boot(0);
        fleet.world.machines[0].disk.unreadable_until = fleet.world.now() + Duration::from_secs(20);
        (1..3).for_each(|machine| fleet.world.boot(machine));
        fleet.wait(15.0);
        fleet.world.crash(0, Damage::None);
        fleet.wait(30.0);
        let stored = [&[0][..], &[1, 2]].map(|some| fleet.have_stored(some, Key::Ledgers(job)));
        assert_eq!(stored, [1, if is_lost { 0 } else { 2 }]);
        let expected = Vec::from_iter(is_lost.then(|| Hazard::UnseenSearches(vec![job])));
        assert_eq!(hazards(&mut fleet, 0, Some(Duration::from_secs(30))), expected);
    }
}

#[test]
fn but_not_of_a_job_that_came_after_its_death() {
    let mut fleet = fleet(1, ENDLESS, 0);
    shrink(&mut fleet, 1..3);
    fleet.world.crash(0, Damage::None);
    fleet.wait(30.0);
    let job = submit_at(&mut fleet, 1).unwrap();
    fleet.wait(10.0);
    assert_eq!(hazards(&mut fleet, 0, Some(Duration::from_secs(40))), []);
    assert_eq!(hazards(&mut fleet, 0, Some(Duration::from_secs(5))), [Hazard::UnseenSearches(vec![job])]);
}

#[test]
fn a_machine_that_has_searched_on_alone_goes_only_once_another_disk_has_that_work() {
    known::fails("a-blackout-and-a-wipe-need-an-operator", "no quorum", || {
        lone_work_outlives_its_machine(|_| {})
    });
}

#[test]
fn a_recovery_finds_that_work() {
    lone_work_outlives_its_machine(|fleet| {
        fleet.wait(20.0);
        assert!(matches!(fleet.ask(1, Request::Recover), Reply::Recovered { .. }));
    });
}

fn lone_work_outlives_its_machine(after_the_blackout: fn(&mut Stage)) {
    for is_forgotten in [false, true] {
        let (mut fleet, job) = with_job(ENDLESS);
        let nodes = fleet.nodes_at(1, job);
        fleet.cut_off(&[0]);
        fleet.ask(1, Request::Cancel { job });
        let last = if is_forgotten { resume(&mut fleet, job, Some(Duration::ZERO), None) } else { job };
        is_forgotten.then(|| fleet.ask(1, Request::Forget { job }));
        fleet.wait(100.0);
        fleet.world.crash(0, Damage::None);
        fleet.world.network.heal();
        fleet.world.machines.iter_mut().for_each(|it| it.disk.delay = Duration::from_millis(300));
        hazards(&mut fleet, 0, None);
        fleet.wait(5.0);
        fleet.world.boot(0);
        let may_wipe = |_| {
            fleet.wait(0.01);
            let Reply::Inventory(inventory) = fleet.ask(1, Request::ReadBack(Vec::new(), 0)) else {
                return false;
            };
            inventory.heard().len() == 3
                && inventory.hazards(|one| one.peer.site == 0, None).iter().all(|it| *it == Hazard::Handover)
        };
        assert!((0..300).any(may_wipe));
        fleet.world.crash(0, Damage::Wiped);
        fleet.world.boot(0);
        fleet.blackout();
        fleet.world.machines.iter_mut().for_each(|it| it.disk.delay = Duration::ZERO);
        after_the_blackout(&mut fleet);
        fleet.wait(20.0);
        let next = resume(&mut fleet, last, None, None);
        let kept = fleet.nodes_at(1, next);
        assert!(kept > nodes + 300, "its work is lost: {nodes} nodes became {kept}");
    }
}

#[test]
fn exact_work_that_reaches_a_successor_with_a_gap_late_is_copied_while_that_runs() {
    let (mut fleet, job) = with_job(ENDLESS);
    let nodes = fleet.nodes_at(1, job);
    fleet.cut_off(&[0]);
    fleet.ask(1, Request::Cancel { job });
    let successor = resume(&mut fleet, job, None, Some(1000));
    fleet.ask(1, Request::Forget { job });
    fleet.wait(100.0);
    fleet.world.network.heal();
    fleet.wait(30.0);
    assert_eq!(hazards(&mut fleet, 0, None), []);
    restart(&mut fleet, 0..1, Damage::Wiped);
    assert_eq!(fleet.status_at(1, successor), Some(Status::Running));
    fleet.ask(1, Request::Cancel { job: successor });
    let next = resume(&mut fleet, successor, None, None);
    let kept = finished(fleet.world.peer(1).unwrap().ledgers(next).unwrap().1[0].trie());
    assert!(kept > nodes + 300, "its work is lost: {nodes} nodes became {kept}");
}

/// What was searched within a gap is open again, and does not count.
fn finished(trie: &Trie) -> u64 {
    let Trie::Open { splits, .. } = trie else { return trie.nodes() };
    splits.iter().flat_map(|split| split.children.iter()).map(finished).sum()
}
