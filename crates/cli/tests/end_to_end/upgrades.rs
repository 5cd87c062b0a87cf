//! Neighbouring versions of the protocol in one fleet. Only the newer one says which peer ended a job.

use crate::harness::{ENDLESS, Fleet, eventually};
use crate::solve::PATH_OF_THREE;
use peer::{PREVIOUS_VERSION, VERSION};
use rustix::process::Signal;
use serde_json::Value;
use std::collections::BTreeSet;
use std::fs;

const PEERS: std::ops::Range<usize> = 0..3;

fn start(fleet: &mut Fleet, peer: usize, version: u8) {
    let seeds = PEERS.map(|seed| fleet.address(seed)).collect::<Vec<_>>().join(",");
    fleet.spawn(peer, &format!("{} --join {seeds} --protocol {version}", fleet.peer_command(peer)));
}

fn restart(fleet: &mut Fleet, peer: usize, version: u8) {
    fleet.end(peer, Signal::TERM);
    start(fleet, peer, version);
    eventually("all are ready", || {
        PEERS.into_iter().all(|peer| fleet.http(peer, "GET /readyz", b"").0 == 200)
    });
    assert_eq!(versions_on_disk(fleet, peer), [version].into());
}

fn versions_on_disk(fleet: &Fleet, peer: usize) -> BTreeSet<u8> {
    let files =
        fs::read_dir(fleet.desk.path(format!("data-{peer}"))).unwrap().map(|file| file.unwrap().path());
    let is_record =
        |name: &str| [".job", ".ledgers", "roster", "keepers"].iter().any(|end| name.ends_with(end));
    let records = files.filter(|path| is_record(path.to_str().unwrap()));
    records.filter_map(|path| fs::read(path).ok()?.first().copied()).collect()
}

/// What each peer says of a new job once it is proved.
fn solve_anew(fleet: &Fleet) -> Vec<Value> {
    let job = fleet.submit(PATH_OF_THREE);
    PEERS
        .map(|peer| fleet.ask_at(&fleet.api(peer), &format!("result {job} --wait")).exits(0).answer())
        .collect()
}

#[test]
fn jobs_and_disks_carry_over_an_upgrade_and_back() {
    let mut fleet = Fleet::stopped("abc");
    PEERS.for_each(|peer| start(&mut fleet, peer, PREVIOUS_VERSION));
    let proved = solve_anew(&fleet).remove(0);
    let endless = fleet.submit(ENDLESS);
    fleet.await_job(&endless, "some nodes", |answer| answer["nodes"].as_u64() > Some(100));
    let nodes = fleet.ask(&format!("cancel {endless}")).exits(0).answer()["nodes"].as_u64();

    for peer in PEERS {
        restart(&mut fleet, peer, VERSION);
        assert!(solve_anew(&fleet).iter().all(|answer| answer["cost"] == proved["cost"]));
    }
    eventually("the fleet speaks the new version", || {
        solve_anew(&fleet).iter().all(|answer| answer["ended_by"].is_string())
    });

    restart(&mut fleet, 0, PREVIOUS_VERSION);
    assert_eq!(solve_anew(&fleet)[0]["cost"], proved["cost"]);
    let old = fleet.ask(&format!("result {}", proved["job"].as_str().unwrap())).exits(0).answer();
    assert_eq!(old["edges"], proved["edges"]);
    let resumed = fleet.ask(&format!("resume {endless}")).exits(0).answer();
    fleet.await_job(resumed["job"].as_str().unwrap(), "its progress", |answer| {
        answer["nodes"].as_u64() > nodes
    });
}

