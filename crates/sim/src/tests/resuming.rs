//! Tests of what becomes of a stopped job's progress (rule 11).

use super::stage::Stage;
use crate::workload::Subject;
use crate::world::{Damage, Partition, Sickness, Sighting, Symptom};
use protocol::{JobId, JobView, Key, Reply, Request, Status, Time, inspect};
use search::synthetic::Synthetic;
use std::time::Duration;

/// Three sites, ten seconds into a job that takes them a minute. Its plan takes a while to copy.
fn searching(peers_per_site: usize) -> (Stage, JobId) {
    let tree = Synthetic { plan_bytes: 3_000_000, ..Synthetic::new(peers_per_site as u64 * 1800, 2) };
    let mut fleet =
        Stage::new(3, peers_per_site, Duration::from_millis(100), vec![Subject::synthetic(tree, 1, 0)]);
    let job = fleet.submit(fleet.ranked[0], 0..1)[0];
    fleet.wait(10.0);
    (fleet, job)
}

fn resume(job: JobId) -> Request {
    Request::Resume { job, time_limit: None, gap_ppm: None }
}

impl Stage {
    fn shown(&mut self, rank: usize, request: Request) -> JobView {
        match self.ask(self.ranked[rank], request) {
            Reply::Job(view) => *view,
            other => panic!("{other:?}"),
        }
    }

    fn cut_off_the_last_site(&mut self) {
        let sides = self.world.machines.iter().map(|machine| Some(machine.id.site / 2)).collect();
        let partition = Partition { sides, one_way: false, flapping: None, revolving: None };
        self.world.network.partition(partition, Time::MAX);
    }

    pub fn blackout(&mut self) {
        self.ranked.iter().for_each(|&machine| self.world.crash(machine, Damage::None));
        self.ranked.iter().for_each(|&machine| self.world.boot(machine));
    }

    pub fn wait_until_all_are_ready(&mut self) {
        let deadline = self.world.now() + Duration::from_secs(60);
        while self.ranked.iter().any(|&machine| self.world.peer(machine).unwrap().readiness().is_err()) {
            assert!(self.world.now() < deadline);
            self.world.advance();
        }
    }

    fn holders_of_progress(&self, job: JobId) -> usize {
        self.have_stored(&self.ranked, Key::Plan(job)).max(self.have_stored(&self.ranked, Key::Ledgers(job)))
    }

    /// Waits for the proof, and returns how many nodes were expanded beyond the size of the tree.
    fn repeats_until_proved(&mut self, job: JobId) -> u64 {
        self.wait(90.0);
        assert_eq!(self.shown(0, Request::Status { job, seen: None }).status, Status::Optimal);
        self.world.library.meter.nodes() - self.world.library.subjects[0].nodes
    }
}

#[test]
fn progress_outlives_a_blackout_and_the_wiping_of_every_peer_and_then_costs_nothing() {
    let (mut fleet, job) = searching(2);
    fleet.shown(1, Request::Cancel { job });
    fleet.wait(5.0);
    fleet.blackout();
    fleet.wait_until_all_are_ready();
    for machine in fleet.ranked.clone() {
        fleet.world.crash(machine, Damage::Wiped);
        fleet.world.machines[machine].join.clone_from(&fleet.ranked);
        fleet.world.boot(machine);
        fleet.wait_until_all_are_ready();
        assert_eq!(fleet.have_stored(&fleet.ranked, Key::Ledgers(job)), 6);
    }
    fleet.wait(20.0);
    fleet.log.clear();
    fleet.wait(60.0);
    for (.., sighting) in &fleet.log {
        match sighting {
            Sighting::Sent { message, .. } => assert_eq!(inspect::purpose(message), "membership"),
            Sighting::Synced(key) => assert_eq!(key.job(), None),
            _ => {}
        }
    }

    let resumed = fleet.shown(3, resume(job)).job;
    assert_eq!(fleet.repeats_until_proved(resumed), 0);
    assert_eq!(fleet.shown(2, Request::Status { job, seen: None }).status, Status::Cancelled);
    assert_eq!([job, resumed].map(|job| fleet.holders_of_progress(job)), [0, 0]);
}

