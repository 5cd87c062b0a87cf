//! Tests that the keepers follow the fleet, so that a running job stays readable.

use super::stage::{Stage, job};
use crate::setup::options;
use crate::world::{Damage, Partition, Sighting};
use protocol::{JobId, Key, Reply, Request, Site, Status, Time, inspect};
use search::Cost;
use std::time::Duration;

/// Between two steps of a test.
const CALM: f64 = 4.0;

/// A fleet, its one endless job, and the best cost that any client was shown.
pub struct Trial {
    pub fleet: Stage,
    pub job: JobId,
    pub shown: Cost,
}

pub fn fleet(peers_per_site: usize) -> Stage {
    Stage::new(3, peers_per_site, Duration::from_millis(200), vec![job(1 << 20, 0), job(1 << 20, 0)])
}

impl Trial {
    pub fn begin(mut fleet: Stage) -> Self {
        let job = fleet.submit(0, 0..1)[0];
        fleet.wait(CALM);
        Self { fleet, job, shown: Cost::MAX }
    }

    pub fn is_readable_at(&mut self, machine: usize) -> bool {
        let Reply::Job(view) = self.fleet.ask(machine, Request::Status { job: self.job, seen: None }) else {
            return false;
        };
        let cost = view.best.map_or(Cost::MAX, |best| best.cost);
        assert!(cost <= self.shown && view.status == Status::Running, "{cost} after {}", self.shown);
        self.shown = cost;
        true
    }

    pub fn is_soon_readable_everywhere(&mut self) {
        let began = self.fleet.world.now();
        for machine in self.fleet.world.live().collect::<Vec<_>>() {
            while !self.is_readable_at(machine) {
                let keepers = self.fleet.world.peer(machine).and_then(|peer| peer.keepers());
                let is_early = self.fleet.world.now() < began + Duration::from_secs(15);
                assert!(is_early, "not at machine {machine}: {keepers:?}");
            }
        }
        let took = self.fleet.world.now() - began;
        println!("read everywhere in {took:.2?}");
        assert!(took < Duration::from_secs(15));
    }

    pub fn lose(&mut self, machines: &[usize]) {
        machines.iter().for_each(|&machine| self.fleet.world.crash(machine, Damage::Wiped));
    }

    fn add(&mut self, site: Site) {
        let contacts = self.fleet.world.live().take(2).collect();
        let machine = self.fleet.world.add_machine(site, 1, contacts);
        self.fleet.world.boot(machine);
    }
}

#[test]
fn a_job_that_was_submitted_to_two_peers_outlives_one_of_them() {
    let mut fleet = fleet(1);
    fleet.world.crash(2, Damage::Wiped);
    fleet.wait(10.0);
    let mut trial = Trial::begin(fleet);
    trial.is_soon_readable_everywhere();
    (0..10).for_each(|newcomer| trial.add(newcomer % 3));
    trial.fleet.wait(CALM);
    trial.lose(&[0]);
    trial.is_soon_readable_everywhere();
}

#[test]
fn a_job_that_was_submitted_without_one_site_outlives_another() {
    let mut fleet = fleet(3);
    fleet.cut_off(&[6, 7, 8]);
    fleet.wait(30.0);
    let mut trial = Trial::begin(fleet);
    assert!(trial.is_readable_at(0));
    trial.fleet.world.network.heal();
    trial.fleet.wait(CALM);
    trial.lose(&[0, 1, 2]);
    trial.is_soon_readable_everywhere();
}

#[test]
fn every_peer_may_restart_at_another_address() {
    for (peers_per_site, reuses_addresses) in [(1, false), (3, false), (3, true), (20, true)] {
        let mut trial = Trial::begin(fleet(peers_per_site));
        assert!(trial.is_readable_at(0));
        let all = trial.fleet.ranked.clone();
        all.iter().for_each(|&machine| trial.fleet.world.crash(machine, Damage::None));
        trial.fleet.world.relocate(&all, reuses_addresses);
        all.iter().for_each(|&machine| trial.fleet.world.boot(machine));
        trial.is_soon_readable_everywhere();
    }
}

