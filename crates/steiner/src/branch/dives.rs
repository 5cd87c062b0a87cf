//! Seeks better trees all over a long search, by random dives from its root.
//!
//! A depth-first search rounds only where it is, and may come to the optimum's subtree last. Until then its cutoff is too
//! high, and each 0.1% of that doubles its nodes (journal/older-suites.md).

use super::relaxed::{Relaxed, Warming};
use super::rounding::round;
use crate::bound::relaxation::{Hint, Relaxation};
use crate::part::Part;
use crate::tuning::{RANDOM_DIVE_DOUBTS, RANDOM_DIVE_MOST_STEPS};
use rand::Rng;
use rand_pcg::Pcg64Mcg;
use search::{Context, Decision};

pub struct Dives<R: Relaxation> {
    relaxed: Relaxed<R>,
    root: R::State,
    rounding_work: u64,
}

impl<R: Relaxation> Dives<R> {
    pub fn new(part: &Part, context: &dyn Context) -> Self {
        let (mut relaxed, mut root) = (Relaxed::<R>::new(part), R::State::default());
        relaxed.enter(part);
        relaxed.warm_up(part, &mut Warming::default(), context.cutoff(), |_, _| !context.interrupted());
        root.copy_from(relaxed.relaxation.state());
        Self { relaxed, root, rounding_work: 0 }
    }

    /// In the units of [`Relaxation::work`].
    pub fn work(&self) -> u64 {
        self.relaxed.relaxation.work() + self.rounding_work
    }

    /// Takes one likely vertex after another until the relaxation is whole or too dear, and rounds it.
    pub fn dive(&mut self, part: &Part, random: &mut Pcg64Mcg, context: &mut dyn Context) {
        let relaxed = &mut self.relaxed;
        relaxed.node.undo(0);
        relaxed.relaxation.restore(&self.root);
        relaxed.enter(part);
        for _ in 0..RANDOM_DIVE_MOST_STEPS {
            let estimate = relaxed.hot_round().estimate;
            let best = relaxed.best_vertex(|share, _| {
                if RANDOM_DIVE_DOUBTS.contains(&share) { share * random.random_range(1.0..2.0) } else { 0.0 }
            });
            let goes_on = estimate < context.cutoff() as f64 && !context.interrupted();
            let Some((_, vertex)) = best.filter(|best| goes_on && best.0 > 0.0) else { break };
            relaxed.node.decide(Decision::new(vertex, true));
            relaxed.enter(part);
        }
        round(part, &relaxed.relaxation, random, &mut self.rounding_work, context);
    }
}
