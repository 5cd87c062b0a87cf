//! Every promise holds though the power goes, or the disks fail, after any one operation of a job's life.

use super::memory::Nobody;
use super::stage::{Stage, job};
use super::steady;
use crate::clients::Intent;
use crate::dice::Dice;
use crate::faults::{Fault, Harm, Moment, Trigger, Victims};
use crate::run::Run;
use crate::setup::{Setup, options};
use crate::workload::Subject;
use crate::world::Damage;
use protocol::{Reply, Request, Site};
use search::synthetic::Synthetic;
use std::time::Duration;

/// A job is presolved in rounds, searched, cancelled, resumed, proved and forgotten. False if that takes fewer operations.
fn is_struck_after(skip: usize, sites: Site, harm: Harm) -> bool {
    let subject = Subject::synthetic(Synthetic::new(121 * u64::from(sites), 2), 1, 0).with_tiles(4, 2);
    let first = Intent { options: options(0), forget: true, ..Intent::default() };
    let trigger = Trigger::On { moment: Moment::DiskOperation, skip, delay: Duration::ZERO };
    let setup = Setup {
        memory: Vec::new(),
        physics: steady(sites, Duration::from_millis(100)),
        machines: (0..sites).map(|site| (site, 1)).collect(),
        subjects: vec![subject.clone(), subject],
        intents: vec![
            Intent { cancel_at: Some(Duration::from_secs(10)), ..first.clone() },
            Intent { resumes: Some(0), ..first },
        ],
        clients: 2,
        rest: Duration::from_secs(1),
        faults: vec![Fault { trigger, victims: Victims::Share(100), harm, lasts: Duration::from_secs(1) }],
        calm_at: Duration::from_secs(30),
    };
    let mut nobody = Nobody;
    let mut run = Run::new(setup, &mut nobody, &mut Dice::new(0));
    assert_eq!(run.play(), Ok(()), "{harm:?} in {sites} sites, after {skip} operations");
    run.nemesis.struck > 0
}

fn after_each_operation(harm: Harm) {
    for sites in [1, 3] {
        let operations = (0..).take_while(|&skip| is_struck_after(skip, sites, harm)).count();
        assert!(operations > 10 * usize::from(sites), "only {operations} in {sites} sites");
    }
}

#[test]
fn a_blackout_after_any_operation_breaks_no_promise() {
    after_each_operation(Harm::Crash(Damage::None));
}

#[test]
fn nor_do_disks_that_fail_from_any_operation_on() {
    after_each_operation(Harm::FailingDisk(100));
}

#[test]
fn a_peer_that_has_restarted_shows_no_smaller_age() {
    let mut fleet = Stage::new(3, 3, Duration::from_millis(100), vec![job(1 << 30, 0)]);
    let job = fleet.submit(0, 0..1)[0];
    let age = |fleet: &mut Stage, machine| loop {
        let request = Request::Status { job, seen: None };
        if let Reply::Job(view) = fleet.ask(machine, request) {
            break view.elapsed;
        }
    };
    for machine in 0..9 {
        fleet.wait(13.0);
        fleet.world.crash(machine, Damage::None);
        fleet.wait(1.0);
        let before = age(&mut fleet, (machine + 1) % 9);
        fleet.world.boot(machine);
        let after = age(&mut fleet, machine);
        assert!(after >= before, "{after:?} at {machine}, after {before:?}");
    }
}
