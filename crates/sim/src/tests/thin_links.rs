//! Tests that polls and canvasses send little over the slow links, above all when those are behind already.

use super::keepers::{Trial, fleet};
use super::stage::Stage;
use crate::workload::Subject;
use crate::world::{Damage, Sighting};
use protocol::{Event, Reply, Request, inspect};
use search::synthetic::Synthetic;
use std::time::Duration;

const TREE_BYTES: usize = 20_000;

fn with_long_trees(peers_per_site: usize, improvements: u64) -> Trial {
    let tree = Synthetic { improvements, solution_bytes: TREE_BYTES as u64, ..Synthetic::new(1 << 20, 2) };
    let subjects = vec![Subject::synthetic(tree, 1, 0)];
    Trial::begin(Stage::new(3, peers_per_site, Duration::from_millis(200), subjects))
}

/// The lengths of the messages of these kinds that have crossed between sites.
fn crossings(fleet: &Stage, kinds: &[&str]) -> Vec<usize> {
    let site = |machine: usize| fleet.world.machines[machine].id.site;
    let is_wanted = |message: &[u8]| {
        kinds.iter().any(|kind| inspect::outline(message).is_some_and(|it| it.contains(kind)))
    };
    let crossing = |(_, from, seen): &(_, usize, Sighting)| match seen {
        Sighting::Sent { to, message } if site(*from) != site(*to) && is_wanted(message) => {
            Some(message.len())
        }
        _ => None,
    };
    fleet.log.iter().filter_map(crossing).collect()
}

fn trees_in(lengths: Vec<usize>) -> usize {
    lengths.into_iter().filter(|&length| length > TREE_BYTES).count()
}

#[test]
fn a_peer_that_is_behind_gets_the_tree_from_one_keeper() {
    let Trial { mut fleet, job, .. } = with_long_trees(3, 0);
    fleet.cut_off(&[6, 7, 8]);
    assert!(matches!(fleet.ask(0, Request::Cancel { job }), Reply::Job(_)));
    fleet.world.network.heal();
    fleet.log.clear();
    assert!(
        matches!(fleet.ask(8, Request::Status { job, seen: None }), Reply::Job(view) if view.status == protocol::Status::Cancelled)
    );
    assert!(trees_in(crossings(&fleet, &["vote:"])) <= 2);
}

#[test]
fn reading_a_stopped_job_sends_its_tree_nowhere() {
    let Trial { mut fleet, job, .. } = with_long_trees(3, 0);
    assert!(matches!(fleet.ask(0, Request::Cancel { job }), Reply::Job(_)));
    fleet.wait(5.0);
    fleet.log.clear();
    (0..9).for_each(|one| {
        assert!(matches!(fleet.ask(one, Request::Status { job, seen: None }), Reply::Job(_)))
    });
    assert_eq!(trees_in(crossings(&fleet, &["store"])), 0);
}

#[test]
fn votes_in_a_large_fleet_do_not_each_carry_the_epochs() {
    few_votes_are_long_after_a_blackout(Trial::begin(fleet(18)));
}

#[test]
fn nor_do_those_of_a_keeper_that_has_yet_to_meet_its_site() {
    for seconds in 1..=12 {
        let mut trial = Trial::begin(fleet(18));
        trial.fleet.wait(seconds.into());
        few_votes_are_long_after_a_blackout(trial);
    }
}

fn few_votes_are_long_after_a_blackout(Trial { mut fleet, job, .. }: Trial) {
    let all = fleet.ranked.clone();
    all.iter().for_each(|&machine| fleet.world.crash(machine, Damage::None));
    all.iter().for_each(|&machine| fleet.world.boot(machine));
    fleet.log.clear();
    for round in 0..30 {
        let read = || Event::Request(100 + round, Request::Status { job, seen: None });
        all.iter().for_each(|&machine| fleet.world.tell(machine, read()));
        fleet.wait(0.1);
    }
    let forwarded = crossings(&fleet, &["vote:"]);
    let long = forwarded.iter().filter(|&&length| length > 500).count();
    assert!(long < 20, "{long} long votes of {}", forwarded.len());
    assert!(matches!(fleet.ask(0, Request::Status { job, seen: None }), Reply::Job(_)));
}

