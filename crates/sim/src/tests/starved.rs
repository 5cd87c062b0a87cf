//! Tests of peers that are starved of CPU, and so answer late, or stand still now and then.

use super::keepers::{Trial, fleet};
use super::stage::Stage;
use crate::dice::Dice;
use crate::world::{Damage, Partition, Sighting};
use protocol::{Event, Reply, Request, inspect};
use std::time::Duration;

/// Every answer from abroad takes so long, and the first peer has had time to notice.
fn with_late_answers(round_trip_ms: u32) -> Trial {
    let mut trial = Trial::begin(fleet(3));
    trial.fleet.world.network.shape.round_trip_ms = round_trip_ms;
    (0..3).for_each(|_| _ = trial.is_readable_at(0));
    trial.fleet.log.clear();
    trial
}

/// It takes a canvass, and then a poll.
fn set_priority(trial: &mut Trial) -> Reply {
    trial.fleet.ask(0, Request::SetPriority { job: trial.job, priority: 1, clock: 1 })
}

fn questions(fleet: &Stage, kind: &str) -> usize {
    let is_question = |seen: &Sighting| matches!(seen, Sighting::Sent { to: 8, message } if inspect::message(message).starts_with(kind));
    fleet.log.iter().filter(|(_, from, seen)| *from == 0 && is_question(seen)).count()
}

#[test]
fn no_question_is_repeated_while_its_answer_is_on_its_way() {
    let mut trial = with_late_answers(1500);
    assert!(matches!(set_priority(&mut trial), Reply::Job(_)));
    assert_eq!(questions(&trial.fleet, "Canvass("), 1);
    // One reads, and one may have to write.
    assert!((1..=2).contains(&questions(&trial.fleet, "Keep(")), "{}", questions(&trial.fleet, "Keep("));
}

#[test]
fn one_that_was_lost_is_still_repeated_in_time() {
    let mut trial = with_late_answers(1500);
    let until = trial.fleet.world.now() + Duration::from_secs(1);
    let sides = (0..9).map(|machine| Some(u8::from(machine == 0))).collect();
    trial
        .fleet
        .world
        .network
        .partition(Partition { sides, one_way: false, flapping: None, revolving: None }, until);
    assert!(matches!(set_priority(&mut trial), Reply::Job(_)));
}

#[test]
fn a_request_waits_for_keepers_that_answer_late_and_no_longer_once_they_are_silent() {
    let mut trial = with_late_answers(3500);
    assert!(matches!(set_priority(&mut trial), Reply::Job(_)));
    assert!(trial.is_readable_at(0));
    trial.fleet.cut_off(&[0, 1, 2]);
    trial.fleet.wait(15.0);
    let began = trial.fleet.world.now();
    assert!(!trial.is_readable_at(0));
    assert!(trial.fleet.world.now() < began + Duration::from_secs_f64(3.1));
}

/// Four of nine are lost, so that a quorum needs all of the rest.
fn bare_majority() -> (Trial, Vec<usize>) {
    let mut trial = Trial::begin(fleet(3));
    let ranked = trial.fleet.ranked.clone();
    trial.lose(&[0, 1, 3, 6].map(|place| ranked[place]));
    let left = trial.fleet.world.live().collect();
    (trial, left)
}

fn has_weight_moved(fleet: &Stage) -> bool {
    let mut views = fleet.world.live().filter_map(|machine| fleet.world.peer(machine)?.keepers());
    views.any(|view| view.keepers.len() < 9)
}

#[test]
fn an_absence_does_not_begin_again_when_another_keeper_stands_still() {
    for stalling in 0..5 {
        let (mut trial, left) = bare_majority();
        trial.fleet.wait(6.0);
        trial.fleet.world.pause(left[stalling]);
        trial.fleet.wait(4.5);
        trial.fleet.world.resume(left[stalling]);
        trial.fleet.wait(1.5);
        assert!(!has_weight_moved(&trial.fleet), "within the grace");
        trial.fleet.wait(4.0);
        assert!(has_weight_moved(&trial.fleet), "after keeper {stalling} stood still");
    }
}

