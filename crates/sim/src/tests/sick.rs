//! Rule 11: sick peers never fail a job that others can do, and a job that nobody can do is set aside.

use super::stage::{Stage, job};
use crate::world::{Damage, Sickness, Sighting, Symptom};
use protocol::{JobId, JobView, Key, Note, Reply, Request, Site, Status};
use std::time::Duration;

const SYMPTOMS: [Symptom; 4] =
    [Symptom::Panics, Symptom::NoThreads, Symptom::NoMemory, Symptom::NoMemoryToLoad];

fn fleet(sites: Site, peers_per_site: usize, nodes: &[u64]) -> Stage {
    let jobs = nodes.iter().map(|&nodes| job(nodes, 0)).collect();
    Stage::new(sites, peers_per_site, Duration::from_millis(100), jobs)
}

/// Where to submit. A peer that dies as it loads a file acknowledges nothing, and its client goes to the next.
fn entrance(symptom: Symptom, sick: usize, healthy: usize) -> usize {
    if symptom == Symptom::NoMemoryToLoad { healthy } else { sick }
}

impl Stage {
    fn sicken(&mut self, machines: &[usize], symptom: Symptom, job: Option<JobId>) {
        for &machine in machines {
            self.world.machines[machine].sickness = Some(Sickness { symptom, percent: 100, job });
        }
    }

    /// Machine 0 may die of loading a file before it has stored it. That job was never acknowledged, so its client sends it again.
    fn insist(&mut self, jobs: &[JobId]) {
        let is_stored = |fleet: &Self, job| {
            [Key::Job(job), Key::File(job)].iter().all(|&key| fleet.have_stored(&[0], key) == 1)
        };
        while !jobs.iter().all(|&job| is_stored(self, job)) {
            if self.world.peer(0).is_none() {
                while self.world.peer(0).is_none() {
                    self.step();
                }
                self.submit_with(self.ticket.clone().unwrap(), 0, 0..jobs.len());
            }
            assert!(self.world.now() < Duration::from_secs(30), "the jobs were not stored");
            self.step();
        }
    }

    fn view(&mut self, machine: usize, job: JobId) -> JobView {
        match self.ask(machine, Request::Status { job, seen: None }) {
            Reply::Job(view) => *view,
            other => panic!("{other:?}"),
        }
    }

    fn deaths(&self) -> usize {
        self.log.iter().filter(|(.., sighting)| matches!(sighting, Sighting::Stopped)).count()
    }

    fn endings(&self, machine: usize) -> Vec<Status> {
        let ending = |(_, at, sighting): &(_, usize, Sighting)| match sighting {
            Sighting::Noted(Note::Ended { status, .. }) if *at == machine => Some(*status),
            _ => None,
        };
        self.log.iter().filter_map(ending).collect()
    }
}

#[test]
fn one_healthy_peer_finishes_what_is_submitted_to_sick_ones() {
    for symptom in SYMPTOMS {
        for (sites, peers_per_site) in [(1, 2), (3, 1), (3, 2), (1, 5)] {
            for healthy in 0..usize::from(sites) * peers_per_site {
                let mut fleet = fleet(sites, peers_per_site, &[101, 103]);
                let mut sick = fleet.ranked.clone();
                sick.remove(healthy);
                fleet.sicken(&sick, symptom, None);
                fleet.submit(entrance(symptom, sick[0], fleet.ranked[healthy]), 0..2);
                fleet.wait(200.0);
                let case = format!("{symptom:?} on {sites} x {peers_per_site} but for {healthy}");
                assert_eq!(fleet.endings(fleet.ranked[healthy]), [Status::Optimal; 2], "{case}");
            }
        }
    }
}

#[test]
fn a_dozen_peers_that_fail_at_everything_do_not_condemn_a_batch() {
    for symptom in SYMPTOMS {
        let mut fleet = fleet(3, 12, &[101, 103, 105, 107, 109, 111, 113, 115]);
        let sick: Vec<usize> = fleet.ranked.iter().copied().step_by(3).collect();
        fleet.sicken(&sick, symptom, None);
        let jobs = fleet.submit(entrance(symptom, sick[0], fleet.ranked[1]), 0..8);
        fleet.wait(60.0);
        for job in jobs {
            assert_eq!(fleet.view(fleet.ranked[1], job).status, Status::Optimal, "{symptom:?}");
        }
    }
}

