//! A lower bound on the rest of a tree, from one dual ascent (after Fichte, Hecher and Schidler 2020).
//!
//! The ascent splits each arc's cost into one share for each sink, and what is left over. The rest of a tree
//! has a path from the root to each vertex that it must reach, so in every share it pays for the farthest.

use crate::bits::ones;
use crate::bound::Direction;
use crate::effort::Effort;
use crate::graph::{Graph, Vertex};
use crate::lp::digraph::Digraph;
use crate::lp::first_cuts;
use crate::lp::row::Kind;
use search::Cost;
use std::cmp::Reverse;

/// One bit for each sink.
pub(super) type Set = u64;

pub struct Remainder {
    /// For each vertex, its distance from the root in each share.
    pub depths: Vec<Cost>,
    /// The same in the costs that are left over.
    leftover_depths: Vec<Cost>,
    /// For each share, the sinks by falling depth.
    deepest: Vec<Vec<(Set, Cost)>>,
    total: Cost,
}

/// The part of the bound that depends only on which sinks are taken.
#[derive(Default)]
pub struct Outlook {
    base: Cost,
    /// The shares in which a vertex may be deeper than the sinks that are left, and how deep those are.
    floors: Vec<(usize, Cost)>,
}

impl Remainder {
    /// `None` if the effort runs out.
    pub fn new(graph: &Graph, digraph: &Digraph, effort: &mut Effort) -> Option<Self> {
        let (cuts, count) = (first_cuts(digraph, effort), digraph.sinks.len());
        let mut leftovers: Vec<Cost> = graph.edges().iter().flat_map(|edge| [edge.cost; 2]).collect();
        let mut depths = vec![0; count * digraph.vertex_count()];
        let mut deepest = vec![];
        for (share, &sink) in digraph.sinks.iter().enumerate() {
            let mut lengths = vec![0; leftovers.len()];
            for cut in cuts.iter().filter(|cut| cut.kind == Kind::Cut(sink)) {
                for &arc in cut.arcs() {
                    let paid = (cut.dual as Cost).min(leftovers[arc as usize]);
                    leftovers[arc as usize] -= paid;
                    lengths[arc as usize] += paid;
                }
            }
            effort.spend(50 * graph.edges().len() as u64).then_some(())?;
            let distances = digraph.distances(&[digraph.root], Direction::Along, &lengths, Cost::MAX);
            let depth = |vertex: usize| distances[vertex].min(distances[sink as usize]);
            (0..distances.len()).for_each(|vertex| depths[vertex * count + share] = depth(vertex));
            let mut sinks: Vec<_> =
                (0..).zip(&digraph.sinks).map(|(bit, &other)| (1 << bit, depth(other as usize))).collect();
            sinks.sort_by_key(|sink| Reverse(sink.1));
            deepest.push(sinks);
        }
        let leftover_depths = digraph.distances(&[digraph.root], Direction::Along, &leftovers, Cost::MAX);
        let total = deepest.iter().map(|sinks: &Vec<(Set, Cost)>| sinks[0].1).sum();
        Some(Self { depths, leftover_depths, deepest, total })
    }

    pub fn look_past(&self, taken: Set, outlook: &mut Outlook) {
        outlook.base = self.total;
        outlook.floors.clear();
        for share in ones(taken) {
            let sinks = &self.deepest[share];
            let floor = sinks.iter().find(|sink| sink.0 & taken == 0).map_or(0, |sink| sink.1);
            if floor < sinks[0].1 {
                outlook.base -= sinks[0].1;
                outlook.floors.push((share, floor));
            }
        }
    }

    /// On a tree that joins the root, `vertex` and the sinks that are not taken.
    #[inline]
    pub fn bound(&self, outlook: &Outlook, vertex: Vertex) -> Cost {
        let depths = &self.depths[vertex as usize * self.deepest.len()..];
        let shares: Cost = outlook.floors.iter().map(|&(share, floor)| depths[share].max(floor)).sum();
        (outlook.base + shares).saturating_add(self.leftover_depths[vertex as usize])
    }
}
