//! Tests that health is true, and that a fleet does not refuse while most of its machines are well (rule 14).

use super::keepers::{Trial, fleet};
use super::stage::{Stage, job};
use crate::dice::Dice;
use crate::setup::options;
use crate::world::{Damage, Partition, Sighting, Weather, World};
use protocol::{Key, NotReady, Reply, Request, Status, Time, inspect};
use std::time::Duration;

impl Stage {
    fn well(&self) -> Vec<usize> {
        self.world.live().filter(|&machine| self.world.is_well(machine)).collect()
    }

    #[track_caller]
    fn assert_margin(&self, machines: &[usize], expected: Option<usize>) {
        for &machine in machines {
            let keepers = self.world.peer(machine).and_then(|peer| peer.keepers()).unwrap();
            assert_eq!(keepers.margin, expected, "at machine {machine}: {keepers:?}");
        }
    }

    fn accepts_a_job_at(&mut self, machine: usize, subject: usize) -> bool {
        let Reply::Ticket(ticket) = self.ask(machine, Request::Ticket) else { return false };
        let file = self.world.library.subjects[subject].file.clone();
        matches!(
            self.ask(machine, Request::Submit { ticket, options: options(subject), file }),
            Reply::Job(_)
        )
    }

    /// Well or not.
    fn all_keepers(&self) -> Vec<usize> {
        let keepers = self.world.peer(self.well()[0]).and_then(|peer| peer.keepers()).unwrap().keepers;
        keepers.iter().filter_map(|keeper| self.world.machine_at(keeper.peer.address)).collect()
    }

    fn kill(&mut self, machines: impl IntoIterator<Item = usize>) {
        machines.into_iter().for_each(|machine| self.world.crash(machine, Damage::None));
    }

    /// What `from` sends to `to` is lost.
    pub fn cut_one_way(&mut self, from: &[usize], to: &[usize]) {
        let side = |machine| {
            (from.contains(&machine) || to.contains(&machine)).then(|| to.contains(&machine).into())
        };
        let sides = (0..self.world.machines.len()).map(side).collect();
        self.world
            .network
            .partition(Partition { sides, one_way: true, flapping: None, revolving: None }, Time::MAX);
    }
}

#[test]
fn keepers_whose_disks_hang_give_way_to_spares() {
    // In sites of 20 the keepers are leaves.
    for peers_per_site in [8, 20] {
        let mut fleet = Trial::begin(fleet(peers_per_site)).fleet;
        for site in [0, 1, 2].repeat(3) {
            let is_there = |&machine: &usize| fleet.world.machines[machine].id.site == site;
            let victim = fleet.world.keepers().into_iter().find(is_there).unwrap();
            fleet.world.machines[victim].disk.is_hung = true;
            fleet.wait(8.0);
            assert!(matches!(fleet.world.peer(victim).unwrap().readiness(), Err(NotReady::Disk(_))));
            assert_eq!(fleet.world.keepers().len(), 15);
        }
        fleet.wait(2.0);
        fleet.assert_margin(&fleet.ranked, Some(7));
        assert!(fleet.accepts_a_job_at(fleet.well()[0], 1));
    }
}

#[test]
fn a_quorum_whose_disks_hang_at_once_is_shown_as_lost_and_can_be_recovered() {
    let mut fleet = Trial::begin(fleet(8)).fleet;
    for victim in fleet.world.keepers().into_iter().take(8) {
        fleet.world.machines[victim].disk.is_hung = true;
    }
    fleet.wait(10.0);
    fleet.assert_margin(&fleet.ranked, None);
    assert!(fleet.ranked.iter().all(|&machine| fleet.world.peer(machine).unwrap().readiness().is_err()));
    let reply = fleet.ask(fleet.well()[0], Request::Recover);
    assert!(matches!(reply, Reply::Recovered { was_needed: true, .. }), "{reply:?}");
    assert!(fleet.accepts_a_job_at(fleet.well()[0], 1));
}

