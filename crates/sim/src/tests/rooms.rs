//! Tests of jobs that do not fit in memory together.

use super::stage::{Stage, job};
use super::turns::{LARGE_FILE, SMALL_FILE, STEP, easy, lone_peer, presolving};
use crate::setup::options;
use crate::world::{AMPLE_MEMORY, Damage, Sighting};
use protocol::{Event, JobOptions, Needs, Note, Request, Status};
use std::time::Duration;

#[test]
fn an_easy_job_passes_a_young_batch_that_fills_the_memory() {
    let (presolve, search) = (presolving(2000, 0), job(1 << 30, 0));
    let mut growing = presolve.clone();
    growing.worker_memory = AMPLE_MEMORY;
    for (hard, needs) in [(growing, SMALL_FILE), (presolve, LARGE_FILE), (search, LARGE_FILE)] {
        for delay in [0.0, 0.1, 0.3, 1.1, 3.1, 8.0, 20.0] {
            let mut fleet = lone_peer(2, std::iter::repeat_n(hard.clone(), 8).chain([easy(0)]).collect());
            (0..8).for_each(|subject| _ = fleet.add(subject, needs));
            fleet.wait(delay);
            let job = fleet.add(8, needs);
            // A job on trial has its first slice.
            println!("{needs:?}, after {delay} s");
            fleet.assert_proved_within(3.0, &[job]);
        }
    }
}

#[test]
fn so_it_does_on_any_draws_if_it_comes_as_memory_first_runs_short() {
    let is_late = |&restarts: &usize| {
        let mut hard = presolving(2000, 0);
        hard.worker_memory = AMPLE_MEMORY;
        let mut fleet = lone_peer(2, std::iter::repeat_n(hard, 8).chain([easy(0)]).collect());
        for _ in 0..restarts {
            fleet.world.crash(0, Damage::None);
            fleet.world.boot(0);
        }
        (0..8).for_each(|subject| _ = fleet.add(subject, SMALL_FILE));
        fleet.wait(0.1);
        let job = fleet.add(8, SMALL_FILE);
        fleet.assert_proved_within(6.0, &[job]);
        fleet.answer_for(job).elapsed > Duration::from_secs(3)
    };
    let late = (0..100).filter(is_late).count();
    assert_eq!(late, 0, "it is late");
}

#[test]
fn an_easy_search_that_is_sent_away_does_not_wait_for_a_round_of_rooms() {
    for delay in [0.0, 0.1, 0.3, 1.1] {
        // It comes in a batch, and each of them needs the space for trials.
        let mut fleet = lone_peer(1, [vec![job(1 << 30, 0); 11], vec![job(13, 9000)]].concat());
        (0..8).for_each(|subject| _ = fleet.add(subject, LARGE_FILE));
        fleet.wait(delay);
        let job = fleet.add(11, LARGE_FILE);
        (8..11).for_each(|subject| _ = fleet.add(subject, LARGE_FILE));
        fleet.assert_proved_within(60.0, &[job]);
    }
}

#[test]
fn an_urgent_job_that_is_resumed_does_not_wait_for_a_round_of_rooms() {
    let mut fleet = lone_peer(1, [vec![job(1 << 30, 0); 14], vec![job(61, 0)]].concat());
    let job = fleet.add_with(14, JobOptions { needs: LARGE_FILE, priority: 4, ..options(14) });
    fleet.wait(2.0);
    assert_eq!(fleet.view_after(Request::Cancel { job }).status, Status::Cancelled);
    (0..14).for_each(|subject| _ = fleet.add(subject, LARGE_FILE));
    fleet.wait(40.0);
    let job = fleet.view_after(Request::Resume { job, time_limit: None, gap_ppm: None }).job;
    // It has about a second of work left, and those that hold the two rooms have had their turns by then.
    fleet.assert_proved_within(80.0, &[job]);
}

#[test]
fn searches_that_do_not_fit_together_take_turns_and_let_an_easy_job_pass() {
    for (sites, peers_per_site) in [(1, 1), (3, 1), (3, 3)] {
        let subjects =
            vec![job(1 << 30, 0), job(1 << 30, 0), job(1 << 30, 0), job(2001, 0), easy(0), easy(0)];
        let mut fleet = Stage::new(sites, peers_per_site, STEP, subjects);
        let jobs = [0, 1, 2, 3].map(|subject| (fleet.add(subject, LARGE_FILE), fleet.wait(5.0)).0);
        for (subject, needs) in [(4, SMALL_FILE), (5, LARGE_FILE)] {
            let job = fleet.add(subject, needs);
            fleet.assert_proved_within(3.0, &[job]);
        }
        for _ in 0..100 {
            fleet.wait(1.0);
            assert!(
                jobs.iter().filter(|&&job| fleet.is_open_at(0, job)).count() <= 3,
                "two, and one on trial"
            );
        }
        fleet.assert_proved_within(600.0 / f64::from(sites), &jobs[3..]);
        jobs[..3].iter().for_each(|&job| assert!(fleet.answer_for(job).nodes > 1000));
    }
}

#[test]
fn easy_jobs_beside_searches_that_fill_the_memory_close_none_and_lose_no_work() {
    let subjects = [job(1 << 30, 0), job(1 << 30, 0)].into_iter().chain((0..10).map(|_| presolving(6, 0)));
    let mut fleet = lone_peer(1, subjects.collect());
    let large = [0, 1].map(|subject| fleet.add(subject, LARGE_FILE));
    fleet.wait(40.0);
    let easy: Vec<_> = (2..12).map(|subject| fleet.add(subject, SMALL_FILE)).collect();
    // They take 3.5 s by themselves.
    for _ in 0..55 {
        fleet.wait(0.1);
        assert!(large.iter().all(|&job| fleet.is_open_at(0, job)));
    }
    fleet.assert_proved_within(0.0, &easy);
}