#[test]
fn every_machine_may_be_replaced_in_turn() {
    for peers_per_site in [1, 2, 3, 18] {
        let mut trial = Trial::begin(fleet(peers_per_site));
        for machine in 0..3 * peers_per_site {
            assert!(trial.is_readable_at(machine));
            trial.lose(&[machine]);
            trial.add(trial.fleet.world.machines[machine].id.site);
            trial.fleet.wait(CALM);
        }
        trial.is_soon_readable_everywhere();
    }
}

#[test]
fn keepers_may_be_lost_one_by_one_until_two_sites_have_one_each() {
    for (peers_per_site, losses) in [(3, 7), (5, 13), (20, 30)] {
        let mut trial = Trial::begin(fleet(peers_per_site));
        for _ in 0..losses {
            let (world, witness) = (&trial.fleet.world, trial.fleet.world.live().last().unwrap());
            let keepers = world.peer(witness).and_then(|peer| peer.keepers()).unwrap().keepers;
            let live: Vec<usize> = world
                .live()
                .filter(|&one| keepers.iter().any(|it| it.peer == world.machines[one].id))
                .collect();
            let is_spare = |&one: &usize| {
                let site = world.machines[one].id.site;
                site == 0 || world.live().any(|other| other != one && world.machines[other].id.site == site)
            };
            trial.lose(&[live.into_iter().find(is_spare).unwrap()]);
            trial.fleet.wait(CALM);
            // Those that were lost in the last 12 s may yet return, so with the next they must not have half of the weight.
            let left = Vec::from_iter(trial.fleet.world.live());
            let margin = trial.fleet.world.peer(left[0]).and_then(|peer| peer.keepers()).unwrap().margin;
            if left.len() <= 6 && margin == Some(0) {
                trial.fleet.wait(15.0 - CALM);
            }
        }
        trial.is_soon_readable_everywhere();
    }
}

#[test]
fn the_sites_may_die_off_side_by_side_until_each_has_one() {
    let mut trial = Trial::begin(fleet(5));
    for machine in (0..4).flat_map(|number| [number, 5 + number, 10 + number]) {
        trial.fleet.wait(5.0);
        trial.lose(&[machine]);
    }
    trial.is_soon_readable_everywhere();
}

#[test]
fn most_of_a_large_fleet_answers_after_a_blow_that_takes_most_of_its_keepers() {
    known::fails("a-blow-takes-most-keepers", "not at machine", || {
        let mut trial = Trial::begin(fleet(7));
        trial.lose(&trial.fleet.world.keepers()[..8]);
        trial.is_soon_readable_everywhere();
    });
}

#[test]
fn a_short_absence_does_not_cost_the_fleet_its_bare_quorum() {
    for absent in [&[2][..], &[3, 4, 5]] {
        let mut trial = Trial::begin(fleet(3));
        trial.fleet.cut_off(absent);
        trial.fleet.wait(CALM);
        trial.lose(&[0, 6, 7, 8]);
        trial.fleet.world.network.heal();
        trial.is_soon_readable_everywhere();
    }
}

#[test]
fn one_site_of_two_may_come_back_empty() {
    let mut trial = Trial::begin(Stage::new(2, 2, Duration::from_millis(200), vec![job(1 << 20, 0)]));
    assert!(trial.is_readable_at(0));
    trial.lose(&[0, 1]);
    trial.fleet.wait(CALM);
    assert!(!trial.is_readable_at(2));
    [0, 1].into_iter().for_each(|machine| trial.fleet.world.boot(machine));
    trial.is_soon_readable_everywhere();
}

