//! Tests of plans that change while they are searched.

use super::stage::Stage;
use crate::workload::Subject;
use crate::world::{Damage, Partition, Sighting};
use protocol::{BlobId, JobId, Note, Reply, Request, Status, Time};
use std::collections::BTreeSet;
use std::time::Duration;

const NODE: Duration = Duration::from_millis(100);

/// Three sites, which are cut apart during the presolve of a search of a minute, until each has a plan of its own.
fn planned_apart(peers_per_site: usize, flapping: Option<Duration>) -> (Stage, JobId) {
    let mut subject = Subject::with_rival_plans(1800 * peers_per_site as u64 + 1);
    subject.slow_presolve(30, 30);
    let mut fleet = Stage::new(3, peers_per_site, NODE, vec![subject]);
    let job = fleet.submit(fleet.ranked[0], 0..1)[0];
    fleet.wait(2.0);
    let sides = fleet.world.machines.iter().map(|machine| Some(machine.id.site)).collect();
    fleet.world.network.partition(Partition { sides, one_way: false, flapping, revolving: None }, Time::MAX);
    fleet.wait(35.0);
    assert!(flapping.is_some() || fleet.plans(job).len() == 3);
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
fn the_sides_of_a_partition_find_plans_of_their_own_and_then_agree() {
    for flapping in [None, Some(Duration::from_secs(7))] {
        let (mut fleet, job) = planned_apart(3, flapping);
        fleet.world.network.heal();
        fleet.wait(10.0);
        assert_eq!(fleet.plans(job).len(), 1);
        fleet.wait(70.0);
        assert!(fleet.is_proved(job) && fleet.changes_of_plan() <= 2, "{}", fleet.changes_of_plan());
    }
}

#[test]
fn old_disks_do_not_bring_a_replaced_plan_back() {
    let (mut fleet, job) = planned_apart(2, None);
    // As many nodes are behind each, so the greatest hash wins.
    let least = fleet.plans(job).pop_first();
    let plan_at = |fleet: &Stage, machine| Some(fleet.world.peer(machine)?.ledgers(job)?.0);
    let (site, survivors): (Vec<_>, Vec<_>) =
        fleet.world.live().partition(|&it| plan_at(&fleet, it) == least);
    site.iter().for_each(|&machine| fleet.world.crash(machine, Damage::None));
    fleet.world.network.heal();
    fleet.wait(10.0);
    let new = fleet.plans(job);
    site.iter().for_each(|&machine| fleet.world.boot(machine));
    for _ in 0..100 {
        fleet.wait(0.1);
        let is_new = |&machine: &usize| plan_at(&fleet, machine).is_some_and(|plan| new.contains(&plan));
        assert!(survivors.iter().all(is_new), "the old plan came back");
    }
    assert!(new.len() == 1 && fleet.plans(job) == new);
}
