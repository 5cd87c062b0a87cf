//! The star bound in the checker's terms: what a vertex gains from an edge is the price of that edge's needing
//! another to feed it.

use super::pricing::Pricing;
use crate::bound::subgraph::{Status, Subgraph};
use crate::graph::Vertex;
use proof::format::{Dual, Table};
use std::collections::HashSet;

impl Pricing {
    pub fn witness(&self, node: &Subgraph) -> Dual {
        let (root, unit) = (node.root, 1u64 << self.scale.down());
        let gains = self.gains(root).into_iter().filter(|&(_, gain)| gain > 0);
        // Leaving the root is climbing to a plateau that holds all other vertices.
        let vertices: Vec<Vertex> =
            (0..self.accounts.len() as Vertex).filter(|&vertex| vertex != root).collect();
        let potentials = vec![self.accounts[root as usize].bid as u32; vertices.len()];
        let sinks = vertices
            .iter()
            .copied()
            .filter(|&vertex| self.accounts[vertex as usize].is_terminal)
            .take(1)
            .collect();
        Dual {
            root,
            scale: 1 << self.scale.up(),
            table: Table { sinks, vertices, unit, potentials },
            tolls: node.vertices(Status::In).map(|vertex| (vertex, i64::MAX)).collect(),
            feeds: gains.map(|(arc, gain)| (arc, gain as u64 * unit)).collect(),
            ..Dual::default()
        }
    }

    /// Arcs, from tail to head, with what the tail gains from each.
    fn gains(&self, root: Vertex) -> Vec<([Vertex; 2], i64)> {
        let held: HashSet<_> = self.bridges.iter().map(|&(_, edge, _)| edge).collect();
        let both_ways =
            self.bridges.iter().flat_map(|&([a, b], _, gains)| [([a, b], gains[0]), ([b, a], gains[1])]);
        let mut gains: Vec<_> = both_ways.collect();
        for (head, own) in (0..).zip(&self.accounts).filter(|&(head, own)| head != root && !own.is_out) {
            let reward = self.accounts[root as usize].bid;
            for next in self.neighbours(head).iter().take_while(|next| next.cost < own.bid + reward) {
                let (tail, other) = (next.vertex, &self.accounts[next.vertex as usize]);
                if !other.is_terminal && !other.is_out && !held.contains(&next.edge) {
                    gains.push(([tail, head], own.bid - next.cost));
                } else if own.is_terminal && tail == root {
                    gains.push(([head, root], own.bid + reward - next.cost));
                } else if own.is_terminal && other.is_terminal && (own.bid, head) > (other.bid, tail) {
                    gains.push(([tail, head], own.bid - next.cost));
                }
            }
        }
        gains
    }
}
