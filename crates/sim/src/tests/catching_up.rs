//! Tests of when a peer says that it is ready, and of what it costs to get there.

use super::stage::{Stage, job};
use crate::world::{Damage, Sighting};
use protocol::{Event, JobId, Key, NotReady, Reply, Request, Site, Status, inspect};
use std::collections::BTreeMap;
use std::time::Duration;

const FILE_BYTES: usize = 300;

/// A fleet with this many finished jobs. The subject after theirs is a search that outlasts any test.
fn fleet_with_history(sites: Site, peers_per_site: usize, finished: usize) -> (Stage, Vec<JobId>) {
    let subjects = (0..finished).map(|_| job(1, FILE_BYTES)).chain([job(1 << 20, 100_000)]).collect();
    let mut fleet = Stage::new(sites, peers_per_site, Duration::from_millis(20), subjects);
    let mut jobs = Vec::new();
    for first in (0..finished).step_by(20) {
        jobs.extend(fleet.submit(fleet.ranked[0], first..finished.min(first + 20)));
        fleet.wait(2.0);
    }
    fleet.wait(25.0);
    (fleet, jobs)
}

fn readiness(fleet: &Stage, machine: usize) -> Result<(), NotReady> {
    fleet.world.peer(machine).unwrap().readiness()
}

/// Stops at the first event after which all of them are ready.
fn await_ready(fleet: &mut Stage, machines: &[usize], seconds: u64) {
    let deadline = fleet.world.now() + Duration::from_secs(seconds);
    while let Some(why) = machines.iter().find_map(|&machine| readiness(fleet, machine).err()) {
        assert!(fleet.world.now() < deadline, "{why}");
        fleet.step();
    }
}

fn restart(fleet: &mut Stage, machines: &[usize], damage: Damage) {
    machines.iter().for_each(|&machine| fleet.world.crash(machine, damage));
    machines.iter().for_each(|&machine| fleet.world.boot(machine));
}

fn holds_answers(fleet: &Stage, machine: usize, jobs: &[JobId]) -> bool {
    let disk = &fleet.world.machines[machine].disk;
    let end = |job| disk.get(Key::Job(job)).and_then(|record| inspect::job_record(record)?.end);
    jobs.iter().all(|&job| end(job) == Some(Status::Optimal) && disk.get(Key::File(job)).is_some())
}

fn nodes_shown(fleet: &mut Stage, job: JobId) -> u64 {
    match fleet.ask(fleet.ranked[0], Request::Status { job, seen: None }) {
        Reply::Job(view) => view.nodes,
        reply => panic!("{reply:?}"),
    }
}

#[test]
fn wiping_each_peer_as_soon_as_the_last_is_ready_loses_nothing() {
    const FINISHED: usize = 80;
    for (sites, peers_per_site) in [(3, 1), (2, 1), (3, 3), (1, 2), (2, 18)] {
        let (mut fleet, jobs) = fleet_with_history(sites, peers_per_site, FINISHED);
        let running = fleet.submit(fleet.ranked[0], FINISHED..FINISHED + 1)[0];
        fleet.wait(10.0);
        let nodes = nodes_shown(&mut fleet, running);
        for machine in fleet.ranked.clone() {
            restart(&mut fleet, &[machine], Damage::Wiped);
            await_ready(&mut fleet, &[machine], 15);
            assert!(holds_answers(&fleet, machine, &jobs), "{sites} sites of {peers_per_site}");
            assert_eq!(fleet.have_stored(&[machine], Key::File(running)), 1);
        }
        let everyone = fleet.ranked.clone();
        restart(&mut fleet, &everyone, Damage::None);
        fleet.wait(0.5);
        let ledgers = fleet.world.peer(everyone[0]).unwrap().ledgers(running).unwrap().1;
        assert!(ledgers[0].trie().nodes() >= nodes, "{sites} sites of {peers_per_site}");
        await_ready(&mut fleet, &everyone, 20);
        assert!(nodes_shown(&mut fleet, running) > nodes);
    }
}

#[test]
fn a_ready_peer_has_a_running_jobs_progress_on_its_own_disk() {
    for place in 0..9 {
        let (mut fleet, _) = fleet_with_history(3, 3, 0);
        let running = fleet.submit(fleet.ranked[0], 0..1)[0];
        fleet.wait(20.0);
        let (nodes, machine) = (nodes_shown(&mut fleet, running), fleet.ranked[place]);
        fleet.wait(2.0);
        restart(&mut fleet, &[machine], Damage::Wiped);
        await_ready(&mut fleet, &[machine], 15);
        (0..9).for_each(|machine| fleet.world.crash(machine, Damage::None));
        fleet.world.boot(machine);
        fleet.wait(0.5);
        let ledgers = fleet.world.peer(machine).unwrap().ledgers(running).unwrap().1;
        assert!(ledgers[0].trie().nodes() >= nodes);
    }
}

#[test]
fn a_peer_that_becomes_a_leaf_while_it_saves_a_job_gets_ready() {
    let (mut fleet, _) = fleet_with_history(1, 16, 0);
    let old = fleet.ranked.clone();
    fleet.submit(old[0], 0..1);
    fleet.wait(10.0);
    // The search moves on while their first checkpoints hang, so catching up takes a second one.
    let slow = &old[12..];
    restart(&mut fleet, slow, Damage::Wiped);
    slow.iter().for_each(|&machine| fleet.world.machines[machine].disk.is_hung = true);
    fleet.wait(5.0);
    let joiner = fleet.world.add_machine(0, 1, vec![0]);
    fleet.world.boot(joiner);
    fleet.wait(5.0);
    slow.iter().for_each(|&machine| fleet.world.unhang_disk(machine));
    await_ready(&mut fleet, slow, 15);
}

