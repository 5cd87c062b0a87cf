//! Presolves that take up each other's drafts, in any order, still end in a certificate.

use super::{Memory, certifying, larger, proves, random_settings};
use gridwise_steiner::{Instance, Settings, Technique};
use oracle::Case;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;
use search::local::{self, Options, Outcome};
use search::{
    Archive, Challenge, Context, Cost, Instance as _, Ledger, Presolved, Rival, Seat, Slice, Solution,
};
use std::sync::Arc;
use std::time::Duration;

/// Shares the best tree, and pauses after every step.
#[derive(Default)]
struct Fleet {
    best: Option<Arc<Solution>>,
    bound: Cost,
}

impl Context for Fleet {
    fn cutoff(&self) -> Cost {
        self.best.as_ref().map_or(Cost::MAX, |best| best.cost)
    }

    fn best(&self) -> Option<Arc<Solution>> {
        self.best.clone()
    }

    fn offer(&mut self, solution: Solution) {
        if solution.cost < self.cutoff() {
            self.best = Some(solution.into());
        }
    }

    fn raise_bound(&mut self, bound: Cost) {
        self.bound = self.bound.max(bound);
    }

    fn interrupted(&self) -> bool {
        false
    }

    fn wants_pause(&self) -> bool {
        true
    }
}

/// A few graphs in a row, each joined to the next by one edge between terminals.
fn blocks(seed: u64) -> Case {
    let mut whole = larger(4 * seed);
    for block in (1..=seed % 4).map(|index| larger(4 * (seed + 1000 * index) + index % 3)) {
        let first = whole.vertices as u32;
        whole.edges.push((whole.terminals[0], first + block.terminals[0], 1));
        whole.edges.extend(block.edges.iter().map(|&(a, b, cost)| (first + a, first + b, cost)));
        whole.terminals.extend(block.terminals.iter().map(|terminal| first + terminal));
        whole.vertices += block.vertices;
    }
    whole
}

/// Searched as one, the blocks would take hours.
fn settings(seed: u64) -> Settings {
    let is_needed =
        |technique| matches!(technique, Technique::Presolve | Technique::Split | Technique::CutLp);
    let is_off = |&technique: &Technique| !is_needed(technique) && !random_settings(seed).uses(technique);
    certifying(Technique::ALL.iter().copied().filter(is_off))
}

/// Returns the first plan that is done, and how many drafts came before it.
fn race(instance: &Instance, fleet: &mut Fleet, random: &mut Pcg64Mcg) -> (Vec<u8>, usize) {
    let mut presolvers: Vec<_> = (0..4).map(|_| instance.presolver(random.random())).collect();
    let mut drafts: Vec<Vec<u8>> = Vec::new();
    loop {
        let seat = random.random_range(0..presolvers.len());
        if random.random_ratio(1, 20) {
            presolvers[seat] = instance.presolver(random.random());
        }
        if let Some(draft) = drafts[drafts.len().saturating_sub(3)..].choose(random)
            && random.random_ratio(2, 3)
        {
            presolvers[seat].follow(draft).unwrap();
        }
        match presolvers[seat].run(Seat(seat as u32), 1, fleet).unwrap() {
            Slice::Paused => {}
            Slice::Round(_) => panic!("the blocks are too small for tiles"),
            Slice::Draft(draft) => drafts.push(draft),
            Slice::Done(Presolved::Plan(plan)) => return (plan, drafts.len()),
            Slice::Done(Presolved::Infeasible) => panic!("the blocks are connected"),
        }
    }
}

fn assert_proves(case: &Case, instance: &Instance, plan: &[u8], fleet: &Fleet, seed: u64) {
    let plain = Instance::parse(case.stp().as_bytes(), Settings::default()).unwrap();
    let Ok(Outcome::Optimal { best, .. }) = local::solve(&plain, &Options::default(), |_| true) else {
        panic!("seed {seed} is not solved")
    };
    assert!(fleet.bound <= best.cost, "seed {seed}");

    let (plan, fragments) = (instance.open(plan).unwrap(), Memory::default());
    let ledgers = plan.parts().iter().cloned().map(Ledger::new).collect();
    let preamble = local::fill_gaps(instance, &*plan, ledgers, &Archive::new(fragments.clone(), u64::MAX), 1);
    let certificate = [preamble.unwrap().unwrap(), fragments.0.lock().unwrap().clone()].concat();
    assert_eq!(proves(case, Some(best.cost), &certificate, 1), Ok(true), "seed {seed}");
}

/// Challenges a search that looks endless. Returns the plan that wins, if any does.
fn challenge(instance: &Instance, plan: &[u8], fleet: &mut Fleet) -> Option<Vec<u8>> {
    let mut challenger = instance.challenger(plan, 0)?;
    let rival = Rival { effort: Duration::from_secs(1), nodes: 1 << 20, share_done: 0.0 };
    loop {
        match challenger.run(rival, fleet).unwrap() {
            Challenge::Paused => {}
            Challenge::Idle => return None,
            Challenge::Won(plan) => return Some(plan),
        }
    }
}

/// A draft is a plan too, and one that leaves a challenger much to win.
#[test]
fn a_challengers_plan_ends_in_a_certificate() {
    let mut wins = 0;
    for seed in 0..100 {
        let (case, fleet) = (blocks(seed), &mut Fleet::default());
        let instance = Instance::parse(case.stp().as_bytes(), settings(seed)).unwrap().with_slice(1);
        let mut presolver = instance.presolver(seed);
        let mut plan = loop {
            if let Slice::Draft(plan) | Slice::Done(Presolved::Plan(plan)) =
                presolver.run(Seat::FIRST, 1, fleet).unwrap()
            {
                break plan;
            }
        };
        while !instance.open(&plan).unwrap().parts().is_empty()
            && let Some(winner) = challenge(&instance, &plan, fleet)
        {
            (plan, wins) = (winner, wins + 1);
        }
        assert_proves(&case, &instance, &plan, fleet, seed);
    }
    assert!(wins > 40, "{wins}");
}

#[test]
fn a_chain_of_rival_drafts_ends_in_a_certificate() {
    let mut all_drafts = 0;
    for seed in 0..200 {
        let (case, fleet) = (blocks(seed), &mut Fleet::default());
        let instance = Instance::parse(case.stp().as_bytes(), settings(seed)).unwrap().with_slice(1);
        let (plan, drafts) = race(&instance, fleet, &mut Pcg64Mcg::seed_from_u64(seed));
        all_drafts += drafts;
        assert_proves(&case, &instance, &plan, fleet, seed);
    }
    assert!(all_drafts > 1000, "{all_drafts}");
}
