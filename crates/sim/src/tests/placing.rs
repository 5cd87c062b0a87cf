//! How soon new jobs get a machine, and which.

use super::stage::{Stage, job};
use super::steady;
use crate::dice::Dice;
use crate::workload::{Library, Subject};
use crate::world::{Damage, Sighting, World};
use protocol::{Note, Reply, Request, Site, Ticket};
use std::time::Duration;

/// Three sites of idle machines that have their keepers. Each presolve takes 40 s, in one step.
fn fleet(size: usize, threads: usize, jobs: usize, file_bytes: usize, seed: u64) -> (Stage, Ticket) {
    fleet_for(size, threads, (0..jobs).map(|_| job(1, file_bytes)).collect(), seed)
}

fn fleet_for(size: usize, threads: usize, subjects: Vec<Subject>, seed: u64) -> (Stage, Ticket) {
    let mut world = World::new(steady(3, Duration::from_secs(40)), Library::new(subjects), Dice::new(seed));
    let ranked =
        Vec::from_iter((0..3 * size).map(|one| world.add_machine((one / size) as Site, threads, vec![0])));
    ranked.iter().for_each(|&machine| world.boot(machine));
    let mut fleet = Stage { world, ranked, log: Vec::new(), ticket: None, needs: Default::default() };
    fleet.wait(12.0);
    let Reply::Ticket(ticket) = fleet.ask(0, Request::Ticket) else { panic!("no ticket") };
    fleet.wait(3.0);
    (fleet, ticket)
}

fn busy(fleet: &Stage) -> Vec<usize> {
    let of = |machine| fleet.world.peer(machine).unwrap().stats(fleet.world.time_at(machine)).busy;
    fleet.world.live().map(of).collect()
}

/// How long from now until so many presolves run.
fn time_to_start(fleet: &mut Stage, jobs: usize) -> f64 {
    let start = fleet.world.now();
    while busy(fleet).iter().sum::<usize>() < jobs && (fleet.world.now() - start).as_secs() < 10 {
        fleet.wait(0.01);
    }
    (fleet.world.now() - start).as_secs_f64()
}

fn rescues(fleet: &Stage) -> usize {
    fleet.log.iter().filter(|(.., seen)| matches!(seen, Sighting::Noted(Note::Rescued { .. }))).count()
}

#[test]
fn each_job_of_a_batch_gets_a_machine_of_its_own_at_once() {
    let cases = [(3, 1, 9, 0), (3, 8, 9, 0), (20, 1, 19, 100_000), (20, 8, 19, 100_000), (20, 1, 32, 0)];
    let mut all = Vec::new();
    for (size, threads, jobs, bytes) in cases {
        for seed in 0..4 {
            let (mut fleet, ticket) = fleet(size, threads, jobs, bytes, seed);
            fleet.submit_with(ticket, seed as usize, 0..jobs);
            let took = time_to_start(&mut fleet, jobs);
            fleet.wait(8.0);
            let (most, rescues) = (busy(&fleet).into_iter().max().unwrap(), rescues(&fleet));
            println!("{size} x {threads}, {jobs} jobs: {took:.2} s, {most} at one peer, {rescues} rescues");
            all.push((took, most, rescues));
        }
    }
    assert!(all.iter().all(|&(took, most, rescues)| took <= 0.3 && most == 1 && rescues == 0));
}

#[test]
fn jobs_that_come_to_several_peers_together_do_not_wait_for_each_other() {
    for seed in 0..8 {
        let (mut fleet, ticket) = fleet(20, 1, 30, 0, seed);
        (0..6).for_each(|one| _ = fleet.submit_with(ticket.clone(), 10 * one, 5 * one..5 * one + 5));
        let took = time_to_start(&mut fleet, 30);
        println!("{took:.2} s");
        assert!(took <= 0.3);
    }
}

