//! A fault of the machine neither freezes a peer nor ends it.

use crate::harness::{Desk, ENDLESS, Fleet, eventually};
use crate::solve::PATH_OF_THREE;
use rustix::process::{Resource, Rlimit, Signal, prlimit};
use std::fs;
use std::process::Command;

/// Only the first peer has `sick_machine.c`, and only it is started.
fn with_a_sick_machine(sites: &str, at_first: &str) -> Fleet {
    let mut fleet = Fleet::stopped_with_sites(sites, at_first);
    fleet.desk.write("sick.c", include_str!("sick_machine.c"));
    let mut compile = Command::new("cc");
    compile.args(["-shared", "-fPIC", "-o", "sick.so", "sick.c", "-ldl"]).current_dir(fleet.desk.path(""));
    assert!(compile.status().unwrap().success());
    fleet.preload = Some(fleet.desk.path("sick.so"));
    fleet.start_joining(0, &fleet.address(0));
    fleet.preload = None;
    fleet
}

fn metric(fleet: &Fleet, name: &str) -> u64 {
    let metrics = fleet.http(0, "GET /metrics", b"").1;
    let line = metrics.lines().find(|line| line.starts_with(name));
    line.and_then(|line| line.rsplit(' ').next()?.parse().ok()).unwrap_or(0)
}

#[test]
fn a_peer_whose_writes_hang_searches_answers_and_leaves() {
    let mut fleet = with_a_sick_machine("abcb", "a,b,c");
    (1..3).for_each(|peer| fleet.start_joining(peer, &fleet.address(0)));
    eventually("it is ready", || fleet.http(0, "GET /readyz", b"").0 == 200);
    fleet.desk.write("disk-hangs", "");
    // The list of machines is saved too.
    fleet.start(3);
    fleet.desk.write("job", ENDLESS);
    fleet.ask_at(&fleet.api(1), "submit job").exits(0);
    eventually("it searches", || metric(&fleet, "gridwise_nodes_total") > 0);
    eventually("it is not ready", || fleet.http(0, "GET /readyz", b"").0 == 503);
    fleet.signal(0, Signal::TERM);
    assert_eq!(fleet.await_exit(0), Some(0));
}

#[test]
fn a_peer_whose_writes_hang_still_hears_of_a_revocation() {
    let mut fleet = with_a_sick_machine("abc", "a,b,c");
    (1..3).for_each(|peer| fleet.start_joining(peer, &fleet.address(0)));
    eventually("it is ready", || fleet.http(0, "GET /readyz", b"").0 == 200);
    fleet.desk.write("disk-hangs", "");
    fleet.desk.write("job", PATH_OF_THREE);
    // Each leaves two writes hanging, which is more than the store has threads.
    fleet.ask_at(&fleet.api(1), &format!("submit --wait {}", "job ".repeat(40))).exits(0);
    fleet.desk.run("user add ann --role reader --keys . -o ann.toml").exits(0);
    let revoke = format!("user revoke ann --keys . --peer {}", fleet.api(1));
    eventually("it is revoked", || fleet.desk.run(&revoke).code == Some(0));
    eventually("it has heard", || fleet.http_as("ann", 0, "GET /v1/fleet", b"").0 == 401);
}

#[test]
fn a_batch_waits_for_a_slow_disk_as_long_as_its_jobs_are_being_taken() {
    let mut fleet = with_a_sick_machine("ab", "a,b");
    fleet.start_joining(1, &fleet.address(0));
    eventually("it is ready", || fleet.http(0, "GET /readyz", b"").0 == 200);
    fleet.desk.write("disk-is-slow", "");
    fleet.desk.write("job", ENDLESS);
    // With the usual patience, which is less than the disk takes for them all.
    fleet.ask(&format!("submit --patience 10 {}", "job ".repeat(150))).exits(0);
}

