//! A presolve that is rounds of tiles. Each takes 100 ms, and a wrong or missing result gives a wrong answer.

use super::stage::{Stage, job};
use crate::workload::Subject;
use crate::world::{Damage, Sighting};
use protocol::{JobId, Note, Reply, Request, Site, Status};
use search::synthetic::Synthetic;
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
fn a_task_that_wants_eight_threads_gets_them_or_all_that_a_machine_has() {
    // Four rounds of 310 tiles of a second, and ten of eight seconds.
    let seconds = |site: &[usize]| {
        let tree = Synthetic { tiles: 320, rounds: 4, widest: 8, ..Synthetic::new(1, 2) };
        let mut fleet = Stage::of_shape(&[site; 3], TILE * 10, vec![Subject::synthetic(tree, 1, 0)]);
        fleet.submit(fleet.ranked[0], 0..1);
        fleet.seconds_to_optimum()
    };
    let mixed = [[8; 10], [1; 10]].concat();
    let [eight, mixed, two, one] = [&[8; 10][..], &mixed, &[2; 40], &[1; 80]].map(seconds);
    assert!(eight.max(mixed) < 20.0 && (22.0..30.0).contains(&two) && one > 36.0);
}

#[test]
fn a_long_task_on_an_idle_fleet_loses_seconds_with_its_machine_and_not_its_work() {
    // One tile takes a minute, and the other 31 a second.
    let tree = Synthetic { tiles: 32, widest: 60, ..Synthetic::new(1, 2) };
    for victim in 0..2 {
        let mut fleet = Stage::new(3, 6, TILE * 10, vec![Subject::synthetic(tree, 1, 0)]);
        let planner = fleet.ranked[5];
        fleet.submit(planner, 0..1);
        fleet.wait(50.0);
        let works =
            |&it: &usize| it != planner && fleet.world.machines[it].process.as_ref().unwrap().workers() > 0;
        let busy = Vec::from_iter(fleet.world.live().filter(works));
        assert_eq!(busy.len(), 2);
        fleet.world.crash(busy[victim], Damage::Wiped);
        assert!(fleet.seconds_to_optimum() < 20.0);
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
fn a_planner_that_is_a_leaf_finds_helpers_in_every_site() {
    let (mut fleet, _, holder) = tiled(3, 40, 12_000, 1);
    fleet.wait(3.0);
    assert!(fleet.world.machines[holder].process.as_ref().is_some_and(|process| process.presolves()));
    let ran = fleet.log.iter().filter(|(.., sighting)| matches!(sighting, Sighting::RanTask(_)));
    assert_eq!(std::collections::BTreeSet::from_iter(ran.map(|&(_, machine, _)| machine)).len(), 120);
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

#[test]
fn a_presolve_gains_the_threads_of_one_that_ends() {
    let mut fleet = Stage::new(1, 1, TILE, vec![job(1, 0).with_tiles(4000, 1); 2]);
    fleet.world.crash(0, Damage::None);
    fleet.world.machines[0].threads = 8;
    fleet.world.boot(0);
    fleet.wait(10.0);
    let jobs = fleet.submit(0, 0..2);
    fleet.wait(5.0);
    fleet.ask(0, Request::Cancel { job: jobs[0] });
    let soon = fleet.world.now() + Duration::from_secs(2);
    let told = |fleet: &Stage| fleet.world.machines[0].process.as_ref()?.new_means();
    while told(&fleet).is_none_or(|means| means.threads != 8) {
        assert!(fleet.world.now() < soon, "it still has half");
        fleet.step();
    }
}

#[test]
fn a_slow_helper_holds_no_round_up() {
    let seconds = [1, 1000].map(|slowdown| {
        let (mut fleet, ..) = tiled(1, 8, 32, 20);
        fleet.wait(1.0);
        fleet.ranked[2..4].iter().for_each(|&machine| fleet.world.machines[machine].slowdown = slowdown);
        fleet.seconds_to_optimum()
    });
    assert!(seconds[1] < 2.0 * seconds[0]);
}

#[test]
fn a_shared_block_enters_each_site_once() {
    let tree = Synthetic { tiles: 1200, plan_bytes: 1 << 20, ..Synthetic::new(1, 2) };
    let mut fleet = Stage::new(3, 8, TILE, vec![Subject::synthetic(tree, 1, 0)]);
    fleet.submit(fleet.ranked[7], 0..1);
    fleet.wait(4.0);
    let site = |machine: usize| fleet.world.machines[machine].id.site;
    let abroad = fleet.chunks().filter(|&(from, to)| site(from) != site(to)).count();
    // It has 32 whole chunks.
    assert_eq!((abroad, fleet.chunks().count()), (2 * 32, 23 * 32));
}

#[test]
fn a_helper_starts_no_more_tasks_than_fit_its_memory() {
    let mut subject = job(1, 0).with_tiles(6000, 1);
    subject.worker_memory = 60;
    let mut fleet = Stage::new(1, 3, TILE, vec![subject]);
    fleet.world.crash(2, Damage::None);
    fleet.submit(0, 0..1);
    fleet.wait(10.0);
    (fleet.world.machines[2].threads, fleet.world.machines[2].memory) = (8, 100);
    fleet.world.boot(2);
    let (end, mut most) = (fleet.world.now() + Duration::from_secs(10), 0);
    while fleet.world.now() < end {
        fleet.step();
        most = most.max(fleet.world.machines[2].process.as_ref().unwrap().workers());
    }
    assert!((1..=2).contains(&most), "{most} at once");
}

#[test]
fn a_planner_stops_sharing_before_it_blames_its_job_for_a_shortage() {
    let (mut fleet, ..) = tiled(1, 3, 60, 100);
    fleet.wait(20.0);
    let plans = |&machine: &usize| fleet.world.machines[machine].process.as_ref().unwrap().presolves();
    let planner = (0..3).find(plans).unwrap();
    fleet.world.tell(planner, protocol::Event::ShortOfMemory { requests: 0, cursors: false });
    fleet.wait(5.0);
    let blames = |seen: &Sighting| matches!(seen, Sighting::Noted(Note::Trouble { message, .. }) if message.contains("outgrew"));
    assert!(!fleet.log.iter().any(|(.., seen)| blames(seen)), "the job is blamed");
    fleet.world.tell(planner, protocol::Event::ShortOfMemory { requests: 0, cursors: false });
    fleet.wait(5.0);
    assert!(fleet.log.iter().any(|(.., seen)| blames(seen)), "it is excused for good");
}
