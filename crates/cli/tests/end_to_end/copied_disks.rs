//! What the list of machines makes of a disk's copy.

use crate::harness::{Fleet, eventually};
use std::process::Command;
use std::time::Duration;

/// Every file has one time of birth, so a copy looks as a snapshot would.
const SNAPSHOTS: &str = "#define _GNU_SOURCE
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
int statx(int folder, const char *path, int flags, unsigned mask, struct statx *it) {
    long outcome = syscall(SYS_statx, folder, path, flags, mask, it);
    if (!outcome) it->stx_btime = (struct statx_timestamp){.tv_sec = 1000};
    return outcome;
}";

fn shell(fleet: &Fleet, line: &str) {
    assert!(
        Command::new("sh").args(["-c", line]).current_dir(fleet.desk.path("")).status().unwrap().success()
    );
}

/// Peer 3 runs on a copy of the disk of peer 2, which is down.
fn copy_a_disk(fleet: &mut Fleet) {
    (0..3).for_each(|peer| fleet.start_joining(peer, &fleet.address(0)));
    eventually("all are ready", || (0..3).all(|peer| fleet.http(peer, "GET /readyz", b"").0 == 200));
    eventually("all are listed", || fleet.ask_at(&fleet.api(0), "peers").answers().len() == 3);
    fleet.kill(2);
    shell(fleet, "cp -a data-2 data-3");
    fleet.start(3);
}

fn listed(fleet: &Fleet) -> usize {
    fleet.ask_at(&fleet.api(0), "peers").exits(0).answers().len()
}

fn await_listed(fleet: &Fleet, machines: usize) {
    eventually("it has joined", || fleet.http(0, "GET /v1/fleet", b"").1.contains(&fleet.address(3)));
    std::thread::sleep(Duration::from_secs(15));
    eventually("each machine is listed once", || listed(fleet) == machines);
}

/// A living machine is shown whether it is removed or not, so only the disks can say.
fn await_removal(fleet: &Fleet, is_wanted: bool) {
    let has_one = |peer| fleet.desk.read(&format!("data-{peer}/machines")).contains("\"removed\":1");
    eventually("the lists are saved", || [0, 3].map(has_one) == [is_wanted; 2]);
}

#[test]
fn a_copy_at_a_new_address_takes_its_originals_place() {
    let mut fleet = Fleet::stopped("abcc");
    copy_a_disk(&mut fleet);
    await_listed(&fleet, 3);

    // One that has run beside its copy is a machine of its own, and is missed when it dies.
    await_removal(&fleet, true);
    fleet.start(2);
    await_removal(&fleet, false);
    fleet.kill(2);
    await_listed(&fleet, 4);
}

fn with_a_snapshot() -> Fleet {
    let mut fleet = Fleet::stopped("abcc");
    fleet.desk.write("snapshots.c", SNAPSHOTS);
    shell(&fleet, "cc -shared -fPIC -o snapshots.so snapshots.c");
    fleet.preload = Some(fleet.desk.path("snapshots.so"));
    copy_a_disk(&mut fleet);
    fleet
}

#[test]
fn a_disk_that_has_only_moved_keeps_its_identity() {
    let fleet = with_a_snapshot();
    await_listed(&fleet, 3);
    let log = fleet.desk.read("log-3");
    assert!(!log.contains("is a copy") && !log.contains("takes a new identity"), "{log}");
}

#[test]
fn a_snapshot_that_runs_beside_its_original_is_a_machine_of_its_own() {
    let mut fleet = with_a_snapshot();
    fleet.start(2);
    await_listed(&fleet, 4);
    eventually("all are ready", || (0..4).all(|peer| fleet.http(peer, "GET /readyz", b"").0 == 200));
}
