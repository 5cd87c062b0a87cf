//! The tree as an instance, with a presolve that only takes time.

use super::tiles::Tiled;
use super::{Parts, Synthetic};
use crate::{Cost, Failure, Instance, Plan, Presolved, Presolver};
use std::sync::Arc;

impl Instance for Synthetic {
    fn cost_of(&self, solution: &[u8]) -> Option<Cost> {
        self.price(solution)
    }

    fn presolver(&self, seed: u64) -> Box<dyn Presolver> {
        if self.tiles > 0 {
            Box::new(Tiled::new(*self, seed))
        } else {
            Box::new(Presolved::Plan(self.plan()))
        }
    }

    fn runner(&self) -> crate::tasks::Runner {
        Self::run_task
    }

    fn open(&self, _plan: &[u8]) -> Result<Arc<dyn Plan>, Failure> {
        Ok(Arc::new(Parts(vec![Arc::new(*self)])))
    }
}
