//! The checks catch the flaws that random faults seldom provoke. Each has a scene that does so on any draws.
//!
//! Those that many seeds provoke are in `tests/flaws.rs`.

use super::copies::with_job;
use super::memory::Nobody;
use super::stage::job;
use super::steady;
use crate::checks::Checks;
use crate::checks::Promise::{self, NeverWorse, NoEarlyEnd, NoSubtreeLost, Optimum};
use crate::clients::Intent;
use crate::dice::Dice;
use crate::faults::{Cut, Fault, Harm, Trigger, Victims};
use crate::run::Run;
use crate::setup::{Setup, options};
use crate::workload::Subject;
use crate::world::{Damage, Weather};
use protocol::{JobOptions, Key, Site};
use search::flaws::{Flaw, plant};
use search::synthetic::Synthetic;
use std::time::Duration;
use steiner::Assurance;

/// Every scene provokes its flaw in over one run in twenty.
const RUNS: u64 = 500;

fn is_caught(flaw: Flaw, promises: &[Promise], scene: fn(&mut Dice) -> Setup) {
    let play = |seed, flaw| {
        plant(None);
        let dice = &mut Dice::new(seed);
        let setup = scene(dice);
        plant(flaw);
        Run::new(setup, &mut Nobody, dice).play()
    };
    let breaks_one = |&seed: &u64| {
        assert_eq!(play(seed, None), Ok(()), "seed {seed}, without the flaw");
        play(seed, Some(flaw)).is_err_and(|(promise, _)| promises.contains(&promise))
    };
    (0..RUNS).find(breaks_one).expect("the flaw goes unnoticed");
}

#[test]
fn rule_2_a_large_tree_that_is_patched_wrongly() {
    is_caught(Flaw::PatchesDropAByte, &[Optimum, NeverWorse], |_| {
        let tree = Synthetic { tiles: 20, rounds: 9, flips: 9, solution_bytes: 999, ..Synthetic::new(1, 2) };
        calm(3, Subject::synthetic(tree, 1, 0)).with_large_jobs(true)
    });
}

/// One peer in each site, one job, and no faults.
fn calm(sites: Site, subject: Subject) -> Setup {
    Setup {
        memory: Vec::new(),
        physics: steady(sites, Duration::from_millis(200)),
        machines: (0..sites).map(|site| (site, 1)).collect(),
        subjects: vec![subject],
        intents: vec![Intent { options: options(0), ..Intent::default() }],
        clients: 4,
        rest: Duration::from_millis(500),
        faults: Vec::new(),
        calm_at: Duration::from_secs(40),
    }
}

fn fault(harm: Harm, machine: usize, from: u64, until: u64) -> Fault {
    let (trigger, lasts) = (Trigger::At(Duration::from_secs(from)), Duration::from_secs(until - from));
    Fault { trigger, victims: Victims::Machine(machine), harm, lasts }
}

fn cut(cut: Cut) -> Harm {
    Harm::Partition { cut, one_way: false, flapping: None }
}

/// The sites search one tree apart, branch differently, and meet before they have finished.
fn rival_splits(dice: &mut Dice) -> Setup {
    let mut draws = std::iter::repeat_with(|| Subject::tables(dice));
    let subject = draws.find(|subject| subject.nodes >= 100).expect("the draws never end");
    let mut setup = calm(3, subject);
    setup.physics.node_time = Duration::from_secs(1);
    setup.faults = vec![fault(cut(Cut::BetweenAllSites), 0, 5, 30)];
    setup
}

/// They are parted during presolve, so each makes a plan of its own.
fn rival_plans(dice: &mut Dice) -> Setup {
    let mut setup = rival_splits(dice);
    setup.subjects[0].slow_presolve(6, 6);
    setup.faults = vec![fault(cut(Cut::BetweenAllSites), 0, 4, 15 + dice.number() % 15)];
    setup
}

/// A job stops within a wide gap, and is resumed with none.
fn resumed_from_a_gap(dice: &mut Dice) -> Setup {
    let mut setup = calm(1, Subject::searched(Assurance::Plain, dice));
    setup.intents[0].options = JobOptions { gap_ppm: Some(300_000), ..options(0) };
    setup.intents.push(Intent { options: options(0), resumes: Some(0), ..Intent::default() });
    setup.subjects.push(setup.subjects[0].clone());
    setup
}

