//! Jobs outlive their peers.

use crate::harness::{ENDLESS, Fleet, assert_right, eventually};
use oracle::Case;
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64;
use rustix::process::Signal;
use search::synthetic::Synthetic;
use serde_json::Value;
use std::fs;

/// Sleeps for a millisecond a node. Its optimum is in one leaf, so a lost subtree can lose it.
pub fn tree(nodes: u64) -> String {
    format!("SYNTHETIC nodes={nodes} seed=7 pace_us=1000\n")
}

fn submit_and_let_run(fleet: &Fleet, nodes: u64) -> String {
    let job = fleet.submit(&tree(nodes));
    let answer = fleet.await_job(&job, "it runs", |answer| answer["nodes"].as_u64() > Some(0));
    assert_eq!(answer["status"], "running");
    job
}

fn assert_whole_tree(fleet: &Fleet, job: &str, nodes: u64) {
    let answer = fleet.ask(&format!("result {job} --wait")).exits(0).answer();
    assert_eq!((&answer["cost"], &answer["nodes"]), (&Synthetic::OPTIMUM.into(), &nodes.into()), "{answer}");
}

pub fn traced(fleet: &Fleet, peer: usize, note: &str) -> Vec<Value> {
    let trace = fleet.desk.read(&format!("trace-{peer}"));
    trace
        .lines()
        .filter_map(|line| serde_json::from_str::<Value>(line).ok())
        .filter(|line| line["note"] == note)
        .collect()
}

#[test]
fn most_peers_are_wiped_in_mid_search() {
    let mut fleet = Fleet::of("aabbcc");
    let job = submit_and_let_run(&fleet, 30_001);
    [0, 2, 3, 4].into_iter().for_each(|peer| fleet.wipe(peer));
    eventually("there is no quorum", || fleet.http(1, &format!("GET /v1/jobs/{job}"), b"").0 == 503);
    fleet.ask(&format!("status {job} --patience 0")).complains(4, "gridwise recover");
    assert_eq!(fleet.ask("recover").exits(0).answer()["was_needed"], true);
    assert_whole_tree(&fleet, &job, 30_001);
    assert_eq!(fleet.ask("recover").exits(0).answer()["was_needed"], false);
}

#[test]
fn the_peer_submitted_to_is_wiped_straight_after_the_acknowledgement() {
    let mut fleet = Fleet::of("abc");
    let job = fleet.submit(&tree(2001));
    fleet.wipe(0);
    assert_whole_tree(&fleet, &job, 2001);
}

#[test]
fn a_job_goes_on_from_the_disks_after_a_blackout() {
    let mut fleet = Fleet::of("abc");
    let job = fleet.submit(&tree(40_001));
    let before =
        fleet.await_job(&job, "two thirds are done", |answer| answer["nodes"].as_u64() > Some(27_000));
    fleet.kill_all();
    assert_eq!(before["status"], "running");
    fleet.ask(&format!("status {job} --patience 0")).complains(4, "unavailable");

    (0..3).for_each(|peer| fleet.desk.write(&format!("trace-{peer}"), ""));
    fleet.start_all();
    assert_whole_tree(&fleet, &job, 40_001);
    (0..3).for_each(|peer| assert_eq!(fleet.end(peer, Signal::TERM), Some(0)));
    let expanded = |peer| traced(&fleet, peer, "stats").last().unwrap()["nodes"].as_u64().unwrap();
    assert!((0..3).map(expanded).sum::<u64>() < 40_001, "the search began again from nothing");
}