#[test]
fn retries_without_a_ticket_give_a_slow_fleet_no_more_jobs() {
    let mut fleet = with_a_sick_machine("ab", "a,b");
    fleet.start_joining(1, &fleet.address(0));
    eventually("it is ready", || fleet.http(0, "GET /readyz", b"").0 == 200);
    let submit =
        |name: &str| fleet.http(1, &format!("POST /v1/jobs?name={name}"), PATH_OF_THREE.as_bytes()).0;
    fleet.desk.write("disk-hangs", "");
    assert_eq!([submit("one"), submit("one")], [503, 503]);
    fs::remove_file(fleet.desk.path("disk-hangs")).unwrap();
    // Once it has been answered, the same again is a new job.
    for name in ["one", "one", "other"] {
        eventually("it is acknowledged", || submit(name) == 200);
    }
    let mut list = (0, String::new());
    eventually("they are listed", || {
        list = fleet.http(1, "GET /v1/jobs", b"");
        list.0 == 200
    });
    assert_eq!(["\"one\"", "\"other\""].map(|name| list.1.matches(name).count()), [2, 1], "{}", list.1);
}

#[test]
fn such_a_retry_makes_a_new_job_if_the_first_was_cancelled() {
    let mut fleet = with_a_sick_machine("ab", "a,b");
    fleet.start_joining(1, &fleet.address(0));
    eventually("it is ready", || fleet.http(0, "GET /readyz", b"").0 == 200);
    let submit = || fleet.http(1, "POST /v1/jobs?name=one", ENDLESS.as_bytes());
    fleet.desk.write("disk-hangs", "");
    eventually("it is a job, and refused", || {
        submit().0 == 503 && fleet.http(1, "GET /v1/jobs?without_quorum=true", b"").1.contains("\"one\"")
    });
    fs::remove_file(fleet.desk.path("disk-hangs")).unwrap();
    eventually("it is cancelled", || fleet.ask("cancel one").stdout.contains("cancelled"));
    eventually("the same again runs", || {
        let (status, answer) = submit();
        assert!(!answer.contains("cancelled"), "{answer}");
        status == 200
    });
}

#[test]
fn a_keeper_is_not_followed_to_an_address_at_which_it_cannot_be_reached() {
    let mut fleet = Fleet::of("aabbcc");
    eventually("all are ready", || (0..6).all(|peer| fleet.http(peer, "GET /readyz", b"").0 == 200));
    fleet.kill(0);
    // It still gets what is sent to its old address.
    let (old, nowhere) = (fleet.address(0), fleet.address(99));
    fleet.spawn(0, &format!("{} --join {} --advertise {nowhere}", fleet.peer_command(0), fleet.address(1)));
    let has_moved_on = || {
        let log = fleet.desk.read("log-2");
        let mut changes = log.lines().filter(|line| line.contains("keepers changed"));
        assert!(!changes.clone().any(|line| line.contains(&nowhere)), "{log}");
        changes.next_back().is_some_and(|line| !line.contains(&old))
    };
    eventually("it loses its place", has_moved_on);
}

#[test]
fn a_peer_whose_writes_hang_gives_them_few_threads() {
    let mut fleet = with_a_sick_machine("abc", "a,b,c");
    (1..3).for_each(|peer| fleet.start_joining(peer, &fleet.address(0)));
    eventually("it is ready", || fleet.http(0, "GET /readyz", b"").0 == 200);
    fleet.desk.write("disk-hangs", "");
    eventually("it knows", || fleet.desk.read("log-0").contains("writes to the disk do not end"));
    fleet.desk.write("job", PATH_OF_THREE);
    fleet.ask_at(&fleet.api(1), &format!("submit --wait {}", "job ".repeat(40))).exits(0);
    eventually("it has them all", || fleet.desk.read("log-0").matches("job ended").count() >= 40);
    let threads = fs::read_dir(format!("/proc/{}/task", fleet.pid(0).as_raw_nonzero())).unwrap().flatten();
    let is_for_the_disk =
        |it: &fs::DirEntry| fs::read(it.path().join("comm")).is_ok_and(|name| name == b"disk\n");
    assert!(threads.filter(is_for_the_disk).count() < 40);
}

