//! Rule 11: one machine's trouble is that machine's.

use crate::harness::{ENDLESS, Fleet, assert_right, eventually};
use oracle::Case;
use rustix::process::Signal;

fn fleet_of(sites: &str) -> Fleet {
    let mut fleet = Fleet::stopped(sites);
    (0..sites.len()).for_each(|peer| start(&mut fleet, peer));
    fleet
}

fn start(fleet: &mut Fleet, peer: usize) {
    let join = fleet.address(0);
    fleet.spawn(peer, &format!("{} --join {join} --fault-file sick-{peer}", fleet.peer_command(peer)));
}

#[test]
fn peers_that_panic_in_two_sites_do_not_fail_a_job() {
    let fleet = fleet_of("abc");
    (0..2).for_each(|peer| fleet.desk.write(&format!("sick-{peer}"), "panics"));
    fleet.await_founding();
    let case = Case::tied(1);
    fleet.desk.write("case.stp", case.stp());
    assert_right(&case, &fleet.ask_at(&fleet.api(0), "submit case.stp --wait").exits(0).answer());
    assert!(fleet.desk.read("log-0").contains("this peer failed while presolving"));
}

#[test]
fn a_job_is_set_aside_for_aborts_but_never_for_kills() {
    let mut fleet = fleet_of("a");
    let job = fleet.submit(ENDLESS);
    eventually("it saves its search", || fleet.desk.path(format!("data-0/{job}.ledgers")).exists());
    for _ in 0..3 {
        eventually("it searches", || fleet.http(0, "GET /metrics", b"").1.contains("busy_threads 1"));
        fleet.end(0, Signal::KILL);
        start(&mut fleet, 0);
        assert!(fleet.http(0, "GET /metrics", b"").1.contains("setbacks_total 0"));
    }
    fleet.desk.write("sick-0", "memory");
    for _ in 0..2 {
        eventually("it aborts", || !fleet.desk.read("data-0/aborted").is_empty());
        fleet.end(0, Signal::KILL);
        start(&mut fleet, 0);
    }
    let answer = fleet.await_job(&job, "it is set aside", |answer| answer["status"] == "failed");
    assert!(answer["failure"].as_str().unwrap().contains("kept dying while searching"), "{answer}");

    fleet.desk.write("sick-0", "");
    let case = Case::tied(1);
    fleet.desk.write("case.stp", case.stp());
    assert_right(&case, &fleet.ask("submit case.stp --wait").exits(0).answer());
}
