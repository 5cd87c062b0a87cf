//! Jobs with several optimal trees, of which each side of a partition may find another.

use super::deputies::LARGE;
use super::stage::Stage;
use crate::dice::Dice;
use crate::workload::Subject;
use crate::world::Damage;
use protocol::{Digest, JobId, JobOptions, Key, Needs, Reply, Request, Status, inspect};
use search::flaws::{Flaw, plant};
use std::collections::BTreeSet;
use std::time::Duration;
use steiner::Assurance;

impl Stage {
    fn tree_at(&mut self, machine: usize, job: JobId) -> Option<Digest> {
        let reply = self.ask(machine, Request::Status { job, seen: None });
        let Reply::Job(view) = reply else { panic!("{reply:?}") };
        assert_eq!(view.status, Status::Optimal);
        view.best.map(|tree| Digest::of(&tree.bytes))
    }

    fn record_at(&self, machine: usize, job: JobId) -> &[u8] {
        self.world.machines[machine].disk.get(Key::Job(job)).unwrap()
    }

    fn stored_trees(&self, job: JobId) -> BTreeSet<Option<Digest>> {
        (0..3).map(|machine| inspect::job_record(self.record_at(machine, job)).unwrap().tree).collect()
    }
}

/// The first machine is cut off, and each side proves the job with a tree of its own. So are the first few such draws.
fn proved_apart(needs: Needs) -> impl Iterator<Item = (Stage, JobId)> {
    let scene = move |seed| {
        let subject = Subject::searched(Assurance::Plain, &mut Dice::new(seed));
        let mut fleet = Stage { needs, ..Stage::new(3, 1, Duration::from_millis(200), vec![subject]) };
        let job = fleet.submit(0, 0..1)[0];
        while fleet.have_stored(&[0, 1, 2], Key::File(job)) < 3 {
            fleet.step();
        }
        fleet.cut_off(&[0]);
        fleet.wait(120.0);
        let is_proved = |machine| fleet.world.peer(machine).unwrap().mark(job).unwrap().is_proved();
        ((0..3).all(is_proved) && fleet.stored_trees(job).len() > 1).then_some((fleet, job))
    };
    let scenes = Vec::from_iter((0..500).filter_map(scene).take(6));
    assert_eq!(scenes.len(), 6);
    scenes.into_iter()
}

#[test]
fn the_tree_that_was_shown_ends_on_every_disk() {
    for (mut fleet, job) in [Needs::default(), LARGE].into_iter().flat_map(proved_apart) {
        let shown = fleet.tree_at(1, job);
        fleet.world.network.heal();
        fleet.wait(10.0);
        assert_eq!([0, 1, 2].map(|machine| fleet.tree_at(machine, job)), [shown; 3]);
        assert_eq!(fleet.stored_trees(job), [shown].into());
    }
}

#[test]
fn disks_that_hold_rival_trees_with_no_names_settle_on_one() {
    plant(Some(Flaw::NamesTreesByCost));
    let mut scenes = Vec::from_iter([Needs::default(), LARGE].into_iter().flat_map(proved_apart));
    for (fleet, job) in &mut scenes {
        fleet.heal_for(20.0);
        assert!(BTreeSet::from_iter((0..3).map(|machine| fleet.tree_at(machine, *job))).len() > 1);
    }
    plant(None);
    for (mut fleet, job) in scenes {
        for machine in 0..3 {
            fleet.world.crash(machine, Damage::None);
            let record = inspect::as_of_format_12(fleet.record_at(machine, job));
            fleet.world.machines[machine].disk.set(Key::Job(job), record);
        }
        (0..3).for_each(|machine| fleet.world.boot(machine));
        fleet.wait(10.0);
        let shown = BTreeSet::from_iter((0..3).map(|machine| fleet.tree_at(machine, job)));
        assert_eq!((shown.len(), fleet.stored_trees(job)), (1, shown));
    }
}

#[test]
fn a_stop_that_was_shown_keeps_its_kind() {
    let mut fleet = Stage::new(3, 1, Duration::from_millis(200), vec![super::stage::job(1 << 30, 0)]);
    let Reply::Ticket(ticket) = fleet.ask(0, Request::Ticket) else { panic!("no ticket") };
    let options = JobOptions { time_limit: Some(Duration::from_secs(10)), ..crate::setup::options(0) };
    let file = fleet.world.library.subjects[0].file.clone();
    let Reply::Job(view) = fleet.ask(0, Request::Submit { ticket, options, file }) else { panic!("refused") };
    let job = view.job;
    fleet.wait(2.0);
    fleet.world.tell(0, protocol::Event::Request(0, Request::Cancel { job }));
    while fleet.world.peer(0).unwrap().mark(job).unwrap().end.is_none() {
        fleet.step();
    }
    fleet.cut_off(&[0]);
    fleet.wait(20.0);
    assert_eq!(fleet.status_at(1, job), Some(Status::TimeLimit));
    fleet.heal_for(10.0);
    let status = fleet.status_at(1, job);
    known::fails("a-late-cancel-replaces-a-time-limit", "replaced", || {
        assert_eq!(status, Some(Status::TimeLimit), "replaced")
    });
}

#[test]
fn a_disk_that_misses_the_upgrade_replaces_no_tree_that_was_shown_since() {
    plant(Some(Flaw::NamesTreesByCost));
    let mut scenes = Vec::from_iter([Needs::default(), LARGE].into_iter().flat_map(proved_apart));
    scenes.iter_mut().for_each(|(fleet, _)| fleet.heal_for(20.0));
    plant(None);
    for (mut fleet, job) in scenes {
        for machine in 0..3 {
            fleet.world.kill(machine);
            let record = inspect::as_of_format_12(fleet.record_at(machine, job));
            fleet.world.machines[machine].disk.set(Key::Job(job), record);
        }
        (1..3).for_each(|machine| fleet.world.boot(machine));
        fleet.wait(30.0);
        let shown = fleet.tree_at(1, job);
        fleet.world.boot(0);
        fleet.wait(10.0);
        assert_eq!((fleet.tree_at(0, job), fleet.stored_trees(job)), (shown, [shown].into()));
    }
}
