//! A synthetic tree that a challenger can replace by a smaller one, after a known number of steps.

use search::synthetic::{Parts, Synthetic};
use search::{Challenge, Challenger, Context, Cost, Failure, Instance, Plan, Presolved, Presolver, Rival};
use std::sync::Arc;

/// The first plan is empty. A challenger's is its seed, so that those of two challengers are rivals.
pub(super) struct Shrinking {
    pub trees: [Synthetic; 2],
    pub steps: u32,
}

struct Countdown {
    steps_left: u32,
    seed: u64,
}

impl Instance for Shrinking {
    fn cost_of(&self, solution: &[u8]) -> Option<Cost> {
        self.trees.iter().find_map(|tree| Instance::cost_of(tree, solution))
    }

    fn presolver(&self, _: u64) -> Box<dyn Presolver> {
        Box::new(Presolved::Plan(Vec::new()))
    }

    fn challenger(&self, plan: &[u8], seed: u64) -> Option<Box<dyn Challenger>> {
        plan.is_empty().then(|| Box::new(Countdown { steps_left: self.steps, seed }) as _)
    }

    fn open(&self, plan: &[u8]) -> Result<Arc<dyn Plan>, Failure> {
        Ok(Arc::new(Parts(vec![Arc::new(self.trees[usize::from(!plan.is_empty())])])))
    }
}

impl Challenger for Countdown {
    fn run(&mut self, _: Rival, _: &mut dyn Context) -> Result<Challenge, Failure> {
        self.steps_left = self.steps_left.saturating_sub(1);
        Ok(if self.steps_left > 0 {
            Challenge::Paused
        } else {
            Challenge::Won(self.seed.to_le_bytes().into())
        })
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
        Synthetic::OPTIMUM.to_le_bytes().into()
    }
}
