//! Tests of what a peer says of a job that is proved, and not yet acknowledged.

use super::stage::{Stage, job};
use crate::world::Damage;
use protocol::{Reply, Request, Status, Time};
use std::time::Duration;

#[test]
fn a_second_site_is_awaited_only_once_the_others_are_silent() {
    let mut fleet = Stage::new(3, 3, Duration::from_secs(1), vec![job(1, 0)]);
    let (asked, abroad) = (fleet.ranked[0], fleet.ranked[3..].to_vec());
    let job = fleet.submit(asked, 0..1)[0];
    fleet.wait(0.5);
    abroad.iter().for_each(|&machine| fleet.world.machines[machine].disk.full_until = Time::MAX);
    fleet.wait(5.0);
    let reply = fleet.ask(asked, Request::Status { job, seen: None });
    assert!(matches!(reply, Reply::Unavailable(_)), "{reply:?}");

    abroad.iter().for_each(|&machine| fleet.world.crash(machine, Damage::None));
    fleet.wait(6.0);
    let reply = fleet.ask(asked, Request::Status { job, seen: None });
    assert!(matches!(&reply, Reply::Job(view) if view.status == Status::AwaitingSecondSite), "{reply:?}");
}
