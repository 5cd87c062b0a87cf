//! The mean of many [probes](super::probe) from the root.

use super::held::Held;
use super::mean::{Estimate, Mean};
use super::probe::{Probe, Profile};
use crate::{Context, Cost, Cursor, Expansion, Failure, Problem};
use std::sync::Arc;
use std::time::Instant;

pub struct Sampler<'a> {
    cursor: Box<dyn Cursor>,
    held: Held<'a>,
    root_bound: Cost,
    profile: Profile,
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
            root_bound: 0,
            profile: Profile::new(seed),
            probes: Vec::new(),
            nodes_sampled: 0,
        }
    }

    /// Returns whether it was finished before the stop.
    pub fn probe(&mut self) -> Result<bool, Failure> {
        let mut work = Work::default();
        self.cursor.jump(&[]);
        let mut probe = Probe::new(self.profile.clone());
        while !self.held.interrupted() && self.visit(&mut probe, &mut work)? {}
        if self.held.interrupted() {
            return Ok(false);
        }
        self.profile = probe.into_profile();
        self.probes.push(work);
        Ok(true)
    }

    pub fn estimate(&self) -> Estimate {
        Estimate {
            nodes: self.mean(|work| work.nodes),
            seconds: self.mean(|work| work.seconds),
            probes: self.probes.len(),
            nodes_sampled: self.nodes_sampled,
            best: self.held.best_cost(),
            lower_bound: self.root_bound.min(self.held.cutoff()),
            is_cut_short: false,
        }
    }

    /// Expands the probe's node. Returns whether there is another.
    fn visit(&mut self, probe: &mut Probe, work: &mut Work) -> Result<bool, Failure> {
        let started = Instant::now();
        self.held.bound = 0;
        let expansion = self.cursor.expand(&mut self.held)?;
        if work.nodes == 0.0 {
            let bound = if expansion == Expansion::Closed { self.held.cutoff() } else { self.held.bound };
            self.root_bound = self.root_bound.max(bound);
        }
        work.nodes += probe.weight();
        work.seconds += probe.weight() * started.elapsed().as_secs_f64();
        self.nodes_sampled += 1;
        Ok(expansion != Expansion::Interrupted
            && probe.advance(expansion, self.held.gap(), &mut *self.cursor))
    }

    fn mean(&self, figure: impl Fn(&Work) -> f64) -> Mean {
        let count = self.probes.len() as f64;
        let value = self.probes.iter().map(&figure).sum::<f64>() / count;
        let squares: f64 = self.probes.iter().map(|work| (figure(work) - value).powi(2)).sum();
        Mean { value, standard_error: (squares / (count - 1.0) / count).sqrt() }
    }
}
