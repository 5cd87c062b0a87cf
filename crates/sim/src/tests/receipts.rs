//! Verified jobs among random faults, with a bug in the engine that loses subtrees. Without receipts it breaks a promise.

use crate::checks::Promise;
use crate::dice::Dice;
use crate::run::{Onlooker, Run};
use crate::setup::Setup;
use crate::workload::Subject;
use crate::world::{AMPLE_MEMORY, Sighting, World};
use protocol::{Note, Time};
use search::flaws::{Flaw, plant};
use std::collections::BTreeMap;
use steiner::Assurance;

const SEEDS: u64 = 150;

/// The bug is on every peer, and goes with the other faults. Every job must then reach its proof, unless it has been
/// set aside for that bug, with no peer left to try (rule 11).
struct Planter {
    flaw: Option<Flaw>,
    until: Time,
    /// By job and machine.
    refusals: BTreeMap<Option<String>, BTreeMap<usize, u64>>,
    is_set_aside: bool,
}

/// Rule 11, by what the machines did and not by what they believe of each other.
fn is_nobody_left(refusals: &BTreeMap<usize, u64>, world: &World) -> bool {
    let with = |tries| refusals.values().filter(|&&times| times >= tries).count();
    let able = world.machines.iter().filter(|machine| machine.memory == AMPLE_MEMORY).count();
    with(1) >= 8 || with(2) >= able || 2 * with(8) > able
}

impl Onlooker for Planter {
    fn see(&mut self, machine: usize, sighting: &Sighting, world: &World) {
        plant(self.flaw.filter(|_| world.now() < self.until));
        if let Sighting::Noted(Note::Trouble { job, message }) = sighting
            && message.contains("without the checker's receipt")
        {
            let refusals = self.refusals.entry(job.clone()).or_default();
            if message.starts_with("set aside") {
                self.is_set_aside |= is_nobody_left(refusals, world);
            } else {
                *refusals.entry(machine).or_default() += 1;
            }
        }
    }
}

/// Whether the run was cut short by a job that was set aside, or else the promise that was broken.
type Outcome = Result<bool, (Promise, String)>;

/// Also says how often a ledger refused a node.
fn play(seed: u64, flaw: Option<Flaw>, assurance: Assurance) -> (Outcome, u64) {
    play_with(seed, flaw, |dice| Subject::searched(assurance, dice))
}

fn play_with(seed: u64, flaw: Option<Flaw>, draw: impl Fn(&mut Dice) -> Subject) -> (Outcome, u64) {
    plant(None);
    let mut dice = Dice::new(seed);
    let setup = Setup::random(&mut dice).with_subjects(|| draw(&mut dice));
    let mut planter = Planter { flaw, until: setup.calm_at, refusals: BTreeMap::new(), is_set_aside: false };
    let played = Run::new(setup, &mut planter, &mut dice).play();
    let is_excused =
        |(_, how): &(Promise, String)| planter.is_set_aside && how.ends_with("is Failed for no reason");
    let excuse = |breach| if is_excused(&breach) { Ok(true) } else { Err(breach) };
    (played.map(|()| false).or_else(excuse), planter.refusals.values().flat_map(BTreeMap::values).sum())
}

fn seeds() -> std::ops::Range<u64> {
    0..std::env::var("GRIDWISE_TEST_RUNS").map_or(SEEDS, |runs| runs.parse().unwrap())
}

fn costs_only_time(flaw: Flaw) {
    let breaks = |seed| play(seed, Some(flaw), Assurance::Plain).0.is_err();
    assert!((0..2000).any(breaks), "the flaw does no harm");
    let (mut caught, mut set_aside) = (0, 0);
    for seed in seeds() {
        let (played, refusals) = play(seed, Some(flaw), Assurance::Verify);
        set_aside += u64::from(played.unwrap_or_else(|breach| panic!("seed {seed}: {breach:?}")));
        caught += u64::from(refusals > 0);
    }
    println!("{flaw:?} was caught in {caught} runs");
    // A fleet that gave up at the first refusal would pass too.
    assert!(caught > 2 * set_aside, "{set_aside} of those were set aside");
}

#[test]
fn no_fault_makes_a_ledger_refuse_honest_work() {
    for seed in seeds() {
        assert_eq!(play(seed, None, Assurance::Verify), (Ok(false), 0), "seed {seed}");
    }
}

#[test]
fn a_fleet_searches_the_gaps_of_a_proof_and_what_a_fragment_falsely_claims() {
    for seed in seeds() {
        assert_eq!(play_with(seed, None, Subject::gaps), (Ok(false), 0), "seed {seed}");
    }
}

#[test]
fn a_walk_that_claims_what_it_gave_away() {
    costs_only_time(Flaw::GiftsFinish);
}

#[test]
fn a_cursor_that_searches_less_than_its_task() {
    costs_only_time(Flaw::LeakyCursor);
}

#[test]
fn a_leaky_cursors_bounds_are_not_taken_for_those_of_its_task() {
    assert_eq!(play(237, Some(Flaw::LeakyCursor), Assurance::Verify).0.err(), None);
}

#[test]
fn a_merge_that_collapses_half_a_node() {
    costs_only_time(Flaw::HalfFinishes);
}

#[test]
fn a_merge_of_codes_without_their_solution() {
    costs_only_time(Flaw::CodesOutliveBound);
}