#[test]
fn a_peer_gets_ready_while_new_jobs_keep_coming() {
    const JOBS: usize = 500;
    let mut fleet = Stage::new(3, 3, Duration::from_millis(20), (0..JOBS).map(|_| job(5, 0)).collect());
    for subject in 0..JOBS {
        if subject == 100 {
            let victim = fleet.ranked[3];
            restart(&mut fleet, &[victim], Damage::Wiped);
        }
        fleet.submit(fleet.ranked[0], subject..subject + 1);
        fleet.wait(0.04);
        assert!(subject < 300 || fleet.ranked.iter().all(|&machine| readiness(&fleet, machine).is_ok()));
    }
}

#[test]
fn a_new_fleet_gets_ready_and_so_does_an_old_one_without_its_seed() {
    for (sites, peers_per_site) in [(1, 1), (1, 3), (3, 1), (3, 3), (3, 40)] {
        let mut fleet = Stage::new(sites, peers_per_site, Duration::ZERO, Vec::new());
        let everyone: Vec<usize> = (0..fleet.ranked.len()).collect();
        await_ready(&mut fleet, &everyone, 0);
        fleet.world.crash(0, Damage::None);
        restart(&mut fleet, &everyone[1..], Damage::None);
        await_ready(&mut fleet, &everyone[1..], 20);
    }
}

#[test]
fn wiped_peers_that_reach_only_each_other_are_not_ready() {
    // The seed is machine 0.
    let cases: [(Site, &[usize], &str); 5] = [
        (1, &[1], "may hold jobs"),
        (1, &[1, 2], "--join"),
        (3, &[0], "second site"),
        (3, &[0, 1, 2, 3], "every site"),
        (3, &[1, 3, 6], "10.0.0.1:7000"),
    ];
    for (sites, wiped, reason) in cases {
        let (mut fleet, jobs) = fleet_with_history(sites, 3, 5);
        wiped.iter().for_each(|&machine| fleet.world.machines[machine].join.extend(wiped));
        fleet.cut_off(wiped);
        // Having booted on a disk does not fill it.
        for damage in [Damage::Wiped, Damage::None] {
            restart(&mut fleet, wiped, damage);
            for _ in 0..400 {
                fleet.wait(0.1);
                assert!(wiped.iter().all(|&machine| readiness(&fleet, machine).is_err()), "{wiped:?}");
            }
        }
        let why = readiness(&fleet, wiped[0]).unwrap_err().to_string();
        assert!(why.contains(reason), "{why}");
        fleet.world.network.heal();
        if 2 * wiped.len() > fleet.ranked.len() {
            fleet.wait(20.0);
            assert!(
                matches!(readiness(&fleet, wiped[0]), Err(NotReady::Keepers(_))),
                "most keepers are gone"
            );
            fleet.ask(0, Request::Recover);
        }
        await_ready(&mut fleet, wiped, 20);
        assert!(wiped.iter().all(|&machine| holds_answers(&fleet, machine, &jobs)));
    }
}

#[test]
fn a_name_that_does_not_resolve_may_be_the_rest_of_the_fleet() {
    let mut fleet = Stage::new(1, 1, Duration::ZERO, Vec::new());
    restart(&mut fleet, &[0], Damage::Wiped);
    let resolved = |addresses| Event::Resolved { name: "seed:7400".into(), addresses };
    fleet.world.tell(0, resolved(Vec::new()));
    fleet.wait(30.0);
    assert_eq!(readiness(&fleet, 0), Err(NotReady::SilentSeed("seed:7400".into())));
    fleet.world.tell(0, resolved(vec![fleet.world.machines[0].id.address]));
    await_ready(&mut fleet, &[0], 3);
}

/// The bytes of messages between sites since the log was cleared, by purpose, beats aside.
fn crossed(fleet: &Stage) -> BTreeMap<&'static str, usize> {
    let site = |machine: usize| fleet.world.machines[machine].id.site;
    let mut bytes = BTreeMap::new();
    for (_, from, sighting) in &fleet.log {
        if let Sighting::Sent { to, message } = sighting
            && site(*from) != site(*to)
        {
            *bytes.entry(inspect::purpose(message)).or_default() += message.len();
        }
    }
    bytes.remove("membership");
    bytes
}

#[test]
fn catching_up_costs_what_is_missing() {
    const FINISHED: usize = 2000;
    let (mut fleet, jobs) = fleet_with_history(3, 3, FINISHED);
    let site = fleet.ranked[3..6].to_vec();
    let disk = fleet.world.machines[site[0]].disk.bytes();
    for lost in [FINISHED, FINISHED / 100] {
        for &machine in &site {
            fleet.world.crash(machine, if lost == FINISHED { Damage::Wiped } else { Damage::None });
            for key in jobs[..lost].iter().flat_map(|&job| [Key::Job(job), Key::File(job)]) {
                fleet.world.machines[machine].disk.set(key, None);
            }
        }
        fleet.log.clear();
        site.iter().for_each(|&machine| fleet.world.boot(machine));
        await_ready(&mut fleet, &site, 30);
        assert!(site.iter().all(|&machine| holds_answers(&fleet, machine, &jobs)));
        fleet.wait(10.0);
        let (crossed, most) = (crossed(&fleet), if lost == FINISHED { 2 * disk } else { 55 * FINISHED });
        println!("{crossed:?} against {most}");
        assert!(
            crossed.values().sum::<usize>() <= most,
            "{crossed:?} for {lost} jobs, with a disk of {disk}"
        );
    }
}