/// The last release rounded a gap of 1.9 millionths to 2, so the first attempt here makes the job that it would have.
#[test]
fn a_retry_across_the_upgrade_finds_the_job_that_the_last_release_made() {
    let mut fleet = Fleet::stopped("abc");
    PEERS.for_each(|peer| start(&mut fleet, peer, PREVIOUS_VERSION));
    solve_anew(&fleet);
    let post = |fleet: &Fleet, target: &str, body: &str, field: &str| {
        let mut reply = (0, String::new());
        eventually(target, || {
            reply = fleet.http(0, &format!("POST {target}"), body.as_bytes());
            reply.0 == 200
        });
        serde_json::from_str::<Value>(&reply.1).unwrap()[field].as_str().unwrap().to_owned()
    };
    let ticket = post(&fleet, "/v1/tickets", "", "ticket");
    let submit =
        |fleet: &Fleet, query, file| post(fleet, &format!("/v1/jobs?ticket={ticket}&{query}"), file, "job");
    let named = submit(&fleet, "gap=0.000002&name=north", PATH_OF_THREE);
    let unnamed = submit(&fleet, "gap=0.000002", PATH_OF_THREE);
    let synthetic = submit(&fleet, "gap=0.000002", "SYNTHETIC nodes=1 seed=7\n");
    PEERS.for_each(|peer| restart(&mut fleet, peer, VERSION));
    assert_eq!(submit(&fleet, "gap=0.0000019", "SYNTHETIC nodes=1 seed=7\n"), synthetic);
    assert_eq!(submit(&fleet, "gap=0.0000019&name=north", PATH_OF_THREE), named);
    assert_eq!(submit(&fleet, "gap=0.0000019", PATH_OF_THREE), unnamed);
    fleet.wipe(0);
    fleet.start(0);
    assert_eq!(submit(&fleet, "gap=0.0000019&name=north", PATH_OF_THREE), named, "at an empty peer");
    eventually("it is forgotten", || fleet.ask(&format!("forget {unnamed}")).code == Some(0));
    eventually("it has heard", || {
        fleet.http(0, &format!("GET /v1/jobs/{unnamed}"), b"").1.contains("forgotten")
    });
    assert_eq!(submit(&fleet, "gap=0.0000019", PATH_OF_THREE), unnamed, "once it is forgotten");

    let other_file = format!("{PATH_OF_THREE}\n");
    let mut jobs = BTreeSet::from([named, unnamed, submit(&fleet, "gap=0.000002", &other_file)]);
    for query in
        ["gap=0.000003", "gap=0.000002&name=south", "gap=0.000002&priority=1", "gap=0.000002&assurance=plain"]
    {
        jobs.insert(submit(&fleet, query, PATH_OF_THREE));
    }
    assert_eq!(jobs.len(), 7);
}

#[test]
fn the_program_has_the_changelogs_latest_version() {
    let latest =
        include_str!("../../../../CHANGELOG.md").lines().find_map(|line| line.strip_prefix("## ")).unwrap();
    assert!(crate::harness::Desk::new().run("--version").stdout.starts_with(&format!("gridwise {latest} ")));
}

#[test]
fn a_fleet_that_may_go_back_takes_no_job_that_the_previous_release_cannot_read() {
    const PRIZES: &str = "SECTION Graph\nNodes 2\nEdges 1\nE 1 2 6\nEND\nSECTION Terminals\nTerminals 2\nRootP 1\nTP 2 60\nEND\nEOF\n";
    let mut fleet = Fleet::stopped("abc");
    PEERS.for_each(|peer| start(&mut fleet, peer, if peer == 2 { PREVIOUS_VERSION } else { VERSION }));
    solve_anew(&fleet);
    let submit = |fleet: &Fleet, peer, query, file: &str| {
        fleet.http(peer, &format!("POST /v1/jobs{query}"), file.as_bytes()).0
    };
    for peer in [0, 2] {
        eventually("it has met the old peer", || submit(&fleet, peer, "", PRIZES) == 409);
        assert_eq!(submit(&fleet, peer, "?without=components", PATH_OF_THREE), 409);
    }
    let of_two = |head: &str, prize: &str, tail: &str| {
        let (graph, count) = ("SECTION Graph\nNodes 2\nEdges 1\nE 1 2 6\nEND", 2 + prize.lines().count());
        format!("{head}{graph}\nSECTION Terminals\nTerminals {count}\nT 1\nT 2\n{prize}END\n{tail}EOF\n")
    };
    for (file, status) in [
        (of_two("", "", "SECTION Groups\nGroups 0\nEND\n"), 409),
        (of_two("", "TP 2 5\n", ""), 409),
        (of_two("SECTION Comment\nProblem \"Prize-Collecting\"\nEND\n", "", ""), 409),
        (of_two("#toll 2 5\n", "", ""), 409),
        (of_two("#toll 2 7\n", "", ""), 200),
    ] {
        assert_eq!(submit(&fleet, 0, "", &file), status, "{file}");
    }
    restart(&mut fleet, 2, VERSION);
    eventually("the fleet takes it", || submit(&fleet, 0, "", PRIZES) == 200);
}
