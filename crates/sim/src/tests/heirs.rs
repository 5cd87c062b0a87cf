//! What only a peer that was away holds of a forgotten job still reaches its successor (rule 11).

use super::stage::{Stage, job};
use crate::world::{Damage, Partition};
use protocol::{JobId, JobView, Key, Reply, Request, Status, Time, inspect};
use std::time::Duration;

const NODE_TIME: Duration = Duration::from_millis(100);

fn shown(fleet: &mut Stage, machine: usize, request: Request) -> JobView {
    match fleet.ask(machine, request) {
        Reply::Job(view) => *view,
        other => panic!("{other:?}"),
    }
}

/// That machine searches on, while the rest cancel and resume the first subject. Returns the job and its successor.
fn resume_without(away: usize, fleet: &mut Stage, time_limit: Option<Duration>) -> (JobId, JobId) {
    let near = fleet.ranked[0];
    let job = fleet.submit(near, 0..1)[0];
    fleet.wait(3.0);
    let sides = (0..fleet.ranked.len()).map(|machine| Some(u8::from(machine == away))).collect();
    let partition = Partition { sides, one_way: false, flapping: None, revolving: None };
    fleet.world.network.partition(partition, Time::MAX);
    shown(fleet, near, Request::Cancel { job });
    (job, shown(fleet, near, Request::Resume { job, time_limit, gap_ppm: None }).job)
}

/// The last site has proved the job, and has so many others to catch up on that the successor comes late.
fn late_proof_outlives_forgetting(is_asked_itself: bool) {
    const OTHERS: usize = 300;
    let subjects = [job(601, 0)].into_iter().chain((0..OTHERS).map(|_| job(1, 0)));
    let mut fleet = Stage::new(3, 1, NODE_TIME, subjects.collect());
    let (job, successor) = resume_without(2, &mut fleet, Some(Duration::ZERO));
    if !is_asked_itself {
        shown(&mut fleet, 0, Request::Forget { job });
    }
    fleet.submit(0, 1..OTHERS + 1);
    fleet.wait(70.0);
    assert!(fleet.world.peer(2).unwrap().mark(job).unwrap().is_proved());
    fleet.world.network.heal();
    let request = if is_asked_itself { Request::Forget { job } } else { Request::Status { job, seen: None } };
    assert_eq!(shown(&mut fleet, 2, request).status, Status::Forgotten);
    fleet.wait(60.0);
    assert_eq!(shown(&mut fleet, 0, Request::Status { job: successor, seen: None }).status, Status::Optimal);
}

#[test]
fn a_late_proof_reaches_the_successor_though_the_deletion_is_heard_first() {
    late_proof_outlives_forgetting(false);
}

#[test]
fn a_late_proof_reaches_the_successor_though_its_own_peer_is_told_to_forget() {
    late_proof_outlives_forgetting(true);
}

/// The last site has proved the job, and the rest have resumed and forgotten it. Returns the job and its successor.
fn proved_while_away(others: usize) -> (Stage, JobId, JobId) {
    let subjects = [job(601, 0)].into_iter().chain((0..others).map(|_| job(1, 0)));
    let mut fleet = Stage::new(3, 1, NODE_TIME, subjects.collect());
    let (job, successor) = resume_without(2, &mut fleet, Some(Duration::ZERO));
    shown(&mut fleet, 0, Request::Forget { job });
    fleet.submit(0, 1..others + 1);
    fleet.wait(70.0);
    assert!(fleet.world.peer(2).unwrap().mark(job).unwrap().is_proved());
    (fleet, job, successor)
}

fn assert_proof_has_arrived(fleet: &mut Stage, job: JobId, successor: JobId) {
    fleet.wait(30.0);
    assert_eq!(shown(fleet, 0, Request::Status { job: successor, seen: None }).status, Status::Optimal);
    assert!(inspect::is_bare_tombstone(fleet.world.machines[2].disk.get(Key::Job(job)).unwrap()));
}

#[test]
fn a_late_proof_outlives_a_crash_just_after_its_deletion_is_stored() {
    // The successor is in memory by then, or else still unheard of.
    for others in [0, 300] {
        let (mut fleet, job, successor) = proved_while_away(others);
        let until = fleet.world.now() + Duration::from_secs(60);
        fleet.world.machines[2].disk.stalled = Some((Key::Job(successor), until));
        fleet.world.network.heal();
        while !protocol::is_tombstone(fleet.world.machines[2].disk.get(Key::Job(job)).unwrap()) {
            fleet.step();
        }
        // No write that was under way gets through.
        fleet.world.machines[2].disk.full_until = fleet.world.now() + Duration::from_secs(1);
        fleet.world.crash(2, Damage::None);
        fleet.world.machines[2].disk.stalled = None;
        fleet.wait(5.0);
        assert!(
            !fleet.world.peer(0).unwrap().mark(successor).unwrap().is_proved(),
            "the crash came too late"
        );
        fleet.world.boot(2);
        assert_proof_has_arrived(&mut fleet, job, successor);
    }
}

#[test]
fn a_late_proof_that_is_only_on_the_disk_is_read_before_the_deletion_replaces_it() {
    let (mut fleet, job, successor) = proved_while_away(300);
    // So a boot reads a long record.
    fleet.world.crash(2, Damage::None);
    let (key, disk) = (Key::Job(job), &mut fleet.world.machines[2].disk);
    let whole = disk.set(key, protocol::abridge(key, disk.get(key).unwrap()));
    fleet.world.boot(2);
    fleet.world.machines[2].disk.set(key, whole);
    fleet.world.machines[2].disk.stalled = Some((key, fleet.world.now() + Duration::from_secs(20)));
    fleet.world.network.heal();
    assert_proof_has_arrived(&mut fleet, job, successor);
}

#[test]
fn what_only_a_leaf_has_finished_of_a_forgotten_job_reaches_the_running_successor() {
    let mut fleet = Stage::new(1, 20, NODE_TIME, vec![job(1 << 20, 0)]);
    let (near, leaf) = (fleet.ranked[0], fleet.ranked[19]);
    let (job, successor) = resume_without(leaf, &mut fleet, None);
    shown(&mut fleet, near, Request::Forget { job });
    fleet.wait(60.0);
    let trie = |fleet: &Stage, machine, job| {
        fleet.world.peer(machine).unwrap().ledgers(job).unwrap().1[0].trie().clone()
    };
    let finished = trie(&fleet, leaf, job);
    assert!(trie(&fleet, near, successor).merge(&finished), "the leaf has something of its own");
    // It saves that, and knows that it is a leaf before it has read it back.
    fleet.wait(6.0);
    fleet.world.crash(leaf, Damage::None);
    let until = fleet.world.now() + Duration::from_secs(3);
    fleet.world.machines[leaf].disk.stalled = Some((Key::Ledgers(job), until));
    fleet.world.network.heal();
    fleet.world.boot(leaf);
    fleet.wait(30.0);
    assert!(!trie(&fleet, near, successor).merge(&finished), "the successor lacks it");
    fleet.wait(120.0);
    assert_eq!(fleet.have_stored(&fleet.ranked, Key::Ledgers(job)), 0);
}
