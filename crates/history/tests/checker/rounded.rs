//! Rounded jobs, and jobs that resume others.

use crate::script::*;
use gridwise_history::{Event, Job, Optimum, Request};
use serde_json::{Value, json};

fn rounded(status: &str, cost: u64, rounded: u64) -> Value {
    let bound = if status == "running" { 0 } else { rounded };
    let answer = with(says(status, Some(cost)), "rounded", json!({"decimals": 0, "cost": rounded}));
    with(answer, "lower_bound", json!(bound))
}

/// The checks that fail when these answers follow one another.
fn broken(script: Script, answers: &[Value]) -> Vec<&'static str> {
    let script = answers.iter().fold(script, |script, answer| script.read(0, answer.clone()));
    script.broken_so_far()
}

#[test]
fn a_rounded_job_goes_back_in_neither_cost() {
    let job = || Script::star_with("round", "0");
    let first = rounded("running", 9, 8);
    assert_eq!(broken(job(), &[first.clone(), rounded("optimal_rounded", 9, 7)]), [""; 0]);
    assert_eq!(broken(job(), &[first.clone(), rounded("optimal_rounded", 10, 7)]), ["never_worse"]);
    assert_eq!(broken(job(), &[first.clone(), rounded("running", 9, 9)]), ["never_worse"]);
    assert_eq!(
        broken(job(), &[rounded("optimal_rounded", 10, 8), rounded("optimal_rounded", 10, 7)]),
        ["optimal"]
    );
    assert_eq!(broken(Script::star(), &[rounded("optimal_rounded", 10, 8)]), ["optimal"]);
}

#[test]
fn a_resumed_job_starts_from_the_stopped_jobs_tree() {
    for (cost, expected) in [(9, vec![]), (10, vec!["never_worse"])] {
        let successor = Job::new("job", STAR, Optimum::Cost(9.into())).successor();
        let script = Script::star().read(0, says("running", Some(9))).then(Event::Job(successor.clone()));
        let answer = with(says("running", Some(cost)), "job", json!("next"));
        let script = script.call(0, Request::Resume { id: "id".into() }, 200, answer);
        assert_eq!(script.amend(|call| call.job = successor.name).broken_so_far(), expected);
    }
}
