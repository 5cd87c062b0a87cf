//! No peer speaks or acts for the fleet from its own copy (rule 15).

use super::stage::{Stage, job};
use crate::setup::options;
use crate::world::{Damage, REVOKING, Sighting, World};
use protocol::{
    Acknowledged, BlobId, Event, JobId, JobOptions, Key, Reply, Request, Site, Spec, Status, inspect,
};
use search::flaws::{Flaw, plant};
use std::time::Duration;

const ENDLESS: u64 = 1 << 20;

/// One peer in each of three sites, with a job of each size but the last, which is not yet submitted.
fn fleet(sizes: &[u64]) -> (Stage, Vec<JobId>) {
    let subjects = sizes.iter().map(|&nodes| job(nodes, 0)).chain([job(1, 1 << 20)]).collect();
    let mut fleet = Stage::new(3, 1, Duration::from_millis(200), subjects);
    let jobs = fleet.submit(0, 0..sizes.len());
    fleet.wait(5.0);
    (fleet, jobs)
}

impl Stage {
    pub fn listed(&mut self, machine: usize) -> Option<Vec<JobId>> {
        let Reply::List(jobs) = self.ask(machine, Request::List) else { return None };
        Some(jobs.into_iter().map(|(job, _)| job).collect())
    }

    pub fn status_after(&mut self, machine: usize, request: Request) -> Option<Status> {
        if let Reply::Job(view) = self.ask(machine, request) { Some(view.status) } else { None }
    }

    pub fn heal_for(&mut self, seconds: f64) {
        self.world.network.heal();
        self.wait(seconds);
    }
}

#[test]
fn a_peer_that_is_cut_off_or_empty_lists_nothing() {
    for damage in [Damage::None, Damage::Wiped] {
        let (mut fleet, mut jobs) = fleet(&[1]);
        assert_eq!(fleet.listed(2), Some(jobs.clone()));
        fleet.cut_off(&[2]);
        fleet.world.crash(2, damage);
        fleet.world.boot(2);
        jobs.extend(fleet.submit(0, 1..2));
        fleet.wait(2.0);
        assert_eq!([0, 2].map(|machine| fleet.listed(machine)), [Some(jobs.clone()), None]);
        fleet.heal_for(0.0);
        let first = (0..20).find_map(|_| fleet.listed(2));
        assert_eq!(first.map(|listed| listed.len()), Some(2), "{damage:?}");
    }
}

/// Two sites of one, where machine 0 has just found its disk slow.
fn after_a_slow_write() -> Stage {
    let mut fleet = Stage::new(2, 1, Duration::from_millis(20), vec![job(1, 0), job(ENDLESS, 0)]);
    fleet.submit(0, 0..1);
    fleet.wait(2.0);
    fleet.log.clear();
    while !fleet.log.iter().any(|entry| matches!(entry, (_, 0, Sighting::Synced(Key::Pulse)))) {
        fleet.world.machines[0].disk.stalled = Some((Key::Pulse, fleet.world.now() + Duration::from_secs(1)));
        fleet.step();
    }
    fleet
}

#[test]
fn a_slow_disk_is_not_kept_busy_with_a_record_that_no_vote_can_rest_on() {
    let mut fleet = after_a_slow_write();
    let job = fleet.submit(0, 1..2)[0];
    while fleet.have_stored(&[0], Key::Job(job)) == 0 {
        fleet.step();
    }
    assert_eq!(fleet.have_stored(&[1], Key::File(job)), 1);
}

#[test]
fn a_slow_disk_gets_a_job_that_cannot_cross_soon_and_nothing_of_it_before_its_record() {
    let mut fleet = after_a_slow_write();
    let job = fleet.submit(0, 1..2)[0];
    // The job has begun, and the other site has yet to hear of it.
    fleet.wait(0.07);
    fleet.world.crash(1, Damage::None);
    for (seconds, copies) in [(0.3, 0), (0.3, 1)] {
        fleet.wait(seconds);
        assert_eq!([Key::Job(job), Key::File(job)].map(|key| fleet.have_stored(&[0], key)), [copies; 2]);
    }
}

