//! A subtree that an optimum is supposed to have, and the exchanges that would improve on it.

use crate::bits::ones;
use crate::graph::Vertex;
use proof::format::Case;
use search::Cost;

/// A set of members, or of the edges from those members to their parents.
type Set = u32;

pub(super) const MAX_MEMBERS: usize = Set::BITS as usize;

pub(super) struct Member {
    pub vertex: Vertex,
    /// An earlier member. The first is its own parent, and has no edge.
    pub parent: usize,
    pub cost: Cost,
    /// Whether it is known to have no edges but those of the subtree. A terminal never is.
    pub is_closed: bool,
    /// Bottleneck Steiner distances to the earlier members.
    pub distances: [Cost; MAX_MEMBERS],
}

#[derive(Default)]
pub(super) struct Supposition {
    pub members: Vec<Member>,
}

impl Supposition {
    /// A shortcut from the newest member that is cheaper than a segment of the way that it cuts short.
    /// Here and below, each walk is given only by its ends.
    pub fn shortcut(&self) -> Option<Case> {
        let newest = self.members.len() - 1;
        let edges_at = self.edges_at();
        let mut ways = vec![(newest, 0 as Set, 0 as Set, 0)];
        while let Some((member, arrival, segment, dearest)) = ways.pop() {
            let dearest = if self.cost_of(segment) > self.cost_of(dearest) { segment } else { dearest };
            if member != newest && self.members[newest].distances[member] < self.cost_of(dearest) {
                return Some(self.exchange(dearest, &[[newest, member]]));
            }
            let segment = if self.only_passes(member, &edges_at) { segment } else { 0 };
            for edge in ones(edges_at[member] & !arrival) {
                let next = if edge == member { self.members[edge].parent } else { edge };
                ways.push((next, 1 << edge, segment | 1 << edge, dearest));
            }
        }
        None
    }

    /// Takes away everything, or else one segment or all those that meet at a closed member, and mends the rest.
    pub fn rejoin(&self) -> Option<Case> {
        let (size, edges_at) = (self.members.len(), self.edges_at());
        let mut segments: Vec<Set> = (0..size).map(|edge| 1 << edge).collect();
        for edges in
            (0..size).filter(|&member| self.only_passes(member, &edges_at)).map(|member| edges_at[member])
        {
            let joined = ones(edges).fold(0, |joined, edge| joined | segments[edge]);
            ones(joined).for_each(|edge| segments[edge] = joined);
        }
        let closed = (0..size).filter(|&member| self.members[member].is_closed);
        let arms = closed.map(|centre| ones(edges_at[centre]).fold(0, |arms, edge| arms | segments[edge]));
        let mut choices: Vec<Set> = arms.collect();
        choices.push(edges_at.iter().fold(0, |all, edges| all | edges));
        choices.sort_unstable();
        choices.dedup();
        choices.into_iter().find_map(|removed| self.mend(removed, &edges_at))
    }

    /// Prim's algorithm on the members that stay, in which the edges that stay are free.
    fn mend(&self, removed: Set, edges_at: &[Set]) -> Option<Case> {
        let stays = |&member: &usize| !self.members[member].is_closed || edges_at[member] & !removed != 0;
        let mut outside: Vec<_> =
            (0..self.members.len()).filter(stays).map(|member| (Cost::MAX, member, member)).collect();
        let (mut budget, mut newest, mut joins) = (self.cost_of(removed), outside.pop()?.1, Vec::new());
        while !outside.is_empty() {
            for entry in &mut outside {
                let (low, high) = (newest.min(entry.1), newest.max(entry.1));
                let is_kept = self.members[high].parent == low && removed >> high & 1 == 0;
                *entry = (*entry).min((
                    if is_kept { 0 } else { self.members[high].distances[low] },
                    entry.1,
                    newest,
                ));
            }
            let (cost, member, from) =
                outside.swap_remove((0..outside.len()).min_by_key(|&index| outside[index])?);
            budget = budget.checked_sub(cost).filter(|&left| left > 0)?;
            joins.extend((cost > 0).then_some([from, member]));
            newest = member;
        }
        Some(self.exchange(removed, &joins))
    }

    fn exchange(&self, removed: Set, joins: &[[usize; 2]]) -> Case {
        let vertex = |member: usize| self.members[member].vertex;
        let remove = ones(removed).map(|edge| [self.members[edge].parent, edge].map(vertex)).collect();
        Case::Exchange { remove, walks: joins.iter().map(|ends| ends.map(vertex).to_vec()).collect() }
    }

    fn edges_at(&self) -> [Set; MAX_MEMBERS] {
        let mut edges = [0; MAX_MEMBERS];
        for (index, member) in self.members.iter().enumerate().skip(1) {
            edges[index] |= 1 << index;
            edges[member.parent] |= 1 << index;
        }
        edges
    }

    fn only_passes(&self, member: usize, edges_at: &[Set]) -> bool {
        self.members[member].is_closed && edges_at[member].count_ones() == 2
    }

    fn cost_of(&self, edges: Set) -> Cost {
        ones(edges).map(|edge| self.members[edge].cost).fold(0, Cost::saturating_add)
    }
}
