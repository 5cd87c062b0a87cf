//! Tests of fleets whose peers differ in memory.

use super::stage::{Stage, job};
use crate::clients::Intent;
use crate::dice::Dice;
use crate::parallel::in_parallel;
use crate::run::{Onlooker, Run};
use crate::setup::{Setup, options};
use crate::workload::Subject;
use crate::world::{AMPLE_MEMORY, Damage, SCANT_MEMORY, Sighting, World};
use protocol::{JobId, JobOptions, JobView, Key, Mib, Needs, Note, Reply, Request, Status, inspect};
use search::synthetic::Synthetic;
use std::time::Duration;

const SMALL: Mib = 100;
const UNREADABLE: Needs = Needs { to_read: 2 * SMALL, to_work: 4 * SMALL };

fn resize(world: &mut World, machine: usize, memory: Mib) {
    world.crash(machine, Damage::None);
    world.machines[machine].memory = memory;
    world.boot(machine);
}

fn growing(nodes: u64, worker_memory: Mib) -> Subject {
    let mut subject = job(nodes, 0);
    subject.worker_memory = worker_memory;
    subject
}

/// Three sites of four small peers, but for those at these places in the order of rank.
fn small_but_for(large: &[usize], subjects: Vec<Subject>) -> Stage {
    let mut fleet = Stage::new(3, 4, Duration::from_millis(50), subjects);
    for place in (0..12).filter(|place| !large.contains(place)) {
        resize(&mut fleet.world, fleet.ranked[place], SMALL);
    }
    fleet.wait(10.0);
    fleet
}

impl Stage {
    fn submit_needing(&mut self, subject: usize, needs: Needs) -> JobId {
        let Reply::Ticket(ticket) = self.ask(self.ranked[0], Request::Ticket) else { panic!("no ticket") };
        let file = self.world.library.subjects[subject].file.clone();
        let options = JobOptions { needs, ..options(subject) };
        self.ask_first(Request::Submit { ticket, options, file }).job
    }

    fn ask_first(&mut self, request: Request) -> JobView {
        match self.ask(self.ranked[0], request) {
            Reply::Job(view) => *view,
            other => panic!("{other:?}"),
        }
    }

    fn status_of(&mut self, job: JobId) -> JobView {
        self.ask_first(Request::Status { job, seen: None })
    }

    fn troubled_machines(&self) -> Vec<usize> {
        let is_trouble = |sighting: &Sighting| matches!(sighting, Sighting::Noted(Note::Trouble { .. }));
        self.log
            .iter()
            .filter(|(.., sighting)| is_trouble(sighting))
            .map(|&(_, machine, _)| machine)
            .collect()
    }
}

#[test]
fn a_job_that_most_peers_cannot_even_read_is_shared_by_those_that_can() {
    // By rank, none of the three would be a gateway. Alone, one would take 30 s.
    let large = [2, 3, 7];
    let mut fleet = small_but_for(&large, vec![job(601, 0)]);
    let job = fleet.submit_needing(0, UNREADABLE);
    fleet.wait(18.0);
    assert_eq!(fleet.status_of(job).status, Status::Optimal);
    let parsers = (0..12).filter(|&place| fleet.world.machines[fleet.ranked[place]].parses > 0);
    assert_eq!(parsers.collect::<Vec<_>>(), large);
}

#[test]
fn a_job_that_outgrows_the_small_peers_moves_to_the_large_one() {
    let mut fleet = small_but_for(&[11], vec![growing(101, 2 * SMALL)]);
    let job = fleet.submit_needing(0, Needs::default());
    fleet.wait(20.0);
    assert_eq!(fleet.status_of(job).status, Status::Optimal);
    assert!((1..=4).contains(&fleet.troubled_machines().len()), "{:?}", fleet.troubled_machines());
}

#[test]
fn it_troubles_few_small_peers_however_soon_it_reaches_the_large_one() {
    let troubled = [0, 1, 2, 3].map(|large| {
        let mut fleet = small_but_for(&[large], vec![growing(101, 2 * SMALL)]);
        let job = fleet.submit_needing(0, Needs::default());
        fleet.wait(20.0);
        assert_eq!(fleet.status_of(job).status, Status::Optimal);
        fleet.troubled_machines().len()
    });
    assert!(troubled.iter().all(|&count| count <= 4), "they run short: {troubled:?}");
}