#[test]
fn a_job_that_most_keepers_cannot_store_does_not_stop_them_from_changing() {
    let mut fleet =
        Stage::new(3, 1, Duration::from_millis(200), vec![job(1 << 20, 0), job(1 << 20, 1 << 20)]);
    for machine in [1, 2] {
        fleet.world.crash(machine, Damage::None);
        fleet.world.machines[machine].memory = 2;
        fleet.world.boot(machine);
    }
    fleet.wait(CALM);
    let mut trial = Trial::begin(fleet);
    let too_large = trial.fleet.submit(0, 1..2)[0];
    trial.fleet.wait(CALM);
    assert_eq!(trial.fleet.have_stored(&[0, 1, 2], Key::File(too_large)), 1);
    assert!(trial.is_readable_at(0));
    (0..3).for_each(|machine| trial.fleet.world.crash(machine, Damage::None));
    (0..3).for_each(|machine| trial.fleet.world.boot(machine));
    trial.is_soon_readable_everywhere();
}

#[test]
fn wiped_peers_that_found_a_fleet_of_their_own_do_not_answer_for_the_old_ones_job() {
    let mut trial = Trial::begin(fleet(3));
    assert!(trial.is_readable_at(1));
    let (ticket, wiped) = (trial.fleet.ticket.clone().unwrap(), [0, 3, 6]);
    trial.fleet.cut_off(&wiped);
    trial.lose(&wiped);
    wiped.into_iter().for_each(|machine| trial.fleet.world.boot(machine));
    trial.fleet.wait(CALM);
    let (old, new) = (trial.job, trial.fleet.submit(0, 1..2)[0]);
    assert_eq!(trial.fleet.submit_with(ticket, 0, 0..1), [old]);
    trial.fleet.wait(60.0);
    assert!(!trial.is_readable_at(0) && trial.is_readable_at(1));
    assert!(matches!(trial.fleet.ask(3, Request::Status { job: new, seen: None }), Reply::Job(_)));

    trial.fleet.world.network.heal();
    trial.is_soon_readable_everywhere();
    trial.fleet.wait(CALM);
    trial.lose(&[0, 3]);
    trial.is_soon_readable_everywhere();
    (trial.job, trial.shown) = (new, Cost::MAX);
    trial.is_soon_readable_everywhere();
}

#[test]
fn a_fleet_without_a_quorum_refuses_until_it_is_recovered_and_then_fences_off_the_old_keepers() {
    let mut trial = Trial::begin(fleet(3));
    let recover = |trial: &mut Trial| match trial.fleet.ask(0, Request::Recover) {
        Reply::Recovered { was_needed, .. } => was_needed,
        other => panic!("{other:?}"),
    };
    assert!(!recover(&mut trial) && trial.is_readable_at(0));
    let missing = [1, 2, 4, 5, 6, 7, 8];
    missing.into_iter().for_each(|machine| trial.fleet.world.pause(machine));
    trial.fleet.wait(600.0);
    assert!(!trial.is_readable_at(0));
    assert!(recover(&mut trial) && trial.is_readable_at(3));
    let job = trial.job;
    assert!(matches!(trial.fleet.ask(0, Request::Cancel { job }), Reply::Job(_)));

    // They are still a quorum of the epoch that they know.
    missing.into_iter().for_each(|machine| trial.fleet.world.resume(machine));
    for machine in missing {
        let reply = trial.fleet.ask(machine, Request::Status { job, seen: None });
        assert!(!matches!(&reply, Reply::Job(view) if view.status != Status::Cancelled), "{reply:?}");
    }
    trial.fleet.wait(CALM);
    let keepers = trial.fleet.world.peer(8).and_then(|peer| peer.keepers()).unwrap();
    assert_eq!((keepers.recoveries, keepers.keepers.len()), (1, 9));
}