#[test]
fn a_job_whose_upload_broke_off_is_on_no_list_and_runs_once_it_is_sent_again() {
    let (mut fleet, jobs) = fleet(&[1]);
    let broken = fleet.submit(0, 1..2)[0];
    while fleet.have_stored(&[1, 2], Key::Job(broken)) < 2 {
        fleet.step();
    }
    fleet.world.crash(0, Damage::Wiped);
    fleet.world.machines[0].join = vec![1];
    fleet.world.boot(0);
    fleet.wait(20.0);
    for machine in 0..3 {
        assert_eq!(fleet.listed(machine), Some(jobs.clone()));
        assert!(fleet.world.peer(machine).unwrap().census().running.is_empty());
    }
    let refusal = fleet.ask(1, Request::Status { job: broken, seen: None });
    assert!(matches!(&refusal, Reply::Unavailable(why) if why.contains("submit it again")), "{refusal:?}");
    fleet.submit_with(fleet.ticket.clone().unwrap(), 1, 1..2);
    fleet.wait(10.0);
    assert_eq!(fleet.status_at(2, broken), Some(Status::Optimal));
}

#[test]
fn a_job_whose_upload_broke_off_is_on_no_list_though_it_has_ended() {
    for time_limit in [Some(Duration::from_secs(5)), None] {
        let (mut fleet, jobs) = fleet(&[1]);
        let (ticket, file) = (fleet.ticket.clone().unwrap(), fleet.world.library.subjects[1].file.clone());
        let options = JobOptions { time_limit, ..options(1) };
        let broken = Spec { ticket: ticket.clone(), options: options.clone(), file: BlobId::of(&file) }.id();
        let submit =
            || Request::Submit { ticket: ticket.clone(), options: options.clone(), file: file.clone() };
        fleet.world.tell(0, Event::Request(1, submit()));
        while fleet.have_stored(&[1, 2], Key::Job(broken)) < 2 {
            fleet.step();
        }
        fleet.world.crash(0, Damage::Wiped);
        fleet.world.machines[0].join = vec![1];
        fleet.world.boot(0);
        fleet.wait(20.0);
        fleet.ask(1, Request::Cancel { job: broken });
        for _ in 0..2 {
            fleet.wait(20.0);
            (0..3).for_each(|machine| assert_eq!(fleet.listed(machine), Some(jobs.clone())));
            assert!((0..3).all(|machine| fleet.world.peer(machine).unwrap().readiness().is_ok()));
            fleet.blackout();
        }
        fleet.wait(10.0);
        assert!(fleet.status_after(1, submit()).is_some());
        assert_eq!(fleet.listed(2).unwrap().len(), 2);
    }
}

/// One peer in each site, with a job that was shown before it had a tree. They have yet to find that its files are torn.
fn with_torn_files(sites: Site) -> (Stage, JobId) {
    let mut fleet = Stage::new(sites, 1, Duration::from_millis(200), vec![job(1, 0)]);
    fleet.world.machines.iter_mut().for_each(|machine| machine.threads = 0);
    fleet.blackout();
    fleet.wait(10.0);
    let job = fleet.submit(0, 0..1)[0];
    fleet.wait(2.0);
    assert_eq!(fleet.status_at(0, job), Some(Status::Queued));
    for machine in &mut fleet.world.machines {
        machine.threads = 1;
        machine.disk.set(Key::File(job), Some(b"torn".to_vec().into()));
    }
    (fleet, job)
}

#[test]
fn a_queued_job_whose_files_are_torn_stays_on_the_list_and_runs_once_it_is_sent_again() {
    for sites in [1, 3] {
        let (mut fleet, job) = with_torn_files(sites);
        fleet.blackout();
        fleet.wait(20.0);
        (0..sites.into()).for_each(|machine| assert_eq!(fleet.listed(machine), Some(vec![job])));
        fleet.submit_with(fleet.ticket.clone().unwrap(), 0, 0..1);
        fleet.wait(10.0);
        assert_eq!(fleet.status_at(0, job), Some(Status::Optimal));
    }
}

#[test]
fn a_list_from_records_of_format_9_lacks_no_job_whose_only_file_is_torn() {
    let (mut fleet, job) = with_torn_files(3);
    // These two cannot tell that they ever had it.
    (1..3).for_each(|machine| _ = fleet.world.machines[machine].disk.set(Key::File(job), None));
    fleet.start_from_format_9(job);
    fleet.wait(20.0);
    assert!(fleet.listed(0).is_none_or(|jobs| jobs == [job]));
    fleet.ask(0, Request::Cancel { job });
    assert_eq!(fleet.status_after(0, Request::Forget { job }), Some(Status::Forgotten));
    assert_eq!(fleet.listed(0), Some(Vec::new()));
}

#[test]
fn a_queued_job_whose_file_is_deleted_beside_records_of_format_9_is_not_left_out() {
    let (mut fleet, job) = with_torn_files(3);
    fleet.world.machines.iter_mut().for_each(|machine| _ = machine.disk.set(Key::File(job), None));
    fleet.start_from_format_9(job);
    fleet.wait(20.0);
    (0..3).for_each(|machine| assert_eq!(fleet.listed(machine), Some(vec![job])));
    assert_eq!(fleet.status_after(0, Request::Forget { job }), Some(Status::Forgotten));
    assert_eq!(fleet.listed(0), Some(Vec::new()));
}

