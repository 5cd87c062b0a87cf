//! A history that takes minutes to copy. Answers must not wait for it, and nothing may count a copy that is not there.

use super::stage::{Stage, job};
use crate::world::Damage;
use protocol::{Hazard, Inventory, JobId, Key, Reply, Request, Status};
use std::ops::Range;
use std::time::Duration;

const JOBS: usize = 12;
const FILE_BYTES: usize = 1 << 20;

struct History {
    fleet: Stage,
    jobs: Vec<JobId>,
    per_site: usize,
}

impl History {
    /// A third of the jobs are proved, a third cancelled, and the rest run. Then the links become slow.
    fn new(per_site: usize) -> Self {
        let subjects =
            (0..JOBS).map(|number| job(if number % 3 == 0 { 1 } else { 1 << 20 }, FILE_BYTES + number));
        let mut fleet = Stage::new(3, per_site, Duration::from_millis(200), subjects.collect());
        (0..3 * per_site).for_each(|machine| fleet.world.machines[machine].join.clone_from(&fleet.ranked));
        let jobs = fleet.submit(0, 0..JOBS);
        fleet.wait(40.0);
        for &job in jobs.iter().skip(1).step_by(3) {
            assert!(matches!(fleet.ask(0, Request::Cancel { job }), Reply::Job(_)));
        }
        jobs.iter().for_each(|&job| assert!(fleet.status_at(0, job).is_some_and(|it| it != Status::Queued)));
        fleet.wait(10.0);
        fleet.world.network.shape.mbit = 1.try_into().unwrap();
        Self { fleet, jobs, per_site }
    }

    fn site(&self, site: usize) -> Range<usize> {
        site * self.per_site..(site + 1) * self.per_site
    }

    fn replace(&mut self, machines: Range<usize>) {
        machines.clone().for_each(|machine| self.fleet.world.crash(machine, Damage::Wiped));
        machines.for_each(|machine| self.fleet.world.boot(machine));
    }

    fn inventory(&mut self, at: usize) -> Option<Inventory> {
        match self.fleet.ask(at, Request::Inventory(Vec::new())) {
            Reply::Inventory(inventory) => Some(*inventory),
            _ => None,
        }
    }

    fn hazards(&mut self, going: Range<usize>) -> Option<Vec<Hazard>> {
        let peers = Vec::from_iter(going.clone().map(|machine| self.fleet.world.machines[machine].id));
        Some(self.inventory(going.start)?.hazards(|one| peers.contains(&one.peer), None))
    }

    fn margin(&self, at: usize) -> Option<usize> {
        self.fleet.world.peer(at)?.keepers()?.margin
    }

    fn wait_until(&mut self, is_time: impl Fn(&mut Self) -> bool) {
        let deadline = self.fleet.world.now() + Duration::from_secs(600);
        while !is_time(self) {
            assert!(self.fleet.world.now() < deadline);
            self.fleet.log.clear();
            self.fleet.wait(1.0);
        }
    }

    /// By the disks themselves.
    fn sites_with_file(&self, number: usize) -> usize {
        let (world, key) = (&self.fleet.world, Key::File(self.jobs[number]));
        let file = Some(&world.library.subjects[number].file);
        let has_it = |machine: usize| world.machines[machine].disk.get(key) == file;
        (0..3).filter(|&site| self.site(site).any(has_it)).count()
    }

    fn fewest_sites(&self) -> usize {
        (0..JOBS).map(|number| self.sites_with_file(number)).min().unwrap()
    }
}

/// Each step comes 20 s after the last, or as soon after that as `may_go` allows.
fn replace_in_turn(per_site: usize, at_once: usize, may_go: impl Fn(&mut History, Range<usize>) -> bool) {
    let mut history = History::new(per_site);
    for first in (0..3 * per_site).step_by(at_once) {
        history.wait_until(|history| may_go(history, first..first + at_once));
        history.replace(first..first + at_once);
        assert!(history.fewest_sites() >= 2, "at machine {first}");
        history.fleet.wait(20.0);
    }
    history.wait_until(|history| history.fewest_sites() == 3);
}

#[test]
fn sites_are_replaced_in_turn_as_the_margin_allows() {
    replace_in_turn(2, 2, |history, going| history.margin(going.start) >= Some(2));
}

#[test]
fn or_as_soon_as_their_own_peers_are_ready() {
    replace_in_turn(2, 2, |history, going| {
        history.fleet.world.peer(going.start).unwrap().readiness().is_ok()
    });
}

#[test]
fn sites_or_single_machines_are_replaced_as_soon_as_the_inventory_allows() {
    for (per_site, at_once) in [(1, 1), (2, 1), (2, 2)] {
        replace_in_turn(per_site, at_once, |history, going| history.hazards(going) == Some(Vec::new()));
    }
}

