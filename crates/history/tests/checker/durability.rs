//! What may be acknowledged, and what has to survive.

use crate::script::*;
use gridwise_history::{Event, Optimum};
use serde_json::json;

fn unsubmitted() -> Script {
    Script::unsubmitted(STAR, Optimum::Cost(9.into()))
}

#[test]
fn a_job_is_not_acknowledged_by_a_site_alone() {
    let others: Vec<_> = (3..9).collect();
    unsubmitted().kill(3..9).submit().start(3..9).ends(optimal()).breaks(&["two_sites"]);
    unsubmitted().kill(3..8).submit().ends(optimal()).holds();
    let paused = unsubmitted().then(Event::Paused { peers: others.clone() }).submit();
    paused.then(Event::Resumed { peers: others.clone() }).ends(optimal()).breaks(&["two_sites"]);
    let full = unsubmitted().then(Event::DiskFull { peers: others.clone() }).submit();
    full.then(Event::DiskFreed { peers: others }).ends(optimal()).breaks(&["two_sites"]);
}

#[test]
fn a_confirmation_needs_a_way_there_and_a_way_back() {
    let cut_off = |links| unsubmitted().cut(links).submit().heal(links).ends(optimal());
    cut_off("ab ac").breaks(&["two_sites"]);
    cut_off("ba ca").breaks(&["two_sites"]);
    cut_off("ac ba").holds();
}

#[test]
fn an_earlier_attempt_may_have_reached_the_second_site() {
    let attempted = unsubmitted().call(3, submission(), 503, json!({}));
    attempted.kill(3..9).submit().start(3..9).ends(optimal()).holds();
}

#[test]
fn a_lone_survivor_delivers_only_once_a_second_site_is_back() {
    let awaiting = Script::star().kill(1..9).wait(60.0).awaits_second_site(0).wait(5.0);
    awaiting.clone().start([3]).ends(optimal()).holds();
    awaiting.clone().ends(optimal()).breaks(&["two_sites"]);
    awaiting.close(|script| script.awaits_second_site(0)).holds();
}

#[test]
fn no_answer_lacks_a_quorum_unless_the_client_asks() {
    Script::star().ends(without_quorum()).breaks(&["two_sites"]);
}

#[test]
fn a_refusal_does_not_call_a_search_over_too_soon() {
    let begun = Script::synthetic(10_000).work(2, 0..9, 100);
    begun.awaits_second_site(0).work(12, 0..9, 100).ends(synthetic_optimum(10_000)).breaks(&["never_early"]);
}

#[test]
fn a_lone_site_that_never_admits_to_waiting_is_caught_on_the_synthetic_tree() {
    let finished = Script::synthetic(10_000).work(2, 0..9, 100).kill(1..9).work(82, 0..1, 100);
    finished.clone().start([3]).ends(synthetic_optimum(10_000)).holds();
    finished.ends(synthetic_optimum(10_000)).breaks(&["two_sites"]);
}

#[test]
fn a_lone_site_shows_no_new_solution() {
    let alone = Script::star().kill(3..9).wait(20.0).read(0, says("running", Some(10)));
    alone.read(0, says("running", Some(9))).start(3..9).ends(optimal()).breaks(&["two_sites"]);
}

#[test]
fn the_configured_sites_decide_whether_one_is_enough() {
    let by_one_site = |answer| with(answer, "acknowledged", json!("by_one_site"));
    Script::star().ends(by_one_site(optimal())).breaks(&["two_sites"]);
    let mut laptop = unsubmitted().kill(1..9).call(0, submission(), 200, by_one_site(says("queued", None)));
    laptop.records[0].event = Event::Fleet { sites: vec!["a".into()] };
    laptop.clone().ends(by_one_site(optimal())).holds();
    laptop.ends(optimal()).breaks(&["two_sites"]);
}

#[test]
fn an_acknowledged_job_ends() {
    Script::star().wait(99.0).ends(says("running", Some(9))).breaks(&["jobs_end"]);
    Script::star().wait(99.0).close(|script| script.awaits_second_site(0)).breaks(&["jobs_end"]);
    Script::star()
        .wait(20.0)
        .kill(1..9)
        .wait(99.0)
        .close(|script| script.unavailable(0))
        .breaks(&["jobs_end"]);
}

#[test]
fn a_partition_that_lasts_may_stall_a_job() {
    Script::star().cut("ab ac ba ca bc cb").wait(99.0).close(|script| script.unavailable(0)).holds();
}

#[test]
fn a_job_survives_one_site_at_once_and_two_once_it_has_spread() {
    let lost = |script: Script| script.wait(99.0).close(|script| script.unavailable(8));
    lost(Script::star().wipe(0..3).start(0..3)).breaks(&["jobs_end"]);
    lost(Script::star().kill(0..9).start(0..9)).breaks(&["jobs_end"]);
    lost(Script::star().wait(20.0).wipe(0..6).start(0..6)).breaks(&["jobs_end"]);
    lost(Script::star().wipe(0..6).start(0..6)).holds();
}

#[test]
fn an_answer_survives_the_loss_of_its_site() {
    let wiped = Script::star().read(0, optimal()).wipe(0..3).start(0..3);
    wiped.clone().close(|script| script.unavailable(0).read(0, optimal()).read(3, optimal())).holds();
    wiped.clone().close(|script| script.unavailable(0).read(3, optimal())).breaks(&["survives"]);
    wiped.close(|script| script).breaks(&["survives"]);
}

#[test]
fn a_solution_survives_the_loss_of_its_site() {
    let wiped = Script::star().cancel(0, says("cancelled", Some(9))).wipe(0..3);
    wiped.close(|script| script.read(3, says("cancelled", Some(10)))).breaks(&["never_worse", "survives"]);
}
