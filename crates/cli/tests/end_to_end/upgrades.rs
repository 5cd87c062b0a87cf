//! A fleet is upgraded by restarting every peer with the new release.

use crate::harness::{ENDLESS, Fleet, eventually};
use crate::solve::PATH_OF_THREE;
use peer::access::Revocations;
use peer::network::Network;
use peer::{FleetFile, WIRE_VERSION};
use protocol::inspect::{job_record, ledgers_cover, ledgers_record};
use protocol::{DISK_FORMAT, Event, Lane};
use serde_json::Value;
use std::collections::BTreeSet;
use std::fs;
use std::net::UdpSocket;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use tokio::sync::mpsc;

const PEERS: std::ops::Range<usize> = 0..3;

/// Of `examples/dense-core.stp`, which the stopped and the running job search.
const OPTIMUM: u64 = 18157;

/// What `scripts/record-disks.py` had each release write.
const STORED: [&[u8]; 5] = [
    include_bytes!("../stored/0.2.tar.zst"),
    include_bytes!("../stored/0.3.tar.zst"),
    include_bytes!("../stored/0.4.tar.zst"),
    include_bytes!("../stored/0.5.tar.zst"),
    include_bytes!("../stored/0.6.tar.zst"),
];

/// A stopped fleet with that release's keys and disks, and what it last said.
fn unpack(archive: &[u8]) -> (Fleet, Value) {
    let fleet = Fleet::stopped("abc");
    tar::Archive::new(zstd::Decoder::new(archive).unwrap()).unpack(fleet.desk.path(".")).unwrap();
    let answers = serde_json::from_str(&fleet.desk.read("answers.json")).unwrap();
    (fleet, answers)
}

fn id(answer: &Value) -> &str {
    answer["job"].as_str().unwrap()
}

fn listed(fleet: &Fleet) -> BTreeSet<String> {
    let list: Value = serde_json::from_str(&crate::http::insist(fleet, 0, "GET /v1/jobs", b"").1).unwrap();
    list["jobs"].as_array().unwrap().iter().map(|job| id(job).to_owned()).collect()
}

fn record(fleet: &Fleet, peer: usize, answer: &Value, kind: &str) -> Vec<u8> {
    fs::read(fleet.desk.path(format!("data-{peer}/{}.{kind}", id(answer)))).unwrap_or_default()
}

/// A search takes over no bound that the checker has not passed (rule 13).
fn opens_whole(archive: &[u8], checked_its_bounds: bool) {
    let (mut fleet, old) = unpack(archive);
    let [proved, stopped, running] = ["proved", "stopped", "running"].map(|name| &old[name]);
    let progress = |fleet: &Fleet, job| record(fleet, 0, job, "ledgers");
    let [when_stopped, while_running] = [stopped, running].map(|job| progress(&fleet, job));
    fleet.start_all();

    for peer in PEERS {
        for before in [proved, stopped] {
            let now = fleet.ask_at(&fleet.api(peer), &format!("result {}", id(before))).answer();
            for field in ["name", "owner", "status", "cost", "lower_bound", "edges", "nodes", "ended_by"] {
                assert_eq!(now[field], before[field], "the {field} of {}", before["name"]);
            }
            assert_eq!(record(&fleet, peer, before, "job")[0], DISK_FORMAT);
        }
    }
    let listed = fleet.ask("status").exits(0).stdout;
    assert!([proved, stopped, running].iter().all(|job| listed.contains(id(job))), "{listed}");
    assert_eq!(fleet.ask(&format!("status {}", id(&old["forgotten"]))).answer()["status"], "forgotten");

    fleet.desk.write("path.stp", old["file"].as_str().unwrap());
    let answer = fleet.ask(&format!("result {} --certificate path.proof", id(proved))).exits(0).stdout;
    fleet.desk.write("path.json", answer);
    fleet.desk.run("check path.stp path.json --certificate path.proof").exits(0);

    let resumed = fleet.ask(&format!("resume {}", id(stopped))).exits(0).answer();
    for (job, before, codes) in [(running, running, while_running), (&resumed, stopped, when_stopped)] {
        // A proof deletes the ledgers, and may come before the next checkpoint.
        let now = fleet.await_job(id(job), "it searches on", |now| {
            let stored = progress(&fleet, job);
            let is_new = ledgers_record(&stored).is_some_and(|it| Some(it) != ledgers_record(&codes));
            assert!(!is_new || ledgers_cover(&stored, &codes, true), "{} began again", before["name"]);
            now["status"] == "optimal" || (is_new && now["nodes"].as_u64() > before["nodes"].as_u64())
        });
        let [cost, bound] = ["cost", "lower_bound"].map(|field| now[field].as_u64().unwrap());
        let kept = if checked_its_bounds { before["lower_bound"].as_u64().unwrap() } else { 0 };
        assert!((kept..=OPTIMUM).contains(&bound), "{now}");
        assert!((OPTIMUM..=before["cost"].as_u64().unwrap()).contains(&cost), "{now}");
    }
}