#[test]
fn a_peer_that_is_wiped_as_its_job_stops_takes_only_its_own_last_work_with_it() {
    let mut most = 0;
    for (tenths, awaits_reply) in (0..10).flat_map(|tenths| [(tenths, true), (tenths, false)]) {
        let (mut fleet, job) = searching(1);
        fleet.wait(f64::from(tenths) / 10.0);
        let machine = fleet.ranked[0];
        if awaits_reply {
            fleet.shown(0, Request::Cancel { job });
        } else {
            fleet.world.tell(machine, protocol::Event::Request(0, Request::Cancel { job }));
            while fleet.world.peer(fleet.ranked[1]).unwrap().mark(job).unwrap().end.is_none() {
                fleet.step();
            }
        }
        fleet.world.crash(machine, Damage::Wiped);
        fleet.world.machines[machine].join.clone_from(&fleet.ranked);
        fleet.world.boot(machine);
        fleet.wait_until_all_are_ready();
        let resumed = fleet.shown(1, resume(job)).job;
        // Ten nodes take it a second. It hears from its worker once a beat, and tells the others once a beat.
        let repeats = fleet.repeats_until_proved(resumed);
        assert!(repeats <= 20, "{repeats} at {tenths}");
        most = most.max(repeats);
    }
    known::fails("a-resumed-job-repeats-some-nodes", "repeated", || {
        assert_eq!(most, 0, "nodes are repeated")
    });
}

#[test]
fn what_was_finished_within_a_gap_is_searched_again_only_for_a_proof() {
    for (gap_ppm, status) in [(Some(200_000), Status::TimeLimit), (None, Status::Optimal)] {
        let (mut fleet, job) = searching(2);
        fleet.shown(0, Request::Cancel { job });
        fleet.wait(5.0);
        let meter = fleet.world.library.meter.clone();
        let exact = meter.nodes();
        let job = fleet.shown(0, Request::Resume { job, time_limit: None, gap_ppm: Some(200_000) }).job;
        fleet.wait(20.0);
        fleet.shown(0, Request::Cancel { job });
        fleet.wait(5.0);
        let within_gap = meter.nodes() - exact;
        assert!(within_gap > 1000 && meter.repeated() == 0, "{within_gap}, {}", meter.repeated());

        let job = fleet.shown(0, Request::Resume { job, time_limit: None, gap_ppm }).job;
        fleet.wait(90.0);
        assert_eq!(fleet.shown(0, Request::Status { job, seen: None }).status, status);
        assert_eq!(meter.repeated_exactly(), 0);
        let due = if gap_ppm.is_some() { 0..=0 } else { within_gap / 2..=within_gap };
        assert!(due.contains(&meter.repeated()), "{} of {within_gap}", meter.repeated());
    }
}

#[test]
fn a_tree_that_is_found_as_its_job_stops_is_kept_with_the_work_behind_it() {
    let is_find = |(.., sighting): &&(_, _, Sighting)| matches!(sighting, Sighting::Found);
    let (mut rehearsal, _) = searching(1);
    rehearsal.log.clear();
    rehearsal.wait(60.0);
    let &(found, finder, _) = rehearsal.log.iter().find(is_find).unwrap();
    // With one of these, the finder hears of the end while it has the tree's leaf in hand.
    for millis in [10, 70, 130, 190] {
        let (mut fleet, job) = searching(1);
        fleet.wait((found - fleet.world.now() - Duration::from_millis(millis)).as_secs_f64());
        fleet.ask(finder, Request::Cancel { job });
        fleet.wait(5.0);
        let resumed = fleet.shown(0, resume(job)).job;
        assert_eq!(fleet.repeats_until_proved(resumed), 0, "nodes were searched again");
    }
}

#[test]
fn a_search_whose_records_are_all_lost_counts_as_repeated_exactly() {
    let (mut fleet, _) = searching(2);
    let meter = fleet.world.library.meter.clone();
    let first = meter.nodes();
    fleet.ranked.iter().for_each(|&machine| fleet.world.crash(machine, Damage::Wiped));
    fleet.ranked.iter().for_each(|&machine| fleet.world.boot(machine));
    fleet.wait(10.0);
    fleet.submit(fleet.ranked[0], 0..1);
    fleet.wait(90.0);
    assert!(meter.repeated() > first / 2 && meter.repeated_exactly() == meter.repeated());
}

