//! Tests that users and their jobs share the threads by weight.

use super::stage::{Stage, job};
use super::turns::{LARGE_FILE, SMALL_FILE, STEP, easy, lone_peer, presolving};
use crate::setup::options;
use crate::world::Damage;
use protocol::{JobId, JobOptions, Needs, Status};

/// A search at that priority has had the peer to itself, and so many presolves have just come.
fn heavy_beside_batch(threads: usize, priority: i8, (count, light): (usize, i8)) -> (Stage, JobId) {
    let subjects = [job(1 << 30, 0)].into_iter().chain((0..count).map(|_| presolving(10_000, 0)));
    let mut fleet = lone_peer(threads, subjects.collect());
    let heavy = fleet.add_with(0, JobOptions { priority, ..options(0) });
    fleet.wait(10.0);
    (1..=count).for_each(|it| _ = fleet.add_with(it, JobOptions { priority: light, ..options(it) }));
    (fleet, heavy)
}

#[test]
fn a_stream_of_easy_jobs_that_would_fill_the_peer_starves_no_large_one() {
    let mut fleet =
        lone_peer(1, [job(1 << 30, 9000)].into_iter().chain((0..300).map(|_| presolving(10, 0))).collect());
    let large = fleet.add(0, SMALL_FILE);
    fleet.wait(10.0);
    for first in [1, 101, 201] {
        let before = fleet.answer_for(large).nodes;
        for subject in first..first + 100 {
            fleet.add(subject, SMALL_FILE);
            fleet.wait(0.45);
        }
        // By itself it would have had 900.
        assert!(fleet.answer_for(large).nodes > before + 100);
    }
}

#[test]
fn a_light_batch_leaves_most_of_the_peer_to_a_heavy_job() {
    for threads in [1, 2] {
        let (mut fleet, heavy) = heavy_beside_batch(threads, 4, (20, -4));
        let before = fleet.answer_for(heavy).nodes;
        fleet.wait(30.0);
        // By itself it would have had 600 for each thread.
        assert!(fleet.answer_for(heavy).nodes > before + 350 * threads as u64);
    }
}

#[test]
fn a_light_batch_shuts_no_heavy_job_out_of_a_small_peer() {
    for (threads, priority, light) in [(1, 4, -4), (2, 4, -4), (1, 8, 0), (2, 8, 0)] {
        let (mut fleet, heavy) = heavy_beside_batch(threads, priority, (20, light));
        // Its weight is 93% of all.
        let percent = fleet.percent_of(heavy, 200);
        assert!(percent > 75, "it had {percent}% of {threads} threads");
    }
}

#[test]
fn jobs_that_are_not_new_share_any_number_of_threads_by_weight() {
    for threads in [1, 2, 4] {
        for (priority, count, due) in [(2, 1, 80), (8, 1, 99), (3, 3, 73), (2, 6, 40), (-1, 6, 8)] {
            let (mut fleet, job) = heavy_beside_batch(threads, priority, (count, 0));
            fleet.wait(60.0);
            let percent = fleet.percent_of(job, 100);
            assert!(percent.abs_diff(due) <= 5, "{percent}% of {threads} threads, and not {due}%");
        }
    }
}

#[test]
fn a_heavy_job_has_its_share_from_the_middle_of_a_batch_of_smaller_files() {
    let mut subjects: Vec<_> = (0..21).map(|_| presolving(10_000, 0)).collect();
    subjects[10] = job(1 << 30, 100_000);
    let mut fleet = lone_peer(1, subjects);
    let priority = |subject| if subject == 10 { 8 } else { 0 };
    let jobs: Vec<_> =
        (0..21).map(|it| fleet.add_with(it, JobOptions { priority: priority(it), ..options(it) })).collect();
    assert!(fleet.percent_of(jobs[10], 30) > 50);
}

#[test]
fn a_stream_of_light_jobs_leaves_half_of_the_peer_to_a_heavy_one() {
    let mut fleet = lone_peer(1, vec![job(1 << 30, 0), presolving(10, 0)]);
    let heavy = fleet.add_with(0, JobOptions { priority: 8, ..options(0) });
    fleet.wait(10.0);
    let before = fleet.answer_for(heavy).nodes;
    for number in 0..150 {
        fleet.add_with(1, JobOptions { name: format!("light/{number}"), ..options(1) });
        fleet.wait(0.2);
    }
    // By itself it would have had 600.
    assert!(fleet.answer_for(heavy).nodes > before + 300);
}

