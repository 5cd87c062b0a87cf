//! Promise 4's two limits, at their very edges and on random victims: an absence of 12 s, and 15 s between steps.
//!
//! `GRIDWISE_TEST_SCENES=N` plays more of each.

use super::keepers::{Trial, fleet};
use crate::dice::Dice;
use crate::world::{Damage, World};

fn for_each_scene(play: impl Fn(&mut Dice, &mut Trial, usize)) {
    let scenes = std::env::var("GRIDWISE_TEST_SCENES").map_or(16, |count| count.parse().unwrap());
    for scene in 0..scenes {
        println!("scene {scene}");
        let mut dice = Dice::new(scene);
        let peers_per_site = dice.within(2..=5);
        let mut trial = Trial::begin(fleet(peers_per_site));
        trial.fleet.wait(dice.below(1000) as f64 / 1000.0);
        play(&mut dice, &mut trial, peers_per_site);
    }
}

fn draw(dice: &mut Dice, from: &mut Vec<usize>, count: usize) -> Vec<usize> {
    (0..count).map(|_| from.swap_remove(dice.below(from.len()))).collect()
}

/// All go in the same way. Returns whether they must restart.
fn send_away(dice: &mut Dice, trial: &mut Trial, machines: &[usize]) -> bool {
    let (fleet, way) = (&mut trial.fleet, dice.below(6));
    let others = Vec::from_iter(fleet.world.live().filter(|one| !machines.contains(one)));
    println!("{machines:?} go in way {way}");
    match way {
        0 => fleet.cut_off(machines),
        1 => fleet.cut_one_way(&others, machines),
        2 => machines.iter().for_each(|&one| fleet.world.pause(one)),
        3 => machines.iter().for_each(|&one| fleet.world.machines[one].disk.is_hung = true),
        4 => machines.iter().for_each(|&one| fleet.world.ask_to_leave(one)),
        _ => machines.iter().for_each(|&one| fleet.world.crash(one, Damage::None)),
    }
    way >= 4
}

#[test]
fn any_minority_may_die_as_another_returns_from_12_seconds_away() {
    for_each_scene(|dice, trial, peers_per_site| {
        let (mut others, most) = (Vec::from_iter(0..3 * peers_per_site), (3 * peers_per_site - 1) / 2);
        let count = dice.within(1..=2 * most).min(most);
        let away = draw(dice, &mut others, count);
        let restart = send_away(dice, trial, &away);
        trial.fleet.wait(dice.pick(&[2.0, 6.0, 11.0, 12.0, 12.0]));
        trial.fleet.world.network.heal();
        for &machine in &away {
            trial.fleet.world.unhang_disk(machine);
            trial.fleet.world.resume(machine);
            trial.fleet.world.boot(machine);
        }
        // A bare majority does not take a restarted disk's word, so that must first have been handed over to.
        trial.fleet.wait(dice.pick(&[0.0, 0.3, 0.6, 1.0, 2.0, 4.0]) + if restart { 2.0 } else { 0.0 });
        trial.lose(&draw(dice, &mut others, most));
        println!("{others:?} stay, of {peers_per_site} a site, at {:?}", trial.fleet.world.now());
        trial.is_soon_readable_everywhere();
    });
}

/// A minority is stopped for up to 12 s. Another dies just as it starts again.
fn return_into_a_loss(stop: fn(&mut World, usize)) {
    for_each_scene(|dice, trial, peers_per_site| {
        let (mut others, most) = (Vec::from_iter(0..3 * peers_per_site), (3 * peers_per_site - 1) / 2);
        let away = draw(dice, &mut others, most);
        away.iter().for_each(|&one| stop(&mut trial.fleet.world, one));
        trial.fleet.wait(dice.pick(&[2.0, 6.0, 11.0, 12.0]));
        away.iter().for_each(|&one| trial.fleet.world.boot(one));
        trial.lose(&draw(dice, &mut others, most));
        trial.is_soon_readable_everywhere();
    });
}

#[test]
fn any_minority_may_die_just_as_the_processes_of_another_restart() {
    return_into_a_loss(World::kill);
}

#[test]
fn any_minority_may_die_just_as_the_machines_of_another_reboot() {
    known::fails("a-rebooted-keeper-makes-no-bare-majority", "not at machine", || {
        return_into_a_loss(|world, machine| world.crash(machine, Damage::None));
    });
}

#[test]
fn four_machines_of_seven_answer_in_sites_of_three_three_and_one() {
    let mut fleet = fleet(3);
    (7..9).for_each(|machine| fleet.world.crash(machine, Damage::Wiped));
    fleet.wait(60.0);
    let mut trial = Trial::begin(fleet);
    trial.fleet.wait(30.0);
    trial.is_soon_readable_everywhere();
    trial.lose(&[4, 5, 6]);
    known::fails("uneven-sites-outweigh-a-majority", "not at machine", || {
        trial.is_soon_readable_everywhere()
    });
}

#[test]
fn any_step_that_leaves_half_of_the_weight_may_follow_another_after_15_seconds() {
    for_each_scene(|dice, trial, peers_per_site| {
        let (mut well, mut gone) = (Vec::from_iter(0..3 * peers_per_site), Vec::new());
        for _ in 0..3 {
            let (left, hit) = loop {
                let mut left = well.clone();
                let count = dice.below(well.len() / 2 + 1);
                let hit = draw(dice, &mut left, count);
                let at = |all: &[usize], site| {
                    all.iter().filter(|&&one| one / peers_per_site == site).count() as f64
                };
                let (share, weight) = (
                    |site| at(&left, site) / at(&well, site).max(1.0),
                    |site| at(&well, site).clamp(0.1, 1.0),
                );
                if 2.0 * (0..3).map(share).sum::<f64>() > (0..3).map(weight).sum::<f64>() + 1e-9 {
                    break (left, hit);
                }
            };
            send_away(dice, trial, &hit);
            trial.fleet.wait(15.0);
            (well, gone) = (left, [gone, hit].concat());
        }
        trial.lose(&gone);
        trial.is_soon_readable_everywhere();
    });
}