#[test]
fn a_queued_job_whose_file_is_deleted_on_every_disk_is_not_left_off_the_list() {
    let (mut fleet, job) = with_torn_files(3);
    fleet.world.machines.iter_mut().for_each(|machine| _ = machine.disk.set(Key::File(job), None));
    fleet.blackout();
    // Keepers that never had the file go on listing it.
    for wiped in 0..3 {
        fleet.wait(20.0);
        (0..3).for_each(|machine| assert_eq!(fleet.listed(machine), Some(vec![job])));
        fleet.world.crash(wiped, Damage::Wiped);
        fleet.world.machines[wiped].join = vec![(wiped + 1) % 3];
        fleet.world.boot(wiped);
    }
    fleet.wait(20.0);
    fleet.submit_with(fleet.ticket.clone().unwrap(), 0, 0..1);
    fleet.wait(10.0);
    assert_eq!(fleet.status_at(0, job), Some(Status::Optimal));
}

#[test]
fn a_list_from_records_of_format_9_lacks_no_job_whose_file_is_torn_at_the_other_peers() {
    let (mut fleet, job) = with_torn_files(3);
    fleet.world.machines[2].disk.set(Key::File(job), None);
    fleet.start_from_format_9(job);
    fleet.wait(20.0);
    (0..3).for_each(|machine| assert_eq!(fleet.listed(machine), Some(vec![job])));
}

#[test]
fn a_stopped_job_whose_file_is_lost_everywhere_still_has_its_progress_stored() {
    known::fails("a-blackout-and-a-wipe-need-an-operator", "not ready", || {
        progress_is_stored_without_the_file(|world, machine| world.crash(machine, Damage::None));
    });
}

#[test]
fn it_has_if_the_machines_beside_the_wiped_one_stay_up() {
    progress_is_stored_without_the_file(World::kill);
}

fn progress_is_stored_without_the_file(stop: fn(&mut World, usize)) {
    let mut fleet = Stage::new(3, 1, Duration::from_millis(200), vec![job(1 << 20, 0)]);
    let Reply::Ticket(ticket) = fleet.ask(0, Request::Ticket) else { panic!("no ticket") };
    let options = JobOptions { time_limit: Some(Duration::from_secs(30)), ..options(0) };
    let file = fleet.world.library.subjects[0].file.clone();
    let job = Spec { ticket: ticket.clone(), options: options.clone(), file: BlobId::of(&file) }.id();
    fleet.ask(0, Request::Submit { ticket, options, file });
    fleet.wait(10.0);
    for machine in 0..2 {
        stop(&mut fleet.world, machine);
        fleet.world.machines[machine].disk.set(Key::File(job), None);
    }
    fleet.world.crash(2, Damage::Wiped);
    (0..3).for_each(|machine| fleet.world.boot(machine));
    fleet.wait(90.0);
    assert!((0..3).all(|machine| fleet.world.peer(machine).unwrap().readiness().is_ok()), "not ready");
    assert_eq!(fleet.have_stored(&[0, 1, 2], Key::Ledgers(job)), 3);
}

#[test]
fn a_retry_with_the_ticket_of_a_fleet_that_is_gone_stops_nothing_else() {
    for is_founded_first in [true, false] {
        let mut fleet = Stage::new(3, 1, Duration::from_millis(200), vec![job(1, 0), job(1, 1)]);
        let Reply::Ticket(ticket) = fleet.ask(0, Request::Ticket) else { panic!("no ticket") };
        (0..3).for_each(|machine| fleet.world.crash(machine, Damage::Wiped));
        fleet.wait(1.0);
        (0..3).for_each(|machine| fleet.world.boot(machine));
        fleet.wait(10.0);
        if is_founded_first {
            fleet.ask(1, Request::Ticket);
        }
        fleet.submit_with(ticket, 0, 0..1);
        fleet.wait(10.0);
        let jobs = fleet.submit(1, 1..2);
        fleet.wait(5.0);
        (0..3).for_each(|machine| assert_eq!(fleet.listed(machine), Some(jobs.clone())));
    }
}

#[test]
fn a_peer_reaches_the_quorum_of_a_ticket_only_while_it_is_not_cut_off() {
    let (mut fleet, _) = fleet(&[1]);
    fleet.wait(15.0);
    fleet.cut_off(&[2]);
    fleet.submit(0, 1..2);
    let ticket = fleet.ticket.clone().unwrap();
    assert!(matches!(fleet.ask(2, Request::ReachQuorum(ticket.clone())), Reply::Withheld(..)));
    fleet.world.network.heal();
    assert!((0..5).any(|_| matches!(fleet.ask(2, Request::ReachQuorum(ticket.clone())), Reply::Quorum)));
}

