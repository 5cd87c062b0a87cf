//! Rules a subtree out by reduced costs (Polzin and Vahdati Daneshmand 2002).
//!
//! An optimum, directed away from the root, enters the subtree at one leaf and goes on to a terminal from
//! each of the others.

use super::subtree::{Subtree, Table};
use crate::bound::{arc, dual_ascent::Dual, reduced_cost::Detours};
use crate::evidence::Notes;
use crate::graph::{Graph, Neighbour, Vertex, capped_sum};
use crate::reduce::network::Network;
use proof::format::Step;
use search::Cost;

pub(crate) struct ReducedCosts {
    reduced: Vec<Cost>,
    from_root: Vec<Cost>,
    to_terminal: Vec<Cost>,
    /// No optimum has reduced costs of more than this.
    gap: Cost,
    /// What the checker needs in order to know the same, if it is wanted and not yet told.
    pub(super) witness: Option<Step>,
}

impl ReducedCosts {
    /// `upper` is no less than the optimum.
    pub fn new(graph: &Graph, dual: &Dual, upper: Cost, notes: &Notes) -> Self {
        let Detours { from_root, to_terminal, .. } = Detours::new(graph, dual, upper + 1);
        let witness = notes.layers_from(dual.root).map(|layers| Step::Price {
            cap: upper + 1,
            root: dual.root,
            layers,
        });
        Self { witness, reduced: dual.reduced.clone(), from_root, to_terminal, gap: upper - dual.bound }
    }

    /// Prices the edges that have just replaced `vertex`.
    pub(super) fn add_bypasses(&mut self, network: &Network, vertex: Vertex, pairs: &[[Neighbour; 2]]) {
        let known_arcs = self.reduced.len();
        self.reduced.resize(2 * network.edge_limit(), 0);
        for (from, to) in pairs.iter().flat_map(|&[a, b]| [(a, b), (b, a)]) {
            let Some(bypass) = network.link_between(from.vertex, to.vertex) else { continue };
            let new = arc(bypass.edge, from.vertex, to.vertex);
            if new >= known_arcs {
                let halves = [arc(from.edge, from.vertex, vertex), arc(to.edge, vertex, to.vertex)];
                self.reduced[new] = capped_sum(halves.map(|half| self.reduced[half]));
            }
        }
    }

    pub(super) fn rule_out(&self, tree: &Subtree) -> bool {
        // What it adds to enter at each member rather than at the first.
        let mut turning = Table::<i128>::default();
        let mut total = 0;
        for (index, member) in tree.members.iter().enumerate().skip(1) {
            let down = arc(member.edge, tree.members[member.parent].vertex, member.vertex);
            total += i128::from(self.reduced[down]);
            turning[index] =
                turning[member.parent] + i128::from(self.reduced[down ^ 1]) - i128::from(self.reduced[down]);
        }
        let mut best_entry = i128::MAX;
        for leaf in tree.leaves() {
            let vertex = tree.members[leaf].vertex as usize;
            let onward = i128::from(self.to_terminal[vertex]);
            total += onward;
            best_entry = best_entry.min(turning[leaf] + i128::from(self.from_root[vertex]) - onward);
        }
        total + best_entry > i128::from(self.gap)
    }
}
