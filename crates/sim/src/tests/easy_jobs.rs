//! Tests that an easy job does not wait for hard ones.

use super::stage::job;
use super::turns::{SMALL_FILE, easy, lone_peer, presolving};
use crate::setup::options;
use crate::world::Damage;
use protocol::{JobOptions, Status};

#[test]
fn an_easy_job_passes_a_fresh_batch_if_it_is_the_newest_or_the_smallest() {
    for (threads, place, file_bytes) in [(1, 40, 9000), (1, 20, 100), (4, 40, 9000), (4, 20, 100)] {
        let mut subjects: Vec<_> = (0..41).map(|_| presolving(10_000, 1000)).collect();
        subjects[place] = easy(file_bytes);
        let mut fleet = lone_peer(threads, subjects);
        let jobs: Vec<_> = (0..41).map(|subject| fleet.add(subject, SMALL_FILE)).collect();
        fleet.assert_proved_within(3.0, &[jobs[place]]);
    }
}

#[test]
fn the_smallest_job_does_not_pay_for_the_first_turn_of_its_batch() {
    let is_late = |&restarts: &usize| {
        let mut subjects: Vec<_> = (0..41).map(|_| presolving(10_000, 1000)).collect();
        subjects[20] = easy(100);
        let mut fleet = lone_peer(1, subjects);
        for _ in 0..restarts {
            fleet.world.crash(0, Damage::None);
            fleet.world.boot(0);
        }
        let jobs: Vec<_> = (0..41).map(|subject| fleet.add(subject, SMALL_FILE)).collect();
        fleet.wait(3.0);
        let is_late = fleet.answer_for(jobs[20]).status != Status::Optimal;
        // A turn of 0.2 s takes a line with one share of 8.5 that long to pay.
        fleet.assert_proved_within(1.7, &[jobs[20]]);
        is_late
    };
    let late = (0..60).filter(is_late).count();
    assert_eq!(late, 0, "it is late");
}

#[test]
fn an_easy_job_that_hides_in_a_batch_does_not_wait_for_its_head_starts() {
    let mut subjects: Vec<_> = (0..41).map(|_| presolving(10_000, 1000)).collect();
    subjects[20] = easy(9000);
    let mut fleet = lone_peer(1, subjects);
    let jobs: Vec<_> = (0..41).map(|subject| fleet.add(subject, SMALL_FILE)).collect();
    fleet.wait(3.0);
    let status = fleet.answer_for(jobs[20]).status;
    known::fails("an-easy-job-hides-in-a-batch", "it waits", || {
        assert_eq!(status, Status::Optimal, "it waits")
    });
    // To try each for as long as this one needs takes 20 s, and the least served have 2 shares of 8.5.
    fleet.assert_proved_within(87.0, &[jobs[20]]);
}

#[test]
fn an_easy_job_waits_under_a_second_whenever_it_follows_a_batch() {
    for (threads, priority) in [(1, 0), (1, 8), (2, 0), (2, 8)] {
        for delay in [0.0, 0.3, 0.7, 1.1, 2.2, 4.3, 6.2, 13.1, 33.3] {
            let batch = (0..20).map(|_| presolving(10_000, 0));
            let mut fleet = lone_peer(threads, batch.chain([job(1 << 30, 0), easy(9000)]).collect());
            fleet.add_with(20, JobOptions { priority, ..options(20) });
            fleet.wait(10.0);
            (0..20).for_each(|subject| _ = fleet.add(subject, SMALL_FILE));
            fleet.wait(delay);
            let job = fleet.add(21, SMALL_FILE);
            fleet.assert_proved_within(1.5, &[job]);
        }
    }
}

#[test]
fn an_easy_jobs_search_does_not_wait_for_a_round_of_hard_ones() {
    let mut fleet = lone_peer(1, (0..40).map(|_| job(1 << 30, 0)).chain([easy(9000)]).collect());
    (0..40).for_each(|subject| _ = fleet.add(subject, SMALL_FILE));
    fleet.wait(200.0);
    let job = fleet.add(40, SMALL_FILE);
    fleet.assert_proved_within(1.0, &[job]);
}

#[test]
fn an_easy_job_passes_another_users_batch_wherever_it_stands_in_it() {
    let mut subjects: Vec<_> = (0..41).map(|_| presolving(10_000, 1000)).collect();
    subjects[20] = easy(9000);
    let mut fleet = lone_peer(1, subjects);
    let name = |subject| format!("{}/{subject}", if subject == 20 { "bob" } else { "ann" });
    let jobs =
        Vec::from_iter((0..41).map(|it| fleet.add_with(it, JobOptions { name: name(it), ..options(it) })));
    fleet.assert_proved_within(1.5, &[jobs[20]]);
}

#[test]
fn a_small_job_does_not_wait_for_what_far_larger_ones_are_owed() {
    let large = (0..3).map(|_| presolving(10_000, 100_000));
    let mut fleet = lone_peer(1, large.chain((0..6).map(|_| job(1, 0))).collect());
    (0..3).for_each(|it| _ = fleet.add_with(it, JobOptions { priority: 8, ..options(it) }));
    fleet.wait(30.0);
    let small = Vec::from_iter((3..9).map(|subject| fleet.add(subject, SMALL_FILE)));
    fleet.assert_proved_within(3.0, &small);
}