#[test]
fn both_sides_of_a_partition_resume_one_job() {
    let (mut fleet, job) = searching(2);
    fleet.shown(0, Request::Cancel { job });
    fleet.wait(5.0);
    fleet.cut_off_the_last_site();
    let impatient = Request::Resume { job, time_limit: Some(Duration::from_secs(1000)), gap_ppm: None };
    assert!(matches!(fleet.ask(fleet.ranked[5], impatient), Reply::Withheld(..)));
    let resumed = fleet.shown(0, resume(job)).job;
    fleet.world.network.heal();
    fleet.wait(5.0);
    assert_eq!(fleet.shown(5, resume(job)).job, resumed);
    assert!(matches!(fleet.ask(fleet.ranked[3], Request::List), Reply::List(jobs) if jobs.len() == 2));
    fleet.repeats_until_proved(resumed);
}

#[test]
fn what_a_site_finished_while_it_was_cut_off_is_kept_too() {
    let (mut fleet, job) = searching(2);
    fleet.cut_off_the_last_site();
    let stopped = fleet.shown(0, Request::Cancel { job });
    fleet.wait(20.0);
    fleet.world.network.heal();
    fleet.wait(10.0);
    assert!(fleet.world.library.meter.nodes() > stopped.nodes + 300);
    let resumed = fleet.shown(0, resume(job)).job;
    let repeats = fleet.repeats_until_proved(resumed);
    assert!(repeats < 30, "{repeats}");
}

#[test]
fn a_line_of_jobs_passes_the_progress_on_though_each_is_forgotten_at_once() {
    let (mut fleet, mut job) = searching(20);
    for rank in [19, 0, 30] {
        fleet.shown(rank, Request::Cancel { job });
        fleet.wait(2.0);
        let stopped = job;
        job = fleet.shown(rank, resume(stopped)).job;
        fleet.shown(rank, Request::Forget { job: stopped });
        fleet.wait(8.0);
    }
    // Of 36,000.
    let repeats = fleet.repeats_until_proved(job);
    assert!(repeats < 360, "{repeats}");
}

/// The last site searches on while the rest make a line of so many more jobs, and forget one of the line.
fn late_progress_outlives_forgetting(successors: usize, forgotten: usize) {
    let (mut fleet, first) = searching(1);
    let (away, mut line) = (fleet.ranked[2], vec![first]);
    fleet.cut_off_the_last_site();
    fleet.shown(0, Request::Cancel { job: first });
    for place in 0..successors {
        line.push(fleet.shown(0, resume(line[place])).job);
        fleet.shown(0, Request::Cancel { job: line[place + 1] });
    }
    fleet.shown(0, Request::Forget { job: line[forgotten] });
    fleet.wait(30.0);
    // It is catching up, and has heard of all but the last job when it restarts.
    fleet.world.crash(away, Damage::None);
    for &job in &line[..successors] {
        let record = fleet.world.machines[fleet.ranked[0]].disk.get(Key::Job(job)).cloned();
        fleet.world.machines[away].disk.set(Key::Job(job), record);
    }
    fleet.world.boot(away);
    fleet.ask(away, Request::Status { job: first, seen: None });
    fleet.world.network.heal();
    fleet.wait(20.0);
    let resumed = fleet.shown(0, resume(line[successors])).job;
    // It has saved all but five seconds of the 300 nodes.
    let repeats = fleet.repeats_until_proved(resumed);
    assert!(repeats <= 100, "{repeats}");
    assert!(line.iter().all(|&job| fleet.holders_of_progress(job) == 0));
}

#[test]
fn a_site_that_hears_of_a_deletion_before_the_successor_keeps_its_progress_for_that() {
    late_progress_outlives_forgetting(1, 0);
}

#[test]
fn late_progress_passes_over_a_forgotten_job_in_the_middle_of_a_line() {
    late_progress_outlives_forgetting(2, 1);
}

#[test]
fn forgetting_the_last_of_a_line_frees_the_progress_of_all() {
    let (mut fleet, job) = searching(1);
    fleet.shown(0, Request::Cancel { job });
    let resumed = fleet.shown(0, resume(job)).job;
    fleet.shown(0, Request::Cancel { job: resumed });
    fleet.wait(5.0);
    assert_eq!([job, resumed].map(|job| fleet.holders_of_progress(job)), [3, 3]);
    fleet.shown(1, Request::Forget { job: resumed });
    fleet.wait(5.0);
    assert_eq!([job, resumed].map(|job| fleet.holders_of_progress(job)), [0, 0]);
}

