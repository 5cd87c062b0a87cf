//! Plans that have travelled without the proof of their presolve.

use crate::{Memory, PROGRAMS, certifying, larger};
use gridwise_steiner::Instance;
use local::{Options, Outcome};
use search::{Archive, Cheapest, Cost, Failure, Instance as _, Plan, Presolved, Presolver};
use std::sync::{Arc, Mutex};

/// Its first presolve gives that plan, as a saved run would.
struct Restored(Instance, Mutex<Option<Vec<u8>>>);

impl search::Instance for Restored {
    fn cost_of(&self, solution: &[u8]) -> Option<Cost> {
        self.0.cost_of(solution)
    }

    fn presolver(&self, seed: u64) -> Box<dyn Presolver> {
        let saved = self.1.lock().unwrap().take();
        saved.map_or_else(|| self.0.presolver(seed), |plan| Box::new(Presolved::Plan(plan)))
    }

    fn open(&self, plan: &[u8]) -> Result<Arc<dyn Plan>, Failure> {
        self.0.open(plan)
    }
}

#[test]
fn such_a_plan_is_verified_and_its_certificate_is_made_afresh() {
    for seed in 0..8 {
        let file = larger(seed).stp();
        let instance = Instance::parse(file.as_bytes(), certifying(PROGRAMS)).unwrap();
        let Ok(Presolved::Plan(whole)) = instance.presolve(1, seed, &mut Cheapest::default()) else {
            panic!()
        };
        let sent = instance.without_proof(&whole).unwrap();
        assert!(sent.len() < whole.len() && !instance.open(&whole).unwrap().lacks_proof());
        assert!(instance.open(&sent).unwrap().preamble(&[], &[]).is_err());

        let fragments = Memory::default();
        let archive = Archive::new(fragments.clone(), u64::MAX);
        let restored = Arc::new(Restored(instance, Some(sent).into()));
        let (outcome, preamble) = local::certify(restored, &Options::default(), &archive).unwrap();
        let Outcome::Optimal { best, .. } = outcome else { panic!("seed {seed}") };
        let certificate =
            [&preamble.unwrap(), &fragments.0.lock().unwrap()[archive.start() as usize..]].concat();
        let proved =
            proof::check(&proof::Instance::parse(file.as_bytes()).unwrap(), &mut &certificate[..], 1);
        assert_eq!(proved, Ok(proof::Proved::Optimum(best.cost)));
    }
}
