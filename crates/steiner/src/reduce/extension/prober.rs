//! The search that rules a subtree out: at once, or because every way to go on from one of its leaves is.

use super::dual::ReducedCosts;
use super::rejoin;
use super::subtree::{MAX_SIZE, Member, Subtree, Table, Way};
use crate::graph::{Neighbour, Vertex};
use crate::reduce::distances::{Distance, Distances};
use crate::reduce::knob;
use crate::reduce::network::Network;

/// A leaf with more edges than this is not looked at, and one with more ways on is not extended.
const MAX_DEGREE: usize = 16;
const MAX_ONWARD: usize = 5;
const MEMO_BITS: u32 = 12;

/// What is known about the network. It is shared by all threads.
#[derive(Clone, Copy)]
pub(super) struct Evidence<'a> {
    pub network: &'a Network,
    pub distances: &'a Distances,
    pub duals: &'a [ReducedCosts],
    /// How many times in a row a subtree may be extended.
    pub depth: u32,
}

impl Evidence<'_> {
    /// Whether an optimum that has the link's near end has the link.
    fn is_forced(&self, link: &Neighbour) -> bool {
        knob(13) == 0 && self.network.is_terminal(link.vertex) && self.distances.profits.is_implied(link.edge)
    }
}

/// One thread's working state.
pub(super) struct Prober {
    tree: Subtree,
    /// Recent distances, by a hash of their ends.
    memo: Vec<([Vertex; 2], Distance)>,
    /// The edges that the leaves under extension may go on by.
    onward: Vec<Onward>,
    steps_left: u32,
}

#[derive(Clone, Copy)]
struct Onward {
    link: Neighbour,
    /// Whether the optimum could take it as the only way on.
    may_go_alone: bool,
    distances: Table<Distance>,
}

impl Prober {
    pub fn new() -> Self {
        let memo = vec![([0; 2], Distance::default()); 1 << MEMO_BITS];
        Self { tree: Subtree::new(), memo, onward: Vec::new(), steps_left: 0 }
    }

    /// Whether no optimum has these edges at `centre`. If there are several, it may have no others there.
    pub fn rules_out(&mut self, evidence: &Evidence, centre: Vertex, links: &[Neighbour]) -> bool {
        let is_left_out = |link: &Neighbour| links.iter().all(|chosen| chosen.edge != link.edge);
        if links.len() > 1
            && evidence.network.links(centre).iter().any(|link| evidence.is_forced(link) && is_left_out(link))
        {
            return true;
        }
        self.tree.restart(centre);
        self.steps_left = knob(6) as u32;
        for link in links {
            if self.conflicts(evidence, link) {
                return true;
            }
            let mut distances = Table::<Distance>::default();
            for (index, distance) in distances[..self.tree.members.len()].iter_mut().enumerate() {
                *distance = self.distance(evidence, link.vertex, self.tree.members[index].vertex);
            }
            self.push(0, link, &distances);
            let newest = self.tree.members.len() - 1;
            let has_shortcut = self.tree.members[..newest].iter().zip(distances).any(|(member, distance)| {
                let is_path = links.len() == 2;
                distance.implied < if is_path { link.cost + member.cost } else { link.cost.max(member.cost) }
            });
            if has_shortcut {
                return true;
            }
        }
        self.is_beaten(evidence, 0) || self.some_leaf_is_stuck(evidence, 0, evidence.depth)
    }

    fn distance(&mut self, evidence: &Evidence, a: Vertex, b: Vertex) -> Distance {
        let ends = [a.min(b), a.max(b)];
        let hash = (u64::from(ends[0]) << 32 | u64::from(ends[1])).wrapping_mul(0x9E37_79B9_7F4A_7C15);
        let slot = &mut self.memo[(hash >> (64 - MEMO_BITS)) as usize];
        if slot.0 != ends {
            *slot = (ends, evidence.distances.between(a, b));
        }
        slot.1
    }

    fn push(&mut self, parent: usize, link: &Neighbour, distances: &[Distance]) {
        let member = Member { vertex: link.vertex, parent, edge: link.edge, cost: link.cost, degree: 1 };
        let size = self.tree.members.len();
        self.tree.push(member, distances[..size].iter().copied());
    }

    fn conflicts(&self, evidence: &Evidence, link: &Neighbour) -> bool {
        let edges = self.tree.members[1..].iter().map(|member| member.edge);
        evidence.network.conflicts_with_any(link.edge, edges)
    }

    /// The tests of the whole subtree, which has just grown at `grown`.
    fn is_beaten(&self, evidence: &Evidence, grown: usize) -> bool {
        let tree = &self.tree;
        if evidence.duals.iter().any(|dual| dual.rule_out(tree)) || rejoin::leaves_join_for_less(tree) {
            return true;
        }
        let branching = || (0..tree.members.len()).filter(|&index| tree.members[index].degree > 2);
        let _ = grown;
        if knob(14) < 2 && super::outsider::has_no_place(tree, &evidence.distances.terminals) {
            return true;
        }
        knob(7) == 1
            && branching().count() > 1
            && branching().any(|centre| rejoin::arms_join_for_less(tree, centre))
    }

