//! Bounds the rest of a tree, when one subtree is left out.
//!
//! Each sink has a column of depths, with 0 at the root, and an arc's cost covers what it climbs in all of them. So the
//! rest pays for its deepest vertex in each column, and for what is left of the costs on its way to the subtree.

use super::all_subsets::shorten;
use super::bits::ones;
use crate::graph::Graph;
use crate::meter::Meter;
use crate::rejection::ensure;
use crate::{Checked, Cost, MAX_COST, Vertex};
use std::cmp::Reverse;

/// A bit for each sink.
pub(super) type Sinks = u64;

#[derive(Clone)]
pub(super) struct Rest<'a> {
    depths: &'a [Cost],
    leftovers: Vec<Cost>,
    /// For each column, the sinks by falling depth.
    deepest: Vec<Vec<(Cost, Sinks)>>,
    total: Cost,
    /// For the sinks that are not left out: the columns that have lost their deepest, with the depth that they still
    /// reach, and the sum of all the others.
    lowered: Vec<(usize, Cost)>,
    unchanged: Cost,
}

impl<'a> Rest<'a> {
    pub fn new(
        graph: &Graph,
        root: Vertex,
        sinks: &[Vertex],
        depths: &'a [Cost],
        meter: &mut Meter,
    ) -> Checked<Self> {
        ensure!(depths.len() == sinks.len() * graph.vertex_count(), "the depths have the wrong size");
        let row = |vertex: Vertex| &depths[vertex as usize * sinks.len()..][..sinks.len()];
        ensure!(row(root).iter().all(|&depth| depth == 0), "the root has a depth");
        let column = |column: usize| {
            let mut own: Vec<_> =
                (0..).zip(sinks).map(|(bit, &sink)| (row(sink)[column], 1 << bit)).collect();
            own.sort_unstable_by_key(|&sink| Reverse(sink));
            own
        };
        let deepest: Vec<Vec<(Cost, Sinks)>> = (0..sinks.len()).map(column).collect();
        let own_depths: Vec<Cost> =
            sinks.iter().enumerate().map(|(column, &sink)| row(sink)[column]).collect();
        let total = own_depths.iter().copied().fold(0, Cost::saturating_add);
        let is_shallow = |vertex| row(vertex).iter().zip(&own_depths).all(|(depth, own)| depth <= own);
        ensure!(
            total <= MAX_COST && (0..graph.vertex_count() as Vertex).all(is_shallow),
            "a vertex is too deep"
        );
        let climb =
            |tail, head| -> Cost { row(head).iter().zip(row(tail)).map(|(a, b)| a.saturating_sub(*b)).sum() };
        for ([a, b], cost) in graph.edges() {
            meter.spend(4 * sinks.len())?;
            ensure!(climb(a, b) <= cost && climb(b, a) <= cost, "edge {:?} climbs too much", [a, b]);
        }
        let mut leftovers = vec![MAX_COST; graph.vertex_count()];
        leftovers[root as usize] = 0;
        shorten(graph, &mut leftovers, |tail, head, cost| cost - climb(tail, head));
        Ok(Self { depths, leftovers, deepest, total, lowered: Vec::new(), unchanged: total })
    }

    /// No vertex is deeper in a column than its own sink, so only the columns of these can be lowered.
    pub fn leave_out(&mut self, sinks: Sinks) {
        self.lowered.clear();
        self.unchanged = self.total;
        for column in ones(sinks) {
            let own = &self.deepest[column];
            let reached = own.iter().find(|sink| sink.1 & sinks == 0).map_or(0, |sink| sink.0);
            if reached < own[0].0 {
                self.lowered.push((column, reached));
                self.unchanged -= own[0].0;
            }
        }
    }

    pub fn through(&self, vertex: Vertex) -> Cost {
        let row = &self.depths[vertex as usize * self.deepest.len()..];
        let lowered: Cost = self.lowered.iter().map(|&(column, reached)| row[column].max(reached)).sum();
        self.unchanged + lowered + self.leftovers[vertex as usize]
    }
}
