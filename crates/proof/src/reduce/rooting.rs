//! Keeps only some of the places from which a hub may hang.
//!
//! A hub with one edge to the rest of an optimal tree, and leaves at its others, can move that edge to any of its places
//! that the tree has. So let it be the first in a given order, and bound the trees that start at each.

use super::piece::Piece;
use crate::format::Rooting;
use crate::rejection::{ensure, rejection};
use crate::search::{Problem, bounds_by_first_place};
use crate::{Checked, Cost, MAX_COST, Vertex, leaves};
use rustc_hash::FxHashSet;

impl Piece {
    pub(super) fn root(&mut self, rooting: Rooting) -> Checked {
        let Rooting { cap, hub: witness, anchor, layers, order, kept } = rooting;
        let (graph, hub) = (&self.graph, witness.terminal);
        leaves::check(graph, &[witness], |vertex| !graph.is_leaf(vertex))?;
        ensure!(!graph.is_leaf(hub) && graph.is_leaf(anchor), "the hub is a leaf, or the anchor is none");

        let places = Vec::from_iter(graph.links(hub).iter().filter(|(vertex, _)| !graph.is_leaf(*vertex)));
        let &&(_, toll) = places.first().ok_or_else(|| rejection!("the hub has no place"))?;
        let (listed, kept) = (FxHashSet::from_iter(order.iter().copied()), FxHashSet::from_iter(kept));
        ensure!(
            places.iter().all(|(place, cost)| listed.contains(place) && *cost == toll),
            "a place is amiss"
        );
        ensure!(order.len() == places.len() && kept.is_subset(&listed), "more is listed than the places");

        // No dual pays for these, so each keeps its own reduced cost.
        let is_hanging =
            |[a, b]: [Vertex; 2]| a == hub && listed.contains(&b) || b == hub && listed.contains(&a);
        let edges = graph.edges().map(|(ends, cost)| (ends, if is_hanging(ends) { MAX_COST } else { cost }));
        let problem =
            Problem::new(graph.vertex_count(), edges, graph.terminals()).with_leaves(graph.leaves());
        let bounds = bounds_by_first_place(&problem, hub, layers, &order)?;
        let bounds =
            bounds.iter().map(|bound| (bound - i128::from(MAX_COST - toll)).clamp(0, cap.into()) as Cost);
        // A tree with no place at all is left as it was, but the floor must allow for it.
        let prize = |terminal| graph.cost([hub, terminal]).filter(|_| graph.is_leaf(terminal));
        let prizes: Option<Vec<_>> =
            graph.terminals().filter(|&terminal| terminal != hub).map(prize).collect();
        let mut least =
            prizes.map_or(cap, |prizes| prizes.into_iter().fold(0, Cost::saturating_add).min(cap));
        for (place, bound) in order.iter().zip(bounds) {
            ensure!(bound == cap || kept.contains(place), "a tree that starts at {place} may cost {bound}");
            least = least.min(bound);
        }

        // The anchor can hang where the hub does.
        let (ways, cheapest) =
            (graph.links(anchor).to_vec(), graph.links(anchor).iter().map(|link| link.1).min());
        let follows = kept.iter().all(|&place| cheapest.is_some() && graph.cost([anchor, place]) == cheapest);
        let needless = ways.iter().filter(|way| follows && way.0 != hub).map(|&(place, _)| [anchor, place]);
        for edge in
            order.iter().map(|&place| [hub, place]).chain(needless).filter(|edge| !kept.contains(&edge[1]))
        {
            self.graph.remove(edge)?;
        }
        self.summary.cap = self.summary.cap.min(self.summary.fixed.saturating_add(cap));
        self.summary.floor =
            self.summary.floor.max(self.summary.cap.min(self.summary.fixed.saturating_add(least)));
        Ok(())
    }
}
