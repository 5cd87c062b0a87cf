//! The dominance rules of set covering (Garfinkel and Nemhauser 1972), for graphs and for unequal costs.
//!
//! The terminals that must be leaves are the elements, and the other vertices the sets. Each test moves some edges of
//! a tree to another vertex at no extra cost. None makes an optimum that was not one before, so leaves stay leaves.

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
    // The last test deletes the very edges that show the first one's dominance.
    for &leaf in order.iter().take_while(|_| !run.stopped()) {
        tests.with_costs_of(leaf, |tests| tests.merge_others_into(leaf));
    }
    for vertex in tests.network.vertices().take_while(|_| !run.stopped()) {
        if !tests.network.is_terminal(vertex) {
            tests.with_costs_of(vertex, |tests| tests.delete_if_dominated(vertex));
        }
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
    /// Of each vertex's edge to the one that is being tested.
    costs: Vec<Cost>,
    work: u64,
}

impl Tests<'_> {
    fn with_costs_of(&mut self, vertex: Vertex, test: impl FnOnce(&mut Self)) {
        let links = self.network.links(vertex).to_vec();
        self.work += 40 + 4 * links.len() as u64;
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

    /// A non-terminal is needless if another vertex can take over any two or more of its edges for no more.
    fn delete_if_dominated(&mut self, vertex: Vertex) {
        let links = self.network.links(vertex);
        let Some(rarest) =
            links.iter().map(|link| link.vertex).min_by_key(|&next| self.network.links(next).len())
        else {
            return;
        };
        let mut work = 0;
        let mut candidates = self.network.links(rarest).iter().map(|link| link.vertex).chain([rarest]);
        let is_dominated =
            candidates.any(|other| other != vertex && self.takes_over(other, links.len(), &mut work));
        self.work += work;
        while let Some(link) = self.network.links(vertex).last().filter(|_| is_dominated) {
            self.network.delete_edge(link.edge);
        }
    }

    /// `degree` is that of the present vertex. Their own edge, if they have one, is simply saved.
    fn takes_over(&self, other: Vertex, degree: usize, work: &mut u64) -> bool {
        let links = self.network.links(other);
        *work += 10;
        if links.len() < degree {
            return false;
        }
        // The most that it adds to take over one or more of the edges so far, and two or more.
        let (mut matched, mut some, mut several) = (0, None, None::<i128>);
        for (next, cost) in links.iter().map(|link| (link.vertex, link.cost)).chain([(other, 0)]) {
            *work += 3;
            if self.costs[next as usize] < Cost::MAX {
                let extra = i128::from(cost) - i128::from(self.costs[next as usize]);
                several = several.max(some.map(|some| some + extra));
                some = some.max(several).max(Some(extra));
                matched += 1;
                if several > Some(0) {
                    return false;
                }
            }
        }
        matched == degree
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
