//! Tests of many jobs at few threads: each gets its turn, and the peers keep up.

use super::stage::{Stage, job};
use crate::setup::options;
use crate::workload::Subject;
use crate::world::{AMPLE_MEMORY, Damage, Sighting};
use protocol::{Event, JobId, JobOptions, JobView, Needs, Note, Reply, Request, Status};
use std::time::Duration;

const STEP: Duration = Duration::from_millis(50);
/// Two such files fit a peer, and nothing beside them.
const LARGE_FILE: Needs = Needs { to_read: AMPLE_MEMORY / 4, to_work: 0 };
const SMALL_FILE: Needs = Needs { to_read: 1, to_work: 1 };

/// Its presolve makes no draft, and takes so many steps.
fn presolving(steps: u32, file_bytes: usize) -> Subject {
    let mut subject = job(1, file_bytes);
    subject.slow_presolve(steps, steps);
    subject
}

/// It takes half a second, in a presolve and then in a search.
fn easy(file_bytes: usize) -> Subject {
    let mut subject = job(7, file_bytes);
    subject.slow_presolve(3, 3);
    subject
}

fn lone_peer(threads: usize, subjects: Vec<Subject>) -> Stage {
    let mut fleet = Stage::new(1, 1, STEP, subjects);
    fleet.world.crash(0, Damage::None);
    fleet.world.machines[0].threads = threads;
    fleet.world.boot(0);
    fleet
}

/// A search at that priority has had the peer to itself, and so many presolves have just come.
fn heavy_beside_batch(threads: usize, priority: i8, (count, light): (usize, i8)) -> (Stage, JobId) {
    let subjects = [job(1 << 30, 0)].into_iter().chain((0..count).map(|_| presolving(10_000, 0)));
    let mut fleet = lone_peer(threads, subjects.collect());
    let heavy = fleet.add_with(0, JobOptions { priority, ..options(0) });
    fleet.wait(10.0);
    (1..=count).for_each(|it| _ = fleet.add_with(it, JobOptions { priority: light, ..options(it) }));
    (fleet, heavy)
}

impl Stage {
    /// What a search has of a lone peer's threads in the next seconds.
    fn percent_of(&mut self, job: JobId, seconds: u64) -> u64 {
        let before = self.answer_for(job).nodes;
        self.wait(seconds as f64);
        let most = seconds * 1000 / STEP.as_millis() as u64 * self.world.machines[0].threads as u64;
        (self.answer_for(job).nodes - before) * 100 / most
    }

    fn add(&mut self, subject: usize, needs: Needs) -> JobId {
        self.add_with(subject, JobOptions { needs, ..options(subject) })
    }

    fn add_with(&mut self, subject: usize, options: JobOptions) -> JobId {
        let Reply::Ticket(ticket) = self.ask(0, Request::Ticket) else { panic!("no ticket") };
        let file = self.world.library.subjects[subject].file.clone();
        self.view_after(Request::Submit { ticket, options, file }).job
    }

    fn view_after(&mut self, request: Request) -> JobView {
        match self.ask(0, request) {
            Reply::Job(view) => *view,
            other => panic!("{other:?}"),
        }
    }

    fn answer_for(&mut self, job: JobId) -> JobView {
        self.view_after(Request::Status { job, seen: None })
    }

    #[track_caller]
    fn assert_proved_within(&mut self, seconds: f64, jobs: &[JobId]) {
        self.wait(seconds);
        for &job in jobs {
            assert_eq!(self.answer_for(job).status, Status::Optimal);
        }
    }

    fn is_open_at(&self, machine: usize, job: JobId) -> bool {
        self.world.peer(machine).is_some_and(|peer| peer.ledgers(job).is_some())
    }
}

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
fn an_easy_jobs_search_does_not_wait_for_a_round_of_hard_ones() {
    let mut fleet = lone_peer(1, (0..40).map(|_| job(1 << 30, 0)).chain([easy(9000)]).collect());
    (0..40).for_each(|subject| _ = fleet.add(subject, SMALL_FILE));
    fleet.wait(200.0);
    let job = fleet.add(40, SMALL_FILE);
    fleet.assert_proved_within(1.0, &[job]);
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
    let [plain, crowded] = [0, 41].map(|requests| {
        let mut fleet = lone_peer(2, (0..40).map(|_| presolving(40, 0)).collect());
        fleet.world.crash(0, Damage::None);
        fleet.world.machines[0].memory = 160;
        fleet.world.boot(0);
        let jobs = Vec::from_iter((0..40).map(|it| fleet.add(it, Needs { to_read: 6, to_work: 15 })));
        // They are 80 s of work.
        for _ in 0..400 {
            fleet.wait(1.0);
            if fleet.world.machines[0].process.as_ref().unwrap().workers() > 1 {
                fleet.world.tell(0, Event::ShortOfMemory { requests, cursors: false });
            }
        }
        jobs.into_iter().filter(|&job| fleet.answer_for(job).status == Status::Optimal).count()
    });
    assert_eq!(plain, 40);
    known::fails("small-peers-restart-their-presolves", "they start again", || {
        assert_eq!(crowded, 40, "they start again")
    });
}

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
