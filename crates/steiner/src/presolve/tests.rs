//! Presolves that die at every draft.

use crate::lp::mesh;
use crate::{Assurance, Instance, Settings, Technique};
use search::{Context, Cost, Instance as _, Presolved, Presolver as _, Slice, Solution};
use std::sync::Arc;

#[derive(Default)]
struct Fleet {
    best: Option<Arc<Solution>>,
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

    fn raise_bound(&mut self, _: Cost) {}

    fn interrupted(&self) -> bool {
        false
    }
}

/// The optimum, and the drafts and the work before it, unless the drafts are too many.
fn presolve(instance: &Instance, dies: impl Fn(u64) -> bool, most_drafts: u64) -> Option<(Cost, u64, u64)> {
    presolve_on(1, instance, dies, most_drafts)
}

fn presolve_on(
    threads: usize,
    instance: &Instance,
    dies: impl Fn(u64) -> bool,
    most_drafts: u64,
) -> Option<(Cost, u64, u64)> {
    let begin = |seed| super::Presolver::new(instance.source(), seed);
    let (mut presolver, fleet, mut work) = (begin(0), &mut Fleet::default(), 0);
    (0..most_drafts).find_map(|drafts| match presolver.run(threads, fleet).unwrap() {
        Slice::Draft(draft) => {
            if dies(drafts) {
                work += std::mem::replace(&mut presolver, begin(drafts)).work;
            }
            presolver.follow(&draft).unwrap();
            None
        }
        Slice::Done(Presolved::Plan(plan)) => {
            let plan = instance.open(&plan).unwrap();
            assert!(plan.parts().is_empty(), "the root closes");
            Some((plan.fixed_cost(), drafts, work + presolver.work))
        }
        _ => panic!("nothing else was asked for"),
    })
}

/// Only its LP and its endgame can prove it.
fn map(seed: u64, sweeps: bool, assurance: Assurance) -> Instance {
    use Technique::*;
    let is_off = |technique: &Technique| match technique {
        Presolve | CutLp | FeedRows | Leaves | ZeroHalf | Cases | LpSupport | Heuristics => false,
        Sweeps => !sweeps,
        _ => true,
    };
    let settings = Settings::default().without(Technique::ALL.iter().copied().filter(is_off));
    let file = mesh(52, 150, seed).0.stp();

    Instance::parse(file.as_bytes(), settings.with_assurance(assurance)).unwrap()
}

fn assert_ends_though_it_dies(sweeps: bool) {
    for (seed, assurance) in
        (0..).zip([Assurance::Verify, Assurance::Certify, Assurance::Plain, Assurance::Verify])
    {
        let instance = map(seed, sweeps, assurance).with_slice(1);
        let (optimum, drafts, _) = presolve(&instance, |_| false, 1000).unwrap();
        // A life's first turn is its shortest, so a round takes several.
        let mortal = presolve(&instance, |_| true, drafts + 150);
        assert_eq!(mortal.map(|end| end.0), Some(optimum), "seed {seed}");
    }
}

#[test]
fn a_swept_root_ends_though_its_presolve_dies_after_every_turn() {
    assert_ends_though_it_dies(true);
}

#[test]
fn a_stepped_root_ends_though_its_presolve_dies_after_every_turn() {
    assert_ends_though_it_dies(false);
}

#[test]
fn roots_that_are_saved_beside_their_search_lead_to_the_same_optimum() {
    for (seed, assurance) in [(0, Assurance::Verify), (1, Assurance::Certify)] {
        let instance = map(seed, seed == 0, assurance).with_slice(1);
        let mortal =
            presolve_on(crate::tuning::SAVING_BESIDE_THREADS, &instance, |drafts| drafts % 3 == 2, 1000);
        assert_eq!(mortal.unwrap().0, presolve(&instance, |_| false, 1000).unwrap().0);
    }
}

#[test]
fn a_root_that_is_taken_over_is_saved_after_its_first_turn() {
    let (instance, fleet) = (|| map(0, false, Assurance::Verify), &mut Fleet::default());
    let mut first = super::Presolver::new(instance().with_slice(1).source(), 0);
    let mut next_draft = || {
        let Ok(Slice::Draft(draft)) = first.run(1, fleet) else { panic!("it has ended") };
        first.follow(&draft).unwrap();
        (first.root_bytes > 0).then_some(draft)
    };
    let with_a_root = (0..1000).find_map(|_| next_draft()).unwrap();
    let mut second = super::Presolver::new(instance().source(), 1);
    second.follow(&with_a_root).unwrap();
    assert!(matches!(second.run(1, fleet), Ok(Slice::Draft(_))), "it saves nothing");
    assert!(second.work < crate::tuning::SLICE_WORK, "only after {}", second.work);
}

/// Promise 5. Work that is only done again brings the end no nearer, so this counts all the work until the end.
#[test]
fn a_root_that_is_taken_over_halfway_keeps_nine_tenths_of_its_pace() {
    let (mut undisturbed, mut taken_over) = (0, 0);
    for seed in 0..10 {
        let instance = map(seed, seed % 2 == 0, Assurance::Verify).with_slice(10_000_000);
        let (_, all, work) = presolve(&instance, |_| false, 1000).unwrap();
        let (_, drafts, with_a_death) = presolve(&instance, |drafts| drafts == all / 2, 1000).unwrap();
        assert!(drafts > all / 2, "seed {seed} had no death");
        (undisturbed, taken_over) = (undisturbed + work, taken_over + with_a_death);
    }
    assert!(9 * taken_over <= 10 * undisturbed, "{taken_over} for {undisturbed}");
}