#[test]
fn a_change_that_found_no_quorum_never_happens() {
    let (mut fleet, jobs) = fleet(&[ENDLESS, ENDLESS, 1]);
    fleet.ask(2, Request::Cancel { job: jobs[1] });
    fleet.cut_off(&[2]);
    let (ticket, file) = (fleet.ticket.clone().unwrap(), fleet.world.library.subjects[3].file.clone());
    for change in [
        Request::Cancel { job: jobs[0] },
        Request::Resume { job: jobs[1], time_limit: None, gap_ppm: None },
        Request::Forget { job: jobs[2] },
        Request::Submit { ticket, options: options(3), file },
    ] {
        assert!(matches!(fleet.ask(2, change), Reply::Withheld(..)));
    }
    fleet.heal_for(15.0);
    assert_eq!(fleet.listed(2).unwrap().len(), 3);
    let statuses = [Status::Running, Status::Cancelled, Status::Optimal].map(Some);
    assert_eq!([0, 1, 2].map(|index| fleet.status_at(0, jobs[index])), statuses);
}

#[test]
fn a_peer_that_is_behind_goes_by_what_the_quorum_holds() {
    let resume = |job, seconds: Option<u64>| Request::Resume {
        job,
        time_limit: seconds.map(Duration::from_secs),
        gap_ppm: None,
    };
    let successor = |reply| if let Reply::Job(view) = reply { view.job } else { panic!("{reply:?}") };
    for case in 0..3 {
        let (mut fleet, jobs) = fleet(&[ENDLESS, ENDLESS]);
        jobs.iter().for_each(|&job| _ = fleet.ask(2, Request::Cancel { job }));
        let limited = successor(fleet.ask(2, resume(jobs[0], Some(4))));
        fleet.wait(1.0);
        // It is down, or it would stop the job by its own clock.
        fleet.world.crash(2, Damage::None);
        let unlimited = successor(fleet.ask(0, resume(jobs[1], None)));
        fleet.wait(5.0);
        assert_eq!(fleet.status_at(0, limited), Some(Status::TimeLimit));
        fleet.world.boot(2);
        let (request, job, status) = match case {
            0 => (Request::Cancel { job: limited }, limited, Status::TimeLimit),
            1 => (Request::Forget { job: limited }, limited, Status::Forgotten),
            _ => (resume(jobs[1], Some(1)), unlimited, Status::Running),
        };
        assert!(matches!(fleet.ask(2, request), Reply::Job(_)), "case {case}");
        fleet.wait(10.0);
        assert_eq!(fleet.status_at(0, job), Some(status), "case {case}");
    }
}

#[test]
fn a_peer_that_was_down_shows_no_job_that_was_forgotten_meanwhile() {
    let (mut fleet, jobs) = fleet(&[1, 3]);
    // So its disk has the answer as settled, whichever peer proved it.
    assert_eq!(fleet.status_at(2, jobs[0]), Some(Status::Optimal));
    fleet.wait(1.0);
    fleet.world.crash(2, Damage::None);
    assert_eq!(fleet.status_after(0, Request::Forget { job: jobs[0] }), Some(Status::Forgotten));
    fleet.cut_off(&[2]);
    fleet.world.boot(2);
    assert_eq!(fleet.status_at(2, jobs[0]), None);
    let asked = fleet.ask(2, Request::StatusWithoutQuorum { job: jobs[1] });
    assert!(matches!(asked, Reply::Job(view) if view.acknowledged == Acknowledged::WithoutQuorum));
    // Once it has heard a quorum, it needs none for a final answer.
    fleet.heal_for(15.0);
    fleet.cut_off(&[2]);
    assert_eq!(
        [0, 1].map(|index| fleet.status_at(2, jobs[index])),
        [Status::Forgotten, Status::Optimal].map(Some)
    );
}

#[test]
fn a_final_answer_is_shown_once_every_keepers_place_has_been_heard_though_the_quorum_is_lost() {
    let (mut fleet, jobs) = fleet(&[1]);
    (1..3).for_each(|machine| fleet.world.crash(machine, Damage::Wiped));
    (1..3).for_each(|machine| fleet.world.boot(machine));
    fleet.wait(10.0);
    assert_eq!((fleet.listed(2), fleet.status_at(2, jobs[0])), (None, Some(Status::Optimal)));
}