fn eager_deepening(dice: &mut Dice) -> Setup {
    let mut setup = calm(1, Subject::searched(Assurance::Plain, dice));
    setup.physics.timing.outlook_share = 0.5;
    setup
}

/// Two keepers of three acknowledge a cancel. One is then wiped, and meets only the third.
fn wiped_beside_one_that_lags(_: &mut Dice) -> Setup {
    let mut setup = calm(3, job(1 << 12, 0));
    setup.intents[0].cancel_at = Some(Duration::from_secs(7));
    setup.faults = vec![
        fault(cut(Cut::AroundVictims), 2, 6, 10),
        fault(cut(Cut::AroundVictims), 1, 10, 40),
        fault(Harm::Crash(Damage::Wiped), 0, 10, 10),
    ];
    setup
}

/// Helpers fetch a block of several chunks, some of which are lost or late.
fn blocks_in_bad_weather(dice: &mut Dice) -> Setup {
    let tree = Synthetic { tiles: 30, rounds: 3, plan_bytes: 300_000, ..Synthetic::new(1, dice.number()) };
    let weather = Weather {
        loss_percent: 5,
        duplicate_percent: 5,
        delay_percent: 20,
        delay: Duration::from_millis(300),
    };
    Setup { faults: vec![fault(Harm::Weather(weather), 0, 0, 30)], ..calm(3, Subject::synthetic(tree, 1, 0)) }
}

#[test]
fn rule_3_blocks_that_end_early() {
    is_caught(Flaw::BlocksEndEarly, &[Optimum, NoEarlyEnd], blocks_in_bad_weather);
}

#[test]
fn rule_3_codes_that_outlive_their_plan() {
    is_caught(Flaw::CodesOutlivePlan, &[NoSubtreeLost, Optimum], rival_plans);
}

#[test]
fn rule_3_reports_that_outlive_their_plan() {
    is_caught(Flaw::ReportsOutlivePlan, &[NoSubtreeLost, Optimum], rival_plans);
}

#[test]
fn rule_3_gossip_that_crosses_plans() {
    is_caught(Flaw::GossipCrossesPlans, &[NoSubtreeLost, Optimum], rival_plans);
}

#[test]
fn rule_1_codes_as_bare_bits() {
    is_caught(Flaw::BareBits, &[NoSubtreeLost], rival_splits);
}

#[test]
fn rule_2_codes_within_a_gap_stored_as_exact() {
    is_caught(Flaw::GapIsStoredAsExact, &[NoSubtreeLost, Optimum], resumed_from_a_gap);
}

#[test]
fn rule_5_a_gap_that_counts_as_a_proof() {
    is_caught(Flaw::GapProves, &[Optimum], resumed_from_a_gap);
}

#[test]
fn rule_2_deepening_that_finishes_its_leaf() {
    is_caught(Flaw::DeepeningFinishes, &[NoSubtreeLost, Optimum], eager_deepening);
}

#[test]
fn rule_7_voting_straight_after_a_boot() {
    is_caught(Flaw::VotesAtBoot, &[NeverWorse], wiped_beside_one_that_lags);
}

#[test]
fn rule_9_changing_keepers_without_a_quorum() {
    is_caught(Flaw::SealsWithoutQuorum, &[NeverWorse], wiped_beside_one_that_lags);
}

#[test]
fn a_submission_is_excused_by_a_copy_that_was_lost_meanwhile_and_by_no_other_damage() {
    let ((mut fleet, job), mut durability) = (with_job(1), Checks::default().durability);
    fleet.world.crash(2, Damage::Wiped);
    (0..2).for_each(|machine| durability.synced(machine, Key::File(job), &fleet.world));
    let mut moments = Vec::new();
    // The first spares the job, and the last finds nothing left of it.
    for damage in [Damage::None, Damage::Wiped, Damage::Wiped] {
        moments.push(fleet.world.now());
        fleet.wait(1.0);
        fleet.world.crash(0, damage);
        durability.damaged(0, &fleet.world);
        fleet.wait(1.0);
    }
    let passes = moments.into_iter().map(|sent| durability.submission(job, sent, &fleet.world).is_ok());
    assert_eq!(Vec::from_iter(passes), [true, true, false]);
}
