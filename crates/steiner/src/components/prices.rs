//! What it is worth to join terminals, as a weighted tree on them.
//!
//! The price of a pair is the dearest join between the two, and the price of a set is the minimum spanning tree of
//! its pairs. Bottleneck distances are such prices. So is an optimal dual of the LP over full components, under which
//! none costs less than its price (Könemann, Pritchard and Tan 2011).

use crate::bottlenecks::Bottlenecks;
use crate::disjoint_sets::DisjointSets;
use crate::graph::Edge;
use search::Cost;

/// A place in the graph's list of terminals.
pub(super) type Terminal = u32;

pub(super) struct Prices {
    pub joins: Joins,
    table: Bottlenecks,
}

/// A tree on all the terminals, cheapest edge first.
#[derive(Clone)]
pub(super) struct Joins(pub Vec<Edge>);

impl Prices {
    pub fn new(joins: Joins) -> Self {
        let count = joins.0.len() + 1;
        Self { table: Bottlenecks::new(count, 0..count as Terminal, joins.0.iter().copied()), joins }
    }

    /// Those of a minimum spanning tree of the edges, which connect so many terminals.
    pub fn spanning(terminals: usize, mut edges: Vec<Edge>) -> Self {
        edges.sort_unstable_by_key(|edge| edge.cost);
        let mut sets = DisjointSets::new(terminals);
        edges.retain(|edge| sets.join(edge.ends));
        Self::new(Joins(edges))
    }

    /// What one more terminal adds to a set's price.
    #[inline]
    pub fn to_set(&self, terminal: Terminal, members: &[Terminal]) -> Cost {
        members.iter().map(|&member| self.table.between(terminal, member)).min().unwrap_or(Cost::MAX)
    }

    pub fn of_set(&self, members: &[Terminal]) -> Cost {
        (1..members.len()).map(|count| self.to_set(members[count], &members[..count])).sum()
    }
}

impl Joins {
    /// Every pair has this price.
    pub fn flat(terminals: usize, cost: Cost) -> Self {
        Self((1..terminals as Terminal).map(|next| Edge { ends: [0, next], cost }).collect())
    }

    /// The price of all the terminals.
    pub fn total(&self) -> Cost {
        self.0.iter().map(|join| join.cost).sum()
    }

    /// Lowers the price of each pair by the lesser of its two discounts, and others as far as a tree requires.
    /// For the LP's dual, this adds a nest of sets and uncrosses them with those that are there.
    pub fn lower(&mut self, discounts: impl Iterator<Item = (Terminal, Cost)>) {
        let count = self.0.len() + 1;
        // For each cluster, the member with the largest discount.
        let mut leaders = vec![(0, 0); count];
        discounts.for_each(|(terminal, discount)| leaders[terminal as usize] = (discount, terminal));
        let mut clusters = DisjointSets::new(count);
        for join in &mut self.0 {
            let ends = join.ends.map(|end| clusters.find(end));
            let [a, b] = ends.map(|end| leaders[end as usize]);
            if a.0.min(b.0) > 0 {
                *join = Edge { ends: [a.1, b.1], cost: join.cost.saturating_sub(a.0.min(b.0)) };
            }
            clusters.join(ends);
            leaders[ends[0] as usize] = a.max(b);
        }
        self.0.sort_by_key(|join| join.cost);
    }
}
