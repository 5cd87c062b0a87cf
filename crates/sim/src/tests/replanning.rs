//! Tests of plans that change while they are searched.

use super::stage::Stage;
use crate::workload::Subject;
use crate::world::{Damage, Partition, Sighting};
use protocol::{BlobId, JobId, Note, Reply, Request, Status, Time};
use std::collections::BTreeSet;
use std::time::Duration;

const NODE: Duration = Duration::from_millis(100);

/// Three sites, on a search without end. So many steps of a challenger make it one of a minute.
fn challenged(peers_per_site: usize, steps: u32) -> (Stage, JobId) {
    let subject = Subject::shrinking(1 << 40, 1800 * peers_per_site as u64 + 1, steps);
    let mut fleet = Stage::new(3, peers_per_site, NODE, vec![subject]);
    let job = fleet.submit(fleet.ranked[0], 0..1)[0];
    (fleet, job)
}

impl Stage {
    fn plans(&self, job: JobId) -> BTreeSet<BlobId> {
        self.world.live().filter_map(|machine| Some(self.world.peer(machine)?.ledgers(job)?.0)).collect()
    }

    /// The most that any peer has made.
    fn changes_of_plan(&self) -> usize {
        let is_change = |sighting: &Sighting| matches!(sighting, Sighting::Noted(Note::Replanned { .. }));
        let of =
            |peer| self.log.iter().filter(|(_, at, sighting)| *at == peer && is_change(sighting)).count();
        self.ranked.iter().map(|&machine| of(machine)).max().unwrap_or(0)
    }

    fn is_proved(&mut self, job: JobId) -> bool {
        let reply = self.ask(self.ranked[0], Request::Status { job, seen: None });
        matches!(reply, Reply::Job(view) if view.status == Status::Optimal)
    }
}

#[test]
fn a_fleet_leaves_an_endless_search_once_and_loses_little_of_the_next() {
    for peers_per_site in [1, 3, 20] {
        let (mut fleet, job) = challenged(peers_per_site, 100);
        fleet.wait(90.0);
        assert!(fleet.is_proved(job), "{peers_per_site} a site");
        assert_eq!(fleet.changes_of_plan(), 1, "{peers_per_site} a site");
    }
}

#[test]
fn one_thread_takes_turns_with_its_challenger() {
    let mut fleet = Stage::new(1, 1, NODE, vec![Subject::shrinking(1 << 40, 101, 100)]);
    let job = fleet.submit(0, 0..1)[0];
    fleet.wait(25.0);
    assert_eq!(fleet.changes_of_plan(), 0, "the search has two thirds of the time");
    fleet.wait(40.0);
    assert!(fleet.is_proved(job));
}

#[test]
fn a_challenger_that_never_wins_costs_little() {
    // The search alone takes 200 s. The challenger's share follows a forecast, which may be too high in any one run.
    let subjects = (0..8).map(|_| Subject::shrinking(6001, 1, u32::MAX)).collect();
    let mut fleet = Stage::new(3, 1, NODE, subjects);
    let seconds = |run: usize| {
        let (start, job) = (fleet.world.now(), fleet.submit(0, run..run + 1)[0]);
        fleet.wait(300.0);
        assert!(fleet.is_proved(job), "the challenger has had over half of the search's effort");
        let is_end = |sighting: &Sighting| matches!(sighting, Sighting::Noted(Note::Ended { .. }));
        let (end, ..) = fleet.log.iter().rfind(|(.., sighting)| is_end(sighting)).unwrap();
        (*end - start).as_secs_f64()
    };
    let runs: Vec<f64> = (0..8).map(seconds).collect();
    assert!(runs.iter().sum::<f64>() / 8.0 <= 250.0, "{runs:.0?}");
}

#[test]
fn a_dead_challenger_has_a_successor() {
    for first in 0..3 {
        let (mut fleet, job) = challenged(2, 100);
        fleet.wait(6.0);
        for site in [first, (first + 1) % 3] {
            (0..2).for_each(|place| fleet.world.crash(fleet.ranked[2 * site + place], Damage::Wiped));
        }
        fleet.wait(40.0);
        assert_eq!((fleet.changes_of_plan(), fleet.plans(job).len()), (1, 1));
    }
}

#[test]
fn the_sides_of_a_partition_find_plans_of_their_own_and_then_agree() {
    for flapping in [None, Some(Duration::from_secs(7))] {
        let (mut fleet, job) = challenged(3, 100);
        fleet.wait(2.0);
        let sides = fleet.world.machines.iter().map(|machine| Some(machine.id.site)).collect();
        let partition = Partition { sides, one_way: false, flapping, revolving: None };
        fleet.world.network.partition(partition, Time::MAX);
        fleet.wait(35.0);
        assert!(flapping.is_some() || fleet.plans(job).len() == 3);
        fleet.world.network.heal();
        fleet.wait(10.0);
        assert_eq!(fleet.plans(job).len(), 1);
        fleet.wait(70.0);
        assert!(fleet.is_proved(job) && fleet.changes_of_plan() <= 3, "{}", fleet.changes_of_plan());
    }
}

#[test]
fn old_disks_do_not_bring_a_replaced_plan_back() {
    let mut waits = [0, 2, 4].map(|first| {
        let (mut fleet, job) = challenged(2, 200);
        fleet.wait(15.0);
        let (old, site) = (fleet.plans(job), fleet.ranked[first..first + 2].to_vec());
        site.iter().for_each(|&machine| fleet.world.crash(machine, Damage::None));
        let waited = (1..=50).find(|_| {
            fleet.wait(1.0);
            fleet.plans(job).len() == 1 && fleet.plans(job) != old
        });
        let waited = waited.expect("the plan was not replaced");
        fleet.wait((35.0 - f64::from(waited)).max(0.0));
        let new = fleet.plans(job);
        site.iter().for_each(|&machine| fleet.world.boot(machine));
        for _ in 0..100 {
            fleet.wait(0.1);
            let survivors = fleet.world.live().filter(|machine| !site.contains(machine));
            let mut plans =
                survivors.map(|machine| fleet.world.peer(machine).unwrap().ledgers(job).unwrap().0);
            assert!(plans.all(|plan| new.contains(&plan)), "the old plan came back");
        }
        assert!(old != new && fleet.plans(job) == new);
        waited
    });
    // One of the sites had the challenger. Its successor waits 7 s for its death, and then begins its 20 s of work anew.
    waits.sort();
    assert!(waits[1] <= 15, "{waits:?}");
}