#[test]
fn a_lone_site_awaits_a_second() {
    let mut fleet = Fleet::of("abc");
    let job = submit_and_let_run(&fleet, 9001);
    [1, 2].into_iter().for_each(|peer| fleet.wipe(peer));
    eventually("the survivor finishes", || {
        let (_, answer) = fleet.http(0, &format!("GET /v1/jobs/{job}"), b"");
        assert!(!answer.contains("optimal"), "{answer}");
        answer.contains(r#""reason":"awaiting_second_site""#)
    });
    for command in [format!("status {job}"), format!("result {job} --without-quorum")] {
        fleet.ask(&format!("{command} --patience 0")).complains(4, "awaiting_second_site");
    }
    fleet.ask("recover --patience 0").complains(4, "Start a peer in another site");
    eventually("it is not ready", || fleet.http(0, "GET /readyz", b"").0 == 503);
    fleet.start(1);
    let answer = fleet.ask(&format!("result {job} --wait --without-quorum")).exits(0).answer();
    assert_eq!(
        (&answer["cost"], &answer["acknowledged"]),
        (&Synthetic::OPTIMUM.into(), &"without_quorum".into())
    );
    fleet.ask(&format!("status {job} --patience 0")).complains(4, "--without-quorum");
    fleet.ask("recover").exits(0);
    assert_whole_tree(&fleet, &job, 9001);
    assert_whole_tree(&fleet, &fleet.submit(&tree(101)), 101);
}

#[test]
fn wiping_each_peer_as_soon_as_the_last_is_ready_loses_nothing() {
    let mut fleet = Fleet::of("abc");
    let finished: Vec<String> = (0..30).map(|_| fleet.submit("SYNTHETIC nodes=3 seed=1\n")).collect();
    finished.iter().for_each(|job| assert_whole_tree(&fleet, job, 3));
    let running = fleet.submit(ENDLESS);
    let nodes = |answer: &Value| answer["nodes"].as_u64().unwrap();
    let before = nodes(&fleet.await_job(&running, "it has made progress", |answer| nodes(answer) > 3000));
    for peer in 0..3 {
        fleet.wipe(peer);
        fleet.start(peer);
        eventually("it is ready", || fleet.http(peer, "GET /readyz", b"").0 == 200);
        for (job, kind) in finished.iter().map(|job| (job, "file")).chain([(&running, "ledgers")]) {
            assert!(fleet.desk.path(format!("data-{peer}/{job}.{kind}")).exists(), "{peer} lacks a {kind}");
        }
    }
    assert!(nodes(&fleet.ask(&format!("status {running}")).exits(0).answer()) >= before);
    finished.iter().for_each(|job| assert_whole_tree(&fleet, job, 3));
}

#[test]
fn wiped_peers_are_not_ready_while_one_that_may_hold_jobs_is_down() {
    // It is never founded, so it has no quorum to lose.
    let mut fleet = Fleet::stopped("abb");
    fleet.start_all();
    let readiness = |fleet: &Fleet, peer| fleet.http(peer, "GET /readyz", b"");
    eventually("a new fleet is ready", || (0..3).all(|peer| readiness(&fleet, peer).0 == 200));
    fleet.kill(2);
    (0..2).for_each(|peer| fleet.wipe(peer));
    (0..2).for_each(|peer| fleet.start(peer));
    eventually("they name the peer that is missing", || {
        let replies = [0, 1].map(|peer| readiness(&fleet, peer));
        assert!(replies.iter().all(|(status, _)| *status == 503));
        replies.iter().all(|(_, why)| why.contains(&fleet.address(2)))
    });
    fleet.start(2);
    eventually("they are ready", || (0..3).all(|peer| readiness(&fleet, peer).0 == 200));
}

#[test]
fn a_client_passes_over_a_frozen_peer() {
    let fleet = Fleet::of("abc");
    let job = submit_and_let_run(&fleet, 9001);
    fleet.signal(0, Signal::STOP);
    assert_whole_tree(&fleet, &job, 9001);
}

#[test]
fn a_peer_that_is_told_to_stop_leaves_no_orphans() {
    let mut fleet = Fleet::of("aab");
    let job = submit_and_let_run(&fleet, 20_001);
    eventually("it has work", || traced(&fleet, 1, "stats").last().is_some_and(|stats| stats["busy"] == 1));
    assert_eq!(fleet.end(1, Signal::TERM), Some(0));
    assert_whole_tree(&fleet, &job, 20_001);
    (0..3).step_by(2).for_each(|peer| assert_eq!(fleet.end(peer, Signal::TERM), Some(0)));
    let expanded = |peer| traced(&fleet, peer, "stats").last().unwrap()["nodes"].as_u64().unwrap();
    let repeated = (0..3).map(expanded).sum::<u64>() - 20_001;
    assert!(repeated < 100, "{repeated} nodes were expanded twice");
}

#[test]
fn answers_survive_a_torn_disk_at_each_peer_in_turn() {
    let mut fleet = Fleet::of("abc");
    let cases: Vec<_> = (0..10).map(Case::any).collect();
    let jobs: Vec<_> = cases.iter().map(|case| fleet.submit(&case.stp())).collect();
    let mut random = Pcg64::seed_from_u64(1);
    for peer in 0..3 {
        fleet.kill(peer);
        for entry in fs::read_dir(fleet.desk.path(format!("data-{peer}"))).unwrap() {
            let path = entry.unwrap().path();
            let mut bytes = fs::read(&path).unwrap();
            let spot = random.random_range(0..=bytes.len());
            match bytes.get_mut(spot) {
                Some(byte) if random.random() => *byte ^= 1 << random.random_range(0..8),
                _ => bytes.truncate(spot),
            }
            fs::write(path, bytes).unwrap();
        }
        fleet.start(peer);
        for (case, job) in cases.iter().zip(&jobs) {
            assert_right(
                case,
                &fleet.ask_at(&fleet.api(peer), &format!("result {job} --wait")).exits(0).answer(),
            );
        }
    }
}

#[test]
fn a_paused_peer_has_stopped_when_the_harness_says_so() {
    let fleet = Fleet::of("a");
    let pid = fleet.pid(0);
    assert_eq!(rustix::process::getpgid(Some(pid)), Ok(pid));
    for _ in 0..200 {
        fleet.signal(0, Signal::STOP);
        for thread in std::fs::read_dir(format!("/proc/{}/task", pid.as_raw_nonzero())).unwrap() {
            let stat = std::fs::read_to_string(thread.unwrap().path().join("stat")).unwrap_or_default();
            assert!(!stat.contains(") R") && !stat.contains(") S"), "{stat}");
        }
        fleet.signal(0, Signal::CONT);
    }
}

#[test]
fn a_job_whose_record_is_torn_on_every_disk_is_named_as_lost_and_stops_no_command() {
    let mut fleet = Fleet::of("abc");
    let submit = |name: &str, file: &str| {
        fleet.desk.write(name, file);
        fleet.ask(&format!("submit {name}")).exits(0).answer()["job"].as_str().unwrap().to_owned()
    };
    let (proved, stopped) = (submit("proved", &tree(1)), submit("stopped", ENDLESS));
    fleet.ask("result proved --wait").exits(0);
    fleet.ask("cancel stopped");
    let lost = fleet.ask("resume stopped").answer()["job"].as_str().unwrap().to_owned();
    fleet.kill_all();
    (0..3).for_each(|peer| fleet.desk.write(&format!("data-{peer}/{lost}.job"), "torn"));
    fleet.start_all();
    eventually("the others are listed", || fleet.http(0, "GET /v1/jobs?with_lost=true", b"").0 == 200);

    let (code, refusal) = fleet.http(0, "GET /v1/jobs", b"");
    assert!(code == 503 && refusal.contains(&lost), "{refusal}");
    assert_eq!(fleet.ask("status").complains(4, &lost).answers().len(), 2);
    assert_eq!(fleet.ask("export --all -o exports").complains(4, &lost).answers().len(), 2);
    assert_eq!(fleet.ask("result proved").complains(0, &lost).answer()["job"], proved);
    fleet.ask("result stopped").complains(4, &stopped);
    fleet.ask("result other").complains(4, &lost);
    fleet.ask(&format!("result {}", &lost[..8])).complains(4, "is lost");
    fleet.ask("recover").exits(0);
    fleet.ask("status").exits(0);
}
