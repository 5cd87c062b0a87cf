//! Where large drafts go, and what it costs that most peers lack them.

use super::stage::{Stage, job};
use crate::world::{Damage, Sighting};
use protocol::Note;
use std::collections::BTreeSet;
use std::time::Duration;

const DRAFT_BYTES: usize = 2 << 20;

/// One presolve of 60 s, with a draft every two, at the peer with that place in the first site.
fn planning(peers_per_site: usize, place: usize, seconds: f64) -> Stage {
    let map = job(1, 0).with_parallel_presolve(600, 20).with_drafts_of(DRAFT_BYTES).without_parts();
    let mut fleet = Stage::new(3, peers_per_site, Duration::from_millis(100), vec![map]);
    fleet.submit(fleet.ranked[place], 0..1);
    fleet.wait(seconds);
    fleet
}

/// By the time that the job ends, if it has had `so_far`.
fn seconds_lost(mut fleet: Stage, so_far: f64) -> f64 {
    let has_ended = |_: &u32| {
        fleet.log.clear();
        fleet.wait(0.5);
        fleet.log.iter().any(|(.., seen)| matches!(seen, Sighting::Noted(Note::Ended { .. })))
    };
    so_far + f64::from((1..200).find(has_ended).expect("it ends")) / 2.0 - 60.0
}

fn loss_of(peers_per_site: usize, place: usize, dies: impl Fn(usize) -> bool) -> f64 {
    let mut fleet = planning(peers_per_site, place, 45.0);
    for place in (0..3 * peers_per_site).filter(|&place| dies(place)) {
        fleet.world.crash(fleet.ranked[place], Damage::Wiped);
    }
    let lost = seconds_lost(fleet, 45.0);
    println!("planner {place} of {peers_per_site}: {lost} s");
    lost
}

#[test]
fn a_draft_goes_to_the_gateways_and_the_standby_and_seldom_abroad() {
    let fleet = planning(7, 6, 25.0);
    let site = |machine: usize| fleet.world.machines[machine].id.site;
    let crossed = fleet.chunks().filter(|&(from, to)| site(from) != site(to)).count() * (32 << 10);
    // Of twelve, for each of two sites.
    assert!((2 * 2..=2 * 3).contains(&(crossed / DRAFT_BYTES)), "{crossed} bytes");
    assert!(BTreeSet::from_iter(fleet.chunks().map(|(_, to)| to)).len() <= 3 * 2 + 1);
}

#[test]
fn the_death_of_a_planner_and_its_standby_costs_a_draft_and_a_roll_call() {
    for (size, place) in [(2, 0), (2, 1), (7, 0), (7, 6), (20, 19)] {
        let fleet = planning(size, place, 45.0);
        let works =
            |place: usize| fleet.world.machines[fleet.ranked[place]].process.as_ref().unwrap().workers() > 0;
        assert_eq!((0..3 * size).filter(|&place| works(place)).count(), 2);
        // Two are all of a small site.
        assert!(loss_of(size, place, |it| if size > 2 { works(it) } else { it == place }) < 10.0);
    }
}

#[test]
fn a_planner_that_is_alone_in_its_site_has_each_draft_copied_abroad() {
    let fleet = planning(1, 0, 25.0);
    assert!(fleet.chunks().count() * (32 << 10) >= 2 * 11 * DRAFT_BYTES);
    assert!(loss_of(1, 0, |place| place == 0) < 10.0);
}

#[test]
fn neither_a_lost_site_nor_one_survivor_begins_again() {
    assert!(loss_of(7, 6, |place| place < 7) < 22.0);
    assert!(loss_of(7, 6, |place| place != 20) < 35.0);
}
