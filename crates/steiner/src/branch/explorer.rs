//! Dives from the root's relaxation, wherever the search happens to be.
//!
//! Depth-first search can spend most of its time under one bad early choice, and then a cutoff that is a
//! tenth of a percent too high doubles the tree.

use super::Part;
use super::elite::{Elite, Member};
use super::relaxed::{Relaxed, Warming};
use super::rounding::round;
use crate::bound::relaxation::{Hint, Relaxation};
use crate::tuning::DIVES_PER_ROUND;
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;
use search::{Context, Decision};

pub struct Explorer<R: Relaxation> {
    relaxed: Relaxed<R>,
    at_root: R::State,
    pub elite: Elite,
    /// Besides the relaxation's.
    work: u64,
}

impl<R: Relaxation> Explorer<R> {
    pub fn new(part: &Part, context: &dyn Context) -> Self {
        let mut relaxed = Relaxed::<R>::new(part);
        relaxed.enter(part);
        relaxed.warm_up(part, &mut Warming::default(), context.cutoff(), |_, _| !context.interrupted());
        relaxed.hot_round();
        let mut at_root = R::State::default();
        at_root.copy_from(relaxed.relaxation.state());
        Self { relaxed, at_root, elite: Elite::default(), work: 0 }
    }

    /// One round of heuristics, for a thread that has no node.
    pub fn improve(part: &Part, seed: u64, context: &mut dyn Context) {
        let (mut explorer, mut random) = (Self::new(part, context), Pcg64Mcg::seed_from_u64(seed));
        for _ in 0..DIVES_PER_ROUND {
            if !context.interrupted() {
                explorer.explore(part, &mut random, context);
            }
        }
    }

    /// In the units of [`Relaxation::work`].
    pub fn work(&self) -> u64 {
        self.relaxed.relaxation.work() + self.work
    }

    /// Takes in one much-used vertex after another, until the relaxation has no hope of beating the cutoff.
    pub fn explore(&mut self, part: &Part, random: &mut Pcg64Mcg, context: &mut dyn Context) {
        self.admit_held_tree(part, context);
        self.relaxed.node.undo(0);
        self.relaxed.relaxation.restore(&self.at_root);
        for decision in self.elite.suggest(random) {
            self.relaxed.node.decide(decision);
        }
        let mut best: Option<Member> = None;
        while !context.interrupted() {
            self.relaxed.enter(part);
            self.relaxed.hot_round();
            let estimate = self.relaxed.hot_round().estimate;
            let found = round(part, &self.relaxed.relaxation, random, &mut self.work, context);
            best = best.into_iter().chain(found).min_by_key(|member| member.cost);
            let next = self.relaxed.best_vertex(|share, outflow| {
                let is_open = (0.05..0.95).contains(&share);
                if is_open { outflow * share.sqrt() * random.random_range(1.0..2.0) } else { 0.0 }
            });
            match next {
                Some((score, vertex)) if score > 0.0 && estimate < 1.001 * context.cutoff() as f64 => {
                    self.relaxed.node.decide(Decision::new(vertex, true));
                }
                _ => break,
            }
        }
        best.into_iter().for_each(|found| self.elite.admit(found));
    }

    /// It may come from another thread or machine.
    fn admit_held_tree(&mut self, part: &Part, context: &dyn Context) {
        if context.cutoff() < self.elite.least_cost()
            && let Some(tree) = context.best().and_then(|best| part.tree_of(&best.bytes))
        {
            self.elite.admit(Member { cost: tree.cost, vertices: tree.vertices(&part.graph) });
        }
    }
}
