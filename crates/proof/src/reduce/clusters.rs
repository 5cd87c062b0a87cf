//! Moves all the edges that leave a cluster of terminals to one of them, so that the cluster can be detached.
//!
//! Let walks inside join the cluster's *rim*, with no stretch above some level. If a tree joins two vertices of the rim
//! outside, by a path with an edge as dear as that, it can trade the edge for a stretch. So some optimal tree is whole
//! inside, and whatever it has outside hangs from the rim by one vertex, which may as well be the gate.

use super::piece::Piece;
use super::survey::Survey;
use crate::rejection::{ensure, rejection};
use crate::{Checked, Cost, Graph, Vertex};
use rustc_hash::FxHashMap;

impl Piece {
    /// The first vertex is the gate.
    pub(super) fn gather(&mut self, vertices: &[Vertex]) -> Checked {
        let (graph, numbers) =
            (&self.graph, vertices.iter().copied().zip(0..).collect::<FxHashMap<_, Vertex>>());
        let gate = *vertices.first().ok_or_else(|| rejection!("there is no gate"))?;
        ensure!(numbers.len() == vertices.len(), "a vertex is listed twice");
        let (mut edges, mut exits) = (Vec::new(), Vec::new());
        for (number, &vertex) in (0..).zip(vertices) {
            for &(next, cost) in graph.links(vertex) {
                match numbers.get(&next) {
                    Some(&other) => edges.extend((number < other).then_some(([number, other], cost))),
                    None => exits.extend((vertex != gate).then_some((vertex, next, cost))),
                }
            }
        }
        let terminals =
            vertices.iter().filter(|&&vertex| graph.is_terminal(vertex)).map(|vertex| numbers[vertex]);
        let inside = Survey::new(&Graph::new(vertices.len(), edges, terminals))?;
        // Only terminals ever meet.
        let level = exits
            .iter()
            .try_fold(0, |level, (rim, ..)| Some(inside.joins.meeting_level(0, numbers[rim])?.max(level)));
        let level: Cost =
            level.ok_or_else(|| rejection!("the rim is not of terminals that are joined inside"))?;

        // The gate's own cheap ways out may lead far, and need not be followed: they would be met from the other end.
        let mut pending: Vec<_> =
            exits.iter().filter(|exit| exit.2 < level).map(|&(rim, next, _)| (rim, next)).collect();
        let mut reached = FxHashMap::default();
        while let Some((rim, vertex)) = pending.pop() {
            let is_inside = numbers.contains_key(&vertex);
            let earlier = if is_inside { Some(vertex) } else { reached.insert(vertex, rim) };
            ensure!(earlier.is_none_or(|other| other == rim), "a cheap path outside leads back from {rim}");
            let onward = graph.links(vertex).iter().take_while(|_| earlier.is_none());
            pending.extend(onward.filter(|link| link.1 < level).map(|&(next, _)| (rim, next)));
        }
        for (rim, next, cost) in exits {
            self.graph.remove([rim, next])?;
            self.graph.offer([gate, next], cost)?;
            // Both are terminals, and neither need be a leaf.
            [rim, gate].into_iter().for_each(|end| self.graph.set_terminal(end, true));
        }
        Ok(())
    }
}