#[test]
fn a_peer_needs_no_new_thread_to_store() {
    let mut fleet = with_a_sick_machine("aa", "a");
    eventually("it is ready", || fleet.http(0, "GET /readyz", b"").0 == 200);
    fleet.desk.write("no-threads", "");
    // Longer than Tokio keeps an idle thread by default.
    std::thread::sleep(std::time::Duration::from_secs(12));
    fleet.start(1);
    let is_saved = || {
        fs::read_to_string(fleet.desk.path("data-0/machines"))
            .is_ok_and(|list| list.contains(&fleet.address(1)))
    };
    eventually("it saves the newcomer", || is_saved() || fleet.desk.read("log-0").contains("panicked"));
    assert_eq!(fleet.end(0, Signal::TERM), Some(0));
    assert!(!fleet.desk.read("log-0").contains("panicked"));
}

#[test]
fn a_collector_with_no_thread_sends_its_client_elsewhere() {
    let mut fleet = with_a_sick_machine("aa", "a");
    fleet.start(1);
    fleet.desk.write("job.stp", PATH_OF_THREE);
    let answer = fleet.ask("submit job.stp --certify --wait").exits(0).answer();
    let job = answer["job"].as_str().unwrap();
    fleet.desk.write("no-threads-to-certify", "");
    fleet.ask(&format!("result {job} --certificate proof")).exits(0);
    let (status, text) = fleet.http(0, &format!("POST /v1/jobs/{job}/certificate"), b"");
    assert!(!text.contains("ready") && status != 409, "{text}");
}

#[test]
fn a_peer_that_cannot_start_its_threads_does_not_blame_its_settings() {
    let mut fleet = with_a_sick_machine("a", "a");
    fleet.kill(0);
    fleet.desk.write("no-threads", "");
    let mut command = fleet.desk.command(&format!("{} --fleet fleet.toml", fleet.peer_command(0)));
    let code = command.env("LD_PRELOAD", fleet.desk.path("sick.so")).output().unwrap().status.code();
    assert_eq!(code, Some(4));
}

/// Peer 0 hears of a second site from that site's peer alone.
fn before_a_new_site() -> Fleet {
    let mut fleet = Fleet::stopped_with_sites("ab", "a");
    fleet.desk.write("machine-0.toml", fleet.desk.read("fleet.toml"));
    fleet.start(0);
    fleet.desk.run("site add b --keys .").exits(0);
    fleet
}

#[test]
fn a_peer_whose_disk_takes_nothing_learns_of_a_new_site() {
    let mut fleet = before_a_new_site();
    eventually("it answers", || fleet.http(0, "GET /healthz", b"").0 == 200);
    prlimit(Some(fleet.pid(0)), Resource::Fsize, Rlimit { current: Some(0), maximum: None }).unwrap();
    fleet.start(1);
    let alive = || fleet.http(1, "GET /v1/fleet", b"").1.matches("\"alive\":true").count();
    eventually("the two meet", || alive() == 2);
    assert!(!fleet.desk.path("data-0/revocations").exists());
}

#[test]
fn a_signal_is_not_lost_while_a_peer_starts_itself_again() {
    let mut fleet = before_a_new_site();
    fleet.start(1);
    eventually("it hears of the site", || fleet.desk.read("log-0").contains("site added"));
    fleet.signal(0, Signal::TERM);
    fleet.await_exit(0);
}