#[test]
fn keepers_that_are_leaves_do_not_slow_a_submission_down() {
    let seconds = |peers_per_site: usize, place: usize, file_bytes| {
        let subjects = vec![job(1 << 20, 0), job(1 << 20, file_bytes)];
        let mut fleet =
            Trial::begin(Stage::new(3, peers_per_site, Duration::from_millis(200), subjects)).fleet;
        let Reply::Ticket(ticket) = fleet.ask(0, Request::Ticket) else { panic!("no ticket") };
        let (began, file) = (fleet.world.now(), fleet.world.library.subjects[1].file.clone());
        let reply = fleet.ask(fleet.ranked[place], Request::Submit { ticket, options: options(1), file });
        assert!(matches!(reply, Reply::Job(_)), "{reply:?}");
        (fleet.world.now() - began).as_secs_f64()
    };
    for file_bytes in [0, 300_000, 5 << 20] {
        let (small, large) =
            (seconds(3, 2, file_bytes), [0, 3, 19].map(|place| seconds(20, place, file_bytes)));
        println!("{file_bytes} bytes: {small:.3} s in sites of 3, and {large:.3?} in sites of 20");
        assert!(large.iter().all(|&large| large < 1.2 * small + 0.05));
    }
}

impl Stage {
    pub fn cut_off(&mut self, machines: &[usize]) {
        let sides =
            (0..self.world.machines.len()).map(|machine| Some(machines.contains(&machine).into())).collect();
        let partition = Partition { sides, one_way: false, flapping: None, revolving: None };
        self.world.network.partition(partition, Time::MAX);
    }
}

#[test]
fn peers_whose_disks_were_full_from_the_start_are_not_missed_after_a_blackout() {
    let mut fleet = fleet(2);
    let full = [2, 4, 5];
    for machine in full {
        fleet.world.crash(machine, Damage::Wiped);
        fleet.world.machines[machine].disk.full_until = fleet.world.now() + Duration::from_secs(30);
        fleet.world.boot(machine);
    }
    fleet.wait(10.0);
    let mut trial = Trial::begin(fleet);
    (0..6).for_each(|machine| trial.fleet.world.crash(machine, Damage::None));
    trial.fleet.wait(20.0);
    (0..6).for_each(|machine| trial.fleet.world.boot(machine));
    trial.fleet.wait(CALM);
    trial.is_soon_readable_everywhere();
}

#[test]
fn a_peer_whose_identity_never_reached_its_disk_is_not_missed_after_a_blackout() {
    for is_full in [true, false] {
        let mut fleet = Stage::new(1, 2, Duration::from_millis(200), vec![job(1 << 20, 0)]);
        fleet.world.crash(1, Damage::Wiped);
        if is_full {
            fleet.world.machines[1].disk.full_until = fleet.world.now() + Duration::from_secs(10);
        } else {
            fleet.world.machines[1].slowdown = 1_000_000;
        }
        fleet.world.boot(1);
        fleet.wait(2.0);
        let mut trial = Trial::begin(fleet);
        assert!(trial.fleet.world.machines[1].disk.get(Key::Keepers).is_none());
        (0..2).for_each(|machine| trial.fleet.world.crash(machine, Damage::None));
        trial.fleet.world.restore_speed(1);
        // At their old addresses, half of the keepers would do.
        trial.fleet.world.relocate(&[0], false);
        (0..2).for_each(|machine| trial.fleet.world.boot(machine));
        trial.fleet.wait(CALM);
        trial.is_soon_readable_everywhere();
    }
}

#[test]
fn a_ticket_from_any_peer_outlives_a_blackout_that_comes_before_the_founding_is_on_a_disk() {
    let mut fleet = fleet(1);
    fleet.world.machines.iter_mut().for_each(|machine| machine.disk.full_until = Time::MAX);
    fleet.ask(0, Request::Ticket);
    fleet.wait(0.2);
    let Reply::Ticket(ticket) = fleet.ask(1, Request::Ticket) else { panic!("no ticket") };
    (0..3).for_each(|machine| fleet.world.crash(machine, Damage::None));
    fleet.world.machines.iter_mut().for_each(|machine| machine.disk.full_until = Time::ZERO);
    (0..3).for_each(|machine| fleet.world.boot(machine));
    fleet.wait(CALM);
    let job = fleet.submit_with(ticket, 1, 0..1)[0];
    fleet.wait(CALM);
    Trial { fleet, job, shown: Cost::MAX }.is_soon_readable_everywhere();
}

