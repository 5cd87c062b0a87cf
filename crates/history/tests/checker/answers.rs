//! What one answer can get wrong by itself.

use crate::script::*;
use gridwise_history::{Event, Job, Optimum, Reply, Request};
use serde_json::json;

#[test]
fn a_plain_run_holds() {
    Script::star()
        .read(3, says("running", Some(10)))
        .read(6, says("running", Some(9)))
        .ends(optimal())
        .holds();
}

#[test]
fn a_history_that_shows_nothing_does_not_pass() {
    Script::star().read(0, optimal()).breaks(&["well_formed"]);
    let silent = Script::unsubmitted(STAR, Optimum::Unknown).close(|script| script);
    silent.breaks(&["well_formed", "jobs_end"]);
}

#[test]
fn replies_outside_the_api_are_reported() {
    Script::star().unavailable(3).ends(optimal()).holds();
    Script::star().call(3, reading(None), 404, json!({})).ends(optimal()).breaks(&["well_formed"]);
    for answer in [says("solved", None), says("running", None), says("queued", Some(10))] {
        Script::star().read(3, answer).ends(optimal()).breaks(&["well_formed"]);
    }
}

#[test]
fn a_solution_must_be_a_tree_of_the_file_at_its_cost() {
    for (cost, edges) in [
        (9, json!([[1, 2, 4], [2, 3, 5]])),
        (9, json!([[1, 2, 5], [2, 3, 5]])),
        (9, json!([[1, 4, 3], [1, 4, 3], [2, 4, 3]])),
        (9, json!([[1, 4, 3], [2, 4, 3], [3, 4, 3], [5, 6, 0]])),
        (9, json!(null)),
        (15, json!([[1, 2, 5], [2, 3, 5], [1, 3, 5]])),
    ] {
        let answer = with(says("running", Some(cost)), "edges", edges);
        Script::star().read(3, answer).ends(optimal()).breaks(&["optimal"]);
    }
}

#[test]
fn a_final_answer_must_be_the_optimum() {
    Script::star().ends(says("optimal", Some(10))).breaks(&["optimal", "lower_bounds"]);
    Script::star().ends(says("optimal", None)).breaks(&["optimal", "lower_bounds"]);
    Script::star().ends(says("infeasible", None)).breaks(&["optimal"]);
}

#[test]
fn an_unknown_optimum_is_held_against_the_other_answers() {
    let unknown = Script::unsubmitted(STAR, Optimum::Unknown).submit();
    unknown.clone().ends(says("optimal", Some(10))).holds();
    unknown.read(3, says("optimal", Some(10))).ends(optimal()).breaks(&["optimal", "lower_bounds"]);
}

#[test]
fn separated_terminals_are_infeasible() {
    let script = Script::unsubmitted(&STAR.replace("T 3", "T 5"), Optimum::Infeasible).submit();
    script.clone().ends(says("infeasible", None)).holds();
    script.ends(optimal()).breaks(&["optimal"]);
}

#[test]
fn decimal_costs_are_added_exactly() {
    let file = "SECTION Graph\nE 1 2 0.1\nE 2 3 0.20\nEND\nSECTION Terminals\nT 1\nT 3\nEND\n";
    let script = Script::unsubmitted(file, Optimum::Cost("0.3".parse().unwrap())).submit();
    let costing = |cost| {
        with(with(says("running", None), "edges", json!([[1, 2, 0.1], [2, 3, 0.2]])), "cost", json!(cost))
    };
    let proved = with(with(costing(0.3), "status", json!("optimal")), "lower_bound", json!(0.3));
    script.clone().ends(proved.clone()).holds();
    script.read(3, costing(0.1 + 0.2)).ends(proved).breaks(&["optimal"]);
}

#[test]
fn a_lower_bound_must_not_pass_the_optimum_and_must_reach_it() {
    let bounded = |bound| with(says("running", Some(10)), "lower_bound", json!(bound));
    Script::star().read(3, bounded(9)).ends(optimal()).holds();
    Script::star().read(3, bounded(10)).ends(optimal()).breaks(&["lower_bounds", "gap_never_grows"]);
    Script::star().ends(with(optimal(), "lower_bound", json!(8))).breaks(&["lower_bounds"]);
}

