//! The bound, recomputed in integers from the LP's suggestion (design rule 6), and what it rules out.

use super::constraint::Tag;
use super::network::{Arc, Network};
use crate::graph::{Graph, Vertex};
use crate::simplex::Program;
use search::Cost;
use std::cmp::Reverse;
use std::collections::BinaryHeap;

/// Every tree of live arcs costs at least `scaled_bound` plus the `reduced` costs of its arcs.
/// All three are in units of `2^-shift`.
pub struct ExactDual {
    pub shift: u32,
    pub scaled_bound: i128,
    pub reduced: Vec<u64>,
    /// One for each row of the program.
    pub multipliers: Vec<u64>,
}

impl ExactDual {
    /// Any multipliers give a valid bound, since an overpaid arc, used once at most, is refunded.
    pub fn new(graph: &Graph, network: &Network, program: &Program<Tag>, cutoff: Cost) -> Self {
        let shift = cutoff.leading_zeros().saturating_sub(4).min(32);
        let mut reduced: Vec<i128> = graph.edges().iter().flat_map(|edge| [i128::from(edge.cost) << shift; 2]).collect();
        let multipliers: Vec<u64> = program.rows().map(|(_, dual)| (dual * (1u64 << shift) as f64) as u64).collect();
        let mut scaled_bound = 0;
        for ((row, _), &multiplier) in program.rows().zip(&multipliers).filter(|pair| *pair.1 > 0) {
            let multiplier = i128::from(multiplier);
            scaled_bound += multiplier * i128::from(row.least);
            row.plus.iter().for_each(|&arc| reduced[arc as usize] -= multiplier);
            row.minus.iter().for_each(|&arc| reduced[arc as usize] += multiplier);
        }
        scaled_bound += reduced.iter().zip(&network.alive).filter(|arc| *arc.1).map(|arc| *arc.0.min(&0)).sum::<i128>();
        let reduced = reduced.into_iter().map(|cost| cost.clamp(0, u64::MAX.into()) as u64).collect();
        Self { shift, scaled_bound, reduced, multipliers }
    }

    pub fn bound(&self) -> Cost {
        (-(-self.scaled_bound >> self.shift)).clamp(0, Cost::MAX.into()) as Cost
    }

    /// The most reduced cost that a tree of at most `dearest` can have, if there can be one.
    pub fn room(&self, dearest: Cost) -> Option<u64> {
        let room = (i128::from(dearest) << self.shift) - self.scaled_bound;
        (room >= 0).then(|| room.try_into().unwrap_or(u64::MAX))
    }

    /// The live arcs that lie on no path from the root to a sink with a reduced cost within `room`.
    pub fn dear_arcs(&self, network: &Network, room: u64) -> Vec<Arc> {
        let from_root = self.distances(network, &[network.root], 1, room);
        let to_sink = self.distances(network, &network.sinks, 0, room);
        let mut dear = vec![];
        for head in network.vertices() {
            for (tail, arc) in network.incoming(head) {
                let ends = from_root[tail as usize].saturating_add(to_sink[head as usize]);
                if ends.saturating_add(self.reduced[arc as usize]) > room {
                    dear.push(arc);
                }
            }
        }
        dear
    }

    /// Dijkstra's algorithm against the arcs, or along them if `flip` is 1. Beyond `room` it gives the maximum.
    pub fn distances(&self, network: &Network, sources: &[Vertex], flip: u32, room: u64) -> Vec<u64> {
        let mut distance = vec![u64::MAX; network.vertex_count()];
        sources.iter().for_each(|&source| distance[source as usize] = 0);
        let mut queue: BinaryHeap<_> = sources.iter().map(|&source| Reverse((0, source))).collect();
        while let Some(Reverse((reached, vertex))) = queue.pop() {
            if reached > distance[vertex as usize] {
                continue;
            }
            for &(next, arc) in network.links(vertex) {
                let arc = (arc ^ flip) as usize;
                let through = reached.saturating_add(self.reduced[arc]);
                if network.alive[arc] && through <= room && through < distance[next as usize] {
                    distance[next as usize] = through;
                    queue.push(Reverse((through, next)));
                }
            }
        }
        distance
    }
}
