//! A presolve that is rounds of tiles. Each takes 100 ms, and a wrong or missing result gives a wrong answer.

use super::stage::{Stage, job};
use crate::world::{Damage, Sighting};
use protocol::{JobId, Note, Reply, Request, Site, Status};
use std::time::Duration;

const TILE: Duration = Duration::from_millis(100);

fn tiled(sites: Site, peers_per_site: usize, tiles: u64, rounds: u64) -> (Stage, JobId, usize) {
    let mut fleet = Stage::new(sites, peers_per_site, TILE, vec![job(1, 0).with_tiles(tiles, rounds)]);
    // A leaf, if the site has any.
    let holder = fleet.ranked[peers_per_site - 1];
    let job = fleet.submit(holder, 0..1)[0];
    (fleet, job, holder)
}

impl Stage {
    /// From now.
    fn seconds_to_optimum(&mut self) -> f64 {
        let start = self.world.now();
        loop {
            self.log.clear();
            self.step();
            for (_, _, sighting) in &self.log {
                if let Sighting::Noted(Note::Ended { status, .. }) = sighting {
                    assert_eq!(*status, Status::Optimal);
                    let seconds = (self.world.now() - start).as_secs_f64();
                    println!("{} peers: {seconds:.1} s", self.ranked.len());
                    return seconds;
                }
            }
        }
    }
}

#[test]
fn a_fleet_shares_a_round() {
    // One thread takes 120 s.
    for (peers_per_site, most) in [(1, 45.0), (8, 8.0), (40, 4.0)] {
        assert!(tiled(3, peers_per_site, 1200, 1).0.seconds_to_optimum() < most);
    }
}

#[test]
fn a_round_gets_its_share_from_a_search_that_has_the_whole_fleet() {
    let mut fleet = Stage::new(3, 20, TILE, vec![job(1 << 30, 0), job(1, 0).with_tiles(1200, 1)]);
    fleet.submit(fleet.ranked[0], 0..1);
    fleet.wait(10.0);
    fleet.submit(fleet.ranked[19], 1..2);
    assert!(fleet.seconds_to_optimum() < 10.0);
}

#[test]
fn short_rounds_follow_each_other_without_a_pause() {
    // Each is half a second of the fleet's work.
    assert!(tiled(3, 8, 120, 10).0.seconds_to_optimum() < 15.0);
}

#[test]
fn the_three_hundredth_round_is_shared_like_the_first() {
    let [few, many] = [100, 300].map(|rounds| tiled(1, 4, 12, rounds).0.seconds_to_optimum());
    assert!(many < 3.1 * few);
}

#[test]
fn a_death_within_a_round_costs_no_finished_tile() {
    // Six peers take 100 s, and after half of that five take 60 s more.
    for victim in [0, 1, 2] {
        let (mut fleet, ..) = tiled(3, 2, 6000, 1);
        fleet.wait(50.0);
        fleet.world.crash(fleet.ranked[victim], Damage::Wiped);
        assert!(fleet.seconds_to_optimum() < 70.0);
    }
}

#[test]
fn a_blackout_within_a_round_costs_a_few_seconds() {
    for (sites, peers_per_site) in [(1, 1), (3, 2)] {
        let (mut fleet, ..) =
            tiled(sites, peers_per_site, 1000 * u64::from(sites) * peers_per_site as u64, 1);
        fleet.wait(70.0);
        let all = fleet.ranked.clone();
        all.iter().for_each(|&machine| fleet.world.crash(machine, Damage::None));
        // No message outlives a real one.
        fleet.wait(1.0);
        all.iter().for_each(|&machine| fleet.world.boot(machine));
        assert!(fleet.seconds_to_optimum() < 42.0);
    }
}

#[test]
fn a_job_that_is_resumed_goes_on_within_its_round() {
    let (mut fleet, job, holder) = tiled(3, 2, 6000, 1);
    fleet.wait(70.0);
    fleet.ask(holder, Request::Cancel { job });
    fleet.wait(30.0);
    let reply = fleet.ask(fleet.ranked[3], Request::Resume { job, time_limit: None, gap_ppm: None });
    assert!(matches!(reply, Reply::Job(_)), "{reply:?}");
    assert!(fleet.seconds_to_optimum() < 40.0);
}
