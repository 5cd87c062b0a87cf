//! A probe is a depth-first search that abandons subtrees at random. One that is kept with chance `p` counts
//! `1 / p` times, so every probe's total is unbiased, as in Knuth's estimator. The chances are chosen so that a
//! probe keeps about one node of each stratum, as in Chen's, which tames the variance on lopsided trees.

use super::held::Held;
use super::{Estimate, Mean};
use crate::synthetic::mix;
use crate::{Context, Cost, Cursor, Expansion, Failure, Problem};
use std::collections::HashMap;
use std::sync::Arc;
use std::time::Instant;

/// Nodes of one depth are told apart by their gap to the cutoff, in this many steps of the root's.
const GAP_STEPS: u128 = 12;

pub struct Sampler<'a> {
    cursor: Box<dyn Cursor>,
    held: Held<'a>,
    random: u64,
    root_bound: Cost,
    /// By depth and gap, the weight of all the nodes that probes have met there.
    strata: HashMap<(usize, u128), f64>,
    /// Each finished probe's totals.
    probes: Vec<Work>,
    nodes_sampled: u64,
}

#[derive(Clone, Copy, Default)]
struct Work {
    nodes: f64,
    seconds: f64,
}

impl<'a> Sampler<'a> {
    pub fn new(problem: Arc<dyn Problem>, held: Held<'a>, seed: u64) -> Self {
        Self {
            cursor: problem.cursor(),
            held,
            random: mix(seed),
            root_bound: 0,
            strata: HashMap::new(),
            probes: Vec::new(),
            nodes_sampled: 0,
        }
    }

    pub fn probe(&mut self) -> Result<(), Failure> {
        let mut work = Work::default();
        self.cursor.jump(&[]);
        self.visit(0, 0, 1.0, &mut work)?;
        self.probes.push(work);
        Ok(())
    }

    pub fn estimate(&self) -> Estimate {
        Estimate {
            nodes: self.mean(|work| work.nodes),
            seconds: self.mean(|work| work.seconds),
            probes: self.probes.len(),
            nodes_sampled: self.nodes_sampled,
            best: self.held.best_cost(),
            lower_bound: self.root_bound,
        }
    }

    /// Expands the cursor's node, which stands for `weight` nodes of the whole tree.
    fn visit(&mut self, depth: usize, bound: Cost, weight: f64, work: &mut Work) -> Result<(), Failure> {
        let started = Instant::now();
        self.held.bound = bound;
        let expansion = self.cursor.expand(&mut self.held)?;
        work.nodes += weight;
        work.seconds += weight * started.elapsed().as_secs_f64();
        self.nodes_sampled += 1;

        let bound = self.held.bound;
        if depth == 0 {
            self.root_bound = bound;
        }
        let Expansion::Split(decision) = expansion else { return Ok(()) };
        let chance = self.chance_to_keep(depth, bound, weight);
        if self.draw() as f64 <= chance * u64::MAX as f64 {
            for decision in [decision, decision.complement()] {
                self.cursor.descend(decision);
                self.visit(depth + 1, bound, weight / chance, work)?;
                self.cursor.ascend();
            }
        }
        Ok(())
    }

    /// The node's share of the weight that a probe brings to its stratum, going by the probes so far.
    fn chance_to_keep(&mut self, depth: usize, bound: Cost, weight: f64) -> f64 {
        let gap = |bound: Cost| u128::from(self.held.cutoff().saturating_sub(bound));
        let step = GAP_STEPS * gap(bound) / gap(self.root_bound).max(1);
        let met = self.strata.entry((depth, step)).or_default();
        *met += weight;
        (weight * (self.probes.len() + 1) as f64 / *met).min(1.0)
    }

    fn draw(&mut self) -> u64 {
        self.random = self.random.wrapping_add(1);
        mix(self.random)
    }

    fn mean(&self, figure: impl Fn(&Work) -> f64) -> Mean {
        let count = self.probes.len() as f64;
        let value = self.probes.iter().map(&figure).sum::<f64>() / count;
        let squares: f64 = self.probes.iter().map(|work| (figure(work) - value).powi(2)).sum();
        Mean { value, standard_error: (squares / (count - 1.0) / count).sqrt() }
    }
}
