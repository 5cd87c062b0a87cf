//! Presolves that die at every draft.

use crate::lp::mesh;
use crate::{Assurance, Instance, Settings, Technique};
use search::{Context, Cost, Instance as _, Presolved, Slice, Solution};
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

/// The optimum and the number of drafts before it, unless those are too many.
fn presolve(instance: &Instance, dies: bool, most_drafts: u64) -> Option<(Cost, u64)> {
    let (mut presolver, fleet) = (instance.presolver(0), &mut Fleet::default());
    (0..most_drafts).find_map(|drafts| match presolver.run(1, fleet).unwrap() {
        Slice::Draft(draft) => {
            if dies {
                presolver = instance.presolver(drafts);
            }
            presolver.follow(&draft).unwrap();
            None
        }
        Slice::Done(Presolved::Plan(plan)) => {
            let plan = instance.open(&plan).unwrap();
            assert!(plan.parts().is_empty(), "the root closes");
            Some((plan.fixed_cost(), drafts))
        }
        _ => panic!("nothing else was asked for"),
    })
}

fn assert_ends_though_it_dies(sweeps: bool) {
    use Technique::*;
    let is_off = |technique: &Technique| match technique {
        Presolve | CutLp | FeedRows | Leaves | ZeroHalf | Cases | LpSupport | Heuristics => false,
        Sweeps => !sweeps,
        _ => true,
    };
    for (seed, assurance) in
        (0..).zip([Assurance::Verify, Assurance::Certify, Assurance::Plain, Assurance::Verify])
    {
        let settings = Settings::default().without(Technique::ALL.iter().copied().filter(is_off));
        let file = mesh(52, 150, seed).0.stp();
        let instance =
            Instance::parse(file.as_bytes(), settings.with_assurance(assurance)).unwrap().with_slice(1);
        let (optimum, drafts) = presolve(&instance, false, 1000).unwrap();
        // A life's first turn is its shortest, so a round takes several.
        let mortal = presolve(&instance, true, drafts + 150);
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
