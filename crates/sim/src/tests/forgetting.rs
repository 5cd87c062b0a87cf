//! A crash at any moment of a deletion undoes none that was acknowledged, and leaves nothing of the job behind.

use super::stage::{Stage, job};
use crate::world::{Damage, Sighting};
use protocol::{Event, JobId, Key, Reply, Request, Status};
use std::time::Duration;

const FORGET: u64 = 77;

/// The jobs of a line that has ended, of which all but the last are forgotten.
fn ended_line(nodes: u64, resumptions: usize) -> (Stage, Vec<JobId>) {
    let mut fleet = Stage::new(3, 1, Duration::from_millis(100), vec![job(nodes, 20_000)]);
    let mut line = fleet.submit(0, 0..1);
    loop {
        let job = line[line.len() - 1];
        fleet.wait(8.0);
        fleet.view_after(Request::Cancel { job });
        if line.len() > resumptions {
            return (fleet, line);
        }
        line.push(fleet.view_after(Request::Resume { job, time_limit: None, gap_ppm: None }).job);
        fleet.view_after(Request::Forget { job });
    }
}

#[test]
fn no_crash_during_a_deletion_undoes_it_or_leaves_data_behind() {
    let mut acknowledged = 0;
    for (nodes, resumptions) in [(31, 0), (1 << 20, 0), (1 << 20, 1)] {
        for (millis, victims) in (0..1400).step_by(35).zip([0..3, 0..1, 1..3].into_iter().cycle()) {
            let (mut fleet, line) = ended_line(nodes, resumptions);
            let (job, scene) = (line[resumptions], format!("{nodes} nodes, {resumptions}, at {millis} ms"));
            fleet.world.tell(0, Event::Request(FORGET, Request::Forget { job }));
            fleet.wait(f64::from(millis) / 1000.0);
            let was_shown =
                fleet.log.iter().any(|it| matches!(it.2, Sighting::Replied(FORGET, Reply::Job(_))));
            victims.clone().for_each(|machine| fleet.world.crash(machine, Damage::None));
            victims.for_each(|machine| fleet.world.boot(machine));
            fleet.wait(30.0);
            let statuses = [0, 1, 2].map(|machine| fleet.status_at(machine, job));
            if !was_shown && !statuses.contains(&Some(Status::Forgotten)) {
                continue;
            }
            acknowledged += usize::from(was_shown);
            assert_eq!(statuses, [Some(Status::Forgotten); 3], "{scene}");
            for (key, bytes) in fleet.world.machines.iter().flat_map(|machine| machine.disk.image()) {
                let is_bare = matches!(key, Key::Job(_)) && protocol::inspect::is_bare_tombstone(&bytes);
                assert!(key.job().is_none() || is_bare, "{key} is left: {scene}");
            }
        }
    }
    assert!((60..120).contains(&acknowledged), "{acknowledged} crashes came after the answer");
}

#[test]
fn disks_with_no_room_for_a_tree_still_forget_a_job_that_was_resumed_in_vain() {
    let (mut twin, line) = ended_line(1 << 20, 0);
    let job = line[0];
    twin.view_after(Request::Forget { job });
    twin.wait(10.0);
    let bare = twin.world.machines[0].disk.get(Key::Job(job)).unwrap().len();

    let (mut fleet, _) = ended_line(1 << 20, 0);
    fleet.wait(5.0);
    fleet.world.machines.iter_mut().for_each(|machine| machine.disk.room = Some(bare + 4));
    fleet.world.tell(0, Event::Request(FORGET + 1, Request::Resume { job, time_limit: None, gap_ppm: None }));
    fleet.wait(5.0);
    fleet.world.tell(0, Event::Request(FORGET, Request::Forget { job }));
    fleet.wait(15.0);
    for disk in fleet.world.machines.iter().map(|machine| &machine.disk) {
        assert!(disk.get(Key::File(job)).is_none(), "no room was made");
        assert!(protocol::is_tombstone(disk.get(Key::Job(job)).unwrap()));
    }
    assert_eq!(fleet.status_at(0, job), Some(Status::Forgotten));
}

/// Each restart is a change of the keepers.
fn change_keepers_often(fleet: &mut Stage) {
    for machine in [0, 2, 1, 3] {
        fleet.world.kill(machine);
        fleet.world.boot(machine);
        fleet.wait(20.0);
    }
}

/// So a fleet may not take every old job that it does not know for forgotten.
#[test]
fn an_old_job_that_no_handover_has_listed_comes_back_and_a_forgotten_one_does_not() {
    let mut fleet = Stage::new(3, 2, Duration::from_millis(100), vec![job(31, 0), job(33, 0)]);
    let forgotten = fleet.submit(0, 0..1)[0];
    fleet.wait(10.0);
    let snapshots = [0, 1, 2, 3].map(|machine| Vec::from_iter(fleet.world.machines[machine].disk.image()));
    let kept = fleet.submit(0, 1..2)[0];
    fleet.wait(10.0);
    assert_eq!(fleet.status_at(0, kept), Some(Status::Optimal));
    (0..6).for_each(|machine| fleet.world.crash(machine, Damage::None));
    for (machine, snapshot) in snapshots.into_iter().enumerate() {
        fleet.world.machines[machine].disk = Default::default();
        snapshot
            .into_iter()
            .for_each(|(key, bytes)| _ = fleet.world.machines[machine].disk.set(key, Some(bytes)));
        fleet.world.boot(machine);
    }
    fleet.wait(30.0);
    fleet.view_after(Request::Forget { job: forgotten });
    change_keepers_often(&mut fleet);
    assert_eq!(fleet.listed(0), Some(Vec::new()));
    (4..6).for_each(|machine| fleet.world.boot(machine));
    fleet.wait(60.0);
    for machine in [0, 4] {
        let statuses = [kept, forgotten].map(|job| fleet.status_at(machine, job));
        assert_eq!(statuses, [Some(Status::Optimal), Some(Status::Forgotten)]);
    }
}
