//! Tests of how new jobs reach three sites of three, and get under way there.

use super::stage::{Stage, job};
use crate::world::{Damage, Sighting};
use protocol::{Key, Note, Reply};
use std::time::Duration;

#[test]
fn each_file_of_a_batch_enters_each_site_about_once() {
    const FILES: usize = 20;
    const CHUNKS: usize = 32;
    let subjects = (0..FILES).map(|_| job(1 << 20, CHUNKS << 15)).collect();
    let mut fleet = Stage::new(3, 3, Duration::from_millis(50), subjects);
    let jobs = fleet.submit(fleet.ranked[0], 0..FILES);
    fleet.wait(8.0);
    assert!(jobs.iter().all(|&job| fleet.have_stored(&fleet.ranked, Key::File(job)) == 9));

    let site = |machine: usize| fleet.world.machines[machine].id.site;
    let crossed = fleet.chunks().filter(|&(from, to)| site(from) != site(to)).count();
    let least = 2 * FILES * CHUNKS;
    assert!((least..least * 11 / 10).contains(&crossed), "{crossed} chunks crossed, and {least} had to");
}

#[test]
fn a_quarter_leaves_over_both_links_and_few_peers_parse_or_copy_much() {
    // 64 MiB, which take 11 s on one link. The 21 gateways and keepers parse every file. Each presolve takes 5 s, and leaves nothing to search.
    let sizes = (0..32).map(|index| [1, 1, 2, 4][index % 4] << 20);
    let subjects = sizes.map(|bytes| job(1, bytes)).map(|mut subject| {
        subject.slow_presolve(50, 50);
        subject.without_parts()
    });
    let mut fleet = Stage::new(3, 20, Duration::from_millis(100), subjects.collect());
    fleet.submit(fleet.ranked[19], 0..32);
    let start = fleet.world.now();
    fleet.wait(16.0);
    let last = |which: fn(&Sighting) -> bool| {
        let times = fleet.log.iter().filter(|(_, at, sighting)| *at == fleet.ranked[19] && which(sighting));
        let times: Vec<_> = times.map(|(time, ..)| (*time - start).as_secs_f64()).collect();
        assert_eq!(times.len(), 32);
        times[31]
    };
    let accepted = last(|sighting| matches!(sighting, Sighting::Replied(0..32, Reply::Job(_))));
    let ended = last(|sighting| matches!(sighting, Sighting::Noted(Note::Ended { .. })));
    let parses: usize = fleet.world.machines.iter().map(|machine| machine.parses).sum();
    let copies = |machine: &usize| fleet.chunks().filter(|(from, _)| from == machine).count() as f64 / 2048.0;
    let most_copies = fleet.ranked.iter().map(copies).fold(0.0, f64::max);
    println!("accepted {accepted:.1} s, ended {ended:.1} s, {parses} parses, {most_copies:.1} copies");
    assert!(accepted < 9.0 && ended < 14.0 && parses < 32 * 30 && most_copies < 5.0);
}

#[test]
fn an_idle_fleet_rescues_a_dead_peers_presolve_within_a_beat() {
    let mut fleet = Stage::new(3, 3, Duration::from_secs(20), vec![job(1, 0)]);
    fleet.submit(fleet.ranked[2], 0..1);
    fleet.wait(1.1);
    // The presolve may have been stolen while its first peer was still loading the file.
    let is_busy = |&machine: &usize| {
        fleet.world.peer(machine).is_some_and(|peer| peer.stats(fleet.world.time_at(machine)).busy > 0)
    };
    let [holder] = fleet.world.live().filter(is_busy).collect::<Vec<_>>()[..] else {
        panic!("not one holder")
    };
    fleet.world.crash(holder, Damage::None);
    fleet.log.clear();
    fleet.wait(1.0);
    let is_rescue = |sighting: &Sighting| matches!(sighting, Sighting::Noted(Note::Rescued { .. }));
    assert_eq!(fleet.log.iter().filter(|(.., sighting)| is_rescue(sighting)).count(), 1);
}

/// It comes so many seconds after ten long presolves.
fn is_an_easy_job_planned_within_a_second(delay: f64) -> bool {
    const HARD: usize = 10;
    let mut subjects: Vec<_> = (0..HARD).map(|_| job(1, 0)).chain([job(1000, 100_000)]).collect();
    subjects[..HARD].iter_mut().for_each(|subject| subject.slow_presolve(400, 10));
    let mut fleet = Stage::new(3, 1, Duration::from_millis(100), subjects);
    fleet.submit(fleet.ranked[0], 0..HARD);
    fleet.wait(delay);
    let easy = fleet.submit(fleet.ranked[0], HARD..HARD + 1)[0];
    fleet.wait(1.1);
    let has_plan = |machine| fleet.world.peer(machine).is_some_and(|peer| peer.ledgers(easy).is_some());
    fleet.world.live().any(has_plan)
}

#[test]
fn an_easy_job_gets_a_worker_behind_any_number_of_long_presolves() {
    assert!(is_an_easy_job_planned_within_a_second(20.0));
}

#[test]
fn an_easy_job_gets_a_worker_within_a_second_whenever_it_comes() {
    for delay in (0..40).map(|step| 18.0 + f64::from(step) / 10.0) {
        assert!(is_an_easy_job_planned_within_a_second(delay), "it waits, after {delay} s");
    }
}

#[test]
fn a_batch_gets_machines_from_a_search_that_has_them_all() {
    // Each presolve takes 10 s.
    let mut subjects: Vec<_> = (0..31).map(|_| job(1, 0)).collect();
    subjects.iter_mut().for_each(|subject| subject.slow_presolve(100, 100));
    subjects[0] = job(1 << 30, 0);
    let mut fleet = Stage::new(3, 20, Duration::from_millis(100), subjects);
    fleet.submit(fleet.ranked[0], 0..1);
    fleet.wait(10.0);
    fleet.submit(fleet.ranked[19], 1..31);
    let start = fleet.world.now();
    fleet.wait(40.0);
    let is_end = |sighting: &Sighting| matches!(sighting, Sighting::Noted(Note::Ended { .. }));
    let ends = fleet.log.iter().filter(|(_, at, sighting)| *at == fleet.ranked[19] && is_end(sighting));
    let ends: Vec<_> = ends.map(|(time, ..)| (*time - start).as_secs_f64().round()).collect();
    println!("{ends:?}");
    assert!(ends.len() == 30 && ends[29] <= 18.0);
}

#[test]
fn a_ticket_that_reaches_two_peers_at_once_is_searched_from_one_root() {
    for second in [4, 5, 7, 8] {
        let mut fleet = Stage::new(3, 3, Duration::from_millis(500), vec![job(41, 0)]);
        fleet.submit(1, 0..1);
        fleet.submit_with(fleet.ticket.clone().unwrap(), second, 0..1);
        fleet.wait(15.0);
        let meter = &fleet.world.library.meter;
        assert!(meter.nodes() >= 41 && meter.repeated() == 0, "{} of {}", meter.repeated(), meter.nodes());
    }
}