#[test]
fn slow_disks_delay_a_submission_and_do_not_refuse_it() {
    let mut fleet = Stage::new(3, 3, Duration::from_millis(200), (0..18).map(|_| job(3, 0)).collect());
    fleet.submit(0, 0..1);
    fleet.world.physics.disk_time = Duration::from_millis(2500);
    assert!((1..18).all(|subject| fleet.accepts_a_job_at(subject % 9, subject)));
}

#[test]
fn a_read_outlasts_both_rounds_of_a_ballot_on_slow_disks() {
    let mut fleet = Stage::new(3, 1, Duration::from_millis(200), vec![job(100_001, 0)]);
    let job = fleet.submit(0, 0..1)[0];
    fleet.wait(20.0);
    fleet.world.physics.disk_time = Duration::from_millis(4600);
    let reply = fleet.ask(1, Request::Status { job, seen: None });
    assert!(matches!(reply, Reply::Job(_)), "{reply:?}");
}

#[test]
fn an_idle_peer_finds_that_its_disk_hangs_and_that_it_is_mended() {
    let mut fleet = Stage::new(1, 8, Duration::from_millis(200), Vec::new());
    let victim = fleet.ranked[7];
    fleet.world.machines[victim].disk.is_hung = true;
    fleet.wait(25.0);
    assert!(matches!(fleet.world.peer(victim).unwrap().readiness(), Err(NotReady::Disk(_))));
    fleet.world.unhang_disk(victim);
    fleet.wait(1.0);
    assert_eq!(fleet.world.peer(victim).unwrap().readiness(), Ok(()));
}

#[test]
fn keepers_that_cannot_be_reached_do_not_count_towards_the_margin() {
    let mut fleet = Trial::begin(fleet(3)).fleet;
    let all = fleet.ranked.clone();
    fleet.assert_margin(&all, Some(4));
    // Only their own site reaches them, as if they advertised private addresses.
    let hidden = [all[1], all[2]];
    fleet.cut_one_way(&all[3..], &hidden);
    fleet.wait(8.0);
    fleet.assert_margin(&all[3..], Some(2));
    fleet.cut_one_way(&all[..1], &hidden);
    fleet.wait(8.0);
    fleet.assert_margin(&fleet.well(), Some(2));
}

#[test]
fn a_lost_site_loses_its_weight_so_that_three_more_keepers_may_die() {
    for (peers_per_site, seconds) in [(20, 60.0), (20, 15.0), (5, 15.0)] {
        let mut trial = Trial::begin(fleet(peers_per_site));
        trial.fleet.kill(2 * peers_per_site..3 * peers_per_site);
        trial.fleet.wait(seconds);
        let keepers = trial.fleet.world.keepers();
        trial.lose(&keepers[..3]);
        trial.is_soon_readable_everywhere();
    }
}

/// Promise 4 gives the weight 25 s to move, whoever has the duty meanwhile.
#[test]
fn an_absence_does_not_begin_again_with_each_new_gateway() {
    type Harm = fn(&mut Stage, &[usize]);
    let hang: Harm = |fleet, all| all.iter().for_each(|&one| fleet.world.machines[one].disk.is_hung = true);
    let kill: Harm = |fleet, all| fleet.kill(all.iter().copied());
    let deafen: Harm = |fleet, all| {
        let others = Vec::from_iter(fleet.world.live().filter(|one| !all.contains(one)));
        fleet.cut_one_way(&others, all);
    };
    for (harm, places) in [hang, kill, deafen].into_iter().flat_map(|harm| [(harm, [0, 1]), (harm, [3, 4])]) {
        let mut fleet = Trial::begin(fleet(5)).fleet;
        let victims = places.map(|place| fleet.ranked[place]);
        harm(&mut fleet, &victims);
        fleet.wait(12.0);
        for site in fleet.ranked.clone().chunks(5) {
            let gateway = *site.iter().find(|one| !victims.contains(one)).unwrap();
            fleet.kill([gateway]);
            fleet.world.boot(gateway);
        }
        fleet.wait(13.0);
        assert_eq!(fleet.all_keepers().len(), 13, "at {places:?}");
    }
}