#[test]
fn a_fleet_shrinks_as_far_as_the_inventory_allows_and_stays_readable() {
    let mut history = History::new(2);
    history.replace(4..6);
    for victim in [0, 2, 4] {
        history.wait_until(|history| history.hazards(victim..victim + 1) == Some(Vec::new()));
        history.fleet.world.crash(victim, Damage::Wiped);
        assert!(history.fewest_sites() >= 2);
    }
    history.wait_until(|history| history.hazards(1..2) == Some(Vec::new()));
    history.fleet.world.crash(1, Damage::Wiped);
    history.fleet.wait(20.0);
    assert_eq!(history.fewest_sites(), 2);
    assert!(history.hazards(3..4).unwrap().contains(&Hazard::NoQuorum));
    assert_eq!(history.fleet.status_at(5, history.jobs[0]), Some(Status::Optimal));
}

/// Site c is replaced, and site a dies long before c has the files.
fn with_one_whole_site() -> History {
    let mut history = History::new(2);
    history.replace(4..6);
    history.fleet.wait(20.0);
    (0..2).for_each(|machine| history.fleet.world.crash(machine, Damage::Wiped));
    history
}

#[test]
fn answers_do_not_wait_for_files() {
    for reader in [2, 5] {
        let mut history = with_one_whole_site();
        let began = history.fleet.world.now();
        for (number, job) in history.jobs.clone().into_iter().enumerate() {
            let expected = [Status::Optimal, Status::Cancelled, Status::Running][number % 3];
            while history.fleet.status_at(reader, job) != Some(expected) {
                assert!(
                    history.fleet.world.now() < began + Duration::from_secs(15),
                    "job {number} at {reader}"
                );
            }
        }
        assert!(history.fleet.world.now() < began + Duration::from_secs(15));
        assert_eq!(history.fewest_sites(), 1);
    }
}

#[test]
fn nor_do_they_after_every_peer_has_restarted() {
    let mut history = with_one_whole_site();
    history.fleet.blackout();
    let began = history.fleet.world.now();
    for job in history.jobs.clone() {
        history.wait_until(|history| history.fleet.status_at(2, job).is_some());
    }
    let waited = history.fleet.world.now() - began;
    assert!(waited < Duration::from_secs(15), "answers waited {waited:?}");
}

#[test]
fn files_in_one_site_are_named_until_they_are_copied() {
    let mut history = with_one_whole_site();
    history.fleet.wait(15.0);
    let thin = |history: &History| (0..JOBS).filter(|&number| history.sites_with_file(number) == 1).count();
    let (most, inventory) = (thin(&history), history.inventory(2).unwrap());
    assert!(thin(&history) > 0 && (thin(&history)..=most).contains(&inventory.in_one_site().len()));
    assert_eq!((inventory.nowhere(), history.margin(2)), (Vec::new(), Some(0)));
    assert!(matches!(history.hazards(2..4).unwrap()[0], Hazard::LastCopies(_)));
    history.wait_until(|history| history.inventory(2).is_some_and(|it| it.in_one_site().is_empty()));
    assert_eq!(history.fewest_sites(), 2);
}

#[test]
fn jobs_whose_files_are_gone_are_named_and_can_be_forgotten() {
    for has_blackout in [false, true] {
        let mut history = History::new(2);
        for site in 0..3 {
            history.replace(history.site(site));
            history.fleet.wait(20.0);
        }
        if has_blackout {
            history.fleet.blackout();
            history.fleet.wait(20.0);
        }
        let gone = (0..JOBS).filter(|&number| history.sites_with_file(number) == 0);
        let mut gone = Vec::from_iter(gone.map(|number| history.jobs[number]));
        gone.sort();
        assert!(!gone.is_empty());
        assert_eq!(history.inventory(0).unwrap().nowhere(), gone);
        assert_eq!(history.fleet.listed(0).map(|jobs| jobs.len()), Some(JOBS));
        for &job in &gone {
            let reply = history.fleet.ask(3, Request::Forget { job });
            assert!(matches!(&reply, Reply::Job(view) if view.status == Status::Forgotten), "{reply:?}");
        }
        assert_eq!(history.inventory(0).unwrap().nowhere(), []);
        assert_eq!(history.fleet.listed(0).map(|jobs| jobs.len()), Some(JOBS - gone.len()));
    }
}

#[test]
fn only_a_quorum_says_that_there_is_no_such_job() {
    let mut history = History::new(1);
    let denies = |history: &mut History, job| {
        let reply = history.fleet.ask(2, Request::Status { job, seen: None });
        matches!(reply, Reply::Unavailable(why) if why.contains("no such job"))
    };
    assert!(denies(&mut history, protocol::Digest::of(b"never submitted")));
    history.fleet.cut_off(&[2]);
    history.replace(2..3);
    let job = history.jobs[0];
    assert!(!denies(&mut history, job));
    history.fleet.world.network.heal();
    assert!(history.jobs.clone().into_iter().all(|job| !denies(&mut history, job)));
}