#[test]
fn sick_peers_in_two_sites_wait_for_a_healthy_one_that_is_restarting() {
    let mut fleet = fleet(3, 1, &[101]);
    fleet.sicken(&[0, 1], Symptom::NoThreads, None);
    fleet.world.crash(2, Damage::None);
    let job = fleet.submit(0, 0..1)[0];
    fleet.wait(80.0);
    fleet.world.boot(2);
    fleet.wait(30.0);
    assert_eq!(fleet.view(2, job).status, Status::Optimal);
}

#[test]
fn sick_peers_that_lost_their_rosters_do_not_take_themselves_for_the_whole_fleet() {
    for (sites, peers_per_site) in [(3, 1), (1, 3)] {
        let mut fleet = fleet(sites, peers_per_site, &[101]);
        (0..3).for_each(|machine| fleet.world.crash(machine, Damage::Wiped));
        fleet.sicken(&[1, 2], Symptom::NoThreads, None);
        fleet.world.machines[1].join.push(2);
        (1..3).for_each(|machine| fleet.world.boot(machine));
        fleet.wait(5.0);
        fleet.ask(1, protocol::Request::Recover);
        fleet.submit(1, 0..1);
        fleet.wait(60.0);
        assert_eq!(fleet.endings(1), []);
    }
}

#[test]
fn a_sick_peer_rests_ever_longer_and_works_again_once_mended() {
    let mut fleet = fleet(3, 2, &[1 << 20]);
    fleet.sicken(&[3], Symptom::NoMemory, None);
    fleet.submit(0, 0..1);
    fleet.wait(120.0);
    assert!((3..=9).contains(&fleet.deaths()), "{}", fleet.deaths());
    fleet.world.machines[3].sickness = None;
    fleet.wait(40.0);
    assert_eq!(fleet.world.peer(3).unwrap().stats(fleet.world.time_at(3)).busy, 1);
}

#[test]
fn a_job_that_fails_everywhere_is_set_aside_and_the_others_go_on() {
    for symptom in SYMPTOMS {
        for (sites, peers_per_site) in [(1, 1), (1, 3), (3, 1), (3, 2), (3, 20)] {
            // From its presolve, or from the middle of its search.
            for after in [0.0, 3.0] {
                if symptom == Symptom::NoThreads && after > 0.0 {
                    continue;
                }
                let mut fleet = fleet(sites, peers_per_site, &[1 << 20, 301]);
                let jobs = fleet.submit(0, 0..2);
                fleet.wait(after);
                fleet.sicken(&fleet.ranked.clone(), symptom, Some(jobs[0]));
                fleet.insist(&jobs);
                fleet.wait(150.0);
                let case = format!("{symptom:?} after {after} s on {sites} x {peers_per_site}");
                let (poison, other) = (fleet.view(0, jobs[0]), fleet.view(0, jobs[1]));
                assert_eq!((poison.status, other.status), (Status::Failed, Status::Optimal), "{case}");
                println!("{case}: {} deaths, {:.0?}", fleet.deaths(), poison.elapsed);
                assert!(poison.failure.unwrap().starts_with("set aside"), "{case}");
            }
        }
    }
}

#[test]
fn a_job_that_fails_everywhere_is_set_aside_though_a_peer_is_gone_for_good() {
    for symptom in SYMPTOMS {
        let mut fleet = fleet(3, 2, &[101]);
        fleet.world.crash(5, Damage::None);
        let job = fleet.submit(0, 0..1)[0];
        fleet.sicken(&fleet.ranked.clone(), symptom, Some(job));
        fleet.insist(&[job]);
        fleet.wait(400.0);
        assert_eq!(fleet.view(0, job).status, Status::Failed, "{symptom:?}");
    }
}

#[test]
fn a_job_that_shares_its_peers_with_a_killer_is_not_blamed() {
    let mut fleet = fleet(3, 1, &[1 << 20, 1 << 21]);
    for machine in 0..3 {
        fleet.world.machines[machine].threads = 4;
        fleet.world.crash(machine, Damage::None);
        fleet.world.boot(machine);
    }
    fleet.wait(5.0);
    let jobs = fleet.submit(0, 0..2);
    fleet.wait(5.0);
    // It kills after some nodes, wherever they are.
    let sickness = Sickness { symptom: Symptom::NoMemory, percent: 2, job: Some(jobs[0]) };
    fleet.world.machines.iter_mut().for_each(|machine| machine.sickness = Some(sickness));
    fleet.wait(200.0);
    assert_eq!([0, 1].map(|index| fleet.view(0, jobs[index]).status), [Status::Failed, Status::Running]);
}