#[test]
fn a_search_that_has_given_way_keeps_its_progress_and_can_be_stopped_and_resumed() {
    for time_limit in [None, Some(Duration::from_secs(45))] {
        let mut fleet = lone_peer(1, vec![job(1001, 0), job(1 << 30, 0), job(1 << 30, 0), job(1 << 30, 0)]);
        let job = fleet.add_with(0, JobOptions { needs: LARGE_FILE, time_limit, ..options(0) });
        fleet.wait(5.0);
        let others = [1, 2, 3].map(|subject| fleet.add(subject, LARGE_FILE));
        fleet.wait(24.0);
        let before = fleet.answer_for(job);
        fleet.wait(15.0);
        assert!(!fleet.is_open_at(0, job));
        fleet.wait(3.0);
        let after = fleet.view_after(Request::Cancel { job });
        assert_eq!(after.elapsed.as_secs() == 45, time_limit.is_some());
        assert!(after.nodes >= before.nodes && after.best.unwrap().cost <= before.best.unwrap().cost);
        others.into_iter().for_each(|job| _ = fleet.view_after(Request::Cancel { job }));
        let resumed = fleet.view_after(Request::Resume { job, time_limit: None, gap_ppm: None }).job;
        fleet.assert_proved_within(50.0, &[resumed]);
        assert_eq!(fleet.world.library.meter.repeated(), 0);
    }
}

#[test]
fn a_heavy_job_does_not_wait_out_the_turns_of_light_ones() {
    let needs = Needs { to_read: AMPLE_MEMORY / 5 * 3, to_work: 0 };
    let endless = job(1 << 40, 0);
    let mut fleet = lone_peer(1, vec![endless.clone(), endless, job(2001, 0)]);
    (0..2).for_each(|subject| _ = fleet.add(subject, needs));
    fleet.wait(2000.0);
    // It takes 100 s, and may wait for one plain turn of each of the others.
    let heavy = fleet.add_with(2, JobOptions { needs, priority: 8, ..options(2) });
    fleet.assert_proved_within(200.0, &[heavy]);
}

#[test]
fn a_peer_with_no_room_for_either_of_two_rounds_does_not_spin() {
    let (hard, tiled) = (job(1 << 30, 0), job(1, 0).with_tiles(1200, 1));
    let mut fleet = Stage::new(3, 1, STEP, vec![hard.clone(), hard, tiled.clone(), tiled]);
    (0..2).for_each(|subject| _ = fleet.add(subject, LARGE_FILE));
    fleet.wait(3.0);
    (2..4).for_each(|subject| _ = fleet.add(subject, LARGE_FILE));
    let end = fleet.world.now() + Duration::from_secs(10);
    for steps in 0.. {
        fleet.step();
        assert!(steps < 100_000, "it spins");
        if fleet.world.now() > end {
            break;
        }
    }
}

#[test]
fn presolves_that_do_not_fit_together_all_end_and_let_others_pass() {
    // Their need is declared, or is found by a shortage.
    for (to_work, worker_memory) in [(AMPLE_MEMORY, 0), (1, AMPLE_MEMORY)] {
        // Each takes 100 s, and begins again whenever it gives way.
        let mut subjects: Vec<_> = (0..3).map(|_| presolving(2000, 0)).collect();
        subjects.iter_mut().for_each(|subject| subject.worker_memory = worker_memory);
        subjects.extend([easy(0), presolving(200, 0)]);
        subjects[4].worker_memory = worker_memory;
        let mut fleet = lone_peer(2, subjects);
        let needs = Needs { to_read: 1, to_work };
        let hard = [0, 1, 2].map(|subject| fleet.add(subject, needs));
        fleet.wait(20.0);
        let is_trouble = |sighting: &Sighting| matches!(sighting, Sighting::Noted(Note::Trouble { .. }));
        assert_eq!(fleet.log.iter().any(|(.., sighting)| is_trouble(sighting)), worker_memory > 0);
        let easy = fleet.add(3, SMALL_FILE);
        fleet.assert_proved_within(2.0, &[easy]);
        let medium = fleet.add(4, needs);
        fleet.assert_proved_within(60.0, &[medium]);
        fleet.assert_proved_within(500.0, &hard);
    }
}

#[test]
fn presolves_that_fit_alone_end_though_idle_files_are_freed_at_each_shortage() {
    // The test plays the host, which has room for one worker, and has just let go of so many MiB of parsed files.
    for (requests, count) in [(0, 40), (41, 40), (0, 2), (41, 2)] {
        let mut fleet = lone_peer(2, vec![presolving(1600 / count as u32, 0); count]);
        fleet.world.crash(0, Damage::None);
        fleet.world.machines[0].memory = 160;
        fleet.world.boot(0);
        let jobs = Vec::from_iter((0..count).map(|it| fleet.add(it, Needs { to_read: 6, to_work: 15 })));
        // They are 80 s of work.
        let mut shortages = 0;
        for _ in 0..150 {
            fleet.wait(1.0);
            if fleet.world.machines[0].process.as_ref().unwrap().workers() > 1 {
                fleet.world.tell(0, Event::ShortOfMemory { requests, cursors: false });
                shortages += 1;
            }
        }
        fleet.assert_proved_within(0.0, &jobs);
        // Two in each 30 s.
        assert!(shortages <= 12, "{shortages} shortages");
    }
}
