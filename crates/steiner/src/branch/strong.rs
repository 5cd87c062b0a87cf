//! Strong branching (Applegate, Bixby, Chvátal and Cook 1995), only where a large subtree repays it.
//!
//! Candidates are compared by how fast the tree would grow with the gap if every branch were like theirs
//! (Le Bodic and Nemhauser 2017). The same rate predicts the size of a subtree.

use super::Part;
use super::relaxed::Relaxed;
use crate::bound::relaxation::Relaxation;
use crate::graph::Vertex;
use search::{Context, Decision};

/// One candidate is tried for this many nodes expected below, up to a limit.
const NODES_PER_CANDIDATE: f64 = 4.0;
const MOST_CANDIDATES: usize = 12;

#[derive(Default)]
pub struct Prober {
    /// A running mean of the chosen branches' growth rates, once there has been one.
    rate: Option<f64>,
}

impl Prober {
    /// How many candidates to try at a node whose estimate is `gap` below the cutoff.
    pub fn candidates(&self, gap: f64) -> usize {
        let nodes = self.rate.map_or(2.0 * NODES_PER_CANDIDATE, |rate| (rate * gap).exp());
        ((nodes / NODES_PER_CANDIDATE) as usize).min(MOST_CANDIDATES)
    }

    /// The best of `candidates`. `state` is the node's. The relaxation's own is left anywhere.
    pub fn choose<R: Relaxation>(
        &mut self,
        part: &Part,
        relaxed: &mut Relaxed<R>,
        state: &R::State,
        candidates: &[Vertex],
        context: &dyn Context,
    ) -> Option<Vertex> {
        let checkpoint = relaxed.node.checkpoint();
        let mut estimate = |decision: Option<Decision>| {
            relaxed.relaxation.restore(state);
            decision.map(|decision| relaxed.node.decide(decision));
            let estimate = relaxed.glance(part);
            relaxed.node.undo(checkpoint);
            estimate
        };
        let base = estimate(None);
        let tried = candidates.iter().take_while(|_| !context.interrupted()).map(|&vertex| {
            let gains = [true, false].map(|included| estimate(Some(Decision::new(vertex, included))) - base);
            (growth_rate(gains), vertex)
        });
        let (rate, vertex) = tried.min_by(|a, b| a.0.total_cmp(&b.0))?;
        if rate.is_finite() {
            self.rate = Some(self.rate.map_or(rate, |mean| 0.8 * mean + 0.2 * rate.min(2.0 * mean)));
        }
        Some(vertex)
    }
}

/// The `r` for which a tree of `exp(r * gap)` nodes is the sum of its two subtrees.
fn growth_rate(gains: [f64; 2]) -> f64 {
    let larger = gains[0].max(gains[1]);
    if larger <= 0.0 {
        return f64::INFINITY;
    }
    // Estimates are noisy, and no branch gains nothing.
    let gains = [larger, gains[0].min(gains[1]).max(0.0) + 0.05 * larger];
    let mut rate = std::f64::consts::LN_2 / (gains[0] + gains[1]);
    for _ in 0..8 {
        let terms = gains.map(|gain| (-rate * gain).exp());
        rate += (terms[0] + terms[1] - 1.0) / (gains[0] * terms[0] + gains[1] * terms[1]);
    }
    rate
}