#[test]
fn gateways_that_hear_only_each_other_give_way() {
    let mut fleet = Trial::begin(Stage::new(1, 5, Duration::from_millis(200), vec![job(1 << 20, 0)])).fleet;
    let (deaf, others) = (fleet.ranked[..2].to_vec(), fleet.ranked[2..].to_vec());
    fleet.cut_one_way(&others, &deaf);
    for _ in 0..15 {
        fleet.submit_with(fleet.ticket.clone().unwrap(), deaf[0], 0..1);
        fleet.wait(1.0);
    }
    assert_eq!(fleet.all_keepers().len(), 3);
}

#[test]
fn sites_may_be_wiped_half_a_minute_apart_on_lossy_links_and_under_load() {
    let cases = [(1, 5, 1.0), (2, 5, 15.0), (3, 20, 1.0), (4, 20, 15.0), (5, 35, 1.0)];
    std::thread::scope(|scope| {
        for (seed, loss_percent, down_for) in cases {
            scope.spawn(move || wipe_two_sites(seed, loss_percent, down_for));
        }
    });
}

fn wipe_two_sites(seed: u64, loss_percent: u32, down_for: f64) {
    let mut dice = Dice::new(seed);
    let subjects = (0..300).map(|index| job(if index == 0 { 1 << 20 } else { 3 }, 20_000)).collect();
    let mut trial = Trial::begin(Stage::new(3, 5, Duration::from_millis(200), subjects));
    assert!(trial.is_readable_at(0));
    trial.fleet.world.network.weather = Weather { loss_percent, ..Weather::default() };
    let (ticket, mut next) = (trial.fleet.ticket.clone().unwrap(), 1);
    let mut load = |fleet: &mut Stage, seconds: f64| {
        for _ in 0..(seconds * 4.0) as usize {
            fleet.submit_with(ticket.clone(), dice.pick(&fleet.well()), next..next + 1);
            fleet.wait(0.25);
            next += 1;
        }
    };
    load(&mut trial.fleet, 10.0);
    for site in [0, 1] {
        let victims = Vec::from_iter(5 * site..5 * site + 5);
        trial.lose(&victims);
        load(&mut trial.fleet, down_for);
        victims.iter().for_each(|&machine| trial.fleet.world.boot(machine));
        load(&mut trial.fleet, 30.0 - down_for);
    }
    trial.fleet.world.network.heal();
    trial.is_soon_readable_everywhere();
}

#[test]
fn a_handover_outlasts_rounds_that_find_no_quorum() {
    for seed in 0..8 {
        let mut dice = Dice::new(seed);
        let subjects = (0..120).map(|index| job(if index == 0 { 1 << 20 } else { 3 }, 0)).collect();
        let mut trial = Trial::begin(Stage::new(3, 3, Duration::from_millis(200), subjects));
        trial.fleet.world.network.weather.loss_percent = 50;
        trial.lose(&[0, 1, 2]);
        let (ticket, fleet) = (trial.fleet.ticket.clone().unwrap(), &mut trial.fleet);
        (0..3).for_each(|machine| fleet.world.boot(machine));
        let mut load = 1..120;
        let outlives_site_b = |world: &World| {
            let disks = [0, 1, 2, 6, 7, 8].map(|machine| world.peer(machine).unwrap().disk_past());
            world.peer(8).is_some_and(|peer| peer.would_suffice(&disks, &peer.foundings()))
        };
        while !outlives_site_b(&fleet.world) {
            let subject = load.next().unwrap_or_else(|| panic!("seed {seed}: no handover in two minutes"));
            fleet.submit_with(ticket.clone(), dice.below(9), subject..subject + 1);
            fleet.wait(1.0);
        }
    }
}

/// Two peers of one site are away, and come `back_for` so long before the third and a whole site are lost.
fn return_into_a_loss(go: fn(&mut World, usize), seconds: f64, third: usize, back_for: f64) -> Trial {
    let mut trial = Trial::begin(fleet(3));
    let two = Vec::from_iter((0..3).filter(|&machine| machine != third));
    two.iter().for_each(|&machine| go(&mut trial.fleet.world, machine));
    trial.fleet.wait(seconds);
    for &machine in &two {
        trial.fleet.world.resume(machine);
        trial.fleet.world.boot(machine);
    }
    trial.fleet.wait(back_for);
    trial.fleet.kill([third, 6, 7, 8]);
    trial
}

