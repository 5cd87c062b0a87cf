//! Bugs planted in the engine of real peers. Under `--verify` none gives a wrong answer.

use crate::certificates::{BY_LONG_SEARCH, UNEVEN_OPTIMUM, hypercube, uneven_hypercube};
use crate::harness::{Desk, Fleet, Ran, eventually};

const REFUSAL: &str = "without the checker's receipt";

/// The first peer has the bug, and is handed the job.
fn fleet_with(flaw: &'static str) -> Fleet {
    let mut fleet = Fleet::stopped("abc");
    for peer in 0..3 {
        fleet.flaw = (peer == 0).then_some(flaw);
        fleet.start(peer);
    }
    fleet.await_founding();
    fleet.desk.write("job.stp", uneven_hypercube());
    fleet
}

#[test]
fn a_fleet_proves_the_optimum_though_one_peer_has_a_bug_and_another_is_killed() {
    for (flaw, complaint) in
        [("GiftsFinish", REFUSAL), ("HalfFinishes", REFUSAL), ("DamagedPlan", "not what presolve left")]
    {
        let mut fleet = fleet_with(flaw);
        fleet.ask_at(&fleet.api(0), &format!("submit job.stp {BY_LONG_SEARCH} --verify")).exits(0);
        eventually(complaint, || fleet.desk.read("log-0").contains(complaint));
        fleet.kill(2);
        fleet.start(2);
        let answer = fleet.ask("result job --wait").exits(0).answer();
        assert_eq!(
            (&answer["status"], &answer["cost"]),
            (&"optimal".into(), &UNEVEN_OPTIMUM.into()),
            "{flaw}"
        );
    }
}

/// Its bounds come within a fiftieth of the optimum, and no search closes it in a test's time.
#[test]
fn a_bound_of_presolve_that_is_too_high_is_not_shown_and_stops_no_job() {
    let desk = Desk::new();
    desk.write("job.stp", hypercube(9));
    let bound_at_gap = |flags: &str| {
        let without = "--without heuristics,counting,cover-bound";
        let mut command =
            desk.command(&format!("solve job.stp --json --no-save --threads 1 {without} {flags}"));
        let ran = Ran::from(command.env("GRIDWISE_TEST_FLAW", "InflatedPresolveBound").output().unwrap());
        ran.exits(3).answer()["lower_bound"].as_u64().unwrap()
    };
    assert!(bound_at_gap("--gap 0.12 --no-verify") > 292, "the flaw does no harm");
    assert!((270..=292).contains(&bound_at_gap("--gap 0.12")));
}

#[test]
fn an_estimate_runs_the_checker_unless_it_is_told_not_to() {
    let desk = Desk::new();
    desk.write("job.stp", uneven_hypercube());
    let estimate = |flags: &str| {
        let mut command =
            desk.command(&format!("estimate job.stp {BY_LONG_SEARCH} --seconds 0.1 --json {flags}"));
        Ran::from(command.env("GRIDWISE_TEST_FLAW", "DamagedPlan").output().unwrap())
    };
    assert!(estimate("").stderr.contains("not what presolve left"));
    assert_eq!(estimate("--no-verify").exits(0).answer()["assurance"], "plain");
}

#[test]
fn one_machine_fails_rather_than_answer_with_such_a_bug() {
    let desk = Desk::new();
    desk.write("job.stp", uneven_hypercube());
    for (flaw, complaint) in
        [("GiftsFinish", REFUSAL), ("HalfFinishes", REFUSAL), ("DamagedPlan", "not what presolve left")]
    {
        let mut command =
            desk.command(&format!("solve job.stp {BY_LONG_SEARCH} --verify --threads 4 --json"));
        let ran = Ran::from(command.env("GRIDWISE_TEST_FLAW", flaw).output().unwrap()).exits(1);
        assert!(ran.answer()["failure"].as_str().unwrap().contains(complaint), "{}", ran.stdout);
    }
}

#[test]
fn a_presolve_that_wrongly_finds_no_tree_ends_no_job() {
    let fleet = fleet_with("FalseInfeasible");
    fleet.desk.write("job.stp", crate::solve::PATH_OF_THREE);
    assert_eq!(fleet.ask("submit job.stp --wait").exits(0).answer()["status"], "optimal");
    let mut command = fleet.desk.command("solve job.stp --json");
    let ran = Ran::from(command.env("GRIDWISE_TEST_FLAW", "FalseInfeasible").output().unwrap());
    assert_eq!(ran.exits(1).answer()["status"], "failed");
}
