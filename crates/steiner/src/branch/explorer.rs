//! Heuristics that start from the root's relaxation, wherever the search happens to be.
//!
//! Depth-first search can spend most of its time under one bad early choice, and then a cutoff that is a
//! tenth of a percent too high doubles the tree.

use super::Part;
use super::elite::{Elite, Member};
use super::relaxed::{Relaxed, Warming};
use super::rounding::{polish, round};
use crate::bound::relaxation::{Hint, Relaxation};
use crate::effort::Effort;
use crate::graph::Graph;
use crate::heuristic::{annealing::anneal, random_start};
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;
use search::{Context, Cost, Decision};

/// Dives and annealings in one round of heuristics.
const EXPLORATIONS: usize = 16;
/// Each annealing is longer than the last, from the first of these to the second.
const ANNEALING_SWEEPS: [usize; 2] = [40, 500];
/// The heuristic that has found the better tree gets this many times the other's work.
const LEADERS_SHARE: u64 = 3;

pub struct Explorer<R: Relaxation> {
    relaxed: Relaxed<R>,
    at_root: R::State,
    /// The edges that the root's prices like best.
    core: Graph,
    sweeps: usize,
    pub elite: Elite,
    /// The dives' work does not include the relaxation's.
    diving: Record,
    annealing: Record,
}

#[derive(Clone, Copy)]
struct Record {
    work: u64,
    best: Cost,
}

impl<R: Relaxation> Explorer<R> {
    pub fn new(part: &Part, context: &dyn Context) -> Self {
        let mut relaxed = Relaxed::<R>::new(part);
        relaxed.enter(part);
        relaxed.warm_up(part, &mut Warming::default(), context.cutoff(), |_, _| !context.interrupted());
        relaxed.hot_round();
        let mut at_root = R::State::default();
        at_root.copy_from(relaxed.relaxation.state());
        let core = part.graph.with_edges(relaxed.relaxation.promising_edges(&relaxed.node));
        let (sweeps, blank) = (ANNEALING_SWEEPS[0], Record { work: 0, best: Cost::MAX });
        Self { relaxed, at_root, core, sweeps, elite: Elite::default(), diving: blank, annealing: blank }
    }

    /// One round of heuristics, for a thread that has no node.
    pub fn improve(part: &Part, seed: u64, context: &mut dyn Context) {
        let (mut explorer, mut random) = (Self::new(part, context), Pcg64Mcg::seed_from_u64(seed));
        for _ in 0..EXPLORATIONS {
            if !context.interrupted() {
                explorer.explore(part, &mut random, context);
            }
        }
    }

    /// In the units of [`Relaxation::work`].
    pub fn work(&self) -> u64 {
        self.relaxed.relaxation.work() + self.diving.work + self.annealing.work
    }

    /// Dives or anneals. Dives do best on sparse graphs, and annealing on dense ones.
    pub fn explore(&mut self, part: &Part, random: &mut Pcg64Mcg, context: &mut dyn Context) {
        let (annealing, diving) = (self.annealing.work, self.relaxed.relaxation.work() + self.diving.work);
        let anneals = if self.annealing.best <= self.diving.best {
            annealing < LEADERS_SHARE * diving
        } else {
            LEADERS_SHARE * annealing < diving
        };
        let (found, record) = if anneals && self.diving.work > 0 {
            (self.anneal(part, random, context), &mut self.annealing)
        } else {
            (self.dive(part, random, context), &mut self.diving)
        };
        if let Some(found) = found {
            record.best = record.best.min(found.cost);
            self.elite.admit(found);
        }
    }

    fn anneal(&mut self, part: &Part, random: &mut Pcg64Mcg, context: &mut dyn Context) -> Option<Member> {
        let (core, stop) = (&self.core, || context.interrupted());
        self.annealing.work += 300 * core.edges().len() as u64 + 1;
        let start = random_start(core, random.random(), &stop)?;
        let mut effort = Effort::new(u64::MAX, &stop);
        let tree = anneal(core, start, self.sweeps, random.random(), &mut effort);
        self.annealing.work += effort.spent();
        self.sweeps = (self.sweeps * 3 / 2).min(ANNEALING_SWEEPS[1]);
        polish(part, core, &tree, &mut self.annealing.work, context)
    }

    /// Takes in one much-used vertex after another, until the relaxation has no hope of beating the cutoff.
    fn dive(&mut self, part: &Part, random: &mut Pcg64Mcg, context: &mut dyn Context) -> Option<Member> {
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
            let found = round(part, &self.relaxed.relaxation, random, &mut self.diving.work, context);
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
        best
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
