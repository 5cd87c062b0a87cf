//! Heuristics that start from the root's relaxation, wherever the search happens to be.
//!
//! Depth-first search can spend most of its time under one bad early choice, and then a cutoff that is a
//! tenth of a percent too high doubles the tree.

use super::Part;
use super::relaxed::Relaxed;
use super::rounding::{polish, round};
use crate::bound::relaxation::{Hint, Relaxation};
use crate::effort::Effort;
use crate::graph::Graph;
use crate::heuristic::{annealing::anneal, random_start};
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;
use search::{Context, Decision};

/// Dives and annealings in one round of heuristics.
const EXPLORATIONS: usize = 8;
/// Each annealing is longer than the last, from the first of these to the second.
const ANNEALING_SWEEPS: [usize; 2] = [40, 500];

pub struct Explorer<R: Relaxation> {
    relaxed: Relaxed<R>,
    at_root: R::State,
    /// The edges that the root's prices like best.
    core: Graph,
    sweeps: usize,
    /// The work of each heuristic, apart from the relaxation's.
    rounding: u64,
    annealing: u64,
}

impl<R: Relaxation> Explorer<R> {
    pub fn new(part: &Part, context: &dyn Context) -> Self {
        let mut relaxed = Relaxed::<R>::new(part);
        relaxed.enter(part);
        relaxed.warm_up(part, context);
        relaxed.hot_round();
        let mut at_root = R::State::default();
        at_root.copy_from(relaxed.relaxation.state());
        let edges = relaxed.relaxation.promising_edges(&relaxed.node);
        Self {
            core: part.graph.with_edges(edges),
            relaxed,
            at_root,
            sweeps: ANNEALING_SWEEPS[0],
            rounding: 0,
            annealing: 0,
        }
    }

    /// In the units of [`Relaxation::work`].
    pub fn work(&self) -> u64 {
        self.relaxed.relaxation.work() + self.rounding + self.annealing
    }

    /// Dives or anneals, so that each gets half of the work. Dives do best on sparse graphs, and annealing
    /// on dense ones.
    pub fn explore(&mut self, part: &Part, random: &mut Pcg64Mcg, context: &mut dyn Context) {
        if 2 * self.annealing < self.work() && self.rounding > 0 {
            self.anneal(part, random, context);
        } else {
            self.dive(part, random, context);
        }
    }

    /// One round of heuristics, for a thread that has no node.
    pub fn improve(part: &Part, seed: u64, context: &mut dyn Context) {
        let (mut explorer, mut random) = (Self::new(part, context), Pcg64Mcg::seed_from_u64(seed));
        (0..EXPLORATIONS).for_each(|_| explorer.explore(part, &mut random, context));
    }

    fn anneal(&mut self, part: &Part, random: &mut Pcg64Mcg, context: &mut dyn Context) {
        let (core, stop) = (&self.core, || context.interrupted());
        let mut effort = Effort::new(u64::MAX, &stop);
        let tree = random_start(core, random.random(), None, &stop)
            .map(|tree| anneal(core, tree, self.sweeps, random.random(), &mut effort));
        self.sweeps = (self.sweeps * 3 / 2).min(ANNEALING_SWEEPS[1]);
        self.annealing += effort.spent() + 300 * core.edges().len() as u64 + 1;
        self.annealing += tree.map_or(0, |tree| polish(part, core, &tree, context));
    }

    /// Takes in one much-used vertex after another, until the relaxation has no hope of beating the cutoff.
    fn dive(&mut self, part: &Part, random: &mut Pcg64Mcg, context: &mut dyn Context) {
        self.relaxed.node.undo(0);
        self.relaxed.relaxation.restore(&self.at_root);
        if random.random_bool(0.6) {
            self.keep_some_of_best(part, random, context);
        }
        while !context.interrupted() {
            self.relaxed.enter(part);
            self.relaxed.hot_round();
            let estimate = self.relaxed.hot_round().estimate;
            self.rounding += 1 + round(part, &self.relaxed.relaxation, random, context);
            let next = self.relaxed.best_vertex(|share, outflow| {
                if (0.05..0.95).contains(&share) {
                    outflow * share.sqrt() * random.random_range(1.0..2.0)
                } else {
                    0.0
                }
            });
            match next {
                Some((score, vertex)) if score > 0.0 && estimate < 1.001 * context.cutoff() as f64 => {
                    self.relaxed.node.decide(Decision::new(vertex, true));
                }
                _ => return,
            }
        }
    }

    /// Takes in up to half of the best tree's vertices (after Danna, Rothberg and Le Pape 2005).
    fn keep_some_of_best(&mut self, part: &Part, random: &mut Pcg64Mcg, context: &dyn Context) {
        let Some(best) = context.best().and_then(|best| part.tree_of(&best.bytes)) else { return };
        let share = random.random_range(0.0..0.5);
        for (vertex, inside) in (0..).zip(best.vertices(&part.graph)) {
            if inside && random.random_bool(share) {
                self.relaxed.node.decide(Decision::new(vertex, true));
            }
        }
    }
}
