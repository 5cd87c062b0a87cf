//! Tests of when peers that know of no keepers take themselves for a new fleet.

use super::keepers::{Trial, fleet};
use super::stage::{Stage, job};
use super::steady;
use crate::dice::Dice;
use crate::workload::Library;
use crate::world::{Damage, Partition, Sighting, World};
use protocol::{Event, Key, Reply, Request, Site};
use std::time::Duration;

/// Three sites of machines that have yet to boot.
fn unbooted(size: usize, join: impl Fn(usize) -> Vec<usize>) -> Stage {
    let physics = steady(3, Duration::from_millis(200));
    let mut world = World::new(physics, Library::new(vec![job(1 << 20, 0)]), Dice::new(1));
    let ranked = (0..3 * size).map(|one| world.add_machine((one / size) as Site, 1, join(one))).collect();
    Stage { world, ranked, log: Vec::new(), ticket: None, needs: Default::default() }
}

fn refusal(fleet: &mut Stage, machine: usize) -> Option<String> {
    match fleet.ask(machine, Request::Ticket) {
        Reply::Unavailable(why) => Some(why),
        Reply::Ticket(_) => None,
        other => panic!("{other:?}"),
    }
}

/// The number of keepers in the fleet that the machine founds, within two requests.
fn founders(fleet: &mut Stage, machine: usize) -> usize {
    assert_eq!(refusal(fleet, machine).and_then(|_| refusal(fleet, machine)), None);
    fleet.world.peer(machine).unwrap().keepers().unwrap().keepers.len()
}

#[test]
fn wiped_peers_that_are_cut_off_found_no_fleet_of_their_own() {
    let everyone = Vec::from_iter(0..9);
    for (wiped, join) in
        [(&[0, 3][..], &[0, 3, 6][..]), (&[0, 3, 6], &[0, 1, 3, 4, 6, 7]), (&[0, 3, 6], &everyone)]
    {
        let mut fleet = Trial::begin(fleet(3)).fleet;
        fleet.cut_off(wiped);
        for &machine in wiped {
            fleet.world.crash(machine, Damage::Wiped);
            fleet.world.machines[machine].join = join.to_vec();
            fleet.world.boot(machine);
        }
        assert!((0..10).all(|_| refusal(&mut fleet, 0).is_some()), "{wiped:?}");
        assert!(refusal(&mut fleet, 3).unwrap().contains("of --join"));
    }
}

/// The cut stands for the longest gap between two handshakes, which the simulator's network does not have.
#[test]
fn wiped_seeds_wait_to_be_called_before_they_vouch_for_an_empty_list() {
    let (mut fleet, seeds) = (Trial::begin(fleet(3)).fleet, [0, 3, 6]);
    fleet.cut_off(&seeds);
    for machine in seeds {
        fleet.world.crash(machine, Damage::Wiped);
        fleet.world.machines[machine].join = seeds.to_vec();
    }
    seeds.into_iter().for_each(|machine| fleet.world.boot(machine));
    fleet.log.clear();
    fleet.world.tell(0, Event::Request(0, Request::List));
    fleet.wait(1.7);
    let is_list =
        |(.., sighting): &(_, _, Sighting)| matches!(sighting, Sighting::Replied(_, Reply::List(_)));
    assert!(!fleet.log.iter().any(is_list), "they have founded a rival");
    assert_eq!(founders(&mut fleet, 0), 3, "and if nobody calls, they are a new fleet");
}

/// A seed that has just died is soon passed over as a keeper and as a neighbour, but counts as alive for longer.
#[test]
fn a_wiped_seed_is_called_however_long_it_was_down() {
    for (size, is_stopped) in [(5, false), (24, false), (12, true)] {
        let mut fleet = Stage::new(1, size, Duration::ZERO, vec![job(1, 0)]);
        fleet.submit(1, 0..1);
        for seconds in 0..9 {
            fleet.wait(10.0);
            if is_stopped {
                fleet.world.ask_to_leave(0);
                fleet.wait(0.1);
            }
            fleet.world.crash(0, Damage::Wiped);
            fleet.wait(seconds.into());
            fleet.world.boot(0);
            let is_empty = matches!(fleet.ask(0, Request::List), Reply::List(jobs) if jobs.is_empty());
            assert!(!is_empty, "one of {size} has founded a rival after {seconds} s");
        }
    }
}

#[test]
fn an_empty_peer_of_a_grown_fleet_that_meets_nobody_takes_no_job() {
    let mut fleet = Stage::new(1, 2, Duration::ZERO, Vec::new());
    fleet.cut_off(&[1]);
    fleet.world.crash(1, Damage::Wiped);
    fleet.world.boot(1);
    assert!((0..10).all(|_| refusal(&mut fleet, 1).is_some()));

    // With itself in its list, it looks just like a fleet of one whose other seed is dead.
    fleet.world.crash(1, Damage::Wiped);
    fleet.world.machines[1].join.push(1);
    fleet.world.boot(1);
    assert_eq!(founders(&mut fleet, 1), 1);
}

#[test]
fn a_minority_of_a_fleet_that_has_had_no_job_founds_none() {
    let mut fleet = fleet(3);
    fleet.cut_off(&[0, 3]);
    assert!((0..10).all(|_| refusal(&mut fleet, 0).is_some()));
    assert_eq!(founders(&mut fleet, 1), 7);
}

