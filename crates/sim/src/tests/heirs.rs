//! What only a peer that was away holds of a forgotten job still reaches its successor (rule 11).

use super::stage::{Stage, job};
use crate::world::{Damage, Partition};
use protocol::{JobId, JobView, Key, Reply, Request, Status, Time};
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