#[test]
fn five_of_nine_answer_though_two_of_them_have_only_just_returned() {
    for seconds in [5.0, 12.0] {
        for (third, back_for) in [(0, 0.0), (1, 0.05), (2, 0.5)] {
            return_into_a_loss(World::pause, seconds, third, back_for).is_soon_readable_everywhere();
        }
    }
}

/// One of them and the four that are lost make a quorum, and its disk may be an old one.
#[test]
fn if_those_two_have_restarted_the_five_wait_for_one_more_unless_they_were_keepers_again() {
    let restarts: [fn(&mut World, usize); 2] =
        [World::ask_to_leave, |world, machine| world.crash(machine, Damage::None)];
    for (go, seconds) in restarts.into_iter().flat_map(|go| [(go, 5.0), (go, 12.0)]) {
        return_into_a_loss(go, seconds, 2, 3.0).is_soon_readable_everywhere();
        for (third, back_for) in [(0, 0.0), (1, 0.05)] {
            let mut trial = return_into_a_loss(go, seconds, third, back_for);
            assert!((0..6).all(|_| !trial.is_readable_at(3)));
            trial.fleet.world.boot(6);
            trial.is_soon_readable_everywhere();
        }
    }
}

#[test]
fn five_of_nine_answer_though_four_of_them_were_cut_off_until_the_others_died() {
    for seconds in [2.0, 5.0, 12.0] {
        let mut trial = Trial::begin(fleet(3));
        trial.fleet.cut_off(&[1, 2, 4, 5]);
        trial.fleet.wait(seconds);
        trial.lose(&[3, 6, 7, 8]);
        trial.fleet.world.network.heal();
        trial.is_soon_readable_everywhere();
    }
}

#[test]
fn one_bad_route_moves_no_weight() {
    for (gateway, site) in [0, 3, 6].into_iter().flat_map(|gateway| [0, 1, 2].map(|site| (gateway, site))) {
        let mut fleet = Trial::begin(fleet(3)).fleet;
        let gateway = fleet.ranked[gateway];
        let far = Vec::from_iter((3 * site..3 * site + 3).filter(|&machine| machine != gateway));
        let epoch = |fleet: &Stage| fleet.world.peer(gateway).and_then(|peer| peer.keepers()).unwrap().epoch;
        let before = epoch(&fleet);
        fleet.cut_one_way(&[gateway], &far);
        fleet.cut_one_way(&far, &[gateway]);
        fleet.wait(30.0);
        assert_eq!(epoch(&fleet), before, "from {gateway} to site {site}");
    }
}

#[test]
fn a_peer_that_only_the_first_gateways_can_reach_is_not_made_a_keeper() {
    let mut fleet = Trial::begin(fleet(3)).fleet;
    let (hidden, gateways) = (fleet.ranked[2], [0, 3, 6].map(|place| fleet.ranked[place]));
    fleet.kill([hidden]);
    fleet.wait(15.0);
    let others = Vec::from_iter(fleet.world.live().filter(|machine| !gateways.contains(machine)));
    fleet.cut_one_way(&others, &[hidden]);
    fleet.world.boot(hidden);
    for _ in 0..30 {
        fleet.wait(1.0);
        assert!(!fleet.all_keepers().contains(&hidden));
    }
}

#[test]
fn the_weight_has_moved_15_seconds_after_any_loss_and_whoever_is_lost() {
    type Harm = fn(&mut Stage, usize);
    let harms: [Harm; 3] = [
        |fleet, one| fleet.kill([one]),
        |fleet, one| fleet.world.machines[one].disk.is_hung = true,
        |fleet, one| fleet.world.pause(one),
    ];
    for (harm, phase) in harms.into_iter().flat_map(|harm| (0..4).map(move |phase| (harm, phase))) {
        let mut trial = Trial::begin(fleet(3));
        let ranked = trial.fleet.ranked.clone();
        trial.fleet.wait(f64::from(phase) / 4.0);
        // Two of a site, and every first gateway.
        [0, 1, 3, 6].into_iter().for_each(|place| harm(&mut trial.fleet, ranked[place]));
        trial.fleet.wait(15.0);
        trial.lose(&ranked[3..6]);
        trial.lose(&[0, 1, 6].map(|place| ranked[place]));
        trial.is_soon_readable_everywhere();
    }
}