#[test]
fn jobs_that_fit_nowhere_are_set_aside_and_others_go_on() {
    let mut fleet = small_but_for(&[], vec![job(101, 0), growing(101, 2 * SMALL), job(1001, 0)]);
    let jobs = [(0, UNREADABLE), (1, Needs::default()), (2, Needs::default())];
    let [declared, measured, other] = jobs.map(|(subject, needs)| fleet.submit_needing(subject, needs));
    fleet.wait(20.0);
    for (job, reason) in [(declared, "needs 400 MiB"), (measured, "outgrew 100 MiB")] {
        let JobView { status, failure, .. } = fleet.status_of(job);
        assert_eq!(status, Status::Failed);
        assert!(failure.as_ref().unwrap().contains(reason), "{failure:?}");
    }
    assert_eq!(fleet.status_of(other).status, Status::Optimal);
}

#[test]
fn a_job_that_is_too_large_shows_it_in_a_turn_of_its_own_though_others_never_end() {
    let mut fleet = small_but_for(&[], vec![job(1 << 30, 0), growing(101, 2 * SMALL)]);
    let [endless, large] =
        [0, 1].map(|subject| fleet.submit_needing(subject, Needs { to_read: 20, to_work: 20 }));
    fleet.wait(180.0);
    assert_eq!([endless, large].map(|job| fleet.status_of(job).status), [Status::Running, Status::Failed]);
}

#[test]
fn a_job_is_not_blamed_for_memory_that_stays_taken_once_its_worker_has_stopped() {
    let mut fleet = small_but_for(&[], vec![growing(101, SMALL / 2)]);
    fleet.world.machines.iter_mut().for_each(|machine| machine.ballast = SMALL * 2 / 3);
    let job = fleet.submit_needing(0, Needs::default());
    fleet.wait(30.0);
    assert_eq!(fleet.status_of(job).failure, None);
    fleet.world.machines.iter_mut().for_each(|machine| machine.ballast = 0);
    fleet.wait(15.0);
    assert_eq!(fleet.status_of(job).status, Status::Optimal);
}

/// Three peers of scant memory, and three jobs that have ended so. The first one's tree is only on the disks.
fn with_trees_on_the_disks(nodes: u64) -> (Stage, JobId, JobView) {
    let mut fleet = Stage::new(3, 1, Duration::from_millis(50), vec![job(nodes, 0); 3]);
    (0..3).for_each(|machine| resize(&mut fleet.world, machine, SCANT_MEMORY));
    fleet.wait(10.0);
    let mut views = [0, 1, 2]
        .map(|subject| {
            let job = fleet.submit_needing(subject, Needs::default());
            fleet.wait(10.0);
            fleet.ask_first(Request::Cancel { job })
        })
        .into_iter();
    fleet.wait(20.0);
    let first = views.next().unwrap();
    (fleet, first.job, first)
}

#[test]
fn a_tree_that_was_left_in_a_record_which_then_rots_is_fetched_again() {
    let (mut fleet, job, before) = with_trees_on_the_disks(11);
    let (first, key) = (fleet.ranked[0], Key::Job(job));
    fleet.world.machines[first].disk.set(key, Some(b"rotten".to_vec().into()));
    assert_eq!(fleet.status_of(job).best, before.best);
    fleet.wait(2.0);
    assert_eq!(fleet.troubled_machines(), [first]);
    assert!(inspect::job_record(fleet.world.machines[first].disk.get(key).unwrap()).is_some());
}

#[test]
fn a_tree_that_was_left_in_a_record_which_cannot_be_read_is_fetched_again() {
    let (mut fleet, job, before) = with_trees_on_the_disks(11);
    fleet.world.machines[fleet.ranked[0]].disk.unreadable_until = Duration::MAX;
    assert_eq!(fleet.status_of(job).best, before.best);
}

#[test]
fn a_tree_whose_every_record_has_rotted_is_shown_once_one_is_put_back() {
    let (mut fleet, job, before) = with_trees_on_the_disks(11);
    let rot =
        |machine: usize| fleet.world.machines[machine].disk.set(Key::Job(job), Some(Default::default()));
    let [record, ..] = [0, 1, 2].map(rot);
    let refusal = fleet.ask(0, Request::Status { job, seen: None });
    assert!(matches!(&refusal, Reply::Unavailable(why) if why.contains("damaged")), "{refusal:?}");
    fleet.world.machines[0].disk.set(Key::Job(job), record);
    fleet.wait(300.0);
    assert_eq!(fleet.status_of(job).best, before.best);
    assert!((0..3).all(|machine| fleet.world.peer(machine).unwrap().readiness().is_ok()));
}

#[test]
fn a_resumed_job_starts_from_a_tree_that_was_only_on_the_disks() {
    let (mut fleet, job, before) = with_trees_on_the_disks(1 << 20);
    let resumed = fleet.ask_first(Request::Resume { job, time_limit: None, gap_ppm: None });
    assert!(resumed.best.unwrap().cost <= before.best.unwrap().cost);
}

