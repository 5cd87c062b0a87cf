//! What passes between machines: plans, receipts, and the gaps of a proof.

use crate::{Memory, PROGRAMS, certifying, proves, random_settings};
use gridwise_steiner::{Assurance, Instance, Technique};
use local::Options;
use oracle::Case;
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;
use search::{
    Archive, Context, Cost, Gaps, Instance as _, Ledger, Plan, Presolved, Solution, Step, Unheeded, Walk,
};
use std::sync::Arc;

struct Holder(Ledger);

impl Context for Holder {
    fn cutoff(&self) -> Cost {
        self.0.best().cost
    }

    fn best(&self) -> Option<Arc<Solution>> {
        Some(self.0.best().clone())
    }

    fn offer(&mut self, solution: Solution) {
        self.0.offer(&Arc::new(solution));
    }

    fn raise_bound(&mut self, _: Cost) {}

    fn interrupted(&self) -> bool {
        false
    }
}

fn plan_of(instance: &Instance) -> Option<Vec<u8>> {
    match instance.presolve(1, 0, &mut Unheeded(|| false)).unwrap() {
        Presolved::Plan(bytes) => Some(bytes),
        Presolved::Infeasible => None,
    }
}

/// Hands over a fragment after every node that closes.
fn search(
    plan: &dyn Plan,
    mut keep: impl FnMut(usize, search::Fragment),
) -> Result<Vec<Ledger>, search::Failure> {
    let search_part = |(part, problem): (usize, &Arc<dyn search::Problem>)| {
        let (mut walk, mut cursor) = (Walk::new(Vec::new()), problem.clone().cursor());
        let (mut holder, mut step) = (Holder(Ledger::new(problem.clone())), Step::Expanded);
        while step == Step::Expanded {
            step = walk.step(&mut *cursor, &mut holder)?;
            cursor.take_fragment(true).into_iter().for_each(|fragment| keep(part, fragment));
        }
        holder.0.merge(&walk.progress(), holder.cutoff()).unwrap();
        Ok(holder.0)
    };
    plan.parts().iter().enumerate().map(search_part).collect()
}

/// The cost that a peer with this plan would call optimal.
fn verdict(instance: &Instance, plan: &[u8]) -> Option<Cost> {
    let plan = instance.open(plan).ok()?;
    let ledgers = search(&*plan, |_, _| {}).ok()?;
    assert!(ledgers.iter().all(|ledger| ledger.trie().is_finished()));
    search::assemble(instance, &*plan, &ledgers).ok().map(|best| best.cost)
}

#[test]
fn no_damage_to_a_plan_gives_a_wrong_optimum_though_it_does_without_the_checker() {
    let wrong_optima = |assurance| {
        let mut wrong = 0;
        for seed in 0..150 {
            let (case, mut random) = (Case::any(seed), Pcg64Mcg::seed_from_u64(seed));
            let settings = random_settings(seed).with_assurance(assurance);
            let instance = Instance::parse(case.stp().as_bytes(), settings).unwrap();
            let Some(plan) = plan_of(&instance) else { continue };
            let optimum = verdict(&instance, &plan).expect("the plan is sound");
            for _ in 0..100 {
                let (mut damaged, place) = (plan.clone(), random.random_range(0..plan.len()));
                damaged[place] =
                    damaged[place].wrapping_add([1, 2, 255, random.random()][random.random_range(0..4)]);
                wrong += usize::from(verdict(&instance, &damaged).is_some_and(|cost| cost != optimum));
            }
        }
        wrong
    };
    assert!(wrong_optima(Assurance::Plain) > 0);
    assert_eq!(wrong_optima(Assurance::Verify), 0);
}

#[test]
fn a_plan_is_refused_for_a_file_that_differs_in_one_cost() {
    for seed in 0..200 {
        let mut case = Case::tied(seed);
        let parse = |case: &Case| Instance::parse(case.stp().as_bytes(), random_settings(seed)).unwrap();
        let plan = plan_of(&parse(&case)).unwrap();
        let (from, to, _) = *case.edges.iter().find(|edge| edge.0 != edge.1 && edge.2 > 0).unwrap();
        case.edges.push((from, to, 0));
        assert!(parse(&case).open(&plan).is_err(), "seed {seed}");
    }
}

#[test]
fn searching_the_gaps_completes_a_proof_and_repeats_nothing_that_is_covered() {
    let (mut gaps_searched, weak) =
        (0, [Technique::Presolve, Technique::CutLp, Technique::FlowBound, Technique::StarBound]);
    for seed in 0..300 {
        let (case, mut random) = (Case::tied(seed), Pcg64Mcg::seed_from_u64(seed));
        let settings = certifying(weak.into_iter().chain([Technique::CoverBound]).chain(PROGRAMS));
        let instance = Arc::new(Instance::parse(case.stp().as_bytes(), settings).unwrap());
        let (bytes, fragments) = (plan_of(&instance).unwrap(), Memory::default());
        let archive = Archive::new(fragments.clone(), u64::MAX);
        let lose_some = |part, fragment| _ = random.random_bool(0.6) && archive.keep(part, &fragment);
        let ledgers = search(&*instance.open(&bytes).unwrap(), lose_some).unwrap();
        gaps_searched += usize::from(archive.covered(0).frontier(&[]).len() > 1);

        let gaps = Gaps::of(&bytes, &archive, &ledgers).in_place_of(instance);
        let options = Options { threads: 1 + seed as usize % 3, ..Options::default() };
        let before = archive.covered(0);
        search(&*gaps.open(&bytes).unwrap(), |part, fragment| {
            assert!(part > 0 || before.clone().merge(&fragment.finished), "seed {seed}");
        })
        .unwrap();
        let preamble = local::certify(gaps, &options, &archive).unwrap().1.unwrap();
        let certificate = [preamble, fragments.0.lock().unwrap().clone()].concat();
        assert_eq!(proves(&case, case.optimum(), &certificate, 1), Ok(true), "seed {seed}");
    }
    assert!(gaps_searched > 10, "{gaps_searched}");
}
