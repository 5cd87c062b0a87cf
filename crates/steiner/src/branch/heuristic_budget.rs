//! Decides how much of a thread's work goes to heuristics.

use super::rounding::round;
use crate::bound::relaxation::Relaxation;
use crate::part::Part;
use crate::tuning::{HEURISTIC_LEAST_EAGERNESS, HEURISTIC_PATIENCE, ROUNDING_SHARE};
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;
use search::{Context, Decision};
use std::hash::{DefaultHasher, Hash, Hasher};

pub struct HeuristicBudget {
    random: Pcg64Mcg,
    /// The bound's work at the last visit.
    seen: u64,
    /// The work that each heuristic may still do.
    rounding_credit: f64,
    /// All that the heuristics have done.
    pub work: u64,
}

impl Default for HeuristicBudget {
    fn default() -> Self {
        Self { random: Pcg64Mcg::seed_from_u64(0), seen: 0, rounding_credit: 0.0, work: 0 }
    }
}

impl HeuristicBudget {
    pub fn jump(&mut self, code: &[Decision]) {
        let mut hasher = DefaultHasher::new();
        (self.random.random::<u64>(), code).hash(&mut hasher);
        self.random = Pcg64Mcg::seed_from_u64(hasher.finish());
    }

    /// Runs what is due at a node.
    pub fn visit(&mut self, part: &Part, relaxation: &impl Relaxation, context: &mut dyn Context) {
        let eagerness = (1.0 + 2.0 * relaxation.work() as f64 / HEURISTIC_PATIENCE)
            .sqrt()
            .recip()
            .max(HEURISTIC_LEAST_EAGERNESS);
        let earned = relaxation.work().saturating_sub(self.seen) as f64 * eagerness;
        self.seen = relaxation.work();
        self.rounding_credit += ROUNDING_SHARE * earned;
        if self.rounding_credit > 0.0 {
            let mut work = 0;
            round(part, relaxation, &mut self.random, &mut work, context);
            self.rounding_credit -= work as f64;
            self.work += work;
        }
    }
}
