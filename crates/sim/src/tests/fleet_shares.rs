//! Users and jobs get their shares of the whole fleet, and not only of each peer that they meet at.

use super::stage::{Stage, job};
use crate::setup::options;
use protocol::{JobId, JobOptions, Site, Status};
use std::time::Duration;

const NODE: Duration = Duration::from_millis(50);

fn add(fleet: &mut Stage, subject: usize, owner: &str, priority: i8) -> JobId {
    fleet.add_with(subject, JobOptions { name: format!("{owner}/{subject}"), priority, ..options(subject) })
}

/// Of all that the fleet could search in a minute, once shares have settled.
fn share_of(fleet: &mut Stage, job: JobId) -> f64 {
    let [before, after] = [30.0, 60.0].map(|seconds| {
        fleet.wait(seconds);
        fleet.answer_for(job).nodes
    });
    (after - before) as f64 * NODE.as_secs_f64() / 60.0 / fleet.ranked.len() as f64
}

#[test]
fn a_user_with_one_search_gets_half_beside_one_with_any_number() {
    let shares = [(3, 1), (3, 4), (3, 8), (3, 30), (1, 3), (8, 20)].map(|(peers_per_site, count)| {
        let subjects = (0..=count).map(|it| job((1 << 30) + it as u64, 0)).collect();
        let mut fleet = Stage::new(3, peers_per_site, NODE, subjects);
        (0..count).for_each(|subject| _ = add(&mut fleet, subject, "ann", 0));
        fleet.wait(8.0);
        let bobs = add(&mut fleet, count, "bob", 0);
        share_of(&mut fleet, bobs)
    });
    assert!(shares.iter().all(|share| (0.38..0.62).contains(share)), "{shares:.2?}");
}

#[test]
fn a_job_that_is_due_less_than_a_peer_gets_that_part_of_the_fleet() {
    let of_its_due = [(2, 1, 4), (3, 2, 4), (3, 2, 6), (3, 5, 6)].map(|(sites, peers_per_site, steps)| {
        let mut fleet = Stage::new(sites, peers_per_site, NODE, vec![job(1 << 30, 0), job(1 << 31, 0)]);
        add(&mut fleet, 0, "ann", steps);
        let light = add(&mut fleet, 1, "ann", 0);
        share_of(&mut fleet, light) * f64::from(1 + (1 << steps))
    });
    assert!(of_its_due.iter().all(|part| (0.6..1.5).contains(part)), "{of_its_due:.2?}");
}

#[test]
fn one_users_light_search_does_not_give_anothers_peers_to_a_presolve() {
    let subjects = vec![job(1 << 30, 0), job(1 << 31, 0), job(1, 0).with_tiles(20_000, 2)];
    let mut fleet = Stage::new(3, 3, NODE, subjects);
    let bobs = add(&mut fleet, 0, "bob", 0);
    fleet.wait(10.0);
    add(&mut fleet, 1, "ann", -5);
    fleet.wait(10.0);
    add(&mut fleet, 2, "ann", 0);
    let share = share_of(&mut fleet, bobs);
    assert!((0.35..0.75).contains(&share), "{share}");
}

/// The first site has the rest of eight machines.
fn gets_its_half_beside_a_batch(sites: Site, per_site: usize) {
    let subjects = (0..7).map(|it| job(1 + 2 * it, 0).with_tiles(100, 1000));
    let mut fleet =
        Stage::new(sites, per_site, NODE, subjects.chain([job(1, 0).with_tiles(400, 3)]).collect());
    while fleet.ranked.len() < 8 {
        let machine = fleet.world.add_machine(0, 1, vec![0]);
        fleet.world.boot(machine);
        fleet.ranked.push(machine);
        fleet.wait(4.0);
    }
    (0..7).for_each(|subject| _ = add(&mut fleet, subject, "ann", 0));
    fleet.wait(8.0);
    let bobs = add(&mut fleet, 7, "bob", 0);
    // Four machines take 15 s.
    fleet.wait(25.0);
    assert_eq!(fleet.answer_for(bobs).status, Status::Optimal, "it has too few machines");
}

#[test]
fn a_shared_presolve_gets_its_users_half_beside_anothers_batch() {
    gets_its_half_beside_a_batch(2, 4);
}

#[test]
fn so_it_does_in_uneven_sites() {
    gets_its_half_beside_a_batch(3, 1);
}

#[test]
fn a_batch_of_presolves_keeps_its_users_half_beside_a_shared_one() {
    let subjects = (0..7).map(|it| job(1 + 2 * it, 0).with_tiles(100, 6));
    let mut fleet = Stage::new(2, 4, NODE, subjects.chain([job(1, 0).with_tiles(400, 1000)]).collect());
    let anns = Vec::from_iter((0..7).map(|subject| add(&mut fleet, subject, "ann", 0)));
    fleet.wait(2.0);
    add(&mut fleet, 7, "bob", 0);
    // Four machines take 50 s.
    fleet.wait(70.0);
    assert!(anns.into_iter().all(|job| fleet.answer_for(job).status == Status::Optimal));
}

#[test]
fn busy_peers_do_not_steal_a_light_jobs_last_subtree_to_and_fro() {
    for nodes in [61, 71, 81] {
        let mut fleet = Stage::new(2, 1, 4 * NODE, vec![job(1 << 30, 0), job(nodes, 0)]);
        add(&mut fleet, 0, "ann", 5);
        fleet.wait(10.0);
        let light = add(&mut fleet, 1, "ann", 0);
        // At its share it takes 270 s at most.
        fleet.wait(600.0);
        assert_eq!(fleet.answer_for(light).status, Status::Optimal, "{nodes} nodes");
    }
}
