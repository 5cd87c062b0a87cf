//! A peer that has missed a machine's revocation brings the fleet nothing of that machine's, and loses nothing else.

use crate::access::{fleet, revoke, submit};
use crate::harness::{ENDLESS, Fleet, eventually};
use crate::solve::PATH_OF_THREE;
use peer::access::{Authority, Kind, Step};
use protocol::Status;
use protocol::inspect::{ended, job_record};
use rustix::process::Signal;
use std::fs;
use std::ops::Range;

const KEPT_VOUCHED: &str = "has kept only what a quorum holds";

fn stored(fleet: &Fleet, peer: usize, job: &str) -> Option<protocol::inspect::Stored> {
    job_record(&fs::read(fleet.desk.path(format!("data-{peer}/{job}.job"))).ok()?)
}

fn end_at(fleet: &Fleet, peer: usize, job: &str) -> Option<Status> {
    stored(fleet, peer, job)?.end
}

fn await_ready(fleet: &Fleet, peers: Range<usize>) {
    eventually("all are ready", || peers.clone().all(|peer| fleet.http(peer, "GET /readyz", b"").0 == 200));
}

/// Peers 0 to 3 store the revocation of peer 5, which peer 4 misses. Then only those two run, and the thief has forged
/// a proof of the job that is returned.
fn mislead() -> (Fleet, String) {
    let mut fleet = fleet("aabbcc", &[("ann", "admin")]);
    let job = submit(&fleet, "ann", ENDLESS);
    eventually("the thief has a tree", || {
        fleet.ask_at(&fleet.api(5), &format!("status {job}"));
        stored(&fleet, 5, &job).is_some_and(|it| it.cost < u64::MAX)
    });
    (4..6).for_each(|peer| fleet.kill(peer));
    revoke(&fleet, "machine revoke m5", 0);
    (0..4).for_each(|peer| fleet.kill(peer));
    let record = fleet.desk.path(format!("data-5/{job}.job"));
    fs::write(&record, ended(&fs::read(&record).unwrap(), Status::Optimal).unwrap()).unwrap();
    fleet.start(5);
    fleet.start(4);
    eventually("it is misled", || end_at(&fleet, 4, &job) == Some(Status::Optimal));
    fleet.kill(5);
    (fleet, job)
}

/// The fleet has its quorum before the misled peer meets it.
fn heal(fleet: &mut Fleet, job: &str) {
    (0..4).for_each(|peer| fleet.start(peer));
    fleet.ask_as("ann", &fleet.api(0), &format!("status {job}")).exits(0);
    fleet.start(4);
    await_ready(fleet, 0..5);
    for peer in 0..5 {
        let answer = fleet.ask_as("ann", &fleet.api(peer), &format!("status {job}")).exits(0).answer();
        assert_eq!(answer["status"], "running", "at peer {peer}");
    }
}

#[test]
fn a_false_proof_goes_no_further_than_the_peer_that_missed_the_revocation() {
    let (mut fleet, job) = mislead();
    fleet.kill(4);
    heal(&mut fleet, &job);
    assert!((0..4).all(|peer| !fleet.desk.read(&format!("log-{peer}")).contains("missed")));
}

#[test]
fn nor_does_it_if_the_operator_tells_that_peer_first() {
    let (mut fleet, job) = mislead();
    fleet.desk.run(&format!("machine revoke m5 --keys . --peer {}", fleet.api(4))).complains(4, "holds here");
    fleet.kill(4);
    heal(&mut fleet, &job);
}

#[test]
fn a_peer_whose_new_file_has_the_revocation_is_late_too_and_keeps_what_was_acknowledged() {
    let mut fleet = fleet("abc", &[("ann", "admin")]);
    let job = submit(&fleet, "ann", PATH_OF_THREE);
    eventually("it is stored", || end_at(&fleet, 2, &job) == Some(Status::Optimal));
    fleet.kill(2);
    revoke(&fleet, "machine revoke stolen --unlisted", 0);
    fleet.desk.run("machine add new --site c --keys . -o new.toml").exits(0);
    fleet.desk.write("machine-2.toml", fleet.desk.read("new.toml"));
    let ends = fleet.desk.read("log-2").matches("job ended").count();
    fleet.start(2);
    eventually("it has asked", || fleet.desk.read("log-2").contains(KEPT_VOUCHED));
    await_ready(&fleet, 0..3);
    assert_eq!(fleet.desk.read("log-2").matches("job ended").count(), ends, "it had dropped the proof");
}

