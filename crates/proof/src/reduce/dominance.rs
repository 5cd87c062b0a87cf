//! The steps that move some edges of an optimal tree to another vertex, at no extra cost.

use super::piece::Piece;
use crate::format::Leaf;
use crate::rejection::{ensure, rejection};
use crate::{Checked, Cost, MAX_COST, Vertex, leaves};
use rustc_hash::FxHashMap;

impl Piece {
    pub(super) fn mark_leaves(&mut self, leaves: &[Leaf]) -> Checked {
        leaves::check(&self.graph, leaves, |_| true)?;
        let all = Vec::from_iter(self.graph.leaves().chain(leaves.iter().map(|leaf| leaf.terminal)));
        self.graph = std::mem::take(&mut self.graph).with_leaves(all);
        Ok(())
    }

    /// Wherever `kept` hangs, `gone` can hang too, by one of its cheapest edges.
    pub(super) fn merge(&mut self, kept: Vertex, gone: Vertex) -> Checked {
        ensure!(
            kept != gone && self.graph.is_leaf(kept) && self.graph.is_leaf(gone),
            "they are not two leaves"
        );
        ensure!(self.graph.terminal_count() > 2, "the last terminal would need no edge");
        let others = self.costs_at(gone);
        let toll = others.values().copied().min().ok_or_else(|| rejection!("vertex {gone} has no edge"))?;
        for &(next, cost) in self.graph.links(kept) {
            ensure!(others.get(&next) == Some(&toll), "no cheapest edge of {gone} leads to {next}");
            ensure!(cost + toll <= MAX_COST, "a new edge costs too much");
        }
        for (next, cost) in self.graph.isolate(kept) {
            self.graph.offer([kept, next], cost + toll)?;
        }
        self.graph.isolate(gone);
        self.graph.set_terminal(gone, false);
        Ok(())
    }

    /// Move the leaf along the tree towards `anchor`. It gets no dearer, and stops at a neighbour that is not listed.
    pub(super) fn trim(&mut self, leaf: Vertex, anchor: Vertex, inner: &[Vertex]) -> Checked {
        ensure!(
            self.graph.is_leaf(leaf) && self.graph.is_terminal(anchor) && anchor != leaf,
            "no leaf, or no anchor"
        );
        let (costs, graph) = (self.costs_at(leaf), &self.graph);
        self.ways_in.take_if(|(known, _)| *known != anchor);
        let (_, ways_in) = self.ways_in.get_or_insert_with(|| (anchor, FxHashMap::default()));
        for &vertex in inner {
            let cost =
                costs.get(&vertex).ok_or_else(|| rejection!("there is no edge {:?}", [leaf, vertex]))?;
            let is_covered = |next: &Vertex| costs.get(next).is_some_and(|other| other <= cost);
            let ways = ways_in.entry(vertex).or_insert_with(|| {
                let neighbours = graph.links(vertex).iter().map(|&(next, _)| next);
                neighbours.filter(|&next| !graph.is_leaf(next) || next == anchor).collect()
            });
            ensure!(!graph.is_terminal(vertex), "vertex {vertex} is a terminal");
            ensure!(ways.iter().all(is_covered), "a way to {vertex} passes no neighbour");
        }
        self.graph.remove_all(leaf, inner);
        Ok(())
    }

    /// A tree that needs the vertex has two or more edges there, which `by` can take over.
    pub(super) fn dominate(&mut self, vertex: Vertex, by: Vertex) -> Checked {
        ensure!(vertex != by && !self.graph.is_terminal(vertex), "it is a terminal, or its own stand-in");
        let mut others = self.costs_at(by);
        others.insert(by, 0);
        let extra = |(next, cost): (Vertex, Cost)| Some(i128::from(*others.get(&next)?) - i128::from(cost));
        let extras: Option<Vec<i128>> = self.graph.links(vertex).iter().copied().map(extra).collect();
        let mut extras = extras.ok_or_else(|| rejection!("vertex {by} lacks one of its neighbours"))?;
        extras.sort_unstable();
        // If the two greatest add up to nothing, no other is positive.
        ensure!(extras.last_chunk().is_none_or(|[a, b]| a + b <= 0), "vertex {by} is dearer");
        self.graph.isolate(vertex);
        Ok(())
    }

    fn costs_at(&self, vertex: Vertex) -> FxHashMap<Vertex, Cost> {
        self.graph.links(vertex).iter().copied().collect()
    }
}
