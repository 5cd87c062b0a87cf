//! Decides how much of a thread's work goes to heuristics.

use super::Part;
use super::explorer::Explorer;
use super::rounding::round;
use crate::bound::relaxation::{Hint, Relaxation};
use crate::settings::Technique;
use crate::tuning::{EXPLORING_SHARE, HEURISTIC_LEAST_EAGERNESS, HEURISTIC_PATIENCE, ROUNDING_SHARE};
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;
use search::{Context, Decision};
use std::hash::{DefaultHasher, Hash, Hasher};

pub struct HeuristicBudget<R: Relaxation> {
    random: Pcg64Mcg,
    explorer: Option<Box<Explorer<R>>>,
    /// The bound's work at the last visit.
    seen: u64,
    /// The work that each heuristic may still do.
    rounding_credit: f64,
    exploring_credit: f64,
    /// In a fleet most tasks lie deep, and a few explorers are enough.
    exploring_weight: f64,
    /// All that the heuristics have done.
    pub work: u64,
}

impl<R: Relaxation> Default for HeuristicBudget<R> {
    fn default() -> Self {
        Self {
            random: Pcg64Mcg::seed_from_u64(0),
            explorer: None,
            seen: 0,
            rounding_credit: 0.0,
            exploring_credit: 0.0,
            exploring_weight: 1.0,
            work: 0,
        }
    }
}

impl<R: Relaxation> HeuristicBudget<R> {
    pub fn jump(&mut self, code: &[Decision]) {
        let mut hasher = DefaultHasher::new();
        (self.random.random::<u64>(), code).hash(&mut hasher);
        self.random = Pcg64Mcg::seed_from_u64(hasher.finish());
        self.exploring_weight = 0.8f64.powf(code.len() as f64);
    }

    /// Runs what is due at a node.
    pub fn visit(&mut self, part: &Part, relaxation: &R, context: &mut dyn Context) {
        let eagerness = (1.0 + 2.0 * relaxation.work() as f64 / HEURISTIC_PATIENCE)
            .sqrt()
            .recip()
            .max(HEURISTIC_LEAST_EAGERNESS);
        let earned = relaxation.work().saturating_sub(self.seen) as f64 * eagerness;
        self.seen = relaxation.work();
        self.rounding_credit += ROUNDING_SHARE * earned;
        self.exploring_credit += EXPLORING_SHARE * self.exploring_weight * earned;
        if self.rounding_credit > 0.0 {
            let mut work = 0;
            let found = round(part, relaxation, &mut self.random, &mut work, context);
            self.explorer.iter_mut().zip(found).for_each(|(explorer, found)| explorer.elite.admit(found));
            self.rounding_credit -= work as f64;
            self.work += work;
        }
        // Starting costs as much as several nodes, which the shortest searches never earn.
        let start = if self.explorer.is_some() { 0 } else { 15 * relaxation.state().bytes() };
        if self.exploring_credit > start as f64 && part.settings.uses(Technique::Exploring) {
            let before = self.explorer.as_ref().map_or(0, |explorer| explorer.work());
            let explorer = self.explorer.get_or_insert_with(|| Box::new(Explorer::new(part, context)));
            explorer.explore(part, &mut self.random, context);
            let work = explorer.work().saturating_sub(before);
            self.exploring_credit -= work as f64;
            self.work += work;
        }
    }
}
