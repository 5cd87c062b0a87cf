//! A probe is a depth-first search that abandons subtrees at random. One that is kept with chance `p` counts
//! `1 / p` times, so every probe's total is unbiased, as in Knuth's estimator. The chances are chosen so that a
//! probe keeps about one node of each depth, as in Chen's, which tames the variance on lopsided trees.

use super::held::Held;
use super::{Estimate, Mean};
use crate::mix;
use crate::{Context, Cost, Cursor, Expansion, Failure, Problem};
use std::sync::Arc;
use std::time::Instant;

pub struct Sampler<'a> {
    cursor: Box<dyn Cursor>,
    held: Held<'a>,
    random: u64,
    root_bound: Cost,
    /// By depth, the weight of all the nodes that probes have met there.
    met: Vec<f64>,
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
            met: Vec::new(),
            probes: Vec::new(),
            nodes_sampled: 0,
        }
    }

    pub fn probe(&mut self) -> Result<(), Failure> {
        let mut work = Work::default();
        self.cursor.jump(&[]);
        self.held.bound = 0;
        self.visit(0, 1.0, &mut work)?;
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
            lower_bound: self.root_bound.min(self.held.cutoff()),
        }
    }

    /// Expands the cursor's node, which stands for `weight` nodes of the whole tree.
    fn visit(&mut self, depth: usize, weight: f64, work: &mut Work) -> Result<(), Failure> {
        let started = Instant::now();
        let expansion = self.cursor.expand(&mut self.held)?;
        work.nodes += weight;
        work.seconds += weight * started.elapsed().as_secs_f64();
        self.nodes_sampled += 1;

        if depth == 0 {
            let bound = if expansion == Expansion::Closed { self.held.cutoff() } else { self.held.bound };
            self.root_bound = self.root_bound.max(bound);
        }
        let Expansion::Split(decision) = expansion else { return Ok(()) };
        let chance = self.chance_to_keep(depth, weight);
        if self.draw() as f64 <= chance * u64::MAX as f64 {
            for decision in [decision, decision.complement()] {
                self.cursor.descend(decision);
                self.visit(depth + 1, weight / chance, work)?;
                self.cursor.ascend();
            }
        }
        Ok(())
    }

    /// The node's share of the weight that a probe brings to its depth, going by the probes so far.
    fn chance_to_keep(&mut self, depth: usize, weight: f64) -> f64 {
        self.met.resize(self.met.len().max(depth + 1), 0.0);
        self.met[depth] += weight;
        (weight * (self.probes.len() + 1) as f64 / self.met[depth]).min(1.0)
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
