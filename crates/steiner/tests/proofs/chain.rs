//! Presolves that take up each other's drafts, in any order, still end in a certificate.

use super::{Memory, certifying, larger, proves, random_settings};
use gridwise_steiner::{Instance, Settings, Technique};
use local::{Options, Outcome};
use oracle::Case;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;
use search::{Archive, Context, Cost, Instance as _, Ledger, Presolved, Slice, Solution};
use std::sync::Arc;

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

/// The same with groups and prizes, whose toll may be too low to make leaves of all.
fn with_sites(mut case: Case, random: &mut Pcg64Mcg) -> Case {
    let (lines, root) = (case.edges.clone(), case.terminals[0]);
    let dearest = lines.iter().map(|line| line.2).max().unwrap();
    let toll = dearest * [5, 10_000].choose(random).unwrap();
    for site in (case.vertices as u32..).take(8) {
        let &(one, other, _) = lines.choose(random).unwrap();
        let second = if random.random() { (other, 0) } else { (root, random.random_range(0..3 * dearest)) };
        case.edges.extend([(site, one, toll), (site, second.0, toll + second.1)]);
        case.terminals.push(site);
        case.vertices += 1;
    }
    case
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
        let index = random.random_range(0..presolvers.len());
        if random.random_ratio(1, 20) {
            presolvers[index] = instance.presolver(random.random());
        }
        if let Some(draft) = drafts[drafts.len().saturating_sub(3)..].choose(random)
            && random.random_ratio(2, 3)
        {
            presolvers[index].follow(draft).unwrap();
        }
        match presolvers[index].run(1, fleet).unwrap() {
            Slice::Paused => {}
            Slice::Bookmark(_) => panic!("the blocks are too small for tiles"),
            Slice::Draft(draft) => drafts.push(draft),
            Slice::Done(Presolved::Plan(plan)) => return (plan, drafts.len()),
            Slice::Done(Presolved::Infeasible) => panic!("the blocks are connected"),
        }
    }
}

fn assert_proves(case: &Case, instance: Instance, plan: &[u8], fleet: &Fleet, seed: u64) {
    let plain = Arc::new(Instance::parse(case.stp().as_bytes(), Settings::default()).unwrap());
    let Ok(Outcome::Optimal { best, .. }) = local::solve(plain.clone(), &Options::default()) else {
        panic!("seed {seed} is not solved")
    };
    assert!(fleet.bound <= best.cost, "seed {seed}");

    let (plan, fragments) = (instance.open(plan).unwrap(), Memory::default());
    let mut ledgers: Vec<_> = plan.parts().iter().cloned().map(Ledger::new).collect();
    let archive = Archive::new(fragments.clone(), u64::MAX);
    let preamble = local::fill_gaps(&(Arc::new(instance) as _), &plan, &mut ledgers, &archive, 1, &|| true);
    let certificate = [preamble.unwrap().unwrap(), fragments.0.lock().unwrap().clone()].concat();
    assert_eq!(proves(case, Some(best.cost), &certificate, 1), Ok(true), "seed {seed}");
}

#[test]
fn sites_keep_their_roles_through_a_chain_of_drafts() {
    let mut all_drafts = 0;
    for seed in 0..100 {
        let (random, fleet) = (&mut Pcg64Mcg::seed_from_u64(seed), &mut Fleet::default());
        let case = with_sites(larger(4 * seed), random);
        let instance = Instance::parse(case.stp().as_bytes(), settings(seed)).unwrap().with_slice(1);
        let (plan, drafts) = race(&instance, fleet, random);
        all_drafts += drafts;
        assert_proves(&case, instance, &plan, fleet, seed);
    }
    assert!(all_drafts > 200, "{all_drafts}");
}

#[test]
fn a_chain_of_rival_drafts_ends_in_a_certificate() {
    let mut all_drafts = 0;
    for seed in 0..200 {
        let (case, fleet) = (blocks(seed), &mut Fleet::default());
        let instance = Instance::parse(case.stp().as_bytes(), settings(seed)).unwrap().with_slice(1);
        let (plan, drafts) = race(&instance, fleet, &mut Pcg64Mcg::seed_from_u64(seed));
        all_drafts += drafts;
        assert_proves(&case, instance, &plan, fleet, seed);
    }
    assert!(all_drafts > 1000, "{all_drafts}");
}