#[test]
fn a_new_fleet_waits_for_the_seeds_of_every_founder() {
    // Each joins the one before it, and its namesake in the site before. So the seeds of machine 5 are up early.
    let mut fleet = unbooted(5, |one| vec![(one + 14) % 15, (one + 10) % 15]);
    [0, 4, 5, 10].into_iter().for_each(|one| fleet.world.boot(one));
    assert!(refusal(&mut fleet, 5).is_some());
    (0..15).for_each(|machine| fleet.world.boot(machine));
    assert_eq!(founders(&mut fleet, 5), 15);
}

#[test]
fn a_new_fleet_passes_over_a_dead_seed_and_otherwise_waits_for_an_operator() {
    for (dead, needs_operator) in [(&[1][..], false), (&[1, 3], false), (&[4, 5], true)] {
        let mut fleet = unbooted(2, |_| Vec::from_iter(0..6));
        (0..6).filter(|machine| !dead.contains(machine)).for_each(|machine| fleet.world.boot(machine));
        if needs_operator {
            fleet.wait(30.0);
            assert!(refusal(&mut fleet, 0).unwrap().contains("gridwise recover"));
            assert!(matches!(fleet.ask(0, Request::Recover), Reply::Recovered { was_needed: true, .. }));
        }
        assert_eq!(founders(&mut fleet, 0), 6 - dead.len());
    }
}

#[test]
fn a_peer_that_is_empty_and_alone_does_not_say_that_there_is_nothing_to_recover() {
    let mut fleet = unbooted(1, |_| vec![0, 1, 2]);
    fleet.world.boot(0);
    assert!(matches!(fleet.ask(0, Request::Recover), Reply::Withheld(..)));
}

#[test]
fn a_leaf_chooses_leaves_for_the_first_keepers() {
    let mut fleet = fleet(20);
    let leaf = fleet.ranked[19];
    assert_eq!(founders(&mut fleet, leaf), 15);
    let backbone =
        fleet.ranked.chunks(20).flat_map(|site| &site[..6]).map(|&one| fleet.world.machines[one].id);
    let keepers = fleet.world.peer(leaf).unwrap().keepers().unwrap().keepers;
    assert!(backbone.into_iter().all(|peer| keepers.iter().all(|keeper| keeper.peer != peer)));
}

#[test]
fn spares_take_the_seats_of_candidates_that_are_dead_or_cannot_store_at_once() {
    for (per_site, is_dead) in [(8, true), (8, false), (24, true), (24, false)] {
        let mut fleet = fleet(per_site);
        let first = if per_site > 16 { per_site / 2 } else { 2 };
        for machine in
            Vec::from_iter(fleet.ranked.chunks(per_site).flat_map(|site| &site[first..][..3]).copied())
        {
            match is_dead {
                true => fleet.world.crash(machine, Damage::None),
                false => fleet.world.machines[machine].disk.is_hung = true,
            }
        }
        let (began, asked) = (fleet.world.now(), fleet.ranked[0]);
        assert_eq!(founders(&mut fleet, asked), 15);
        assert!(fleet.world.now() < began + Duration::from_secs(1));
    }
}

#[test]
fn a_site_with_no_spare_does_not_wait_long_for_one_that_is_dead_or_out_of_the_founders_reach() {
    for is_dead in [true, false] {
        let mut fleet = fleet(3);
        let (asked, absent) = (fleet.ranked[2], fleet.ranked[8]);
        let sides = (0..9).map(|one| [asked, absent].contains(&one).then_some(one as u8)).collect();
        let cut = Partition { sides, one_way: false, flapping: None, revolving: None };
        match is_dead {
            true => fleet.world.crash(absent, Damage::None),
            false => fleet.world.network.partition(cut, Duration::MAX),
        }
        let began = fleet.world.now();
        assert_eq!(refusal(&mut fleet, asked), None);
        assert_eq!(founders(&mut fleet, asked), 8);
        assert!(fleet.world.now() < began + Duration::from_secs(6));
    }
}

#[test]
fn a_lone_peer_that_moves_before_its_identity_is_stored_founds_its_fleet() {
    let mut fleet = Stage::new(1, 1, Duration::ZERO, Vec::new());
    let roster = fleet.world.machines[0].disk.get(Key::Roster).cloned();
    fleet.world.crash(0, Damage::Wiped);
    fleet.world.machines[0].disk.set(Key::Roster, roster);
    fleet.world.relocate(&[0], false);
    fleet.world.boot(0);
    fleet.wait(30.0);
    assert_eq!(refusal(&mut fleet, 0).and_then(|_| refusal(&mut fleet, 0)), None);
    assert_eq!(founders(&mut fleet, 0), 1);
}

#[test]
fn no_roster_is_written_before_the_identity() {
    let mut fleet = unbooted(1, |_| vec![0, 1, 2]);
    fleet.world.machines[0].disk.is_hung = true;
    (0..3).for_each(|machine| fleet.world.boot(machine));
    fleet.wait(5.0);
    let held = &fleet.world.machines[0].disk.held;
    assert!(held.contains(&Key::Keepers) && !held.contains(&Key::Roster));
    fleet.world.unhang_disk(0);
    fleet.wait(2.0);
    assert!(fleet.world.machines[0].disk.get(Key::Roster).is_some());
}