#[test]
fn a_small_peer_whose_plan_is_torn_writes_no_less_over_its_ledgers() {
    let mut fleet = small_but_for(&[11], vec![job(4001, 0)]);
    let job = fleet.submit_needing(0, UNREADABLE);
    let (plan, ledgers) = (Key::Plan(job), Key::Ledgers(job));
    let stored = |fleet: &Stage, machine: usize, key| fleet.world.machines[machine].disk.get(key).cloned();
    fleet.wait(20.0);
    let (large, small) = (fleet.ranked[11], fleet.ranked[..11].to_vec());
    let early = stored(&fleet, large, ledgers);
    fleet.wait(60.0);
    let spare = *small.iter().find(|&&machine| stored(&fleet, machine, ledgers).is_some()).unwrap();
    // It alone has the later work, and the job stands still.
    fleet.world.machines[large].slowdown = 10_000;
    for machine in fleet.ranked.clone() {
        fleet.world.crash(machine, Damage::None);
        let disk = &mut fleet.world.machines[machine].disk;
        if machine == spare {
            disk.set(plan, Some(b"torn".to_vec().into()));
        } else if disk.get(ledgers).is_some() {
            disk.set(ledgers, early.clone());
        }
    }
    let late = stored(&fleet, spare, ledgers).unwrap();
    assert!(!inspect::ledgers_cover(&early.unwrap(), &late, true));
    fleet.ranked.iter().for_each(|&machine| fleet.world.boot(machine));
    fleet.wait(60.0);
    assert_eq!(stored(&fleet, spare, plan), stored(&fleet, large, plan));
    assert!(inspect::ledgers_cover(&stored(&fleet, spare, ledgers).unwrap(), &late, true));
}

#[test]
fn small_peers_are_not_ready_with_a_plan_that_is_only_in_memory() {
    let mut fleet = small_but_for(&[11], vec![job(4001, 0)]);
    let (large, small) = (fleet.ranked[11], fleet.ranked[..11].to_vec());
    // No node is ever finished, so there are no ledgers to ask for.
    fleet.world.machines[large].slowdown = 10_000;
    let job = fleet.submit_needing(0, UNREADABLE);
    while fleet.have_stored(&[large], Key::Plan(job)) == 0 {
        fleet.step();
    }
    fleet.blackout();
    fleet.wait_until_all_are_ready();
    assert!(fleet.have_stored(&small, Key::Plan(job)) > 0);
}

#[test]
fn a_job_waits_for_the_only_large_peer_to_come_back() {
    let mut fleet = small_but_for(&[11], vec![job(401, 0)]);
    let job = fleet.submit_needing(0, UNREADABLE);
    fleet.wait(10.0);
    fleet.world.crash(fleet.ranked[11], Damage::None);
    fleet.wait(120.0);
    fleet.world.boot(fleet.ranked[11]);
    fleet.wait(40.0);
    assert_eq!(fleet.status_of(job).status, Status::Optimal);
}

#[test]
fn small_peers_that_are_cut_off_for_long_do_not_end_a_job_that_others_work_on() {
    // One peer alone, a whole site, and a cut that leaves no quorum and heals first between the small sites.
    for cuts in [&[&[0][..]][..], &[&[0, 1, 2, 3]], &[&[8, 9, 10, 11], &[0, 1, 2, 3]]] {
        let mut fleet = small_but_for(&[11], vec![job(1 << 20, 0)]);
        let job = fleet.submit_needing(0, UNREADABLE);
        fleet.wait(10.0);
        let machines = |places: &[usize]| places.iter().map(|&place| fleet.ranked[place]).collect();
        let cuts: Vec<Vec<usize>> = cuts.iter().copied().map(machines).collect();
        cuts.iter().for_each(|cut| fleet.cut_off(cut));
        fleet.wait(630.0);
        fleet.world.network.heal();
        fleet.cut_off(&cuts[0]);
        fleet.wait(20.0);
        fleet.world.network.heal();
        fleet.wait(10.0);
        assert_eq!(fleet.status_of(job).failure, None, "{cuts:?}");
    }
}

#[test]
fn keepers_that_are_leaves_agree_that_a_job_fits_nowhere() {
    let mut fleet = Stage::new(3, 20, Duration::from_millis(50), vec![job(101, 0)]);
    let job = fleet.submit_needing(0, Needs { to_read: 1, to_work: 2 * AMPLE_MEMORY });
    fleet.wait(5.0);
    assert_eq!(fleet.status_of(job).status, Status::Failed);
}