#[test]
fn the_disks_of_0_2_open_whole() {
    opens_whole(STORED[0], false);
}

#[test]
fn the_disks_of_0_3_open_whole() {
    opens_whole(STORED[1], true);
}

#[test]
fn the_disks_of_0_4_open_whole() {
    opens_whole(STORED[2], true);
}

#[test]
fn the_disks_of_0_5_open_whole() {
    opens_whole(STORED[3], true);
}

#[test]
fn the_disks_of_0_6_open_whole() {
    opens_whole(STORED[4], true);
}

#[test]
fn disks_of_0_6_that_hold_rival_trees_settle_on_one() {
    let (mut fleet, old) = unpack(include_bytes!("../stored/0.6-rivals.tar.zst"));
    let rivals = old["rivals"].as_array().unwrap();
    let stored = |fleet: &Fleet| {
        let tree = |peer| job_record(&record(fleet, peer, &rivals[0], "job")).unwrap().tree;
        BTreeSet::from_iter(PEERS.map(tree))
    };
    assert_eq!(stored(&fleet).len(), 2);
    fleet.start_all();
    let shown =
        |peer| fleet.ask_at(&fleet.api(peer), &format!("result {}", id(&rivals[0]))).exits(0).answer();
    let first = shown(0);
    assert!(rivals.iter().any(|rival| rival["edges"] == first["edges"]));
    assert!(PEERS.map(shown).all(|answer| answer["edges"] == first["edges"]));
    eventually("every disk has that tree", || stored(&fleet).len() == 1);
}

#[test]
fn a_retry_across_the_upgrade_finds_its_job() {
    let (mut fleet, old) = unpack(STORED[4]);
    fleet.start_all();
    let [ticket, query, file] = ["ticket", "query", "file"].map(|name| old[name].as_str().unwrap());
    let submit = |peer, file: &str| {
        let target = format!("POST /v1/jobs?{query}&ticket={ticket}");
        let (code, answer) = crate::http::insist(&fleet, peer, &target, file.as_bytes());
        assert_eq!(code, 200, "{answer}");
        id(&serde_json::from_str(&answer).unwrap()).to_owned()
    };
    let before = listed(&fleet);
    assert!(PEERS.clone().all(|peer| submit(peer, file) == id(&old["proved"])));
    assert_eq!(listed(&fleet), before);
    let export = include_bytes!("../stored/exports/plain.tar");
    let restore = |peer| {
        let (code, answer) =
            crate::http::insist(&fleet, peer, &format!("POST /v1/restore?ticket={ticket}"), export);
        assert_eq!(code, 200, "{answer}");
        id(&serde_json::from_str(&answer).unwrap()).to_owned()
    };
    let restored = BTreeSet::from_iter(PEERS.map(restore));
    assert_eq!((restored.len(), listed(&fleet)), (1, &before | &restored));
    let unverified = format!("POST /v1/jobs?{}&ticket={ticket}", query.replace("certify", "plain"));
    assert_eq!(crate::http::insist(&fleet, 0, &unverified, file.as_bytes()).0, 400);
    let another = submit(0, PATH_OF_THREE);
    assert!(another != id(&old["proved"]) && submit(1, PATH_OF_THREE) == another);
    fleet.ask_at(&fleet.api(2), &format!("forget {}", id(&old["proved"]))).exits(0);
    assert_eq!(submit(2, file), id(&old["proved"]));
}

/// Today's release would make other settings of it, and so another id.
#[test]
fn so_does_one_whose_release_read_the_file_otherwise() {
    for (archive, is_of_0_2) in STORED[..4].iter().zip([true, false, false, false]) {
        let (mut fleet, old) = unpack(archive);
        fleet.start_all();
        let [ticket, query, file] = ["ticket", "query", "file"].map(|name| old[name].as_str().unwrap());
        let (target, before) = (format!("POST /v1/jobs?{query}&ticket={ticket}"), listed(&fleet));
        let (code, answer) = crate::http::insist(&fleet, 0, &target, file.as_bytes());
        // It rounded the gap otherwise, so the retry looks like another submission. That makes no twin.
        let expected = if is_of_0_2 { (400, "other parameters") } else { (200, id(&old["proved"])) };
        assert!(code == expected.0 && answer.contains(expected.1), "{code} {answer}");
        assert_eq!(listed(&fleet), before);
    }
}