#[test]
fn a_fleet_may_shrink_as_fast_as_its_peers_say_that_they_are_ready() {
    let mut trial = Trial::begin(fleet(3));
    for machine in [2, 5, 8, 1, 4, 7] {
        let (began, fleet) = (trial.fleet.world.now(), &mut trial.fleet);
        let is_ready = |fleet: &mut Stage, one| {
            fleet.world.peer(one).unwrap().readiness().is_ok()
                && matches!(fleet.ask(one, Request::Margin), Reply::Steady)
        };
        while !Vec::from_iter(fleet.world.live()).into_iter().take(2).all(|one| is_ready(fleet, one)) {
            assert!(fleet.world.now() < began + Duration::from_secs(16));
            fleet.wait(0.1);
        }
        trial.lose(&[machine]);
    }
    trial.is_soon_readable_everywhere();
}

/// Of nine, these have no room for the second job's file.
fn with_little_room(cramped: &[usize]) -> Trial {
    let subjects = vec![job(1 << 20, 0), job(1 << 20, 1 << 20), job(3, 1 << 20)];
    let mut trial = Trial::begin(Stage::new(3, 3, Duration::from_millis(200), subjects));
    cramped.iter().for_each(|&machine| trial.fleet.world.machines[machine].disk.room = Some(1 << 19));
    trial.fleet.submit(0, 1..2);
    trial.fleet.wait(18.0);
    trial
}

#[test]
fn a_disk_with_no_room_for_a_file_is_never_ready_and_no_keeper() {
    let mut fleet = with_little_room(&[1, 2, 4, 5, 7, 8]).fleet;
    for _ in 0..20 {
        fleet.wait(0.25);
        assert!(matches!(fleet.world.peer(1).unwrap().readiness(), Err(NotReady::Disk(_))));
    }
    assert_eq!(fleet.all_keepers(), [0, 3, 6]);
    assert!(fleet.accepts_a_job_at(0, 2));
    fleet.world.machines[1].disk.room = None;
    fleet.wait(5.0);
    assert_eq!(fleet.world.peer(1).unwrap().readiness(), Ok(()));
}

#[test]
fn a_file_that_fits_no_disk_does_not_stop_the_keepers_from_following_restarts() {
    let mut trial = with_little_room(&Vec::from_iter(0..9));
    for machine in 0..9 {
        trial.fleet.kill([machine]);
        trial.fleet.world.boot(machine);
        trial.fleet.wait(4.0);
    }
    trial.is_soon_readable_everywhere();
}

#[test]
fn a_gateway_that_slept_through_a_round_brings_no_dead_keeper_back() {
    for phase in 0..20 {
        let mut fleet = Trial::begin(fleet(3)).fleet;
        let gateway = fleet.ranked[0];
        // Answers that come after its next timer look like those of the round that it begins as it wakes.
        fleet.world.network.shape.round_trip_ms = 600;
        fleet.kill([6]);
        fleet.wait(3.0 + f64::from(phase) / 20.0);
        fleet.world.pause(gateway);
        fleet.wait(1.0);
        fleet.kill([7, 8]);
        fleet.wait(20.0);
        fleet.world.resume(gateway);
        fleet.wait(6.0);
        let disks = [3, 4, 5, gateway].map(|machine| fleet.world.peer(machine).unwrap().disk_past());
        assert!(
            fleet.world.peer(3).is_some_and(|peer| peer.would_suffice(&disks, &peer.foundings())),
            "phase {phase}"
        );
    }
}

#[test]
fn a_peer_whose_seeds_are_dead_joins_through_the_keepers_of_a_ticket() {
    let mut fleet = Trial::begin(fleet(3)).fleet;
    fleet.kill([0]);
    let newcomer = fleet.world.add_machine(0, 1, vec![0]);
    fleet.world.boot(newcomer);
    fleet.submit_with(fleet.ticket.clone().unwrap(), newcomer, 0..1);
    fleet.wait(5.0);
    assert!(fleet.world.peer(newcomer).unwrap().members().len() > 8);
}