#[test]
fn a_heavy_job_that_must_run_alone_lets_a_light_one_have_its_turns() {
    for (threads, priority) in [(2, -1), (4, -3)] {
        let jobs = vec![job(1 << 20, 0), job(1 << 21, 0)];
        let mut fleet = Stage::new(1, 1, Duration::from_millis(100), jobs);
        fleet.world.crash(0, Damage::Wiped);
        fleet.world.machines[0].threads = threads;
        fleet.world.boot(0);
        fleet.wait(10.0);
        let light = fleet.submit(0, 0..2)[1];
        fleet.wait(5.0);
        fleet.sicken(&[0], Symptom::NoMemory, None);
        while fleet.deaths() == 0 {
            fleet.step();
        }
        fleet.world.machines[0].sickness = None;
        fleet.wait(10.0);
        fleet.ask(0, Request::SetPriority { job: light, priority, clock: 1 });
        fleet.wait(60.0);
        let before = fleet.view(0, light).nodes;
        fleet.wait(60.0);
        // Half of what its weight is due.
        let (weight, nodes) = (2f64.powi(priority.into()), fleet.view(0, light).nodes - before);
        let least = 600.0 * threads as f64 * weight / (1.0 + weight) / 2.0;
        assert!(nodes as f64 > least, "{nodes} nodes on {threads} threads");
    }
}

#[test]
fn jobs_that_must_run_apart_each_use_all_threads_in_their_turn() {
    let jobs = vec![job(1 << 20, 0), job(1 << 21, 0)];
    let mut fleet = Stage::new(1, 1, Duration::from_millis(20), jobs);
    fleet.world.crash(0, Damage::Wiped);
    fleet.world.machines[0].threads = 2;
    fleet.world.boot(0);
    fleet.wait(10.0);
    fleet.submit(0, 0..2);
    fleet.wait(5.0);
    fleet.sicken(&[0], Symptom::NoMemory, None);
    while fleet.deaths() == 0 {
        fleet.step();
    }
    fleet.world.machines[0].sickness = None;
    fleet.wait(30.0);
    fleet.log.clear();
    fleet.wait(10.0);
    let searched = fleet.log.iter().filter_map(|(.., sighting)| match sighting {
        Sighting::Searched { time, .. } => Some(time.as_secs_f64()),
        _ => None,
    });
    let share = searched.sum::<f64>() / 20.0;
    assert!(share > 0.9, "{share}");
}

#[test]
fn an_easy_job_is_not_passed_round_peers_that_each_run_a_suspect() {
    let mut subjects = Vec::from_iter((0..12).map(|_| job(1, 0)));
    subjects[..6].iter_mut().for_each(|long| long.slow_presolve(10_000, 10_000));
    let mut fleet = Stage::new(1, 6, Duration::from_millis(700), subjects);
    for machine in 0..6 {
        fleet.world.crash(machine, Damage::None);
        fleet.world.machines[machine].threads = 4;
        fleet.world.boot(machine);
    }
    fleet.wait(10.0);
    (0..6).for_each(|machine| _ = fleet.submit(machine, machine..machine + 1));
    fleet.wait(2.0);
    for machine in 0..6 {
        fleet.sicken(&[machine], Symptom::NoMemory, None);
        while fleet.world.peer(machine).is_some() {
            fleet.step();
        }
        fleet.world.machines[machine].sickness = None;
    }
    fleet.wait(20.0);
    for machine in 0..6 {
        let easy = fleet.submit(machine, machine + 6..machine + 7)[0];
        fleet.wait(3.0);
        let is_stolen = |sighting: &Sighting| match sighting {
            Sighting::Noted(Note::Stole { job, .. }) => *job == easy.to_string(),
            _ => false,
        };
        let steals = fleet.log.iter().filter(|(.., sighting)| is_stolen(sighting)).count();
        assert!(steals <= 3, "{steals} steals");
        assert_eq!(fleet.view(machine, easy).status, Status::Optimal);
    }
}

#[test]
fn a_search_that_kills_peers_of_many_threads_is_set_aside() {
    let mut fleet = fleet(3, 1, &[1 << 24]);
    for machine in 0..3 {
        fleet.world.machines[machine].threads = 16;
        fleet.world.crash(machine, Damage::None);
        fleet.world.boot(machine);
    }
    fleet.wait(5.0);
    let job = fleet.submit(0, 0..1)[0];
    // Each time all its threads are at work.
    for machine in [0, 1, 2, 0, 1, 2] {
        fleet.wait(10.0);
        fleet.sicken(&[machine], Symptom::NoMemory, None);
        fleet.wait(0.3);
        fleet.world.machines[machine].sickness = None;
    }
    fleet.wait(15.0);
    assert_eq!(fleet.view(0, job).status, Status::Failed);
}