#[test]
fn those_who_fell_silent_only_with_the_quorum_get_the_whole_grace_after_it() {
    let mut fleet = Trial::begin(fleet(3)).fleet;
    (0..3).for_each(|site| fleet.cut_off(&Vec::from_iter(3 * site..3 * site + 3)));
    fleet.wait(30.0);
    fleet.world.network.heal();
    fleet.cut_off(&[1, 2, 4, 5]);
    fleet.wait(11.0);
    assert!(!has_weight_moved(&fleet));
}

/// Each peer in turn stands still for up to so many milliseconds, and runs for up to so many. Returns how many seconds
/// the weight takes to move, and how many rounds beyond 15 s. A round lasts until each peer has run.
fn move_the_weight_within(seconds: u64, still: u64, running: u64, draw: u64) -> (f64, usize) {
    let (mut dice, (mut trial, left)) = (Dice::new(still + running + draw), bare_majority());
    let fleet = &mut trial.fleet;
    let (began, mut turns) = (fleet.world.now(), [Duration::ZERO; 5]);
    let (mut rounds, mut yet_to_run) = (0, Vec::new());
    while !has_weight_moved(fleet) {
        let now = fleet.world.now();
        let is_in_time = now < began + Duration::from_secs(seconds);
        assert!(is_in_time, "too late, with stalls of up to {still} ms and {running} between them");
        for (&machine, turn) in left.iter().zip(&mut turns).filter(|(_, turn)| **turn <= now) {
            let resumes = fleet.world.is_paused(machine);
            if resumes {
                fleet.world.resume(machine)
            } else {
                fleet.world.pause(machine)
            }
            *turn = now + dice.up_to(Duration::from_millis(if resumes { running } else { still }));
        }
        if yet_to_run.is_empty() && now >= began + Duration::from_secs(15) {
            (rounds, yet_to_run) = (rounds + 1, left.clone());
        }
        yet_to_run.retain(|&machine| fleet.world.is_paused(machine));
        fleet.wait(0.1);
    }
    ((fleet.world.now() - began).as_secs_f64(), rounds)
}

#[test]
fn the_weight_moves_though_every_peer_keeps_standing_still() {
    for (still, running) in [(2600, 300), (2600, 3000), (4000, 6000)] {
        move_the_weight_within(150, still, running, 0);
    }
}

#[test]
fn it_does_so_within_15_seconds() {
    known::fails("starved-peers-refuse-for-too-long", "too late", || {
        (0..20).for_each(|draw| _ = move_the_weight_within(15, 2600, 300, draw))
    });
}

#[test]
fn beyond_those_it_only_waits_for_the_peers_to_run() {
    for still in [100, 600, 2600] {
        let all = Vec::from_iter((0..20).map(|draw| move_the_weight_within(150, still, 300, draw)));
        println!("{still} ms: {all:.1?}");
        // Noticing the loss and syncing the seal take one each. Two rounds of probes, the seal and the fill take two each.
        let most = if still <= 100 { 0 } else { 10 };
        assert!(all.iter().all(|&(_, rounds)| rounds <= most));
    }
}

/// Two keepers of a site of 18 are lost after so many seconds, and return. Says who keeps it meanwhile, and who then.
fn keepers_around_a_return(delay: f64) -> [Vec<usize>; 2] {
    let mut trial = Trial::begin(fleet(18));
    (delay > 0.0).then(|| trial.fleet.wait(delay));
    let site = trial.fleet.ranked[18..36].to_vec();
    let keepers =
        |fleet: &Stage| Vec::from_iter(fleet.world.keepers().into_iter().filter(|one| site.contains(one)));
    let away = keepers(&trial.fleet)[..2].to_vec();
    trial.lose(&away);
    let fleet = &mut trial.fleet;
    fleet.wait(6.0);
    let chosen = keepers(fleet);
    assert!(chosen.len() == 5 && away.iter().all(|one| !chosen.contains(one)), "{chosen:?}");
    away.iter().for_each(|&machine| fleet.world.boot(machine));
    fleet.wait(6.0);
    [chosen, keepers(fleet)]
}

#[test]
fn a_large_site_that_looks_small_for_a_while_changes_its_keepers_once() {
    let [chosen, later] = keepers_around_a_return(0.0);
    assert_eq!(later, chosen);
}

#[test]
fn so_it_does_whenever_they_are_lost() {
    let runs = [0.1, 0.3, 0.5, 0.7, 0.9, 1.5].map(keepers_around_a_return);
    assert!(runs.iter().all(|[chosen, later]| chosen == later), "they change again");
}