#[test]
fn an_answer_of_one_site_is_acknowledged_again_when_the_fleet_grows() {
    let mut fleet = Stage::new(1, 1, Duration::from_millis(200), vec![job(1, 1 << 20)]);
    let job = fleet.submit(0, 0..1)[0];
    fleet.wait(5.0);
    fleet.world.crash(0, Damage::None);
    fleet.world.add_site();
    let newcomer = fleet.world.add_machine(1, 1, vec![0]);
    fleet.world.machines[newcomer].disk.room = Some(100_000);
    [0, newcomer].into_iter().for_each(|machine| fleet.world.boot(machine));
    fleet.wait(20.0);
    assert_eq!(fleet.status_at(0, job), None);
    fleet.world.machines[newcomer].disk.room = None;
    fleet.wait(20.0);
    assert_eq!(fleet.status_at(0, job), Some(Status::Optimal));
}

/// The last peer misses the revocation, and is the first that the intruder meets once it can reach the others.
fn intruded(intrude: impl Fn(&mut Stage, JobId, Status)) -> [Option<Status>; 2] {
    let (mut fleet, jobs) = fleet(&[ENDLESS, 1]);
    fleet.cut_off(&[2]);
    fleet.wait(1.0);
    (0..2).for_each(|machine| fleet.world.machines[machine].has_revocation = true);
    for step in 0..40 {
        if step == 20 {
            fleet.world.network.heal();
        }
        for (&job, status) in jobs.iter().zip([Status::Cancelled, Status::Forgotten]) {
            if !fleet.world.machines[2].has_revocation {
                intrude(&mut fleet, job, status);
            }
        }
        fleet.wait(0.2);
    }
    fleet.wait(10.0);
    [0, 1].map(|index| fleet.status_at(2, jobs[index]))
}

#[test]
fn a_revoked_user_changes_nothing_at_a_peer_that_missed_it() {
    let ask = |fleet: &mut Stage, job, status| {
        let request =
            if status == Status::Cancelled { Request::Cancel { job } } else { Request::Forget { job } };
        fleet.world.tell(
            2,
            Event::Request(
                REVOKING + fleet.log.len() as u64 * 2 + u64::from(status == Status::Cancelled),
                request,
            ),
        );
    };
    assert_eq!(intruded(ask), [Status::Running, Status::Optimal].map(Some));
}

#[test]
fn no_peer_obeys_a_revoked_machine() {
    let order = |fleet: &mut Stage, job, status| {
        let thief = protocol::PeerId { site: 2, address: ([192, 0, 2, 1], 7000).into() };
        fleet.world.tell(2, Event::Received(inspect::forged_end(thief, job, status)));
    };
    assert_eq!(intruded(order), [Status::Running, Status::Optimal].map(Some));
}

#[test]
fn each_of_these_fails_on_its_flaw() {
    let tests: [(Flaw, fn()); 6] = [
        (Flaw::ListsOwnCopy, a_peer_that_is_cut_off_or_empty_lists_nothing),
        (Flaw::ChangesUnasked, a_change_that_found_no_quorum_never_happens),
        (Flaw::ChangesUnasked, a_peer_that_is_behind_goes_by_what_the_quorum_holds),
        (Flaw::ChangesUnasked, a_revoked_user_changes_nothing_at_a_peer_that_missed_it),
        (Flaw::SettledAtBoot, a_peer_that_was_down_shows_no_job_that_was_forgotten_meanwhile),
        (Flaw::ObeysUnasked, no_peer_obeys_a_revoked_machine),
    ];
    for (index, (flaw, test)) in tests.into_iter().enumerate() {
        plant(Some(flaw));
        assert!(std::panic::catch_unwind(test).is_err(), "test {index} passes with {flaw:?}");
    }
    plant(None);
}

#[test]
fn two_sites_without_a_quorum_show_no_job_that_the_rest_has_forgotten() {
    let mut fleet = Stage::new(3, 3, Duration::from_millis(1), vec![job(11, 0)]);
    let job = fleet.submit(0, 0..1)[0];
    fleet.wait(10.0);
    let is_shown = |fleet: &mut Stage| matches!(fleet.ask(0, Request::Status { job, seen: None }), Reply::Job(it) if it.status == Status::Optimal);
    assert!(is_shown(&mut fleet));
    fleet.cut_off(&[0, 3]);
    assert!(matches!(fleet.ask(1, Request::Forget { job }), Reply::Job(_)));
    fleet.wait(20.0);
    known::fails("a-cut-off-peer-shows-a-forgotten-job", "it is shown", || {
        assert!(!is_shown(&mut fleet), "it is shown");
    });
}