#[test]
fn a_verdict_that_outlives_every_copy_of_its_file_is_shown_when_the_file_returns() {
    for (nodes, status) in [(1, Status::Optimal), (1 << 20, Status::Running)] {
        let fleet = Stage::new(1, 3, Duration::from_millis(200), vec![job(nodes, 0)]);
        let Trial { mut fleet, job, .. } = Trial::begin(fleet);
        let shown = |reply| match reply {
            Reply::Job(view) => (view.status, view.best.map(|best| best.cost)),
            other => panic!("{other:?}"),
        };
        let before = shown(fleet.ask(1, Request::Status { job, seen: None }));
        assert!(before.0 == status && before.1.is_some(), "{before:?}");
        // The quorum may have been the other two, and then nobody would be left to remember.
        let stored = |fleet: &Stage| inspect::job_record(fleet.world.machines[1].disk.get(Key::Job(job))?);
        while stored(&fleet).is_none_or(|stored| Some(stored.cost) > before.1) {
            fleet.step();
        }
        (0..3).for_each(|machine| fleet.world.crash(machine, Damage::None));
        for machine in 0..3 {
            let lost = [Key::File(job), Key::Plan(job), Key::Ledgers(job)];
            for key in lost.into_iter().chain((machine != 1).then_some(Key::Job(job))) {
                fleet.world.machines[machine].disk.set(key, None);
            }
            fleet.world.boot(machine);
        }
        fleet.ask(0, Request::Status { job, seen: None });
        let (ticket, file) = (fleet.ticket.clone().unwrap(), fleet.world.library.subjects[0].file.clone());
        let after = shown(fleet.ask(2, Request::Submit { ticket, options: options(0), file }));
        assert!(after.1.is_some() && after.1 <= before.1, "{after:?} after {before:?}");
        assert!(status == Status::Running || after.0 == status, "{after:?} after {before:?}");
    }
}

/// No quorum can do without either of the two, so both must be heard in one round of probes.
#[test]
fn two_keepers_that_have_moved_are_taken_in_though_their_first_meeting_was_cut_short() {
    for phase in 0..30 {
        let mut trial = Trial::begin(Stage::new(2, 1, Duration::from_millis(200), vec![job(1 << 20, 0)]));
        let fleet = &mut trial.fleet;
        (0..2).for_each(|machine| fleet.world.crash(machine, Damage::None));
        fleet.world.relocate(&[0, 1], false);
        (0..2).for_each(|machine| fleet.world.boot(machine));
        for (apart, together) in [(5.0, 0.5), (4.0 + f64::from(phase) / 20.0, 0.0)] {
            fleet.cut_off(&[0]);
            fleet.wait(apart);
            fleet.heal_for(together);
        }
        trial.is_soon_readable_everywhere();
    }
}

#[test]
fn a_site_that_is_wiped_on_slow_disks_soon_answers_beside_other_clients() {
    let mut trial = Trial::begin(fleet(3));
    // A write is two syncs, of 0.8 s on average.
    trial.fleet.world.machines.iter_mut().for_each(|it| it.disk.delay = Duration::from_millis(3200));
    for site in [[0, 1, 2], [6, 7, 8], [3, 4, 5]] {
        trial.lose(&site);
        let (Trial { fleet, job, .. }, mut refusing) = (&mut trial, site.to_vec());
        fleet.wait(2.0);
        for second in 0..45 {
            fleet.log.clear();
            // Opening an empty disk takes each of them three to five seconds.
            site.iter().zip(3..).filter(|it| it.1 == second).for_each(|(&one, _)| fleet.world.boot(one));
            for machine in Vec::from_iter(fleet.world.live()) {
                let read = Request::Status { job: *job, seen: None };
                fleet.world.tell(machine, protocol::Event::Request(fleet.world.now().as_secs(), read));
            }
            fleet.wait(1.0);
            let is_shown = |seen: &Sighting| matches!(seen, Sighting::Replied(_, Reply::Job(_)));
            refusing.retain(|one| !fleet.log.iter().any(|(_, at, seen)| at == one && is_shown(seen)));
            assert!(refusing.is_empty() || second < 14, "{refusing:?}");
        }
    }
}