#[test]
fn a_full_log_does_not_change_the_exit_code() {
    let desk = Desk::new();
    desk.write("good.gr", PATH_OF_THREE);
    desk.write("wrong.json", r#"{"cost": 3, "edges": [[1, 3, 3]]}"#);
    for (words, code) in [("solve missing.stp", 2), ("check good.gr wrong.json", 1)] {
        let full = fs::File::create("/dev/full").unwrap();
        assert_eq!(desk.command(words).stderr(full).output().unwrap().status.code(), Some(code), "{words}");
    }
}

#[test]
fn a_peer_that_cannot_write_a_certificate_sends_its_client_elsewhere() {
    let fleet = Fleet::of("a");
    fleet.desk.write("job.gr", PATH_OF_THREE);
    let answer = fleet.ask("submit job.gr --certify --wait").exits(0).answer();
    let proofs = fleet.desk.path("data-0/proofs");
    eventually("a file stands in the folder's place", || {
        _ = fs::remove_dir_all(&proofs);
        fs::write(&proofs, "").is_ok()
    });
    let line = format!("POST /v1/jobs/{}/certificate", answer["job"].as_str().unwrap());
    eventually("it says so", || fleet.http(0, &line, b"").0 == 503);
}

#[test]
fn a_small_peer_that_has_not_met_the_fleet_does_not_refuse_a_file_for_good() {
    let mut fleet = Fleet::stopped("ab");
    fleet.spawn(0, &format!("{} --memory 64M", fleet.peer_command(0)));
    for lines in [2_000_000, 4_000_000] {
        let file = ENDLESS.to_owned() + &"\n".repeat(lines);
        let (status, why) = fleet.http(0, "POST /v1/jobs", file.as_bytes());
        assert!(status == 503 && why.contains("memory"), "{status} {why}");
    }
}

#[test]
fn a_peer_that_is_told_to_stop_while_it_reads_its_disk_exits_cleanly() {
    let mut fleet = Fleet::stopped("a");
    let record = fleet.desk.path("data-0/roster");
    fs::create_dir(fleet.desk.path("data-0")).unwrap();
    assert!(Command::new("mkfifo").arg(&record).status().unwrap().success());
    fleet.launch(0, &fleet.peer_command(0));
    // This returns once the peer has opened it too.
    let _never_written = fs::File::create(record).unwrap();
    assert_eq!(fleet.end(0, Signal::TERM), Some(0));
}

#[test]
fn a_peer_whose_writes_hang_still_sees_a_revocation_through() {
    let mut fleet = with_a_sick_machine("abc", "a,b,c");
    (1..3).for_each(|peer| fleet.start_joining(peer, &fleet.address(0)));
    fleet.submit(PATH_OF_THREE);
    eventually("all are ready", || (0..3).all(|peer| fleet.http(peer, "GET /readyz", b"").0 == 200));
    fleet.desk.write("disk-hangs", "");
    let words = format!("user revoke ann --unlisted --keys . --peer {}", fleet.api(0));
    let mut revoke = crate::harness::tether(&mut fleet.desk.command(&words)).spawn().unwrap();
    eventually("the command ends", || revoke.try_wait().unwrap().is_some());
    assert!(revoke.wait().unwrap().success());
}

#[test]
fn a_slow_disk_is_not_converted_whole_before_its_peer_serves() {
    let mut fleet = with_a_sick_machine("abc", "a,b,c");
    fleet.wipe(0);
    let stored = zstd::Decoder::new(&include_bytes!("../stored/0.3.tar.zst")[..]).unwrap();
    tar::Archive::new(stored).unpack(fleet.desk.path(".")).unwrap();
    let answers: serde_json::Value = serde_json::from_str(&fleet.desk.read("answers.json")).unwrap();
    let record = fleet.desk.path(format!("data-0/{}.job", answers["proved"]["job"].as_str().unwrap()));
    for job in 0..500 {
        fs::copy(&record, fleet.desk.path(format!("data-0/{job:032x}.job"))).unwrap();
    }
    fleet.desk.write("disk-is-slow", "");
    fleet.preload = Some(fleet.desk.path("sick.so"));
    fleet.start(0);
    let converted =
        || fleet.desk.read("log-0").split_once("records=")?.1.split(' ').next()?.parse::<u32>().ok();
    eventually("it says how many", || converted().is_some());
    assert!(converted() < Some(375), "their syncs alone take 15 s");
}