/// Its transport alone, with the fleet's own keys, in the place of peer 1.
fn of_another_release(fleet: &Fleet, version: u8) -> (Arc<Network>, mpsc::Receiver<Event>) {
    let keys = FleetFile::read(&fleet.desk.path("fleet.toml")).unwrap();
    let socket = UdpSocket::bind(fleet.address(1)).unwrap();
    let (address, (events, received)) = (socket.local_addr().unwrap(), mpsc::channel(1));
    let revocations = Revocations::open(&keys, None, false);
    (Network::open(&keys, revocations, version, socket, address, events).unwrap(), received)
}

#[test]
fn peers_of_two_releases_refuse_each_other_and_say_why() {
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let _inside = runtime.enter();
    for (version, calls_first) in [(WIRE_VERSION - 1, true), (WIRE_VERSION + 1, false)] {
        let mut fleet = Fleet::of("a");
        let job = fleet.submit(PATH_OF_THREE);
        let before = fleet.ask(&format!("result {job} --wait")).exits(0).answer();
        let (other, mut received) = of_another_release(&fleet, version);
        if calls_first {
            other.send(fleet.address(0).parse().unwrap(), Lane::Urgent, [version].as_slice().into());
        } else {
            fleet.kill(0);
            fleet.start_joining(0, &fleet.address(1));
        }
        eventually("the peer says why", || {
            fleet.desk.read("log-0").contains("that peer is of another release")
        });
        eventually("the other is told", || other.counters.handshakes_refused.load(Ordering::Relaxed) > 0);
        assert!(received.try_recv().is_err());
        assert_eq!(fleet.ask(&format!("result {job}")).exits(0).answer()["edges"], before["edges"]);
    }
}

#[test]
fn a_peer_that_is_upgraded_first_tells_clients_what_it_waits_for() {
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let _inside = runtime.enter();
    let mut fleet = Fleet::of("ab");
    let job = fleet.submit(ENDLESS);
    fleet.kill_all();
    let _other = of_another_release(&fleet, WIRE_VERSION - 1);
    fleet.start(0);
    let cause = format!("the peer at {} is of another release", fleet.address(1));
    for target in ["GET /readyz".into(), format!("GET /v1/jobs/{job}")] {
        eventually(&target, || matches!(fleet.http(0, &target, b""), (503, why) if why.contains(&cause)));
    }
}

#[test]
fn the_program_has_the_changelogs_latest_version() {
    let mut headings =
        include_str!("../../../../CHANGELOG.md").lines().filter_map(|line| line.strip_prefix("## "));
    let latest = headings.find(|&own| own != "Unreleased").unwrap();
    assert!(crate::harness::Desk::new().run("--version").stdout.starts_with(&format!("gridwise {latest} ")));
}

#[test]
fn empty_peers_found_no_fleet_beside_a_seed_of_another_release() {
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let _inside = runtime.enter();
    let mut fleet = Fleet::stopped("aab");
    let _other = of_another_release(&fleet, WIRE_VERSION - 1);
    [0, 2].into_iter().for_each(|peer| fleet.start(peer));
    assert_eq!([(); 4].map(|()| fleet.http(0, "GET /v1/jobs", b"").0), [503; 4]);
}

#[test]
fn a_start_with_a_longer_name_is_read_as_earlier_releases_did() {
    let desk = crate::harness::Desk::new();
    desk.write("job.stp", format!("SECTION StartTree\nE 1 2\nEND\n{PATH_OF_THREE}"));
    assert!(desk.run("solve job.stp --json").exits(0).answer()["start"].is_object());
}

#[test]
fn a_job_keeps_its_decimals_though_its_prizes_would_now_get_others() {
    for archive in [
        &include_bytes!("../stored/0.3-huge-prize.tar.zst")[..],
        include_bytes!("../stored/0.3-rounded.tar.zst"),
    ] {
        let (mut fleet, old) = unpack(archive);
        fleet.start_all();
        let now = fleet.ask(&format!("result {}", id(&old["proved"]))).answer();
        for field in ["status", "cost", "lower_bound", "edges"] {
            assert_eq!(now[field], old["proved"][field], "{field}");
        }
    }
}
