//! The dearest edge on the path between two vertices of a forest, in constant time.
//!
//! Kruskal's algorithm lines the vertices up so that each component is a run. The answer is then the dearest
//! join between the two in the line, which a table of maxima over runs of 2^k gives at once.

use crate::disjoint_sets::DisjointSets;
use crate::graph::{Edge, Vertex};
use search::Cost;
use std::ops::Range;

const END: Vertex = Vertex::MAX;

pub(crate) struct Bottlenecks {
    places: Vec<u32>,
    /// `maxima[level][place]` is the bottleneck between `place` and `place + 2^level`.
    maxima: Vec<Vec<Cost>>,
}

/// A set that Kruskal's algorithm holds at some time.
pub(crate) struct Cluster {
    pub places: Range<u32>,
    /// The dearest join within it, and the cheapest to any other member.
    pub level: Cost,
    pub next_level: Cost,
}

impl Bottlenecks {
    /// The forest's edges come cheapest first, and its `members` are all below `vertex_limit`.
    pub fn new(
        vertex_limit: usize,
        members: impl Iterator<Item = Vertex>,
        edges: impl Iterator<Item = Edge>,
    ) -> Self {
        // Each set is a list that starts at its representative.
        let mut sets = DisjointSets::new(vertex_limit);
        let mut last: Vec<Vertex> = (0..vertex_limit as Vertex).collect();
        let mut next = vec![(END, Cost::MAX); vertex_limit];
        for Edge { ends, cost } in edges {
            let [a, b] = ends.map(|end| sets.find(end));
            sets.join([a, b]);
            next[last[a as usize] as usize] = (b, cost);
            last[a as usize] = last[b as usize];
        }
        let mut places = vec![0; vertex_limit];
        let mut joins = Vec::new();
        for mut vertex in members.filter(|&member| sets.find(member) == member) {
            while vertex != END {
                places[vertex as usize] = joins.len() as u32;
                joins.push(next[vertex as usize].1);
                vertex = next[vertex as usize].0;
            }
        }
        let mut maxima = vec![joins];
        while let run = 1 << (maxima.len() - 1)
            && let shorter = &maxima[maxima.len() - 1]
            && shorter.len() > run
        {
            maxima.push(shorter.iter().zip(&shorter[run..]).map(|(&a, &b)| a.max(b)).collect());
        }
        Self { places, maxima }
    }

    /// Those of several members that are joined to others later. Each comes before those that hold it.
    pub fn clusters(&self) -> Vec<Cluster> {
        // The clusters that may yet grow to the right: where each starts, and its level.
        let (mut open, mut clusters) = (Vec::<(u32, Cost)>::new(), Vec::new());
        for (place, &join) in (0..).zip(&self.maxima[0]) {
            let mut start = place;
            while let Some((first, level)) = open.pop_if(|last| last.1 <= join) {
                let next_level = open.last().map_or(join, |before| before.1.min(join));
                let is_one = level < next_level && next_level < Cost::MAX;
                clusters.extend(is_one.then_some(Cluster { places: first..place + 1, level, next_level }));
                start = first;
            }
            open.push((start, join));
        }
        clusters
    }

    /// Where a member is in the line.
    #[inline]
    pub fn place(&self, member: Vertex) -> u32 {
        self.places[member as usize]
    }

    /// `Cost::MAX` if the members are in different components.
    #[inline]
    pub fn between(&self, a: Vertex, b: Vertex) -> Cost {
        self.between_places(self.place(a), self.place(b))
    }

    #[inline]
    pub fn between_places(&self, a: u32, b: u32) -> Cost {
        let Some(level) = a.abs_diff(b).checked_ilog2() else { return 0 };
        let maxima = &self.maxima[level as usize];
        maxima[a.min(b) as usize].max(maxima[(a.max(b) - (1 << level)) as usize])
    }
}

/// A forest on just the members, cheapest first, with the bottlenecks that the `edges` give between them.
pub(crate) fn among(
    mut edges: Vec<Edge>,
    vertex_limit: usize,
    is_member: impl Fn(Vertex) -> bool,
) -> Vec<Edge> {
    edges.sort_unstable_by_key(|edge| (edge.cost, edge.ends));
    let mut sets = DisjointSets::new(vertex_limit);
    // A set that has a member is represented by one.
    let join = |Edge { ends, cost }| {
        let roots = ends.map(|end| sets.find(end));
        let [a, b] =
            [0, 1].map(|side| [ends[side], roots[side]].into_iter().find(|&vertex| is_member(vertex)));
        let is_new = sets.join(if is_member(roots[0]) { roots } else { [roots[1], roots[0]] });
        Some(Edge { ends: [a?, b?], cost }).filter(|_| is_new)
    };
    edges.into_iter().filter_map(join).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn on_a_path_it_is_the_dearest_edge_between_the_two() {
        let costs = [3, 1, 4, 1, 5, 9, 2, 6];
        let mut edges: Vec<_> =
            (0..).zip(costs).map(|(end, cost)| Edge { ends: [end, end + 1], cost }).collect();
        edges.sort_by_key(|edge| edge.cost);
        let bottlenecks = Bottlenecks::new(10, 0..10, edges.into_iter());
        for (from, to) in (0..9).flat_map(|to| (0..=to).map(move |from| (from, to))) {
            let dearest = costs[from as usize..to as usize].iter().copied().max().unwrap_or(0);
            assert_eq!([bottlenecks.between(from, to), bottlenecks.between(to, from)], [dearest; 2]);
            assert_eq!(bottlenecks.between(from, 9), Cost::MAX);
        }
    }
}