#[test]
fn late_peers_keep_all_if_they_are_the_quorum_or_the_last() {
    for survivors in [2, 1] {
        let mut fleet = fleet("ab", &[("ann", "admin")]);
        let job = submit(&fleet, "ann", PATH_OF_THREE);
        fleet.ask_as("ann", &fleet.api(0), &format!("result {job} --wait")).exits(0);
        revoke(&fleet, "machine revoke stolen --unlisted", 0);
        (0..2).for_each(|peer| fleet.kill(peer));
        for (peer, site) in [(0, 'a'), (1, 'b')] {
            let data = fleet.desk.path(format!("data-{peer}"));
            if peer < survivors {
                fs::remove_file(data.join("revocations"))
            } else {
                fs::remove_dir_all(data)
            }
            .unwrap();
            fleet
                .desk
                .run(&format!("machine add new-{peer} --site {site} --keys . -o new-{peer}.toml"))
                .exits(0);
            fleet.desk.write(&format!("machine-{peer}.toml"), fleet.desk.read(&format!("new-{peer}.toml")));
            fleet.start(peer);
        }
        let answer = fleet.ask_as("ann", &fleet.api(1), &format!("result {job} --without-quorum")).exits(0);
        assert_eq!(answer.answer()["status"], "optimal");
        eventually("it is excused", || fleet.desk.read("log-0").contains("keeps all"));
    }
}

#[test]
fn a_late_peer_keeps_its_old_proof_though_only_one_peer_saw_the_revocation_succeed() {
    let mut fleet = fleet("aabbc", &[("ann", "admin")]);
    let job = submit(&fleet, "ann", ENDLESS);
    eventually("it has a tree", || {
        fleet.ask_at(&fleet.api(4), &format!("status {job}"));
        stored(&fleet, 4, &job).is_some_and(|it| it.cost < u64::MAX)
    });
    fleet.kill(4);
    let record = fleet.desk.path(format!("data-4/{job}.job"));
    fs::write(&record, ended(&fs::read(&record).unwrap(), Status::Optimal).unwrap()).unwrap();
    revoke(&fleet, "machine revoke stolen --unlisted", 0);
    let revocations = |fleet: &Fleet, peer| fleet.desk.path(format!("data-{peer}/revocations"));
    let has_seen =
        |peer| fs::read_to_string(revocations(&fleet, peer)).is_ok_and(|it| it.matches("seen ").count() == 2);
    let witness = (0..4).rfind(|&peer| has_seen(peer)).expect("a quorum was in time");
    for peer in (0..4).filter(|&peer| peer != witness) {
        fleet.wipe(peer);
        fleet.start(peer);
        await_ready(&fleet, 0..4);
    }
    fleet.start(4);
    eventually("it has asked", || fleet.desk.read("log-4").contains(KEPT_VOUCHED));
    assert_eq!(end_at(&fleet, 4, &job), Some(Status::Optimal));
}

#[test]
fn a_peer_that_was_only_down_keeps_its_plans_and_a_proof_that_no_other_has() {
    let mut fleet = fleet("abc", &[("ann", "admin")]);
    let job = submit(&fleet, "ann", ENDLESS);
    eventually("it has a tree", || {
        fleet.ask_at(&fleet.api(2), &format!("status {job}"));
        stored(&fleet, 2, &job).is_some_and(|it| it.cost < u64::MAX)
    });
    let plan = fleet.desk.path(format!("data-2/{}.plan", submit(&fleet, "ann", ENDLESS)));
    eventually("it has ledgers", || plan.with_extension("ledgers").exists());
    fleet.kill(2);
    let plan_written = || plan.metadata().unwrap().modified().unwrap();
    let before = plan_written();
    // As if it had finished the search just before.
    let record = fleet.desk.path(format!("data-2/{job}.job"));
    let proved = ended(&fs::read(&record).unwrap(), Status::Optimal).unwrap();
    fs::write(&record, &proved).unwrap();
    revoke(&fleet, "machine revoke stolen --unlisted", 0);
    fleet.start(2);
    eventually("it has asked", || fleet.desk.read("log-2").contains(KEPT_VOUCHED));
    assert_eq!((end_at(&fleet, 2, &job), plan_written()), (Some(Status::Optimal), before));
}

