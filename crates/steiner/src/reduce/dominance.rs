//! Dominance among the terminals that must be leaves, and among the edges of one such terminal.
//!
//! Both tests move a leaf to another vertex of the tree at no extra cost. They make no optimum that was not one
//! before, so the leaves stay leaves while they run.

use super::Run;
use super::network::Network;
use crate::graph::{Neighbour, Vertex};
use crate::leaves::Leaves;
use search::Cost;

pub(super) fn reduce(network: &mut Network, run: Run) {
    let leaves = Leaves::find(&network.snapshot(), &|| run.stopped());
    run.count(leaves.work);
    let mut order: Vec<Vertex> = network.terminals().filter(|&terminal| leaves.has(terminal)).collect();
    order.sort_by_key(|&leaf| network.links(leaf).len());
    let has_inner_terminal = order.len() < network.terminal_count();
    let mut tests =
        Tests { costs: vec![Cost::MAX; network.vertex_limit()], network, leaves: &leaves, work: 0 };
    // Merging comes first, since it needs the very edges that the other test deletes.
    for &leaf in order.iter().take_while(|_| !run.stopped()) {
        tests.with_costs_of(leaf, |tests| tests.merge_others_into(leaf));
    }
    for &leaf in order.iter().take_while(|_| !run.stopped()) {
        tests.with_costs_of(leaf, |tests| {
            if has_inner_terminal || order.iter().any(|&other| tests.hangs_elsewhere(other)) {
                tests.delete_inner_edges(leaf);
            }
        });
    }
    run.count(tests.work);
}

struct Tests<'a> {
    network: &'a mut Network,
    leaves: &'a Leaves,
    /// Of each vertex's edge to the present leaf.
    costs: Vec<Cost>,
    work: u64,
}

impl Tests<'_> {
    fn with_costs_of(&mut self, leaf: Vertex, test: impl FnOnce(&mut Self)) {
        let links = self.network.links(leaf).to_vec();
        links.iter().for_each(|link| self.costs[link.vertex as usize] = link.cost);
        test(self);
        links.iter().for_each(|link| self.costs[link.vertex as usize] = Cost::MAX);
    }

    fn is_shared(&self, link: &Neighbour) -> bool {
        self.costs[link.vertex as usize] < Cost::MAX
    }

    /// Another leaf with a cheapest edge to each neighbour of this one can hang wherever this one does.
    fn merge_others_into(&mut self, leaf: Vertex) {
        let neighbours = self.network.links(leaf).iter().map(|link| self.network.links(link.vertex));
        let candidates = neighbours.min_by_key(|links| links.len()).unwrap_or_default().to_vec();
        for other in candidates.iter().map(|link| link.vertex) {
            let (links, needed) = (self.network.links(other), self.network.links(leaf).len());
            // The last terminal would need no edge at all.
            if other == leaf
                || !self.leaves.has(other)
                || links.len() < needed
                || self.network.terminal_count() < 3
            {
                continue;
            }
            self.work += 20 + 3 * links.len() as u64;
            let toll = links.iter().map(|link| link.cost).min();
            if links.iter().filter(|link| Some(link.cost) == toll && self.is_shared(link)).count() == needed {
                self.network.merge_leaves(leaf, other);
            }
        }
    }

    /// Whether `other` shows that the tree has a vertex which is no neighbour of the present leaf.
    fn hangs_elsewhere(&mut self, other: Vertex) -> bool {
        self.work += 20;
        self.network.is_terminal(other) && !self.network.links(other).iter().any(|link| self.is_shared(link))
    }

    /// If every way to a neighbour passes another whose edge is no dearer, the leaf can hang from that one.
    /// The tree must have a terminal that is no leaf, or a vertex that is no neighbour, for it to get there from.
    fn delete_inner_edges(&mut self, leaf: Vertex) {
        for link in self.network.links(leaf).to_vec() {
            let ways = self.network.links(link.vertex);
            self.work += 20 + 3 * ways.len() as u64;
            let is_covered =
                |way: &Neighbour| self.leaves.has(way.vertex) || self.costs[way.vertex as usize] <= link.cost;
            if !self.network.is_terminal(link.vertex) && ways.iter().all(is_covered) {
                self.network.delete_edge(link.edge);
            }
        }
    }
}