#[test]
fn a_job_that_is_sent_to_a_dead_machine_soon_goes_to_another() {
    let (mut fleet, ticket) = fleet(3, 1, 5, 0, 1);
    fleet.world.crash(2, Damage::None);
    fleet.submit_with(ticket, 0, 0..5);
    let took = time_to_start(&mut fleet, 5);
    println!("{took:.2} s");
    assert!(took <= 0.7 && rescues(&fleet) == 0);
}

#[test]
fn a_small_job_passes_presolves_that_are_slow_to_yield() {
    let subjects = [100_000, 100_000, 100_000, 100_000, 0].map(|bytes| job(1, bytes)).into();
    let mut fleet = Stage::new(1, 1, Duration::from_secs(40), subjects);
    let workers_after = |fleet: &mut Stage, batch, seconds| {
        fleet.submit(0, batch);
        fleet.wait(seconds);
        fleet.world.machines[0].process.as_ref().unwrap().workers()
    };
    assert_eq!(workers_after(&mut fleet, 0..4, 8.0), 3, "the fourth waits for one of them");
    assert_eq!(workers_after(&mut fleet, 4..5, 0.3), 4);
}

/// The machines of the first site, in the order of their roles.
fn first_site(fleet: &Stage) -> Vec<usize> {
    let mut site = Vec::from_iter(0..fleet.ranked.len() / 3);
    site.sort_by_key(|&machine| fleet.world.machines[machine].id.rank());
    site
}

#[test]
fn a_quarter_that_comes_file_by_file_fills_its_own_site_first_and_doubles_up_nowhere() {
    let mut all = Vec::new();
    for (size, place) in [(14, 0), (14, 13), (20, 19), (37, 0), (37, 36)] {
        let files = (0..40).map(|number| job(1, 2_100_000 - 50_000 * number));
        let (mut fleet, ticket) = fleet_for(size, 8, files.collect(), 1);
        let first = first_site(&fleet)[place];
        for number in 0..40 {
            fleet.submit_with(ticket.clone(), first, number..number + 1);
            fleet.wait(0.02);
        }
        let took = 0.8 + time_to_start(&mut fleet, 40);
        let busy = busy(&fleet);
        let (at_home, most) = (busy[..size].iter().sum::<usize>(), *busy.iter().max().unwrap());
        println!("3 x {size}, at {place}: {took:.2} s, {at_home} at home, {most} at one peer");
        all.push(at_home == size && most == 1 && took < if size == 37 { 1.8 } else { 3.5 });
    }
    assert!(!all.contains(&false));
}

#[test]
fn a_leaf_reaches_every_idle_machine_of_other_sites() {
    let (mut fleet, ticket) = fleet(20, 8, 60, 0, 1);
    fleet.submit_with(ticket, first_site(&fleet)[19], 0..60);
    assert!(time_to_start(&mut fleet, 60) <= 0.3 && busy(&fleet) == [1; 60]);
}

#[test]
fn keepers_and_gateways_get_a_presolve_last() {
    let (mut fleet, ticket) = fleet(20, 8, 12, 0, 1);
    let site = first_site(&fleet);
    fleet.submit_with(ticket, site[2], 0..12);
    time_to_start(&mut fleet, 12);
    let busy = busy(&fleet);
    assert!(fleet.world.keepers().iter().chain(&site[..2]).all(|&machine| busy[machine] == 0));
}

#[test]
fn a_lone_job_stays_where_it_was_read_but_the_peer_that_reads_a_batch_keeps_none() {
    let (mut fleet, ticket) = fleet(20, 8, 3, 500_000, 1);
    let first = first_site(&fleet)[2];
    for (number, kept) in [1, 0, 0].into_iter().enumerate() {
        fleet.submit_with(ticket.clone(), first, number..number + 1);
        fleet.wait(0.3);
        assert_eq!((busy(&fleet)[first], busy(&fleet).iter().sum()), (kept, number + 1));
    }
}