#[test]
fn a_revocation_that_broke_off_and_is_repeated_makes_only_the_absent_peer_late() {
    for steps in [2, 3] {
        let mut fleet = fleet("abc", &[("ann", "admin")]);
        let job = submit(&fleet, "ann", PATH_OF_THREE);
        eventually("all have a job", || (0..3).all(|peer| end_at(&fleet, peer, &job).is_some()));
        fleet.kill(2);
        for (step, count) in [Step::Short, Step::Long, Step::Long].into_iter().take(steps).zip(1..) {
            let sign = |keys: &mut Authority| keys.revoke(Kind::Machine, "stolen", step);
            let lines = Authority::change(&fleet.desk.path("."), sign).unwrap().join("\n");
            let tell = || fleet.http(0, "POST /v1/revocations", lines.as_bytes()).0 == 200;
            eventually("all but the last step are stored", || count == steps || tell());
        }
        revoke(&fleet, "machine revoke stolen --unlisted", 0);
        assert!(!fleet.desk.read("log-0").contains("has missed"), "a peer that was in time is late");
        fleet.start(2);
        eventually("it has asked", || fleet.desk.read("log-2").contains(KEPT_VOUCHED));
    }
}

/// These peers of the third site search on, and hear nobody else from before a revocation until after it.
/// Returns whether the first of them then keeps its plan, and so its ledgers.
fn keeps_its_search(sites: &str, cut_off: Range<usize>) -> bool {
    let mut fleet = fleet(sites, &[("ann", "admin")]);
    let plan = fleet.desk.path(format!("data-4/{}.plan", submit(&fleet, "ann", ENDLESS)));
    let ledgers = plan.with_extension("ledgers");
    let written = |path: &std::path::Path| path.metadata().and_then(|file| file.modified()).ok();
    let await_checkpoint = || {
        let last = written(&ledgers);
        eventually("it saves its ledgers", || written(&ledgers) > last);
    };
    await_checkpoint();
    (0..4).for_each(|peer| fleet.kill(peer));
    eventually("it has read all that they sent", || {
        fleet.http(4, "GET /readyz", b"").1.contains("second site")
    });
    cut_off.clone().for_each(|peer| fleet.signal(peer, Signal::STOP));
    (0..4).for_each(|peer| fleet.start(peer));
    eventually("they are a quorum", || fleet.http(0, "GET /v1/jobs", b"").0 == 200);
    revoke(&fleet, "machine revoke stolen --unlisted", 0);
    let held = |peer| {
        let text = fleet.desk.read(&format!("data-{peer}/revocations"));
        text.lines().filter(|line| !line.starts_with("seen ")).count()
    };
    eventually("none of them lacks a line, or is late", || (1..4).all(|peer| held(peer) == held(0)));
    (0..4).for_each(|peer| fleet.signal(peer, Signal::STOP));
    cut_off.for_each(|peer| fleet.signal(peer, Signal::CONT));
    await_checkpoint();
    let before = written(&plan);
    (0..4).for_each(|peer| fleet.signal(peer, Signal::CONT));
    eventually("it has asked", || fleet.desk.read("log-4").contains(KEPT_VOUCHED));
    written(&plan) == before
}

#[test]
fn a_peer_that_has_run_on_alone_keeps_its_search() {
    assert!(keeps_its_search("aabbc", 4..5));
}

#[test]
fn so_do_two_that_have_heard_only_each_other() {
    known::fails("late-peers-drop-their-own-search", "it is dropped", || {
        assert!(keeps_its_search("aabbcc", 4..6), "it is dropped");
    });
}

#[test]
fn empty_peers_found_no_fleet_beside_a_late_seed() {
    let mut fleet = Fleet::of("aab");
    let job = fleet.submit(PATH_OF_THREE);
    await_ready(&fleet, 0..3);
    eventually("the seed has the job", || stored(&fleet, 1, &job).is_some());
    fleet.kill(1);
    revoke(&fleet, "machine revoke scrapped --unlisted", 0);
    [0, 2].into_iter().for_each(|peer| fleet.wipe(peer));
    [1, 0, 2].into_iter().for_each(|peer| fleet.start(peer));
    for _ in 0..4 {
        let (code, list) = fleet.http(0, "GET /v1/jobs", b"");
        assert!(code == 503 || list.contains(&job), "{list}");
    }
}