#[test]
fn jobs_that_fit_only_one_at_a_time_all_end() {
    let mut fleet = Stage::new(1, 1, Duration::from_millis(50), (0..4).map(|_| growing(101, 60)).collect());
    fleet.world.machines[0].threads = 4;
    resize(&mut fleet.world, 0, SMALL);
    let jobs = [0, 1, 2, 3].map(|subject| fleet.submit_needing(subject, Needs { to_read: 20, to_work: 40 }));
    fleet.wait(60.0);
    assert_eq!(jobs.map(|job| fleet.status_of(job).status), [Status::Optimal; 4]);
}

#[test]
fn a_queued_job_is_not_parsed_by_peers_that_have_no_work_on_it() {
    let mut fleet = Stage::new(3, 4, Duration::from_secs(20), vec![job(1, 0)]);
    fleet.submit(fleet.ranked[0], 0..1);
    fleet.wait(15.0);
    assert!((1..=4).contains(&fleet.world.machines.iter().filter(|machine| machine.parses > 0).count()));
}

pub struct Nobody;

impl Onlooker for Nobody {
    fn see(&mut self, _: usize, _: &Sighting, _: &World) {}
}

/// A random run with all its faults and checks, in which most peers are too small for some of the jobs.
fn play_with_uneven_memory(seed: u64) -> Option<String> {
    let mut dice = Dice::new(seed);
    let mut setup = Setup::random(&mut dice);
    // That run is about keeping every thread busy.
    if setup.intents[0].endless {
        return None;
    }
    for (subject, intent) in setup.subjects.iter_mut().zip(&mut setup.intents) {
        subject.worker_memory = dice.pick(&[0, 60, 2 * SMALL]);
        intent.options.needs = dice.pick(&[Needs { to_read: 20, to_work: 60 }, Needs::default(), UNREADABLE]);
    }
    let mut nobody = Nobody;
    let mut run = Run::new(setup, &mut nobody, &mut dice);
    let count = run.world.machines.len();
    let large = dice.below(count);
    for machine in (0..count).filter(|&machine| machine != large) {
        resize(&mut run.world, machine, dice.pick(&[SMALL, SMALL, 3 * SMALL, AMPLE_MEMORY]));
    }
    run.play().err().map(|breach| format!("seed {seed}: {breach:?}"))
}

#[test]
fn promises_hold_under_faults_when_peers_differ_in_memory() {
    let mut broken = Vec::new();
    in_parallel(0..300, 2, play_with_uneven_memory, |breach| broken.extend(breach));
    assert!(broken.is_empty(), "{} {broken:#?}", broken.len());
}

/// A random run with more jobs, which stop and are resumed, on peers that keep only one idle plan and one tree in memory.
fn play_with_no_room_for_plans(seed: u64) -> Option<String> {
    let mut dice = Dice::new(seed);
    let mut setup = Setup::random(&mut dice)
        .with_long_presolves(Dice::new(!seed))
        .with_failing_disks(Dice::new(seed + 1));
    if setup.intents[0].endless || setup.has_large_site() {
        return None;
    }
    let nodes = setup.subjects.iter().map(|subject| subject.nodes).sum::<u64>() / 3;
    for _ in 0..3 {
        let (index, calm_at) = (setup.intents.len(), setup.calm_at);
        let tree =
            Synthetic { plan_bytes: dice.pick(&[9, 9, 150_000]), ..Synthetic::new(nodes, dice.number()) };
        let submit_at = dice.up_to(calm_at / 3);
        let cancel_at = submit_at + dice.up_to(calm_at / 3);
        let forget = dice.percent(30);
        let stopped = Intent {
            options: options(index),
            submit_at,
            cancel_at: Some(cancel_at),
            forget,
            ..Intent::default()
        };
        let submit_at = cancel_at + dice.up_to(calm_at / 3);
        let resumed =
            Intent { options: options(index), submit_at, resumes: Some(index), ..Intent::default() };
        setup.intents.extend([stopped, resumed]);
        setup.subjects.extend(vec![Subject::synthetic(tree, 1, 0); 2]);
    }
    setup.intents.iter_mut().for_each(|intent| intent.options.needs = Needs { to_read: 1, to_work: 1 });
    let setup = setup.with_rounding(Dice::new(seed + 2));
    let mut nobody = Nobody;
    let mut run = Run::new(setup, &mut nobody, &mut dice);
    (0..run.world.machines.len()).for_each(|machine| resize(&mut run.world, machine, SCANT_MEMORY));
    run.play().err().map(|breach| format!("seed {seed}: {breach:?}"))
}

#[test]
fn promises_hold_under_faults_when_plans_are_left_on_the_disk() {
    let mut broken = Vec::new();
    in_parallel(0..100, 2, play_with_no_room_for_plans, |breach| broken.extend(breach));
    assert!(broken.is_empty(), "{} {broken:#?}", broken.len());
}