/// Of 200 easy jobs beside five searches. Restarts beforehand give other draws.
fn proved_of_a_stream(restarts: usize) -> usize {
    let mut fleet = lone_peer(1, [vec![job(1 << 30, 0); 5], vec![presolving(1, 0)]].concat());
    for _ in 0..restarts {
        fleet.world.crash(0, Damage::None);
        fleet.world.boot(0);
    }
    for (subject, priority) in [3, -8, 3, 0, 0].into_iter().enumerate() {
        fleet.add_with(subject, JobOptions { priority, needs: LARGE_FILE, ..options(subject) });
    }
    fleet.wait(10.0);
    let mut stream = Vec::new();
    for number in 0..200 {
        stream.push(fleet.add_with(5, JobOptions { name: format!("easy/{number}"), ..options(5) }));
        fleet.wait(0.2);
    }
    stream.into_iter().filter(|&job| fleet.answer_for(job).status == Status::Optimal).count()
}

#[test]
fn a_stream_that_outruns_its_share_finishes_as_many_jobs_as_that_allows() {
    // Each takes 0.15 s, and once they pile up nearly two thirds of these 40 s are theirs.
    let proved = proved_of_a_stream(0);
    assert!(proved >= 140, "{proved} were proved");
}

#[test]
fn so_does_every_such_stream() {
    let proved = [1, 2, 3, 4].map(proved_of_a_stream);
    assert!(proved.iter().all(|&count| count >= 140), "too few: {proved:?}");
}

#[test]
fn a_heavy_job_has_its_share_of_a_peer_with_more_jobs_than_threads() {
    let mut fleet = lone_peer(4, (0..9).map(|_| job(1 << 30, 0)).chain([easy(0)]).collect());
    let heavy = fleet.add_with(0, JobOptions { priority: 5, ..options(0) });
    (1..9).for_each(|subject| _ = fleet.add(subject, SMALL_FILE));
    fleet.wait(100.0);
    let before = fleet.answer_for(heavy).nodes;
    fleet.wait(100.0);
    // Its weight is four fifths of all, and the peer does 8,000 nodes.
    let nodes = fleet.answer_for(heavy).nodes - before;
    assert!(nodes > 5000, "it had {nodes}");
    let job = fleet.add(9, SMALL_FILE);
    fleet.assert_proved_within(1.0, &[job]);
}

/// Each search's percent of the nodes of a lone peer, in so many seconds. They are given by owner and priority.
fn percents(threads: usize, needs: Needs, seconds: f64, jobs: &[(&str, i8)]) -> Vec<u64> {
    let mut fleet = lone_peer(threads, jobs.iter().map(|_| job(1 << 30, 0)).collect());
    let add = |(subject, &(owner, priority))| {
        let name = format!("{owner}/{subject}");
        fleet.add_with(subject, JobOptions { name, priority, needs, ..options(subject) })
    };
    let jobs = Vec::from_iter(jobs.iter().enumerate().map(add));
    let [before, after] = [200.0, seconds].map(|seconds| {
        fleet.wait(seconds);
        Vec::from_iter(jobs.iter().map(|&job| fleet.answer_for(job).nodes))
    });
    let nodes = Vec::from_iter(after.into_iter().zip(before).map(|(after, before)| after - before));
    nodes.iter().map(|own| 100 * own / nodes.iter().sum::<u64>()).collect()
}

#[test]
fn users_share_a_peer_equally_and_their_jobs_by_priority_whether_or_not_all_fit() {
    let jobs = [("ann", 8), ("ann", 6), ("ann", 6), ("ann", 6), ("ann", 6), ("bob", -8)];
    for (threads, needs, seconds) in [(1, SMALL_FILE, 100.0), (4, SMALL_FILE, 100.0), (1, LARGE_FILE, 1500.0)]
    {
        let percents = percents(threads, needs, seconds, &jobs);
        let is_fair =
            percents.iter().zip([25, 6, 6, 6, 6, 50]).all(|(had, due)| had.abs_diff(due) <= 2 + due / 6);
        assert!(is_fair, "{percents:?} of {threads} threads");
    }
}

#[test]
fn users_share_a_fleet_equally_however_many_jobs_each_has() {
    let mut fleet = Stage::new(3, 8, STEP, (0..5).map(|_| job(1 << 30, 0)).collect());
    let jobs = [("ann", 0), ("ann", 1), ("ann", 2), ("ann", 3), ("bob", 4)].map(|(owner, subject)| {
        fleet.add_with(subject, JobOptions { name: format!("{owner}/{subject}"), ..options(subject) })
    });
    let [before, after] =
        [20.0, 60.0].map(|seconds| (fleet.wait(seconds), jobs.map(|job| fleet.answer_for(job).nodes)).1);
    let percent = 100 * (after[4] - before[4]) / (after.iter().sum::<u64>() - before.iter().sum::<u64>());
    assert!(percent.abs_diff(50) <= 8, "one job beside another user's four had {percent}%");
}