#[test]
fn peers_that_only_hear_of_cancellations_canvass_for_many_at_once() {
    let subjects = (0..20).map(|_| super::stage::job(1 << 20, 0)).collect();
    let mut fleet = Stage::new(3, 7, Duration::from_millis(200), subjects);
    let jobs = fleet.submit(0, 0..20);
    fleet.wait(4.0);
    fleet.log.clear();
    for (id, &job) in (100..).zip(&jobs) {
        fleet.world.tell(0, Event::Request(id, Request::Cancel { job }));
        fleet.wait(0.1);
    }
    fleet.wait(3.0);
    let keepers = fleet.world.keepers();
    for machine in (1..21).filter(|machine| !keepers.contains(machine)) {
        assert_eq!(fleet.world.peer(machine).unwrap().census().running.len(), 0);
        let site = |machine: usize| fleet.world.machines[machine].id.site;
        let keeper = *keepers.iter().find(|&&keeper| site(keeper) == site(machine)).unwrap();
        let asked = fleet.log.iter().filter(|(_, from, seen)| {
            matches!(seen, Sighting::Sent { to, message } if (*from, *to) == (machine, keeper)
                && inspect::message(message).starts_with("Canvass("))
        });
        assert!(asked.count() <= 5);
    }
}

#[test]
fn a_peer_whose_keepers_are_slow_does_not_canvass_for_each_request() {
    let Trial { mut fleet, job, .. } = Trial::begin(fleet(1));
    fleet.cut_off(&[0]);
    fleet.log.clear();
    for id in 100..130 {
        fleet.world.tell(0, Event::Request(id, Request::Cancel { job }));
        fleet.wait(0.1);
    }
    let is_question = |(_, from, seen): &&(_, usize, Sighting)| matches!(seen, Sighting::Sent { to, message } if (*from, *to) == (0, 1) && inspect::message(message).starts_with("Canvass("));
    let questions = fleet.log.iter().filter(is_question).count();
    assert!(questions < 45, "{questions}");
}

#[test]
fn a_peer_with_many_polls_under_way_repeats_each_less_often() {
    let subjects = (0..64).map(|_| super::stage::job(1 << 20, 0)).collect();
    let mut fleet = Stage::new(3, 1, Duration::from_millis(200), subjects);
    let jobs = fleet.submit(0, 0..64);
    fleet.wait(10.0);
    fleet.cut_off(&[0]);
    fleet.log.clear();
    (100..)
        .zip(jobs)
        .for_each(|(id, job)| fleet.world.tell(0, Event::Request(id, Request::Status { job, seen: None })));
    fleet.wait(3.0);
    let polls = crossings(&fleet, &["read, and store"]).len() / 2;
    assert!(polls < 64 * 4, "{polls}");
}

/// Several better trees turn up in each of its round trips, which take half a second.
fn with_trees_that_outrun_polls() -> Trial {
    let mut trial = with_long_trees(3, 200_000);
    trial.fleet.world.network.shape.round_trip_ms = 500;
    assert!(trial.is_readable_at(0));
    trial
}

#[test]
fn a_poll_chases_no_tree_that_nobody_was_shown() {
    let mut trial = with_trees_that_outrun_polls();
    for machine in (0..9).cycle().take(27) {
        trial.fleet.wait(1.0);
        let (began, shown) = (trial.fleet.world.now(), trial.shown);
        assert!(trial.is_readable_at(machine) && trial.shown < shown);
        let took = trial.fleet.world.now() - began;
        // One round trip is for word of the file's copies, and two are for the ballot.
        assert!(took < Duration::from_millis(1900), "{took:?} at machine {machine}");
    }
}

#[test]
fn a_read_that_waits_for_new_keepers_answers_those_that_came_meanwhile() {
    let Trial { mut fleet, job, .. } = with_trees_that_outrun_polls();
    (0..9).for_each(|machine| fleet.world.crash(machine, Damage::None));
    (0..9).for_each(|machine| fleet.world.boot(machine));
    fleet.log.clear();
    for id in [100, 101] {
        fleet.wait(0.5);
        fleet.world.tell(4, Event::Request(id, Request::Status { job, seen: None }));
    }
    fleet.wait(8.0);
    let shown = fleet.log.iter().filter(|(.., seen)| matches!(seen, Sighting::Replied(_, Reply::Job(_))));
    let times = Vec::from_iter(shown.map(|(time, ..)| *time));
    assert!(times.len() == 2 && times[0] == times[1], "{times:?}");
}
