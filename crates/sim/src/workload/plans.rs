//! Synthetic trees with other plans than their own.

use search::synthetic::{Parts, Synthetic};
use search::{Cost, Failure, Instance, Plan, Presolved, Presolver};
use std::sync::Arc;

/// A presolve's plan is its seed, so that those of two presolves are rivals.
pub(super) struct Seeded(pub Synthetic);

impl Instance for Seeded {
    fn cost_of(&self, solution: &[u8]) -> Option<Cost> {
        Instance::cost_of(&self.0, solution)
    }

    fn presolver(&self, seed: u64) -> Box<dyn Presolver> {
        Box::new(Presolved::Plan(seed.to_le_bytes().into()))
    }

    fn open(&self, _: &[u8]) -> Result<Arc<dyn Plan>, Failure> {
        Ok(Arc::new(Parts(vec![Arc::new(self.0)])))
    }
}

/// A tree that presolve shrinks to nothing.
#[derive(Clone, Copy)]
pub(super) struct SolvedByPresolve(pub Synthetic);

impl Instance for SolvedByPresolve {
    fn cost_of(&self, solution: &[u8]) -> Option<Cost> {
        Instance::cost_of(&self.0, solution)
    }

    fn presolver(&self, seed: u64) -> Box<dyn Presolver> {
        self.0.presolver(seed)
    }

    fn open(&self, _: &[u8]) -> Result<Arc<dyn Plan>, Failure> {
        Ok(Arc::new(*self))
    }
}

impl Plan for SolvedByPresolve {
    fn parts(&self) -> &[Arc<dyn search::Problem>] {
        &[]
    }

    fn fixed_cost(&self) -> Cost {
        Synthetic::OPTIMUM
    }

    fn assemble(&self, _: &[&[u8]]) -> Vec<u8> {
        self.0.subtree(&[]).and_then(|all| self.0.find(all, Cost::MAX)).expect("it has an optimum").bytes
    }
}
