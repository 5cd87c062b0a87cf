//! A link between two sites is down, and the third reaches both. And what is advised while a quorum lives.

use super::stage::{Stage, job};
use crate::world::{Damage, Sighting};
use protocol::{JobId, Reply, Request};
use std::time::Duration;

fn fleet(size: usize) -> Stage {
    Stage::new(3, size, Duration::from_millis(200), vec![job(1 << 20, 100_000)])
}

fn refusal(fleet: &mut Stage, machine: usize, job: JobId) -> Option<String> {
    match fleet.ask(machine, Request::Status { job, seen: None }) {
        Reply::Job(_) => None,
        Reply::Withheld(_, why) | Reply::Unavailable(why) => Some(why),
        other => panic!("{other:?}"),
    }
}

#[test]
fn a_fleet_that_is_founded_with_a_link_down_has_keepers_and_answers_in_every_site() {
    for (size, both_ways) in [(1, true), (4, true), (4, false), (20, true), (20, false)] {
        let mut fleet = fleet(size);
        let [first, second] = [0, 1].map(|site| fleet.ranked[site * size..][..size].to_vec());
        fleet.cut_one_way(&first, &second);
        if both_ways {
            fleet.cut_one_way(&second, &first);
        }
        fleet.wait(10.0);
        let job = fleet.submit(first[size - 1], 0..1)[0];
        fleet.wait(10.0);
        for machine in fleet.ranked.clone() {
            assert_eq!(refusal(&mut fleet, machine, job), None, "sites of {size}");
        }
        assert_eq!(fleet.world.peer(first[0]).unwrap().keepers().unwrap().keepers.len(), 3 * size.min(5));

        // Nothing goes by the third site once the link is back.
        fleet.heal_for(5.0);
        fleet.ranked.clone()[2 * size..].iter().for_each(|&machine| fleet.world.crash(machine, Damage::None));
        let asked = fleet.world.now();
        assert_eq!(refusal(&mut fleet, first[size - 1], job), None, "sites of {size}");
        assert!(fleet.world.now() - asked < Duration::from_secs(1));
    }
}

#[test]
fn recovery_is_advised_only_once_no_quorum_lives() {
    let mut fleet = fleet(3);
    let job = fleet.submit(0, 0..1)[0];
    fleet.wait(5.0);
    let advises = |fleet: &mut Stage| refusal(fleet, 0, job).map(|why| why.contains("gridwise recover"));

    // The others live and are heard, but nothing reaches them.
    let others: Vec<usize> = (1..9).collect();
    fleet.cut_one_way(&[0], &others);
    assert_eq!(advises(&mut fleet), Some(false));
    fleet.heal_for(30.0);

    (3..9).for_each(|machine| fleet.world.crash(machine, Damage::None));
    fleet.wait(10.0);
    assert_eq!(advises(&mut fleet), Some(true));
}

#[test]
fn nor_by_a_peer_that_was_itself_paused() {
    let mut fleet = fleet(3);
    let job = fleet.submit(0, 0..1)[0];
    fleet.wait(5.0);
    fleet.cut_off(&[0]);
    fleet.world.tell(0, protocol::Event::Request(100, Request::Status { job, seen: None }));
    fleet.world.pause(0);
    fleet.wait(10.0);
    fleet.world.resume(0);
    fleet.heal_for(1.0);
    let why = fleet.log.iter().find_map(|(.., seen)| match seen {
        Sighting::Replied(100, Reply::Withheld(_, why)) => Some(why),
        _ => None,
    });
    assert!(why.is_some_and(|why| why.ends_with("Ask again")), "{why:?}");
}
