//! The dominance rules of set covering (Garfinkel and Nemhauser 1972), for graphs and for unequal costs.
//!
//! The terminals that must be leaves are the elements, and the other vertices the sets. Each test moves some edges of
//! a tree to another vertex at no extra cost. None makes an optimum that was not one before, so leaves stay leaves.

use super::network::Network;
use super::{Run, insides};
use crate::graph::{Neighbour, TOO_DEAR, Vertex};
use search::Cost;

pub(super) fn reduce(network: &mut Network, run: Run) {
    let (order, mut tests) = (insides::leaves_of(network), Tests::new(network));
    // The last test deletes the very edges that show the first one's dominance.
    for &leaf in order.iter().take_while(|_| !run.stopped()) {
        tests.with_costs_of(leaf, |tests| tests.merge_others_into(leaf));
    }
    for vertex in tests.network.vertices().take_while(|_| !run.stopped()) {
        if !tests.network.is_terminal(vertex) {
            tests.with_costs_of(vertex, |tests| tests.delete_if_dominated(vertex));
        }
    }
    run.count(tests.work);
    insides::trim(network, run);
}

struct Tests<'a> {
    network: &'a mut Network,
    /// Of each vertex's edge to the one that is being tested.
    costs: Vec<Cost>,
    work: u64,
}

impl<'a> Tests<'a> {
    fn new(network: &'a mut Network) -> Self {
        Self { costs: vec![Cost::MAX; network.vertex_limit()], network, work: 0 }
    }

    /// Skips a vertex that is gone.
    fn with_costs_of(&mut self, vertex: Vertex, test: impl FnOnce(&mut Self)) {
        let links = self.network.links(vertex).to_vec();
        self.work += 40 + 4 * links.len() as u64;
        if !links.is_empty() {
            links.iter().for_each(|link| self.costs[link.vertex as usize] = link.cost);
            test(self);
            links.iter().for_each(|link| self.costs[link.vertex as usize] = Cost::MAX);
        }
    }

    fn is_shared(&self, link: &Neighbour) -> bool {
        self.costs[link.vertex as usize] < Cost::MAX
    }

    /// Whatever has all the neighbours of `vertex` is among these: its neighbour of fewest edges, and that one's own.
    fn rivals(&self, vertex: Vertex) -> Vec<Vertex> {
        let neighbours = self.network.links(vertex).iter().map(|link| link.vertex);
        let rarest = neighbours.min_by_key(|&next| self.network.links(next).len());
        let beyond = rarest.into_iter().flat_map(|rarest| self.network.links(rarest)).map(|link| link.vertex);
        beyond.filter(|&other| other != vertex).chain(rarest).collect()
    }

    /// Another leaf with a cheapest edge to each neighbour of this one can hang wherever this one does.
    fn merge_others_into(&mut self, leaf: Vertex) {
        for other in self.rivals(leaf) {
            let (links, own) = (self.network.links(other), self.network.links(leaf));
            // The last terminal would need no edge at all.
            if !self.network.is_leaf(other) || links.len() < own.len() || self.network.terminal_count() < 3 {
                continue;
            }
            self.work += 20 + 3 * links.len() as u64;
            let toll = links.iter().map(|link| link.cost).min().unwrap_or(0);
            let shared = links.iter().filter(|link| link.cost == toll && self.is_shared(link));
            if shared.count() == own.len() && own.iter().all(|link| link.cost + toll <= TOO_DEAR) {
                self.network.merge_leaves(leaf, other);
            }
        }
    }

    /// A non-terminal is needless if another vertex can take over any two or more of its edges for no more.
    fn delete_if_dominated(&mut self, vertex: Vertex) {
        let degree = self.network.links(vertex).len();
        // A leaf's toll makes it no way round, and it may have thousands of edges to look through.
        let mut rivals = self.rivals(vertex);
        rivals.retain(|&other| !self.network.is_leaf(other));
        if let Some(by) = rivals.into_iter().find(|&other| self.takes_over(other, degree)) {
            self.network.delete_dominated(vertex, by);
        }
    }

    /// `degree` is that of the present vertex. Their own edge, if they have one, is simply saved.
    fn takes_over(&mut self, other: Vertex, degree: usize) -> bool {
        let links = self.network.links(other);
        self.work += 10;
        if links.len() < degree {
            return false;
        }
        // If the two edges that add most add nothing together, no others add anything.
        let (mut matched, mut most) = (0, None);
        for (next, cost) in links.iter().map(|link| (link.vertex, link.cost)).chain([(other, 0)]) {
            self.work += 3;
            if self.costs[next as usize] < Cost::MAX {
                let extra = cost as i64 - self.costs[next as usize] as i64;
                if most.is_some_and(|most| most + extra > 0) {
                    return false;
                }
                (matched, most) = (matched + 1, most.max(Some(extra)));
            }
        }
        matched == degree
    }
}