#[test]
fn a_deletion_that_no_disk_has_frees_no_progress_of_its_line() {
    let (mut fleet, job) = searching(1);
    fleet.shown(0, Request::Cancel { job });
    let resumed = fleet.shown(0, resume(job)).job;
    fleet.shown(0, Request::Cancel { job: resumed });
    fleet.wait(5.0);
    let stall = Some((Key::Job(resumed), fleet.world.now() + Duration::from_secs(20)));
    fleet.world.machines.iter_mut().for_each(|machine| machine.disk.stalled = stall);
    assert!(!matches!(fleet.ask(0, Request::Forget { job: resumed }), Reply::Job(_)));
    assert_eq!([job, resumed].map(|job| fleet.holders_of_progress(job)), [3, 3]);
    fleet.wait(30.0);
    assert_eq!([job, resumed].map(|job| fleet.holders_of_progress(job)), [0, 0]);
}

#[test]
fn a_proved_jobs_plan_goes_though_a_power_cut_undid_its_deletion() {
    let (mut fleet, job) = searching(1);
    let plan = fleet.world.machines[0].disk.get(Key::Plan(job)).cloned();
    assert!(plan.is_some());
    fleet.repeats_until_proved(job);
    fleet.world.machines[0].disk.set(Key::Plan(job), plan);
    fleet.blackout();
    fleet.wait(1.0);
    assert_eq!(fleet.holders_of_progress(job), 0);
}

#[test]
fn a_failed_job_goes_on_once_the_machines_are_mended() {
    let (mut fleet, job) = searching(2);
    let sickness = || Sickness { symptom: Symptom::Panics, percent: 100, job: Some(job) };
    fleet.world.machines.iter_mut().for_each(|machine| machine.sickness = Some(sickness()));
    fleet.wait(300.0);
    let failed = fleet.shown(0, Request::Status { job, seen: None });
    assert!(failed.status == Status::Failed && failed.nodes > 400, "{failed:?}");
    fleet.world.machines.iter_mut().for_each(|machine| machine.sickness = None);
    fleet.blackout();
    fleet.wait(3.0);
    let resumed = fleet.shown(0, resume(job)).job;
    // What each worker had yet to report when it panicked.
    let repeats = fleet.repeats_until_proved(resumed);
    assert!(repeats < 100, "{repeats}");
}

#[test]
fn a_restarted_peer_reads_its_ledgers_before_it_writes_over_them() {
    let (mut fleet, job) = searching(2);
    let (machine, key) = (fleet.ranked[0], Key::Ledgers(job));
    fleet.world.crash(machine, Damage::None);
    fleet.world.machines[machine].disk.stalled = Some((key, fleet.world.now() + Duration::from_secs(6)));
    fleet.world.boot(machine);
    fleet.wait(5.0);
    assert!(fleet.world.peer(machine).unwrap().ledgers(job).is_some(), "a neighbour's plan came first");
    assert_eq!(fleet.world.machines[machine].disk.operations_pending(key), 1, "only the read");
    fleet.wait(5.0);
    assert!(fleet.log.iter().any(|(time, at, sighting)| {
        *at == machine
            && fleet.world.now() - *time < Duration::from_secs(4)
            && matches!(sighting, Sighting::Synced(synced) if *synced == key)
    }));
}

#[test]
fn a_successor_gets_the_trees_of_a_job_that_old_disks_have_set_running_again() {
    let (mut fleet, job) = searching(1);
    let running = fleet.world.machines[0].disk.get(Key::Job(job)).cloned();
    fleet.shown(0, Request::Cancel { job });
    let resumed = fleet.shown(0, resume(job)).job;
    let stopped_at = fleet.shown(0, Request::Cancel { job: resumed }).best.map(|best| best.cost);
    fleet.wait(5.0);
    for machine in &mut fleet.world.machines {
        machine.disk.set(Key::Job(job), running.clone());
    }
    fleet.blackout();
    fleet.wait(10.0);
    let cost = loop {
        let view = fleet.shown(0, Request::Status { job, seen: None });
        assert_eq!(view.status, Status::Running);
        match view.best.map(|best| best.cost) {
            Some(cost) if stopped_at.is_none_or(|before| cost < before) => break cost,
            _ => fleet.wait(0.5),
        }
    };
    let view = fleet.shown(1, Request::Status { job: resumed, seen: None });
    assert_eq!(view.best.map(|best| best.cost), Some(cost));
}
