//! Tests that news of the dead does not keep them alive, when every message comes late.

use super::keepers::{Trial, fleet};
use super::stage::Stage;
use crate::world::{Damage, Weather};
use protocol::{MemberView, PeerId, Reply, Request};
use std::time::Duration;

fn with_late_messages() -> Stage {
    let mut fleet = Trial::begin(fleet(3)).fleet;
    fleet.world.network.weather =
        Weather { delay_percent: 100, delay: Duration::from_secs(2), ..Weather::default() };
    fleet.wait(4.0);
    fleet
}

fn view_at(fleet: &mut Stage, machine: usize, of: PeerId) -> Option<MemberView> {
    let Reply::Fleet(members, _) = fleet.ask(machine, Request::Fleet) else { panic!("no members") };
    members.into_iter().find(|member| member.peer == of)
}

#[test]
fn the_dead_are_known_for_dead() {
    for victim in 0..3 {
        let mut fleet = with_late_messages();
        let dead = fleet.world.machines[victim].id;
        fleet.world.crash(victim, Damage::None);
        // Its last beat takes three hops at most, and is then fresh for 7 s.
        fleet.wait(3.0 * 2.0 + 7.0);
        for machine in Vec::from_iter(fleet.world.live()) {
            let view = view_at(&mut fleet, machine, dead).unwrap();
            assert!(!view.alive, "machine {machine} heard of {victim} {:?} ago", view.silent_for);
        }
    }
}

#[test]
fn a_peer_that_has_moved_hears_of_its_last_boot_but_gets_no_answer_from_it() {
    let mut fleet = with_late_messages();
    let old = fleet.world.machines[4].id;
    fleet.world.crash(4, Damage::None);
    fleet.world.relocate(&[4], false);
    fleet.world.boot(4);
    let look = |_| {
        fleet.wait(0.5);
        view_at(&mut fleet, 4, old)
    };
    let views = Vec::from_iter((0..30).filter_map(look));
    assert!(views.iter().any(|view| view.alive) && !views.iter().any(|view| view.has_answered));
}
