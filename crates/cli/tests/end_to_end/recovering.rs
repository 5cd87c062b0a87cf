//! After `recover` a fleet is whole again, or says that it is not.

use crate::access::{fleet, revoke};
use crate::harness::{Fleet, eventually};
use crate::solve::PATH_OF_THREE;
use std::thread::sleep;
use std::time::Duration;

/// Site c is down with the only job, and the others have empty disks.
fn bereft() -> Fleet {
    let mut fleet = Fleet::of("abc");
    fleet.submit(PATH_OF_THREE);
    fleet.ask("may-wipe --site a --wait").exits(0);
    fleet.kill(2);
    (0..2).for_each(|peer| fleet.wipe(peer));
    (0..2).for_each(|peer| fleet.start(peer));
    fleet.ask("recover").exits(0);
    fleet.submit(PATH_OF_THREE);
    fleet
}

#[test]
fn empty_peers_that_were_recovered_get_ready_and_can_retire_the_lost_site() {
    let fleet = bereft();
    eventually("both are ready", || (0..2).all(|peer| fleet.http(peer, "GET /readyz", b"").0 == 200));
    let retire = format!("site retire c --keys . --peer {}", fleet.api(0));
    eventually("it is retired", || fleet.desk.run(&retire).code == Some(0));
}

#[test]
fn a_fleet_that_can_list_nothing_reports_no_quorum() {
    let mut fleet = bereft();
    fleet.start(2);
    let all_say =
        |line| eventually(line, || (0..3).all(|peer| fleet.http(peer, "GET /metrics", b"").1.contains(line)));
    all_say("gridwise_keepers_quorum 0\n");
    assert_eq!(fleet.http(0, "GET /v1/jobs", b"").0, 503);
    fleet.ask("recover").exits(0);
    all_say("gridwise_keepers_quorum 1\n");
}

#[test]
fn a_recovery_waits_for_a_survivor_that_has_missed_a_revocation() {
    let mut fleet = fleet("abbc", &[]);
    let job = fleet.submit(PATH_OF_THREE);
    fleet.ask("may-wipe --site b --wait").exits(0);
    fleet.kill(0);
    revoke(&fleet, "machine revoke stolen --unlisted", 1);
    (1..4).for_each(|peer| fleet.wipe(peer));
    for peer in 1..4 {
        fleet.desk.write(&format!("machine-{peer}.toml"), fleet.desk.read("fleet.toml"));
    }
    fleet.start_all();
    eventually("it is late", || fleet.desk.read("log-0").contains("has missed"));
    fleet.ask_at(&fleet.api(1), "recover").exits(0);
    eventually("its job is listed", || fleet.http(1, "GET /v1/jobs", b"").1.contains(&job));
}

#[test]
fn a_new_fleet_whose_third_site_never_came_is_ready_after_a_recovery() {
    let mut fleet = Fleet::stopped("abc");
    (0..2).for_each(|peer| fleet.start(peer));
    eventually("it is recovered", || fleet.ask("recover").code == Some(0));
    eventually("both are ready", || (0..2).all(|peer| fleet.http(peer, "GET /readyz", b"").0 == 200));
}

/// No job's file opens while `files-hang` exists.
const HANGING_FILES: &str = r#"#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
#include <linux/fcntl.h>
int open64(const char *path, int flags, int mode) {
    while (strstr(path, ".file") && !access("files-hang", F_OK)) usleep(50000);
    return syscall(SYS_openat, AT_FDCWD, path, flags, mode);
}"#;

#[test]
fn a_needless_recovery_does_not_pass_a_half_filled_disk_for_a_full_one() {
    let mut fleet = Fleet::stopped("abc");
    fleet.desk.write("hang.c", HANGING_FILES);
    let mut compile = std::process::Command::new("cc");
    compile.args(["-shared", "-fPIC", "-o", "hang.so", "hang.c"]).current_dir(fleet.desk.path(""));
    assert!(compile.status().unwrap().success());
    fleet.preload = Some(fleet.desk.path("hang.so"));
    fleet.start_all();
    fleet.await_founding();
    let ballast =
        String::from_iter((0..60_000u32).map(|line| format!("# {}\n", blake3::hash(&line.to_le_bytes()))));
    let job = fleet.submit(&(ballast + PATH_OF_THREE));
    fleet.ask(&format!("result {job} --wait")).exits(0);
    fleet.ask("may-wipe --site c --wait").exits(0);
    eventually("all are ready", || (0..3).all(|peer| fleet.http(peer, "GET /readyz", b"").0 == 200));
    fleet.wipe(2);
    for peer in 0..2 {
        fleet.end(peer, rustix::process::Signal::TERM);
        fleet.start(peer);
    }
    eventually("they are back", || fleet.http(0, "GET /v1/jobs", b"").0 == 200);
    sleep(Duration::from_secs(2));
    fleet.desk.write("files-hang", "");
    fleet.start(2);
    eventually("it is half filled", || fleet.http(2, "GET /readyz", b"").1.contains("lacks part"));
    fleet.ask_at(&fleet.api(2), "recover").exits(0);

    fleet.kill(0);
    fleet.wipe(1);
    fleet.start(1);
    sleep(Duration::from_secs(25));
    assert!(!fleet.desk.path("data-2/filled").exists(), "it passes for filled");
}