    /// Tries the leaves from `first` on.
    fn some_leaf_is_stuck(&mut self, evidence: &Evidence, first: usize, depth: u32) -> bool {
        let first = if evidence.depth - depth < knob(4) as u32 { 0 } else { first };
        depth > 0
            && (first..self.tree.members.len()).rev().any(|index| {
                let Member { vertex, degree, .. } = self.tree.members[index];
                let is_open = degree == 1 && !evidence.network.is_terminal(vertex);
                is_open && evidence.network.links(vertex).len() <= MAX_DEGREE && {
                    let base = self.onward.len();
                    let is_stuck =
                        !self.list_onward(evidence, index) || self.all_fail(evidence, index, base, depth);
                    self.onward.truncate(base);
                    is_stuck
                }
            })
    }

    /// Lists the edges by which the optimum could go on from a leaf. False if one that it needs is not among them.
    fn list_onward(&mut self, evidence: &Evidence, leaf: usize) -> bool {
        let Member { vertex, parent, edge, .. } = self.tree.members[leaf];
        let own_edge = if leaf == parent { self.tree.members[1].edge } else { edge };
        let ways = self.tree.ways_from(leaf);
        for link in evidence.network.links(vertex).iter().filter(|link| link.edge != own_edge) {
            match self.assess(evidence, link, &ways) {
                Some(onward) => self.onward.push(onward),
                None if evidence.is_forced(link) => return false,
                None => {}
            }
        }
        true
    }

    /// `None` if the edge closes a cycle, or leads to a vertex with a shortcut to the subtree.
    fn assess(&mut self, evidence: &Evidence, link: &Neighbour, ways: &Table<Way>) -> Option<Onward> {
        if self.tree.members.iter().any(|member| member.vertex == link.vertex)
            || self.conflicts(evidence, link)
        {
            return None;
        }
        let mut onward = Onward { link: *link, may_go_alone: true, distances: Table::default() };
        for (index, way) in ways[..self.tree.members.len()].iter().enumerate() {
            let distance = self.distance(evidence, link.vertex, self.tree.members[index].vertex);
            if distance.implied < link.cost.max(way.first_stretch).max(way.longest_later_stretch) {
                return None;
            }
            onward.may_go_alone &= distance.implied >= link.cost + way.first_stretch;
            onward.distances[index] = distance;
        }
        Some(onward)
    }

    /// Whether every choice of the edges listed from `base` on is ruled out. Small choices are the likeliest
    /// to survive, so they go first.
    fn all_fail(&mut self, evidence: &Evidence, leaf: usize, base: usize, depth: u32) -> bool {
        let (size, count) = (self.tree.members.len(), self.onward.len() - base);
        if count > MAX_ONWARD.min(knob(8)) || size + count > MAX_SIZE {
            return false;
        }
        let is_forced = |index: &usize| evidence.is_forced(&self.onward[base + index].link);
        let forced: u32 = (0..count).filter(is_forced).map(|index| 1 << index).sum();
        let singles = (0..count).map(|index| 1u32 << index);
        singles.chain((1..1u32 << count).filter(|choice| !choice.is_power_of_two())).all(|choice| {
            if choice & forced != forced
                || choice.is_power_of_two() && !self.onward[base + choice.ilog2() as usize].may_go_alone
            {
                return true;
            }
            let Some(steps_left) = self.steps_left.checked_sub(1) else { return false };
            self.steps_left = steps_left;
            let mut chosen = (0..count).filter(|index| choice >> index & 1 == 1);
            let fails = !chosen.all(|index| self.go_on(evidence, leaf, size, base + index))
                || self.is_beaten(evidence, leaf)
                || self.some_leaf_is_stuck(evidence, size, depth - 1);
            self.tree.truncate(size);
            fails
        })
    }

    /// Adds a listed edge, unless it clashes with its siblings, which are the members from `size` on.
    fn go_on(&mut self, evidence: &Evidence, leaf: usize, size: usize, listed: usize) -> bool {
        let link = self.onward[listed].link;
        let siblings = self.tree.members[size..].iter().map(|member| member.edge);
        if evidence.network.conflicts_with_any(link.edge, siblings) {
            return false;
        }
        for index in size..self.tree.members.len() {
            let sibling = self.tree.members[index];
            let distance = self.distance(evidence, link.vertex, sibling.vertex);
            if distance.implied < link.cost.max(sibling.cost) {
                return false;
            }
            self.onward[listed].distances[index] = distance;
        }
        let member =
            Member { vertex: link.vertex, parent: leaf, edge: link.edge, cost: link.cost, degree: 1 };
        let known = self.tree.members.len();
        self.tree.push(member, self.onward[listed].distances[..known].iter().copied());
        true
    }
}
