//! Which vertex to split a place on.

use crate::graph::Vertex;
use crate::lp::cut_lp::CutLp;
use crate::tuning::{CASES_TERM_DECAY, PLACE_TOLERANCE, PROBE_DUAL_WEIGHT, PROBE_SETTLED_INFLOW};
use rustc_hash::FxHashSet;
use std::collections::BinaryHeap;

impl CutLp {
    /// For each vertex, the largest term of the gap that the doubt leads to from there, the less the farther off it is.
    fn nearness_to_gap(&self) -> Vec<f64> {
        let (digraph, ledger) = (&self.digraph, self.ledger());
        let terms = ledger.terms();
        let at =
            |vertex| digraph.links(vertex).iter().map(|link| terms[link.1 as usize / 2]).fold(0.0, f64::max);
        let mut nearness = Vec::from_iter(digraph.vertices().map(at));
        let least = 1e-3 * nearness.iter().copied().fold(f64::MIN_POSITIVE, f64::max);
        let far = digraph.vertices().map(|vertex| (nearness[vertex as usize].to_bits(), vertex));
        let mut queue = BinaryHeap::from_iter(far.filter(|it| it.0 > least.to_bits()));
        nearness.iter_mut().for_each(|near| *near = near.max(least));
        while let Some((bits, vertex)) = queue.pop() {
            if bits < nearness[vertex as usize].to_bits() || vertex == digraph.root {
                continue;
            }
            let is_junction = ledger.chains.is_none_or(|chains| chains.junction(vertex).is_some())
                || digraph.is_leaf(vertex);
            let near = f64::from_bits(bits) * if is_junction { CASES_TERM_DECAY } else { 1.0 };
            for &(next, arc) in digraph.links(vertex) {
                let is_doubtful = ledger.deviation(arc).max(ledger.deviation(arc ^ 1)) > PLACE_TOLERANCE;
                let near = if is_doubtful || !is_junction { near } else { near / 2.0 };
                if near > nearness[next as usize] {
                    nearness[next as usize] = near;
                    queue.push((near.to_bits(), next));
                }
            }
        }
        nearness
    }

    /// So many fractional vertices with the dearest edges and the largest zero-half duals around it, near to the gap.
    /// They are unlike those already `chosen`.
    pub(super) fn most_at_stake(
        &self,
        tried: &FxHashSet<Vertex>,
        count: usize,
        mut chosen: Vec<Vertex>,
    ) -> Vec<Vertex> {
        let (digraph, duals, nearness) = (&self.digraph, self.zero_half_duals(), self.nearness_to_gap());
        let is_open = |vertex: &Vertex| {
            !(digraph.required[*vertex as usize]
                || digraph.is_leaf(*vertex)
                || digraph.is_on_rim(*vertex)
                || tried.contains(vertex))
                && (PROBE_SETTLED_INFLOW..1.0 - PROBE_SETTLED_INFLOW).contains(&self.inflow(*vertex))
        };
        let stakes = digraph
            .vertices()
            .filter(is_open)
            .map(|vertex| (self.stake(vertex, &duals) * nearness[vertex as usize], vertex));
        let (mut stakes, known) = (Vec::from_iter(stakes), chosen.len());
        stakes.sort_by(|a, b| b.0.total_cmp(&a.0));
        // Vertices with the same value mostly stand for the same choice.
        let doubt = |vertex: Vertex| (self.inflow(vertex) - 0.5).abs();
        for least in [0.01, 0.0] {
            for &(_, vertex) in &stakes {
                let is_apart =
                    |&other: &Vertex| other != vertex && (doubt(vertex) - doubt(other)).abs() >= least;
                if chosen.len() < known + count && chosen.iter().all(is_apart) {
                    chosen.push(vertex);
                }
            }
        }
        chosen.split_off(known)
    }

    /// The cost of the edges around a vertex that are in doubt, and their [`CutLp::zero_half_duals`].
    pub fn stake(&self, vertex: Vertex, duals: &[f64]) -> f64 {
        let cost = |arc: usize| {
            (self.values[arc] + self.values[arc ^ 1])
                * (self.digraph.costs[arc / 2] as f64 + PROBE_DUAL_WEIGHT * duals[arc / 2])
        };
        let inflow = self.inflow(vertex);
        let doubt = (inflow.min(1.0 - inflow) - PROBE_SETTLED_INFLOW).max(1e-9);
        doubt * self.digraph.links(vertex).iter().map(|link| cost(link.1 as usize)).sum::<f64>()
    }
}