#[test]
fn a_peer_that_restarts_or_wakes_on_a_hung_disk_is_never_a_keeper() {
    for go in [World::pause, |world: &mut World, machine| world.crash(machine, Damage::None)] {
        let mut fleet = Trial::begin(fleet(3)).fleet;
        go(&mut fleet.world, 8);
        fleet.wait(25.0);
        fleet.world.machines[8].disk.is_hung = true;
        fleet.world.resume(8);
        fleet.world.boot(8);
        fleet.wait(5.0);
        assert!(!fleet.all_keepers().contains(&8));
    }
}

#[test]
fn a_gateway_that_stops_hearing_in_the_middle_of_a_round_drops_nobody() {
    let mut trial = Trial::begin(Stage::new(2, 3, Duration::from_millis(200), vec![job(1 << 20, 0)]));
    let (fleet, all) = (&mut trial.fleet, Vec::from_iter(0..6));
    let (gateway, abroad) = (fleet.ranked[0], fleet.ranked[3..].to_vec());
    let is_ping = |(_, from, sighting): &(_, usize, Sighting)| {
        *from == gateway
            && matches!(sighting, Sighting::Sent { message, .. } if inspect::message(message).contains("Ping"))
    };
    fleet.log.clear();
    while !fleet.log.iter().any(is_ping) {
        fleet.step();
    }
    // It hears its own site and one more peer, which is a bare quorum. Then it hears nobody, and that peer dies.
    fleet.cut_one_way(&abroad[1..], &[gateway]);
    fleet.wait(0.2);
    fleet.cut_one_way(&Vec::from_iter(all.into_iter().filter(|&other| other != gateway)), &[gateway]);
    fleet.kill([abroad[0]]);
    fleet.wait(10.0);
    fleet.kill([gateway]);
    trial.is_soon_readable_everywhere();
}

/// After a blackout, one disk of three has the verdict and none has the file. Returns what a client that submits the
/// job again is told, while that keeper is out of reach and once it is back.
fn with_the_survivor_out_of_reach(
    harm: fn(&[u8]) -> Option<protocol::Bytes>,
    is_heard_first: bool,
) -> [Option<Status>; 2] {
    let Trial { mut fleet, job, .. } =
        Trial::begin(Stage::new(1, 3, Duration::from_millis(200), vec![job(1, 0)]));
    let status = |reply| if let Reply::Job(view) = reply { Some(view.status) } else { None };
    assert_eq!(status(fleet.ask(1, Request::Status { job, seen: None })), Some(Status::Optimal));
    fleet.kill(0..3);
    for machine in 0..3 {
        let disk = &mut fleet.world.machines[machine].disk;
        [Key::File(job), Key::Plan(job), Key::Ledgers(job)]
            .into_iter()
            .for_each(|key| _ = disk.set(key, None));
        if machine != 1 {
            disk.set(Key::Job(job), harm(disk.get(Key::Job(job)).unwrap()));
        }
        fleet.world.boot(machine);
    }
    if is_heard_first {
        fleet.wait(20.0);
    }
    fleet.cut_off(&[1]);
    fleet.wait(20.0);
    let (ticket, file) = (fleet.ticket.clone().unwrap(), fleet.world.library.subjects[0].file.clone());
    let submit = || Request::Submit { ticket: ticket.clone(), options: options(0), file: file.clone() };
    let apart = status(fleet.ask(2, submit()));
    fleet.world.network.heal();
    fleet.wait(10.0);
    fleet.ask(2, Request::Recover);
    [apart, status(fleet.ask(2, submit()))]
}

#[test]
fn damaged_disks_do_not_take_a_read_back_while_the_one_keeper_that_knows_better_is_out_of_reach() {
    for is_heard_first in [false, true] {
        let told = with_the_survivor_out_of_reach(|record| Some(record[1..].into()), is_heard_first);
        assert!(matches!(told, [None | Some(Status::Optimal), Some(Status::Optimal)]), "{told:?}");
    }
}

#[test]
fn nor_do_old_disks() {
    assert_eq!(with_the_survivor_out_of_reach(|_| None, false), [None, Some(Status::Optimal)]);
}