#[test]
fn a_synthetic_tree_must_be_counted_exactly() {
    Script::synthetic(1000).ends(synthetic_optimum(1000)).holds();
    Script::synthetic(1000).ends(synthetic_optimum(999)).breaks(&["never_early"]);
    Script::synthetic(1000).ends(synthetic_optimum(1001)).breaks(&["never_early"]);
}

#[test]
fn a_synthetic_tree_cannot_end_before_its_nodes_were_expanded() {
    Script::synthetic(27_000).work(30, 0..9, 100).ends(synthetic_optimum(27_000)).holds();
    Script::synthetic(27_000).work(15, 0..9, 100).ends(synthetic_optimum(27_000)).breaks(&["never_early"]);
}

#[test]
fn a_job_stops_unproved_only_when_asked() {
    for status in ["cancelled", "time_limit", "failed", "forgotten"] {
        Script::star().ends(says(status, None)).breaks(&["never_early"]);
    }
    Script::star().cancel(3, says("cancelled", None)).ends(says("cancelled", None)).holds();
}

#[test]
fn a_limit_stops_a_job_only_once_it_is_met() {
    let stopped = |bound| with(says("time_limit", Some(10)), "lower_bound", json!(bound));
    Script::star_with("time_limit", "30").wait(30.0).ends(stopped(0)).holds();
    Script::star_with("time_limit", "30").wait(20.0).ends(stopped(0)).breaks(&["never_early"]);
    Script::star_with("gap", "0.25").ends(stopped(8)).holds();
    Script::star_with("gap", "0.25").ends(stopped(7)).breaks(&["never_early"]);
}

#[test]
fn a_retried_submission_is_one_job() {
    let retry = |id| Script::star().call(3, submission(), 200, with(says("queued", None), "job", json!(id)));
    retry("id").ends(optimal()).holds();
    retry("twin").ends(optimal()).breaks(&["one_job"]);
}

#[test]
fn a_twin_that_no_client_was_told_of_shows_in_the_list() {
    let listing = |jobs| Script::star().call(3, Request::List, 200, json!({"jobs": jobs})).ends(optimal());
    listing(json!([{"job": "id", "name": "job"}, {"job": "x", "name": "not ours"}])).holds();
    listing(json!([{"job": "id", "name": "job"}, {"job": "twin", "name": "job"}])).breaks(&["one_job"]);
}

#[test]
fn a_list_has_what_was_shown_and_not_what_was_forgotten() {
    let list = |script: Script, ids: &[&str]| {
        let jobs: Vec<_> = ids.iter().map(|id| json!({"job": id})).collect();
        script.call(3, Request::List, 200, json!({"jobs": jobs}))
    };
    let forget = |code| {
        let (request, reply) =
            (Request::Forget { id: "x".into() }, json!({"job": "x", "status": "forgotten"}));
        list(Script::star(), &["id", "x"]).call(0, request, code, reply).amend(|call| call.job.clear())
    };
    list(Script::star(), &[]).ends(optimal()).breaks(&["lists"]);
    list(list(Script::star(), &["id", "x"]), &["id"]).ends(optimal()).breaks(&["lists"]);
    list(forget(200), &["id", "x"]).ends(optimal()).breaks(&["lists"]);
    for (code, ids) in [(200, &["id"][..]), (503, &["id"]), (503, &["id", "x"])] {
        list(forget(code), ids).ends(optimal()).holds();
    }
    forget(409).ends(optimal()).breaks(&["well_formed"]);
}

#[test]
fn a_new_ticket_makes_a_new_job() {
    let again = |id| {
        let body = with(optimal(), "job", json!(id)).to_string();
        let redirect = |call: &mut gridwise_history::Call| {
            (call.job, call.reply) = ("again".into(), Reply::Http { code: 200, body: body.clone() });
        };
        let script = Script::star()
            .then(Event::Job(Job::new("again", STAR, Optimum::Unknown)))
            .submit()
            .amend(redirect);
        script.close(|script| script.read(0, optimal()).read(0, optimal()).amend(redirect))
    };
    again("other").holds();
    again("id").breaks(&["one_job"]);
}