/// A new fleet is asked for its first ticket while so many candidates of each site stand still. They run again once
/// the job is taken, or after 3.5 s if spares are short. Just after the job, two keepers of each site die.
fn deaths_after_a_founding(per_site: usize, stalling: usize) {
    let mut fleet = fleet(per_site);
    let sites = Vec::from_iter(fleet.ranked.chunks(per_site).map(<[usize]>::to_vec));
    let stalled = Vec::from_iter(sites.iter().flat_map(|site| &site[5 - stalling..5]).copied());
    stalled.iter().for_each(|&machine| fleet.world.pause(machine));
    let asked = sites[0][if per_site > 5 { per_site - 1 } else { 2 }];
    if per_site - stalling < 5 {
        fleet.world.tell(asked, protocol::Event::Request(1, Request::Ticket));
        fleet.wait(3.5);
        stalled.iter().for_each(|&machine| fleet.world.resume(machine));
    }
    let ticket = (0..5).find_map(|_| match fleet.ask(asked, Request::Ticket) {
        Reply::Ticket(ticket) => Some(ticket),
        _ => None,
    });
    let job = fleet.submit_with(ticket.expect("no fleet was founded"), asked, 0..1)[0];
    let began = fleet.world.now();
    while !fleet.log.iter().any(|(.., seen)| matches!(seen, Sighting::Replied(0, Reply::Job(_)))) {
        assert!(fleet.world.now() < began + Duration::from_secs(15), "the job was not taken");
        fleet.step();
    }
    let keepers = fleet.world.keepers();
    stalled.iter().for_each(|&machine| fleet.world.resume(machine));
    fleet.wait(0.1);
    for &machine in sites.iter().flat_map(|site| site.iter().filter(|one| keepers.contains(one)).take(2)) {
        fleet.world.crash(machine, Damage::None);
    }
    let until = fleet.world.now() + Duration::from_secs(45);
    while !matches!(fleet.ask(asked, Request::Status { job, seen: None }), Reply::Job(_)) {
        assert!(fleet.world.now() < until, "still refused, after a founding with {} keepers", keepers.len());
    }
}

#[test]
fn a_fleet_that_was_founded_while_candidates_stalled_outlives_two_deaths_in_each_site() {
    for per_site in [5, 6, 10] {
        (0..=2).for_each(|stalling| deaths_after_a_founding(per_site, stalling));
    }
}

#[test]
fn a_submission_that_waits_for_a_quorum_costs_little_until_it_is_refused() {
    let [alone, with_submissions] = [0, 20].map(|submissions| {
        let mut fleet = Trial::begin(fleet(3)).fleet;
        fleet.cut_off(&[0, 1, 2]);
        fleet.wait(15.0);
        (0..submissions).for_each(|id| fleet.world.tell(0, Event::Request(id, Request::Ticket)));
        let allocations = allocation_counter::measure(|| fleet.wait(2.0)).count_total;
        fleet.wait(5.0);
        let is_refusal = |seen: &Sighting| {
            matches!(seen, Sighting::Replied(_, Reply::Withheld(_, why)) if why.contains("too few of the 9 keepers"))
        };
        assert_eq!(fleet.log.iter().filter(|(.., seen)| is_refusal(seen)).count() as u64, submissions);
        allocations
    });
    assert!(with_submissions < alone + alone / 3, "{with_submissions} allocations, and {alone} without them");
}

#[test]
fn keepers_that_boot_seconds_apart_after_a_blackout_are_changed_once() {
    for late_by in [1.0, 2.0, 3.0] {
        let mut trial = Trial::begin(fleet(5));
        let epoch = |fleet: &Stage| fleet.world.peer(0).and_then(|peer| peer.keepers()).unwrap().epoch;
        let before = epoch(&trial.fleet);
        (0..15).for_each(|machine| trial.fleet.world.crash(machine, Damage::None));
        (0..11).for_each(|machine| trial.fleet.world.boot(machine));
        trial.fleet.wait(late_by + 1.5);
        (11..15).for_each(|machine| trial.fleet.world.boot(machine));
        trial.is_soon_readable_everywhere();
        trial.fleet.wait(20.0);
        assert_eq!(epoch(&trial.fleet), before + 1, "with four keepers {late_by} s late");
    }
}
