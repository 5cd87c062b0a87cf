//! Tests that a peer keeps up with hundreds of jobs.

use super::stage::{Stage, job};
use super::turns::lone_peer;
use crate::setup::options;
use protocol::{JobOptions, Reply, Request};
use std::time::Duration;

#[test]
fn a_large_batch_of_easy_jobs_keeps_its_thread_busy() {
    let mut fleet = lone_peer(1, (0..500).map(|_| job(1, 0)).collect());
    let jobs = fleet.submit(0, 0..500);
    // Each takes two steps.
    fleet.assert_proved_within(60.0, &jobs);
}

#[test]
fn a_peers_own_work_on_a_batch_grows_no_faster_than_the_batch() {
    let [few, many] = [100, 400].map(|count| {
        let subjects = (0..count).map(|_| job(1 << 30, 0)).collect();
        let mut fleet = Stage::new(2, 1, Duration::from_millis(50), subjects);
        for subject in 0..count {
            fleet.submit(0, subject..subject + 1);
            fleet.wait(2.0 / count as f64);
        }
        fleet.wait(2.0);
        let stats = fleet.world.peer(1).unwrap().stats(fleet.world.time_at(1));
        assert_eq!(stats.running_jobs, count);
        stats.jobs_swept
    });
    assert!(many < 4 * few, "{few}, and then {many}");
}

#[test]
fn one_users_batch_keeps_no_other_user_out() {
    let mut fleet = lone_peer(1, vec![job(1 << 30, 0)]);
    let Reply::Ticket(ticket) = fleet.ask(0, Request::Ticket) else { panic!("no ticket") };
    let file = fleet.world.library.subjects[0].file.clone();
    let mut taken_of = |owner: &str| {
        let mut submit = |number| {
            let options = JobOptions { name: format!("{owner}/{number}"), ..options(0) };
            fleet.ask(0, Request::Submit { ticket: ticket.clone(), options, file: file.clone() })
        };
        (0..).take_while(|&number| matches!(submit(number), Reply::Job(_))).count()
    };
    assert_eq!([taken_of("ann"), taken_of("bob")], [1000, 40]);
}
