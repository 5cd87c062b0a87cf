//! Tests of what a peer says of a job that is proved, and not yet acknowledged.

use super::stage::{Stage, job};
use crate::world::{Damage, Sighting};
use protocol::{Acknowledged, JobId, Obstacle, Reply, Request, Status, Time, inspect};
use std::time::Duration;

/// Three sites of three, with a job that machine 0 proves in a few seconds, whatever becomes of the others.
fn about_to_end() -> (Stage, JobId) {
    let mut fleet = Stage::new(3, 3, Duration::from_secs(1), vec![job(1, 0)]);
    let job = fleet.submit(0, 0..1)[0];
    fleet.wait(0.5);
    (fleet, job)
}

/// What a client is told, and what one that can do without a quorum is.
fn told(fleet: &mut Stage, machine: usize, job: JobId) -> [Result<(Status, Acknowledged), Obstacle>; 2] {
    [Request::Status { job, seen: None }, Request::StatusWithoutQuorum { job }].map(|request| {
        match fleet.ask(machine, request) {
            Reply::Job(view) => Ok((view.status, view.acknowledged)),
            Reply::Withheld(obstacle, _) => Err(obstacle),
            other => panic!("{other:?}"),
        }
    })
}

#[test]
fn a_proof_that_no_second_site_can_store_is_shown_to_nobody() {
    let (mut fleet, job) = about_to_end();
    (3..9).for_each(|machine| fleet.world.machines[machine].disk.full_until = Time::MAX);
    fleet.wait(5.0);
    assert_eq!(told(&mut fleet, 0, job), [Err(Obstacle::AwaitingSecondSite); 2]);
    (3..9).for_each(|machine| fleet.world.crash(machine, Damage::None));
    fleet.wait(100.0);
    assert_eq!(told(&mut fleet, 0, job), [Err(Obstacle::AwaitingSecondSite); 2]);
}

#[test]
fn a_partition_through_the_sites_shows_its_minority_nothing_however_long_it_lasts() {
    let (mut fleet, job) = about_to_end();
    fleet.cut_off(&[0, 3]);
    fleet.wait(1000.0);
    let labelled = Ok((Status::Optimal, Acknowledged::WithoutQuorum));
    assert_eq!(told(&mut fleet, 0, job), [Err(Obstacle::NoQuorum), labelled]);
    // Having been shown to one who asked changes nothing for those who do not.
    assert_eq!(told(&mut fleet, 0, job), [Err(Obstacle::NoQuorum), labelled]);
    fleet.world.network.heal();
    fleet.wait(10.0);
    assert_eq!(told(&mut fleet, 3, job), [Ok((Status::Optimal, Acknowledged::ByQuorum)); 2]);
}

#[test]
fn a_lone_keeper_does_not_poll_for_ever() {
    let (mut fleet, _) = about_to_end();
    (1..9).for_each(|machine| fleet.world.crash(machine, Damage::Wiped));
    fleet.wait(60.0);
    fleet.log.clear();
    fleet.wait(60.0);
    let is_poll = |sighting: &Sighting| matches!(sighting, Sighting::Sent { message, .. } if ["register", "keepers"].contains(&inspect::purpose(message)));
    assert_eq!(fleet.log.iter().filter(|(.., sighting)| is_poll(sighting)).count(), 0);
}
